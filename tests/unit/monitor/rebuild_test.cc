// S17 for `picket monitor rebuild`.
#include <gtest/gtest-spi.h>

#include "base/feature_version.h"
#include "base/test_hooks.h"
#include "map/losses.h"
#include "map/members.h"
#include "rebuild_fixture.h"

namespace picket::test {
namespace {

using testing::Contains;
using testing::HasSubstr;

TEST_F(RebuildTest, RebuildsLostMonitorsFromRunningNodesWithoutRepeatingAnEpoch) {
  ASSERT_TRUE(put_access_key("first").ok());
  const std::string backup = get_backup();
  EXPECT_THAT(rebuild(backup).message(), HasSubstr("already have a map"));
  ASSERT_TRUE(create_bucket("photos").ok());
  ASSERT_TRUE(change_node(0, proto::NODE_DRAIN).ok());
  ASSERT_TRUE(wait_until_clean());
  world.run_for(5s);
  const ClusterMap before = map;

  nodes[5].host.cut_power();
  replace_monitors();
  EXPECT_THAT(get_status().problems(), Contains(HasSubstr("rebuild the monitors")));
  EXPECT_EQ(rebuild(backup.substr(1)).code(), StatusCode::kCorruption);
  EXPECT_THAT(rebuild(backup).message(), HasSubstr("have not supplied their state yet (5)"));
  nodes[5].start();
  world.run_for(1s);
  ASSERT_TRUE(rebuild(backup).ok());
  ASSERT_TRUE(wait_until_clean());
  EXPECT_GT(nodes[5].boot->boot_id(), to_number(before.epoch) + (uint64_t{1} << 31));
  EXPECT_EQ(nodes[5].boot->incarnation(), 1);
  EXPECT_EQ(map.cluster_id, before.cluster_id);
  EXPECT_EQ(map.feature_version, before.feature_version);
  EXPECT_EQ(map.bucket_ids, before.bucket_ids);
  EXPECT_EQ(count_memberships(0), 0);
  EXPECT_EQ(list_access_keys()->access_keys_size(), 1);
}

TEST_F(RebuildTest, TheFirstSplitWaitsForOldClientsThatTheLostMonitorsMayHaveHeard) {
  const std::string backup = get_backup();
  replace_monitors();
  ASSERT_TRUE(rebuild(backup).ok());
  proto::AdminRequest request;
  request.mutable_split_groups();
  EXPECT_THAT(run_command(request).status().message(), HasSubstr("monitors were rebuilt"));
  for (const auto& [id, host] : monitor_hosts) host->wall_clock_offset += 25h;
  EXPECT_TRUE(run_command(request).ok());
}

TEST_F(RebuildTest, ARebuildFromAnOldBackupFollowsTheNewestLogsOfRestartedNodes) {
  const std::string backup = get_backup();
  ASSERT_TRUE(change_node(0, proto::NODE_DRAIN).ok());
  ASSERT_TRUE(wait_until_clean());
  const ClusterMap before = lose_power_and_monitors();
  start_nodes(0, 6);
  EXPECT_EQ(rebuild("").code(), StatusCode::kConditionFailed);
  ASSERT_TRUE(rebuild(backup).ok());
  expect_members_of(before);
  EXPECT_TRUE(wait_until_clean());
}

TEST_F(RebuildTest, WaitsForNodesThatTheBackupLacks) {
  const std::string backup = grow_after_backup();
  EXPECT_THAT(rebuild(backup).message(), HasSubstr("may have a newer copy on a node that was"));
  start_nodes(6, 8);
  EXPECT_EQ(rebuild(backup).code(), StatusCode::kConditionFailed);
  start_nodes(8, 9);
  ASSERT_TRUE(rebuild(backup).ok());
  expect_members_of(lost_map);
}

// Every group has three copies on the nodes of the backup, so only a disk's peers show the move.
TEST_F(RebuildTest, WaitsForANodeThatOnlyADiskNames) {
  const std::string backup = get_backup();
  lose_power_and_monitors();
  nodes[0].boot_request.add_peers(7);
  start_nodes(0, 6);
  EXPECT_THAT(rebuild(backup).message(), HasSubstr("have not supplied their state yet (7)"));
  test_hooks.weakened_rule = "rebuild_without_named_peers";
  EXPECT_TRUE(rebuild(backup).ok());
}

// One copy of group 0 is in a later interval than the other two.
class LoneNewestCopyTest : public RebuildTest {
 protected:
  void SetUp() override {
    RebuildTest::SetUp();
    backup = get_backup();
    lose_power_and_monitors();
    for (ScriptedNode& node : nodes) node.boot_request.set_node_bitmap("\x3f");
    ScriptedNode& node = nodes[to_number(map.groups[0].primary)];
    node.boot_request.mutable_replicas(0)->set_epoch(to_number(map.epoch) + 1);
  }

