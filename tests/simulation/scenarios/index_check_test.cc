// Scans that end early, wrong stored checksums, and the vote of a scrub (S21).
#include <gtest/gtest-spi.h>

#include "map/members.h"
#include "simulation/scenarios/scenario.h"
#include "store/index/index_rows.h"

namespace picket::sim {
namespace {

class CheckedIndex : public Scenario {
 protected:
  static constexpr size_t kObjectCount = 10;

  void start_with_objects(const ClusterOptions& options = {}) {
    start_cluster(options);
    move_primary_to(*p);
    values_ = put_objects("key", kObjectCount);
    run_for(1s);
    for (NodeServer* node : {p, b, c}) write_checkpoint(*node);
  }

  static auto find_row(NodeServer& node, RowKind kind, std::string_view key_suffix) {
    auto& rows = node.get_index().entries;
    const auto found = std::ranges::find_if(rows, [&](const auto& row) {
      return row.first.starts_with(to_number(kind)) && row.first.ends_with(key_suffix);
    });
    if (found == rows.end()) throw std::runtime_error("the index has no such row");
    return found;
  }

  static void shorten_scans(NodeServer& node) {
    node.get_index().unscannable_key = find_row(node, RowKind::kObject, "key5")->first;
  }

  // Restarts `node` after `edit` has changed its index and the totals of its only table.
  void edit_index(NodeServer& node, const std::function<void(disk_format::TableRow&)>& edit) {
    node.shut_down();
    wait_until([&] { return !node.is_running(); });
    std::string& value = find_row(node, RowKind::kTable, "")->second;
    disk_format::TableRow totals;
    ASSERT_TRUE(totals.ParseFromString(value));
    edit(totals);
    value = totals.SerializeAsString();
    node.start();
    wait_until_booted(node);
    wait_until_clean();
  }

  void corrupt_every_checksum() {
    for (NodeServer* node : {p, b, c}) {
      edit_index(*node, [](auto& totals) { totals.set_hash_sum(totals.hash_sum() + 1); });
    }
    wait_until([&] { return &get_primary() == p && cluster->is_clean(); }, 5min);
  }

  void start_scrub() {
    proto::AdminRequest request;
    request.mutable_start_scrub();
    ASSERT_TRUE(client->run_command(request).ok());
  }

  proto::ScrubStatus wait_for_scrub() {
    proto::AdminRequest request;
    request.mutable_get_scrub();
    proto::ScrubStatus scrub;
    for (int count = 0; count < 100 && !scrub.finished(); ++count) {
      run_for(1s);
      scrub = client->run_command(request)->scrub();
    }
    EXPECT_TRUE(scrub.finished());
    return scrub;
  }

  uint64_t count_scrub_mismatches() {
    start_scrub();
    return wait_for_scrub().mismatch_count();
  }

  // A backup takes over before the comparison can end, because `c` lacks the scrub point.
  void start_scrub_and_fail_over() {
    drop_messages({.from = p, .to = c, .kind = GroupMessage::kAppend});
    start_scrub();
    run_for(300ms);
    cut_off({&p->get_host()});
    wait_for_failover(*p);
    clear_message_rules();
    get_network().heal();
  }

  void repair_index_and_drop_reply() {
    start_with_objects();
    remove_row_and_its_hash(*p, "key5");
    move_primary_to(*p);
    start_scrub_and_fail_over();
    move_primary_to(get_primary());
    drop_messages({.to = p, .condition = [](const MessageView& view) {
                     return view.envelope.has_comparison();
                   }});
    const double install_count = count_installs(*p);
    wait_until([&] { return count_installs(*p) > install_count; }, 1min);
  }

  void expect_values_on_every_member() {
    wait_until_clean();
    for (const Member member : GroupRecord(get_record()).members) {
      move_primary_to(cluster->get_node(member.node));
      expect_values(values_);
    }
    wait_until_clean();
    EXPECT_EQ(count_scrub_mismatches(), 0);
  }

  static double count_alerts(const NodeServer& node) {
    return node.get_metric("node_index_check_failures_total");
  }

