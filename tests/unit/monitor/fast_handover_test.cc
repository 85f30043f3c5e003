// What the leader does with reports of stalled and of late peers.
#include <ranges>

#include "base/test_hooks.h"
#include "monitor_harness.h"

namespace picket::test {
namespace {

// Node n is in rack n % 5.
class PeerReportTest : public Harness {
 protected:
  void report_stall(uint32_t node, const std::vector<uint32_t>& reporters) {
    for (const uint32_t reporter : reporters) {
      proto::Suspect& suspect = *nodes[reporter].report_template.add_stalled_peers();
      suspect.set_node(node);
      suspect.set_boot_id(to_number(map.nodes[node].boot_id));
    }
  }

  void report_late_message(uint32_t node, uint32_t reporter, uint32_t round_trip_ms) {
    proto::LatePeer& peer = *nodes[reporter].report_template.add_late_peers();
    peer.set_node(node);
    peer.set_round_trip_ms(round_trip_ms);
  }

  // Half of the nodes report it.
  void report_late_messages(uint32_t node, uint32_t round_trip_ms = 200) {
    for (uint32_t reporter = 0; reporter < nodes.size(); reporter += 2) {
      report_late_message(node, reporter, round_trip_ms);
    }
  }

  void TearDown() override { test_hooks.weakened_rule.clear(); }

  void clear_reports() {
    for (ScriptedNode& node : nodes) {
      node.report_template.clear_stalled_peers();
      node.report_template.clear_late_peers();
    }
  }

  void set_load(uint32_t node, uint32_t messages_per_s, Duration queue_delay = {}) {
    proto::LoadReport& load = *nodes[node].report_template.mutable_load();
    load.set_messages_per_s(messages_per_s);
    load.set_queue_delay_us(queue_delay / 1us);
  }

  void start_loaded_cluster() {
    start_cluster(make_racks(5, 4), 200);
    for (uint32_t node = 0; node < nodes.size(); ++node) set_load(node, 1000);
    world.run_for(10s);
  }