  std::string backup;
};

TEST_F(LoneNewestCopyTest, NeedsNoForceIfEveryNodeThatADiskKnowsHasCalled) {
  start_nodes(0, 6);
  EXPECT_TRUE(rebuild(backup).ok());
}

TEST_F(LoneNewestCopyTest, WaitsIfADiskKnowsANodeThatHasNotCalled) {
  nodes[5].boot_request.set_node_bitmap("\x3f\x02");
  start_nodes(0, 6);
  EXPECT_THAT(rebuild(backup).message(), HasSubstr("1 groups may have a newer copy"));
  test_hooks.weakened_rule = "rebuild_ignores_stored_nodes";
  EXPECT_TRUE(rebuild(backup).ok());
}

// Such a disk may have known a node that has not called.
TEST_F(LoneNewestCopyTest, KnownIssueNeedsNoForceIfADiskHasStoredNoNodes) {
  nodes[5].boot_request.clear_node_bitmap();
  start_nodes(0, 6);
  const Status status = rebuild(backup);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(status.ok()) << status.message(), "may have a newer copy");
}

TEST_F(RebuildTest, AnEmptyLogIsNoCopy) {
  const std::string backup = get_backup();
  lose_power_and_monitors();
  nodes[0].boot_request.mutable_replicas(0)->clear_epoch();
  start_nodes(0, 6);
  EXPECT_THAT(rebuild(backup).message(), HasSubstr("1 groups may have a newer copy"));
}

TEST_F(RebuildTest, WithoutCountingCopiesItOmitsNodesThatTheBackupLacks) {
  test_hooks.weakened_rule = "rebuild_without_every_copy";
  const std::string backup = grow_after_backup();
  admin = &add_client(true);
  EXPECT_TRUE(rebuild(backup).ok());
}

class StoredBucketTest : public RebuildTest {
 protected:
  // "deleted" is deleted before the backup, and "photos" is deleted and created again after it,
  // `recreation_count` times. Node 0 has records of all these buckets. Returns the backup.
  std::string lose_monitors_after_bucket_changes(int recreation_count = 1) {
    for (const char* name : {"deleted", "photos"}) {
      EXPECT_TRUE(create_bucket(name).ok());
      nodes[0].boot_request.add_bucket_ids(to_number(map.bucket_ids.at(name)));
    }
    EXPECT_TRUE(remove_bucket(mark_bucket("deleted")).ok());
    const std::string backup = get_backup();
    for (int index = 0; index < recreation_count; ++index) {
      EXPECT_TRUE(remove_bucket(mark_bucket("photos")).ok());
      EXPECT_TRUE(create_bucket("photos").ok());
      newest_id = map.bucket_ids.at("photos");
      nodes[0].boot_request.add_bucket_ids(to_number(newest_id));
    }
    lose_power_and_monitors();
    admin = &add_client(true);
    return backup;
  }

