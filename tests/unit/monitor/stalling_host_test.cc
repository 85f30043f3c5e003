// What the leader does with hosts that are short of CPU, and how many epochs that takes.
#include <ranges>

#include "base/test_hooks.h"
#include "monitor_harness.h"

namespace picket::test {
namespace {

// Node n is in rack n % 5. The parameter is whether the test's rule is in force.
class StallingHostTest : public Harness, public testing::WithParamInterface<bool> {
 protected:
  ~StallingHostTest() override { test_hooks.weakened_rule.clear(); }

  void start_loaded_cluster(const char* rule, uint32_t nodes_per_rack = 4) {
    test_hooks.weakened_rule = GetParam() ? "" : rule;
    start_cluster(make_racks(5, nodes_per_rack), 100 * nodes_per_rack);
    set_loads(1000);
    world.run_for(2min);
  }

  proto::LoadReport& get_load(uint32_t node) { return *nodes[node].report_template.mutable_load(); }

  void set_loads(uint32_t messages_per_s) {
    for (uint32_t node = 0; node < nodes.size(); ++node) {
      get_load(node).set_messages_per_s(messages_per_s);
    }
  }

  void set_stall(uint32_t node, Duration stall) { get_load(node).set_loop_stall_us(stall / 1us); }

  // Peers in two other racks report that `node` answers no probe, for `duration`.
  void report_silence(uint32_t node, Duration duration) {
    const auto reporters = {(node + 1) % nodes.size(), (node + 2) % nodes.size()};
    for (const size_t reporter : reporters) {
      proto::Suspect& suspect = *nodes[reporter].report_template.add_stalled_peers();
      suspect.set_node(node);
      suspect.set_boot_id(to_number(map.nodes[node].boot_id));
    }
    world.run_for(duration);
    for (const size_t reporter : reporters) nodes[reporter].report_template.clear_stalled_peers();
  }

