// The budgets that keep hedged reads from amplifying overload.
#pragma once

#include <algorithm>
#include <chrono>

#include "base/types.h"

namespace picket {

// A token bucket that fills with time, and with each deposit().
class TokenBucket {
 public:
  TokenBucket(double capacity, double tokens_per_s)
      : capacity_(capacity), tokens_per_s_(tokens_per_s), tokens_(capacity) {}

  // A negative number records a cost that could not be refused.
  void deposit(double tokens) { tokens_ = std::clamp(tokens_ + tokens, -capacity_, capacity_); }

  // Fails unless `reserve` would be left.
  [[nodiscard]] bool take_tokens(TimePoint now, double tokens, double reserve = 0) {
    deposit(std::chrono::duration<double>(now - refill_time_).count() * tokens_per_s_);
    refill_time_ = now;
    if (tokens_ < tokens + reserve) return false;
    tokens_ -= tokens;
    return true;
  }

 private:
  double capacity_;
  double tokens_per_s_;
  double tokens_;
  TimePoint refill_time_{};
};

}  // namespace picket
