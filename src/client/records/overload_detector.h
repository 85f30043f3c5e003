// Tells an overload from a caller with bounded concurrency. See journal/flow-control.md.
//
// Both keep a standing queue. But a closed loop starts a request only when another has ended, so
// its number of requests in progress has a plateau, whereas that of an overload keeps growing. Each
// round of refusals needs new growth, so a caller that was misjudged while it started is refused no
// further.
//
// client_max_in_flight also gives that number a plateau, and a steep surge reaches it before the
// growth is evident. So the calls that it rejects count as growth.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/types.h"

namespace picket {

// What the callers of one client ask of it.
struct Demand {
  size_t request_count = 0;     // In progress.
  uint64_t rejected_count = 0;  // By client_max_in_flight, since the client's start.
};

class OverloadDetector {
 public:
  // The peak of each `step_time` is the level that the next step of growth must exceed.
  explicit OverloadDetector(Duration step_time) : step_time_(step_time) {}

  // Call several times in each `step_time` while requests wait. Returns whether to refuse the ones
  // that have waited long. An overload begins only after `min_growth_duration` of growth.
  [[nodiscard]] bool update_level(TimePoint now, Demand demand, Duration min_growth_duration = {});
  [[nodiscard]] bool is_overloaded(TimePoint now) const { return now < overload_end_; }

 private:
  void start_plateau(TimePoint now, Demand demand, bool is_base);

  Duration step_time_;
  TimePoint update_time_ = TimePoint::min();
  TimePoint plateau_end_;
  TimePoint first_step_time_;
  TimePoint overload_end_ = TimePoint::min();
  size_t level_ = 0;
  size_t base_level_ = 0;  // When the queue formed, or after the last refusals.
  bool is_base_ = false;   // The current plateau sets `base_level_`.
  uint32_t step_count_ = 0;
  uint64_t rejected_count_ = 0;  // At the start of the plateau.
};

// What one queue of waiters does about an overload. The client's queues for a node and for large
// bodies, and the gateway's for its thread, each have one.
//
// Growth refuses the old waiters. The queue is then active for a while: it admits the newest first,
// so that admitted requests are fast, and refuses the ones that starve. They may wait long enough
// for the OverloadDetector to see further growth.
class LoadShedder {
 public:
  explicit LoadShedder(Duration step_time) : step_time_(step_time) {}

  [[nodiscard]] bool is_active(TimePoint now) const { return now < end_time_; }
  // For a waiter since `start_time`. `has_grown` is the result of OverloadDetector::update_level().
  [[nodiscard]] bool should_refuse(TimePoint now, TimePoint start_time, bool has_grown);

 private:
  Duration step_time_;
  TimePoint end_time_ = TimePoint::min();
};

}  // namespace picket
