// The part of OutboxStream that loads rows from the index.
//
// A scan continues at a cursor, and never at the subscription's first key, because the index would
// step over every trimmed row again (journal/outbox.md).
#include <algorithm>

#include "base/test_hooks.h"
#include "node/feed/outbox_stream.h"

namespace picket {
namespace {

constexpr size_t kMinPageSize = 64;
constexpr size_t kMaxUntrimmedCount = 2048;
constexpr Duration kScanRetryDelay = std::chrono::seconds(1);
// These pace the trimming of a removed subscription.
constexpr size_t kRemovalPageSize = 512;
constexpr Duration kRemovalPageInterval = std::chrono::seconds(1);

}  // namespace

std::optional<OutboxStream::ScanKind> OutboxStream::choose_scan() const {
  if (scan_ || !has_room() || untrimmed_rows_.size() >= kMaxUntrimmedCount) return std::nullopt;
  std::optional<ScanKind> kind;
  if (starved_count_ != 0) {
    kind = ScanKind::kSkipped;
  } else if (is_deep()) {
    return std::nullopt;
  } else if (!is_at_end_) {
    kind = ScanKind::kMain;
  } else if (recheck_cursor_ < recheck_last_ && get_time() >= inherited_hold_end_) {
    kind = ScanKind::kRecheck;
  }
  return kind && get_time() >= next_scan_time_ ? kind : std::nullopt;
}

ScanRequest OutboxStream::start_scan() {
  const ScanKind kind = choose_scan().value();
  const Version cursor = cursor_.value_or(Version{});
  Scan& scan = scan_.emplace(kind, kind == ScanKind::kRecheck ? recheck_cursor_ : cursor, cursor);
  if (kind == ScanKind::kSkipped) {
    for (const auto& [name, key] : keys_) {
      if (key.skip && key.versions.empty()) scan.start = std::min(scan.start, key.skip->after);
    }
  }
  const size_t limit =
      kind_ == Kind::kRemoved ? kRemovalPageSize : std::max(context_.window_size, kMinPageSize);
  return {.prefix = make_outbox_prefix(id_),
          .start_after = cursor_ ? make_outbox_key({id_, scan.start, UINT64_MAX}) : "",
          .limit = static_cast<uint32_t>(limit)};
}

void OutboxStream::on_page(const Result<RecordPage>& page) {
  const Scan scan = std::exchange(scan_, std::nullopt).value();
  if (!page.ok() || !std::ranges::all_of(page->records, is_outbox_key, &proto::ObjectRecord::key)) {
    next_scan_time_ = get_time() + kScanRetryDelay;
  } else if (scan.kind == ScanKind::kMain) {
    on_main_page(*page, scan);
  } else if (scan.kind == ScanKind::kSkipped) {
    on_skipped_page(*page, scan);
  } else {
    on_recheck_page(*page);
  }
  for (const Version version : scan.applied_trims) untrimmed_rows_.erase(version);
  if (kind_ == Kind::kRemoved) next_scan_time_ = get_time() + kRemovalPageInterval;
}

bool OutboxStream::advance_cursor(const OutboxKey& key, const std::string& event) {
  if (key.version <= cursor_) return true;
  if (!has_room()) return false;
  cursor_ = key.version;
  add_row(key.version, make_row(key, event));
  return true;
}

void OutboxStream::on_main_page(const RecordPage& page, const Scan& scan) {
  cursor_ = scan.cursor;
  for (const proto::ObjectRecord& record : page.records) {
    const OutboxKey key = parse_outbox_key(record.key());
    if (key.is_gap()) {
      add_gap(key.placement_hash, get_version(record));
    } else if (!advance_cursor(key, record.attributes())) {
      return;
    }
  }
  if (page.truncated) return;
  if (PICKET_WEAKENED("feed_ignores_rows_during_scan")) {
    is_at_end_ = true;
    return;
  }
  is_at_end_ = std::ranges::all_of(scan.new_rows,
                                   [this](const OutboxWrite& write) {
                                     return advance_cursor(write.key, write.event.value());
                                   }) &&
               !scan.has_dropped_new_rows;
}

// The page serves every key whose skipped rows begin within it.
void OutboxStream::on_skipped_page(const RecordPage& page, const Scan& scan) {
  std::set<const Key*> blocked_keys;
  const auto is_served = [&](const Key& key) {
    return key.skip && !blocked_keys.contains(&key) &&
           (key.skip->after >= scan.start || PICKET_WEAKENED("feed_passes_skipped_rows"));
  };
  Version end = scan.start;
  for (const proto::ObjectRecord& record : page.records) {
    const OutboxKey outbox_key = parse_outbox_key(record.key());
    const Version previous = std::exchange(end, outbox_key.version);
    Row row = make_row(outbox_key, record.attributes());
    const auto found = keys_.find(row.event.key());
    if (found == keys_.end() || !is_served(found->second)) continue;
    Key& key = found->second;
    Skip& skip = key.skip.value();
    if (end <= skip.after || end > skip.last) continue;
    if (has_room() && accepts_rows(key)) {
      PICKET_COVER("feed_skipped_row_loaded");
      starved_count_ -= key.versions.empty() ? 1 : 0;
      skip.after = end;
      append_row(key, end, std::move(row));
    } else {
      skip.after = std::max(skip.after, previous);
      blocked_keys.insert(&key);
    }
  }
  if (!page.truncated) end = std::max(end, scan.cursor);
  for (auto item = keys_.begin(); item != keys_.end();) {
    Key& key = item->second;
    if (key.skip && is_served(key)) {
      key.skip->after = std::max(key.skip->after, end);
      if (key.skip->after >= key.skip->last) key.skip.reset();
    }
    const bool is_finished = !key.skip && key.versions.empty();
    starved_count_ -= is_finished ? 1 : 0;
    item = is_finished ? keys_.erase(item) : std::next(item);
  }
}

void OutboxStream::on_recheck_page(const RecordPage& page) {
  for (const proto::ObjectRecord& record : page.records) {
    const OutboxKey key = parse_outbox_key(record.key());
    if (key.version <= recheck_last_ && !has_room()) return;
    recheck_cursor_ = std::min(key.version, recheck_last_);
    if (key.version > recheck_last_ || rows_.contains(key.version) ||
        untrimmed_rows_.contains(key.version)) {
      continue;
    }
    PICKET_COVER("feed_recheck_loaded");
    Row row = make_row(key, record.attributes());
    row.event.set_is_recheck(true);
    unloaded_recheck_count_ = subtract_saturating(unloaded_recheck_count_, 1);
    add_row(key.version, std::move(row));
  }
  if (!page.truncated) recheck_cursor_ = recheck_last_;
  if (recheck_cursor_ == recheck_last_) unloaded_recheck_count_ = 0;
}

}  // namespace picket