  BucketId newest_id{};
};

TEST_F(StoredBucketTest, IsRecoveredAndGetsItsNameBack) {
  const std::string backup = lose_monitors_after_bucket_changes();
  nodes[0].boot_request.set_is_listing_buckets(true);
  start_nodes(0, 6);
  EXPECT_THAT(rebuild(backup).message(), HasSubstr("have not supplied their state yet (0)"));
  nodes[0].boot_request.set_is_listing_buckets(false);
  world.run_for(1s);
  ASSERT_TRUE(rebuild(backup).ok());
  EXPECT_EQ(map.buckets.size(), 2);
  EXPECT_THAT(get_status().problems(), Contains(HasSubstr("1 buckets were found")));

  EXPECT_EQ(restore_bucket_name("deleted").code(), StatusCode::kNotFound);
  // The deleted bucket must not answer for its successor.
  ASSERT_FALSE(map.bucket_ids.contains("photos"));
  const std::string replaced_name = map.buckets.begin()->second.name;
  EXPECT_EQ(create_bucket("photos").code(), StatusCode::kUnavailable);
  ASSERT_TRUE(restore_bucket_name("photos").ok());
  EXPECT_EQ(restore_bucket_name("photos").code(), StatusCode::kNotFound);
  ASSERT_TRUE(remove_bucket(mark_bucket(replaced_name)).ok());
  EXPECT_THAT(map.bucket_ids, testing::ElementsAre(testing::Pair("photos", newest_id)));
  ASSERT_TRUE(create_bucket("later").ok());
  EXPECT_GT(map.bucket_ids.at("later"), newest_id);
}

TEST_F(StoredBucketTest, OnlyTheNewestOfTwoGetsTheNameAndTheOtherNeedsNone) {
  const std::string backup = lose_monitors_after_bucket_changes(2);
  start_nodes(0, 6);
  ASSERT_TRUE(rebuild(backup).ok());
  ASSERT_TRUE(restore_bucket_name("photos").ok());
  EXPECT_THAT(get_status().problems(), testing::Not(Contains(HasSubstr("restore-bucket"))));
  EXPECT_EQ(restore_bucket_name("photos").code(), StatusCode::kNotFound);
  EXPECT_EQ(map.bucket_ids.at("photos"), newest_id);
  EXPECT_EQ(map.buckets.size(), 3);
}

TEST_F(StoredBucketTest, HasVersioningIfTheBackupMayPredateIt) {
  for (const char* name : {"enabled", "suspended", "unversioned"}) {
    ASSERT_TRUE(create_bucket(name).ok());
  }
  proto::AdminRequest request;
  request.mutable_set_versioning()->set_name("suspended");
  request.mutable_set_versioning()->set_versioning(proto::VERSIONING_SUSPENDED);
  ASSERT_TRUE(run_command(request).ok());
  const std::string backup = get_backup();
  nodes[0].boot_request.add_versioned_bucket_ids(to_number(map.bucket_ids.at("enabled")));
  lose_power_and_monitors();
  admin = &add_client(true);
  start_nodes(0, 6);
  ASSERT_TRUE(rebuild(backup).ok());
  const auto get_versioning = [&](const char* name) {
    return map.buckets.at(map.bucket_ids.at(name)).versioning;
  };
  EXPECT_EQ(get_versioning("enabled"), Versioning::kEnabled);
  EXPECT_EQ(get_versioning("suspended"), Versioning::kEnabled);
  EXPECT_EQ(get_versioning("unversioned"), Versioning::kOff);
}

TEST_F(StoredBucketTest, IsHiddenIfOnlyTheBackupCounts) {
  test_hooks.weakened_rule = "rebuild_without_stored_buckets";
  const std::string backup = lose_monitors_after_bucket_changes();
  start_nodes(0, 6);
  ASSERT_TRUE(rebuild(backup).ok());
  EXPECT_FALSE(map.buckets.contains(newest_id));
}

class KeptCopyTest : public RebuildTest {
 protected:
  // After the backup, group 0 goes on without a copy that a fourth node keeps.
  bool is_copy_kept_after_rebuild() {
    const std::string backup = get_backup();
    const Version kept_version{map.epoch, 7};
    const GroupRecord record = lose_power_and_monitors().groups[0];
    const Version newest_version{Epoch{to_number(map.epoch) + 5}, 3};
    for (const Member& member : record.members) {
      set_version(*nodes[to_number(member.node)].boot_request.mutable_replicas(0), newest_version);
    }
    ScriptedNode& keeper = *std::ranges::find_if(nodes, [&](const ScriptedNode& node) {
      return !contains_node(record.members, NodeId{node.boot_request.node()});
    });
    set_version(*keeper.boot_request.add_replicas(), kept_version);
    start_nodes(0, 6);
    admin = &add_client(true);
    EXPECT_TRUE(rebuild(backup).ok());
    EXPECT_FALSE(exceeds_loss(map.groups[0], {newest_version.epoch, 2}));
    return exceeds_loss(map.groups[0], kept_version);
  }
};

TEST_F(KeptCopyTest, StaysKeptAlthoughTheBackupPredatesItsLoss) {
  EXPECT_TRUE(is_copy_kept_after_rebuild());
}

TEST_F(KeptCopyTest, IsKeptOnADiskThatReturnsAfterTheRebuildAndADiscard) {
  const Version late_version{Epoch{to_number(map.epoch) - 1}, 9};
  const Version kept_version{map.epoch, 7};
  ASSERT_TRUE(is_copy_kept_after_rebuild());
  ASSERT_TRUE(wait_until_clean());
  proto::ReplicaPosition& copy = *nodes[0].report_template.add_idle_replicas();
  set_version(copy, kept_version);
  copy.set_is_kept(true);
  world.run_for(2s);
  proto::AdminRequest request;
  request.mutable_discard_copies()->set_all(true);
  ASSERT_TRUE(run_command(request).ok());
  EXPECT_FALSE(exceeds_loss(map.groups[0], kept_version));
  EXPECT_TRUE(exceeds_loss(map.groups[0], late_version));
}

TEST_F(KeptCopyTest, ItsMemberLosesThePrimaryRoleAndSucceedsNoFailedPrimary) {
  const NodeId keeper = map.groups[0].primary;
  ScriptedNode& node = nodes[to_number(keeper)];
  node.is_caught_up = false;
  node.report_template.add_idle_replicas()->set_is_kept(true);
  node.edit_report = [](proto::NodeReport& report) {
    for (proto::GroupReport& group : *report.mutable_groups()) {
      if (group.group() == 0) group.set_phase(proto::GROUP_COPYING_LOG);
    }
  };
  ASSERT_TRUE(wait_until([&] { return map.groups[0].primary != keeper; }, 5s));
  on_map = [&] { EXPECT_NE(map.groups[0].primary, keeper); };
  for (ScriptedNode& other : nodes) other.is_caught_up = false;
  world.run_for(5s);
  const NodeId successor = map.groups[0].primary;
  nodes[to_number(successor)].host.cut_power();
  EXPECT_TRUE(wait_until([&] { return map.groups[0].primary != successor; }, 5s));
  on_map = {};
}

TEST_F(KeptCopyTest, EntriesBeforeItsLastMayBeLostToo) {
  const Version first_version{map.epoch, 1};
  EXPECT_FALSE(may_have_unrecorded_loss(map.groups[0], first_version));
  ASSERT_TRUE(is_copy_kept_after_rebuild());
  EXPECT_TRUE(may_have_unrecorded_loss(map.groups[0], first_version));
  EXPECT_FALSE(may_have_unrecorded_loss(map.groups[0], {map.epoch, 1}));
}

TEST_F(KeptCopyTest, IsReportedAndBlocksTheRemovalOfItsNodeUntilItIsDiscarded) {
  const Version kept_version{map.epoch, 7};
  ASSERT_TRUE(is_copy_kept_after_rebuild());
  ASSERT_TRUE(wait_until_clean());
  ASSERT_TRUE(change_node(0, proto::NODE_DRAIN).ok());
  ASSERT_TRUE(wait_until_clean());
  proto::ReplicaPosition& copy = *nodes[0].report_template.add_idle_replicas();
  set_version(copy, kept_version);
  copy.set_is_kept(true);
  world.run_for(2s);
  nodes[0].host.kill_process();
  monitor_hosts[*find_leader()]->kill_process();
  ASSERT_TRUE(wait_until([&] { return !map.nodes[0].up; }, 30s));
  EXPECT_THAT(get_status().problems(), Contains(HasSubstr("1 kept copies")));
  ASSERT_THAT(change_node(0, proto::NODE_REMOVE).message(), HasSubstr("holds 1 kept copies"));
  proto::AdminRequest request;
  request.mutable_discard_copies()->set_all(true);
  ASSERT_TRUE(run_command(request).ok());
  EXPECT_TRUE(change_node(0, proto::NODE_REMOVE).ok());
}

TEST_F(KeptCopyTest, IsErasedIfOnlyTheBackupsLossesCount) {
  test_hooks.weakened_rule = "rebuild_forgets_kept_copies";
  EXPECT_FALSE(is_copy_kept_after_rebuild());
}

class ForcedRebuildTest : public RebuildTest {
 protected:
  // Forces a rebuild without nodes 6 to 8. Returns for how many groups a copy on one of those would
  // be kept if it had one more entry than any copy that was found.
  size_t count_protected_groups() {
    const Epoch backup_epoch = map.epoch;
    const std::string backup = grow_after_backup();
    admin = &add_client(true);
    EXPECT_TRUE(rebuild(backup, true).ok());
    size_t count = 0;
    for (size_t group = 0; group < map.groups.size(); ++group) {
      const GroupRecord& record = map.groups[group];
      const GroupRecord& lost_record = lost_map.groups[group];
      const bool has_copy = std::ranges::any_of(
          lost_record.members, [](Member member) { return member.node < NodeId{6}; });
      EXPECT_FALSE(has_copy && exceeds_loss(record, {lost_record.interval_epoch, 0}));
      // Only a group with a log that is newer than the backup can have had a forgotten loss.
      EXPECT_EQ(exceeds_loss(record, {Epoch{1}, 1}),
                has_copy && lost_record.interval_epoch > backup_epoch);
      count += exceeds_loss(record, {lost_map.epoch, 1}) ? 1 : 0;
    }
    return count;
  }
};

TEST_F(ForcedRebuildTest, MarksEveryGroupSoThatANewerCopyIsKept) {
  EXPECT_EQ(count_protected_groups(), 20);
}

TEST_F(ForcedRebuildTest, BlocksEachGroupThatHasFewerThanTwoCopies) {
  count_protected_groups();
  world.run_for(5s);
  const size_t expected_count = std::ranges::count_if(lost_map.groups, [](const auto& record) {
    return std::ranges::count_if(record.members,
                                 [](Member member) { return member.node < NodeId{6}; }) < 2;
  });
  ASSERT_GT(expected_count, 0);
  EXPECT_EQ(get_status().groups().blocked(), expected_count);
}

TEST_F(ForcedRebuildTest, AcceptsNoLossUntilALateNodeHasListedItsCopies) {
  count_protected_groups();
  proto::AdminRequest request;
  request.mutable_preview_loss()->set_all(true);
  ASSERT_TRUE(wait_until([&] { return run_command(request).ok(); }, 20s));
  nodes[6].edit_report = [](proto::NodeReport& report) { report.set_has_groups(false); };
  start_nodes(6, 7);
  EXPECT_THAT(run_command(request).status().message(),
              HasSubstr("node 6 may hold the newest copy"));
  nodes[6].edit_report = {};
  world.run_for(1s);
  EXPECT_TRUE(run_command(request).ok());
}

TEST_F(ForcedRebuildTest, WithEmptyMembersEveryGroupServes) {
  test_hooks.weakened_rule = "rebuild_with_empty_members";
  count_protected_groups();
  EXPECT_TRUE(wait_until_clean());
}

TEST_F(ForcedRebuildTest, WithoutTheMarkANewerCopyIsErased) {
  test_hooks.weakened_rule = "rebuild_without_loss_record";
  EXPECT_EQ(count_protected_groups(), 0);
}

TEST_F(RebuildTest, KeepsARaisedFeatureVersion) {
  settings.max_feature_version = kMinFeatureVersion;
  world.run_for(1s);
  replace_monitors();
  ASSERT_TRUE(rebuild("").ok());
  EXPECT_EQ(map.feature_version, kFeatureVersion);
}

TEST_F(RebuildTest, WaitsForANodeThatWasDownInTheBackup) {
  const std::string backup = miss_node_that_was_down();
  EXPECT_THAT(rebuild(backup).message(), HasSubstr("have not supplied their state yet (0)"));
  test_hooks.weakened_rule = "rebuild_without_down_nodes";
  EXPECT_TRUE(rebuild(backup).ok());
}

TEST_F(RebuildTest, RunningNodesShowThatADownNodeHoldsNothingNewer) {
  nodes[0].host.cut_power();
  world.run_for(5s);
  replace_monitors();
  EXPECT_TRUE(rebuild("").ok());
}

TEST_F(RebuildTest, NeverRepeatsABucketIdThatTheBackupLacks) {
  const std::string backup = get_backup();
  std::set<BucketId> ids;
  for (int round = 0; round < 3; ++round) {
    for (int index = 0; index < 10; ++index) {
      const std::string name = "bucket-" + std::to_string(index);
      ASSERT_TRUE(create_bucket(name).ok());
      EXPECT_TRUE(ids.insert(admin->monitors->get_map().bucket_ids.at(name)).second);
    }
    lose_power_and_monitors();
    start_nodes(0, 6);
    ASSERT_TRUE(rebuild(backup).ok());
    ASSERT_TRUE(wait_until_clean());
  }
}

class SuspensionTest : public RebuildTest {
 protected:
  void SetUp() override {
    RebuildTest::SetUp();
    ASSERT_TRUE(put_access_key("kept").ok());
    ASSERT_TRUE(put_access_key("revoked").ok());
    ASSERT_TRUE(create_bucket("photos").ok());
    proto::AdminRequest request;
    for (const auto state : {proto::IMPORT_STARTED, proto::IMPORT_FINISHED}) {
      request.set_advance_document_import(state);
      ASSERT_TRUE(wait_until([&] { return run_command(request).ok(); }, 60s));
    }
    put_lifecycle_rules("rules");
    backup = get_backup();
    world.run_for(1s);
  }

