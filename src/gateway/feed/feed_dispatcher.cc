#include "gateway/feed/feed_dispatcher.h"

#include <fmt/format.h>

#include "base/log.h"
#include "gateway/feed/webhook_handler.h"
#include "gateway/replication/replication_handler.h"

namespace picket::gateway {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFirstRetryDelay = 500ms;
constexpr Duration kMaxRetryDelay = 30s;
constexpr Duration kDownProbeInterval = 1s;
// A destination that rejects events may accept the next one, which must not wait long behind them.
constexpr Duration kRejectionProbeInterval = 10ms;
// A gateway without permitted networks takes an event only to report that as its error.
constexpr Duration kNoNetworkProbeInterval = 10s;
// An event that has failed only by chance must not wait behind those that always fail.
constexpr uint32_t kUnthrottledRetryCount = 3;
constexpr Duration kLogInterval = 60s;
constexpr Duration kWebhookDrainTimeout = 2s;

}  // namespace

FeedDispatcher::FeedDispatcher(const GatewaySettings& settings, Runtime& loop, ClientCore& client,
                               HttpContext& http)
    : destinations_(loop, client, http),
      retired_webhooks_(loop, client),
      consumer_(FeedConsumer::create(
          client,
          {[this](const BucketSubscription& subscription) { return get_concurrency(subscription); },
           [this](FeedDelivery delivery) { start_delivery(std::move(delivery)); }})),
      services_{settings, loop, client, *consumer_, destinations_} {
  handlers_[SubscriptionKind::kWebhook] = create_webhook_handler(services_);
  handlers_[SubscriptionKind::kReplication] = create_replication_handler(services_);
}

size_t FeedDispatcher::get_concurrency(const BucketSubscription& subscription) {
  const auto handler = handlers_.find(subscription.kind);
  if (handler == handlers_.end() || !destinations_.is_usable()) return 0;
  return states_[subscription.destination].limiter.get_concurrency(
      subscription.id, handler->second->get_max_concurrency(), services_.loop.get_time());
}

void FeedDispatcher::start_delivery(FeedDelivery delivery) {
  const BucketSubscription& subscription = *delivery.subscription;
  if (delivery.failure_count > kUnthrottledRetryCount &&
      !states_[subscription.destination].limiter.admit_retry(subscription.id,
                                                             services_.loop.get_time())) {
    return consumer_->finish_delivery(delivery.id, proto::FEED_NOT_STARTED,
                                      choose_retry_delay(delivery.failure_count));
  }
  RunningDelivery& running = deliveries_[delivery.id];
  running.delivery = std::move(delivery);
  running.task.emplace(run_delivery(running));
}

Task<DeliveryResult> FeedDispatcher::call_handler(const FeedDelivery& delivery) {
  const BucketSubscription& subscription = *delivery.subscription;
  const Result<std::shared_ptr<Destination>> destination =
      destinations_.find_destination(subscription.destination, subscription.bucket_name);
  if (!destination.ok()) {
    co_return DeliveryResult{proto::FEED_FAILED, destination.status().message(), true};
  }
  try {
    DeliveryResult result =
        co_await handlers_.at(subscription.kind)->deliver_event(delivery, **destination);
    co_return result;
  } catch (const std::exception& error) {
    co_return DeliveryResult{proto::FEED_OUTCOME_UNKNOWN, error.what()};
  }
}

Task<> FeedDispatcher::run_delivery(RunningDelivery& running) {
  const FeedDelivery& delivery = running.delivery;
  const BucketSubscription& subscription = *delivery.subscription;
  DestinationState& state = states_[subscription.destination];
  const TimePoint start_time = services_.loop.get_time();
  state.limiter.on_start(subscription.id, start_time);
  const DeliveryResult result = co_await call_handler(delivery);
  state.attempt_times.record_duration(services_.loop.get_time() - start_time);
  Duration retry_delay{};
  if (result.outcome == proto::FEED_DELIVERED) {
    ++state.success_count;
    state.limiter.on_success(subscription.id);
  } else {
    record_failure(state, subscription, result);
    retry_delay = choose_retry_delay(delivery.failure_count);
  }
  services_.loop.defer([this, id = delivery.id] { deliveries_.erase(id); });
  if (std::exchange(running.is_reported, true)) co_return;
  consumer_->finish_delivery(delivery.id, result.outcome, retry_delay, result.error);
}

void FeedDispatcher::record_failure(DestinationState& state, const BucketSubscription& subscription,
                                    const DeliveryResult& result) {
  ++state.failure_count;
  ProbeIntervals intervals{.any_event = kRejectionProbeInterval};
  if (result.is_destination_down) {
    (result.may_concern_only_event ? intervals.failed_event : intervals.any_event) =
        kDownProbeInterval;
  }
  if (services_.settings.outbound_networks.empty()) intervals.any_event = kNoNetworkProbeInterval;
  const TimePoint now = services_.loop.get_time();
  state.limiter.on_failure(subscription.id, intervals, now);
  if (now < state.next_log_time) return;
  state.next_log_time = now + kLogInterval;
  log(LogLevel::kWarning,
      "an event of bucket {} has not reached destination {}, and is retried: {}",
      subscription.bucket_name, subscription.destination, result.error);
}

Duration FeedDispatcher::choose_retry_delay(uint32_t failure_count) {
  constexpr uint32_t kMaxExponent = 16;
  const Duration limit =
      std::min(kFirstRetryDelay * (1U << std::min(failure_count, kMaxExponent)), kMaxRetryDelay);
  return limit / 2 + Duration(services_.loop.get_random() % (limit / 2).count());
}

void FeedDispatcher::start_drain() {
  consumer_->stop_polling();
  services_.loop.start_timer(kWebhookDrainTimeout, [this] { abandon_webhooks(); });
}

// A late request is only a duplicate. That of a replication could overwrite a newer copy (F8).
void FeedDispatcher::abandon_webhooks() {
  for (auto& [id, running] : deliveries_) {
    if (running.delivery.subscription->is_replication()) continue;
    if (std::exchange(running.is_reported, true)) continue;
    consumer_->finish_delivery(id, proto::FEED_OUTCOME_UNKNOWN);
  }
}

void FeedDispatcher::collect_metrics(MetricSink& sink) const {
  for (const auto& [name, state] : states_) {
    const std::string label = fmt::format(R"(destination="{}")", name);
    sink.add_counter("gateway_deliveries_total", "Events that a destination has accepted.",
                     static_cast<double>(state.success_count), label);
    sink.add_counter("gateway_delivery_failures_total", "Failed attempts to deliver an event.",
                     static_cast<double>(state.failure_count), label);
    sink.add_gauge("gateway_running_deliveries", "Attempts that have not finished.",
                   static_cast<double>(state.limiter.get_running_count()), label);
    sink.add_histogram("gateway_delivery_seconds", "Duration of the attempts to deliver an event.",
                       state.attempt_times, label);
  }
  for (const auto& [kind, handler] : handlers_) handler->collect_metrics(sink);
}

}  // namespace picket::gateway
