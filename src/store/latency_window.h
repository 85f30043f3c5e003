// The latency of one kind of disk operation over the last second, unfinished ones included.
//
// Time in which the process itself could not run is left out: steal time, a saturated core or a
// pause delays every operation, and says nothing about the disk. While an operation is unfinished,
// a timer measures that time as its own lateness. See journal/slow-disk-detection.md.
#pragma once

#include <cstdint>
#include <deque>
#include <list>
#include <vector>

#include "base/runtime.h"

namespace picket {

class LatencyWindow {
 public:
  using Operation = std::list<TimePoint>::iterator;
  struct Summary {
    uint32_t count = 0;
    uint32_t median_us = 0;
    uint32_t max_us = 0;
  };

  explicit LatencyWindow(Runtime& runtime) : runtime_(runtime) {}
  LatencyWindow(const LatencyWindow&) = delete;
  LatencyWindow& operator=(const LatencyWindow&) = delete;

  Operation begin_operation(TimePoint now);
  // Returns the operation's latency.
  Duration end_operation(Operation operation, TimePoint now);
  Summary summarize(TimePoint now);
  [[nodiscard]] uint64_t get_total_count() const { return total_count_; }

 private:
  struct Interval {
    TimePoint start;
    uint32_t count = 0;
    Duration maximum{};
    std::vector<Duration> samples;
  };

  void start_stall_timer(Duration delay, TimePoint now);
  // Returns `now` less all stalls so far, the current one included.
  TimePoint subtract_stalls(TimePoint now);
  void remove_old_intervals(TimePoint now);

  Runtime& runtime_;
  TimerId stall_timer_{};
  TimePoint stall_start_time_;  // From when the wait for stall_timer_ counts as a stall.
  Duration stall_duration_{};
  std::list<TimePoint> unfinished_;  // Start times, from subtract_stalls().
  std::deque<Interval> intervals_;
  uint64_t total_count_ = 0;
};

}  // namespace picket
