// Versions, retries, deadlines and conditions (S4, S6).
#include "simulation/scenarios/scenario.h"

namespace picket::sim {
namespace {

using Writes = Scenario;

TEST_F(Writes, PrimaryNeverReusesTheVersionOfAnUnsyncedWrite) {
  start_cluster();
  p->get_disk().set_hung(true);
  const Value w = put_object("key");
  const Version w_version = cluster->get_history().get_put(w).version.value();
  p->cut_power();
  p->get_disk().set_hung(false);
  p->start();

  const Value next = put_object("other key");
  const Version next_version = cluster->get_history().get_put(next).version.value();
  EXPECT_GT(next_version.epoch, w_version.epoch);
  EXPECT_GT(next_version.sequence, w_version.sequence);
  EXPECT_EQ(read_value("key"), w);
}

TEST_F(Writes, PutThatTimedOutInPausedPrimaryDoesNotReviveTheKey) {
  // The put must time out before a successor can replace the key.
  start_cluster();
  SimulatedClient& writer = add_client({{"client_request_timeout_ms", "500"}});
  put_object("key");
  pause_monitors();
  p->pause();
  EXPECT_EQ(writer.put("key").code, StatusCode::kOutcomeUnknown);
  for (Server* server : cluster->get_servers()) {
    if (server != p && server->is_paused()) server->resume();
  }
  remove_object("key");
  p->resume();
  run_for(2s);
  EXPECT_EQ(read_value("key"), kAbsent);
}

TEST_F(Writes, DelayedPutDoesNotOvertakeADeleteInTheSameInterval) {
  start_cluster();
  SimulatedClient& writer = add_client({{"client_request_timeout_ms", "500"}});
  hold_messages({.condition = [](const MessageView& message) {
    return message.envelope.client_request().has_write();
  }});
  EXPECT_EQ(writer.put("key").code, StatusCode::kOutcomeUnknown);
  clear_message_rules();
  remove_object("key");
  get_network().release_held_messages();
  run_for(100ms);
  EXPECT_EQ(read_value("key"), kAbsent);
}

// No later write of the key orders it, so only its deadline refuses it.
TEST_F(Writes, PutThatArrivesAfterItsTimeoutIsRefused) {
  start_cluster();
  SimulatedClient& writer = add_client({{"client_request_timeout_ms", "500"}});
  hold_messages({.condition = [](const MessageView& message) {
    return message.envelope.client_request().has_write();
  }});
  EXPECT_EQ(writer.put("key").code, StatusCode::kOutcomeUnknown);
  clear_message_rules();
  get_network().release_held_messages();
  run_for(100ms);
  EXPECT_EQ(read_value("key"), kAbsent);
}

TEST_F(Writes, RetryAtPrimaryFilledFromSnapshotReturnsTheFirstResult) {
  start_cluster({.settings = {{"log_retention_entries", "2"}, kNoArchive}});
  SimulatedClient& writer = add_client({{"client_request_timeout_ms", "30000"}});
  stop_replication_to(*c);
  get_network().block(p->get_host(), writer.get_host());
  const Call& put = writer.start_put("key");
  run_for(10ms);
  get_network().isolate(writer.get_host());
  ASSERT_EQ(read_value("key"), put.value);
  remove_object("key");
  put_objects("filler", 10);
  run_for(500ms);

  const size_t& page_count = count_messages({.to = c, .kind = GroupMessage::kSnapshotPage});
  clear_message_rules();
  move_primary_to(*c);
  wait_until_active();
  ASSERT_GT(page_count, 0);
  get_network().heal();
  // The history checks that the version is the one that the first read returned.
  EXPECT_TRUE(writer.wait_for(put).is_ok());
  EXPECT_EQ(read_value("key"), kAbsent);
}

TEST_F(Writes, ExactlyOneOfTwoPipelinedIfAbsentPutsSucceeds) {
  start_cluster();
  hold_messages({.kind = GroupMessage::kProgress});
  const Call& first = client->start_put("key", {.expected_value = kAbsent});
  const Call& second = client->start_put("key", {.expected_value = kAbsent});
  run_for(20ms);
  clear_message_rules();
  get_network().release_held_messages();
  EXPECT_THAT((std::vector{client->wait_for(first).code, client->wait_for(second).code}),
              testing::UnorderedElementsAre(StatusCode::kOk, StatusCode::kConditionFailed));
}

// The parameter says whether C is already down.
using PowerLossAfterAcknowledgement = ScenarioWith<bool>;
INSTANTIATE_TEST_SUITE_P(Writes, PowerLossAfterAcknowledgement, testing::Bool());

TEST_P(PowerLossAfterAcknowledgement, LosesNoAcknowledgedWrite) {
  start_cluster();
  if (GetParam()) {
    c->cut_power();
    wait_until([&] { return !is_up(*c); });
  }
  std::map<std::string, Value> values = put_objects("key", 10);
  const Call& last = client->start_put("last");
  client->start_put("in flight");
  ASSERT_TRUE(client->wait_for(last).is_ok());
  values["last"] = last.value;
  for (Server* server : cluster->get_servers()) {
    server->cut_power();
  }
  run_for(1s);
  end_faults(*cluster);
  expect_values(values);
}

TEST_F(Writes, RepeatedKillsUnderLoadLeaveIdenticalReplicas) {
  start_cluster({.group_count = 4, .settings = {{"store_checkpoint_entries", "50"}}});
  start_load(/*write_probability=*/0.9);
  for (size_t round = 0; round < 30; ++round) {
    NodeServer& node = cluster->get_nodes()[round % 3];
    run_for(round * 23ms);
    node.kill();
    run_for(round % 4 * 300ms);
    node.start();
    wait_until([&] { return node.get_node().is_booted(); });
    for (const ReplicaStatus& replica : node.get_node().get_replica_statuses()) {
      EXPECT_LE(replica.applied_sequence, replica.commit_sequence);
      EXPECT_LE(replica.commit_sequence, replica.last_version.sequence);
    }
  }
}

}  // namespace
}  // namespace picket::sim
