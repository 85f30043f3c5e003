// Snapshots and the recovery of bodies (S12).
#include "simulation/scenarios/scenario.h"

namespace picket::sim {
namespace {

using Recovery = Scenario;

TEST_F(Recovery, DelayedSnapshotDoesNotRemoveLaterEntries) {
  start_cluster({.settings = {{"log_retention_entries", "2"}, kNoArchive}});
  stop_replication_to(*c);
  put_objects("key", 10);
  run_for(500ms);
  clear_message_rules();
  hold_messages(
      {.to = c, .kind = GroupMessage::kSnapshotPage, .condition = [](const MessageView& message) {
         return message.envelope.peer().messages(0).snapshot_page().is_last();
       }});
  wait_until([&] { return get_network().get_held_count() > 0; });
  clear_message_rules();
  wait_until_clean();

  stop_replication_to(*b);
  const std::map<std::string, Value> later_values = put_objects("later", 2);
  const Version last_version = get_replica(*c).last_version;
  p->pause();
  get_network().release_held_messages();
  run_for(100ms);
  EXPECT_EQ(get_replica(*c).last_version, last_version);
  clear_message_rules();
  expect_values(later_values);
}

TEST_F(Recovery, SnapshotThatEndsWithinTheLogKeepsTheEntriesAfterIt) {
  start_cluster({.settings = {{"log_retention_entries", "1"}, kNoArchive}});
  SimulatedClient& writer = add_client({{"client_request_timeout_ms", "50"}});
  change_node(*c, proto::NODE_SET_PRIMARY_AFFINITY, 0);
  wait_until_clean();
  ASSERT_EQ(&get_primary(), p);
  // Before P learns of any commit, all get two puts, P and B get w, and P alone gets a fourth.
  drop_messages({.kind = GroupMessage::kProgress});
  writer.put("first");
  writer.put("second");
  const uint64_t second_sequence = get_replica(*p).last_version.sequence;
  stop_replication_to(*c);
  const Call& w = client->start_put("key");
  run_for(10ms);
  stop_replication_to(*b);
  writer.put("divergent");

  // B learns that the first two are committed, and trims its log. Then w is acknowledged.
  clear_message_rules();
  stop_replication_to(*b);
  stop_replication_to(*c);
  drop_messages({.from = b, .kind = GroupMessage::kProgress, .condition = [&](const MessageView&) {
                   return get_replica(*b).applied_sequence < second_sequence;
                 }});
  drop_messages({p, b, GroupMessage::kNotice, [&](const MessageView&) {
                   return get_replica(*p).commit_sequence > second_sequence;
                 }});
  ASSERT_TRUE(client->wait_for(w).is_ok());
  run_for(200ms);
  p->kill();
  wait_until([&] { return &get_primary() == b; });
  run_for(650ms);  // B trims its log.

  // P is offered a snapshot without w, and B fails before it can send w again.
  clear_message_rules();
  stop_replication_to(*c);
  const size_t& page_count = count_messages({b, p, GroupMessage::kSnapshotPage});
  drop_messages({b, p, GroupMessage::kAppend, [&](const MessageView&) { return page_count > 0; }});
  p->start();
  wait_until([&] { return page_count > 0; });
  run_for(100ms);
  b->pause();
  clear_message_rules();
  wait_for_failover(*b);
  EXPECT_EQ(read_value("key"), w.value);
}

// The parameter is the log's retention, which covers the deletes or not.
using DeletesWhileDown = ScenarioWith<const char*>;
INSTANTIATE_TEST_SUITE_P(Retention, DeletesWhileDown, testing::Values("2", "4096"));

TEST_P(DeletesWhileDown, StayDeletedWhenTheReplicaBecomesPrimary) {
  start_cluster({.settings = {{"log_retention_entries", GetParam()}, kNoArchive}});
  const std::map<std::string, Value> values = put_objects("key", 10);
  run_for(1s);
  c->cut_power();
  for (const auto& [key, value] : values) {
    remove_object(key);
  }
  run_for(2s);
  c->start();
  move_primary_to(*c);

  for (const auto& [key, value] : values) {
    EXPECT_EQ(read_value(key), kAbsent);
  }
  const Call& listing = client->list({.prefix = "key"});
  EXPECT_TRUE(listing.is_ok());
  EXPECT_THAT(listing.listed_values, testing::IsEmpty());
}

TEST_F(Recovery, PartialCopyNeitherServesNorCausesDeletions) {
  start_cluster(
      {.node_racks = {0, 1, 2, 3},
       .settings = {{"log_retention_entries", "2"}, kNoArchive, {"store_page_bytes", "1"}}});
  const std::map<std::string, Value> values = put_objects("key", 20);
  run_for(1s);
  const size_t& page_count = count_messages({.to = d, .kind = GroupMessage::kSnapshotPage});
  drop_messages({.to = d,
                 .kind = GroupMessage::kSnapshotPage,
                 .condition = [&](const MessageView&) { return page_count > 8; }});
  change_node(*c, proto::NODE_MARK_OUT);
  wait_until([&] { return page_count > 8; });
  for (NodeServer& node : cluster->get_nodes()) {
    node.cut_power();
  }
  clear_message_rules();

  d->start();
  EXPECT_FALSE(is_answered(client->get("key19")));
  EXPECT_FALSE(client->list().is_ok());
  end_faults(*cluster);
  wait_until_clean();
  expect_values(values);
}

// The budget admits one snapshot in 1,000 s.
// The parameter is whether the other backup stays up, with a hung disk.
using NeededSnapshot = ScenarioWith<bool>;
INSTANTIATE_TEST_SUITE_P(HasHungDisk, NeededSnapshot, testing::Bool());

TEST_P(NeededSnapshot, IsNotThrottled) {
  start_cluster({.group_count = 8,
                 .settings = {{"log_retention_entries", "2"},
                              kNoArchive,
                              {"recovery_mode", "fixed"},
                              {"recovery_rate_bytes", "1000000"},
                              {"recovery_snapshot_cost_bytes", "1000000000"}}});
  c->shut_down();
  wait_until([&] { return !c->is_running(); });
  const std::map<std::string, Value> values = put_objects("key", 100);
  run_for(1s);
  c->start();
  run_for(3s);
  ASSERT_LE(c->get_metric("node_snapshots_installed_total"), 1);
  if (GetParam()) {
    b->get_disk().set_hung(true);
    for (int index = 0; index < 100; ++index) client->start_put("pending" + std::to_string(index));
  } else {
    b->kill();
  }
  wait_until([&] { return c->get_metric("node_snapshots_installed_total") == 8; }, 3s);
  put_objects("later", 100);
  expect_values(values);
}

TEST_F(Recovery, LogForAnAbsentMemberIsBoundedInBytes) {
  start_cluster({.settings = {{"log_retention_entries", "100"}}});
  c->kill();
  const std::map<std::string, Value> values = put_objects(std::string(1000, 'k'), 100);
  run_for(1s);
  for (NodeServer* node : {p, b}) EXPECT_LE(get_replica(*node).log_entry_count, 52);
  c->start();
  wait_until_clean();
  expect_values(values);
}

TEST_F(Recovery, CopyingResumesAfterDisksStall) {
  constexpr size_t kObjectCount = 300;
  constexpr size_t kObjectBytes = 100'000;
  start_cluster();
  c->kill();
  put_objects("key", kObjectCount, kObjectBytes);
  size_t moved_bytes = 0;
  count_messages({.to = c, .condition = [&](const MessageView& message) {
                    for (const Buffer& body : message.bodies) {
                      moved_bytes += body.size();
                    }
                    return false;
                  }});
  c->start();
  wait_until([&] { return moved_bytes > kObjectCount * kObjectBytes / 4; });
  for (NodeServer& node : cluster->get_nodes()) {
    node.get_disk().set_hung(true);
  }
  run_for(10s);
  ASSERT_LT(moved_bytes, kObjectCount * kObjectBytes);

  end_faults(*cluster);
  wait_until_clean();
  EXPECT_GE(moved_bytes, kObjectCount * kObjectBytes);
  EXPECT_LE(moved_bytes, kObjectCount * kObjectBytes * 5 / 4);
}

}  // namespace
}  // namespace picket::sim
