// Peering after restarts (S15).
#include "simulation/scenarios/scenario.h"

namespace picket::sim {
namespace {

using Restarts = Scenario;

TEST_F(Restarts, GroupActivatesWithoutALongDownMemberAfterTotalPowerLoss) {
  start_cluster({.node_racks = {0, 1, 2, 3}});
  const std::map<std::string, Value> values = put_objects("key", 10);
  for (int index = 0; index < 5; ++index) {
    client->start_put("torn", {.size = 5000});
    run_for(200us);
  }
  for (Server* server : cluster->get_servers()) {
    server->cut_power();
  }
  convergence.absent_servers = {p->get_endpoint()};
  end_faults(*cluster, convergence);

  EXPECT_FALSE(cluster->wait_until([&] { return cluster->is_active(kGroup); }, 9min, 100ms));
  wait_until_active(2min);
  EXPECT_TRUE(cluster->get_map().get_node(p->get_id()).long_down);
  expect_values(values);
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
  // Booting takes an epoch, and a restarted grantor reports one full lease.
  wait_until_active(1500ms);
  EXPECT_EQ(read_value("key"), value);
}

}  // namespace
}  // namespace picket::sim
