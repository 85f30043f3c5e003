// Estimates a recovery's remaining time, once its rate has been measured for long enough.
#pragma once

#include <optional>

#include "base/runtime.h"
#include "proto/admin.pb.h"

namespace picket {

// A recovery's first samples may hold only a few bodies, or the rate of an earlier recovery. So an
// estimate is withheld while it is far longer than the time for which this recovery has progressed.
// A throttled recovery proceeds in bursts, so a long estimate uses the rate of a long period.
class RecoveryEstimator {
 public:
  // Call every few seconds. Uses `paused`, `remaining_body_count` and `bodies_per_s` of `recovery`.
  std::optional<double> estimate_remaining_s(TimePoint now, const proto::RecoveryStatus& recovery);

 private:
  TimePoint start_time_;
  TimePoint rate_time_;
  double bodies_per_s_ = 0;         // Averaged until `rate_time_`.
  double min_remaining_count_ = 0;  // Since `start_time_`. 0 while nothing progresses.
};

}  // namespace picket
