#include "node/rate_controller.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace picket {
namespace {

// With 4 writes in a period, this share of late periods is below 1% of the writes.
constexpr double kAllowedLateShare = 0.03;
constexpr uint32_t kStandingPeriodCount = 5;
// The factors for one period.
constexpr double kRateDecrease = 0.8;
constexpr double kStartRateIncrease = 1.06;
constexpr double kResumeRateIncrease = 1.1;
constexpr double kIdleRateIncrease = 1.2;
constexpr double kWindowDecrease = 0.6;
constexpr double kFullWindowIncrease = 1.25;
constexpr double kUnusedWindowDecay = 0.95;
constexpr double kMaxWindowSeconds = 2;
constexpr double kRecentMaxDecay = 0.998;
// Two late periods this close mean that the limit is reached. A single one may be noise.
constexpr uint32_t kLimitPeriodCount = 6;
// After this many periods without a late one, the limit has probably moved.
constexpr uint32_t kRestartPeriodCount = 60;
// A return ends at this share of the recent maximum, or at the start rate.
constexpr double kResumeShare = 0.5;
// Each return that meets a late period delays the next by this factor, until the rate has exceeded
// the end of a return by the second.
constexpr double kResumeBackoff = 1.25;
constexpr double kResumeSuccessFactor = 1.5;
constexpr double kSaturatedMaxDecay = 0.95;  // For each saturated period.
constexpr double kPauseMaxDecay = 0.7;       // For each pause that finds no noise.
constexpr double kSteepFallFactor = 3;
// In each period, the rate moves this share of the way to the peers' rate, but by no more than
// kMaxPeerCorrection, so that the node's own latency prevails.
constexpr double kPeerWeight = 0.05;
constexpr double kMaxPeerCorrection = 1.03;

}  // namespace

void RateController::restart() {
  rate_ = recent_max_rate_ = last_used_rate_ = kStartRate;
  window_seconds_ = kMinWindowSeconds;
  is_starting_ = true;
  resume_period_count_ = kMinResumePeriodCount;
  timely_period_count_ = kLimitPeriodCount;
}

bool RateController::add_latency(Duration latency) {
  const LatencyReference::Limits& limits = reference_.get_limits();
  standing_period_count_ = latency > limits.standing ? standing_period_count_ + 1 : 0;
  return latency > limits.tail || standing_period_count_ >= kStandingPeriodCount;
}

void RateController::adjust_window(bool is_late, bool is_full) {
  const double factor =
      (is_late ? kWindowDecrease : 1) * (is_full ? kFullWindowIncrease : kUnusedWindowDecay);
  window_seconds_ = std::clamp(window_seconds_ * factor, kMinWindowSeconds, kMaxWindowSeconds);
}

double RateController::get_resume_rate() const {
  return std::max(kStartRate, recent_max_rate_ * kResumeShare);
}

void RateController::count_period(bool is_late, bool has_started_work) {
  if (rate_ > get_resume_rate() * kResumeSuccessFactor) {
    resume_period_count_ = kMinResumePeriodCount;
  } else if (is_late && timely_work_count_ >= resume_period_count_) {
    resume_period_count_ *= kResumeBackoff;
  }
  if (is_late && timely_period_count_ < kLimitPeriodCount) is_starting_ = false;
  timely_period_count_ = is_late ? 0 : timely_period_count_ + 1;
  timely_work_count_ = is_late ? 0 : timely_work_count_ + (has_started_work ? 1 : 0);
}

double RateController::get_fast_increase(bool has_clients) const {
  if (!has_clients) return kIdleRateIncrease;
  if (timely_work_count_ >= resume_period_count_ && rate_ < get_resume_rate()) {
    return kResumeRateIncrease;
  }
  return is_starting_ || timely_period_count_ >= kRestartPeriodCount ? kStartRateIncrease : 1;
}

void RateController::add_working_period(const Period& period) {
  if (period.is_saturated) {
    rate_ = last_used_rate_ = std::max(rate_ / 2, period.min_rate);
    recent_max_rate_ = std::max(recent_max_rate_ * kSaturatedMaxDecay, rate_);
    window_seconds_ = kMinWindowSeconds;
    timely_period_count_ = timely_work_count_ = 0;
    return;
  }
  const bool is_late = add_latency(period.latency);
  adjust_window(is_late, period.is_window_full);
  const double allowed_share = kAllowedLateShare + reference_.get_limits().usual_late_share;
  double factor = std::pow(kRateDecrease, (is_late ? 1 : 0) - allowed_share);
  if (!is_late) factor = std::max(factor, get_fast_increase(period.has_clients));
  count_period(is_late, period.has_started_work);
  if (period.is_rate_used) last_used_rate_ = rate_;
  // If an unused rate could only fall, the usual noise would take it to the floor.
  const double max_rate = period.is_rate_used ? kMaxRate : std::max(rate_, last_used_rate_);
  rate_ = std::min(rate_ * factor, max_rate);
  if (period.peer_rate > 0) {
    rate_ *= std::clamp(std::pow(period.peer_rate / rate_, kPeerWeight), 1 / kMaxPeerCorrection,
                        kMaxPeerCorrection);
  }
  rate_ = std::max(std::min(rate_, kMaxRate), period.min_rate);
  recent_max_rate_ = std::max(recent_max_rate_ * kRecentMaxDecay, rate_);
}

bool RateController::has_fallen_steeply() const {
  return rate_ * kSteepFallFactor < recent_max_rate_;
}

void RateController::end_pause() {
  if (paused_latencies_.empty()) return;
  // After a steep fall, one late period of a pause is evidence of noise too.
  const bool has_new_noise = reference_.add_pause(paused_latencies_, has_fallen_steeply() ? 1 : 2);
  paused_latencies_.clear();
  if (has_new_noise) {
    // Not at once to its maximum: the noise may be the work of nodes that have not paused.
    is_starting_ = true;
  } else {
    // One short pause can miss the noise, so a steep fall gets more than one.
    recent_max_rate_ = std::max(recent_max_rate_ * kPauseMaxDecay, rate_);
  }
}

}  // namespace picket
