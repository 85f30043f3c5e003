#include "client/records/overload_detector.h"

#include <algorithm>

#include "base/test_hooks.h"

namespace picket {
namespace {

// Together these require a growth by half, in steps that one burst of calls cannot take.
constexpr uint32_t kMinStepCount = 4;
constexpr size_t kBaseLevelsPerStep = 8;
// These keep the noise of a high or a tiny level from counting as growth.
constexpr size_t kLevelsPerStep = 64;
constexpr size_t kMinStep = 2;
// Steps that are further apart are separate changes of the caller's concurrency. Large bodies
// have a long step time, and few requests to make a step.
constexpr Duration kShortStepGap = std::chrono::seconds(2);
constexpr int kStepTimesPerGap = 24;

// The longest waits, in steps: for the first refusal, at further growth, and without growth.
constexpr double kFirstWaitSteps = 2.5;
constexpr double kGrowthWaitSteps = 1;
constexpr double kStarvationWaitSteps = 5;
constexpr int kActiveSteps = 25;

}  // namespace

void OverloadDetector::start_plateau(TimePoint now, Demand demand, bool is_base) {
  plateau_end_ = now + step_time_;
  level_ = demand.request_count;
  rejected_count_ = demand.rejected_count;
  is_base_ = is_base;
}

bool OverloadDetector::update_level(TimePoint now, Demand demand, Duration min_growth_duration) {
  const size_t request_count = demand.request_count;
  // The queue has drained, or mostly.
  if (now > update_time_ + step_time_ || request_count < level_ / 2) {
    step_count_ = 0;
    start_plateau(now, demand, true);
  }
  update_time_ = now;
  if (now < plateau_end_) {
    level_ = std::max(level_, request_count);
    if (is_base_) base_level_ = level_;
    return false;
  }
  const size_t step =
      std::max(base_level_ / kBaseLevelsPerStep, level_ / kLevelsPerStep) + kMinStep;
  const bool has_grown =
      request_count > level_ + step ||
      (demand.rejected_count > rejected_count_ && !PICKET_WEAKENED("limit_hides_growth"));
  if (!has_grown && !PICKET_WEAKENED("refuse_without_growth")) return false;
  const Duration max_step_gap = std::max(kShortStepGap, kStepTimesPerGap * step_time_);
  step_count_ = now > plateau_end_ + max_step_gap ? 1 : step_count_ + 1;
  if (step_count_ == 1) first_step_time_ = now;
  const bool is_lasting =
      step_count_ >= kMinStepCount && now >= first_step_time_ + min_growth_duration;
  if ((!is_lasting && !is_overloaded(now)) || PICKET_WEAKENED("never_refuse")) {
    start_plateau(now, demand, false);
    return false;
  }
  overload_end_ = now + max_step_gap;
  start_plateau(now, {0, demand.rejected_count}, true);
  return true;
}

bool LoadShedder::should_refuse(TimePoint now, TimePoint start_time, bool has_grown) {
  const double wait_steps = (now - start_time) / (1.0 * step_time_);
  if (!has_grown) return is_active(now) && wait_steps >= kStarvationWaitSteps;
  if (wait_steps < (is_active(now) ? kGrowthWaitSteps : kFirstWaitSteps)) return false;
  end_time_ = now + kActiveSteps * step_time_;
  return true;
}

}  // namespace picket
