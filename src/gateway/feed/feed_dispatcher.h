// Passes the consumer's events to the handler of their kind, and reports each outcome. An event is
// acknowledged only after its handler has succeeded. Use it only on the feed's loop.
#pragma once

#include <map>
#include <memory>

#include "gateway/feed/delivery_handler.h"
#include "gateway/feed/delivery_limiter.h"
#include "gateway/feed/retired_webhooks.h"

namespace picket::gateway {

class FeedDispatcher {
 public:
  // Destroy it only after the loop and the threads of `http` have stopped.
  FeedDispatcher(const GatewaySettings& settings, Runtime& loop, ClientCore& client,
                 HttpContext& http);

  // Call it several times a second.
  void follow_map() {
    destinations_.follow_map();
    retired_webhooks_.follow_map();
  }
  // Starts no more deliveries. Webhooks that do not answer soon are left to other gateways.
  void start_drain();
  [[nodiscard]] bool is_idle() const { return consumer_->is_idle(); }
  void collect_metrics(MetricSink& sink) const;

 private:
  struct DestinationState {
    DeliveryLimiter limiter;
    uint64_t success_count = 0;
    uint64_t failure_count = 0;
    DurationHistogram attempt_times;
    TimePoint next_log_time;
  };

  struct RunningDelivery {
    FeedDelivery delivery;
    bool is_reported = false;  // The consumer has its outcome.
    std::optional<Task<>> task;
  };

  [[nodiscard]] size_t get_concurrency(const BucketSubscription& subscription);
  void start_delivery(FeedDelivery delivery);
  Task<> run_delivery(RunningDelivery& running);
  Task<DeliveryResult> call_handler(const FeedDelivery& delivery);
  void record_failure(DestinationState& state, const BucketSubscription& subscription,
                      const DeliveryResult& result);
  Duration choose_retry_delay(uint32_t failure_count);
  void abandon_webhooks();

  DestinationTable destinations_;
  RetiredWebhookRemover retired_webhooks_;
  std::unique_ptr<FeedConsumer> consumer_;
  FeedServices services_;
  std::map<SubscriptionKind, std::unique_ptr<DeliveryHandler>> handlers_;
  std::map<std::string, DestinationState> states_;
  std::map<DeliveryId, RunningDelivery> deliveries_;
};

}  // namespace picket::gateway
