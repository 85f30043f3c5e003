#include "gateway/feed/delivery_limiter.h"

#include <algorithm>

namespace picket::gateway {
namespace {

// The consumer asks for the concurrency only several times a second.
constexpr Duration kMaxBurstTime = std::chrono::milliseconds(500);

}  // namespace

TimePoint DeliveryLimiter::get_probe_time(TimePoint now) const {
  return std::max(probe_time_, now - std::max(probe_interval_, kMaxBurstTime));
}

size_t DeliveryLimiter::get_concurrency(SubscriptionId subscription, size_t max_concurrency,
                                        TimePoint now) const {
  const auto found = running_counts_.find(subscription);
  const size_t own_count = found == running_counts_.end() ? 0 : found->second;
  const size_t share = max_concurrency / (running_counts_.size() + (own_count == 0 ? 1 : 0));
  const size_t free_count = max_concurrency - std::min(max_concurrency, running_count_);
  const size_t concurrency = std::max<size_t>(1, std::min(share, own_count + free_count));
  if (!is_failing()) return concurrency;
  const int64_t probe_count = (now - get_probe_time(now)) / probe_interval_;
  return std::min<size_t>(concurrency, own_count + std::max<int64_t>(probe_count, 0));
}

void DeliveryLimiter::on_start(SubscriptionId subscription, TimePoint now) {
  ++running_counts_[subscription];
  ++running_count_;
  probe_time_ = is_failing() ? std::min(now, get_probe_time(now) + probe_interval_) : now;
}

void DeliveryLimiter::on_finish(SubscriptionId subscription) {
  if (--running_counts_.at(subscription) == 0) running_counts_.erase(subscription);
  --running_count_;
}

void DeliveryLimiter::on_success(SubscriptionId subscription) {
  on_finish(subscription);
  failure_count_ = 0;
}

void DeliveryLimiter::on_failure(SubscriptionId subscription, Duration probe_interval) {
  on_finish(subscription);
  ++failure_count_;
  probe_interval_ = probe_interval;
}

}  // namespace picket::gateway