  static double count_installs(const NodeServer& node) {
    return node.get_metric("node_snapshots_installed_total");
  }

  bool is_member(const NodeServer& node) {
    return contains_node(get_record().members, node.get_id());
  }

  std::map<std::string, Value> values_;
};

// The parameter is the feature version.
class CheckedIndexAtVersion : public CheckedIndex, public testing::WithParamInterface<const char*> {
 protected:
  ClusterOptions options_{
      .settings = {{"max_feature_version", GetParam()}, {"store_page_bytes", "200"}}};
};
INSTANTIATE_TEST_SUITE_P(FeatureVersion, CheckedIndexAtVersion, testing::Values("4", "5"));

TEST_P(CheckedIndexAtVersion, ShortSnapshotIsNotCompleted) {
  options_.node_racks = {0, 1, 2, 3};
  options_.settings["log_retention_entries"] = "2";
  options_.settings.insert(kNoArchive);
  start_with_objects(options_);
  shorten_scans(*p);
  const size_t& short_snapshot_count = count_messages(
      {.from = p, .kind = GroupMessage::kSnapshotPage, .condition = [&](const MessageView& view) {
         return view.envelope.peer().messages(0).snapshot_page().is_last() &&
                count_installs(*p) == 0;
       }});
  change_node(*c, proto::NODE_MARK_OUT);
  wait_until([&] { return is_member(*d) && count_installs(*p) == 1; }, 2min);
  EXPECT_EQ(short_snapshot_count, 0);
  EXPECT_GT(count_alerts(*p), 0);
  EXPECT_EQ(count_installs(*b), 0);
  EXPECT_EQ(count_installs(*d), 1);
  expect_values_on_every_member();
}

TEST_P(CheckedIndexAtVersion, ShortScanOfThePrimaryInAScrubIsRepaired) {
  start_with_objects(options_);
  shorten_scans(*p);
  EXPECT_EQ(count_scrub_mismatches(), 1);
  wait_until([&] { return count_installs(*p) == 1; });
  EXPECT_EQ(count_alerts(*p), 1);
  EXPECT_EQ(count_installs(*b) + count_installs(*c), 0);
  expect_values_on_every_member();
}

TEST_P(CheckedIndexAtVersion, LoserOfAVoteIsRepaired) {
  start_with_objects(options_);
  remove_row_and_its_hash(*b, "key5");
  EXPECT_EQ(count_scrub_mismatches(), 1);
  wait_until([&] { return count_installs(*b) == 1; });
  EXPECT_EQ(count_alerts(*b), 0);
  expect_values_on_every_member();
}

TEST_F(CheckedIndex, KnownIssueLookupDetectsAMissingRow) {
  start_with_objects();
  remove_row_and_its_hash(*p, "key5");
  move_primary_to(*p);
  wait_until_active();
  const StatusCode code = add_client().get("key5").code;
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(code, StatusCode::kNotFound), "kNotFound");
  cluster.reset();  // The history has a wrong answer.
}

TEST_F(CheckedIndex, TwoEqualShortScansDoNotOutvoteTheCompleteOne) {
  start_with_objects();
  shorten_scans(*p);
  shorten_scans(*b);
  start_scrub();
  wait_until(
      [&] {
        if (get_replica(*p).rolled_back && get_replica(*b).rolled_back) {
          throw std::runtime_error("two members are rebuilt at once");
        }
        return count_installs(*p) == 1 && count_installs(*b) == 1;
      },
      2min);
  EXPECT_EQ(count_installs(*c), 0);
  expect_values_on_every_member();
}

TEST_F(CheckedIndex, TwoEqualShortScansWaitForTheThirdMember) {
  start_with_objects();
  c->kill();
  wait_until([&] { return !is_up(*c); });
  shorten_scans(*p);
  shorten_scans(*b);
  EXPECT_EQ(count_scrub_mismatches(), 2);
  put_object("during_the_fault");
  c->start();
  wait_until([&] { return count_installs(*p) == 1 && count_installs(*b) == 1; }, 5min);
  EXPECT_EQ(count_installs(*c), 0);
  expect_values_on_every_member();
}

// C cannot scan, because it needs a snapshot.
TEST_F(CheckedIndex, TwoEqualShortScansAreNotCopiedToTheThirdMember) {
  start_with_objects({.settings = {{"log_retention_entries", "2"}, kNoArchive}});
  shorten_scans(*p);
  shorten_scans(*b);
  c->wipe_disk();
  c->start();
  wait_until([&] { return count_alerts(*p) > 0 && count_alerts(*b) > 0; });
  run_for(3min);
  ASSERT_EQ(count_installs(*c), 0);
  expect_values(values_);
  values_["during_the_fault"] = put_object("during_the_fault");
  for (NodeServer* node : {p, b}) node->get_index().unscannable_key.clear();
  wait_until([&] { return count_installs(*c) == 1; }, 15min);
  expect_values_on_every_member();
}

// A rebuild of P beside C's retired disk would make two damaged members, and block the group.
TEST_F(CheckedIndex, FailedPrimaryIsRebuiltOnlyAfterALostDiskIsReplaced) {
  start_with_objects({.settings = {{"log_retention_entries", "2"}, kNoArchive}});
  shorten_scans(*p);
  c->wipe_disk();
  c->start();
  wait_until([&] { return count_installs(*p) == 1; }, 3min);
  expect_values_on_every_member();
}

// The backup keeps reporting its old position, since a primary with a failed check offers nothing.
TEST_F(CheckedIndex, FailedPrimaryHandsOverWhileABackupIsBehindItsLog) {
  start_with_objects({.settings = {{"log_retention_entries", "2"}, kNoArchive}});
  shorten_scans(*p);
  c->pause();
  wait_until([&] { return !is_up(*c); });
  values_.merge(put_objects("later", 20));
  run_for(2s);
  c->resume();
  wait_until([&] { return count_alerts(*p) > 0; });
  wait_until([&] { return count_installs(*p) == 1; }, 3min);
  expect_values_on_every_member();
}

// `picket scrub --wait` then repeats the scrub, which verifies the bodies that the index hid.
TEST_F(CheckedIndex, ScrubThatRebuildsAReplicaCountsItsGroupAsSkipped) {
  start_with_objects();
  shorten_scans(*b);
  EXPECT_EQ(count_scrub_mismatches(), 1);
  EXPECT_EQ(wait_for_scrub().repaired_count(), 1);
  EXPECT_EQ(wait_for_scrub().skipped_group_count(), 1);
  expect_values_on_every_member();
  EXPECT_EQ(wait_for_scrub().skipped_group_count(), 0);
}

TEST_F(CheckedIndex, ScrubCountsNoUnfinishedRebuildAsRepaired) {
  start_with_objects();
  shorten_scans(*b);
  drop_messages({.to = b, .kind = GroupMessage::kSnapshotPage});
  EXPECT_EQ(count_scrub_mismatches(), 1);
  EXPECT_EQ(wait_for_scrub().repaired_count(), 0);
}

TEST_F(CheckedIndex, ScrubCountsAGroupWithADownMemberAsSkipped) {
  start_with_objects();
  c->kill();
  wait_until([&] { return !is_up(*c); });
  start_scrub();
  EXPECT_EQ(wait_for_scrub().skipped_group_count(), 1);
}

TEST_F(CheckedIndex, ScrubCountsAGroupOnceWhosePrimaryChanges) {
  start_with_objects();
  start_scrub();
  const uint64_t expected_count = wait_for_scrub().object_count();
  ASSERT_GE(expected_count, kObjectCount);
  start_scrub_and_fail_over();
  const proto::ScrubStatus scrub = wait_for_scrub();
  EXPECT_EQ(scrub.skipped_group_count(), 0);
  EXPECT_EQ(scrub.object_count(), expected_count);
}

// A group that two nodes count would cancel a skipped one.
TEST_F(CheckedIndex, ScrubOfALaterPrimaryDoesNotCountTheGroupAgain) {
  start_with_objects({.settings = {{"scrub_interval_ms", "20000"}}});
  start_scrub();
  const uint64_t expected_count = wait_for_scrub().object_count();
  put_objects("later", 3);
  move_primary_to(*b);
  run_for(30s);
  EXPECT_EQ(wait_for_scrub().object_count(), expected_count);
}

TEST_F(CheckedIndex, ScrubReportsTheRepairOfALaterPrimaryWhoseReplyIsLost) {
  repair_index_and_drop_reply();
  clear_message_rules();
  const proto::ScrubStatus scrub = wait_for_scrub();
  EXPECT_EQ(scrub.mismatch_count(), 1);
  EXPECT_EQ(scrub.repaired_count(), 1);
}

// Only the previous primary has the lost reply.
TEST_F(CheckedIndex, ScrubReportsARepairAfterASecondPrimaryChange) {
  repair_index_and_drop_reply();
  clear_message_rules();
  const size_t& reply_count = count_messages(
      {.to = p,
       .condition = [interval_epoch = get_record().interval_epoch, this](const MessageView& view) {
         return view.envelope.has_comparison() && get_record().interval_epoch == interval_epoch;
       }});
  move_primary_to(&get_primary() == b ? *c : *b);
  ASSERT_EQ(reply_count, 0);
  EXPECT_EQ(wait_for_scrub().repaired_count(), 1);
  expect_values_on_every_member();
}

// The lost reply was only in that primary's memory.
TEST_F(CheckedIndex, ScrubReportsARepairAfterItsPrimaryRestarts) {
  repair_index_and_drop_reply();
  NodeServer& primary = get_primary();
  primary.kill();
  primary.start();
  clear_message_rules();
  const proto::ScrubStatus scrub = wait_for_scrub();
  EXPECT_EQ(scrub.mismatch_count(), 1);
  EXPECT_EQ(scrub.repaired_count(), 1);
  EXPECT_EQ(scrub.skipped_group_count(), 1);
  wait_until_clean();
  EXPECT_EQ(count_scrub_mismatches(), 0);
}

TEST_F(CheckedIndex, ScrubEndsIfItStartsBetweenABootAndTheFirstMap) {
  start_with_objects();
  const auto get_boot_id = [&] { return cluster->get_map().get_node(c->get_id()).boot_id; };
  const BootId previous_boot_id = get_boot_id();
  c->kill();
  drop_messages({.to = c, .condition = [&](const MessageView& message) {
                   return message.envelope.has_monitor() && get_boot_id() != previous_boot_id;
                 }});
  c->start();
  wait_until([&] { return get_boot_id() != previous_boot_id; });
  start_scrub();
  clear_message_rules();
  EXPECT_EQ(wait_for_scrub().finished_node_count(), 3);
}

// The parameter is recovery_rate_bytes. At the lower rate, a scrub outlasts each process.
class ScrubOfRestartingNodes : public CheckedIndex,
                               public testing::WithParamInterface<const char*> {};
INSTANTIATE_TEST_SUITE_P(Rate, ScrubOfRestartingNodes, testing::Values("131072", "100000000"));

TEST_P(ScrubOfRestartingNodes, FindsDamage) {
  start_with_objects({.settings = {{"group_count", "8"},
                                   {"scrub_interval_ms", "60000"},
                                   {"recovery_mode", "fixed"},
                                   {"recovery_rate_bytes", GetParam()}}});
  shorten_scans(*b);
  for (int restart_count = 0; restart_count < 9 && count_alerts(*b) == 0; ++restart_count) {
    for (NodeServer* node : {p, b, c}) node->kill();
    for (NodeServer* node : {p, b, c}) node->start();
    run_for(20s);
  }
  EXPECT_GT(count_alerts(*b), 0);
}

TEST_F(CheckedIndex, EveryScrubReportsABodyThatStaysMissing) {
  start_with_objects();
  ASSERT_EQ(b->get_disk().corrupt_occurrences(make_body_token(values_.at("key5"))), 1);
  proto::AdminRequest request;
  request.set_set_recovery_paused(true);
  ASSERT_TRUE(client->run_command(request).ok());
  for (int scrub_count = 0; scrub_count < 2; ++scrub_count) {
    EXPECT_EQ(count_scrub_mismatches(), 1);
    EXPECT_EQ(wait_for_scrub().repaired_count(), 0);
  }
  EXPECT_EQ(b->get_metric("node_scrub_mismatches_total"), 1);
  request.set_set_recovery_paused(false);
  ASSERT_TRUE(client->run_command(request).ok());
  expect_values_on_every_member();
}

// The full scan of a scrub passes, and so only the earlier failure shows the fault.
TEST_F(CheckedIndex, ReplicaWithOneShortScanIsRebuilt) {
  start_with_objects(
      {.node_racks = {0, 1, 2, 3}, .settings = {{"log_retention_entries", "2"}, kNoArchive}});
  shorten_scans(*p);
  change_node(*c, proto::NODE_MARK_OUT);
  ASSERT_TRUE(cluster->get_world().run_until([&] { return count_alerts(*p) == 1; }, 1min));
  p->get_index().unscannable_key.clear();
  wait_until([&] { return is_member(*d) && count_installs(*p) == 1; }, 2min);
  EXPECT_EQ(count_alerts(*p), 1);
  expect_values_on_every_member();
}

TEST_F(CheckedIndex, WrongChecksumsOnEveryMemberOnlyRaiseAnAlert) {
  start_with_objects();
  corrupt_every_checksum();
  const Epoch interval_epoch = get_record().interval_epoch;
  start_scrub();
  for (int count = 0; count < 200; ++count) values_["key0"] = put_object("key0");
  wait_until([&] { return count_alerts(*p) + count_alerts(*b) + count_alerts(*c) >= 3; });
  for (int count = 0; count < 200; ++count) values_["key1"] = put_object("key1");
  run_for(5s);
  EXPECT_TRUE(cluster->is_clean());
  EXPECT_EQ(get_record().interval_epoch, interval_epoch);
  EXPECT_EQ(count_installs(*p) + count_installs(*b) + count_installs(*c), 0);
  expect_values_on_every_member();
}

TEST_F(CheckedIndex, WrongChecksumsDoNotStopTheReplacementOfALostDisk) {
  start_with_objects({.settings = {{"log_retention_entries", "2"}, kNoArchive}});
  corrupt_every_checksum();
  c->wipe_disk();
  c->start();
  wait_until([&] { return count_alerts(*p) > 0; });
  expect_values_on_every_member();
}

// The parameter says whether the group splits without a copy in advance.
class CheckedSplit : public CheckedIndex, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(CheckedIndex, CheckedSplit, testing::Bool());

TEST_P(CheckedSplit, WrongChecksumsDoNotStopIt) {
  start_with_objects();
  corrupt_every_checksum();
  proto::AdminRequest request;
  request.mutable_split_groups()->set_force(GetParam());
  ASSERT_TRUE(client->run_command(request).ok());
  const auto has_checked_children = [](const NodeServer* node) {
    const std::vector<ReplicaStatus> replicas = node->get_node().get_replica_statuses();
    return replicas.size() == 2 && std::ranges::none_of(replicas, &ReplicaStatus::has_failed_check);
  };
  wait_until([&] { return std::ranges::all_of(std::array{p, b, c}, has_checked_children); }, 2min);
  expect_values(values_);
  EXPECT_EQ(count_scrub_mismatches(), 0);
}

TEST_F(CheckedIndex, WrongChecksumsDoNotStopAPrimaryThatNeedsASnapshot) {
  start_with_objects({.settings = {{"log_retention_entries", "2"}, kNoArchive}});
  corrupt_every_checksum();
  change_node(*b, proto::NODE_SET_PRIMARY_AFFINITY, 1);
  stop_replication_to(*b);
  values_.merge(put_objects("later", 10));
  run_for(1s);
  p->kill();
  wait_until([&] { return &get_primary() == b; });
  clear_message_rules();
  p->start();
  wait_until_active();
  EXPECT_GT(count_alerts(*p) + count_alerts(*c), 0);
  expect_values_on_every_member();
}

TEST_F(CheckedIndex, ScanOfTheOnlyMemberCountsAfterAnAcceptedLoss) {
  start_with_objects({.settings = {{"log_retention_entries", "2"}, kNoArchive}});
  edit_index(*p, [](auto& totals) { totals.set_object_count(totals.object_count() + 1); });
  for (NodeServer* node : {b, c}) node->wipe_disk();
  run_for(15s);
  proto::AdminRequest request;
  request.mutable_accept_loss()->set_all(true);
  ASSERT_TRUE(client->run_command(request).ok());
  for (NodeServer* node : {b, c}) node->start();
  wait_until([&] { return count_alerts(*p) > 0; });
  expect_values_on_every_member();
}

TEST_F(CheckedIndex, FailedCheckOutlastsARestart) {
  start_with_objects();
  c->kill();
  wait_until([&] { return !is_up(*c); });
  shorten_scans(*b);
  EXPECT_EQ(count_scrub_mismatches(), 1);
  run_for(20s);
  write_checkpoint(*b);
  b->get_index().shortens_every_scan = true;
  b->shut_down();
  wait_until([&] { return !b->is_running(); });
  b->start();
  wait_until_booted(*b);
  run_for(5s);
  c->start();
  run_for(10min);
  EXPECT_EQ(count_installs(*b), 1) << "problems: " << get_problems();
  move_primary_to(*b);
  wait_until_active();
  EXPECT_TRUE(client->list().is_ok());
}

TEST_F(CheckedIndex, ReplicaWhoseEveryScanIsShortIsRebuilt) {
  start_with_objects();
  const double live_bytes = p->get_metric("store_live_bytes");
  shorten_scans(*p);
  p->get_index().shortens_every_scan = true;
  start_scrub();
  wait_until([&] { return count_installs(*p) == 1; }, 5min);
  expect_values_on_every_member();
  run_for(10min);
  EXPECT_EQ(p->get_metric("store_live_bytes"), live_bytes);
}

TEST_F(CheckedIndex, RebuildErasesNoLastBody) {
  start_with_objects();
  drop_messages({.kind = GroupMessage::kBodyReply});
  c->kill();
  wait_until([&] { return !is_up(*c); });
  values_.merge(put_objects("later", 10));
  c->start();
  wait_until_booted(*c);
  run_for(5s);
  const Member old_member{b->get_id(), cluster->get_map().get_node(b->get_id()).incarnation};
  b->wipe_disk();
  b->start();
  wait_until([&] { return !contains_member(list_voters(get_record()), old_member); });
  run_for(5s);
  shorten_scans(*p);
  p->get_index().shortens_every_scan = true;
  start_scrub();
  run_for(1min);
  clear_message_rules();
  wait_until([&] { return count_installs(*p) == 1; }, 5min);
  expect_values(values_);
  EXPECT_EQ(p->get_store().get_missing_body_count(kGroup), 0);
}

// Only B has the newest log, and it may send no snapshot.
TEST_F(CheckedIndex, DivergentLogMatchesTheBaseOfAFailedReplica) {
  start_with_objects({.settings = {{"log_retention_entries", "1"}, kNoArchive}});
  c->kill();
  wait_until([&] { return !is_up(*c); });
  values_.merge(put_objects("later", 3));
  shorten_scans(*b);
  // P stores a last put, which nobody else gets, before it learns that the others are committed.
  hold_messages({.kind = GroupMessage::kProgress});
  for (const char* key : {"first", "second"}) client->start_put(key);
  const Call& committed = client->start_put("committed");
  run_for(10ms);
  stop_replication_to(*b);
  client->start_put("divergent");
  run_for(10ms);
  clear_message_rules();
  stop_replication_to(*b);
  get_network().release_held_messages();
  ASSERT_TRUE(client->wait_for(committed).is_ok());
  values_["committed"] = committed.value;
  wait_until([&] { return get_replica(*b).log_entry_count <= 1; });
  p->kill();
  clear_message_rules();
  c->start();
  wait_until([&] { return count_alerts(*b) > 0; });
  run_for(5s);
  p->start();
  wait_until_active();
  expect_values(values_);
}

// B's index lacks one of `values_`, and still passes its check.
class WrongIndexScenario : public CheckedIndex {
 protected:
  void SetUp() override {
    start_with_objects();
    remove_row_and_its_hash(*b, "key5");
  }