  void put_lifecycle_rules(const std::string& text) {
    proto::AdminRequest request;
    request.mutable_change_document()->set_known_epoch(to_number(map.epoch));
    proto::BucketDocument& document = *request.mutable_change_document()->mutable_document();
    document.set_bucket_id(to_number(map.bucket_ids.at("photos")));
    document.set_kind(proto::DOCUMENT_LIFECYCLE);
    document.set_text(text);
    ASSERT_TRUE(run_command(request).ok());
  }

  void revoke_key() {
    proto::AdminRequest request;
    request.mutable_revoke_access_key()->set_id("revoked");
    ASSERT_TRUE(run_command(request).ok());
  }

  proto::AdminResult query_as_gateway() {
    proto::AdminRequest request;
    request.mutable_list_access_keys()->set_includes_documents(true);
    return *run_command(request);
  }

  void rebuild_and_expect_suspension(bool is_expected) {
    ASSERT_TRUE(rebuild(backup).ok());
    const proto::AdminResult result = query_as_gateway();
    EXPECT_EQ(result.access_keys_size(), is_expected ? 0 : 2);
    ASSERT_EQ(result.documents().documents_size(), 1);
    EXPECT_EQ(result.documents().documents(0).is_suspended(), is_expected);
  }

  void register_gateway_with_every_map() {
    const uint32_t leader = *find_leader();
    monitor_hosts[leader]->get_process()->defer([this, leader] {
      proto::Envelope envelope;
      proto::ServerReport& report = *envelope.mutable_monitor()->mutable_ping()->mutable_server();
      report.set_kind(proto::ServerReport::KIND_GATEWAY);
      report.set_min_map_epoch(UINT64_MAX);
      monitors[leader]->on_message({.role = Role::kClient, .is_gateway = true}, envelope, {});
    });
  }

