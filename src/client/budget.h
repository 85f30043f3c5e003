// The budgets and the delay estimate that keep retries and hedged reads from amplifying overload.
#pragma once

#include <algorithm>
#include <chrono>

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

// Tracks the 98th percentile of a latency in constant space: the estimate rests where 1 step up
// balances 49 steps down. One outlier moves it by one step, however large the outlier is.
class LatencyPercentile {
 public:
  void add_sample(Duration latency) {
    estimate_ += latency > estimate_ ? estimate_ * 49 / 400 : -estimate_ / 400;
    estimate_ = std::clamp<Duration>(estimate_, kMinimum, kMaximum);
  }
  [[nodiscard]] Duration get_estimate() const { return estimate_; }

 private:
  static constexpr std::chrono::microseconds kMinimum{200};
  static constexpr std::chrono::milliseconds kMaximum{500};

  Duration estimate_ = std::chrono::milliseconds(2);
};

}  // namespace picket
