#include "store/segments/segment_log.h"

#include "base/test_hooks.h"

namespace picket {
namespace {

// Each write costs tens of microseconds of CPU, and frames become durable in order. So records wait
// for the write in flight, unless they are many or it is slow.
constexpr Duration kSlowWriteTime = std::chrono::milliseconds(1);
constexpr uint64_t kLargeWriteBytes = uint64_t{128} << 10;
// Entries leave this much for boot records on a full file system, where the log may be unable to
// recycle a segment. Only a booted node applies entries and expires request ids, after which the
// checkpoint can fit.
constexpr uint64_t kMaxBootReserveBytes = uint64_t{256} << 10;
// A full disk may have only one segment to reuse, most of which must stay usable for deletes.
constexpr uint64_t kBootReserveDivisor = 16;

}  // namespace

void SegmentLog::load(const disk_format::LogTail& tail) {
  tail_ = tail;
  generation_start_ = tail.frame_number() + 1;
  last_position_ = tail.position();
}

void SegmentLog::append_record(Queue queue, disk_format::Record&& record, Buffer body,
                               std::function<void()> done) {
  QueuedRecord& queued =
      queues_.at(queue).emplace_back(std::move(record), std::move(body), 0, std::move(done));
  last_position_ += queue == kOrdered ? 1 : 0;
  queued.record.set_body_bytes(static_cast<uint32_t>(queued.body.size()));
  queued.bytes = get_record_bytes(queued.record);
  queued_bytes_ += queued.bytes;
  if (queue == kOrdered) entry_bytes_ += queued.bytes;
  schedule_writes();
}

void SegmentLog::wait_until_durable(std::function<void()> done) {
  if (last_position_ == tail_.position()) return context_.runtime.defer(std::move(done));
  waiters_.emplace_back(last_position_, std::move(done));
}

std::vector<SegmentLog::QueuedRecord> SegmentLog::take_records(
    const std::function<bool(const disk_format::Record&)>& matches) {
  std::vector<QueuedRecord> taken;
  std::deque<QueuedRecord>& records = queues_.at(kOrdered);
  last_position_ -= records.size();
  for (QueuedRecord& queued : std::exchange(records, {})) {
    if (!matches(queued.record)) {
      ++last_position_;
      records.push_back(std::move(queued));
      continue;
    }
    for (auto& [position, done] : waiters_) position -= position > last_position_ ? 1 : 0;
    queued_bytes_ -= queued.bytes;
    taken.push_back(std::move(queued));
  }
  for (; !waiters_.empty() && waiters_.front().first <= tail_.position(); waiters_.pop_front()) {
    context_.runtime.defer(std::move(waiters_.front().second));
  }
  return taken;
}

void SegmentLog::set_compaction_needs(uint64_t reserved_bytes, bool is_first) {
  compaction_bytes_ = reserved_bytes;
  is_compaction_first_ = is_first;
  schedule_writes();
}

void SegmentLog::schedule_writes() {
  if (is_scheduled_ || !should_start_write()) return;
  is_scheduled_ = true;
  context_.runtime.defer([this] {
    is_scheduled_ = false;
    while (should_start_write() && start_write()) {
    }
  });
}

bool SegmentLog::should_start_write() const {
  return queued_bytes_ != 0 && writes_.size() < context_.settings.max_concurrent_writes &&
         (writes_.empty() || queued_bytes_ >= kLargeWriteBytes ||
          context_.runtime.get_time() - last_write_time_ >= kSlowWriteTime) &&
         !context_.has_failed && !listener_.is_paused();
}

// Returns how many writable bytes must remain after the record. Records without a body may use up
// everything: the segments that they fill are dead at once, and so are recycled without a write.
uint64_t SegmentLog::get_reserved_bytes(Queue queue, const QueuedRecord& queued,
                                        uint64_t compaction_reserve) const {
  if (queue == kCompaction) return 0;
  if (queue == kRestore && !queued.body.empty()) return 2 * compaction_reserve;
  if (!queued.body.empty()) return compaction_reserve;
  return std::max(get_boot_reserve(queued), is_compaction_blocked_ ? 0 : compaction_bytes_);
}

uint64_t SegmentLog::get_boot_reserve(const QueuedRecord& queued) const {
  if (queued.record.type() != disk_format::RECORD_ENTRY ||
      (!context_.index->is_space_short() && !pool_.is_file_system_full())) {
    return 0;
  }
  return std::min(kMaxBootReserveBytes,
                  round_down_to_block(pool_.get_smallest_writable_size() / kBootReserveDivisor));
}

bool SegmentLog::start_write() {
  Write write;
  disk_format::Frame& frame = write.located.frame;
  const auto& previous_summary = writes_.empty() ? durable_summary_ : writes_.back().summary;
  if (previous_summary) *frame.mutable_previous_summary() = *previous_summary;
  uint64_t position = writes_.empty() ? tail_.position() : writes_.back().located.frame.position();
  uint64_t frame_bytes = kFrameOverheadBytes + frame.ByteSizeLong();
  const uint64_t writable_bytes = pool_.get_writable_bytes();
  const uint64_t compaction_reserve = pool_.get_compaction_reserve();
  std::vector<Buffer> bodies;
  std::array order{kOrdered, kCompaction, kRestore};
  // Entries keep a third of the frames, so they never starve.
  if (is_compaction_first_ && (tail_.frame_number() + writes_.size()) % 3 != 0)
    std::swap(order[0], order[1]);
  for (const Queue queue : order) {
    std::deque<QueuedRecord>& records = queues_.at(queue);
    while (!records.empty()) {
      QueuedRecord& queued = records.front();
      const bool is_first = frame.records().empty();
      const uint64_t bytes = round_up_to_block(frame_bytes + queued.bytes);
      if (!is_first &&
          (frame_bytes >= context_.settings.max_write_bytes || bytes > pool_.get_head_space())) {
        break;
      }
      if (queue == kCompaction && !queued.body.empty() && must_hold_copy(bytes)) break;
      const bool is_within_limit =
          bytes + get_reserved_bytes(queue, queued, compaction_reserve) <= writable_bytes;
      const bool fits = is_within_limit && (!is_first || pool_.ensure_head_space(bytes));
      if (queue == kCompaction) is_compaction_blocked_ = !fits;
      if (!fits) {
        PICKET_COVER("store_record_waited_for_space");
        if (is_first && queue == kOrdered && report_no_space(queued, is_within_limit)) continue;
        break;
      }
      frame_bytes += queued.bytes;
      queued_bytes_ -= queued.bytes;
      position += queue == kOrdered ? 1 : 0;
      *frame.add_records() = std::move(queued.record);
      if (!queued.body.empty()) bodies.push_back(std::move(queued.body));
      if (queued.done) write.callbacks.push_back(std::move(queued.done));
      records.pop_front();
    }
  }
  if (frame.records().empty()) return false;
  frame.set_number(tail_.frame_number() + writes_.size() + 1);
  frame.set_generation(tail_.generation());
  frame.set_generation_start(generation_start_);
  frame.set_durable_number(tail_.frame_number());
  frame.set_position(position);
  write.summary = summarize_frame(frame);
  submit_write(writes_.emplace_back(std::move(write)), std::move(bodies));
  return true;
}

// S34. Compaction's estimate cannot ensure this, because it omits padding, the ends of segments and
// concurrent deletes. Returns true if the first copy, in a frame of `bytes`, waits or is dropped.
bool SegmentLog::must_hold_copy(uint64_t bytes) {
  if (!pool_.needs_last_recyclable_file(bytes) || PICKET_WEAKENED("store_compact_without_space")) {
    return false;
  }
  // Only the creation of the next spare shows whether the file system is full by now.
  if (pool_.is_preparing_spare()) return true;
  if (!pool_.may_be_file_system_full()) return false;
  drop_copies();
  return true;
}

void SegmentLog::drop_copies() {
  PICKET_COVER("store_dropped_copy");
  std::deque<QueuedRecord>& records = queues_.at(kCompaction);
  pool_.leave_head_to_deletes();
  is_compaction_blocked_ = false;
  for (QueuedRecord& queued : std::exchange(records, {})) {
    if (queued.body.empty()) {
      records.push_back(std::move(queued));
      continue;
    }
    queued_bytes_ -= queued.bytes;
    if (queued.done) context_.runtime.defer(std::move(queued.done));
  }
  listener_.on_copies_dropped();
  context_.runtime.defer([this] { schedule_writes(); });
}

// Returns whether `queued` has left the queue.
bool SegmentLog::report_no_space(const QueuedRecord& queued, bool waits_for_spare) {
  // Without a checkpoint, the rest of a closed head would be lost.
  if (queued.body.empty() && writes_.empty() && context_.index->get_journal_fill() <= 1) {
    if (const std::optional<uint64_t> head_id = pool_.close_dead_head(get_boot_reserve(queued))) {
      tail_.set_segment(*head_id);
      tail_.set_offset(0);
    }
  }
  if (queued.body.empty() || (waits_for_spare && pool_.is_preparing_spare())) return false;
  if (!listener_.on_no_space(queued.record.group())) return false;
  pool_.cancel_spare_request();
  return true;
}

void SegmentLog::submit_write(Write& write, std::vector<Buffer> bodies) {
  const Segment& head = pool_.get_head();
  const uint64_t offset = pool_.get_head_offset();
  std::vector<Buffer> parts = encode_frame(write.located, head.name, offset, std::move(bodies));
  const uint64_t length = write.located.end_offset - offset;

  const bool confirms_early = PICKET_WEAKENED("store_confirm_before_sync");
  const auto confirm = [this, &write] {
    write.is_durable = true;
    report_durable_writes();
  };
  last_write_time_ = context_.runtime.get_time();
  const auto operation = context_.sync_latency.begin_operation(last_write_time_);
  context_.disk.write_and_sync(head.file_name, offset, std::move(parts),
                               [=, this, start_time = last_write_time_](const Status& status) {
                                 const TimePoint now = context_.runtime.get_time();
                                 context_.sync_latency.end_operation(operation, now);
                                 sync_times_.record_duration(now - start_time);
                                 if (!status.ok())
                                   return context_.stop_on_failure("write its log", status);
                                 if (!confirms_early) confirm();
                               });
  if (confirms_early) context_.runtime.defer(confirm);
  written_bytes_ += length;
  pool_.advance_head(length);
}

void SegmentLog::report_durable_writes() {
  if (context_.has_failed) return;
  const uint64_t old_position = tail_.position();
  std::vector<std::function<void()>> callbacks;
  for (; !writes_.empty() && writes_.front().is_durable; writes_.pop_front()) {
    Write& write = writes_.front();
    tail_.set_frame_number(write.located.frame.number());
    tail_.set_position(write.located.frame.position());
    tail_.set_segment(write.located.segment);
    tail_.set_offset(write.located.end_offset);
    durable_summary_ = std::move(write.summary);
    listener_.on_frame_durable(write.located);
    std::ranges::move(write.callbacks, std::back_inserter(callbacks));
  }
  if (context_.has_failed) return;
  pool_.close_segments_before(tail_.segment());
  for (; !waiters_.empty() && waiters_.front().first <= tail_.position(); waiters_.pop_front()) {
    callbacks.push_back(std::move(waiters_.front().second));
  }
  schedule_writes();
  if (tail_.position() != old_position) listener_.on_position_durable();
  for (const auto& callback : callbacks) callback();
}

}  // namespace picket
