#include "monitor/status/recovery_estimator.h"

#include <algorithm>
#include <utility>

namespace picket {
namespace {

constexpr double kMaxExtrapolationFactor = 10;
constexpr double kFullMeasurementS = 30;  // After it, an estimate of any length is shown.
constexpr double kNewWorkFactor = 2;      // More growth of the work starts a new measurement.

}  // namespace

std::optional<double> RecoveryEstimator::estimate_remaining_s(
    TimePoint now, const proto::RecoveryStatus& recovery) {
  const double remaining_count = recovery.remaining_body_count();
  if (remaining_count == 0 || recovery.bodies_per_s() == 0 || recovery.paused()) {
    min_remaining_count_ = 0;
    return std::nullopt;
  }
  if (remaining_count > kNewWorkFactor * min_remaining_count_) {
    start_time_ = now;
    min_remaining_count_ = remaining_count;
    rate_time_ = now;
    bodies_per_s_ = recovery.bodies_per_s();
  }
  min_remaining_count_ = std::min(min_remaining_count_, remaining_count);
  const double measured_s = std::chrono::duration<double>(now - start_time_).count();
  const double interval_s =
      std::chrono::duration<double>(now - std::exchange(rate_time_, now)).count();
  const double period_s =
      std::min(measured_s / 2, remaining_count / std::max(bodies_per_s_, recovery.bodies_per_s()) /
                                   kMaxExtrapolationFactor);
  const double weight = interval_s >= period_s ? 1 : interval_s / period_s;
  bodies_per_s_ += weight * (recovery.bodies_per_s() - bodies_per_s_);
  const double remaining_s = remaining_count / bodies_per_s_;
  if (measured_s < kFullMeasurementS && remaining_s > kMaxExtrapolationFactor * measured_s) {
    return std::nullopt;
  }
  return remaining_s;
}

}  // namespace picket
