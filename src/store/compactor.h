// Reclaims space: it copies the live bodies of one closed segment at a time to the head of the log.
//
// It frees nothing itself. A copy takes effect only for a row or an entry that still has the same
// version, and a segment is recycled only when no live byte is left in it. So a body that a pass
// overlooks costs another pass, and never data.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "store/live_body_finder.h"
#include "store/segment_log.h"

namespace picket {

class Compactor {
 public:
  Compactor(StoreContext& context, SegmentPool& pool, SegmentLog& log, IndexWriter& writer,
            GroupTable& groups)
      : context_(context), pool_(pool), log_(log), writer_(writer), groups_(groups) {}

  void set_rate(uint64_t bytes_per_s) { rate_bytes_per_s_ = bytes_per_s; }
  void on_tick();
  // Starts a pass if one is needed, and a checkpoint if enough dead segments wait for one.
  void update();
  [[nodiscard]] uint64_t get_moved_bytes() const { return moved_bytes_; }

 private:
  struct Pass {
    uint64_t segment = 0;
    uint64_t table_change_count = 0;
    bool is_conclusive = false;  // Whether it can be expected to find and read every body.
    bool scans_index = false;
    bool is_complete = false;
    uint64_t offset = 0;
    uint64_t min_length = 0;
    std::string row_key;
    TimePoint next_step_time;
  };

  [[nodiscard]] uint64_t get_allowed_garbage_bytes() const;
  [[nodiscard]] double get_rate() const;
  [[nodiscard]] std::optional<uint64_t> select_segment() const;
  void start_pass(uint64_t id);
  void start_step();
  void read_window(const Segment& segment);
  void scan_index();
  void move_bodies(std::vector<LiveBody> bodies);
  void finish_move();
  void finish_pass();

  StoreContext& context_;
  SegmentPool& pool_;
  SegmentLog& log_;
  IndexWriter& writer_;
  GroupTable& groups_;
  Pass pass_;  // Its segment is 0 if none runs.
  size_t running_move_count_ = 0;
  uint64_t rate_bytes_per_s_ = uint64_t{32} << 20;
  uint64_t moved_bytes_ = 0;
  uint32_t dead_tick_count_ = 0;
  bool is_idle_until_tick_ = false;
};

}  // namespace picket
