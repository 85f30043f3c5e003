// A simulated cluster whose gateways replicate a bucket to a SimulatedStore.
#pragma once

#include <deque>

#include "client/feed/feed_calls.h"
#include "gateway/replication/bucket_replication.h"
#include "unit/client/version_calls.h"
#include "unit/client_cluster/cluster_fixture.h"
#include "unit/gateway_cluster/simulated_store.h"

namespace picket::gateway {

using namespace std::chrono_literals;
using Bodies = std::map<std::string, std::string>;
using Fate = SimulatedStore::Fate;

inline constexpr size_t kMebibyte = size_t{1} << 20;

struct ReplicatingGateway {
  ReplicatingGateway(sim::SimulatedClient& simulated_client, SimulatedStore& store,
                     const BucketSubscription& subscription, const proto::Destination& record)
      : client(simulated_client),
        consumer(FeedConsumer::create(client.get_core(),
                                      {[](const BucketSubscription&) { return 8; },
                                       [this](FeedDelivery delivery) {
                                         tasks.push_back(deliver_event(std::move(delivery)));
                                       }})),
        replication(client.get_process(), client.get_core(), *consumer, subscription,
                    std::make_shared<Destination>(record, store.create_client(client.get_process()),
                                                  RequestSigner("id", "secret", "region")),
                    {.id = owner_id}) {}

  Task<> deliver_event(FeedDelivery delivery) {
    const DeliveryResult result = co_await replication.deliver_event(delivery);
    results.push_back(result);
    consumer->finish_delivery(delivery.id, result.outcome, 500ms);
  }

  sim::SimulatedClient& client;
  uint64_t owner_id = client.get_process().get_random() | 1;
  std::unique_ptr<FeedConsumer> consumer;
  BucketReplication replication;
  std::deque<DeliveryResult> results;
  std::deque<Task<>> tasks;
};

class Sites {
 public:
  explicit Sites(uint64_t seed = 1, const sim::SettingValues& settings = {})
      : cluster({.seed = seed, .group_count = 2, .settings = settings}) {
    EXPECT_TRUE(cluster.start().ok());
    sim::SimulatedClient& client = cluster.add_client();
    calls.emplace(UploadCalls{{world, client.get_core(), sim::kBucket}});
    store.start_time = client.get_process().get_wall_time() - world.get_time();
  }

  void create_replication(size_t gateway_count = 1) {
    proto::AdminRequest request;
    record.set_name("west");
    record.set_url("http://store");
    record.set_access_key("id");
    record.set_secret("secret");
    record.set_region("region");
    record.add_buckets("*");
    *request.mutable_put_destination() = record;
    EXPECT_TRUE(cluster.get_admin().run_command(request).ok());
    proto::SubscriptionChange change;
    change.set_bucket(sim::kBucket);
    change.set_kind(proto::SUBSCRIPTION_REPLICATION);
    proto::Subscription& put = *change.add_puts();
    put.set_name("west/copies");
    put.set_kind(proto::SUBSCRIPTION_REPLICATION);
    put.set_destination("west");
    put.set_remote_bucket("copies");
    ClientCore& core = cluster.get_admin().get_core();
    EXPECT_TRUE(
        run_call<Status>(world, [&](auto done) { change_subscriptions(core, change, done); }).ok());
    subscription = list_subscriptions(core.get_map()).begin()->second;
    while (gateways.size() < gateway_count) add_gateway();
    start_sync();
  }

  void add_gateway() { gateways.emplace_back(cluster.add_client(), store, subscription, record); }

  proto::ReplicationState get_state() {
    proto::AdminRequest request;
    request.set_get_replication(to_number(subscription.id));
    const Result<proto::AdminResult> result = cluster.get_admin().run_command(request);
    return result.ok() ? result->replication() : proto::ReplicationState();
  }

  void start_sync(bool protects_copies = false) {
    proto::AdminRequest request;
    proto::ReplicationState& state = *request.mutable_change_replication() = get_state();
    state.clear_protection_epoch();  // As the command of release 0.5.0 does.
    state.set_confirms_data_loss(!protects_copies);
    state.set_phase(proto::SYNC_CHECK);
    state.set_start_epoch(to_number(cluster.get_map().epoch));
    state.clear_error();
    EXPECT_TRUE(cluster.get_admin().run_command(request).ok());
  }

