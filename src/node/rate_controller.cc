#include "node/rate_controller.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace picket {
namespace {

constexpr size_t kReferencePeriodCount = 42;  // Six pauses.
constexpr Duration kLatencySlack = std::chrono::milliseconds(5);
// With 4 writes in a period, this share of late periods is below 1% of the writes.
constexpr double kAllowedScore = 0.03;
constexpr double kLateScore = 0.5;
// The factors for one period. The first applies at a score of 1.
constexpr double kRateDecrease = 0.8;
constexpr double kStartRateIncrease = 1.06;
constexpr double kIdleRateIncrease = 1.2;
constexpr double kWindowDecrease = 0.6;  // At a score of 1.
constexpr double kFullWindowIncrease = 1.25;
constexpr double kUnusedWindowDecay = 0.95;
constexpr double kMaxWindowSeconds = 2;
constexpr double kRecentMaxDecay = 0.998;
// Two late periods this close mean that the limit is reached. A single one may be noise.
constexpr uint32_t kLimitPeriodCount = 6;
// After this many periods without a late one, the limit has probably moved.
constexpr uint32_t kRestartPeriodCount = 60;
constexpr double kPauseMaxDecay = 0.7;  // For each pause that finds no noise.
constexpr double kSteepFallFactor = 3;
// A pause with a mean score beyond this differs from the reference.
constexpr double kChangedScore = 0.2;
// After a steep fall, one late period of a pause is evidence of noise too.
constexpr double kSuspectScore = 0.1;
// In each period, the rate moves this share of the way to the peers' rate, but by no more than
// kMaxPeerCorrection, so that the node's own latency prevails.
constexpr double kPeerWeight = 0.05;
constexpr double kMaxPeerCorrection = 1.03;

bool is_clearly_slower(Duration latency, Duration other) {
  return latency > other + std::max(other / 2, kLatencySlack);
}

}  // namespace

void RateController::restart() {
  rate_ = recent_max_rate_ = last_used_rate_ = kStartRate;
  window_seconds_ = kMinWindowSeconds;
  is_starting_ = true;
  timely_period_count_ = kLimitPeriodCount;
}

double RateController::get_score(Duration latency) const {
  double sum = 0;
  for (const Duration other : reference_) {
    if (is_clearly_slower(latency, other)) ++sum;
    if (is_clearly_slower(other, latency)) --sum;
  }
  return sum / static_cast<double>(reference_.size());
}

// A noisy reference misjudges every period alike, so its standard error is allowed too.
double RateController::get_allowed_score() const {
  double square_sum = 0;
  for (const Duration latency : reference_) square_sum += std::pow(get_score(latency), 2);
  return kAllowedScore + (std::sqrt(square_sum) / static_cast<double>(reference_.size()));
}

void RateController::adjust_window(double score, bool is_full) {
  const double factor =
      std::pow(kWindowDecrease, score) * (is_full ? kFullWindowIncrease : kUnusedWindowDecay);
  window_seconds_ = std::clamp(window_seconds_ * factor, kMinWindowSeconds, kMaxWindowSeconds);
}

void RateController::add_working_period(const Period& period) {
  if (period.is_saturated) {
    rate_ = recent_max_rate_ = last_used_rate_ = std::max(rate_ / 2, period.min_rate);
    window_seconds_ = kMinWindowSeconds;
    timely_period_count_ = 0;
    return;
  }
  const double score = get_score(period.latency);
  adjust_window(score, period.is_window_full);
  double factor = std::pow(kRateDecrease, score - get_allowed_score());
  if (score > kLateScore) {
    if (std::exchange(timely_period_count_, 0) < kLimitPeriodCount) is_starting_ = false;
  } else {
    if (++timely_period_count_ > kRestartPeriodCount || is_starting_) {
      factor = std::max(factor, kStartRateIncrease);
    }
    if (!period.has_clients) factor = kIdleRateIncrease;
  }
  if (period.is_rate_used) last_used_rate_ = rate_;
  // If an unused rate could only fall, noise with a mean score of 0 would take it to the floor.
  const double max_rate = period.is_rate_used ? kMaxRate : std::max(rate_, last_used_rate_);
  rate_ = std::min(rate_ * factor, max_rate);
  if (period.peer_rate > 0) {
    rate_ *= std::clamp(std::pow(period.peer_rate / rate_, kPeerWeight), 1 / kMaxPeerCorrection,
                        kMaxPeerCorrection);
  }
  rate_ = std::max(std::min(rate_, kMaxRate), period.min_rate);
  recent_max_rate_ = std::max(recent_max_rate_ * kRecentMaxDecay, rate_);
}

void RateController::add_idle_period(Duration latency) {
  reference_.push_back(latency);
  if (reference_.size() > kReferencePeriodCount) reference_.pop_front();
}

bool RateController::has_fallen_steeply() const {
  return rate_ * kSteepFallFactor < recent_max_rate_;
}

void RateController::end_pause() {
  if (paused_latencies_.empty()) return;
  double score = 0;
  for (const Duration latency : paused_latencies_) score += get_score(latency);
  score /= static_cast<double>(paused_latencies_.size());
  const bool has_new_noise = score > (has_fallen_steeply() ? kSuspectScore : kChangedScore);
  if (std::abs(score) > kChangedScore) {
    reference_.clear();
  } else if (has_new_noise) {
    while (reference_.size() > paused_latencies_.size()) reference_.pop_front();
  }
  for (const Duration latency : paused_latencies_) add_idle_period(latency);
  paused_latencies_.clear();
  if (has_new_noise) {
    rate_ = recent_max_rate_;
    is_starting_ = true;
  } else {
    // One short pause can miss the noise, so a steep fall gets more than one.
    recent_max_rate_ = std::max(recent_max_rate_ * kPauseMaxDecay, rate_);
  }
}

}  // namespace picket
