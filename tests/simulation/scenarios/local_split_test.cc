// The nodes' part of a split (S20c to S20h). The group 0 has the children 1 and 2.
#include "base/test_hooks.h"
#include "simulation/scenarios/scenario.h"
#include "store/index/index_rows.h"

namespace picket::sim {
namespace {

class LocalSplit : public Scenario {
 protected:
  void start_with_objects(ClusterOptions options = {}, size_t object_count = 60) {
    options.settings.insert({{"split_delay_ms", "0"}, {"store_index_batch_entries", "4"}});
    start_cluster(options);
    values = put_objects("old", object_count);
    run_for(1s);
  }

  void request_groups(uint32_t group_count, bool force) {
    proto::AdminRequest request;
    request.mutable_split_groups()->set_group_count(group_count);
    request.mutable_split_groups()->set_force(force);
    const Result<proto::AdminResult> result = cluster->get_admin().run_command(request);
    if (!result.ok()) throw std::runtime_error(result.status().message());
  }

  // The next group splits at once, in any state, and without a copy in advance.
  void force_split() { request_groups(cluster->get_map().groups.size() + 1, true); }

  void grow_to(uint32_t group_count) {
    request_groups(group_count, false);
    wait_until([&] { return cluster->get_map().groups.size() == group_count; }, 2min);
    wait_until_all_active();
  }

  void wait_until_all_active() {
    wait_until([&] { return cluster->are_all_groups_active(); });
  }

  static bool is_splitting(const NodeServer& node) {
    return node.is_running() && node.get_node().is_booted() &&
           node.get_metric("node_unsplit_replicas") != 0;
  }

  static void set_index_latency(NodeServer& node, Duration latency) {
    node.get_host().get_process()->background_latency = {latency, latency};
  }

  // Scans of the node's index then end in the middle of the group's table.
  void shorten_scans(NodeServer& node) {
    write_checkpoint(node);
    MemoryIndexState& index = node.get_index();
    const auto first = index.entries.lower_bound(std::string(1, to_number(RowKind::kObject)));
    index.unscannable_key = std::next(first, 20)->first;
    index.shortens_every_scan = true;
  }

  void expect_no_failed_call() {
    for (const Call& call : cluster->get_history().get_calls()) {
      // The load also sends conditions that fail, and ranges beyond the end of an object.
      if (!call.is_finished() || call.code == StatusCode::kConditionFailed ||
          call.code == StatusCode::kInvalidRange)
        continue;
      ASSERT_TRUE(is_answered(call)) << describe_call(call);
    }
  }

  // Reads every value while `node` is needed for each quorum.
  void expect_values_without(NodeServer& node) {
    wait_until_clean();
    node.kill();
    wait_until([&] { return !is_up(node); });
    wait_until_all_active();
    expect_values(values);
  }

