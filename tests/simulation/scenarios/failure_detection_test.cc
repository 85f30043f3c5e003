// Which nodes the monitors mark down, and which they do not.
#include "simulation/scenarios/scenario.h"

namespace picket::sim {
namespace {

class FailureDetection : public Scenario {
 protected:
  // Collects every node that a map from now on shows as down.
  void watch_down_nodes() {
    cluster->on_new_epoch = [this](const ClusterMap& map) {
      for (uint32_t node = 0; node < map.nodes.size(); ++node) {
        if (!map.nodes[node].up) {
          down_nodes.insert(node);
        }
      }
    };
  }

  void expect_service_without_monitors() {
    watch_down_nodes();
    for (int second = 0; second < 60; ++second) {
      const std::string key = "key" + std::to_string(second);
      const Value value = put_object(key);
      EXPECT_EQ(read_value(key), value);
      run_for(1s);
    }
    end_faults(*cluster);
    run_for(10s);
    EXPECT_THAT(down_nodes, testing::IsEmpty());
  }

  // The first `node_count` nodes hear no other node, but still reach them and the monitors.
  void block_incoming_packets(size_t node_count) {
    std::deque<NodeServer>& nodes = cluster->get_nodes();
    for (size_t receiver = 0; receiver < node_count; ++receiver) {
      for (size_t sender = node_count; sender < nodes.size(); ++sender) {
        get_network().block(nodes[sender].get_host(), nodes[receiver].get_host());
      }
    }
  }

  std::set<uint32_t> down_nodes;
};

TEST_F(FailureDetection, PausedMonitorsMarkNoNodeDown) {
  start_cluster({.node_racks = {0, 0, 1, 1, 2, 2}, .group_count = 12});
  pause_monitors();
  expect_service_without_monitors();
}

TEST_F(FailureDetection, MonitorsCutOffFromAllNodesMarkNoNodeDown) {
  start_cluster({.node_racks = {0, 0, 1, 1, 2, 2}, .group_count = 12});
  std::vector<Host*> monitors = cluster->get_hosts();
  monitors.resize(cluster->get_monitors().size());
  cut_off(monitors);
  expect_service_without_monitors();
}

TEST_F(FailureDetection, LargestOfThreeRacksIsMarkedDown) {
  start_cluster({.node_racks = {0, 0, 0, 0, 1, 1, 1, 2, 2, 2}, .group_count = 64});
  watch_down_nodes();
  for (size_t node = 0; node < 4; ++node) {
    cluster->get_nodes()[node].cut_power();
  }
  run_for(3s);
  EXPECT_THAT(down_nodes, testing::ElementsAre(0, 1, 2, 3));
  EXPECT_TRUE(cluster->are_all_groups_active());
}

TEST_F(FailureDetection, NodeOfTheOnlyRackIsMarkedDown) {
  start_cluster({.node_racks = {0, 0, 0, 0}, .group_count = 16});
  watch_down_nodes();
  cluster->get_nodes()[1].cut_power();
  run_for(3s);
  EXPECT_THAT(down_nodes, testing::ElementsAre(1));
  EXPECT_TRUE(cluster->are_all_groups_active());
}

TEST_F(FailureDetection, FalseAccusersLeaveHealthyNodesUp) {
  start_cluster({.node_racks = {0, 0, 0, 1, 1, 1, 2, 2, 2, 3, 3, 3}, .group_count = 64});
  watch_down_nodes();
  for (const size_t accuser_count : {1, 3}) {
    const Epoch first_epoch = cluster->get_map().epoch;
    block_incoming_packets(accuser_count);
    run_for(1min);
    EXPECT_THAT(down_nodes, testing::Each(testing::Lt(accuser_count)));
    EXPECT_LE(to_number(cluster->get_map().epoch) - to_number(first_epoch), 20);
    put_objects("key", 100);
  }
}

TEST_F(FailureDetection, GroupsActivateWithoutANewEpochAfterOneLossOfEachMessageKind) {
  start_cluster({.group_count = 6});
  p->kill();
  wait_until([&] { return !is_up(*p); });
  wait_until([&] { return cluster->are_all_groups_active(); });
  p->start();
  wait_until_clean();

  std::set<std::tuple<Endpoint, Endpoint, int>> lost_kinds;
  drop_messages({.condition = [&](const MessageView& message) {
    const auto& parts = message.envelope.peer().messages();
    // A PeerMessage without parts is a lease grant.
    const int kind = is_map_update(message) ? -1 : parts.empty() ? 0 : parts[0].kind_case();
    return (kind == -1 || message.envelope.has_peer()) &&
           lost_kinds.emplace(message.sender, message.receiver, kind).second;
  }});
  b->cut_power();
  wait_until([&] { return !is_up(*b); });
  const Epoch epoch = cluster->get_map().epoch;
  wait_until([&] { return cluster->are_all_groups_active(); }, 10s);
  EXPECT_EQ(cluster->get_map().epoch, epoch);
  EXPECT_GE(lost_kinds.size(), 8);
  clear_message_rules();
}

}  // namespace
}  // namespace picket::sim