  bool wait_until_slow(uint32_t node, Duration timeout) {
    return wait_until([&] { return map.nodes[node].slow; }, timeout);
  }
};

INSTANTIATE_TEST_SUITE_P(Rule, StallingHostTest, testing::Bool());

TEST_P(StallingHostTest, TheShareOfAFailedZoneExcusesNoStall) {
  start_loaded_cluster("surge_excuses_stalls");
  set_loads(1400);
  get_load(0).set_queue_delay_us(20'000);
  set_stall(0, 80ms);
  EXPECT_EQ(wait_until_slow(0, 10s), GetParam());
}

// Node 0 carries too little for the surge to explain its stalls.
TEST_P(StallingHostTest, StallsOfASaturatedClusterRaiseTheLimit) {
  start_loaded_cluster("surge_excuses_stalls");
  set_loads(3000);
  get_load(0).set_messages_per_s(1000);
  for (uint32_t node = 0; node < nodes.size(); ++node) {
    get_load(node).set_queue_delay_us(node == 0 ? 0 : 20'000);
    set_stall(node, node == 0 ? 90ms : 60ms);
  }
  EXPECT_EQ(wait_until_slow(0, 20s), !GetParam());
}

TEST_P(StallingHostTest, HostsThatStallHaveMoreSlotsAndTakeNoneOfADisk) {
  start_loaded_cluster("stalls_share_slots");
  for (uint32_t node = 0; node < 8; ++node) set_stall(node, 140ms);
  world.run_for(30s);
  EXPECT_EQ(std::ranges::count(map.nodes, true, &NodeRecord::slow), GetParam() ? 6 : 2);
  nodes[10].report_template.mutable_disk()->set_sync_median_us(300'000);
  EXPECT_EQ(wait_until_slow(10, 10s), GetParam());
}

TEST_P(StallingHostTest, HostsThatStayDemotedForStallsTakeNoSlotOfADiskAfterAnElection) {
  start_loaded_cluster("stalls_share_slots");
  for (uint32_t node = 0; node < 2; ++node) set_stall(node, 140ms);
  ASSERT_TRUE(wait_until_slow(0, 30s) && wait_until_slow(1, 30s));
  for (uint32_t node = 0; node < 2; ++node) set_stall(node, 30ms);
  monitor_hosts[find_leader().value()]->kill_process();
  world.run_for(1min);
  ASSERT_TRUE(map.nodes[0].slow && map.nodes[1].slow);
  nodes[10].report_template.mutable_disk()->set_sync_median_us(300'000);
  EXPECT_EQ(wait_until_slow(10, 10s), GetParam());
}

TEST_P(StallingHostTest, AnElectionExcusesNoQueue) {
  start_loaded_cluster("election_is_surge");
  monitor_hosts[find_leader().value()]->kill_process();
  get_load(0).set_queue_delay_us(50'000);
  EXPECT_EQ(wait_until_slow(0, 10s), GetParam());
}

TEST_P(StallingHostTest, AnOutlierIsDemotedAlthoughEveryHostStalls) {
  start_loaded_cluster("fixed_stall_cap");
  for (uint32_t node = 0; node < nodes.size(); ++node) set_stall(node, 35ms);
  world.run_for(20s);
  set_stall(0, 600ms);
  EXPECT_EQ(wait_until_slow(0, 10s), GetParam());
}

TEST_P(StallingHostTest, AHostThatStallsOnlyAsAPrimaryLosesItsRolesOnce) {
  start_loaded_cluster("restore_stalling_node");
  on_map = [this] { set_stall(0, count_primaries(0) > 0 ? 60ms : 30ms); };
  on_map();
  world.run_for(3min);
  EXPECT_EQ(get_max_primary_change_count(), GetParam() ? 1 : 3);
  on_map = {};
  set_stall(0, 10ms);
  EXPECT_EQ(wait_until([&] { return count_primaries(0) > 0; }, 30s), GetParam());
}

TEST_P(StallingHostTest, DemotionsAreRareWithoutABackoffToo) {
  settings.flap_backoff = 0s;
  start_loaded_cluster("short_repeated_demotion");
  on_map = [this] { get_load(0).set_queue_delay_us(count_primaries(0) > 0 ? 50'000 : 0); };
  on_map();
  world.run_for(1min);
  EXPECT_EQ(get_max_primary_change_count() <= 9, GetParam()) << get_max_primary_change_count();
}

TEST_P(StallingHostTest, ASilenceMustOutlastLongStallsThatHaveEnded) {
  start_loaded_cluster("ignore_stall_noise");
  for (const uint32_t node : {0, 1, 2}) {
    report_silence(node, 250ms);
    world.run_for(1s);
  }
  EXPECT_EQ(count_primaries(2) > 0, GetParam());
  report_silence(3, 450ms);
  EXPECT_EQ(count_primaries(3), 0);
}

// These are the figures of equal one-core hosts.
TEST_P(StallingHostTest, TheBottleneckOfAClosedLoopIsNoOutlier) {
  start_loaded_cluster("common_stall_ratio");
  for (uint32_t node = 0; node < nodes.size(); ++node) set_stall(node, node == 0 ? 135ms : 15ms);
  EXPECT_EQ(wait_until_slow(0, 30s), !GetParam());
}

TEST_P(StallingHostTest, ALossyLinkIsDemotedWithinThreeSeconds) {
  start_loaded_cluster("continuous_delay_is_chance");
  const auto report_late_messages = [this](uint32_t node) {
    for (ScriptedNode& reporter : nodes) {
      proto::LatePeer& peer = *reporter.report_template.add_late_peers();
      peer.set_node(node);
      peer.set_round_trip_ms(200);
    }
  };
  for (uint32_t node = 1; node < 7; ++node) {
    report_late_messages(node);
    world.run_for(1s);
    for (ScriptedNode& reporter : nodes) reporter.report_template.clear_late_peers();
  }
  report_late_messages(0);
  EXPECT_EQ(wait_until([&] { return count_primaries(0) == 0; }, 3s), GetParam());
  EXPECT_LE(std::ranges::count(map.nodes, true, &NodeRecord::slow), 1);
}

// A host hands over every 2.5 s, and gets its roles back in five steps.
TEST_P(StallingHostTest, ReturnsKeepTheEpochsAtOneASecond) {
  settings.flap_backoff = 1s;
  settings.primary_returns_per_s = 4;
  start_loaded_cluster("unpaced_epochs", 8);
  const Epoch epoch = map.epoch;
  for (uint32_t node = 0; node < 24; ++node) {
    report_silence(node, 500ms);
    world.run_for(2s);
  }
  const uint64_t epoch_count = to_number(map.epoch) - to_number(epoch);
  EXPECT_EQ(epoch_count <= 60, GetParam()) << epoch_count;
  EXPECT_TRUE(wait_until([&] { return count_primaries(23) >= 19; }, 20s));
}

TEST_P(StallingHostTest, AFailedPrimaryIsReplacedByTheMemberWithoutAQueue) {
  start_loaded_cluster("move_roles_without_room");
  settings.demote_slow_disks = false;
  const auto shares_group = [&](const GroupRecord& group) { return group.primary == NodeId{0}; };
  const GroupRecord group = *std::ranges::find_if(map.groups, shares_group);
  const uint32_t backup = to_number(
      std::ranges::find_if(group.members, [](Member one) { return one.node != NodeId{0}; })->node);
  get_load(backup).set_queue_delay_us(50'000);
  world.run_for(1s);
  const size_t primary_count = count_primaries(backup);
  nodes[0].host.cut_power();
  ASSERT_TRUE(wait_until([&] { return count_primaries(0) == 0; }, 2s));
  EXPECT_EQ(count_primaries(backup) == primary_count, GetParam());
}

}  // namespace
}  // namespace picket::test
