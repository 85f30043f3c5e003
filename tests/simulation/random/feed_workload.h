// Subscribes a webhook and a replication to the buckets of the other workloads, and consumes their
// events with random delays and failures.
//
// The replication's destination is a map from each key to the version that was copied. A request
// whose outcome is unknown may change it later, even after its lease, as F8 allows. In the end it
// must equal the source.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "simulation/cluster/cluster.h"
#include "simulation/cluster/convergence.h"
#include "simulation/cluster/feed_checker.h"
#include "simulation/random/seed_plan.h"

namespace picket::sim {

// Registers the destination kDestination for every bucket.
inline constexpr const char* kDestination = "receiver";
proto::AdminRequest make_destination_command();
// A webhook takes every type of event.
proto::SubscriptionChange make_subscription(const std::string& bucket, proto::SubscriptionKind kind,
                                            const std::string& name);

class FeedWorkload {
 public:
  // Adds its clients to `cluster`, and subscribes to each bucket that exists.
  FeedWorkload(Cluster& cluster, const SeedPlan& plan);

  // Ends the failures, waits for empty outboxes, and returns the violations of the whole run. It
  // then removes the subscriptions. No other workload may be writing.
  std::vector<std::string> check_deliveries(const ConvergenceOptions& convergence);

 private:
  struct Consumer {
    SimulatedClient* client = nullptr;
    std::unique_ptr<FeedConsumer> feed;
    TimePoint clock;
    // A lease's end is wrong until then, because the clock has stood still.
    Duration clock_error_end{};
  };
  struct Destination {
    BucketSubscription subscription;
    std::map<std::string, std::optional<Version>> versions;
    // The request that may still arrive, and the end of its lease.
    std::map<std::string, std::pair<uint64_t, Duration>> requests;
    std::set<std::string> unsynced_keys;
  };

  void on_tick();
  ClientCore* find_ready_client();
  void register_destination();
  void subscribe(const proto::SubscriptionChange& change);
  void on_subscribed(const BucketSubscription& subscription);
  [[nodiscard]] std::set<std::string> list_keys(BucketId bucket) const;
  void enqueue_keys(Destination& destination);
  void start_delivery(Consumer& consumer, const FeedDelivery& delivery);
  void copy_key(Consumer& consumer, const FeedDelivery& delivery);
  void send_copy(Consumer& consumer, const FeedDelivery& delivery, std::optional<Version> version);
  proto::FeedOutcome draw_outcome(const FeedDelivery& delivery);
  Duration draw_delay();
  bool is_drained();
  [[nodiscard]] std::string describe_backlogs() const;
  void compare_destination(const Destination& destination);
  void remove_subscriptions();

  Cluster& cluster_;
  const SeedPlan& plan_;
  World& world_ = cluster_.get_world();
  Random& random_ = world_.get_random();
  const GroupSettings& settings_ = cluster_.get_settings().node.group;
  const double failure_probability_ = random_.draw_choice({0.0, 0.03, 0.3});
  const size_t concurrency_ = random_.draw_choice<size_t>({2, 8, 64});
  std::deque<Consumer> consumers_;
  std::vector<std::string> buckets_;
  FeedChecker checker_;
  std::map<SubscriptionId, Destination> destinations_;
  std::vector<std::string> violations_;
  uint64_t request_count_ = 0;
  size_t pending_count_ = 0;  // Of the calls, and the requests on their way to a destination.
  Duration outage_end_{};
  bool is_stopped_ = false;
};

}  // namespace picket::sim
