#include "map/subscription.h"

#include <algorithm>

#include "map/cluster_map.h"
#include "proto/feed.pb.h"

namespace picket {

std::map<SubscriptionId, BucketSubscription> list_subscriptions(const ClusterMap& map) {
  std::map<SubscriptionId, BucketSubscription> subscriptions;
  if (map.last_subscription_id == SubscriptionId{}) return subscriptions;
  for (const auto& [id, bucket] : map.buckets) {
    for (const Subscription& subscription : bucket.subscriptions) {
      subscriptions[subscription.id] = {subscription, id, bucket.name};
    }
  }
  return subscriptions;
}

const Subscription* find_subscription(const ClusterMap& map, BucketId bucket, SubscriptionId id) {
  const auto record = map.buckets.find(bucket);
  if (record == map.buckets.end()) return nullptr;
  const std::vector<Subscription>& subscriptions = record->second.subscriptions;
  const auto found = std::ranges::find(subscriptions, id, &Subscription::id);
  return found == subscriptions.end() ? nullptr : &*found;
}

void encode_subscription(const Subscription& subscription, proto::Subscription& output) {
  output.set_id(to_number(subscription.id));
  output.set_name(subscription.name);
  output.set_kind(static_cast<proto::SubscriptionKind>(subscription.kind));
  output.set_destination(subscription.destination);
  output.set_remote_bucket(subscription.remote_bucket);
  output.set_prefix(subscription.prefix);
  output.set_suffix(subscription.suffix);
  output.set_event_mask(subscription.event_mask);
  output.set_creation_epoch(to_number(subscription.creation_epoch));
  output.set_gap_epoch(to_number(subscription.gap_epoch));
  output.set_s3_names(subscription.s3_names);
  output.set_is_suspended(subscription.is_suspended);
}

Subscription decode_subscription(const proto::Subscription& input) {
  return {.id = SubscriptionId{input.id()},
          .name = input.name(),
          .kind = input.kind() == proto::SUBSCRIPTION_REPLICATION ? SubscriptionKind::kReplication
                                                                  : SubscriptionKind::kWebhook,
          .destination = input.destination(),
          .remote_bucket = input.remote_bucket(),
          .prefix = input.prefix(),
          .suffix = input.suffix(),
          .event_mask = input.event_mask(),
          .creation_epoch = Epoch{input.creation_epoch()},
          .gap_epoch = Epoch{input.gap_epoch()},
          .s3_names = input.s3_names(),
          .is_suspended = input.is_suspended()};
}

}  // namespace picket
