// F1: a bucket's subscriptions to the change feed. proto/feed.proto describes the fields.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "base/types.h"

namespace picket {

namespace proto {
class Subscription;
}
struct ClusterMap;

inline constexpr size_t kMaxBucketSubscriptionCount = 4;
inline constexpr size_t kMaxSubscriptionCount = 1000;  // In the cluster.
inline constexpr size_t kMaxSubscriptionNameBytes = 255;
inline constexpr size_t kMaxS3NamesBytes = 1024;
inline constexpr size_t kMaxDeliveryErrorBytes = 300;

enum class SubscriptionKind : uint8_t { kWebhook, kReplication };

struct Subscription {
  SubscriptionId id{};
  std::string name;
  SubscriptionKind kind = SubscriptionKind::kWebhook;
  std::string destination;
  std::string remote_bucket;
  std::string prefix;
  std::string suffix;
  uint32_t event_mask = 0;
  Epoch creation_epoch{};
  Epoch gap_epoch{};
  std::string s3_names;
  bool is_suspended = false;

  bool operator==(const Subscription&) const = default;
  [[nodiscard]] bool is_replication() const { return kind == SubscriptionKind::kReplication; }
  // A webhook that was merged into another. It gets no new event, and remains for its pending ones.
  [[nodiscard]] bool is_retired() const { return !is_replication() && event_mask == 0; }
  [[nodiscard]] bool is_configured_webhook() const { return !is_replication() && !is_retired(); }
  [[nodiscard]] bool matches_key(std::string_view user_key) const {
    return user_key.starts_with(prefix) && user_key.ends_with(suffix);
  }
};

struct BucketSubscription : Subscription {
  BucketId bucket_id{};
  std::string bucket_name;
};

// Copies all subscriptions. It visits every bucket, unless the cluster has never had one.
std::map<SubscriptionId, BucketSubscription> list_subscriptions(const ClusterMap& map);
// Returns null if the bucket or the subscription does not exist.
const Subscription* find_subscription(const ClusterMap& map, BucketId bucket, SubscriptionId id);

void encode_subscription(const Subscription& subscription, proto::Subscription& output);
Subscription decode_subscription(const proto::Subscription& input);

}  // namespace picket
