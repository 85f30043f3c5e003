// The latency of one kind of disk operation over the last second, unfinished ones included.
#pragma once

#include <cstdint>
#include <deque>
#include <list>
#include <vector>

#include "base/types.h"

namespace picket {

class LatencyWindow {
 public:
  using Operation = std::list<TimePoint>::iterator;
  struct Summary {
    uint32_t count = 0;
    uint32_t median_us = 0;
    uint32_t max_us = 0;
  };

  Operation begin_operation(TimePoint now) { return unfinished_.insert(unfinished_.end(), now); }
  void end_operation(Operation operation, TimePoint now);
  Summary summarize(TimePoint now);
  [[nodiscard]] uint64_t get_total_count() const { return total_count_; }

 private:
  struct Interval {
    TimePoint start;
    uint32_t count = 0;
    Duration maximum{};
    std::vector<Duration> samples;
  };

  void remove_old_intervals(TimePoint now);

  std::list<TimePoint> unfinished_;
  std::deque<Interval> intervals_;
  uint64_t total_count_ = 0;
};

}  // namespace picket
