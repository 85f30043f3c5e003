// Decides how many deliveries may run at one destination.
//
// Its subscriptions share the limit equally. After several failures in a row, new deliveries start
// at a low rate until one succeeds. That limits the rate and not the concurrency, so that a request
// which hangs does not hold up the next probe.
#pragma once

#include <chrono>
#include <map>

#include "base/types.h"

namespace picket::gateway {

class DeliveryLimiter {
 public:
  static constexpr uint32_t kMaxFailureCount = 8;

  // A subscription without deliveries may exceed `max_concurrency` by one, to claim its share.
  [[nodiscard]] size_t get_concurrency(SubscriptionId subscription, size_t max_concurrency,
                                       TimePoint now) const;
  void on_start(SubscriptionId subscription, TimePoint now);
  void on_success(SubscriptionId subscription);
  // `probe_interval` separates the starts once there have been kMaxFailureCount failures in a row.
  void on_failure(SubscriptionId subscription, Duration probe_interval);

  [[nodiscard]] size_t get_running_count() const { return running_count_; }
  [[nodiscard]] bool is_failing() const { return failure_count_ >= kMaxFailureCount; }

 private:
  void on_finish(SubscriptionId subscription);
  // The probes that were due before this time have started or are forfeited.
  [[nodiscard]] TimePoint get_probe_time(TimePoint now) const;

  std::map<SubscriptionId, size_t> running_counts_;  // Without zeros.
  size_t running_count_ = 0;
  uint64_t failure_count_ = 0;
  Duration probe_interval_{};
  TimePoint probe_time_;
};

}  // namespace picket::gateway
