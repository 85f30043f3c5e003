// Peering after restarts (S14, S15).
#include "simulation/cluster/rebuild.h"
#include "simulation/scenarios/scenario.h"

namespace picket::sim {
namespace {

class Restarts : public Scenario {
 protected:
  // Kills a new process of `node` after the monitors have granted its boot, and before it serves.
  void interrupt_start(NodeServer& node) {
    const BootId boot_id = cluster->get_map().get_node(node.get_id()).boot_id;
    node.get_disk().set_hung(true);
    node.start();
    wait_until([&] { return cluster->get_map().get_node(node.get_id()).boot_id != boot_id; });
    run_for(1s);
    node.kill();
    node.get_disk().set_hung(false);
  }
};

TEST_F(Restarts, DelayedBootRequestOfAnEndedProcessDoesNotReplaceItsSuccessor) {
  start_cluster();
  hold_messages({.from = b, .condition = [](const MessageView& message) {
                   return message.envelope.monitor().has_boot_request();
                 }});
  b->kill();
  b->start();
  run_for(1s);
  ASSERT_GT(get_network().get_held_count(), 0);
  b->kill();
  clear_message_rules();
  b->start();
  wait_until_clean();

  const BootId boot_id = cluster->get_map().get_node(b->get_id()).boot_id;
  get_network().release_held_messages();
  run_for(1s);
  EXPECT_EQ(cluster->get_map().get_node(b->get_id()).boot_id, boot_id);
  EXPECT_TRUE(b->is_running()) << b->get_error();
}

// Everything loses power during writes, and P never returns.
class TotalPowerLoss : public Scenario {
 protected:
  void lose_power() {
    start_cluster({.node_racks = {0, 1, 2, 3}});
    values_ = put_objects("key", 10);
    for (int index = 0; index < 5; ++index) {
      client->start_put("torn", {.size = 5000});
      run_for(200us);
    }
    for (Server* server : cluster->get_servers()) {
      server->cut_power();
    }
    convergence.absent_servers = {p->get_endpoint()};
    end_faults(*cluster, convergence);
  }

  std::map<std::string, Value> values_;
};

TEST_F(TotalPowerLoss, GroupWaitsUntilTheAbsentMemberIsDeclaredLost) {
  lose_power();
  EXPECT_FALSE(wait_for_activation(1h));
  change_node(*p, proto::NODE_DECLARE_LOST);
  wait_until_active(2s);
  expect_values(values_);
}

TEST_F(TotalPowerLoss, GroupWaitsUntilAnEmptyDiskReplacesTheAbsentMember) {
  lose_power();
  EXPECT_FALSE(wait_for_activation(1min));
  p->wipe_disk();
  p->start();
  convergence.absent_servers.clear();
  wait_until_active(3s);
  expect_values(values_);
}

class OrderlyStop : public Restarts {
 protected:
  void stop_and_power_off(const std::vector<NodeServer*>& nodes) {
    run_for(1s);
    for (NodeServer* node : nodes) node->shut_down();
    wait_until([&] { return std::ranges::none_of(nodes, &NodeServer::is_running); });
    for (NodeServer* node : nodes) node->cut_power();
  }

  void stop_after_the_monitors(NodeServer& node) {
    for (MonitorServer& monitor : cluster->get_monitors()) monitor.shut_down();
    run_for(3s);
    stop_and_power_off({&node});
    for (MonitorServer& monitor : cluster->get_monitors()) monitor.start();
  }

