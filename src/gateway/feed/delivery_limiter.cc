#include "gateway/feed/delivery_limiter.h"

#include <algorithm>

namespace picket::gateway {
namespace {

// The consumer asks for the concurrency only several times a second.
constexpr Duration kMaxBurstTime = std::chrono::milliseconds(500);
constexpr Duration kMaxProbeInterval = std::chrono::seconds(30);
// A subscription that has not failed for this long has no events any more, or has been removed.
constexpr Duration kFailureLifetime = std::chrono::minutes(5);

}  // namespace

TimePoint DeliveryLimiter::Failures::get_probe_time(TimePoint now) const {
  return std::max(probe_time, now - std::max(intervals.any_event, kMaxBurstTime));
}

void DeliveryLimiter::Failures::use_probe(TimePoint now) {
  probe_time = std::min(now, get_probe_time(now) + intervals.any_event);
}

size_t DeliveryLimiter::get_concurrency(SubscriptionId subscription, size_t max_concurrency,
                                        TimePoint now) const {
  const auto found = running_counts_.find(subscription);
  const size_t own_count = found == running_counts_.end() ? 0 : found->second;
  const size_t share = max_concurrency / (running_counts_.size() + (own_count == 0 ? 1 : 0));
  const size_t free_count = max_concurrency - std::min(max_concurrency, running_count_);
  const size_t concurrency = std::max<size_t>(1, std::min(share, own_count + free_count));
  const auto entry = failures_.find(subscription);
  if (entry == failures_.end() || !entry->second.is_failing()) return concurrency;
  const Failures& failures = entry->second;
  const int64_t probe_count = (now - failures.get_probe_time(now)) / failures.intervals.any_event;
  return std::min<size_t>(concurrency, own_count + std::max<int64_t>(probe_count, 0));
}

bool DeliveryLimiter::admit_retry(SubscriptionId subscription, TimePoint now) {
  const auto entry = failures_.find(subscription);
  if (entry == failures_.end() || !entry->second.is_failing()) return true;
  Failures& failures = entry->second;
  if (now < failures.next_retry_time) {
    failures.use_probe(now);  // This bounds the rate of such leases.
    return false;
  }
  failures.next_retry_time = now + failures.intervals.failed_event;
  return true;
}

void DeliveryLimiter::on_start(SubscriptionId subscription, TimePoint now) {
  ++running_counts_[subscription];
  ++running_count_;
  const auto entry = failures_.find(subscription);
  if (entry != failures_.end() && entry->second.is_failing()) entry->second.use_probe(now);
}

void DeliveryLimiter::on_finish(SubscriptionId subscription) {
  if (--running_counts_.at(subscription) == 0) running_counts_.erase(subscription);
  --running_count_;
}

void DeliveryLimiter::on_success(SubscriptionId subscription) {
  on_finish(subscription);
  failures_.erase(subscription);
}

void DeliveryLimiter::on_failure(SubscriptionId subscription, ProbeIntervals intervals,
                                 TimePoint now) {
  on_finish(subscription);
  std::erase_if(failures_,
                [&](const auto& entry) { return now - entry.second.last_time > kFailureLifetime; });
  Failures& failures = failures_[subscription];
  if (!failures.is_failing()) failures.probe_time = now;
  ++failures.count;
  failures.last_time = now;
  const auto share_interval = [&](Duration interval) {
    return std::min<Duration>(interval * std::ssize(failures_), kMaxProbeInterval);
  };
  failures.intervals = {share_interval(intervals.any_event),
                        share_interval(intervals.failed_event)};
}

}  // namespace picket::gateway
