// GetBucketNotificationConfiguration and PutBucketNotificationConfiguration.
#include "client/feed/feed_calls.h"
#include "gateway/auth/authorization.h"
#include "gateway/feed/notification_rules.h"
#include "gateway/operations/document_calls.h"
#include "gateway/operations/operations.h"

namespace picket::gateway {

Task<> get_bucket_notification(Exchange& exchange) {
  const BucketId id = co_await resolve_bucket(exchange);
  exchange.set_xml_body(
      format_notification_rules(exchange.client.get_map().buckets.at(id).subscriptions));
}

Task<> put_bucket_notification(Exchange& exchange) {
  const std::string& bucket = exchange.request.bucket;
  const std::string text = co_await receive_text(exchange, kMaxNotificationBytes);
  const BucketId id = co_await resolve_bucket(exchange);
  const ClusterMap& map = exchange.client.get_map();
  if (map.feature_version < kFeedFeatureVersion) {
    throw_s3_error(kNotImplemented, "notifications need feature version {}: upgrade every server",
                   kFeedFeatureVersion);
  }
  proto::SubscriptionChange change;
  change.set_bucket(bucket);
  change.set_kind(proto::SUBSCRIPTION_WEBHOOK);
  change.set_removes_others(true);
  change.set_access_key_id(exchange.access_key->get_id());
  for (const Subscription& rule :
       parse_notification_rules(text, map.buckets.at(id).subscriptions)) {
    // Events reveal what a listing does.
    require_rights(exchange, kListRight, bucket, rule.prefix);
    encode_subscription(rule, *change.add_puts());
  }
  exchange.require_connected_client();
  Completion<Status> completion;
  change_subscriptions(exchange.client, change, completion.get_callback());
  const Status status = co_await completion;
  check_status(status, kNoSuchBucket);
}

}  // namespace picket::gateway
