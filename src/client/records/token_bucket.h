// The budgets that keep hedged reads from amplifying overload.
#pragma once

#include <algorithm>
#include <chrono>
#include <optional>

#include "base/types.h"

namespace picket {

// A token bucket that fills with time, and with each deposit().
class TokenBucket {
 public:
  TokenBucket(double capacity, double tokens_per_s)
      : TokenBucket(capacity, tokens_per_s, capacity) {}
  TokenBucket(double capacity, double tokens_per_s, double initial_tokens)
      : capacity_(capacity), tokens_per_s_(tokens_per_s), tokens_(initial_tokens) {}

  // A negative number records a cost that could not be refused.
  void deposit(double tokens) { tokens_ = std::clamp(tokens_ + tokens, -capacity_, capacity_); }

  // Fails unless `reserve` would be left.
  [[nodiscard]] bool take_tokens(TimePoint now, double tokens, double reserve = 0) {
    deposit(std::chrono::duration<double>(now - refill_time_.value_or(now)).count() *
            tokens_per_s_);
    refill_time_ = now;
    if (tokens_ < tokens + reserve) return false;
    tokens_ -= tokens;
    return true;
  }

 private:
  double capacity_;
  double tokens_per_s_;
  double tokens_;
  std::optional<TimePoint> refill_time_;
};

}  // namespace picket
