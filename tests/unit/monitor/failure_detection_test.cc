#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include "monitor_harness.h"

namespace picket::test {
namespace {

class FailureDetectionTest : public Harness {
 protected:
  std::vector<sim::Host*> get_rack_hosts(uint32_t rack, bool is_inside = true) {
    std::vector<sim::Host*> hosts;
    for (ScriptedNode& node : nodes) {
      if ((node.boot_request.rack() == rack) == is_inside) hosts.push_back(&node.host);
    }
    return hosts;
  }

  void isolate_rack(uint32_t rack) {
    for (const sim::Host* host : get_rack_hosts(rack)) world.get_network().isolate(*host);
  }

  [[nodiscard]] bool are_primaries_up() const {
    return std::ranges::all_of(
        map.groups, [this](const GroupRecord& group) { return map.get_node(group.primary).up; });
  }

  void check_rack_failure(Duration timeout) {
    const Epoch epoch = map.epoch;
    const Duration start_time = world.get_time();
    const size_t survivor_count = get_rack_hosts(0, false).size();
    isolate_rack(0);
    EXPECT_TRUE(wait_until([&] { return count_up_nodes() == survivor_count; }, timeout));
    EXPECT_TRUE(are_primaries_up());
    const Duration elapsed = world.get_time() - start_time;
    world.run_for(30s);
    fmt::print("down after {} ms, in {} epochs\n", elapsed / 1ms,
               to_number(map.epoch) - to_number(epoch));
    EXPECT_LE(to_number(map.epoch) - to_number(epoch), 5);
    EXPECT_EQ(get_max_primary_change_count(), 1);
    EXPECT_EQ(count_up_nodes(), survivor_count);
  }

