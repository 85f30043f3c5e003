#include "gateway/feed/webhook_handler.h"

#include <fmt/format.h>

#include "base/test_hooks.h"
#include "client/records/version_id.h"
#include "gateway/feed/event_record.h"
#include "monitor_client/destination_rules.h"

namespace picket::gateway {
namespace {

// A longer response is cut off, which costs its connection.
constexpr size_t kMaxResponseBytes = size_t{16} << 10;

class WebhookHandler final : public DeliveryHandler {
 public:
  explicit WebhookHandler(const FeedServices& services) : services_(services) {}

  [[nodiscard]] size_t get_max_concurrency() const override {
    return services_.settings.webhook_concurrency;
  }

  Task<DeliveryResult> deliver_event(const FeedDelivery& delivery,
                                     Destination& destination) override {
    const HttpRequest request = make_request(delivery, destination);
    const Result<HttpResponse> response = co_await destination.http->send_request(request);
    if (response.ok() ? response->is_success() || PICKET_WEAKENED("webhook_accepts_any_status")
                      : PICKET_WEAKENED("webhook_needs_no_response")) {
      co_return DeliveryResult();
    }
    co_return make_failed_delivery(proto::FEED_FAILED, destination.http->get_url(), response);
  }

 private:
  [[nodiscard]] HttpRequest make_request(const FeedDelivery& delivery,
                                         const Destination& destination) const {
    const GatewaySettings& settings = services_.settings;
    std::string body = format_event_record(delivery, settings);
    // Two groups can assign the same version, so the key is part of the event's identity.
    const std::string id = fmt::format(
        "{:x}-{:x}-{}-{}", services_.client.get_map().cluster_id,
        to_number(delivery.subscription->id), format_version_id(delivery.version),
        encode_hex(compute_digest(Algorithm::kSha256, delivery.event.key()).substr(0, 16)));
    const std::string timestamp =
        std::to_string(services_.loop.get_wall_time().time_since_epoch() / std::chrono::seconds(1));
    HttpRequest request{
        .head = {.method = "POST", .encoded_path = destination.http->get_url().target},
        .max_response_bytes = kMaxResponseBytes,
        .inactivity_timeout = settings.webhook_timeout,
        .deadline = services_.loop.get_time() + settings.webhook_timeout};
    FieldList& headers = request.head.headers;
    headers.add_field("content-type", "application/json");
    headers.add_field("user-agent", "Picket");
    headers.add_field("webhook-id", id);
    headers.add_field("webhook-timestamp", timestamp);
    headers.add_field("webhook-signature",
                      sign_webhook(destination.record.secret(), id, timestamp, body));
    request.body.push_back(Buffer::from_string(std::move(body)));
    return request;
  }

  const FeedServices& services_;
};

}  // namespace

std::unique_ptr<DeliveryHandler> create_webhook_handler(const FeedServices& services) {
  return std::make_unique<WebhookHandler>(services);
}

std::string sign_webhook(std::string_view secret, std::string_view id, std::string_view timestamp,
                         std::string_view body) {
  std::optional<std::string> key;
  if (secret.starts_with(kWebhookSecretPrefix)) {
    key = decode_base64(secret.substr(kWebhookSecretPrefix.size()));
  }
  Hmac hmac(Algorithm::kSha256, key ? *key : secret);
  return "v1," + encode_base64(hmac.sign_message(fmt::format("{}.{}.{}", id, timestamp, body)));
}

}  // namespace picket::gateway
