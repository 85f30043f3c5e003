// Writes records to the segments in frames: one write and one sync for each (group commit).
//
// Frames are block-aligned and never rewritten, so a torn write cannot harm a synced one. Several
// are in flight at once, and each is reported only after all earlier ones, so the durable position
// always covers a gapless prefix.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <functional>
#include <optional>

#include "base/metrics.h"
#include "store/segments/segment_format.h"
#include "store/segments/segment_pool.h"
#include "store/store_context.h"

namespace picket {

class SegmentLog {
 public:
  struct Listener {
    // get_tail() already includes the frame.
    std::function<void(LocatedFrame&)> on_frame_durable;
    std::function<void()> on_position_durable;
    std::function<bool()> is_paused;
    // The first record of kOrdered, which is of `group`, has a body and no space for it. Returns
    // whether the listener has called take_records().
    std::function<bool(uint32_t group)> on_no_space;
    // The queued copies would have taken the last file that deletes can reuse. Their callbacks run.
    std::function<void()> on_copies_dropped;
  };
  struct QueuedRecord {
    disk_format::Record record;
    Buffer body;
    uint64_t bytes = 0;
    std::function<void()> done;
  };
  // In order of priority. Only the records of kOrdered have positions.
  enum Queue : uint8_t { kOrdered, kCompaction, kRestore, kQueueCount };

  SegmentLog(StoreContext& context, SegmentPool& pool, Listener listener)
      : context_(context), pool_(pool), listener_(std::move(listener)) {}

  // Continues after `tail`, in its generation.
  void load(const disk_format::LogTail& tail);
  // `done`, which may be empty, runs when the record is durable.
  void append_record(Queue queue, disk_format::Record&& record, Buffer body,
                     std::function<void()> done);
  // Runs `done` once all records that have a position by now are durable.
  void wait_until_durable(std::function<void()> done);
  // Removes and returns the matching records of kOrdered that are in no frame yet. No earlier
  // wait_until_durable() waits for them any more.
  std::vector<QueuedRecord> take_records(
      const std::function<bool(const disk_format::Record&)>& matches);
  // Deletes leave `reserved_bytes` free. `is_first` puts kCompaction ahead of kOrdered.
  void set_compaction_needs(uint64_t reserved_bytes, bool is_first);
  void schedule_writes();

  // The end of the durable frames.
  [[nodiscard]] const disk_format::LogTail& get_tail() const { return tail_; }
  [[nodiscard]] const std::optional<disk_format::FrameSummary>& get_durable_summary() const {
    return durable_summary_;
  }
  // Whether a body of kOrdered would probably fit, after the queued records.
  [[nodiscard]] bool has_space(uint64_t body_bytes) const {
    return queued_bytes_ + body_bytes + pool_.get_compaction_reserve() < pool_.get_writable_bytes();
  }
  [[nodiscard]] uint64_t get_queued_bytes() const { return queued_bytes_; }
  [[nodiscard]] uint64_t get_entry_bytes() const { return entry_bytes_; }
  [[nodiscard]] uint64_t get_written_bytes() const { return written_bytes_; }
  [[nodiscard]] const DurationHistogram& get_sync_times() const { return sync_times_; }

 private:
  struct Write {
    LocatedFrame located;
    std::optional<disk_format::FrameSummary> summary;
    std::vector<std::function<void()>> callbacks;
    bool is_durable = false;
  };

  [[nodiscard]] bool should_start_write() const;
  [[nodiscard]] uint64_t get_reserved_bytes(Queue queue, const QueuedRecord& queued,
                                            uint64_t compaction_reserve) const;
  [[nodiscard]] uint64_t get_boot_reserve(const QueuedRecord& queued) const;
  bool start_write();
  bool must_hold_copy(uint64_t bytes);
  void drop_copies();
  bool report_no_space(const QueuedRecord& queued, bool waits_for_spare);
  void submit_write(Write& write, std::vector<Buffer> bodies);
  void report_durable_writes();

  StoreContext& context_;
  SegmentPool& pool_;
  Listener listener_;
  std::array<std::deque<QueuedRecord>, kQueueCount> queues_;
  std::deque<Write> writes_;
  std::deque<std::pair<uint64_t, std::function<void()>>> waiters_;
  disk_format::LogTail tail_;
  std::optional<disk_format::FrameSummary> durable_summary_;
  DurationHistogram sync_times_;
  TimePoint last_write_time_;
  uint64_t generation_start_ = 0;
  uint64_t last_position_ = 0;
  uint64_t queued_bytes_ = 0;
  uint64_t written_bytes_ = 0;
  uint64_t entry_bytes_ = 0;
  uint64_t compaction_bytes_ = 0;
  bool is_compaction_blocked_ = false;
  bool is_compaction_first_ = false;
  bool is_scheduled_ = false;
};

}  // namespace picket
