// Copies the live bodies of one closed segment to other segments, one step at a time.
//
// It frees nothing itself. A copy takes effect only for a row or an entry that still has the same
// version, and a segment is recycled only when no live byte is left in it. So a body that a pass
// overlooks costs another pass, and never data.
//
// It looks for the live bodies in the cheapest source that may know them all: the object cache,
// then the segment's frames, and last a scan of the index.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <string>
#include <vector>

#include "store/compaction/copy_writer.h"
#include "store/compaction/dead_block_eraser.h"
#include "store/compaction/live_body_finder.h"

namespace picket {

class CompactionPass {
 public:
  struct Listener {
    // Called before each step. Returns the bytes per second that the pass may read or copy.
    std::function<double()> get_rate;
    // Called before each step. If it returns false, the pass ends early.
    std::function<bool()> has_space;
    // `is_conclusive`: the pass could be expected to move every body. It may destroy the pass.
    std::function<void(bool is_conclusive)> on_finished;
  };

  CompactionPass(StoreContext& context, SegmentPool& pool, CopyWriter& copies, IndexWriter& writer,
                 GroupTable& groups, ObjectCache& cache, Listener listener)
      : context_(context),
        pool_(pool),
        copies_(copies),
        writer_(writer),
        groups_(groups),
        cache_(cache),
        listener_(std::move(listener)) {}

  // With `scans_index`, it finds the bodies by a scan of the index, and not in the cache or the
  // segment's frames.
  void start(uint64_t segment_id, bool scans_index);
  // Ends the pass before its next step.
  void abandon() {
    is_abandoned_ = true;
    is_conclusive_ = false;
  }
  // An upper bound of what the pass has yet to write.
  [[nodiscard]] uint64_t get_remaining_bytes() const;
  [[nodiscard]] bool has_unreadable_bodies() const { return !unreadable_bodies_.empty(); }
  // After the pass. Returns null unless it has shown that no other body of the segment is live.
  [[nodiscard]] const BodySizes* find_remaining_bodies() const;

 private:
  enum class Source : uint8_t { kCache, kFrames, kIndex };

  [[nodiscard]] Source select_source() const;
  void start_step();
  void finish_pass();
  void schedule_step(TimePoint start_time, uint64_t bytes, double rate);
  void take_cached_bodies();
  void read_window(const Segment& segment);
  void search_window(SegmentName name, uint64_t segment_size, uint64_t end_offset);
  void scan_index();
  void move_bodies(std::vector<LiveBody> bodies);
  void move_queued_bodies();
  void finish_move();

  StoreContext& context_;
  SegmentPool& pool_;
  CopyWriter& copies_;
  IndexWriter& writer_;
  GroupTable& groups_;
  ObjectCache& cache_;
  Listener listener_;
  uint64_t segment_id_ = 0;
  uint64_t table_change_count_ = 0;
  uint64_t remaining_bytes_ = 0;
  uint64_t unwritten_row_bytes_ = 0;
  uint64_t offset_ = 0;
  uint64_t min_length_ = 0;
  std::vector<Buffer> window_parts_;  // The bytes from offset_ on that have been read.
  uint64_t window_length_ = 0;
  std::deque<LiveBody> queued_bodies_;  // Found, and waiting for a step.
  std::string row_key_;
  TimePoint next_step_time_;
  size_t running_move_count_ = 0;
  bool is_conclusive_ = false;
  bool is_abandoned_ = false;
  BodySizes unreadable_bodies_;
  uint64_t unreadable_live_bytes_ = 0;
  uint64_t initial_live_bytes_ = 0;
  bool has_stable_tables_ = false;
  Source source_ = Source::kFrames;
  bool is_complete_ = false;
  bool is_at_extent_ = false;  // An extent's header is expected at offset_.
};

}  // namespace picket
