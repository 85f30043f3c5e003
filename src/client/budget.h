// The budgets and the delay estimate that keep retries and hedged reads from amplifying overload.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "base/types.h"

namespace picket {

// A token bucket that fills with time, and with each deposit().
class Budget {
 public:
  Budget(double capacity, double tokens_per_s)
      : capacity_(capacity), tokens_per_s_(tokens_per_s), tokens_(capacity) {}

  void deposit(double tokens) { tokens_ = std::min(capacity_, tokens_ + tokens); }
  void drain() { tokens_ = 0; }

  [[nodiscard]] bool take_tokens(TimePoint now, double tokens) {
    deposit(std::chrono::duration<double>(now - refill_time_).count() * tokens_per_s_);
    refill_time_ = now;
    if (tokens_ < tokens) return false;
    tokens_ -= tokens;
    return true;
  }

 private:
  double capacity_;
  double tokens_per_s_;
  double tokens_;
  TimePoint refill_time_{};
};

// Tracks a percentile of a latency in constant space: for the 98th, the estimate rests where 1 step
// up balances 49 steps down. One outlier moves it by one step, however large the outlier is.
class LatencyPercentile {
 public:
  explicit LatencyPercentile(uint64_t percentile) : percentile_(static_cast<int>(percentile)) {}

  void add_sample(Duration latency) {
    const Duration step = estimate_ / 400;
    estimate_ += latency > estimate_ ? step * percentile_ / (100 - percentile_) : -step;
    estimate_ = std::clamp<Duration>(estimate_, kMinimum, kMaximum);
  }
  [[nodiscard]] Duration get_estimate() const { return estimate_; }

 private:
  static constexpr std::chrono::microseconds kMinimum{200};
  static constexpr std::chrono::milliseconds kMaximum{500};

  int percentile_;
  Duration estimate_ = std::chrono::milliseconds(2);
};

}  // namespace picket
