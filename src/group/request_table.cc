#include "group/request_table.h"

#include <algorithm>

#include "store/version_entries.h"

namespace picket {
namespace {

WriteResult make_result(Version version, bool condition_failed,
                        const proto::VersionResult& result) {
  return {version, condition_failed, result.is_versioned(), result.is_delete_marker(),
          get_version(result)};
}

}  // namespace

WriteResult make_write_result(const proto::LogEntry& entry) {
  const Version version = get_version(entry.object());
  const std::optional<proto::VersionResult> result = make_version_result(entry);
  return result ? make_result(version, false, *result)
                : WriteResult{version, entry.type() == proto::ENTRY_CONDITION_FAILED};
}

void RequestTable::add_entry(const proto::LogEntry& entry, TimePoint now) {
  if (entry.type() == proto::ENTRY_NO_OP && entry.client_id() == 0) return;
  add_record({{entry.client_id(), entry.request_sequence()},
              make_write_result(entry),
              entry.origin_bound_ns(),
              now});
}

void RequestTable::reset(const std::vector<proto::RequestRecord>& records, TimePoint now) {
  records_.clear();
  index_.clear();
  for (const proto::RequestRecord& record : records) {
    add_record(
        {{record.client_id(), record.request_sequence()},
         make_result(get_version(record), record.condition_failed(), record.version_result()),
         record.origin_bound_ns(),
         now});
  }
  forget_expired_sequences();
}

void RequestTable::remove_after(uint64_t sequence) {
  while (!records_.empty() && records_.back().result.version.sequence > sequence) {
    index_.erase(records_.back().id);
    records_.pop_back();
  }
}

// Origins of one interval are times on one clock, and are at most kMaxRequestTimeout ahead of it.
uint64_t RequestTable::find_old_sequence() const {
  constexpr int64_t kMinAgeNs = Duration(kRetention + kMaxRequestTimeout).count();
  if (records_.size() < kMinDatedRecordCount || records_.back().origin_bound_ns <= kMinAgeNs)
    return 0;
  const Epoch epoch = records_.back().result.version.epoch;
  const WriteOrigin limit(epoch, records_.back().origin_bound_ns - kMinAgeNs);
  const auto end = std::ranges::partition_point(records_, [&](const Record& record) {
    return WriteOrigin(record.result.version.epoch, record.origin_bound_ns) < limit;
  });
  if (end == records_.begin()) return 0;
  const Record& record = *std::prev(end);
  // The bound is 1 until an interval has logged a write with an origin on its own clock.
  const bool is_dated = record.result.version.epoch == epoch && record.origin_bound_ns > 1;
  return is_dated ? record.result.version.sequence : 0;
}

uint64_t RequestTable::expire_records(uint64_t applied_sequence, TimePoint now) {
  uint64_t removed_sequence = 0;
  const uint64_t old_sequence = find_old_sequence();
  while (records_.size() > 1 &&
         (now - records_[1].time > kRetention ||
          records_[1].result.version.sequence <= old_sequence) &&
         records_[1].result.version.sequence <= applied_sequence) {
    removed_sequence = records_.front().result.version.sequence;
    if (const RequestId id = records_.front().id; is_indexed_) {
      index_.erase(id);
      uint64_t& expired_sequence = expired_sequences_[id.first];
      expired_sequence = std::max(expired_sequence, id.second);
    }
    records_.pop_front();
  }
  if (expired_sequences_.size() > kMaxExpiredClientCount) forget_expired_sequences();
  return removed_sequence;
}

void RequestTable::set_indexed(bool is_indexed) {
  if (is_indexed == is_indexed_) return;
  is_indexed_ = is_indexed;
  index_ = decltype(index_)();
  forget_expired_sequences();
  if (!is_indexed) return;
  index_.reserve(records_.size());
  for (const Record& record : records_) index_.emplace(record.id, record.result);
}

std::optional<WriteResult> RequestTable::find_result(RequestId id) const {
  const auto found = index_.find(id);
  if (found == index_.end()) return std::nullopt;
  return found->second;
}

WriteOrigin RequestTable::get_origin_bound() const {
  if (records_.empty() || records_.front().origin_bound_ns == 0) return {};
  return {records_.front().result.version.epoch, records_.front().origin_bound_ns};
}

void RequestTable::forget_expired_sequences() {
  expired_sequences_ = decltype(expired_sequences_)();
  forgotten_bound_ = get_origin_bound();
}

bool RequestTable::may_have_expired(RequestId id, WriteOrigin origin) const {
  const auto expired = expired_sequences_.find(id.first);
  return origin <= get_origin_bound() &&
         (origin <= forgotten_bound_ ||
          (expired != expired_sequences_.end() && id.second <= expired->second));
}

std::vector<proto::RequestRecord> RequestTable::export_records(uint64_t last_sequence) const {
  std::vector<proto::RequestRecord> exported;
  for (const Record& record : records_) {
    if (record.result.version.sequence > last_sequence) break;
    proto::RequestRecord& output = exported.emplace_back();
    output.set_client_id(record.id.first);
    output.set_request_sequence(record.id.second);
    set_version(output, record.result.version);
    output.set_condition_failed(record.result.condition_failed);
    output.set_origin_bound_ns(record.origin_bound_ns);
    const WriteResult& result = record.result;
    if (result.is_versioned || result.is_delete_marker || result.changed_version != Version{}) {
      output.mutable_version_result()->set_is_versioned(result.is_versioned);
      output.mutable_version_result()->set_is_delete_marker(result.is_delete_marker);
      set_version(*output.mutable_version_result(), result.changed_version);
    }
  }
  return exported;
}

void RequestTable::add_record(const Record& record) {
  records_.push_back(record);
  if (is_indexed_) index_.emplace(record.id, record.result);
}

}  // namespace picket