  // Starts B, which must be verified, and lets it acknowledge a write that C lacks. The monitors
  // learn no position of that boot. Then B and P lose power.
  Value write_and_cut_power() {
    drop_messages({.from = b, .condition = [](const MessageView& message) {
                     return message.envelope.monitor().has_node_report();
                   }});
    b->start();
    wait_until_booted(*b);
    EXPECT_TRUE(get_replica(*b).verified);
    stop_replication_to(*c);
    const Value value = put_object("key");
    for (NodeServer* node : {p, b}) node->cut_power();
    clear_message_rules();
    return value;
  }
};

TEST_F(OrderlyStop, GroupActivatesAtOnceAfterEveryHostRebootsAndOneNeverReturns) {
  start_cluster({.node_racks = {0, 1, 2, 3}});
  const std::map<std::string, Value> values = put_objects("key", 10);
  stop_and_power_off({p, b, c, d});
  for (MonitorServer& monitor : cluster->get_monitors()) monitor.cut_power();
  convergence.absent_servers = {p->get_endpoint()};
  end_faults(*cluster, convergence);
  wait_until_active(15s);
  expect_values(values);
  change_node(*p, proto::NODE_MARK_OUT);
}

TEST_F(OrderlyStop, MonitorsThatStopWithTheNodesStoreTheirRecords) {
  start_cluster({.node_racks = {0, 1, 2, 3}});
  const std::map<std::string, Value> values = put_objects("key", 10);
  run_for(1s);
  for (MonitorServer& monitor : cluster->get_monitors()) monitor.shut_down();
  run_for(500ms);
  for (NodeServer& node : cluster->get_nodes()) node.shut_down();
  wait_until([&] { return std::ranges::none_of(cluster->get_servers(), &Server::is_running); },
             10s);
  for (Server* server : cluster->get_servers()) server->cut_power();
  convergence.absent_servers = {p->get_endpoint()};
  end_faults(*cluster, convergence);
  wait_until_active(15s);
  expect_values(values);
  change_node(*p, proto::NODE_MARK_OUT);
}

TEST_F(OrderlyStop, NodeThatStopsAfterTheMonitorsBootsVerified) {
  start_cluster();
  stop_after_the_monitors(*b);
  stop_replication_to(*b);
  interrupt_start(*b);
  b->start();
  wait_until_booted(*b);
  EXPECT_TRUE(get_replica(*b).verified);
  clear_message_rules();
}

TEST_F(OrderlyStop, GroupActivatesWithoutAThirdNodeAlthoughTheMonitorsStoppedFirst) {
  start_cluster({.node_racks = {0, 1, 2, 3}});
  const std::map<std::string, Value> values = put_objects("key", 10);
  for (MonitorServer& monitor : cluster->get_monitors()) monitor.shut_down();
  run_for(3s);
  stop_and_power_off({p, b, c, d});
  convergence.absent_servers = {p->get_endpoint()};
  end_faults(*cluster, convergence);
  wait_until_active(15s);
  expect_values(values);
  change_node(*p, proto::NODE_MARK_OUT);
}

TEST_F(OrderlyStop, RecordOnAnOldDiskVerifiesNoLaterBoot) {
  start_cluster();
  stop_after_the_monitors(*b);
  const ServerImage image = b->save_image();
  const Value value = write_and_cut_power();
  b->restore_image(image);
  b->start();
  wait_until_booted(*b);
  EXPECT_FALSE(get_replica(*b).verified);
  EXPECT_FALSE(wait_for_activation(1min));
  p->start();
  wait_until_active();
  EXPECT_EQ(read_value("key"), value);
}

TEST_F(OrderlyStop, RecordOnADiskVerifiesNoBootAfterARebuildOfTheMonitors) {
  start_cluster();
  const std::string backup = *fetch_monitor_backup(*cluster);
  stop_after_the_monitors(*b);
  const ServerImage image = b->save_image();
  const Value value = write_and_cut_power();
  c->kill();
  b->restore_image(image);
  replace_monitors(*cluster);
  stop_replication_to(*b);
  for (NodeServer* node : {p, b, c}) node->start();
  run_for(15s);
  ASSERT_TRUE(cluster->get_admin().run_command(make_rebuild_command(backup, false)).ok());
  wait_until_booted(*b);
  EXPECT_FALSE(get_replica(*b).verified);
  clear_message_rules();
  EXPECT_EQ(read_value("key"), value);
}

TEST_F(OrderlyStop, MonitorsRebootInTurnWhileTheThirdIsDown) {
  start_cluster();
  auto& monitors = cluster->get_monitors();
  monitors[2].cut_power();
  for (const size_t index : {0, 1, 1, 0}) {
    run_for(5s);
    monitors[index].shut_down();
    wait_until([&] { return !monitors[index].is_running(); }, 3s);
    monitors[index].cut_power();
    run_for(10s);
    monitors[index].start();
    wait_until([&] { return cluster->find_leader() != nullptr; }, 3s);
  }
}

TEST_F(OrderlyStop, AnyTwoMonitorsStartAfterTheWholeClusterHasStoppedInTurn) {
  start_cluster();
  run_for(10s);
  for (NodeServer& node : cluster->get_nodes()) node.shut_down();
  auto& monitors = cluster->get_monitors();
  for (MonitorServer& monitor : monitors) {
    monitor.shut_down();
    wait_until([&] { return !monitor.is_running(); });
  }
  for (const size_t index : {0, 1}) monitors[index].start();
  wait_until([&] { return cluster->find_leader() != nullptr; }, 3s);
}

TEST_F(OrderlyStop, RecordOutlastsCrashesDuringTheNextStart) {
  start_cluster();
  stop_and_power_off({b});
  stop_replication_to(*b);
  interrupt_start(*b);
  interrupt_start(*b);
  b->start();
  wait_until_booted(*b);
  EXPECT_TRUE(get_replica(*b).verified);
  clear_message_rules();
}

TEST_F(Restarts, MarkerOutlastsCrashesDuringAStart) {
  start_cluster();
  const Value value = put_object("key");
  run_for(1s);
  b->kill();
  interrupt_start(*b);
  interrupt_start(*b);
  p->kill();
  run_for(3s);
  b->start();
  wait_until_booted(*b);
  EXPECT_TRUE(get_replica(*b).verified);
  wait_until_active(3s);
  EXPECT_EQ(read_value("key"), value);
}

TEST_F(Restarts, CrashDuringAStartHidesNoRollback) {
  start_cluster();
  run_for(1s);
  const ServerImage image = b->save_image();
  put_object("key");
  b->kill();
  b->restore_image(image);
  stop_replication_to(*b);
  interrupt_start(*b);
  b->start();
  wait_until_booted(*b);
  EXPECT_FALSE(get_replica(*b).verified);
  clear_message_rules();
}

TEST_F(OrderlyStop, ImageOfTheStopIsUnverifiedAfterALaterBoot) {
  start_cluster();
  stop_and_power_off({b});
  const ServerImage image = b->save_image();
  // The monitors learn no position of the next boot.
  drop_messages({.from = b, .condition = [](const MessageView& message) {
                   return message.envelope.monitor().has_node_report();
                 }});
  b->start();
  wait_until_booted(*b);
  EXPECT_TRUE(get_replica(*b).verified);
  stop_replication_to(*c);
  const Value w = put_object("key");

  p->cut_power();
  b->cut_power();
  b->restore_image(image);
  clear_message_rules();
  b->start();
  wait_until_booted(*b);
  EXPECT_FALSE(get_replica(*b).verified);
  EXPECT_FALSE(wait_for_activation(1min));
  p->start();
  wait_until_active();
  EXPECT_EQ(read_value("key"), w);
}

TEST_F(OrderlyStop, EarlierImageOfTheSameBootIsRolledBack) {
  start_cluster();
  const ServerImage image = b->save_image();
  put_object("key");
  stop_and_power_off({b});
  stop_replication_to(*b);
  b->restore_image(image);
  b->start();
  wait_until_booted(*b);
  EXPECT_FALSE(get_replica(*b).verified);
  EXPECT_TRUE(get_replica(*b).rolled_back);
  clear_message_rules();
}

TEST_F(OrderlyStop, NodeExitsWithoutTheMonitors) {
  start_cluster();
  run_for(1s);
  pause_monitors();
  b->shut_down();
  wait_until([&] { return !b->is_running(); }, 7s);
  EXPECT_EQ(b->get_error(), "");
}

TEST_F(Restarts, GroupsActivateWhenAHostRebootsWhileAnotherRackIsDown) {
  start_cluster({.node_racks = {0, 0, 1, 1, 2, 2}, .group_count = 16});
  const std::map<std::string, Value> values = put_objects("key", 50);
  std::deque<NodeServer>& nodes = cluster->get_nodes();
  nodes[0].cut_power();
  nodes[1].cut_power();
  run_for(5s);
  nodes[2].cut_power();
  run_for(5s);
  nodes[2].start();

  wait_until([&] { return cluster->are_all_groups_active(); }, 3s);
  expect_values(values);
}

TEST_F(Restarts, ServiceResumesAtOnceWhenOneOfTwoKilledNodesRestarts) {
  start_cluster();
  stop_replication_to(*c);
  const Value value = put_object("key");
  p->kill();
  b->kill();
  clear_message_rules();
  run_for(3s);
  b->start();
  // Booting takes an epoch.
  wait_until_active(1500ms);
  EXPECT_EQ(read_value("key"), value);
}

}  // namespace
}  // namespace picket::sim
