#include <gtest/gtest-spi.h>

#include "map/losses.h"
#include "map/members.h"
#include "monitor_harness.h"

namespace picket::test {
namespace {

class MembershipTest : public Harness {
 protected:
  [[nodiscard]] size_t count_groups_with(ThinVector<Member> GroupRecord::* list) const {
    return std::ranges::count_if(map.groups,
                                 [&](const GroupRecord& group) { return !(group.*list).empty(); });
  }

  // Three members and one spare node, to which the drained node 0 has to move its groups.
  void start_draining(uint64_t group_count) {
    start_cluster(make_racks(3, 1), group_count);
    ScriptedNode& spare = add_node(0);
    spare.is_caught_up = spare.has_bodies = false;
    spare.start();
    ASSERT_TRUE(wait_until([&] { return spare.is_running(); }, 5s));
    ASSERT_TRUE(change_node(0, proto::NODE_DRAIN).ok());
    world.run_for(2s);
  }

  Result<proto::AdminResult> accept_loss(uint32_t group) {
    proto::AdminRequest request;
    request.mutable_accept_loss()->set_group(group);
    return run_command(request);
  }
};

TEST_F(MembershipTest, APlannedMoveWaitsForTheBodiesAndRespectsTheSlots) {
  start_draining(30);
  nodes[3].is_caught_up = true;
  world.run_for(5s);
  EXPECT_EQ(count_groups_with(&GroupRecord::learners), settings.max_moves_per_node);
  EXPECT_EQ(count_memberships(3), 0);
  EXPECT_EQ(change_node(0, proto::NODE_REMOVE).code(), StatusCode::kConditionFailed);

  nodes[3].has_bodies = true;
  ASSERT_TRUE(wait_until_clean());
  EXPECT_EQ(count_memberships(3), 30);
  world.run_for(1s);
  EXPECT_EQ(count_groups_with(&GroupRecord::former_members), 0);
  nodes[0].host.kill_process();
  ASSERT_TRUE(wait_until([&] { return !map.nodes[0].up; }, 1s));
  EXPECT_TRUE(change_node(0, proto::NODE_REMOVE).ok());
  EXPECT_EQ(get_status().nodes_size(), 3);
  EXPECT_TRUE(wait_until([&] { return get_status().health() == "ok"; }, 5s));
}

TEST_F(MembershipTest, AMoveEndsAlthoughOnlyTheLeavingMemberIsFitToLead) {
  start_draining(1);
  for (const uint32_t node : {1, 2}) {
    ASSERT_TRUE(change_node(node, proto::NODE_START_MAINTENANCE, 600'000).ok());
  }
  ASSERT_TRUE(wait_until([&] { return count_primaries(0) == 1; }, 5s));
  const uint32_t old_change_count = get_max_primary_change_count();
  nodes[3].is_caught_up = nodes[3].has_bodies = true;
  EXPECT_TRUE(wait_until([&] { return count_memberships(0) == 0; }, 5s));
  EXPECT_TRUE(wait_until([&] { return count_primaries(3) == 1; }, 5s));
  EXPECT_EQ(get_max_primary_change_count(), old_change_count + 2);
}

TEST_F(MembershipTest, AnImpairedPrimaryKeepsItsMoveWhileItWaitsForALease) {
  start_draining(1);
  for (const uint32_t node : {1, 2}) {
    ASSERT_TRUE(change_node(node, proto::NODE_START_MAINTENANCE, 600'000).ok());
    nodes[node].activates_joint_intervals = false;
    nodes[node].inactive_phase = proto::GROUP_WAITING_FOR_LEASE;
  }
  nodes[3].is_caught_up = nodes[3].has_bodies = true;
  const auto is_joint = [&] { return count_groups_with(&GroupRecord::next_members) == 1; };
  ASSERT_TRUE(wait_until(is_joint, 5s));
  EXPECT_FALSE(wait_until([&] { return !is_joint(); }, 5s));
}

TEST_F(MembershipTest, ALostMemberIsReplacedAtOnceAndKeptAsAFormerMember) {
  start_draining(4);
  nodes[0].host.cut_power();
  nodes[3].is_caught_up = true;
  ASSERT_TRUE(wait_until([&] { return count_memberships(3) == 4; }, 5s));
  world.run_for(10s);
  EXPECT_EQ(count_groups_with(&GroupRecord::former_members), 4);
  EXPECT_EQ(get_status().groups().degraded(), 4);
  nodes[3].has_bodies = true;
  EXPECT_TRUE(wait_until([&] { return count_groups_with(&GroupRecord::former_members) == 0; }, 2s));
}

TEST_F(MembershipTest, MarksADeadNodeDownThatIsOnlyAFormerMember) {
  start_draining(1);
  nodes[1].has_bodies = false;
  nodes[3].is_caught_up = nodes[3].has_bodies = true;
  ASSERT_TRUE(wait_until([&] { return count_groups_with(&GroupRecord::former_members) == 1; }, 5s));
  world.run_for(1s);
  nodes[0].host.cut_power();
  EXPECT_TRUE(wait_until([&] { return !map.nodes[0].up; }, 10s));
}

TEST_F(MembershipTest, AJointIntervalEndsOnlyOnItsOwnReportOrIsAborted) {
  start_draining(1);
  for (ScriptedNode& node : nodes) node.activates_joint_intervals = false;
  const uint64_t old_interval = to_number(map.groups[0].interval_epoch);
  nodes[3].is_caught_up = nodes[3].has_bodies = true;
  ASSERT_TRUE(wait_until([&] { return !map.groups[0].next_members.empty(); }, 5s));
  nodes[to_number(map.groups[0].primary)].edit_report = [&](proto::NodeReport& report) {
    for (proto::GroupReport& group : *report.mutable_groups()) {
      group.set_interval_epoch(old_interval);
      group.set_phase(proto::GROUP_ACTIVE);
    }
  };
  world.run_for(3s);
  EXPECT_FALSE(map.groups[0].next_members.empty());

  nodes[3].host.kill_process();
  EXPECT_TRUE(wait_until([&] { return map.groups[0].next_members.empty(); }, 1s));
  EXPECT_EQ(count_memberships(0), 1);
}

TEST_F(MembershipTest, RefusesAReportAboutALearnerThatWasWipedSince) {
  start_draining(1);
  nodes[3].is_caught_up = nodes[3].has_bodies = true;
  world.get_network().set_filter([](const sim::MessageView& message) {
    const bool has_groups = message.envelope.monitor().node_report().groups_size() > 0;
    return has_groups ? sim::Verdict::kHold : sim::Verdict::kDeliver;
  });
  world.run_for(500ms);
  ASSERT_GT(world.get_network().get_held_count(), 0);
  nodes[3].host.cut_power();
  nodes[3].is_caught_up = false;
  nodes[3].boot_request.set_incarnation(0);
  nodes[3].start();
  ASSERT_TRUE(wait_until([&] { return nodes[3].is_running(); }, 5s));
  on_map = [&] { EXPECT_TRUE(map.groups[0].next_members.empty()); };
  world.get_network().release_held_messages();
  world.get_network().set_filter({});
  world.run_for(5s);
  EXPECT_THAT(map.groups[0].learners, testing::ElementsAre(Member{NodeId{3}, 2}));
}

TEST_F(MembershipTest, MarksARackOutAndBackInAcrossAChangeOfLeader) {
  settings.mark_out_delay = 30s;
  start_cluster(make_racks(5, 4), 600);
  for (uint32_t node = 0; node < 20; node += 5) nodes[node].host.cut_power();
  world.run_for(29s);
  EXPECT_TRUE(map.nodes[0].in);
  ASSERT_TRUE(wait_until([&] { return count_groups_with(&GroupRecord::learners) > 0; }, 5s));
  monitor_hosts[*find_leader()]->cut_power();
  ASSERT_TRUE(wait_until_clean());
  EXPECT_EQ(count_memberships(0), 0);

  for (uint32_t node = 0; node < 20; node += 5) nodes[node].start();
  world.run_for(1s);
  ASSERT_TRUE(wait_until_clean());
  for (uint32_t node = 0; node < 20; ++node) EXPECT_NEAR(count_memberships(node), 90, 4.5);
}

TEST_F(MembershipTest, MarksNothingOutWhenCopyingCannotHelp) {
  settings.mark_out_delay = 5s;
  start_cluster(make_racks(4, 2), 40);
  for (ScriptedNode& node : nodes) {
    node.report_template.mutable_disk()->set_capacity_bytes(1000);
    node.report_template.mutable_disk()->set_live_bytes(800);
  }
  nodes[0].host.cut_power();
  world.run_for(20s);
  EXPECT_TRUE(map.nodes[0].in);
  EXPECT_EQ(change_node(1, proto::NODE_DRAIN).code(), StatusCode::kNoSpace);

  for (uint32_t node = 1; node < 4; ++node) nodes[node].host.cut_power();
  world.run_for(3s);
  for (ScriptedNode& node : nodes) node.report_template.mutable_disk()->set_live_bytes(0);
  world.run_for(20s);
  EXPECT_TRUE(std::ranges::all_of(map.nodes, &NodeRecord::in));
}

TEST_F(MembershipTest, MaintenanceMovesPrimariesAndSuppressesMarkOutUntilItExpires) {
  settings.mark_out_delay = 5s;
  start_cluster(make_racks(3, 2), 20);
  ASSERT_TRUE(change_node(0, proto::NODE_START_MAINTENANCE, 60'000).ok());
  EXPECT_TRUE(wait_until([&] { return count_primaries(0) == 0; }, 1s));
  nodes[0].host.cut_power();
  world.run_for(30s);
  monitor_hosts[*find_leader()]->cut_power();
  world.run_for(28s);
  EXPECT_TRUE(map.nodes[0].in);
  EXPECT_TRUE(wait_until([&] { return !map.nodes[0].in; }, 12s));
}

TEST_F(MembershipTest, MovesGroupsWithTheFewestCopiesFirst) {
  settings.max_moves_per_node = 1;
  start_cluster(make_racks(3, 2), 40);
  nodes[1].has_bodies = nodes[3].is_caught_up = false;
  nodes[0].host.cut_power();
  world.run_for(2s);
  ASSERT_TRUE(change_node(0, proto::NODE_MARK_OUT).ok());
  world.run_for(2s);
  ASSERT_EQ(count_groups_with(&GroupRecord::learners), 1);
  for (const GroupRecord& group : map.groups) {
    if (!group.learners.empty()) {
      EXPECT_THAT(group.members, testing::Contains(Member{NodeId{1}, 1}));
    }
  }
}

TEST_F(MembershipTest, WarnsOfAMemberThatIsOutAndCannotBeReplaced) {
  start_cluster(make_racks(3, 1), 6);
  ASSERT_TRUE(change_node(0, proto::NODE_MARK_OUT).ok());
  world.run_for(5s);
  EXPECT_THAT(get_status().problems(),
              testing::Contains(testing::HasSubstr("no node can replace")));
  add_node(0).start();
  EXPECT_TRUE(wait_until([&] { return get_status().health() == "ok"; }, 10s));
  EXPECT_EQ(count_memberships(0), 0);
}

TEST_F(MembershipTest, StartsNoMoveWhileRecoveryIsPaused) {
  start_cluster(make_racks(3, 2), 20);
  proto::AdminRequest request;
  request.set_set_recovery_paused(true);
  ASSERT_TRUE(run_command(request).ok());
  ASSERT_TRUE(change_node(0, proto::NODE_MARK_OUT).ok());
  world.run_for(5s);
  EXPECT_EQ(get_status().recovery().waiting_move_count(), count_memberships(0));
  EXPECT_GT(count_memberships(0), 0);
  request.set_set_recovery_paused(false);
  ASSERT_TRUE(run_command(request).ok());
  ASSERT_TRUE(wait_until_clean());
  EXPECT_EQ(count_memberships(0), 0);
}

TEST_F(MembershipTest, AcceptingALossContinuesFromTheSurvivorOrFromNothing) {
  start_cluster(make_racks(7, 1), 1);
  EXPECT_EQ(accept_loss(0).status().code(), StatusCode::kConditionFailed);
  EXPECT_EQ(accept_loss(1).status().code(), StatusCode::kNotFound);
  const auto members = map.groups[0].members;
  for (const Member& member : {members[0], members[1]})
    nodes[to_number(member.node)].host.cut_power();
  world.run_for(3s);
  EXPECT_THAT(get_status().problems(), testing::Contains(testing::HasSubstr("accept the loss")));
  ASSERT_TRUE(accept_loss(0).ok());
  EXPECT_THAT(map.groups[0].members, testing::ElementsAre(members[2]));
  EXPECT_EQ(map.groups[0].loss_epoch, map.groups[0].interval_epoch);
  EXPECT_EQ(map.groups[0].former_members.size(), 2);
  ASSERT_TRUE(wait_until_clean());

  for (const Member& member : map.groups[0].members) {
    ScriptedNode& node = nodes[to_number(member.node)];
    node.host.cut_power();
    node.boot_request.set_incarnation(0);
    node.start();
  }
  world.run_for(3s);
  EXPECT_THAT(accept_loss(0)->message(), testing::HasSubstr("continues empty"));
  EXPECT_TRUE(wait_until_clean());
}

class WrongIndexTest : public MembershipTest {
 protected:
  ~WrongIndexTest() override { test_hooks.weakened_rule.clear(); }

  // Accepts a copy with a wrong index. Returns whether a copy with a shorter log would be kept.
  bool keeps_older_copy(bool has_only_failed_check = false) {
    start_cluster(make_racks(5, 1), 1);
    const auto members = map.groups[0].members;
    const Version last_version{map.epoch, 20};
    nodes[to_number(members[2].node)].edit_report = [=](proto::NodeReport& report) {
      for (proto::ReplicaPosition& replica : *report.mutable_idle_replicas()) {
        set_version(replica, last_version);
        replica.set_needs_snapshot(!has_only_failed_check);
        replica.set_has_failed_check(has_only_failed_check);
      }
    };
    for (const Member& member : {members[0], members[1]})
      nodes[to_number(member.node)].host.cut_power();
    world.run_for(3s);
    EXPECT_THAT(accept_loss(0)->message(), testing::HasSubstr("has a wrong index"));
    EXPECT_FALSE(exceeds_loss(map.groups[0], {map.groups[0].interval_epoch, 21}));
    EXPECT_EQ(map.groups[0].losses.back().version, last_version);
    return exceeds_loss(map.groups[0], {last_version.epoch, 10});
  }
};

TEST_F(WrongIndexTest, AcceptingItKeepsCopiesWithOlderLogs) { EXPECT_TRUE(keeps_older_copy()); }

TEST_F(WrongIndexTest, FailedCheckCountsAsOne) { EXPECT_TRUE(keeps_older_copy(true)); }

TEST_F(WrongIndexTest, TrustingItsLogWouldEraseThem) {
  test_hooks.weakened_rule = "trust_log_of_wrong_index";
  EXPECT_FALSE(keeps_older_copy());
}

TEST_F(MembershipTest, GroupMovesAlthoughItsListOfFormerMembersIsFull) {
  start_cluster(make_racks(kMaxFormerMemberCount + 5, 1), 1);
  for (ScriptedNode& node : nodes) node.has_bodies = false;
  for (size_t move_count = 0; move_count < kMaxFormerMemberCount + 1; ++move_count) {
    const NodeId leaving = map.groups[0].members[0].node;
    nodes[to_number(leaving)].host.cut_power();
    ASSERT_TRUE(change_node(to_number(leaving), proto::NODE_MARK_OUT).ok());
    ASSERT_TRUE(wait_until([&] { return !contains_node(map.groups[0].members, leaving); }, 30s));
    EXPECT_TRUE(contains_node(map.groups[0].former_members, leaving));
  }
  EXPECT_EQ(map.groups[0].former_members.size(), kMaxFormerMemberCount);
}

TEST_F(MembershipTest, StrayWithMoreBodiesEntersAFullListOfFormerMembersAndStays) {
  start_cluster(make_racks(kMaxFormerMemberCount + 5, 1), 1);
  const NodeId holder = map.groups[0].members[0].node;
  for (uint32_t id = 0; id < nodes.size(); ++id) {
    nodes[id].has_bodies = false;
    nodes[id].edit_report = [=, this](proto::NodeReport& report) {
      for (proto::GroupReport& group : *report.mutable_groups()) {
        for (auto& replica : *group.mutable_replicas()) replica.set_missing_body_count(5);
      }
      if (map.nodes[id].in) return;
      proto::ReplicaPosition& replica = *report.add_idle_replicas();
      set_version(replica, {Epoch{1}, 1});
      replica.set_missing_body_count(NodeId{id} == holder ? 0 : 5);
    };
  }
  nodes[to_number(holder)].host.cut_power();
  for (size_t move_count = 0; move_count < kMaxFormerMemberCount + 1; ++move_count) {
    const NodeId leaving = move_count == 0 ? holder : map.groups[0].members[0].node;
    ASSERT_TRUE(change_node(to_number(leaving), proto::NODE_MARK_OUT).ok());
    ASSERT_TRUE(wait_until([&] { return !contains_node(map.groups[0].members, leaving); }, 30s));
  }
  ASSERT_FALSE(contains_node(map.groups[0].former_members, holder));

  nodes[to_number(holder)].start();
  ASSERT_TRUE(wait_until([&] { return contains_node(map.groups[0].former_members, holder); }, 30s));
  const GroupRecord record = map.groups[0];
  on_map = [&] { EXPECT_TRUE(map.groups[0].former_members == record.former_members); };
  world.run_for(1min);
  on_map = nullptr;
}

TEST_F(MembershipTest, TheLastRunningNodeOfARackLeavesOnlyByForce) {
  start_cluster(make_racks(3, 2), 20);
  nodes[3].host.cut_power();
  world.run_for(3s);
  for (const auto action : {proto::NODE_DRAIN, proto::NODE_MARK_OUT, proto::NODE_SET_WEIGHT}) {
    EXPECT_THAT(change_node(0, action).message(), testing::HasSubstr("--force"));
  }
  EXPECT_TRUE(change_node(1, proto::NODE_DRAIN).ok());
  EXPECT_TRUE(change_node(3, proto::NODE_DRAIN).ok());
}

TEST_F(MembershipTest, MovesToHungDisksDelayNoRefillAndResumeLater) {
  start_cluster(make_racks(3, 1), 96);
  for (uint32_t rack = 0; rack < 3; ++rack) {
    ScriptedNode& node = add_node(rack);
    node.is_caught_up = false;
    node.start();
  }
  world.run_for(5s);
  for (const uint32_t id : {3, 4, 5})
    nodes[id].report_template.mutable_disk()->set_sync_max_us(6'000'000);
  nodes[0].host.cut_power();
  nodes[0].boot_request.clear_cluster_id();
  nodes[0].boot_request.clear_incarnation();
  nodes[0].start();
  world.run_for(30s);
  EXPECT_EQ(map.nodes[0].incarnation, 2);
  EXPECT_EQ(get_status().groups().degraded(), 0);

  for (const uint32_t id : {3, 4, 5}) {
    nodes[id].report_template.mutable_disk()->set_sync_max_us(3000);
    nodes[id].is_caught_up = true;
  }
  world.run_for(1s);
  ASSERT_TRUE(wait_until_clean());
  for (uint32_t id = 0; id < 6; ++id) EXPECT_NEAR(count_memberships(id), 48, 2);
}

TEST_F(MembershipTest, APrimaryThatCopiesTheLogForLongHandsOverToTheNewestMember) {
  start_cluster(make_racks(3, 1), 1);
  const uint32_t lagging = to_number(map.groups[0].primary);
  const uint32_t newest = (lagging + 2) % 3;
  for (uint32_t id = 0; id < nodes.size(); ++id) {
    nodes[id].is_caught_up = false;
    nodes[id].report_template.add_idle_replicas()->set_sequence(id == lagging ? 1 : 100);
    nodes[id].edit_report = [](proto::NodeReport& report) {
      for (auto& group : *report.mutable_groups()) group.set_phase(proto::GROUP_COPYING_LOG);
    };
  }
  nodes[newest].report_template.mutable_idle_replicas(0)->set_sequence(101);
  ASSERT_TRUE(wait_until([&] { return map.groups[0].primary == NodeId{newest}; }, 5s));
  const Epoch interval_epoch = map.groups[0].interval_epoch;
  world.run_for(1min);
  EXPECT_EQ(map.groups[0].interval_epoch, interval_epoch);

  // The newest log is on a member in maintenance, and the third member's is almost as new.
  const uint32_t third = (lagging + 1) % 3;
  ASSERT_TRUE(change_node(lagging, proto::NODE_START_MAINTENANCE, 600'000).ok());
  nodes[lagging].report_template.mutable_idle_replicas(0)->set_sequence(201);
  nodes[third].report_template.mutable_idle_replicas(0)->set_sequence(200);
  EXPECT_TRUE(wait_until([&] { return map.groups[0].primary == NodeId{third}; }, 5s));
}

class SpareCapacityTest : public MembershipTest {
 protected:
  // Each replica has `replica_bytes`, and each disk 1,000 bytes.
  void fill_disks(uint64_t replica_bytes) {
    for (uint32_t id = 0; id < nodes.size(); ++id) {
      nodes[id].report_template.mutable_disk()->set_capacity_bytes(1000);
      nodes[id].report_template.mutable_disk()->set_live_bytes(replica_bytes *
                                                               count_memberships(id));
    }
    world.run_for(1s);
  }
};

TEST_F(SpareCapacityTest, OnlyTheNodesOfTheSameRackCountInThreeRacks) {
  settings.mark_out_delay = 5s;
  start_cluster(make_racks(3, 2), 100);
  fill_disks(10);
  EXPECT_THAT(change_node(1, proto::NODE_DRAIN).message(),
              testing::HasSubstr("node 4 would be 10"));
  nodes[0].host.cut_power();
  world.run_for(20s);
  EXPECT_TRUE(map.nodes[0].in);
  nodes[3].report_template.mutable_disk()->set_capacity_bytes(1300);
  nodes[2].report_template.mutable_disk()->set_capacity_bytes(520);
  world.run_for(2s);
  EXPECT_FALSE(map.nodes[0].in);
}

TEST_F(SpareCapacityTest, OtherFilesPreventAMoveOnlyIfTheDataDoesNotFit) {
  settings.mark_out_delay = 5s;
  start_cluster(make_racks(3, 2), 100);
  fill_disks(1);
  proto::DiskReport& disk = *nodes[3].report_template.mutable_disk();
  disk.set_free_bytes(40);
  nodes[0].host.cut_power();
  world.run_for(20s);
  EXPECT_TRUE(map.nodes[0].in);
  EXPECT_EQ(change_node(0, proto::NODE_DRAIN).code(), StatusCode::kNoSpace);
  disk.set_garbage_bytes(40);  // Other files still use 87% of the disk.
  world.run_for(2s);
  EXPECT_FALSE(map.nodes[0].in);
}

TEST_F(SpareCapacityTest, IndexOfTheReceivedReplicasCounts) {
  start_cluster(make_racks(3, 2), 100);
  for (ScriptedNode& node : nodes) {
    node.report_template.mutable_disk()->set_index_bytes(250);
    node.report_template.mutable_disk()->set_free_bytes(500);
  }
  fill_disks(5);
  EXPECT_EQ(change_node(0, proto::NODE_DRAIN).code(), StatusCode::kNoSpace);
}

// The disks of nodes 3 and 6 are one file system. It has room for either's half of node 0's data.
TEST_F(SpareCapacityTest, NodesOfOneFileSystemDivideItsFreeSpace) {
  start_cluster(make_racks(3, 3), 90);
  for (const uint32_t id : {3, 6}) nodes[id].report_template.mutable_disk()->set_free_bytes(290);
  fill_disks(10);
  ASSERT_GE(10 * count_memberships(0), 290);
  for (const uint32_t id : {3, 6}) {
    nodes[id].boot_request.mutable_attributes()->set_file_system_id(7);
    nodes[id].host.kill_process();
    nodes[id].start();
  }
  world.run_for(2s);
  EXPECT_EQ(change_node(0, proto::NODE_DRAIN).code(), StatusCode::kNoSpace);
}

TEST_F(SpareCapacityTest, DownReceiverIsCheckedAgainstItsLastReport) {
  settings.mark_out_delay = 5s;
  start_cluster(make_racks(3, 2), 100);
  fill_disks(10);
  nodes[0].host.cut_power();
  ASSERT_TRUE(change_node(3, proto::NODE_START_MAINTENANCE, 600'000).ok());
  for (const uint64_t capacity_bytes : {1000, 1300}) {
    nodes[3].host.cut_power();
    world.run_for(20s);
    ASSERT_FALSE(map.nodes[3].up);
    ASSERT_TRUE(map.nodes[0].in);
    nodes[3].report_template.mutable_disk()->set_capacity_bytes(capacity_bytes);
    nodes[3].start();
    world.run_for(20s);
  }
  EXPECT_FALSE(map.nodes[0].in);
}

TEST_F(SpareCapacityTest, ReceiverWithoutAReportPreventsTheMarkOut) {
  settings.mark_out_delay = 10s;
  start_cluster(make_racks(3, 2), 100);
  fill_disks(10);
  ASSERT_TRUE(change_node(3, proto::NODE_START_MAINTENANCE, 600'000).ok());
  nodes[0].host.cut_power();
  nodes[3].host.cut_power();
  world.run_for(3s);
  monitor_hosts[*find_leader()]->cut_power();
  world.run_for(40s);
  EXPECT_TRUE(map.nodes[0].in);
  EXPECT_THAT(change_node(0, proto::NODE_DRAIN).message(),
              testing::HasSubstr("node 3 would receive replicas, and has not reported"));
}

TEST_F(SpareCapacityTest, ASecondDrainCountsTheUnfinishedMovesOfTheFirst) {
  start_cluster(make_racks(10, 1), 200);
  fill_disks(12);
  proto::AdminRequest request;
  request.set_set_recovery_paused(true);
  ASSERT_TRUE(run_command(request).ok());
  EXPECT_TRUE(change_node(0, proto::NODE_DRAIN).ok());
  EXPECT_EQ(change_node(1, proto::NODE_DRAIN).code(), StatusCode::kNoSpace);
}

TEST_F(SpareCapacityTest, ALeavingNodeCountsWithItsWeight) {
  start_cluster(make_racks(10, 1), 200);
  ASSERT_TRUE(change_node(0, proto::NODE_SET_WEIGHT, 3).ok());
  ASSERT_TRUE(wait_until_clean());
  fill_disks(14);
  nodes[0].report_template.mutable_disk()->set_capacity_bytes(3000);
  world.run_for(1s);
  ASSERT_EQ(change_node(0, proto::NODE_DRAIN).code(), StatusCode::kNoSpace);
  EXPECT_TRUE(change_node(1, proto::NODE_DRAIN).ok());
}

}  // namespace
}  // namespace picket::test
