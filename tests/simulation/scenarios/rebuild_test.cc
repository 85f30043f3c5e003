// S17: what works after a rebuild of the monitors.
#include "simulation/cluster/rebuild.h"

#include "simulation/scenarios/erasure_scenario.h"
#include "unit/client/version_calls.h"

namespace picket::sim {
namespace {

class Rebuild : public ErasureScenario {
 protected:
  Status run_command(const proto::AdminRequest& request) {
    return cluster->get_admin().run_command(request).status();
  }

  void take_backup() { backup = *fetch_monitor_backup(*cluster); }

  // Replaces the monitors, and cuts the power of `restarted_nodes` meanwhile.
  void rebuild_monitors(const std::vector<NodeServer*>& restarted_nodes, bool force = false) {
    replace_monitors(*cluster);
    for (NodeServer* node : restarted_nodes) {
      node->cut_power();
      node->start();
    }
    run_for(15s);
    const Status status = run_command(make_rebuild_command(backup, force));
    if (!status.ok()) throw std::runtime_error(status.message());
  }

  std::string backup;
};

TEST_F(Rebuild, GroupWhosePrimaryKeptRunningRepairsItsFragments) {
  start_with_coded_objects("1+2");
  take_backup();
  rebuild_monitors({b, c});
  wait_until_clean();
  for (uint32_t index = 0; index < 3; ++index) {
    NodeServer& holder = get_holder(index);
    holder.wipe_disk();
    holder.start();
    wait_until_booted(holder);
    wait_until_settled();
  }
  expect_values(values);
}

TEST_F(Rebuild, NodeThatLacksTheMapOfItsBootTakesPart) {
  start_cluster();
  values = put_objects("key", 3);
  take_backup();
  drop_messages({.condition = is_map_update});
  const size_t& reply_count = count_messages({.to = c, .condition = [](const MessageView& message) {
                                                return message.envelope.monitor().has_boot_reply();
                                              }});
  c->kill();
  c->start();
  wait_until([&] { return reply_count != 0; });
  run_for(100ms);
  for (MonitorServer& monitor : cluster->get_monitors()) monitor.cut_power();
  clear_message_rules();
  rebuild_monitors({});
  wait_until_clean();
  EXPECT_EQ(c->get_error(), "");
}

TEST_F(Rebuild, NodesThatWerePausedDuringAForcedOneSupplyTheirBucket) {
  start_cluster({.node_racks = {0, 1, 2, 3}});
  take_backup();
  proto::AdminRequest request;
  request.mutable_create_bucket()->set_name("albums");
  ASSERT_TRUE(run_command(request).ok());
  VersionCalls calls{{cluster->get_world(), client->get_core(), "albums"}};
  ASSERT_TRUE(calls.put("key", "acknowledged").ok());
  for (NodeServer* node : {p, b, c}) node->pause();
  rebuild_monitors({d}, /*force=*/true);
  for (NodeServer* node : {p, b, c}) node->resume();
  request.mutable_restore_bucket_name()->set_name("albums");
  wait_until([&] {
    for (NodeServer* node : {p, b, c}) node->start();  // As a service manager does.
    return run_command(request).ok();
  });
  wait_until_clean();
  EXPECT_EQ(calls.get_body("key"), "acknowledged");
}

TEST_F(Rebuild, KeepsTheFeatureVersionWhileANodeIsGone) {
  start_cluster({.settings = {{"max_feature_version", "4"}}});
  take_backup();
  cluster->get_settings().monitor.max_feature_version = kFeatureVersion;
  wait_until([&] { return cluster->get_map().feature_version == kFeatureVersion; });
  values = put_objects("key", 3);
  c->cut_power();
  rebuild_monitors({p, b}, /*force=*/true);
  EXPECT_EQ(cluster->get_map().feature_version, kFeatureVersion);
}

TEST_F(Rebuild, GroupWithAKeptMemberContinuesAfterAnAcceptedLoss) {
  start_cluster();
  values = put_objects("key", 3);
  take_backup();
  run_for(1s);
  p->kill();
  put_objects("lost", 3);
  for (NodeServer* node : {b, c}) node->cut_power();
  c->wipe_disk();
  p->start();
  proto::AdminRequest request;
  request.mutable_accept_loss()->set_all(true);
  wait_until([&] { return run_command(request).ok(); });
  b->start();
  wait_until([&] { return get_problems().find("1 kept copies") != std::string::npos; });
  rebuild_monitors({p, b}, /*force=*/true);
  c->start();
  wait_until([&] { return run_command(request).ok(); }, 1min);
  wait_until_active();
  expect_values(values);
  wait_until([&] { return get_problems().find("1 kept copies") != std::string::npos; });
  cluster.reset();  // The history has lost writes.
}

// The rebuild cannot tell an unacknowledged entry from one that an accepted loss has omitted.
TEST_F(Rebuild, GroupWithADivergedMemberContinuesAfterAnAcceptedLoss) {
  start_cluster();
  take_backup();
  values = put_objects("key", 3);
  for (const NodeServer* node : {b, c}) stop_replication_to(*node);
  client->start_put("unacknowledged");
  run_for(100ms);
  p->kill();
  clear_message_rules();
  wait_for_failover(*p);
  values.merge(put_objects("later", 3));
  c->cut_power();
  rebuild_monitors({p, b}, /*force=*/true);
  wait_until(
      [&] { return run_command(make_node_command(c->get_id(), proto::NODE_DECLARE_LOST)).ok(); });
  proto::AdminRequest request;
  request.mutable_accept_loss()->set_all(true);
  wait_until([&] { return run_command(request).ok(); }, 1min);
  wait_until_active();
  expect_values(values);
  cluster.reset();  // No third node is left.
}

// The copies look as if the group had moved on to nodes that the backup lacks.
TEST_F(Rebuild, NeedsNoForceIfAnActivationEntryIsOnOneDisk) {
  start_cluster();
  values = put_objects("key", 3);
  take_backup();
  drop_messages({.kind = GroupMessage::kAppend});
  const Epoch backup_epoch = cluster->get_map().epoch;
  change_node(*p, proto::NODE_SET_PRIMARY_AFFINITY, 0);
  wait_until([&] { return get_replica(get_primary()).last_version.epoch > backup_epoch; });
  run_for(100ms);
  for (NodeServer* node : {p, b, c}) node->cut_power();
  clear_message_rules();
  replace_monitors(*cluster);
  for (NodeServer* node : {p, b, c}) node->start();
  run_for(15s);
  ASSERT_TRUE(run_command(make_rebuild_command(backup, /*force=*/false)).ok());
  expect_values(values);
}

}  // namespace
}  // namespace picket::sim
