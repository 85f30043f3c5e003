// Compares the deliveries of webhooks with the committed writes (F1, F2).
//
// - Every write that began after its subscription did is delivered, with its type and size.
// - Every delivery is of a committed write.
// - A key's event starts only after all its earlier ones have been delivered.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "client/feed/feed_consumer.h"
#include "simulation/cluster/write_recorder.h"

namespace picket::sim {

class FeedChecker {
 public:
  // The call that added `subscription` has succeeded at `time`.
  void on_subscribed(const BucketSubscription& subscription, Duration time) {
    subscriptions_.try_emplace(subscription.id, subscription, time);
  }
  void on_started(const FeedDelivery& delivery, Duration time);
  void on_delivered(const FeedDelivery& delivery, Duration time);

  // The backlogs must be empty, and every write must have reached an index.
  [[nodiscard]] std::vector<std::string> find_violations(const WriteRecorder& recorder) const;

 private:
  struct Event {
    proto::FeedEvent event;
    Duration start_time = Duration::max();  // Both are the first.
    Duration delivery_time = Duration::max();
  };
  using Events = std::map<std::pair<std::string, Version>, Event>;

  void check_subscription(const BucketSubscription& subscription, Duration start_time,
                          const WriteRecorder& recorder,
                          std::vector<std::string>& violations) const;

  std::map<SubscriptionId, std::pair<BucketSubscription, Duration>> subscriptions_;
  std::map<SubscriptionId, Events> events_;
};

}  // namespace picket::sim
