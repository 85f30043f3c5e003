// Faults beyond the model, after which a group serves older data instead of refusing requests.
#include "simulation/cluster/rebuild.h"
#include "simulation/scenarios/operator_scenario.h"

namespace picket::sim {
namespace {

class UndetectedLoss : public OperatorScenario {
 protected:
  // A refusal would be right too.
  void expect_older_value(Value acknowledged_value) {
    run_for(30s);
    const Call& get = client->get("key");
    const bool is_right = !is_answered(get) || get.value == acknowledged_value;
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_right), "is_right");
    skip_final_checks();
  }
};

TEST_F(UndetectedLoss, KnownIssueSlightRollbackBesideAnEmptyDiskIsRefused) {
  start_cluster();
  put_object("key");
  run_for(2s);
  const ServerImage image = b->save_image();
  drop_messages({.from = b, .condition = [](const MessageView& message) {
                   return message.envelope.monitor().has_node_report();
                 }});
  stop_replication_to(*c);
  const Value value = put_object("key");
  for (NodeServer* node : {p, b}) node->cut_power();
  b->restore_image(image);
  p->wipe_disk();
  clear_message_rules();
  for (NodeServer* node : {p, b}) node->start();
  expect_older_value(value);
}

// The backup and the remaining nodes predate an accepted loss.
TEST_F(UndetectedLoss, KnownIssueForcedRebuildWithoutTheNewestCopiesServesNoOlderValue) {
  start_cluster({.node_racks = {0, 1, 2, 3, 4}});
  put_object("key");
  const std::string backup = *fetch_monitor_backup(*cluster);
  for (NodeServer* node : {b, c}) node->kill();
  proto::AdminRequest request;
  request.mutable_accept_loss()->set_all(true);
  wait_until([&] { return run_command(request).ok(); });
  for (NodeServer* node : {b, c}) change_node(*node, proto::NODE_MARK_OUT);
  wait_until_clean();
  const Value value = put_object("key");
  for (NodeServer& node : cluster->get_nodes()) node.kill();
  replace_monitors(*cluster);
  for (NodeServer* node : {b, c}) node->start();
  run_for(15s);
  ASSERT_TRUE(run_command(make_rebuild_command(backup, /*force=*/true)).ok());
  expect_older_value(value);
}

}  // namespace
}  // namespace picket::sim
