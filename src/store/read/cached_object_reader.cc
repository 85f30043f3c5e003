#include "store/read/cached_object_reader.h"

#include <algorithm>

#include "base/coding_state.h"
#include "base/test_hooks.h"
#include "store/read/body_reader.h"

namespace picket {
namespace {

// A job reads uncached index blocks one after the other, so a longer one would delay its keys.
constexpr size_t kMaxKeysPerJob = 16;
constexpr size_t kMaxRunningJobs = 8;
constexpr uint64_t kRangeReadFactor = 3;

bool may_read_body(const disk_format::ObjectRow& row, const ReadRequest& request) {
  return row.size() == 0 || (row.segment() != 0 && get_location(row) != request.failed_location);
}

}  // namespace

void CachedObjectReader::read_object(std::string_view key, ReadRequest request) {
  if (is_history_key(key)) return read_version(key, std::move(request));
  const TableId table = groups_.find_table(request.group);
  if (table == 0) return request.done(ReadResult{});
  assign_row_key(row_key_, RowKind::kObject, table, key);
  CacheEntry* entry = cache_.find_entry(row_key_);
  if (entry == nullptr) {
    entry = &cache_.pin_entry(row_key_);
    queued_entries_.push_back(entry);
    schedule_lookups();
  }
  if (entry->state == CacheEntry::State::kLoading && entry->pending_change_count != 0) {
    PICKET_COVER("store_read_waits_for_version_change");
    return writer_.wait_until_written([this, key = std::string(key), request = std::move(request)] {
      read_object(key, request);
    });
  }
  if (entry->state == CacheEntry::State::kLoading) {
    return entry->waiting_reads.push_back(std::move(request));
  }
  if (request.caching == Caching::kOn) entry->was_used = true;
  answer_read(*entry, std::move(request));
}

void CachedObjectReader::read_version(std::string_view history_key, ReadRequest request) {
  request.history_key = std::string(history_key);
  const std::string& key = request.history_key;
  assign_row_key(row_key_, RowKind::kObject, groups_.find_table(request.group),
                 make_current_key(key));
  CacheEntry* current = cache_.find_entry(row_key_);
  if (current != nullptr && current->state == CacheEntry::State::kPresent &&
      names_current_row(key, current->row)) {
    if (request.caching == Caching::kOn) current->was_used = true;
    return answer_read(*current, std::move(request));
  }
  ++lookup_count_;
  scanner_.find_version_row(request.group, key,
                            [this, request](Result<std::optional<VersionRow>> result) {
                              if (!result.ok()) return request.done(result.status());
                              std::optional<VersionRow>& found = *result;
                              if (!found) return request.done(ReadResult{});
                              CacheEntry uncached;
                              uncached.row_key = std::move(found->row_key);
                              uncached.state = CacheEntry::State::kPresent;
                              uncached.row = std::move(found->row);
                              answer_read(uncached, request);
                            });
}

void CachedObjectReader::schedule_lookups() {
  if (queued_entries_.empty() || std::exchange(is_scheduled_, true)) return;
  context_.runtime.defer([this] {
    is_scheduled_ = false;
    while (!queued_entries_.empty() && running_job_count_ < kMaxRunningJobs) start_lookups();
  });
}

void CachedObjectReader::start_lookups() {
  const auto end = queued_entries_.begin() +
                   static_cast<ptrdiff_t>(std::min(queued_entries_.size(), kMaxKeysPerJob));
  std::vector<CacheEntry*> entries(queued_entries_.begin(), end);
  queued_entries_.erase(queued_entries_.begin(), end);
  std::vector<std::string_view> keys;
  keys.reserve(entries.size());
  for (CacheEntry* entry : entries) {
    entry->needs_reload = false;
    keys.emplace_back(entry->row_key);
  }
  ++running_job_count_;
  lookup_count_ += keys.size();
  context_.run_index_job(
      Runtime::kUnorderedQueue,
      [this, keys = std::move(keys)] { return context_.index->get_values(keys); },
      [this, entries = std::move(entries)](Result<IndexReader::Values> values) {
        --running_job_count_;
        const Status status = values.status();
        const IndexReader::Values found =
            status.ok() ? std::move(*values) : IndexReader::Values(entries.size());
        for (size_t index = 0; index < entries.size(); ++index) {
          finish_lookup(*entries[index], status, found[index]);
        }
        schedule_lookups();
      });
}

void CachedObjectReader::finish_lookup(CacheEntry& entry, const Status& status,
                                       const std::optional<std::string>& value) {
  Status failure;
  // An entry that is no longer loading was applied meanwhile, and is newer than `value`.
  if (entry.state == CacheEntry::State::kLoading && entry.pending_change_count == 0) {
    if (entry.needs_reload) {
      PICKET_COVER("store_repeated_lookup");
      return queued_entries_.push_back(&entry);
    }
    disk_format::ObjectRow row;
    failure = value ? parse_row(*value, row) : status;
    if (failure.ok()) cache_.set_row(entry, value ? &row : nullptr);
    if (failure.code() == StatusCode::kCorruption) context_.on_index_corruption(failure);
  }
  std::vector<ReadRequest> requests = std::exchange(entry.waiting_reads, {});
  if (!failure.ok()) {
    cache_.unpin_entry(entry);
    for (const ReadRequest& request : requests) request.done(failure);
    return;
  }
  for (ReadRequest& request : requests) {
    // The rows of a table that was replaced are being removed, so `value` means nothing.
    const bool is_replaced = groups_.find_table(request.group) != get_row_owner(entry.row_key);
    if (is_replaced) PICKET_COVER("store_read_raced_with_install");
    if (is_replaced || entry.state == CacheEntry::State::kLoading) {
      read_object(get_row_suffix(entry.row_key), std::move(request));
    } else {
      answer_read(entry, std::move(request));
    }
  }
  cache_.unpin_entry(entry);
}

void CachedObjectReader::answer_read(CacheEntry& entry, ReadRequest request) {
  ReadResult result;
  if (entry.state == CacheEntry::State::kPresent) {
    result.record = request.history_key.empty() ? make_object_record(entry.row_key, entry.row)
                                                : make_version_record(entry.row_key, entry.row);
    if (request.include_body && get_version(entry.row) != request.known_version &&
        (may_read_body(entry.row, request) || is_coded(entry.row)) &&
        request.range.get_length_within(entry.row.size()) <= request.range.max_bytes) {
      if (entry.body.size() != entry.row.size()) {
        return read_body(entry, std::move(*result.record), std::move(request));
      }
      if (request.caching == Caching::kOn) cache_.mark_body_used(entry);
      result.body = entry.body.slice(request.range.offset, request.range.length);
    } else if (entry.row.is_unreadable()) {
      result.unreadable_segment = entry.row.segment();
    }
  }
  request.done(std::move(result));
}

void CachedObjectReader::read_body(CacheEntry& entry, proto::ObjectRecord record,
                                   ReadRequest request) {
  const uint64_t size = record.size();
  const uint64_t length = request.range.get_length_within(size);
  if (length == 0) return request.done(ReadResult{std::move(record), Buffer()});
  const bool is_on_body_device = context_.is_in_body_directory(entry.row.segment());
  if (is_on_body_device && request.range.skips_body_directory) {
    return request.done(ReadResult{.record = std::move(record), .is_body_omitted = true});
  }
  // A body whose ranges are read again and again is loaded whole, and so is cached. On a hard disk,
  // a range costs nearly as much as that, so the second of a sequence of ranges is enough.
  entry.range_read_bytes += length;
  const uint64_t offset = request.range.offset;
  const bool continues_range = std::exchange(entry.range_end_offset, offset + length) == offset;
  const bool is_read_often = entry.range_read_bytes > kRangeReadFactor * size ||
                             (is_on_body_device && continues_range && offset != 0);
  if (entry.row.segment() == 0) {  // It is coded.
    if (is_read_often) entry.range_read_bytes = 0;
    return request.done(ReadResult{.record = std::move(record), .is_worth_caching = is_read_often});
  }
  if (request.on_body_delay && is_on_body_device) {
    request.ticket = std::make_shared<ReadTicket>();
    std::exchange(request.on_body_delay, nullptr)(record, context_.body_queue->estimate_delay(size),
                                                  request.ticket);
  }
  const auto read = std::make_shared<BodyRead>(BodyRead{
      {request.group, std::move(record), get_location(entry.row), entry.row.is_unreadable()},
      get_row_owner(entry.row_key),
      std::move(request)});
  if (length == size || !is_extent_segment(entry.row.segment()) || is_read_often) {
    entry.range_read_bytes = 0;
    return read_whole_body(read);
  }
  read_extent_range(context_, pool_, read->reference, offset, length, read->request.ticket,
                    [this, read](std::optional<Buffer> bytes) {
                      if (!bytes) return read_whole_body(read);
                      read->request.done(ReadResult{.record = std::move(read->reference.object),
                                                    .body = std::move(bytes),
                                                    .is_from_disk = true});
                    });
}

void CachedObjectReader::read_whole_body(const std::shared_ptr<BodyRead>& read) {
  if (is_dropped(read->request.ticket)) return read->request.done(make_drop_status());
  auto on_read = [this, read](Result<Buffer> body) {
    if (is_dropped(read->request.ticket)) return read->request.done(make_drop_status());
    proto::ObjectRecord& object = read->reference.object;
    if (!body.ok()) {
      // The body is unreadable, or has moved and its old copy was erased. The index knows which.
      read->request.failed_location = read->reference.location;
      return groups_.drop_body(read->reference, [this, read](bool) {
        const std::string key = read->request.history_key.empty() ? read->reference.object.key()
                                                                  : read->request.history_key;
        read_object(key, std::move(read->request));
      });
    }
    groups_.mark_body_readable(read->reference);
    if (read->request.caching == Caching::kOn) cache_body(read->table, object, *body);
    const BodyRange range = read->request.range;
    read->request.done(ReadResult{.record = std::move(object),
                                  .body = body->slice(range.offset, range.length),
                                  .is_from_disk = true});
  };
  read_stored_body(context_, pool_, read->reference, read->request.caching, std::move(on_read),
                   read->request.ticket);
}

void CachedObjectReader::cache_body(TableId table, const proto::ObjectRecord& record,
                                    const Buffer& body) {
  assign_row_key(row_key_, RowKind::kObject, table, make_current_key(record.key()));
  const CacheEntry* found = cache_.find_entry(row_key_);
  if (found == nullptr || (found->row.segment() == 0 && !is_coded(found->row)) ||
      !is_same_body(found->row, record)) {
    return;
  }
  CacheEntry& cached = cache_.pin_entry(row_key_);
  cache_.set_body(cached, body);
  cache_.unpin_entry(cached);
}

}  // namespace picket
