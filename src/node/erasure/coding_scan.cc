#include "node/erasure/coding_scan.h"

#include <algorithm>

#include "base/coding_state.h"
#include "base/log.h"
#include "base/numbers.h"
#include "base/storage_key.h"
#include "erasure/codec.h"
#include "node/erasure/body_age.h"

namespace picket {
namespace {

// What the budget is charged for each row.
constexpr uint64_t kRowCostBytes = 128;

std::pair<uint64_t, Version> get_sort_key(const ListedRow& row) {
  return {row.placement_hash, get_version(row.record)};
}

proto::ObjectRecord make_body_record(const proto::ObjectRecord& source) {
  proto::ObjectRecord record;
  record.set_key(make_current_key(source.key()));
  set_version(record, get_version(source));
  record.set_size(source.size());
  record.set_checksum(source.checksum());
  if (source.has_coding()) *record.mutable_coding() = source.coding();
  return record;
}

}  // namespace

CodingScan::CodingScan(CodingContext& context, GroupId group,
                       std::function<void(Result<CodingScanResult>)> done)
    : node_(context.node),
      settings_(context.settings),
      group_(group),
      done_(std::move(done)),
      snapshot_(node_.store.open_snapshot(group)) {
  read_page({});
}

void CodingScan::read_page(std::string start_after) {
  node_.store.read_snapshot(
      snapshot_, std::move(start_after),
      lifetime_.guard_callback([this](const Result<RecordPage>& page) { on_page(page); }));
}

void CodingScan::on_page(const Result<RecordPage>& page) {
  if (!page.ok()) return std::exchange(done_, {})(page.status());
  const int64_t now_us =
      node_.runtime.get_wall_time().time_since_epoch() / std::chrono::microseconds(1);
  for (const proto::ObjectRecord& record : page->records) add_record(record, now_us);
  if (page->truncated) {
    return node_.budget.acquire(
        page->records.size() * kRowCostBytes,
        lifetime_.guard_callback([this, key = page->records.back().key()] { read_page(key); }));
  }
  const std::optional<IndexCheck>& check = page->check;
  if (!check || !check->has_passed()) {
    PICKET_COVER("coding_scan_failed_check");
    return std::exchange(done_, {})(Status(StatusCode::kCorruption, "the index failed its check"));
  }
  result_.checksum = check->scanned;
  finish_scan();
}

void CodingScan::add_record(const proto::ObjectRecord& record, int64_t now_us) {
  proto::CodingReport& totals = result_.totals;
  if (is_coded(record)) {
    totals.set_coded_count(totals.coded_count() + 1);
    totals.set_coded_bytes(totals.coded_bytes() + record.size());
    const ErasureCode code = get_erasure_code(record);
    coded_bytes_[code] += record.size();
    if (code != node_.map.erasure_code) totals.set_other_code_count(totals.other_code_count() + 1);
  } else if (record.has_coding()) {
    totals.set_pending_count(totals.pending_count() + 1);
    totals.set_pending_bytes(totals.pending_bytes() + record.size());
  }
  if (record.has_coding()) {
    return result_.rows->push_back({get_placement_hash(record.key()), make_body_record(record)});
  }
  if (node_.map.erasure_mode != ErasureMode::kCoding ||
      record.size() < settings_.erasure_min_body_bytes) {
    return;
  }
  const std::optional<int64_t> time_us = find_write_time_us(record);
  if (!time_us) return;
  if (*time_us > now_us - settings_.erasure_min_age / std::chrono::microseconds(1)) {
    result_.has_young_bodies = true;
    return;
  }
  totals.set_backlog_bytes(totals.backlog_bytes() + record.size());
  candidates_.push_back({*time_us, make_body_record(record)});
  if (candidates_.size() == 2 * kMaxRoundBodyCount) keep_oldest_candidates();
}

void CodingScan::keep_oldest_candidates() {
  std::ranges::stable_sort(candidates_, {}, &Candidate::time_us);
  candidates_.resize(std::min(candidates_.size(), kMaxRoundBodyCount));
}

void CodingScan::finish_scan() {
  for (const auto& [code, bytes] : coded_bytes_) {
    proto::CodingReport::CodeUsage& usage = *result_.totals.add_codes();
    usage.set_data_count(code.data_count);
    usage.set_parity_count(code.parity_count);
    usage.set_coded_bytes(bytes);
  }
  keep_oldest_candidates();
  const uint64_t free_count =
      subtract_saturating(settings_.erasure_max_group_bodies, result_.rows->size());
  if (free_count < candidates_.size()) candidates_.resize(free_count);
  if (free_count == 0 && result_.totals.backlog_bytes() != 0) {
    log(LogLevel::kWarning, "group {} has {} coded bodies, and codes no more until it is split",
        to_number(group_), result_.rows->size());
    result_.totals.clear_backlog_bytes();
  }
  for (Candidate& candidate : candidates_) {
    result_.candidates.push_back(std::move(candidate.record));
  }
  node_.runtime.run_in_background(
      Runtime::kUnorderedQueue,
      [rows = result_.rows] { std::ranges::sort(*rows, {}, get_sort_key); },
      lifetime_.guard_callback([this] { std::exchange(done_, {})(std::move(result_)); }));
}

Buffer make_fragment_list(const ListedRows& rows, FragmentTableId table) {
  std::vector<FragmentId> fragments;
  for (const ListedRow& row : rows) {
    if (get_erasure_code(row.record) == table.code) {
      fragments.push_back(get_fragment_id(row.record, table.index));
    }
  }
  return encode_fragment_list(std::move(fragments));
}

std::optional<size_t> find_listed_row(const ListedRows& rows, const FragmentId& fragment) {
  const std::pair key(fragment.placement_hash, fragment.version);
  const auto found = std::ranges::lower_bound(rows, key, {}, get_sort_key);
  if (found == rows.end() || get_sort_key(*found) != key) return std::nullopt;
  return found - rows.begin();
}

}  // namespace picket
