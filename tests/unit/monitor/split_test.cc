// When groups split, and what the leader's tables and placement do across a split.
#include "base/feature_version.h"
#include "command_fixture.h"
#include "map/members.h"

namespace picket::test {
namespace {

using testing::HasSubstr;

class SplitTest : public CommandTest {
 protected:
  Status split_groups(uint32_t group_count = 0, bool force = false) {
    proto::AdminRequest request;
    request.mutable_split_groups()->set_group_count(group_count);
    request.mutable_split_groups()->set_force(force);
    return run_command(request).status();
  }

  [[nodiscard]] bool wait_for_groups(size_t count, Duration timeout = 60s) {
    return wait_until([&] { return map.groups.size() == count; }, timeout);
  }

  ScriptedNode& get_member(GroupId group, size_t index = 0) {
    return nodes.at(to_number(map.get_group(group).members.at(index).node));
  }

  std::string get_blocked_reason() {
    world.run_for(15s);
    return get_status().splits().blocked_reason();
  }

  // Its share of the hash, in initial groups.
  double measure_share(uint32_t node) {
    double share = 0;
    for (const GroupId group : map.get_group_ids()) {
      if (!contains_node(map.get_group(group).members, NodeId{node})) continue;
      share += 1.0 / (1U << map.get_layout().get_depth(group));
    }
    return share;
  }

  void ping_as_old_client(uint32_t monitor) {
    sim::Process& process = world.add_host(fmt::format("old{}", world.allocate_process_id()))
                                .start_process({Role::kClient});
    process.set_address(make_monitor_endpoint(monitor), monitor_addresses[monitor]);
    proto::Envelope envelope;
    envelope.mutable_monitor()->mutable_ping()->set_feature_version(kMinFeatureVersion);
    process.send(make_monitor_endpoint(monitor), Lane::kControl, envelope, {});
    world.run_for(3s);
  }