  // Returns the largest number of times that a group lost its primary to the flapping rack.
  uint32_t flap_rack(Duration up_time) {
    for (const Duration end_time = world.get_time() + 5min; world.get_time() < end_time;) {
      isolate_rack(0);
      world.run_for(3s);
      world.get_network().heal();
      world.run_for(up_time);
    }
    return (get_max_primary_change_count() + 1) / 2;
  }
};

TEST_F(FailureDetectionTest, ASilentRackCostsFewEpochsAndOnePrimaryChange) {
  start_cluster(make_racks(5, 12), 1000);
  check_rack_failure(1100ms);
}

TEST_F(FailureDetectionTest, ASilentRackWithTheLeaderDoesToo) {
  start_cluster(make_racks(5, 12), 1000);
  world.get_network().isolate(*monitor_hosts[*find_leader()]);
  check_rack_failure(2s);
}

TEST_F(FailureDetectionTest, MarksTheLargestOfThreeRacksDown) {
  start_cluster({0, 0, 0, 0, 1, 1, 1, 2, 2, 2}, 100);
  check_rack_failure(1100ms);
}

TEST_F(FailureDetectionTest, MarksANodeDownInAClusterOfOneRack) {
  start_cluster(make_racks(1, 5), 50);
  nodes[0].host.cut_power();
  EXPECT_TRUE(wait_until([&] { return count_primaries(0) == 0; }, 1100ms));
  EXPECT_TRUE(wait_until([&] { return !map.nodes[0].up; }, 1s));
  EXPECT_EQ(map.nodes[0].down_since_epoch, map.epoch);
}

TEST_F(FailureDetectionTest, ActsOnRefusedConnectionsAtOnceEvenRightAfterABoot) {
  start_cluster(make_racks(3, 2), 50);
  for (int round = 0; round < 2; ++round) {
    nodes[0].host.kill_process();
    EXPECT_TRUE(wait_until([&] { return !map.nodes[0].up; }, 200ms));
    nodes[0].start();
    world.run_for(1s);
    EXPECT_TRUE(map.nodes[0].up);
  }
}

TEST_F(FailureDetectionTest, ACrashedPrimaryIsReplacedAtOnce) {
  start_cluster(make_racks(3, 2), 50);
  nodes[0].host.kill_process();
  EXPECT_TRUE(wait_until([&] { return count_primaries(0) == 0; }, 100ms));
}

TEST_F(FailureDetectionTest, MarksNobodyDownAfterTheMonitorsWerePausedOrCutOff) {
  start_cluster(make_racks(3, 2), 50);
  const Epoch epoch = map.epoch;
  for (const auto& [id, host] : monitor_hosts) host->get_process()->pause();
  world.run_for(1min);
  for (const auto& [id, host] : monitor_hosts) host->get_process()->resume();
  world.run_for(10s);
  world.get_network().partition({monitor_hosts[0], monitor_hosts[1], monitor_hosts[2]},
                                get_rack_hosts(9, false));
  world.run_for(1min);
  EXPECT_EQ(get_status().groups().active(), 0);
  world.get_network().heal();
  EXPECT_TRUE(wait_until_clean(5s));
  EXPECT_EQ(map.epoch, epoch);
}

TEST_F(FailureDetectionTest, DeafNodesTakeNoHealthyPeerDownAndLoseTheirPrimaries) {
  start_cluster(make_racks(5, 4), 200);
  const Epoch epoch = map.epoch;
  for (const ScriptedNode& node : nodes) {
    world.get_network().block(node.host, nodes[0].host);
    world.get_network().block(node.host, nodes[1].host);
  }
  world.get_network().unblock(nodes[0].host, nodes[0].host);
  world.get_network().unblock(nodes[1].host, nodes[1].host);
  world.run_for(25s);
  EXPECT_EQ(count_up_nodes(), nodes.size());
  for (const GroupRecord& group : map.groups) {
    const auto is_deaf = [](Member member) { return to_number(member.node) < 2; };
    if (std::ranges::count_if(group.members, is_deaf) == 1) {
      EXPECT_GE(to_number(group.primary), 2);
    }
  }
  EXPECT_LE(to_number(map.epoch) - to_number(epoch), 3);
  const Epoch handover_epoch = map.epoch;
  world.run_for(95s);
  EXPECT_FALSE(map.nodes[0].up || map.nodes[1].up);
  EXPECT_EQ(count_up_nodes(), nodes.size() - 2);
  EXPECT_LE(to_number(map.epoch) - to_number(handover_epoch), 2);  // One for each of them.
}

TEST_F(FailureDetectionTest, TwoBackupsThatCannotReachTheirPrimaryGetANewOne) {
  start_cluster(make_racks(5, 4), 200);
  const GroupRecord group = map.groups[0];
  for (const Member& member : group.members) {
    if (member.node == group.primary) continue;
    world.get_network().partition({&nodes[to_number(group.primary)].host},
                                  {&nodes[to_number(member.node)].host});
  }
  EXPECT_TRUE(wait_until([&] { return map.groups[0].primary != group.primary; }, 1200ms));
  world.run_for(1min);
  EXPECT_EQ(count_up_nodes(), nodes.size());
  EXPECT_EQ(primary_change_counts[0], 1);
}

TEST_F(FailureDetectionTest, EveryGroupKeepsAQuorumWhenAPartitionSparesTheMonitors) {
  start_cluster(make_racks(4, 3), 200);
  for (const uint32_t rack : {0, 1}) {
    for (const uint32_t other : {2, 3}) {
      world.get_network().partition(get_rack_hosts(rack), get_rack_hosts(other));
    }
  }
  world.run_for(5s);
  const Epoch epoch = map.epoch;
  world.run_for(30s);
  EXPECT_EQ(get_status().groups().active(), 200);
  EXPECT_EQ(map.epoch, epoch);
}

TEST_F(FailureDetectionTest, FlappingCausesAtMostThreeFailoversInFiveMinutes) {
  start_cluster(make_racks(4, 2), 40);
  for (const Duration up_time : {3s, 12s, 45s}) {
    const uint32_t failover_count = flap_rack(up_time);
    fmt::print("up for {} s: {} failovers\n", up_time / 1s, failover_count);
    EXPECT_LE(failover_count, 3);
    world.run_for(25min);
    EXPECT_GT(count_primaries(0), 0);
    std::ranges::fill(primary_change_counts, 0);
  }
}

TEST_F(FailureDetectionTest, ANodeThatIsResponsiveOnlyWhileDownCostsFewEpochs) {
  start_cluster(make_racks(5, 4), 200);
  const Epoch epoch = map.epoch;
  for (int step = 0; step < 600; ++step) {
    world.get_network().heal();
    for (size_t peer = 1; peer < nodes.size() && map.nodes[0].up; ++peer) {
      world.get_network().block(nodes[0].host, nodes[peer].host);
    }
    world.run_for(100ms);
  }
  EXPECT_GE(to_number(map.epoch) - to_number(epoch), 4);
  EXPECT_LE(to_number(map.epoch) - to_number(epoch), 20);
  world.get_network().heal();
  EXPECT_TRUE(wait_until([&] { return map.nodes[0].up; }, settings.flap_backoff + 1s));
}

TEST_F(FailureDetectionTest, WithoutBackoffEveryFlapCostsAFailover) {
  settings.flap_backoff = 0s;
  start_cluster(make_racks(4, 2), 40);
  const uint32_t failover_count = flap_rack(3s);
  fmt::print("{} failovers\n", failover_count);
  EXPECT_GT(failover_count, 30);
}

TEST_F(FailureDetectionTest, PrimariesReturnGraduallyAndOnlyToANodeThatHasCaughtUp) {
  start_cluster(make_racks(3, 1), 300);
  const size_t primary_count = count_primaries(0);
  nodes[0].host.kill_process();
  world.run_for(1s);
  nodes[0].is_caught_up = false;
  nodes[0].start();
  world.run_for(30s);
  EXPECT_EQ(count_primaries(0), 0);
  nodes[0].is_caught_up = true;
  world.run_for(2500ms);
  EXPECT_GT(count_primaries(0), 0);
  EXPECT_LE(count_primaries(0), 3 * settings.primary_returns_per_s);
  world.run_for(10s);
  EXPECT_EQ(count_primaries(0), primary_count);
}

TEST_F(FailureDetectionTest, AStoppingNodeHandsOverAndIsNotPenalized) {
  start_cluster(make_racks(3, 2), 60);
  nodes[0].report_template.set_stopping(true);
  ASSERT_TRUE(wait_until([&] { return count_primaries(0) == 0; }, 600ms));
  EXPECT_TRUE(map.nodes[0].up);
  nodes[0].host.kill_process();
  EXPECT_TRUE(wait_until([&] { return !map.nodes[0].up; }, 150ms));
  nodes[0].report_template.set_stopping(false);
  nodes[0].start();
  EXPECT_TRUE(wait_until([&] { return count_primaries(0) > 0; }, 3s));
}

TEST_F(FailureDetectionTest, AColdStartWithSlowLinksMarksNobodyDown) {
  start_cluster(make_racks(5, 6), 300);
  for (const auto& [id, host] : monitor_hosts) host->cut_power();
  for (ScriptedNode& node : nodes) node.host.cut_power();
  for (uint32_t rack = 0; rack < 5; ++rack) {
    world.get_network().partition(get_rack_hosts(rack), get_rack_hosts(rack, false));
  }
  on_map = [&] { EXPECT_EQ(count_up_nodes(), nodes.size()); };
  for (uint32_t id = 0; id < 3; ++id) start_monitor(id);
  for (ScriptedNode& node : nodes) {
    node.start();
    world.run_for(100ms);
  }
  world.run_for(6s);
  world.get_network().heal();
  EXPECT_TRUE(wait_until_clean(10s));
  EXPECT_EQ(get_max_primary_change_count(), 0);
}

TEST_F(FailureDetectionTest, MarksADeadNodeWithoutGroupsDown) {
  start_cluster(make_racks(3, 1), 6);
  add_node(0).boot_request.set_weight(0);
  nodes[3].start();
  world.run_for(2s);
  nodes[3].host.cut_power();
  EXPECT_TRUE(wait_until([&] { return !map.nodes[3].up; }, 10s));
}

TEST_F(FailureDetectionTest, KeepsASilentNodeUpWhileAPeerHearsItAndAGroupNeedsIt) {
  start_cluster(make_racks(3, 2), 48);
  world.get_network().partition(
      {&nodes[0].host, &nodes[1].host},
      {monitor_hosts[0], monitor_hosts[1], monitor_hosts[2], &nodes[5].host});
  world.run_for(20s);
  EXPECT_TRUE(map.nodes[0].up || map.nodes[1].up);
  EXPECT_TRUE(map.nodes[2].up);
  nodes[0].host.cut_power();
  nodes[1].host.cut_power();
  world.run_for(2s);
  EXPECT_FALSE(map.nodes[0].up || map.nodes[1].up);
}

TEST_F(FailureDetectionTest, APrimaryThatNeedsEveryReplyYieldsToAMemberThatReachesAll) {
  start_cluster(make_racks(3, 1), 3);
  ASSERT_EQ(count_primaries(0), 1);
  nodes[0].edit_report = [](proto::NodeReport& report) {
    for (proto::GroupReport& group : *report.mutable_groups())
      group.set_phase(proto::GROUP_QUERYING);
  };
  world.run_for(10s);
  EXPECT_EQ(count_primaries(0), 1);
  world.get_network().partition({&nodes[0].host}, {&nodes[2].host});
  world.run_for(60s);
  EXPECT_EQ(count_primaries(1), 2);
  EXPECT_EQ(get_max_primary_change_count(), 1);
}

TEST_F(FailureDetectionTest, ALeaderThatReachesNoNodeHearsThemThroughAFollower) {
  start_cluster(make_racks(3, 2), 12);
  const uint32_t connected_id = *find_leader() == 2 ? 1 : 2;
  for (const auto& [id, host] : monitor_hosts) {
    if (id == connected_id) continue;
    for (ScriptedNode& node : nodes) world.get_network().partition({host}, {&node.host});
  }
  nodes[0].host.cut_power();
  EXPECT_TRUE(wait_until([&] { return count_primaries(0) == 0; }, 3s));
  world.run_for(30s);
  EXPECT_NE(find_leader(), connected_id);
  EXPECT_EQ(count_up_nodes(), 5);
}

// A known issue: the monitors cannot tell these two members from failed ones.
TEST_F(FailureDetectionTest, KnownIssueMarksDownAConnectedPairThatNoReportingNodeHears) {
  start_cluster(make_racks(3, 1), 3);
  world.get_network().partition(
      {&nodes[0].host, &nodes[1].host},
      {monitor_hosts[0], monitor_hosts[1], monitor_hosts[2], &nodes[2].host});
  world.run_for(20s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(map.nodes[0].up && map.nodes[1].up)
                              << "a connected pair is down",
                          "a connected pair is down");
}

}  // namespace
}  // namespace picket::test
