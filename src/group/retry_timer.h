// The timeout of a request that is repeated until it is answered. A late answer is more often
// queued than lost, and a repetition would lengthen that queue. So the timeout is twice the delay
// of the previous answer, and doubles with each repetition.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/runtime.h"
#include "base/test_hooks.h"

namespace picket {

class RetryTimer {
 public:
  // The timeout stays within these multiples of the `base_timeout` that take_expiry() is given.
  RetryTimer(uint32_t min_factor, uint32_t max_factor)
      : min_factor_(min_factor), max_factor_(max_factor) {}

  // Call when a new request is sent.
  void start(TimePoint now) {
    start_time_ = attempt_time_ = now;
    retry_count_ = 0;
  }

  // Also starts the timer for the next request.
  void record_answer(TimePoint now) {
    timeout_ = 2 * (now - start_time_);
    start(now);
  }

  // If it returns true, the caller repeats the request.
  [[nodiscard]] bool take_expiry(TimePoint now, Duration base_timeout) {
    const Duration timeout = PICKET_WEAKENED("retry_without_backoff")
                                 ? base_timeout * min_factor_
                                 : std::clamp<Duration>(timeout_, base_timeout * min_factor_,
                                                        base_timeout * max_factor_);
    if (now - attempt_time_ < timeout) return false;
    timeout_ = 2 * timeout;
    attempt_time_ = now;
    ++retry_count_;
    return true;
  }

  [[nodiscard]] uint32_t get_retry_count() const { return retry_count_; }

 private:
  uint32_t min_factor_;
  uint32_t max_factor_;
  uint32_t retry_count_ = 0;
  Duration timeout_{};
  TimePoint start_time_;
  TimePoint attempt_time_;
};

}  // namespace picket