  void expect_rebuild() {
    wait_until([&] { return b->get_metric("node_snapshots_installed_total") == 1; }, 1min);
    move_primary_to(*b);
    expect_values(values_);
  }
};

TEST_F(WrongIndexScenario, PrimaryIsOutvotedAndRebuilt) {
  move_primary_to(*b);
  wait_until_clean();
  start_scrub();
  expect_rebuild();
}

TEST_F(WrongIndexScenario, OutvotedPrimaryHandsOverAlthoughItsLastEntryIsUncommitted) {
  move_primary_to(*b);
  wait_until_clean();
  drop_messages({.from = b, .condition = [this](const MessageView& message) {
                   return message.envelope.monitor().has_node_report() &&
                          get_replica(*b).needs_snapshot;
                 }});
  start_scrub();
  for (int index = 0; !get_replica(*b).needs_snapshot && index < 20'000; ++index) {
    client->start_put("load" + std::to_string(index));
    run_for(500us);
  }
  ASSERT_LT(get_replica(*b).commit_sequence, get_replica(*b).last_version.sequence);
  run_for(3s);
  clear_message_rules();
  expect_rebuild();
}

TEST_F(WrongIndexScenario, PrimaryServesNothingFromItAfterARestart) {
  move_primary_to(*b);
  wait_until_clean();
  drop_messages({.kind = GroupMessage::kSnapshotPage});
  // The scrub must not find the wrong index again through the next primary.
  drop_messages(
      {.condition = [](const MessageView& message) { return message.envelope.has_comparison(); }});
  start_scrub();
  wait_until([&] { return get_replica(*b).rolled_back; });
  run_for(1s);
  b->kill();
  b->start();
  clear_message_rules();
  run_for(5min);
  expect_values(values_);

  // A wrong index would be copied to the new disk, and would then outvote the right one.
  c->wipe_disk();
  c->start();
  run_for(5s);
  wait_until_clean();
  start_scrub();
  run_for(2min);
  move_primary_to(*p);
  wait_until_clean();
  expect_values(values_);
}

TEST_F(WrongIndexScenario, BackupLearnsTheVerdictAlthoughThePrimaryFails) {
  drop_messages({.to = b, .condition = [](const MessageView& message) {
                   return std::ranges::any_of(message.envelope.peer().messages(), [](auto& part) {
                     return std::ranges::any_of(part.append().entries(),
                                                &proto::LogEntry::has_node_to_rebuild);
                   });
                 }});
  start_scrub();
  run_for(5s);
  p->kill();
  clear_message_rules();
  p->start();
  expect_rebuild();
}

TEST_F(WrongIndexScenario, IsRebuiltAfterEveryHostLosesPower) {
  drop_messages({.kind = GroupMessage::kSnapshotPage});
  start_scrub();
  wait_until([&] { return get_replica(*b).rolled_back; });
  run_for(1s);
  for (NodeServer* node : {p, b, c}) node->cut_power();
  end_faults(*cluster);
  wait_until_booted(*b);
  expect_rebuild();
}

// The parameter chooses a restart of the replica during its rebuild instead of a lost request.
class WrongIndex : public WrongIndexScenario, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(Restart, WrongIndex, testing::Bool());

TEST_P(WrongIndex, IsRebuiltAlthoughTheFirstRequestIsLost) {
  const MessagePattern lost{.kind = GetParam() ? GroupMessage::kSnapshotPage
                                               : GroupMessage::kSnapshotOffer};
  const size_t& lost_count = count_messages(lost);
  drop_messages(lost);
  start_scrub();
  wait_until([&] { return lost_count > 0; });
  if (GetParam()) {
    b->kill();
    b->start();
  }
  clear_message_rules();
  wait_until([&] { return b->get_node().is_booted(); });
  expect_rebuild();
}

}  // namespace
}  // namespace picket::sim
