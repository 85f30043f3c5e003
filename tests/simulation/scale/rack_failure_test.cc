// T3, T4 and T8: a rack goes silent, returns and flaps, and a zone goes silent. The simulation has
// no CPU cost, so these tests check counts, bounds and protocol delays, but not latency
// percentiles.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <algorithm>

#include "proto/envelope.pb.h"
#include "simulation/cluster/cluster.h"

namespace picket::sim {
namespace {

using namespace std::chrono_literals;

struct Scale {
  uint32_t nodes_per_rack = 0;
  uint64_t group_count = 0;
  // Detection follows traffic, and a node of the full scale gets only two requests a second here.
  Duration failover_limit{};
  uint32_t zone_count = 0;  // If set, zone 0 fails in place of rack 0.
  uint32_t max_reports_per_s = 5000;
};

constexpr uint32_t kRackCount = 15;
constexpr Duration kSampleInterval = 50ms;
constexpr Duration kOperationInterval = 1ms;
constexpr size_t kMaxPeerCount = 64;
// 30 nodes then omit as many reports as 9,000 do by default.
constexpr uint32_t kFewReportsPerS = 15;

class RackFailure : public testing::TestWithParam<Scale> {
 protected:
  static uint32_t get_failed_rack_count() {
    return GetParam().zone_count == 0 ? 1 : kRackCount / GetParam().zone_count;
  }

  void SetUp() override {
    ClusterOptions options{.monitor_count = 5,
                           .node_racks = {},
                           .zone_count = GetParam().zone_count,
                           .group_count = GetParam().group_count,
                           .check_node_maps = false};
    options.settings["max_reports_per_s"] = std::to_string(GetParam().max_reports_per_s);
    if (GetParam().zone_count != 0) options.settings["mark_out_delay_ms"] = "3000";
    for (uint32_t rack_index = 0; rack_index < kRackCount; ++rack_index) {
      // The racks of a zone are adjacent.
      const uint32_t number = GetParam().zone_count == 0
                                  ? rack_index
                                  : rack_index % get_failed_rack_count() * GetParam().zone_count +
                                        rack_index / get_failed_rack_count();
      options.node_racks.insert(options.node_racks.end(), GetParam().nodes_per_rack, number);
    }
    // The zone that fails then has more than a third of the nodes.
    if (GetParam().zone_count != 0) options.node_racks.pop_back();
    cluster.emplace(options);
    ASSERT_TRUE(cluster->start().ok());
    client = &cluster->add_client();
    ASSERT_TRUE(client->put("first").is_ok());
    cluster->get_world().run_for(cluster->get_settings().monitor.start_grace);
    ASSERT_TRUE(cluster->wait_until_clean());
    for (uint32_t node = 0; node < get_failed_rack_count() * GetParam().nodes_per_rack; ++node) {
      rack.push_back(&cluster->get_nodes()[node]);
    }
    cluster->on_new_epoch = [this](const ClusterMap& map) { count_changes(map); };
    cluster->on_message = [this](const MessageView& message) {
      if (message.envelope.has_peer()) {
        peers[message.sender.id].insert(message.receiver.id);
      }
    };
    reset_counts();
    start_operation();
    run_for(1s);
  }

  void TearDown() override {
    if (HasFatalFailure()) {
      return;
    }
    is_loaded = false;
    ASSERT_TRUE(cluster->wait_until([&] { return client->get_pending_count() == 0; }, 30s));
    const auto& calls = cluster->get_history().get_calls();
    EXPECT_EQ(std::ranges::count_if(calls,
                                    [](const Call& call) {
                                      return !call.is_ok() && call.code != StatusCode::kNotFound;
                                    }),
              0);
    EXPECT_THAT(cluster->find_violations(), testing::IsEmpty());
    for (const auto& [node, receivers] : peers) {
      EXPECT_LE(receivers.size(), kMaxPeerCount) << "node " << node;
    }
    fmt::print("{} operations; maxima: {} held requests, {} bytes for a disk, {} client calls\n",
               calls.size(), max_held_requests, max_write_queue_bytes, max_client_calls);
  }

  void start_operation() {
    if (!is_loaded) {
      return;
    }
    Random& random = cluster->get_world().get_random();
    const std::string key = fmt::format("key{}", random.draw_index(2000));
    random.draw_bool(0.12) ? client->start_put(key) : client->start_get(key);
    cluster->get_world().schedule(kOperationInterval, [this] { start_operation(); });
  }

  void reset_counts() {
    epoch_count = 0;
    primaries.clear();
    for (const GroupRecord& group : cluster->get_map().groups) {
      primaries.push_back(group.primary);
    }
    change_counts.assign(primaries.size(), 0);
    failover_counts.assign(primaries.size(), 0);
  }

  void count_changes(const ClusterMap& map) {
    ++epoch_count;
    for (size_t group = 0; group < primaries.size(); ++group) {
      const NodeId former_primary = std::exchange(primaries[group], map.groups[group].primary);
      if (former_primary != primaries[group]) {
        ++change_counts[group];
        failover_counts[group] += to_number(former_primary) < rack.size() ? 1 : 0;
      }
    }
  }