  // Starts `witness` once the other nodes are cut off, and loses it with the monitors.
  void lose_only_witness_of_revocation(ScriptedNode& witness) {
    register_gateway_with_every_map();
    for (ScriptedNode& node : nodes) {
      if (&node != &witness) world.get_network().isolate(node.host);
    }
    witness.start();
    world.run_for(20s);
    proto::AdminRequest request;
    request.mutable_revoke_access_key()->set_id("revoked");
    revocation_status = run_command(request).status();
    witness.host.cut_power();
    replace_monitors();
    world.get_network().heal();
    world.run_for(10s);
  }

  Status revocation_status;
  std::string backup;
};

TEST_F(SuspensionTest, NothingIsSuspendedIfEveryNodeConfirmsTheBackup) {
  replace_monitors();
  rebuild_and_expect_suspension(false);
}

TEST_F(SuspensionTest, KeysOfAnOutdatedBackupWaitForConfirmation) {
  revoke_key();
  world.run_for(1s);
  replace_monitors();
  rebuild_and_expect_suspension(true);
  const auto names_command = Contains(HasSubstr("`picket access-key confirm ID...`"));
  EXPECT_THAT(get_status().problems(), names_command);
  EXPECT_EQ(list_access_keys()->access_keys_size(), 2);

  proto::AdminRequest request;
  request.mutable_confirm_access_keys();  // As release 0.5.0 sends it.
  EXPECT_EQ(run_command(request).status().code(), StatusCode::kInvalidArgument);
  request.mutable_confirm_named_keys()->add_ids("kept");
  request.mutable_confirm_named_keys()->add_ids("unknown");
  EXPECT_EQ(run_command(request).status().code(), StatusCode::kNotFound);
  EXPECT_EQ(query_as_gateway().access_keys_size(), 0);
  request.mutable_confirm_named_keys()->mutable_ids()->RemoveLast();
  EXPECT_EQ(run_command(request, &add_client(false)).status().code(),
            StatusCode::kPermissionDenied);
  ASSERT_TRUE(run_command(request).ok());
  EXPECT_THAT(query_as_gateway().access_keys(),
              testing::ElementsAre(testing::Property(&proto::AccessKey::id, "kept")));
  EXPECT_THAT(get_status().problems(), names_command);
  revoke_key();
  EXPECT_THAT(get_status().problems(), testing::Not(names_command));
}

TEST_F(SuspensionTest, ANodeThatWasPartitionedConfirmsNothing) {
  world.get_network().isolate(nodes[5].host);
  world.run_for(5s);
  put_lifecycle_rules("");
  for (uint32_t id = 0; id < 5; ++id) nodes[id].host.cut_power();
  store_replicas_on_disks();
  replace_monitors();
  world.get_network().heal();
  start_nodes(0, 5);
  world.run_for(10s);
  rebuild_and_expect_suspension(true);
}

TEST_F(SuspensionTest, ANodeThatTheMapShowsAsDownMayKnowOfARevocation) {
  nodes[5].host.cut_power();
  world.run_for(5s);
  lose_only_witness_of_revocation(nodes[5]);
  ASSERT_TRUE(revocation_status.ok());
  rebuild_and_expect_suspension(true);
}

TEST_F(SuspensionTest, ANodeThatTheOtherNodesMapsLackConfirmsNoRevocation) {
  lose_only_witness_of_revocation(add_node(0));
  EXPECT_EQ(revocation_status.code(), StatusCode::kOutcomeUnknown);
  rebuild_and_expect_suspension(false);
}

// Its cluster was created at the feature version of release 0.2.0, and has imported no documents.
class PendingImportTest : public RebuildTest {
 protected:
  void SetUp() override {
    monitor_addresses.resize(1);
    test_hooks.weakened_rule = "import_in_new_cluster";
    RebuildTest::SetUp();
    test_hooks.weakened_rule.clear();
    store_state_of_feature_version(2);
    start_monitor(0);
    ASSERT_TRUE(wait_until([&] { return map.feature_version == kFeatureVersion; }, 60s));
    world.run_for(1s);
  }
};

TEST_F(PendingImportTest, RebuildFromAnUploadedBackupSkipsNoImport) {
  proto::AdminRequest request;
  request.mutable_upload_backup()->set_transfer_id(1);
  request.mutable_upload_backup()->set_data(get_backup());
  replace_monitors();
  ASSERT_TRUE(run_command(request).ok());
  request.mutable_rebuild()->set_transfer_id(1);
  ASSERT_TRUE(run_command(request).ok());
  request.mutable_list_access_keys()->set_includes_documents(true);
  EXPECT_FALSE(run_command(request)->has_documents());
}

TEST_F(RebuildTest, PagesOfABackupAreOfOneStateAndOneLeader) {
  const std::string expected = get_backup();
  proto::AdminRequest request;
  request.mutable_get_backup()->set_transfer_id(1);
  EXPECT_EQ(run_command(request)->backup_size(), expected.size());
  ASSERT_TRUE(put_access_key("later").ok());
  request.mutable_get_backup()->set_offset(10);
  EXPECT_EQ(run_command(request)->backup(), expected.substr(10));
  request.mutable_get_backup()->set_offset(UINT64_MAX);
  EXPECT_EQ(run_command(request).status().code(), StatusCode::kInvalidArgument);
  monitor_hosts[*find_leader()]->kill_process();
  EXPECT_EQ(run_command(request).status().code(), StatusCode::kNotFound);
}

TEST_F(RebuildTest, AnUploadIgnoresRepeatedPages) {
  const std::string backup = get_backup();
  replace_monitors();
  proto::AdminRequest rebuild_request;
  rebuild_request.mutable_rebuild()->set_transfer_id(1);
  EXPECT_EQ(run_command(rebuild_request).status().code(), StatusCode::kNotFound);
  proto::AdminRequest request;
  request.mutable_upload_backup()->set_transfer_id(1);
  for (const size_t offset : {0, 0, 10, 0, 10}) {
    request.mutable_upload_backup()->set_offset(offset);
    request.mutable_upload_backup()->set_data(
        backup.substr(offset, offset == 0 ? 10 : backup.size()));
    ASSERT_TRUE(run_command(request).ok());
  }
  EXPECT_TRUE(run_command(rebuild_request).ok());
}

TEST_F(RebuildTest, KeepsHostsAndWeightsWithoutABackup) {
  ASSERT_TRUE(change_node(0, proto::NODE_SET_WEIGHT, 0).ok());
  ASSERT_TRUE(change_node(1, proto::NODE_SET_WEIGHT, 0.5).ok());
  nodes[1].host.cut_power();
  world.run_for(10s);
  replace_monitors();
  ASSERT_TRUE(rebuild("").ok());
  EXPECT_EQ(get_status().nodes(2).host(), nodes[2].boot_request.host());
  nodes[0].host.kill_process();
  nodes[2].host.kill_process();
  nodes[2].boot_request.set_weight(2);
  start_nodes(0, 3);
  ASSERT_TRUE(wait_until_clean());
  EXPECT_EQ(map.nodes[0].weight, 0);
  EXPECT_EQ(map.nodes[1].weight, 0.5);
  EXPECT_EQ(map.nodes[2].weight, 2);
}

TEST_F(RebuildTest, ANewLeaderCollectsTheNodesContactsBeforeAForcedRebuild) {
  const std::string backup = get_backup();
  ASSERT_TRUE(create_bucket("photos").ok());
  world.run_for(1s);
  nodes[0].host.cut_power();
  replace_monitors();
  for (size_t id = 1; id < nodes.size(); ++id) nodes[id].host.get_process()->pause();
  monitor_hosts.at(*find_leader())->kill_process();
  ASSERT_EQ(rebuild(backup, /*force=*/true).code(), StatusCode::kUnavailable);
  for (size_t id = 1; id < nodes.size(); ++id) nodes[id].host.get_process()->resume();
  world.run_for(7s);
  ASSERT_TRUE(rebuild(backup, /*force=*/true).ok());
  EXPECT_TRUE(monitors.at(*find_leader())->get_map().bucket_ids.contains("photos"));
}

TEST_F(RebuildTest, ALeaderThatHearsFewerNodesThanAFollowerRefusesAForcedRebuild) {
  const std::string backup = get_backup();
  test_hooks.weakened_rule = "no_forwarding_to_leader";
  replace_monitors_with_unreachable_leader();
  EXPECT_EQ(rebuild(backup, /*force=*/true).code(), StatusCode::kUnavailable);
}

TEST_F(RebuildTest, GetsTheMapOfTheNodesThroughAFollower) {
  const std::string backup = get_backup();
  ASSERT_TRUE(create_bucket("photos").ok());
  world.run_for(1s);
  replace_monitors_with_unreachable_leader();
  ASSERT_TRUE(rebuild(backup).ok());
  EXPECT_TRUE(monitors.at(*find_leader())->get_map().bucket_ids.contains("photos"));
}

TEST_F(RebuildTest, WaitsForTheNodesMapInsteadOfSuspendingTheKeysOfACurrentBackup) {
  ASSERT_TRUE(put_access_key("first").ok());
  const std::string backup = get_backup();
  world.run_for(1s);
  drop_maps_of_nodes();
  replace_monitors();
  // `picket monitor rebuild` repeats the command after this code.
  ASSERT_EQ(rebuild(backup).code(), StatusCode::kConditionFailed);
  world.get_network().set_filter({});
  world.run_for(1s);
  ASSERT_TRUE(rebuild(backup).ok());
  EXPECT_FALSE(list_access_keys()->access_keys(0).is_suspended());
}

TEST_F(RebuildTest, AForcedRebuildWaitsForTheMapOfAReportingNode) {
  const std::string backup = get_backup();
  ASSERT_TRUE(create_bucket("photos").ok());
  world.run_for(1s);
  drop_maps_of_nodes();
  replace_monitors();
  ASSERT_EQ(rebuild(backup, /*force=*/true).code(), StatusCode::kUnavailable);
  for (ScriptedNode& node : nodes) node.host.cut_power();
  world.run_for(7s);
  EXPECT_TRUE(rebuild(backup, /*force=*/true).ok());
}

TEST_F(RebuildTest, AFullNodeIsMarkedInOnceItHasSpace) {
  settings.mark_out_delay = 2s;
  const std::string backup = get_backup();
  for (ScriptedNode& node : nodes) node.report_template.mutable_disk()->set_capacity_bytes(1 << 30);
  nodes[0].report_template.set_lacks_space_for_bodies(true);
  nodes[0].edit_report = [](proto::NodeReport& report) { report.set_missing_body_count(1); };
  ASSERT_TRUE(wait_until([&] { return !map.nodes[0].in; }, 30s));
  world.run_for(1s);
  replace_monitors();
  ASSERT_TRUE(rebuild(backup).ok());
  EXPECT_FALSE(wait_until([&] { return map.nodes[0].in; }, 30s));
  nodes[0].edit_report = {};
  EXPECT_TRUE(wait_until([&] { return map.nodes[0].in; }, 30s));
}

TEST_F(RebuildTest, ASlowNodeIsMarkedInOnceItsDiskRecoversUnlessAnOperatorMarkedItOut) {
  settings.slow_disk_drain_delay = 20s;
  settings.flap_backoff = 250ms;
  const auto set_sync_time = [&](uint32_t sync_time_us) {
    for (const size_t node : {0, 1}) {
      nodes[node].report_template.mutable_disk()->set_sync_count(100);
      nodes[node].report_template.mutable_disk()->set_sync_max_us(sync_time_us);
    }
  };
  const std::string early_backup = get_backup();
  set_sync_time(300'000);
  ASSERT_TRUE(wait_until([&] { return !map.nodes[0].in && !map.nodes[1].in; }, 2min));
  const std::string late_backup = get_backup();
  ASSERT_TRUE(change_node(1, proto::NODE_MARK_OUT).ok());
  for (const std::string& backup : {early_backup, late_backup}) {
    world.run_for(1s);
    replace_monitors();
    ASSERT_TRUE(rebuild(backup).ok());
    EXPECT_FALSE(wait_until([&] { return map.nodes[0].in; }, 1min));
    set_sync_time(0);
    EXPECT_TRUE(wait_until([&] { return map.nodes[0].in; }, 2min));
    EXPECT_FALSE(wait_until([&] { return map.nodes[1].in; }, 1min));
    set_sync_time(300'000);
    ASSERT_TRUE(wait_until([&] { return !map.nodes[0].in; }, 2min));
  }
}

TEST_F(RebuildTest, ASlowNodeThatIsOutForBeingDownIsMarkedInOnItsReturn) {
  settings.mark_out_delay = 2s;
  nodes[0].report_template.mutable_disk()->set_sync_count(100);
  nodes[0].report_template.mutable_disk()->set_sync_max_us(300'000);
  ASSERT_TRUE(wait_until([&] { return map.nodes[0].slow; }, 1min));
  nodes[0].host.cut_power();
  ASSERT_TRUE(wait_until([&] { return !map.nodes[0].in; }, 20s));
  ASSERT_TRUE(wait_until_clean());
  ASSERT_TRUE(map.nodes[0].slow);
  const std::string backup = get_backup();
  replace_monitors();
  ASSERT_TRUE(rebuild(backup).ok());
  start_nodes(0, 1);
  EXPECT_TRUE(map.nodes[0].in);
}

TEST_F(RebuildTest, AReturningNodeIsMarkedInUnlessAnOperatorMarkedItOut) {
  settings.mark_out_delay = 2s;
  const std::string backup = get_backup();
  ASSERT_TRUE(change_node(1, proto::NODE_DRAIN).ok());
  ASSERT_TRUE(wait_until_clean());
  nodes[0].host.cut_power();
  nodes[1].host.cut_power();
  world.run_for(20s);
  ASSERT_FALSE(map.nodes[0].in);
  replace_monitors();
  ASSERT_TRUE(rebuild(backup).ok());
  start_nodes(0, 2);
  EXPECT_TRUE(map.nodes[0].in);
  EXPECT_FALSE(map.nodes[1].in);
}

}  // namespace
}  // namespace picket::test