  // Returns whether `node` lost its primary roles to a stall that lasted for `duration`.
  bool stall_node(uint32_t node, Duration duration) {
    report_stall(node, {18, 19});
    world.run_for(duration);
    clear_reports();
    world.run_for(300ms);
    return count_primaries(node) == 0;
  }
};

using FastHandoverTest = PeerReportTest;

TEST_F(FastHandoverTest, NeedsTwoRacksAndMarksNoNodeDown) {
  start_cluster(make_racks(5, 4), 200);
  const size_t primary_count = count_primaries(0);
  report_stall(0, {1, 6, 11});
  world.run_for(5s);
  EXPECT_EQ(count_primaries(0), primary_count);
  report_stall(0, {2});
  EXPECT_TRUE(wait_until([&] { return count_primaries(0) == 0; }, 70ms));
  world.run_for(5s);
  EXPECT_EQ(count_up_nodes(), nodes.size());
}

TEST_F(FastHandoverTest, TakesAnyTwoReportersInAClusterOfOneRack) {
  start_cluster(make_racks(1, 5), 50);
  report_stall(0, {1, 2});
  EXPECT_TRUE(wait_until([&] { return count_primaries(0) == 0; }, 70ms));
}

TEST_F(FastHandoverTest, MovesNoRoleToAGroupWithAnotherStalledMember) {
  start_cluster(make_racks(5, 4), 200);
  const GroupRecord group = map.groups[0];
  const auto is_backup = [&](Member member) { return member.node != group.primary; };
  const uint32_t backup = to_number(std::ranges::find_if(group.members, is_backup)->node);
  report_stall(backup, {16, 17, 18, 19});
  world.run_for(100ms);
  report_stall(to_number(group.primary), {16, 17, 18, 19});
  world.run_for(2s);
  EXPECT_EQ(map.groups[0].primary, group.primary);
  clear_reports();
  report_stall(to_number(group.primary), {16, 17, 18, 19});
  EXPECT_TRUE(wait_until([&] { return map.groups[0].primary != group.primary; }, 300ms));
}

TEST_F(FastHandoverTest, MovesNothingWhenMostNodesSeemStalled) {
  start_cluster(make_racks(5, 4), 200);
  const Epoch epoch = map.epoch;
  for (uint32_t node = 0; node < 10; ++node) report_stall(node, {18, 19});
  world.run_for(5s);
  EXPECT_EQ(map.epoch, epoch);
}

TEST_F(FastHandoverTest, AStallMustOutlastThoseThatEndedInTwoRacks) {
  start_cluster(make_racks(5, 4), 200);
  for (const uint32_t node : {1, 6, 2}) EXPECT_TRUE(stall_node(node, 100ms));
  EXPECT_FALSE(stall_node(3, 100ms));
  test_hooks.weakened_rule = "ignore_stall_noise";
  EXPECT_TRUE(stall_node(8, 100ms));
  test_hooks.weakened_rule.clear();
  EXPECT_TRUE(stall_node(3, 250ms));
  world.run_for(61s);
  EXPECT_TRUE(stall_node(7, 50ms));
}

TEST_F(FastHandoverTest, NoiseDelaysNoRack) {
  start_cluster(make_racks(5, 4), 200);
  for (const uint32_t node : {1, 2}) ASSERT_TRUE(stall_node(node, 150ms));
  for (const uint32_t node : {0, 5, 10, 15}) report_stall(node, {18, 19});
  world.run_for(60ms);
  for (const uint32_t node : {0, 5, 10, 15}) EXPECT_EQ(count_primaries(node), 0);
}

class LongStallTest : public PeerReportTest {
 protected:
  // Returns how many nodes hand over if each stalls for longer than noise does.
  size_t count_handovers() {
    start_cluster(make_racks(5, 4), 200);
    return std::ranges::count_if(std::views::iota(0U, 15U),
                                 [this](uint32_t node) { return stall_node(node, 400ms); });
  }
};

TEST_F(LongStallTest, HandoversStopOnceAThirdOfTheNodesHaveNotHelped) {
  EXPECT_EQ(count_handovers(), 7);
  for (const uint32_t node : {0, 5, 10, 15}) report_stall(node, {18, 19});
  EXPECT_TRUE(wait_until([&] { return count_primaries(15) == 0; }, 70ms));
}

TEST_F(LongStallTest, EveryNodeHandsOverWithoutThatRule) {
  test_hooks.weakened_rule = "hand_over_without_limit";
  EXPECT_EQ(count_handovers(), 15);
}

TEST_F(FastHandoverTest, ABusyNodeHandsOverOnlyAfterALongSilence) {
  start_loaded_cluster();
  set_load(0, 2000, 50ms);
  world.run_for(2s);
  EXPECT_FALSE(stall_node(0, 300ms));
  EXPECT_TRUE(stall_node(0, 450ms));
}

TEST_F(FastHandoverTest, ARackWhoseHostsRefuseConnectionsOneByOneGoesDownInOneEpoch) {
  start_cluster(make_racks(5, 4), 200);
  for (const uint32_t node : {0, 5, 10, 15}) {
    nodes[node].host.cut_power();
    report_stall(node, {18, 19});
  }
  world.run_for(200ms);
  const Epoch epoch = map.epoch;
  for (const uint32_t node : {0, 5, 10, 15}) {
    nodes[node].host.restore_power();
    world.run_for(150ms);
  }
  EXPECT_TRUE(wait_until([&] { return count_up_nodes() == 16; }, 200ms));
  EXPECT_EQ(to_number(map.epoch), to_number(epoch) + 1);
}

TEST_F(FastHandoverTest, TheHandoverOfAFailureLengthensNoBackoff) {
  start_cluster(make_racks(5, 4), 200);
  for (const uint32_t node : {0, 5, 10, 15}) {
    nodes[node].host.cut_power();
    report_stall(node, {18, 19});
  }
  ASSERT_TRUE(wait_until([&] { return count_up_nodes() == 16; }, 2s));
  clear_reports();
  for (const uint32_t node : {0, 5, 10, 15}) nodes[node].start();
  ASSERT_TRUE(wait_until([&] { return count_up_nodes() == 20; }, 2s));
  EXPECT_TRUE(wait_until([&] { return count_primaries(0) > 0; }, settings.flap_backoff + 2s));
}

TEST_F(FastHandoverTest, RolesReturnAfterABackoffThatGrowsWithARepeat) {
  start_cluster(make_racks(5, 4), 200);
  for (const Duration backoff : {40s, 640s}) {
    ASSERT_TRUE(stall_node(0, 100ms));
    world.run_for(backoff - 1s);
    EXPECT_EQ(count_primaries(0), 0);
    world.run_for(5s);
    EXPECT_GT(count_primaries(0), 0);
  }
}

using SlowLinkTest = PeerReportTest;

TEST_F(SlowLinkTest, DemotesANodeThatStaysLateAndRestoresIt) {
  start_cluster(make_racks(5, 4), 200);
  report_late_messages(1);
  ASSERT_TRUE(wait_until([&] { return map.nodes[1].slow && count_primaries(1) == 0; }, 3s));
  world.run_for(2min);
  EXPECT_TRUE(map.nodes[1].slow);
  clear_reports();
  world.run_for(4 * settings.flap_backoff - 1s);
  EXPECT_TRUE(map.nodes[1].slow);
  EXPECT_TRUE(wait_until([&] { return count_primaries(1) > 0; }, 10s));
}

TEST_F(SlowLinkTest, DemotesNobodyForOneReporterShortStallsOneStallOrACommonDelay) {
  start_cluster(make_racks(5, 4), 200);
  const Epoch epoch = map.epoch;
  report_late_message(1, 0, 1000);
  report_late_messages(5, 50);
  world.run_for(10s);
  report_late_messages(3);
  world.run_for(800ms);
  clear_reports();
  world.run_for(10s);
  for (uint32_t node = 0; node < nodes.size(); ++node) report_late_messages(node);
  world.run_for(10s);
  EXPECT_EQ(map.epoch, epoch);
}

TEST_F(SlowLinkTest, HalfOfTheSlotsAreKeptForSevereOutliers) {
  start_cluster(make_racks(5, 2), 100);
  report_late_messages(1, 100);
  ASSERT_TRUE(wait_until([&] { return map.nodes[1].slow; }, 3s));
  report_late_messages(5, 100);
  world.run_for(20s);
  EXPECT_FALSE(map.nodes[5].slow);
  EXPECT_THAT(get_status().problems(), testing::Contains(testing::HasSubstr("5 is slow, but not")));
  nodes[3].report_template.mutable_disk()->set_sync_max_us(5'000'000);
  EXPECT_TRUE(wait_until([&] { return map.nodes[3].slow; }, 2s));
  const Epoch epoch = map.epoch;
  world.run_for(1min);
  EXPECT_TRUE(map.nodes[1].slow);
  EXPECT_EQ(map.epoch, epoch);
}

TEST_F(SlowLinkTest, DemotesALateNodeOnlyIfItsLoadDoesNotExplainTheDelay) {
  start_loaded_cluster();
  set_load(1, 1300, 200ms);
  set_load(3, 900, 200ms);
  report_late_messages(1);
  report_late_messages(3);
  EXPECT_TRUE(wait_until([&] { return map.nodes[3].slow; }, 3s));
  world.run_for(1min);
  EXPECT_FALSE(map.nodes[1].slow);
}

class SurgeTest : public PeerReportTest, public testing::WithParamInterface<bool> {};

// The parameter is whether the rule is weakened.
INSTANTIATE_TEST_SUITE_P(Rule, SurgeTest, testing::Bool());

TEST_P(SurgeTest, ExplainsTheQueueOfAWeakerHostButNotOfOneThatCarriesLittle) {
  test_hooks.weakened_rule = GetParam() ? "demote_in_surge" : "";
  start_loaded_cluster();
  for (uint32_t node = 0; node < nodes.size(); ++node) set_load(node, 1600);
  world.run_for(400ms);
  set_load(1, 1000, 100ms);
  set_load(3, 300, 100ms);
  world.run_for(20s);
  EXPECT_EQ(map.nodes[1].slow, GetParam());
  EXPECT_TRUE(map.nodes[3].slow);
}

class RoomTest : public PeerReportTest, public testing::WithParamInterface<bool> {};

// The parameter is whether the rule is weakened.
INSTANTIATE_TEST_SUITE_P(Rule, RoomTest, testing::Bool());

TEST_P(RoomTest, RolesMoveAndReturnOnlyToANodeWithRoom) {
  test_hooks.weakened_rule = GetParam() ? "move_roles_without_room" : "";
  start_loaded_cluster();
  const auto set_queue_delays = [this](Duration delay) {
    for (uint32_t node = 0; node < nodes.size(); ++node) set_load(node, 1000, delay);
  };
  set_queue_delays(20ms);
  nodes[1].report_template.mutable_disk()->set_sync_max_us(5'000'000);
  ASSERT_TRUE(wait_until([&] { return map.nodes[1].slow; }, 3s));
  EXPECT_EQ(wait_until([&] { return count_primaries(1) == 0; }, 5s), GetParam());
  set_queue_delays(2ms);
  ASSERT_TRUE(wait_until([&] { return count_primaries(1) == 0; }, 1s));
  nodes[1].report_template.mutable_disk()->set_sync_max_us(3000);
  set_load(1, 1000, 9ms);
  EXPECT_EQ(wait_until([&] { return count_primaries(1) > 0; }, 1min), GetParam());
  set_load(1, 1000);
  EXPECT_TRUE(wait_until([&] { return count_primaries(1) > 0; }, 2s));
}

TEST_F(SlowLinkTest, ANodeThatIsDownTakesNoSlotUnderTheCap) {
  start_cluster(make_racks(5, 2), 100);
  report_late_messages(1);
  ASSERT_TRUE(wait_until([&] { return map.nodes[1].slow; }, 3s));
  nodes[1].host.cut_power();
  report_late_messages(3);
  EXPECT_TRUE(wait_until([&] { return map.nodes[3].slow; }, 3s));
}

}  // namespace
}  // namespace picket::test
