// GetBucketNotificationConfiguration and PutBucketNotificationConfiguration.
#include "client/feed/feed_calls.h"
#include "gateway/auth/authorization.h"
#include "gateway/feed/notification_rules.h"
#include "gateway/operations/document_calls.h"
#include "gateway/operations/object_lookup.h"
#include "gateway/operations/operations.h"
#include "proto/admin.pb.h"

namespace picket::gateway {
namespace {

// Events reveal what a listing does, so adding, changing or removing a webhook needs the right
// list.
proto::AdminRequest make_change(const Exchange& exchange, std::string_view text,
                                std::span<const Subscription> current) {
  const std::string& bucket = exchange.request.bucket;
  proto::AdminRequest request;
  request.set_author_key_id(exchange.access_key->get_id());
  proto::SubscriptionChange& change = *request.mutable_change_subscriptions();
  change.set_bucket(bucket);
  change.set_kind(proto::SUBSCRIPTION_WEBHOOK);
  change.set_removes_others(true);
  change.set_access_key_id(exchange.access_key->get_id());
  for (const Subscription& rule : parse_notification_rules(text, current)) {
    require_rights(exchange, kListRight, bucket, rule.prefix);
    encode_subscription(rule, *change.add_puts());
  }
  for (const Subscription& rule : current) {
    if (rule.is_replication()) continue;
    require_rights(exchange, kListRight, bucket, rule.prefix);
    request.add_authorized_prefixes(rule.prefix);
  }
  return request;
}

}  // namespace

Task<> get_bucket_notification(Exchange& exchange) {
  const BucketId id = co_await resolve_bucket(exchange);
  exchange.set_xml_body(
      format_notification_rules(exchange.client.get_map().buckets.at(id).subscriptions));
}

Task<> put_bucket_notification(Exchange& exchange) {
  const std::string text = co_await receive_text(exchange, kMaxNotificationBytes);
  for (int attempt = 0;; check_attempt_count(++attempt)) {
    const BucketId id = co_await resolve_bucket(exchange);
    const ClusterMap& map = exchange.client.get_map();
    if (map.feature_version < kFeedFeatureVersion) {
      throw_s3_error(kNotImplemented, "notifications need feature version {}: upgrade every server",
                     kFeedFeatureVersion);
    }
    const proto::AdminRequest request =
        make_change(exchange, text, map.buckets.at(id).subscriptions);
    exchange.require_connected_client();
    Completion<Status> completion;
    change_subscriptions(exchange.client, request, exchange.make_write_options().is_cancelled,
                         completion.get_callback());
    const Status status = co_await completion;
    if (status.code() != StatusCode::kConditionFailed)
      co_return check_status(status, kNoSuchBucket);
  }
}

}  // namespace picket::gateway
