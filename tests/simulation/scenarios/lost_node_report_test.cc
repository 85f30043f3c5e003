// A node that was declared lost returns only by a boot.
#include "simulation/scenarios/scenario.h"

namespace picket::sim {
namespace {

class LostNodeReports : public Scenario {
 protected:
  void declare_backup_lost() {
    wait_until([this] { return !is_up(*c); });
    change_node(*c, proto::NODE_DECLARE_LOST);
    run_for(1s);
    ASSERT_FALSE(cluster->get_map().get_node(c->get_id()).in);
  }
};

TEST_F(LostNodeReports, LateReportOfTheLastProcessLeavesTheNodeOut) {
  start_cluster({.node_racks = {0, 1, 2, 3}});
  hold_messages({.from = c, .condition = [](const MessageView& message) {
                   return message.envelope.monitor().has_node_report();
                 }});
  run_for(500ms);
  c->cut_power();
  declare_backup_lost();
  wait_until_clean();
  get_network().release_held_messages();
  run_for(10s);
  EXPECT_FALSE(cluster->get_map().get_node(c->get_id()).in);
  convergence.absent_servers = {c->get_endpoint()};
}

TEST_F(LostNodeReports, ProcessThatWasOnlyCutOffBootsAgain) {
  start_cluster({.node_racks = {0, 1, 2, 3}});
  const BootId boot_id = cluster->get_map().get_node(c->get_id()).boot_id;
  cut_off({&c->get_host()});
  declare_backup_lost();
  get_network().heal();
  wait_until([&] {
    c->start();
    return is_up(*c) && cluster->get_map().get_node(c->get_id()).boot_id != boot_id;
  });
}

TEST_F(LostNodeReports, ProcessThatLacksItsBootReplyBootsAgain) {
  start_cluster({.node_racks = {0, 1, 2, 3}});
  const BootId boot_id = cluster->get_map().get_node(c->get_id()).boot_id;
  drop_messages({.condition = [](const MessageView& message) {
    return message.envelope.monitor().has_boot_reply();
  }});
  c->kill();
  c->start();
  wait_until([&] { return cluster->get_map().get_node(c->get_id()).boot_id != boot_id; });
  cut_off({&c->get_host()});
  declare_backup_lost();
  get_network().heal();
  run_for(5s);  // The map with the declaration precedes the reply.
  clear_message_rules();
  wait_until([&] {
    c->start();
    return is_up(*c);
  });
}

}  // namespace
}  // namespace picket::sim
