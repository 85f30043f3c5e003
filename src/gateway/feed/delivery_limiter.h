// Decides how many deliveries may run at one destination.
//
// Its subscriptions share the limit equally. After several failures in a row, a subscription's new
// deliveries start at a low rate until one succeeds. That limits the rate and not the concurrency,
// so that a request which hangs does not hold up the next probe. The failing subscriptions share
// that rate, and the others are not affected.
#pragma once

#include <chrono>
#include <map>

#include "base/types.h"

namespace picket::gateway {

// These separate the starts once there have been kMaxFailureCount failures in a row.
struct ProbeIntervals {
  Duration any_event{};
  Duration failed_event{};  // In addition, for events that have failed several times.
};

class DeliveryLimiter {
 public:
  static constexpr uint32_t kMaxFailureCount = 8;

  // A subscription without deliveries may exceed `max_concurrency` by one, to claim its share.
  [[nodiscard]] size_t get_concurrency(SubscriptionId subscription, size_t max_concurrency,
                                       TimePoint now) const;
  // Returns false if an event that has failed several times must wait instead of starting.
  [[nodiscard]] bool admit_retry(SubscriptionId subscription, TimePoint now);
  void on_start(SubscriptionId subscription, TimePoint now);
  void on_success(SubscriptionId subscription);
  void on_failure(SubscriptionId subscription, ProbeIntervals intervals, TimePoint now);

  [[nodiscard]] size_t get_running_count() const { return running_count_; }

 private:
  struct Failures {
    [[nodiscard]] bool is_failing() const { return count >= kMaxFailureCount; }
    // The probes that were due before this time have started or are forfeited.
    [[nodiscard]] TimePoint get_probe_time(TimePoint now) const;
    void use_probe(TimePoint now);

    uint64_t count = 0;  // In a row.
    ProbeIntervals intervals;
    TimePoint probe_time;
    TimePoint next_retry_time;
    TimePoint last_time;
  };

  void on_finish(SubscriptionId subscription);

  std::map<SubscriptionId, size_t> running_counts_;  // Without zeros.
  size_t running_count_ = 0;
  std::map<SubscriptionId, Failures> failures_;
};

}  // namespace picket::gateway
