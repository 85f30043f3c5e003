// Writes compaction's copies to segments of their own, so that bodies which have outlived one
// segment are not mixed with new ones again, and no entry waits for a copy (journal/compaction.md).
//
// Such a frame has the number 0, and is not part of the log. That is safe because a copy is durable
// before the index learns of it, and the original stays until a later checkpoint. A crash can
// therefore only undo the move.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>

#include "store/group_table.h"
#include "store/segments/record_sequencer.h"

namespace picket {

class CopyWriter {
 public:
  CopyWriter(StoreContext& context, SegmentPool& pool, RecordSequencer& log,
             const IndexWriter& writer, std::function<void(LocatedFrame&)> on_frame_durable)
      : context_(context),
        pool_(pool),
        log_(log),
        writer_(writer),
        on_frame_durable_(std::move(on_frame_durable)) {}

  // `done` runs when the copy is durable. The log takes it if the copy segment cannot, and a
  // large body gets an extent.
  void write_copy(BodyReference reference, Buffer body, std::function<void()> done);
  void on_tick();

  [[nodiscard]] uint64_t get_moved_bytes() const { return moved_bytes_; }
  // Without the copies that the log took.
  [[nodiscard]] uint64_t get_written_bytes() const { return written_bytes_; }

 private:
  struct Copy {
    BodyReference reference;
    Buffer body;
    std::function<void()> done;
  };

  void write_queued_copies();
  bool start_write(const Segment& segment);

  StoreContext& context_;
  SegmentPool& pool_;
  RecordSequencer& log_;
  const IndexWriter& writer_;
  std::function<void(LocatedFrame&)> on_frame_durable_;
  std::deque<Copy> copies_;  // At most one step of each running pass.
  uint64_t moved_bytes_ = 0;
  uint64_t written_bytes_ = 0;
  uint32_t idle_tick_count_ = 0;
  bool is_busy_ = false;  // A write is scheduled or in flight.
};

}  // namespace picket
