#include "store/segments/record_sequencer.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "store/segments/extent_format.h"

namespace picket {
namespace {

constexpr uint32_t kNoGroup = UINT32_MAX;

uint32_t get_group(const disk_format::Record& record) {
  return record.type() == disk_format::RECORD_BOOT ? kNoGroup : record.group();
}

bool is_entry(const disk_format::Record& record) {
  return record.type() == disk_format::RECORD_ENTRY;
}

}  // namespace

void RecordSequencer::start(const Store::Listener& listener) {
  allows_reordering_ = listener.allows_reordering;
  is_committed_ = listener.is_committed;
  last_position_ = log_position_ = highest_durable_position_ = log_.get_tail().position();
}

uint64_t RecordSequencer::append_record(disk_format::Record record, Buffer body) {
  const uint32_t group = record.group();
  const bool is_large = context_.is_large_body(body.size());
  WaitingRecord item{++last_position_, std::move(record), std::move(body)};
  if (!is_large && ordered_records_.empty() && waiting_record_count_ == 0 &&
      stalled_groups_.empty()) {
    log_record(item);
    return last_position_;
  }
  const auto waiting = std::make_shared<WaitingRecord>(std::move(item));
  if (is_large) {
    write_extent(ExtentStream::kEntries, waiting, [this, waiting, group] {
      if (waiting->body.empty()) extent_entry_bytes_ += waiting->record.entry().object().size();
      advance_group(group);
      advance_ordered_records();
    });
  }
  ordered_records_.push_back(waiting);
  advance_ordered_records();
  return last_position_;
}

void RecordSequencer::append_body(SegmentLog::Queue queue, uint32_t group,
                                  const proto::ObjectRecord& object, Buffer body,
                                  std::function<void()> done) {
  if (!context_.is_large_body(body.size(), GroupId{group})) {
    return log_.append_record(queue, make_body_record(group, object), std::move(body),
                              std::move(done));
  }
  const auto waiting = std::make_shared<WaitingRecord>(
      WaitingRecord{0, make_body_record(group, object), std::move(body), std::move(done)});
  write_extent(ExtentStream::kCopies, waiting, [this, queue, waiting] {
    log_.append_record(queue, std::move(waiting->record), std::move(waiting->body),
                       std::move(waiting->done));
  });
}

void RecordSequencer::wait_until_durable(std::function<void()> done) {
  // The records of a group that resumes enter the log behind this call.
  auto on_durable = [this, done = std::move(done), count = resumption_count_] {
    count == resumption_count_ ? done() : wait_until_durable(done);
  };
  ordered_records_.push_back(
      std::make_shared<WaitingRecord>(WaitingRecord{.done = std::move(on_durable)}));
  advance_ordered_records();
}

void RecordSequencer::write_extent(ExtentStream stream, const RecordPointer& waiting,
                                   std::function<void()> on_ready) {
  waiting->is_ready = false;
  extents_.write_body(
      stream, waiting->record.group(), waiting->record.entry().object(), waiting->body,
      [this, waiting, on_ready = std::move(on_ready)](std::optional<Extent> extent) {
        waiting->is_ready = true;
        if (!extent) return on_ready();
        waiting->body = {};
        waiting->record.set_extent_segment(extent->segment.id);
        waiting->record.set_extent_salt(extent->segment.salt);
        waiting->record.set_extent_offset(extent->offset + kExtentHeaderBytes);
        waiting->done = [this, extent = *extent, done = std::move(waiting->done)] {
          allocator_.finish_extent(extent);
          if (done) done();
        };
        on_ready();
      });
}

bool RecordSequencer::is_barrier(const WaitingRecord& waiting) const {
  return !allows_reordering_ || waiting.position == 0 || !is_entry(waiting.record);
}

void RecordSequencer::advance_ordered_records() {
  for (; !ordered_records_.empty(); ordered_records_.pop_front()) {
    const RecordPointer& waiting = ordered_records_.front();
    const uint32_t group = waiting->position == 0 ? kNoGroup : get_group(waiting->record);
    if (stalled_groups_.contains(group)) {
      delay_record(group, waiting);
      try_resume_group(group, false);
      continue;
    }
    if (is_barrier(*waiting)) {
      if (!waiting->is_ready || waiting_record_count_ != 0) return;
    } else if (const auto delayed = delayed_groups_.find(group);
               !waiting->is_ready ||
               (delayed != delayed_groups_.end() && !delayed->second.waiting_records.empty())) {
      delay_record(group, waiting);
      ++waiting_record_count_;
      continue;
    } else if (waiting_record_count_ != 0) {
      PICKET_COVER("store_entry_overtook_large_body");
    }
    log_record(*waiting);
  }
}

void RecordSequencer::delay_record(uint32_t group, const RecordPointer& waiting) {
  DelayedGroup& delayed = delayed_groups_[group];
  delayed.positions.push_back(waiting->position);
  delayed.waiting_records.push_back(waiting);
}

void RecordSequencer::advance_group(uint32_t group) {
  const auto delayed = delayed_groups_.find(group);
  if (delayed == delayed_groups_.end() || stalled_groups_.contains(group)) return;
  std::deque<RecordPointer>& records = delayed->second.waiting_records;
  for (; !records.empty() && records.front()->is_ready; records.pop_front()) {
    --waiting_record_count_;
    log_record(*records.front());
  }
}

bool RecordSequencer::stall_group(uint32_t group) {
  if (!allows_reordering_ || PICKET_WEAKENED("store_block_log_without_space")) return false;
  PICKET_COVER("store_stalled_group");
  stalled_groups_.insert(group);
  DelayedGroup& delayed = delayed_groups_[group];
  waiting_record_count_ -= delayed.waiting_records.size();
  std::vector<SegmentLog::QueuedRecord> taken = log_.take_records(
      [group](const disk_format::Record& record) { return get_group(record) == group; });
  // They are the group's last ones in logged_records_.
  for (auto logged = logged_records_.end(); !taken.empty();) {
    if ((--logged)->group != group) continue;
    const uint64_t position = logged->position;
    logged = logged_records_.erase(logged);
    SegmentLog::QueuedRecord& queued = taken.back();
    delayed.waiting_records.push_front(std::make_shared<WaitingRecord>(WaitingRecord{
        position, std::move(queued.record), std::move(queued.body), std::move(queued.done)}));
    taken.pop_back();
    const auto next = std::ranges::lower_bound(delayed.positions, position);
    if (next == delayed.positions.end() || *next != position) {
      delayed.positions.insert(next, position);
    }
  }
  try_resume_group(group, false);
  advance_ordered_records();
  return true;
}

void RecordSequencer::resume_groups() {
  if (stalled_groups_.empty()) return;
  for (const uint32_t group : std::set(stalled_groups_)) {
    const Buffer& body = delayed_groups_.at(group).waiting_records.front()->body;
    try_resume_group(group, log_.has_space(body.size()));
  }
}

void RecordSequencer::try_resume_group(uint32_t group, bool has_space) {
  const std::deque<RecordPointer>& records = delayed_groups_.at(group).waiting_records;
  if (!has_space && !omit_replaced_entries(records) && !omit_committed_bodies(records)) return;
  stalled_groups_.erase(group);
  ++resumption_count_;
  waiting_record_count_ += records.size();
  advance_group(group);
}

// Each becomes a RECORD_BODY, which changes no log but keeps its position and its extent counted.
bool RecordSequencer::omit_replaced_entries(const std::deque<RecordPointer>& records) {
  const uint64_t sequence = records.front()->record.entry().object().sequence();
  const auto end = std::find_if(records.begin() + 1, records.end(), [&](const auto& waiting) {
    const disk_format::Record& record = waiting->record;
    return record.type() == disk_format::RECORD_REMOVE_GROUP ||
           record.type() == disk_format::RECORD_STOP_GROUP ||
           (is_entry(record) && record.entry().object().sequence() <= sequence);
  });
  if (end == records.end()) return false;
  PICKET_COVER("store_omitted_replaced_entry");
  for (const RecordPointer& waiting : std::ranges::subrange(records.begin(), end)) {
    if (!is_entry(waiting->record)) continue;
    waiting->record.set_type(disk_format::RECORD_BODY);
    waiting->body = {};
  }
  return true;
}

// S5. This replica has not acknowledged these entries, so a quorum of others holds their bodies.
bool RecordSequencer::omit_committed_bodies(const std::deque<RecordPointer>& records) const {
  for (const RecordPointer& waiting : records) {
    if (waiting->body.empty() || !waiting->is_ready) continue;
    disk_format::Record& record = waiting->record;
    const Version version = get_version(record.entry().object());
    if ((!is_committed_ || !is_committed_(GroupId{record.group()}, version)) &&
        !PICKET_WEAKENED("store_omit_uncommitted_body")) {
      break;
    }
    PICKET_COVER("store_omitted_committed_body");
    record.set_commit_sequence(version.sequence);
    waiting->body = {};
  }
  return records.front()->body.empty();
}

void RecordSequencer::log_record(WaitingRecord& waiting) {
  if (waiting.position == 0) return log_.wait_until_durable(std::move(waiting.done));
  logged_records_.push_back({waiting.position, get_group(waiting.record)});
  log_.append_record(SegmentLog::kOrdered, std::move(waiting.record), std::move(waiting.body),
                     std::move(waiting.done));
}

void RecordSequencer::on_position_durable() {
  for (; log_position_ < log_.get_tail().position(); ++log_position_) {
    const LoggedRecord record = logged_records_.front();
    logged_records_.pop_front();
    highest_durable_position_ = std::max(highest_durable_position_, record.position);
    const auto delayed = delayed_groups_.find(record.group);
    if (delayed == delayed_groups_.end() || delayed->second.positions.front() != record.position) {
      continue;
    }
    delayed->second.positions.pop_front();
    if (delayed->second.positions.empty()) delayed_groups_.erase(delayed);
  }
}

// A record that was not delayed entered the log before every later one. So it is durable if any
// later one is.
uint64_t RecordSequencer::get_durable_position(uint32_t group) const {
  const auto delayed = delayed_groups_.find(group);
  if (delayed == delayed_groups_.end() || PICKET_WEAKENED("store_confirm_overtaken_entry")) {
    return highest_durable_position_;
  }
  return std::min(highest_durable_position_, delayed->second.positions.front() - 1);
}

}  // namespace picket