  std::map<std::string, Value> values;
};

TEST_F(LocalSplit, UnderLoadFailsNoCallAndSendsNoSnapshot) {
  start_with_objects();
  const size_t& offer_count = count_messages({.kind = GroupMessage::kSnapshotOffer});
  c->get_disk().conditions.write_latency = {20ms, 30ms};
  start_load();
  grow_to(8);
  run_for(1s);
  expect_values(values);
  expect_no_failed_call();
  EXPECT_EQ(offer_count, 0);
  EXPECT_EQ(p->get_metric("node_splits_total"), 7);
}

TEST_F(LocalSplit, PauseDoesNotIncludeTheCopy) {
  start_with_objects({}, 400);
  for (NodeServer* node : {p, b, c}) set_index_latency(*node, 10ms);
  request_groups(2, false);
  wait_until([&] { return cluster->get_map().split_count == 1; });
  const Duration split_time = get_time();
  wait_until_all_active();
  // The copy has 100 steps.
  EXPECT_LT(get_time() - split_time, 150ms);
}

TEST_F(LocalSplit, BackupThatMissedEntriesInMemoryNeedsNoSnapshot) {
  start_with_objects();
  const size_t& offer_count = count_messages({.kind = GroupMessage::kSnapshotOffer});
  drop_messages({.to = c, .kind = GroupMessage::kAppend});
  values.merge(put_objects("new", 10));
  force_split();
  wait_until_all_active();
  clear_message_rules();
  expect_values_without(*p);
  EXPECT_EQ(offer_count, 0);
}

// The parameters say whether the power is cut, and whether all members are affected.
class CrashDuringSplit : public LocalSplit,
                         public testing::WithParamInterface<std::tuple<bool, bool>> {};
INSTANTIATE_TEST_SUITE_P(LocalSplit, CrashDuringSplit,
                         testing::Combine(testing::Bool(), testing::Bool()));

// Each index write takes 2 ms, and each split is interrupted one write later than the previous.
TEST_P(CrashDuringSplit, LosesNothing) {
  const auto [cuts_power, affects_all] = GetParam();
  start_with_objects({.group_count = 24}, 240);
  start_load();
  size_t interrupted_count = 0;
  for (int step = 0; step < 24; ++step) {
    const std::vector nodes = affects_all ? std::vector{p, b, c} : std::vector{p};
    for (NodeServer* node : nodes) set_index_latency(*node, 2ms);
    force_split();
    wait_until([&] { return p->get_node().get_map().split_count == step + 1U; }, 1s);
    run_for(step * 2ms);
    interrupted_count += is_splitting(*p) ? 1 : 0;
    for (NodeServer* node : nodes) cuts_power ? node->cut_power() : node->kill();
    for (NodeServer* node : nodes) node->start();
    wait_until_clean();
  }
  EXPECT_GT(interrupted_count, 4);
  EXPECT_LT(interrupted_count, 24);
  expect_values(values);
}

// The parameter says whether the process stops in order, and its host then reboots.
class StopDuringSplit : public LocalSplit, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(LocalSplit, StopDuringSplit, testing::Bool());

TEST_P(StopDuringSplit, LeavesTheChildrenVerified) {
  start_with_objects({.settings = {{"shutdown_timeout_ms", "100"}}});
  b->get_index().is_space_short = true;
  force_split();
  wait_until([&] { return is_splitting(*b); });
  wait_until_all_active();
  GetParam() ? b->shut_down() : b->kill();
  wait_until([&] { return !b->is_running(); });
  if (GetParam()) b->cut_power();
  b->get_index().is_space_short = false;
  stop_replication_to(*b);
  b->start();
  wait_until([&] { return b->find_replica(GroupId{2}).has_value(); });
  EXPECT_TRUE(b->find_replica(GroupId{1})->verified);
  EXPECT_TRUE(b->find_replica(GroupId{2})->verified);
}

TEST_F(LocalSplit, NoChildStartsEmptyBesideItsParent) {
  start_with_objects();
  for (NodeServer* node : {p, b, c}) set_index_latency(*node, 20ms);
  force_split();
  expect_values(values);
}

TEST_F(LocalSplit, RetryAtAChildReturnsTheFirstResult) {
  start_with_objects();
  SimulatedClient& writer = add_client({{"client_request_timeout_ms", "30000"}});
  for (NodeServer* node : {p, b, c}) get_network().block(node->get_host(), writer.get_host());
  const Call& put = writer.start_put("key");
  run_for(10ms);
  get_network().isolate(writer.get_host());
  ASSERT_EQ(read_value("key"), put.value);
  remove_object("key");
  run_for(500ms);
  grow_to(4);
  get_network().heal();
  EXPECT_TRUE(writer.wait_for(put).is_ok());
  EXPECT_EQ(read_value("key"), kAbsent);
}

TEST_F(LocalSplit, WriteOnTheBackupsAloneIsAppliedOnce) {
  start_with_objects();
  SimulatedClient& writer = add_client({{"client_request_timeout_ms", "30000"}});
  p->get_disk().set_hung(true);
  drop_messages({.to = p, .kind = GroupMessage::kProgress});
  const Call& put = writer.start_put("key");
  run_for(10ms);
  ASSERT_GT(get_replica(*b).last_version.sequence, get_replica(*b).commit_sequence);
  get_network().isolate(writer.get_host());
  p->cut_power();
  force_split();
  wait_until([&] { return !is_up(*p); });
  wait_until_all_active();
  ASSERT_EQ(read_value("key"), put.value);
  remove_object("key");
  get_network().heal();
  EXPECT_TRUE(writer.wait_for(put).is_ok());
  EXPECT_EQ(read_value("key"), kAbsent);
}

TEST_F(LocalSplit, FrozenPrimaryOfTheParentAnswersNothing) {
  start_with_objects();
  SimulatedClient& reader = add_client();
  SimulatedClient& writer = add_client();
  p->freeze();
  drop_messages({.condition = [&](const MessageView& message) {
    return is_map_update(message) && (message.receiver == p->get_endpoint() ||
                                      message.receiver == reader.get_process().get_identity() ||
                                      message.receiver == writer.get_process().get_identity());
  }});
  force_split();
  wait_until([&] { return !is_up(*p); });
  wait_until_all_active();
  for (auto& [key, value] : values) value = put_object(key);

  // Their requests reach only the former primary, and their witness queries the others too.
  for (const Server* backup : {b, c}) {
    drop_messages({.to = backup, .condition = [](const MessageView& message) {
                     return message.envelope.has_forward_request() ||
                            message.envelope.client_request().has_read() ||
                            message.envelope.client_request().has_write();
                   }});
  }
  p->resume();
  const Call& put = writer.start_put("old1");
  const Call& get = reader.start_get("old2");
  EXPECT_FALSE(is_answered(reader.wait_for(get)));
  EXPECT_FALSE(writer.wait_for(put).is_ok());
  EXPECT_EQ(p->get_node().get_map().split_count, 0);
  clear_message_rules();
  values.erase("old1");
  expect_values_without(*b);
}

// B has stopped the parent, and P and C have not heard of the split.
TEST_F(LocalSplit, BackupThatIsSplittingConfirmsNoReadOfTheParent) {
  start_with_objects();
  SimulatedClient& reader = add_client();
  b->get_index().is_space_short = true;
  drop_messages({.condition = [&](const MessageView& message) {
    return is_map_update(message) && (message.receiver == p->get_endpoint() ||
                                      message.receiver == reader.get_process().get_identity());
  }});
  c->pause();
  force_split();
  wait_until([&] { return is_splitting(*b); });
  EXPECT_FALSE(is_answered(reader.get("old1")));
  b->get_index().is_space_short = false;
}

TEST_F(LocalSplit, MemberThatBootsTwoDoublingsLateCatchesUpFromTheArchive) {
  start_with_objects({.settings = {{"log_retention_entries", "4"}}});
  const size_t& offer_count = count_messages({.kind = GroupMessage::kSnapshotOffer});
  c->cut_power();
  wait_until([&] { return !is_up(*c); });
  for (const uint32_t group_count : {2, 4, 4}) {
    values.merge(put_objects(fmt::format("new{}-", values.size()), 40));
    values["old1"] = put_object("old1");
    run_for(2s);
    grow_to(group_count);
  }
  c->start();
  expect_values_without(*p);
  EXPECT_EQ(offer_count, 0);
  EXPECT_EQ(c->get_metric("node_splits_total"), 3);
}

TEST_F(LocalSplit, DiskFromBeforeTheSplitIsRepairedAndOutlastsAWipedOne) {
  start_with_objects();
  const ServerImage image = b->save_image();
  grow_to(4);
  values.merge(put_objects("new", 20));
  stop_replication_to(*b);
  b->cut_power();
  b->restore_image(image);
  b->start();
  wait_until([&] { return b->find_replica(GroupId{3}).has_value(); });
  EXPECT_TRUE(b->find_replica(GroupId{3})->rolled_back);
  clear_message_rules();
  wait_until_clean();
  c->wipe_disk();
  c->start();
  wait_until_booted(*c);
  expect_values_without(*p);
}

TEST_F(LocalSplit, UnverifiedParentHasUnverifiedChildren) {
  start_with_objects();
  const ServerImage image = b->save_image();
  stop_replication_to(*c);
  drop_messages({.from = b, .condition = [](const MessageView& message) {
                   return message.envelope.monitor().has_node_report();
                 }});
  const Value value = put_object("key");
  p->pause();
  b->cut_power();
  b->restore_image(image);
  clear_message_rules();
  b->start();
  wait_until_booted(*b);
  ASSERT_FALSE(get_replica(*b).verified || get_replica(*b).rolled_back);
  force_split();
  run_for(20s);
  EXPECT_FALSE(is_answered(client->get("key")));
  p->resume();
  EXPECT_EQ(read_value("key"), value);
}

TEST_F(LocalSplit, IndexFromBeforeTheSplitCountsAsRolledBack) {
  start_with_objects();
  write_checkpoint(*b);
  const MemoryIndexState old_index = b->get_index();
  grow_to(2);
  stop_replication_to(*c);
  const Value value = values["key"] = put_object("key");
  p->pause();
  b->kill();
  b->get_index() = old_index;
  clear_message_rules();
  b->start();
  wait_until([&] { return b->find_replica(GroupId{2}).has_value(); });
  EXPECT_TRUE(b->find_replica(GroupId{2})->rolled_back);
  run_for(20s);
  EXPECT_FALSE(is_answered(client->get("key")));
  p->resume();
  EXPECT_EQ(read_value("key"), value);
  expect_values_without(*p);
}

// The parameter says whether the snapshot is already being installed.
class SplitDuringSnapshot : public LocalSplit, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(LocalSplit, SplitDuringSnapshot, testing::Bool());

TEST_P(SplitDuringSnapshot, LeavesCompleteChildren) {
  start_with_objects(
      {.settings = {{"log_retention_entries", "2"}, {"store_page_bytes", "500"}, kNoArchive}});
  stop_replication_to(*c);
  values.merge(put_objects("new", 20));
  run_for(1s);
  set_index_latency(*c, 20ms);
  const size_t& page_count = count_messages({.to = c, .kind = GroupMessage::kSnapshotPage});
  auto& counts = test_hooks.coverage_counts;
  const uint64_t install_count = counts["snapshot_is_complete"];
  const uint64_t wait_count = counts["split_waits_for_install"];
  clear_message_rules();
  wait_until(
      [&] { return GetParam() ? counts["snapshot_is_complete"] > install_count : page_count > 2; });
  force_split();
  wait_until([&] { return is_splitting(*c); });
  EXPECT_EQ(counts["split_waits_for_install"] > wait_count, GetParam());
  expect_values_without(*p);
}

TEST_F(LocalSplit, BothChildrenFinishAMoveFromItsJointInterval) {
  start_with_objects({.node_racks = {0, 1, 2, 3}});
  start_load();
  drop_messages({.condition = [this](const MessageView& message) {
    return message.envelope.monitor().has_node_report() && !get_record().next_members.empty();
  }});
  change_node(*c, proto::NODE_MARK_OUT);
  wait_until([&] { return !get_record().next_members.empty(); });
  force_split();
  ASSERT_FALSE(cluster->get_map().get_group(GroupId{2}).next_members.empty());
  clear_message_rules();
  wait_until([&] { return c->get_metric("store_objects") == 0 && !is_splitting(*c); }, 2min);
  expect_values_without(*p);
}

// The lookup finishes after the parent's rows were removed.
TEST_F(LocalSplit, ColdReadDoesNotReportAnAbsentKey) {
  start_with_objects({.settings = {{"store_cache_bytes", "0"}}});
  write_checkpoint(*p);
  // A hedged read would answer first.
  drop_messages({.condition = [](const MessageView& message) {
    return message.envelope.client_request().read().kind() == proto::READ_BACKUP;
  }});
  drop_messages({.condition = [this](const MessageView& message) {
    return is_map_update(message) && message.receiver == client->get_process().get_identity();
  }});
  Process& process = *p->get_host().get_process();
  set_index_latency(*p, 80ms);
  const Call& get = client->start_get("old1");
  run_for(3ms);
  // Its repetitions would join the same lookup, or get the child's answer.
  drop_messages({.to = p, .condition = [](const MessageView& message) {
                   return message.envelope.client_request().has_read();
                 }});
  process.background_latency = {10us, 10us};
  force_split();
  run_for(200ms);
  clear_message_rules();
  EXPECT_EQ(client->wait_for(get).value, values.at("old1"));
}

TEST_F(LocalSplit, FullMemberDiscardsTheEntryThatWaitsForSpace) {
  start_with_objects(
      {.settings = {{"store_min_segment_bytes", "65536"}, {"store_max_segment_bytes", "65536"}}});
  const uint64_t discard_count = test_hooks.coverage_counts["split_discarded_entry"];
  const uint64_t capacity_bytes = c->get_disk().conditions.capacity_bytes;
  c->get_disk().conditions.capacity_bytes = c->get_disk().get_used_bytes();
  // C does not learn that the entry is committed.
  drop_messages({.to = c, .kind = GroupMessage::kNotice});
  values["large"] = put_object("large", 1'000'000);
  run_for(20ms);
  force_split();
  wait_until([&] { return c->find_replica(GroupId{2}).has_value(); });
  EXPECT_GT(test_hooks.coverage_counts["split_discarded_entry"], discard_count);
  clear_message_rules();
  remove_object("old1");
  values["old1"] = kAbsent;
  c->get_disk().conditions.capacity_bytes = capacity_bytes;
  expect_values_without(*p);
}

// The copy's bodies count twice, which hides garbage from compaction.
TEST_F(LocalSplit, FullMemberDiscardsItsCopyInAdvance) {
  start_with_objects();
  const double live_bytes = c->get_metric("store_live_bytes");
  b->get_index().is_space_short = true;
  request_groups(2, false);
  wait_until([&] { return c->get_metric("store_live_bytes") == 2 * live_bytes; });
  DiskConditions& conditions = c->get_disk().conditions;
  const uint64_t capacity_bytes =
      std::exchange(conditions.capacity_bytes, c->get_disk().get_used_bytes());
  wait_until([&] { return c->get_metric("store_live_bytes") == live_bytes; });
  conditions.capacity_bytes = capacity_bytes;
  b->get_index().is_space_short = false;
  wait_until([&] { return cluster->get_map().split_count == 1; });
}

TEST_F(LocalSplit, PrimaryWithAShortScanTakesSnapshotsAndKeepsItsBodies) {
  start_with_objects();
  shorten_scans(*p);
  force_split();
  expect_values(values);
  expect_values_without(*b);
  EXPECT_EQ(p->get_metric("node_snapshots_installed_total"), 2);
  EXPECT_EQ(p->get_metric("node_recovered_bytes_total"), 0);
}

TEST_F(LocalSplit, ShortScanInAdvanceIsRepairedBeforeTheSplit) {
  start_with_objects();
  shorten_scans(*b);
  request_groups(2, false);
  wait_until([&] { return get_replica(*b).has_failed_check; });
  wait_until([&] { return cluster->get_map().split_count == 1; }, 2min);
  EXPECT_EQ(b->get_metric("node_snapshots_installed_total"), 1);
  expect_values_without(*p);
  EXPECT_EQ(b->get_metric("node_snapshots_installed_total"), 1);
}

TEST_F(LocalSplit, ScrubCoversTheChildren) {
  start_with_objects({.settings = {{"store_cache_bytes", "0"}}});
  write_checkpoint(*b);
  std::string token;
  b->get_disk().on_written = [&](std::string_view bytes) {
    std::vector<std::string> tokens;
    find_tokens(bytes, tokens);
    if (!tokens.empty()) token = tokens.back();
  };
  put_object("damaged");
  run_for(1s);
  b->get_disk().on_written = {};
  write_checkpoint(*b);
  ASSERT_GT(b->get_disk().corrupt_occurrences(token), 0);
  for (NodeServer* node : {p, b, c}) set_index_latency(*node, 30ms);
  proto::AdminRequest request;
  request.mutable_start_scrub();
  ASSERT_TRUE(cluster->get_admin().run_command(request).ok());
  force_split();
  request.mutable_get_scrub();
  wait_until([&] { return cluster->get_admin().run_command(request)->scrub().finished(); }, 2min);
  grow_to(3);
  run_for(1s);
  const auto scrub = cluster->get_admin().run_command(request)->scrub();
  EXPECT_EQ(scrub.skipped_group_count(), 0);
  EXPECT_EQ(scrub.object_count(), cluster->get_history().get_keys().size());
  EXPECT_EQ(scrub.mismatch_count(), 1);
  EXPECT_EQ(scrub.repaired_count(), 1);
}

}  // namespace
}  // namespace picket::sim