  // A failover delays requests for 3 s at most, so no queue may hold more than that much load.
  void check_queues() {
    const size_t max_count = 3s / kOperationInterval * get_failed_rack_count() / kRackCount;
    for (const NodeServer& node : cluster->get_nodes()) {
      max_held_requests = std::max(max_held_requests, node.get_metric("node_held_requests"));
      max_write_queue_bytes =
          std::max(max_write_queue_bytes, node.get_metric("node_write_queue_bytes"));
    }
    max_client_calls = std::max(max_client_calls, client->get_pending_count());
    ASSERT_LE(max_client_calls, max_count);
    ASSERT_LE(max_held_requests, max_count);
    ASSERT_LE(max_write_queue_bytes, max_count * PutOptions().size);
  }

  void run_for(Duration duration) {
    const Duration end_time = cluster->get_world().get_time() + duration;
    while (cluster->get_world().get_time() < end_time) {
      cluster->get_world().run_for(5 * kSampleInterval);
      check_queues();
    }
  }

  void set_rack_silent(bool is_silent) {
    for (Server* server : rack) {
      is_silent ? cluster->get_network().isolate(server->get_host())
                : cluster->get_network().reconnect(server->get_host());
    }
  }

  bool has_failed_over() {
    return std::ranges::none_of(primaries,
                                [&](NodeId node) { return to_number(node) < rack.size(); }) &&
           cluster->are_all_groups_active();
  }

  void expect_failover_within(Duration limit) {
    const Duration start_time = cluster->get_world().get_time();
    set_rack_silent(true);
    EXPECT_TRUE(cluster->wait_until([&] { return check_queues(), has_failed_over(); }, 10s,
                                    kSampleInterval));
    const Duration elapsed = cluster->get_world().get_time() - start_time;
    run_for(10s - elapsed);
    fmt::print("silent: all groups active after {} ms; {} epochs; {} changes of primary\n",
               elapsed / 1ms, epoch_count, std::ranges::count(change_counts, 1));
    EXPECT_LE(elapsed, limit);
    EXPECT_LE(epoch_count, GetParam().zone_count == 0 ? 5 : 8);
    EXPECT_EQ(std::ranges::max(change_counts), 1);
    EXPECT_EQ(change_counts, failover_counts);
  }

  std::optional<Cluster> cluster;
  SimulatedClient* client = nullptr;
  std::vector<Server*> rack;  // Its nodes have the lowest ids.
  bool is_loaded = true;
  size_t epoch_count = 0;
  std::vector<NodeId> primaries;
  std::vector<int> change_counts;
  std::vector<int> failover_counts;
  std::map<uint64_t, std::set<uint64_t>> peers;
  double max_held_requests = 0;
  double max_write_queue_bytes = 0;
  size_t max_client_calls = 0;
};

INSTANTIATE_TEST_SUITE_P(Small, RackFailure, testing::Values(Scale{2, 2000, 250ms}));
INSTANTIATE_TEST_SUITE_P(Full, RackFailure, testing::Values(Scale{40, 40'000, 1500ms}));

class ZoneFailure : public RackFailure {};
INSTANTIATE_TEST_SUITE_P(Small, ZoneFailure,
                         testing::Values(Scale{2, 2000, 250ms, 3},
                                         Scale{2, 2000, 250ms, 3, kFewReportsPerS}));
INSTANTIATE_TEST_SUITE_P(Full, ZoneFailure, testing::Values(Scale{40, 40'000, 1500ms, 3}));

TEST_P(ZoneFailure, ZoneGoesSilentAndNothingIsRecopied) {
  const std::vector<GroupRecord> groups = cluster->get_map().groups;
  expect_failover_within(GetParam().failover_limit);
  set_rack_silent(false);
  EXPECT_TRUE(cluster->wait_until_clean());
  EXPECT_TRUE(std::ranges::equal(cluster->get_map().groups, groups, {}, &GroupRecord::members,
                                 &GroupRecord::members));
}

TEST_P(ZoneFailure, ZoneWithTheMonitorLeaderGoesSilent) {
  cluster->get_network().isolate(cluster->find_leader()->get_host());
  expect_failover_within(GetParam().failover_limit + 200ms);
}

TEST_P(RackFailure, RackGoesSilentAndReturns) {
  expect_failover_within(GetParam().failover_limit);
  const std::vector<int> moved_counts = change_counts;
  reset_counts();
  set_rack_silent(false);
  run_for(30s);
  fmt::print("returned: {} epochs; {} changes of primary\n", epoch_count,
             std::ranges::count(change_counts, 1));
  EXPECT_TRUE(cluster->is_clean());
  EXPECT_EQ(change_counts, moved_counts);
}

TEST_P(RackFailure, RackWithTheMonitorLeaderGoesSilent) {
  cluster->get_network().isolate(cluster->find_leader()->get_host());
  expect_failover_within(GetParam().failover_limit + 200ms);
}

TEST_P(RackFailure, RackFlapsForFiveMinutes) {
  Random& random = cluster->get_world().get_random();
  const Duration end_time = cluster->get_world().get_time() + 5min;
  size_t flap_count = 0;
  for (; cluster->get_world().get_time() < end_time; ++flap_count) {
    set_rack_silent(true);
    run_for(random.draw_duration({2s, 4s}));
    set_rack_silent(false);
    run_for(random.draw_duration({2s, 8s}));
  }
  fmt::print("{} flaps: {} epochs; at most {} failovers of a group\n", flap_count, epoch_count,
             std::ranges::max(failover_counts));
  EXPECT_LE(std::ranges::max(failover_counts), 3);
  EXPECT_LE(epoch_count, 10 * flap_count);
}

}  // namespace
}  // namespace picket::sim