  // Returns whether the replication becomes complete, with no pending event.
  bool wait_until_delivered(Duration timeout = 5min) {
    for (const Duration end_time = world.get_time() + timeout; world.get_time() < end_time;) {
      const auto backlog = run_call<Result<proto::FeedBacklog>>(world, [&](auto done) {
        read_backlog(cluster.get_admin().get_core(), subscription.id, done);
      });
      const proto::ReplicationState state = get_state();
      if (backlog.ok() && backlog->pending_count() == 0 && !backlog->has_gap() &&
          state.revision() > 0 && state.incomplete_reason().empty()) {
        return true;
      }
      world.run_for(200ms);
    }
    return false;
  }

  void put(const std::string& key, const std::string& body, const WriteOptions& options = {}) {
    EXPECT_TRUE(calls->put(key, body, options).ok());
  }

  // The destination gets the writes of `change_source`, and the source then loses them.
  void lose_writes(const std::function<void()>& change_source) {
    cluster.get_nodes()[2].pause();
    world.run_for(10s);
    change_source();
    EXPECT_TRUE(wait_until_delivered());
    accept_loss_of_two_disks();
  }

  void accept_loss_of_two_disks() {
    std::deque<sim::NodeServer>& nodes = cluster.get_nodes();
    for (sim::NodeServer& node : nodes) node.kill();
    for (const int index : {0, 1}) nodes[index].wipe_disk();
    for (sim::NodeServer& node : nodes) node.start();
    world.run_for(20s);
    proto::AdminRequest request;
    request.mutable_accept_loss()->set_all(true);
    EXPECT_TRUE(cluster.get_admin().run_command(request).ok());
    EXPECT_TRUE(cluster.wait_until_clean());
  }

  // The store gets the header of the next write. Its sender is paused before it can abort an
  // upload.
  void delay_next_body(const std::function<void()>& change_source) {
    store.choose_fate = [](const HttpRequest& request) {
      return is_object_write(request) ? Fate::kBodyDelayed : Fate::kServed;
    };
    change_source();
    store.get_latency = [&](const HttpRequest&) -> Duration {
      return store.delayed_requests.empty() ? 20ms : 24h;
    };
    EXPECT_TRUE(world.run_until([&] { return !store.delayed_requests.empty(); }, 1min));
    store.get_latency = [](const auto&) { return 20ms; };
    set_store_down(false);
    gateways.back().client.get_process().pause();
    add_gateway();
  }

  // Puts the key, and returns once a request for it with the query parameter `parameter` is in
  // flight. The first such request takes `latency`.
  void start_slow_copy(const std::string& key, const std::string& body,
                       const std::string& parameter, Duration latency) {
    const auto is_sent = std::make_shared<bool>(false);
    store.get_latency = [=](const HttpRequest& request) -> Duration {
      const bool is_slow = request.head.encoded_path == "/copies/" + key &&
                           request.head.query.contains(parameter) && !std::exchange(*is_sent, true);
      return is_slow ? latency : 20ms;
    };
    put(key, body);
    EXPECT_TRUE(world.run_until([&] { return *is_sent; }, 1min));
  }

  // While that request for "album" is in flight, the source deletes it, and gets "album/photo".
  bool lists_child_of_slow_parent(const std::string& body, const std::string& parameter) {
    store.hides_nested_keys = true;
    create_replication();
    EXPECT_TRUE(wait_until_delivered());
    start_slow_copy("album", body, parameter, 5s);
    EXPECT_TRUE(calls->remove("album").ok());
    put("album/photo", "body");
    EXPECT_TRUE(wait_until_delivered());
    EXPECT_EQ(store.bodies, (Bodies{{"album/photo", "body"}}));
    return !store.delete_markers.contains("album");
  }

  void set_store_down(bool is_down) {
    store.choose_fate = [is_down](const auto&) { return is_down ? Fate::kRefused : Fate::kServed; };
  }

  sim::Cluster cluster;
  sim::World& world = cluster.get_world();
  SimulatedStore store{world};
  std::optional<UploadCalls> calls;
  proto::Destination record;
  BucketSubscription subscription;
  std::deque<ReplicatingGateway> gateways;
};

// `run` returns whether its outcome is right, which it must be only while `rule` holds.
struct RuleScenario {
  std::string rule;
  std::function<bool()> run;
};

class ReplicationRule : public testing::TestWithParam<RuleScenario> {
 protected:
  ~ReplicationRule() override { test_hooks.weakened_rule.clear(); }
};

}  // namespace picket::gateway
