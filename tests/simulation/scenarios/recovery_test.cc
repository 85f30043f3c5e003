// Snapshots and the recovery of bodies (S12).
#include "simulation/scenarios/scenario.h"

namespace picket::sim {
namespace {

using Recovery = Scenario;

TEST_F(Recovery, DelayedSnapshotDoesNotRemoveLaterEntries) {
  start_cluster({.settings = {{"log_retention_entries", "2"}}});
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

// The parameter is the log's retention, which covers the deletes or not.
using DeletesWhileDown = ScenarioWith<const char*>;
INSTANTIATE_TEST_SUITE_P(Retention, DeletesWhileDown, testing::Values("2", "4096"));

TEST_P(DeletesWhileDown, StayDeletedWhenTheReplicaBecomesPrimary) {
  start_cluster({.settings = {{"log_retention_entries", GetParam()}}});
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
  start_cluster({.node_racks = {0, 1, 2, 3},
                 .settings = {{"log_retention_entries", "2"}, {"store_page_bytes", "1"}}});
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
