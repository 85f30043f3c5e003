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

TEST_F(FailureDetection, PartialPartitionCausesAFailoverRightAfterAnyMemberHasBooted) {
  start_cluster({.settings = {{"flap_backoff_ms", "0"}}});
  for (NodeServer* booted : {p, b, c}) {
    booted->kill();
    booted->start();
    wait_until_clean();
    move_primary_to(*p);
    get_network().partition({&p->get_host()}, {&b->get_host(), &c->get_host()});
    const Duration start_time = get_time();
    put_object("key");
    EXPECT_LE(get_time() - start_time, 1600ms);
    get_network().heal();
    wait_until_clean();
  }
}

TEST_F(FailureDetection, PrimaryThatIsCutOffFromItsBootOnIsReplaced) {
  start_cluster();
  get_network().partition({&p->get_host()}, {&b->get_host(), &c->get_host()});
  p->cut_power();
  p->start();
  const Duration start_time = get_time();
  put_object("key");
  EXPECT_LE(get_time() - start_time, 1600ms);
}

class Probing : public Scenario {
 protected:
  static bool is_stall_report(const MessageView& message) {
    return !message.envelope.monitor().node_report().stalled_peers().empty();
  }

  // Pauses `node`, and reads a key of which it is the primary every 10 ms meanwhile.
  void stall_primary(NodeServer& node, Duration duration) {
    std::string key = "key";
    while (&cluster->get_primary(cluster->find_group(key)) != &node) {
      key += "-";
      ASSERT_LT(key.size(), 1000) << "the node has lost its primary roles";
    }
    node.pause();
    for (const Duration end_time = get_time() + duration; get_time() < end_time;) {
      client->start_get(key);
      run_for(10ms);
    }
    node.resume();
    run_for(200ms);
  }
};

TEST_F(Probing, NodesThatAnswerInTimeAreNotProbed) {
  start_cluster();
  const size_t& probe_count = count_messages({.condition = [](const MessageView& message) {
    return message.sender.role == Role::kNode && message.envelope.has_client_request();
  }});
  for (int index = 0; index < 100; ++index) {
    const Value value = put_object("key");
    EXPECT_EQ(read_value("key"), value);
    run_for(100ms);
  }
  EXPECT_EQ(probe_count, 0);
}

TEST_F(Probing, HedgedReadsAloneStartAHandover) {
  start_cluster();
  drop_messages({.condition = [](const MessageView& message) {
    return message.envelope.has_forward_request();
  }});
  stall_primary(*p, 150ms);
  EXPECT_NE(&get_primary(), p);
  EXPECT_TRUE(is_up(*p));
}

TEST_F(Probing, OneStalledNodeRevealsTheRestOfItsRack) {
  start_cluster({.node_racks = {0, 0, 0, 0, 1, 1, 1, 1, 2, 2, 2, 2}, .group_count = 48});
  const uint32_t rack = p->get_rack();
  const Epoch epoch = cluster->get_map().epoch;
  for (NodeServer& node : cluster->get_nodes()) {
    if (node.get_rack() == rack && &node != p) {
      node.cut_power();
    }
  }
  stall_primary(*p, 100ms);
  for (const GroupRecord& group : cluster->get_map().groups) {
    EXPECT_NE(cluster->get_node(group.primary).get_rack(), rack);
  }
  EXPECT_EQ(to_number(cluster->get_map().epoch), to_number(epoch) + 2);
}

TEST_F(Probing, NodeWithoutPrimaryRolesGoesDownInTheEpochOfItsRack) {
  start_cluster({.node_racks = {0, 0, 1, 1, 2, 2}, .group_count = 24});
  NodeServer& neighbor = cluster->get_nodes()[to_number(p->get_id()) ^ 1];
  stall_primary(neighbor, 150ms);
  run_for(1s);
  neighbor.cut_power();
  p->cut_power();
  stall_primary(*p, 100ms);
  wait_until([&] { return !is_up(*p) || !is_up(neighbor); });
  EXPECT_FALSE(is_up(*p) || is_up(neighbor));
}

TEST_F(Probing, BackupThatStallsItselfReportsNoPeer) {
  start_cluster();
  const size_t& report_count = count_messages({.condition = is_stall_report});
  const size_t& probe_count =
      count_messages({.from = b, .to = p, .condition = [](const MessageView& message) {
                        return message.envelope.has_client_request();
                      }});
  p->pause();
  client->start_put("key");
  wait_until([&] { return probe_count > 0; }, 1s);
  b->pause();
  p->resume();
  run_for(150ms);
  b->get_host().get_process()->resume(ResumeOrder::kTimersFirst);
  run_for(1s);
  EXPECT_EQ(report_count, 0);
}

TEST_F(Probing, TimeoutGrowsWhileEveryPeerIsLate) {
  start_cluster();
  run_for(1s);
  for (const NodeServer* from : {p, b, c}) {
    for (const NodeServer* to : {p, b, c}) {
      get_network().set_delay(from->get_host(), to->get_host(), 60ms);
    }
  }
  run_for(1s);
  const size_t& report_count = count_messages({.condition = is_stall_report});
  for (int index = 0; index < 10; ++index) {
    stall_primary(*p, 30ms);
    run_for(30ms);
  }
  EXPECT_EQ(report_count, 0);
  stall_primary(*p, 700ms);
  EXPECT_GT(report_count, 0);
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
    // A PeerMessage without parts is a heartbeat.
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
