// The fixture of the change feed's scenarios. The history of calls has no events, so they use a
// bucket of their own.
#pragma once

#include "client/feed/feed_calls.h"
#include "simulation/random/feed_workload.h"
#include "simulation/scenarios/scenario.h"
#include "unit/client/version_calls.h"

namespace picket::sim {

inline constexpr const char* kFeedBucket = "events";
inline constexpr Duration kLease = 30s;
inline constexpr Duration kRecheckDelay = 2min;

// A consumer that records its deliveries.
struct Receiver {
  explicit Receiver(SimulatedClient& owner) : client(owner) {}

  [[nodiscard]] std::vector<std::string> list_keys() const {
    std::vector<std::string> keys;
    for (const FeedDelivery& delivery : started) keys.push_back(delivery.event.key());
    return keys;
  }
  void finish_last(proto::FeedOutcome outcome = proto::FEED_DELIVERED) const {
    feed->finish_delivery(started.back().id, outcome);
  }

  SimulatedClient& client;
  size_t concurrency = 8;
  // A delivery without an outcome keeps running.
  std::function<std::optional<proto::FeedOutcome>(const FeedDelivery&)> choose_outcome =
      [](const FeedDelivery&) { return proto::FEED_DELIVERED; };
  std::vector<FeedDelivery> started;
  std::unique_ptr<FeedConsumer> feed = FeedConsumer::create(
      client.get_core(), {[this](const BucketSubscription&) { return concurrency; },
                          [this](const FeedDelivery& delivery) {
                            started.push_back(delivery);
                            if (const auto outcome = choose_outcome(delivery)) {
                              feed->finish_delivery(delivery.id, *outcome, 1s, "refused");
                            }
                          }});
};

inline std::optional<proto::FeedOutcome> keep_running(const FeedDelivery& /*delivery*/) {
  return std::nullopt;
}

class FeedScenario : public Scenario {
 protected:
  void start_with_bucket(ClusterOptions options = {}) {
    options.settings.emplace("feed_recheck_delay_ms", std::to_string(kRecheckDelay / 1ms));
    start_cluster(options);
    proto::AdminRequest request;
    request.mutable_create_bucket()->set_name(kFeedBucket);
    ASSERT_TRUE(client->run_command(request).ok());
    ASSERT_TRUE(client->run_command(make_destination_command()).ok());
    calls.emplace(VersionCalls{{cluster->get_world(), client->get_core(), kFeedBucket}});
  }

  void start_with_subscription(proto::SubscriptionKind kind, const ClusterOptions& options = {}) {
    start_with_bucket(options);
    ASSERT_TRUE(subscribe(make_subscription(kFeedBucket, kind, "first")).ok());
    receiver = &add_receiver();
  }

  Status subscribe(const proto::SubscriptionChange& change) {
    return run_call<Status>(cluster->get_world(), [&](auto done) {
      change_subscriptions(client->get_core(), change, done);
    });
  }

  Receiver& add_receiver() { return receivers_.emplace_back(cluster->add_client()); }
  // The oldest one.
  BucketSubscription get_subscription() {
    return list_subscriptions(cluster->get_map()).begin()->second;
  }

  // Returns the versions.
  std::vector<Version> put_keys(const std::string& prefix, size_t count, size_t key_count = 0) {
    std::vector<Version> versions;
    for (size_t index = 0; index < count; ++index) {
      versions.push_back(
          put_key(prefix + std::to_string(key_count == 0 ? index : index % key_count)));
    }
    return versions;
  }
  Version put_key(const std::string& key) {
    const Result<Version> version = calls->put(key, "body");
    if (!version.ok()) throw std::runtime_error("a put failed: " + version.status().message());
    return *version;
  }

  proto::FeedBacklog get_backlog() {
    const auto backlog = run_call<Result<proto::FeedBacklog>>(cluster->get_world(), [&](auto done) {
      read_backlog(client->get_core(), get_subscription().id, done);
    });
    if (!backlog.ok()) throw std::runtime_error(backlog.status().message());
    return *backlog;
  }
  proto::FeedStatus get_feed_status() {
    return cluster->find_leader()->get_monitor().get_status().feeds(0);
  }
  static bool has_rows(const NodeServer& node) {
    return !node.get_store().get_outbox_bytes().empty();
  }
  void wait_for_deliveries(size_t count, Duration timeout = 10s,
                           std::source_location location = std::source_location::current()) {
    wait_until([&] { return receiver->started.size() >= count; }, timeout, location);
  }
  void wait_until_trimmed(std::source_location location = std::source_location::current()) {
    run_for(2s);
    wait_until([&] { return std::ranges::none_of(cluster->get_nodes(), has_rows); }, 10min,
               location);
  }
  void replace_primary() {
    NodeServer& former_primary = get_primary();
    former_primary.kill();
    wait_for_failover(former_primary);
    former_primary.start();
  }

  std::optional<VersionCalls> calls;
  Receiver* receiver = nullptr;

 private:
  std::deque<Receiver> receivers_;
};

inline bool is_feed_reply(const MessageView& message) { return message.envelope.has_feed_reply(); }
inline bool is_feed_request(const MessageView& message) {
  return message.envelope.has_feed_request();
}

}  // namespace picket::sim
