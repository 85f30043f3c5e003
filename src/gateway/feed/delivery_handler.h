// What the feed's thread needs from each kind of subscription. Everything here runs on its loop.
#pragma once

#include <memory>
#include <string>

#include "client/feed/feed_consumer.h"
#include "gateway/feed/destination_table.h"
#include "gateway/gateway_settings.h"

namespace picket::gateway {

// All of them outlive the handlers and their tasks.
struct FeedServices {
  const GatewaySettings& settings;
  Runtime& loop;
  ClientCore& client;
  const FeedConsumer& consumer;
  const DestinationTable& destinations;
};

struct DeliveryResult {
  proto::FeedOutcome outcome = proto::FEED_DELIVERED;
  std::string error;  // For an operator, without secrets.
  // The destination gave no response or is overloaded, so other events would fail too.
  bool is_destination_down = false;
  // That is only likely: a proxy gives the same status if its server fails on this one event.
  bool may_concern_only_event = false;
};

// Such as "https://example.com answered with status 500". It quotes no part of the response.
DeliveryResult make_failed_delivery(proto::FeedOutcome outcome, const HttpUrl& url,
                                    const Result<HttpResponse>& response);

// It is destroyed after the loop and the HTTP threads have stopped, so it may own unfinished tasks.
class DeliveryHandler {
 public:
  virtual ~DeliveryHandler() = default;

  // For each destination.
  [[nodiscard]] virtual size_t get_max_concurrency() const = 0;
  // Makes one attempt. The lease is renewed until the task has finished, and the arguments live as
  // long. An exception counts as FEED_OUTCOME_UNKNOWN.
  virtual Task<DeliveryResult> deliver_event(const FeedDelivery& delivery,
                                             Destination& destination) = 0;
  virtual void collect_metrics(MetricSink& /*sink*/) const {}
};

}  // namespace picket::gateway