  void restart_leader() {
    const uint32_t leader = *find_leader();
    monitor_hosts.at(leader)->kill_process();
    world.run_for(3s);
    start_monitor(leader);
  }
};

TEST_F(SplitTest, ADoublingMovesNoReplicaAndChangesNoPrimary) {
  const ClusterMap before = map;
  on_map = [&] {
    for (const GroupId group : map.get_group_ids()) {
      GroupRecord expected = before.get_group(group);
      expected.interval_epoch = map.get_group(group).interval_epoch;
      EXPECT_EQ(map.get_group(group), expected);
    }
  };
  ASSERT_TRUE(split_groups().ok());
  ASSERT_TRUE(wait_until([&] { return map.split_count >= 5; }, 30s));
  // The next leader plans anew, in the middle of the doubling.
  restart_leader();
  ASSERT_TRUE(wait_for_groups(40));
  ASSERT_TRUE(wait_until_clean());
  EXPECT_EQ(get_status().splits().target_group_count(), 40);
}

TEST_F(SplitTest, NewNodesGetEqualSharesOfTheHashDuringADoubling) {
  ASSERT_TRUE(split_groups(27).ok());
  ASSERT_TRUE(wait_for_groups(27));
  for (uint32_t node = 0; node < 6; ++node) add_node(node % 3).start();
  world.run_for(2s);
  ASSERT_TRUE(wait_until_clean());
  for (uint32_t node = 0; node < 12; ++node) EXPECT_EQ(measure_share(node), 5) << "node " << node;
}

TEST_F(SplitTest, BothChildrenFinishTheMoveOfTheirParent) {
  ScriptedNode& added = add_node(0);
  added.has_bodies = false;
  added.start();
  const auto count_moves = [&] {
    return std::ranges::count_if(map.groups, [](auto& group) { return !group.learners.empty(); });
  };
  ASSERT_TRUE(wait_until([&] { return count_moves() >= 6; }, 10s));
  world.run_for(1s);
  const auto move_count = count_moves();
  ASSERT_TRUE(split_groups().ok());
  ASSERT_TRUE(wait_for_groups(40));
  EXPECT_GE(count_moves(), 2 * move_count - 2);
  added.has_bodies = true;
  ASSERT_TRUE(wait_until_clean());
  EXPECT_THAT(count_memberships(6), testing::AllOf(testing::Ge(13), testing::Le(14)));
}

TEST_F(SplitTest, TheStatusNamesTheGroupAndNodeThatBlockADoubling) {
  ScriptedNode& node = get_member(GroupId{3});
  const std::string prefix =
      fmt::format("group 3 waits for node {}, which ", node.boot_request.node());
  ASSERT_TRUE(split_groups(23).ok());
  ASSERT_TRUE(wait_for_groups(23));

  nodes[to_number(map.get_group(GroupId{3}).primary)].edit_report = [](proto::NodeReport& report) {
    for (proto::GroupReport& group : *report.mutable_groups()) {
      group.set_last_sequence(100'000);
      group.set_commit_sequence(100'000);
    }
  };
  node.report_template.set_first_unprepared_group(3);
  world.run_for(1s);
  ASSERT_TRUE(split_groups().ok());
  EXPECT_EQ(get_blocked_reason(), prefix + "is copying its index in advance");
  node.report_template.clear_first_unprepared_group();
  node.report_template.add_unsplit_groups(0);
  EXPECT_EQ(get_blocked_reason(), prefix + "is splitting another group");
  EXPECT_EQ(get_status().splits().unsplit_replica_count(), 1);
  node.report_template.clear_unsplit_groups();
  node.report_template.mutable_disk()->set_capacity_bytes(1 << 30);
  node.report_template.mutable_disk()->set_free_bytes(1);
  EXPECT_EQ(get_blocked_reason(), prefix + "is full");
  EXPECT_EQ(map.split_count, 3);

  ASSERT_TRUE(split_groups(0, /*force=*/true).ok());
  EXPECT_GE(map.split_count, 4);
  node.report_template.mutable_disk()->clear_free_bytes();
  ASSERT_TRUE(wait_for_groups(40));
  EXPECT_EQ(get_blocked_reason(), "");
}

TEST_F(SplitTest, NoGroupSplitsDuringAFailover) {
  ASSERT_TRUE(split_groups(160).ok());
  ASSERT_TRUE(wait_until([&] { return map.split_count >= 2; }, 30s));
  nodes[0].host.cut_power();
  ASSERT_TRUE(wait_until([&] { return count_up_nodes() == 5; }, 5s));
  const uint32_t split_count = map.split_count;
  world.run_for(settings.split_delay - 1s);
  EXPECT_EQ(map.split_count, split_count);
  EXPECT_TRUE(wait_for_groups(160, 5min));
}

TEST_F(SplitTest, APrimaryThatCannotSplitItsReplicaIsReplaced) {
  const NodeId primary = map.get_group(GroupId{0}).primary;
  nodes[to_number(primary)].edit_report = [&](proto::NodeReport& report) {
    if (map.split_count == 0) return;
    report.add_unsplit_groups(0);
    auto& groups = *report.mutable_groups();
    groups.erase(std::remove_if(groups.begin(), groups.end(),
                                [](const auto& group) { return group.group() >= 20; }),
                 groups.end());
  };
  nodes[to_number(primary)].is_caught_up = false;
  const auto has_other_primaries = [&] {
    return map.get_group(GroupId{20}).primary != primary &&
           map.get_group(GroupId{21}).primary != primary;
  };
  test_hooks.weakened_rule = "wait_for_unsplit_primary";
  ASSERT_TRUE(split_groups(21, /*force=*/true).ok());
  EXPECT_FALSE(wait_until(has_other_primaries, 10s));
  test_hooks.weakened_rule.clear();
  EXPECT_TRUE(wait_until(has_other_primaries, 1s));
}

TEST_F(SplitTest, ALossIsNotAcceptedWhileANodeSplitsItsCopy) {
  const GroupRecord record = map.get_group(GroupId{0});
  ASSERT_TRUE(split_groups(21, /*force=*/true).ok());
  ScriptedNode& stray_holder = *std::ranges::find_if(nodes, [&](const ScriptedNode& node) {
    return !contains_node(record.members, NodeId{node.boot_request.node()});
  });
  stray_holder.report_template.add_unsplit_groups(0);
  for (const size_t index : {0, 1}) get_member(GroupId{21}, index).host.cut_power();
  world.run_for(15s);
  proto::AdminRequest request;
  request.mutable_preview_loss()->set_group(21);
  EXPECT_THAT(run_command(request).status().message(),
              HasSubstr("still splitting its copy of group 0, which contains group 21"));
  test_hooks.weakened_rule = "loss_ignores_unsplit_copy";
  EXPECT_TRUE(run_command(request).ok());
  test_hooks.weakened_rule.clear();
  stray_holder.report_template.clear_unsplit_groups();
  world.run_for(1s);
  EXPECT_TRUE(run_command(request).ok());
}

TEST_F(SplitTest, AKeptCopyStaysKnownWhileItsNodeSplitsIt) {
  ScriptedNode& holder = get_member(GroupId{0});
  for (const size_t index : {0, 1}) get_member(GroupId{0}, index).host.cut_power();
  world.run_for(15s);
  proto::AdminRequest request;
  request.mutable_accept_loss()->set_group(0);
  ASSERT_TRUE(run_command(request).ok());
  proto::ReplicaPosition& copy = *holder.report_template.add_idle_replicas();
  copy.set_sequence(5);
  copy.set_is_kept(true);
  holder.start();
  world.run_for(2s);
  ASSERT_TRUE(split_groups(21, /*force=*/true).ok());
  holder.report_template.clear_idle_replicas();
  holder.report_template.add_unsplit_groups(0);
  world.run_for(2s);
  EXPECT_THAT(get_status().problems(), testing::Contains(HasSubstr("2 kept copies")));
  request.mutable_discard_copies()->set_all(true);
  EXPECT_THAT(run_command(request).status().message(), HasSubstr("still splitting"));
}

TEST_F(SplitTest, TheFirstSplitWaitsForAnOldClientThatOnlyAFollowerHears) {
  ping_as_old_client((*find_leader() + 1) % 3);
  restart_leader();
  const Status refusal = split_groups();
  EXPECT_EQ(refusal.code(), StatusCode::kConditionFailed);
  EXPECT_THAT(refusal.message(), HasSubstr("an old client called from"));
  test_hooks.weakened_rule = "split_with_old_clients";
  EXPECT_TRUE(split_groups().ok());
  test_hooks.weakened_rule.clear();
  EXPECT_THAT(get_blocked_reason(), HasSubstr("an old client called from"));
  EXPECT_EQ(map.split_count, 0);

  for (const auto& [id, host] : monitor_hosts) host->wall_clock_offset += 23h;
  EXPECT_THAT(get_blocked_reason(), HasSubstr("1380 minutes ago"));
  for (const auto& [id, host] : monitor_hosts) host->wall_clock_offset += 1h;
  EXPECT_TRUE(wait_for_groups(40));
}

TEST_F(SplitTest, TheCommandRejectsCountsThatCannotOrShouldNotBeReached) {
  EXPECT_EQ(split_groups(19).code(), StatusCode::kInvalidArgument);
  EXPECT_EQ(split_groups(kMaxGroupCount + 1, true).code(), StatusCode::kInvalidArgument);
  EXPECT_THAT(split_groups(2000).message(), HasSubstr("1000 replicas on each node"));
  EXPECT_TRUE(split_groups(20, true).ok());
  EXPECT_EQ(map.split_count, 0);
  ASSERT_TRUE(split_groups(21, true).ok());
  proto::AdminRequest request;
  request.mutable_get_group()->set_group(0);
  EXPECT_EQ(run_command(request).status().message(), "group 0 has split into groups 20 and 21");
  request.mutable_get_group()->set_group(21);
  EXPECT_EQ(run_command(request)->group().record().group(), 21);
}

class DoublingTest : public SplitTest {
 protected:
  void SetUp() override { settings.min_replicas_per_node = 10; }

  void add_nodes(size_t node_count) {
    while (nodes.size() < node_count) add_node(nodes.size() % 3).start();
  }
};

TEST_F(DoublingTest, GroupsDoubleUntilEachNodeHasEnoughReplicas) {
  start_cluster(make_racks(3, 2), 0);
  add_nodes(12);
  world.run_for(30s);
  EXPECT_EQ(map.groups.size(), 40);
  on_map = [&] {
    for (uint32_t node = 0; node < 6; ++node) EXPECT_LE(count_memberships(node), 80);
  };
  add_nodes(60);
  ASSERT_TRUE(wait_for_groups(320, 5min));
  world.run_for(30s);
  ASSERT_TRUE(wait_until_clean());
  EXPECT_EQ(map.groups.size(), 320);
  for (uint32_t node = 0; node < 60; ++node) EXPECT_NEAR(count_memberships(node), 16, 1);
}

TEST_F(DoublingTest, ASmallNodeCausesDoublingsOnlyWhileTheOthersHaveRoom) {
  start_cluster(make_racks(3, 2), 0);
  ScriptedNode& small_node = add_node(0);
  small_node.boot_request.set_weight(0.001);
  small_node.start();
  ASSERT_TRUE(wait_for_groups(160, 2min));
  world.run_for(1min);
  EXPECT_EQ(map.groups.size(), 160);
}

TEST_F(DoublingTest, AConfiguredGroupCountStays) {
  start_cluster(make_racks(3, 2), 4);
  add_nodes(12);
  world.run_for(1min);
  EXPECT_EQ(map.groups.size(), 4);
}

TEST_F(DoublingTest, NoGroupSplitsBeforeTheUpgradeOrInTheDayAfterIt) {
  settings.max_feature_version = kMinFeatureVersion;
  start_cluster(make_racks(3, 2), 0);
  add_nodes(15);
  EXPECT_EQ(get_blocked_reason(), "");
  EXPECT_THAT(split_groups(0, true).message(), HasSubstr("upgrade every server"));
  settings.max_feature_version = kFeatureVersion;
  EXPECT_THAT(get_blocked_reason(), HasSubstr("the cluster was upgraded"));
  EXPECT_EQ(get_status().splits().target_group_count(), 80);
  EXPECT_EQ(map.split_target, 0);
  ASSERT_TRUE(split_groups(0, true).ok());
  EXPECT_TRUE(wait_for_groups(80));
}

}  // namespace
}  // namespace picket::test
