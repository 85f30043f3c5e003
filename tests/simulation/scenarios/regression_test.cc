// Bugs that random seeds found. journal/bugs-simulation.md describes each.
#include "simulation/scenarios/scenario.h"

namespace picket::sim {
namespace {

using Regression = Scenario;

TEST_F(Regression, WipedNodeIsNotAccusedWhileItWaitsToBecomeALearner) {
  start_cluster();
  proto::AdminRequest request;
  request.set_set_recovery_paused(true);
  ASSERT_TRUE(client->run_command(request).ok());
  b->wipe_disk();
  b->start();
  run_for(15s);
  EXPECT_TRUE(is_up(*b));

  request.set_set_recovery_paused(false);
  ASSERT_TRUE(client->run_command(request).ok());
  wait_until_clean();
}

TEST_F(Regression, PeeringDoesNotCopyFromASourceThatRebootedWithoutItsIndex) {
  start_cluster({.settings = {{"store_checkpoint_entries", "5"},
                              {"store_min_segment_bytes", "16384"},
                              {"store_max_segment_bytes", "16384"}}});
  convergence.scrub = true;
  std::map<std::string, Value> values = put_objects("key", 50);
  run_for(6s);
  stop_replication_to(*c);
  values.merge(put_objects("missed by C", 1));
  const size_t& copy_count = count_messages({c, b, GroupMessage::kCopyRequest});
  drop_messages({p, c, GroupMessage::kQueryReply});
  move_primary_to(*c);
  wait_until([&] { return copy_count > 0; });

  b->kill();
  b->corrupt_index();
  b->start();
  wait_until([&] { return b->get_node().is_booted(); });
  clear_message_rules();
  drop_messages({p, c, GroupMessage::kQueryReply});
  EXPECT_FALSE(cluster->wait_until(
      [&] { return get_replica(*c).rolled_back || cluster->is_active(kGroup); }, 3s, 1ms));
  clear_message_rules();
  expect_values(values);
}

TEST_F(Regression, SnapshotWhoseBaseIsInTheLogEndsADivergence) {
  start_cluster({.settings = {{"log_retention_entries", "1"}, kNoArchive}});
  SimulatedClient& writer = add_client({{"client_request_timeout_ms", "50"}});
  // P stores a second put, which nobody else gets, before it learns that the first is committed.
  hold_messages({.kind = GroupMessage::kProgress});
  const Call& committed = client->start_put("committed");
  run_for(10ms);
  stop_replication_to(*b);
  stop_replication_to(*c);
  writer.put("divergent");
  clear_message_rules();
  stop_replication_to(*b);
  stop_replication_to(*c);
  get_network().release_held_messages();
  ASSERT_TRUE(client->wait_for(committed).is_ok());
  wait_until(
      [&] { return get_replica(*b).log_entry_count + get_replica(*c).log_entry_count == 0; });

  // The successor can commit nothing more without P.
  p->kill();
  wait_until([&] { return &get_primary() != p && get_replica(get_primary()).log_entry_count > 0; });
  p->start();
  wait_until_active(5s);
  EXPECT_EQ(read_value("committed"), committed.value);
}

TEST_F(Regression, PeeringCopiesPastEntriesThatThePrimaryAlreadyHolds) {
  start_cluster({.settings = {{"append_batch_entries", "1"}}});
  SimulatedClient& writer = add_client({{"client_request_timeout_ms", "50"}});
  // Every replica gets three puts, which none knows to be committed. Only P gets a fourth.
  drop_messages({.kind = GroupMessage::kProgress});
  for (const char* key : {"first", "second", "third"}) {
    writer.put(key);
  }
  drop_messages({.kind = GroupMessage::kAppend});
  writer.put("divergent");
  p->kill();
  wait_until([&] { return &get_primary() != p; });
  NodeServer& successor = get_primary();
  NodeServer& third = &successor == b ? *c : *b;
  wait_until(
      [&] { return get_replica(successor).last_version.epoch == get_record().interval_epoch; });

  // The successor's activation entry makes its log the chosen one, which P has to copy.
  p->start();
  wait_until([&] { return is_up(*p); });
  get_network().isolate(third.get_host());
  wait_until([&] { return !is_up(third); });
  successor.shut_down();
  wait_until([&] { return &get_primary() == p; });
  clear_message_rules();
  wait_until_active(3s);
}

TEST_F(Regression, AbsentNodeAndClientFindALeaderThatWasAddedMeanwhile) {
  start_cluster();
  cut_off({&c->get_host(), &client->get_host()});
  wait_until([&] { return !is_up(*c); });
  MonitorServer& added = cluster->add_monitor();
  get_network().partition({&added.get_host()}, {&c->get_host(), &client->get_host()});
  added.start();
  ASSERT_TRUE(cluster->get_admin().run_command(make_monitor_command(added, added.get_name())).ok());
  // Restarts each leader, until the new monitor wins an election.
  wait_until(
      [&] {
        run_for(1s);
        std::ranges::for_each(cluster->get_monitors(), &Server::start);
        MonitorServer* leader = cluster->find_leader();
        if (leader != nullptr && leader != &added) {
          leader->kill();
        }
        return leader == &added;
      },
      5min);

  end_faults(*cluster);
  wait_until([&] { return is_up(*c); });
  proto::AdminRequest request;
  request.mutable_get_status();
  EXPECT_TRUE(client->run_command(request).ok());
  EXPECT_EQ(cluster->find_leader(), &added);
}

TEST_F(Regression, DeadFormerMemberIsMarkedDown) {
  start_cluster({.node_racks = {0, 1, 2, 3}});
  // The former member stays in the record for as long as B lacks a body.
  drop_messages({.to = b, .kind = GroupMessage::kBodyReply});
  b->kill();
  put_object("key");
  b->start();
  change_node(*c, proto::NODE_MARK_OUT);
  wait_until([&] { return !get_record().former_members.empty(); });
  run_for(1s);
  c->cut_power();
  wait_until([&] { return !is_up(*c); });
  EXPECT_THAT(get_record().former_members, testing::SizeIs(1));
}

}  // namespace
}  // namespace picket::sim
