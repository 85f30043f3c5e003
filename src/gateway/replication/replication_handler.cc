#include "gateway/replication/replication_handler.h"

#include "gateway/replication/bucket_replication.h"

namespace picket::gateway {
namespace {

constexpr Duration kUpdateInterval = std::chrono::milliseconds(250);
// A gateway without permitted networks runs a sync only to report that as its error.
constexpr Duration kNoNetworkDelay = std::chrono::seconds(5);
constexpr size_t kMaxConcurrency = 256;

class ReplicationHandler final : public DeliveryHandler {
 public:
  explicit ReplicationHandler(const FeedServices& services) : services_(services) {}

  [[nodiscard]] size_t get_max_concurrency() const override { return kMaxConcurrency; }

  Task<DeliveryResult> deliver_event(const FeedDelivery& delivery,
                                     Destination& /*destination*/) override {
    const Result<BucketReplication*> replication = find_replication(*delivery.subscription);
    if (replication.ok()) co_return co_await (*replication)->deliver_event(delivery);
    co_return DeliveryResult{proto::FEED_FAILED, replication.status().message(), true};
  }

 private:
  // Replaces one whose destination, or whose bucket's name, has changed.
  Result<BucketReplication*> find_replication(const BucketSubscription& subscription) {
    const Result<std::shared_ptr<Destination>> destination = owner_.find_destination(subscription);
    const auto entry = replications_.find(subscription.id);
    if (entry != replications_.end()) {
      if (destination.ok() && &entry->second->get_destination() == destination->get() &&
          entry->second->get_bucket_name() == subscription.bucket_name) {
        return entry->second.get();
      }
      stop_replication(entry);
    }
    if (!destination.ok()) return destination.status();
    auto& replication = replications_[subscription.id];
    replication = std::make_unique<BucketReplication>(
        services_.loop, services_.client, services_.consumer, subscription, *destination, owner_);
    return replication.get();
  }

  using Replications = std::map<SubscriptionId, std::unique_ptr<BucketReplication>>;

  void stop_replication(Replications::iterator entry) {
    entry->second->stop();
    stopped_replications_.push_back(std::move(entry->second));
    replications_.erase(entry);
  }

  void update_replications() {
    const ClusterMap& map = services_.client.get_map();
    if (std::exchange(epoch_, map.epoch) != map.epoch) subscriptions_ = list_subscriptions(map);
    for (auto next = replications_.begin(); next != replications_.end();) {
      const auto entry = next++;
      if (!subscriptions_.contains(entry->first)) stop_replication(entry);
    }
    for (const auto& [id, subscription] : subscriptions_) {
      if (subscription.is_replication()) std::ignore = find_replication(subscription);
    }
    std::erase_if(stopped_replications_, [](const auto& entry) { return entry->is_finished(); });
  }

  Task<> follow_map() {
    while (true) {
      co_await sleep_for(services_.loop, kUpdateInterval);
      update_replications();
    }
  }

  FeedServices services_;
  SyncOwner owner_{services_.loop.get_random() | 1,
                   services_.settings.outbound_networks.empty() ? kNoNetworkDelay : Duration(),
                   [&table = services_.destinations](const BucketSubscription& subscription) {
                     return table.find_destination(subscription.destination,
                                                   subscription.bucket_name);
                   }};
  Epoch epoch_{};
  std::map<SubscriptionId, BucketSubscription> subscriptions_;
  Replications replications_;
  std::vector<std::unique_ptr<BucketReplication>> stopped_replications_;
  Task<> task_ = follow_map();
};

}  // namespace

std::unique_ptr<DeliveryHandler> create_replication_handler(const FeedServices& services) {
  return std::make_unique<ReplicationHandler>(services);
}

}  // namespace picket::gateway
