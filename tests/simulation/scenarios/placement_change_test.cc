// Where replicas and fragments go after returns, losses, rebuilds and changes of weight.
#include "map/members.h"
#include "simulation/scenarios/operator_scenario.h"

namespace picket::sim {
namespace {

class PlacementChange : public OperatorScenario {
 protected:
  // Repeats `accept-loss --all` until every group is active.
  void accept_losses() {
    proto::AdminRequest request;
    request.mutable_accept_loss()->set_all(true);
    for (int round = 0; round < 10 && !cluster->are_all_groups_active(); ++round) {
      run_for(10s);
      std::ignore = run_command(request);
      run_for(3s);
    }
    ASSERT_TRUE(cluster->are_all_groups_active());
  }

  // Loses the writes that only nodes 0 and 1 have. Node 0 then returns with kept copies.
  void create_kept_copies() {
    stop_node(get_node(2));
    put_objects("lost", 100);
    stop_node(get_node(0));
    get_node(1).wipe_disk();
    get_node(1).start();
    get_node(2).start();
    accept_losses();
    run_for(10s);
    get_node(0).start();
    run_for(20s);
    ASSERT_THAT(get_problems(), testing::HasSubstr("kept copies"));
  }

  void split_all_groups() {
    const size_t group_count = 2 * cluster->get_map().groups.size();
    ASSERT_TRUE(run_command(make_split_command(group_count, /*force=*/true)).ok());
    wait_until([&] { return cluster->get_map().groups.size() == group_count; }, 5min);
    wait_until_clean();
  }

  std::string take_backup() {
    proto::AdminRequest request;
    request.mutable_get_backup();
    return run_command(request)->backup();
  }

  void rebuild_after_power_loss(const std::string& backup) {
    for (Server* server : cluster->get_servers()) server->cut_power();
    for (MonitorServer& monitor : cluster->get_monitors()) {
      monitor.wipe_disk();
      monitor.permit_bootstrap();
    }
    for (Server* server : cluster->get_servers()) server->start();
    run_for(15s);
    proto::AdminRequest request;
    request.mutable_rebuild()->set_backup(backup);
    const Status status = run_command(request).status();
    ASSERT_TRUE(status.ok()) << status.message();
    wait_until_clean();
  }
};

TEST_F(PlacementChange, NodeThatMissedASplitReusesItsReplicas) {
  constexpr size_t kTotalBytes = 600'000;
  start_cluster({.node_racks = {0, 1, 2, 0, 1, 2, 0, 1, 2},
                 .group_count = 24,
                 .settings = {{"mark_out_delay_ms", "2000"}, {"split_delay_ms", "0"}}});
  put_objects("key", kTotalBytes / 2000, 2000);
  run_for(2s);
  NodeServer& node = get_node(0);
  stop_node(node);
  run_for(10s);
  wait_until_clean();
  split_all_groups();
  node.start();
  run_for(20s);
  wait_until_clean();
  ASSERT_GT(count_replicas(node), 0);
  const double fetched_bytes = node.get_metric("node_recovered_bytes_total");
  EXPECT_LT(fetched_bytes, 0.15 * kTotalBytes / 3);
}

TEST_F(PlacementChange, LowerWeightGivesANodeItsShare) {
  constexpr uint64_t kGroupCount = 466;
  start_cluster({.node_racks = {0, 1, 2, 3, 0, 1, 2}, .group_count = kGroupCount});
  NodeServer& node = get_node(1);
  change_node(node, proto::NODE_SET_WEIGHT, 0.25);
  run_for(2s);
  wait_until_clean();
  const double share = kReplicaCount * kGroupCount * 0.25 / 6.25;
  const uint32_t replica_count = count_replicas(node);
  EXPECT_LE(replica_count, 1.05 * share);
}

TEST_F(PlacementChange, RebuildKeepsTheCapacityWeightOfANewerNode) {
  start_cluster({.node_racks = {0, 1, 2, 0, 1, 2}, .group_count = 12});
  std::string backup = take_backup();
  NodeServer& node = cluster->add_node(0);
  node.get_disk().conditions.capacity_bytes *= 4;
  node.start();
  run_for(10s);
  wait_until_clean();
  ASSERT_EQ(cluster->get_map().get_node(node.get_id()).weight, 4);
  rebuild_after_power_loss(backup);
  run_for(10s);
  EXPECT_EQ(cluster->get_map().get_node(node.get_id()).weight, 4);
}

TEST_F(PlacementChange, NodeGetsItsShareAfterItsKeptCopiesAreDiscarded) {
  start_cluster({.group_count = 4, .settings = {{"spread_interval_ms", "2000"}}});
  create_kept_copies();
  for (const uint32_t rack : {0, 1, 2}) cluster->add_node(rack).start();
  run_for(30s);
  wait_until_clean();
  ASSERT_EQ(count_replicas(get_node(0)), 0);
  proto::AdminRequest request;
  request.mutable_discard_copies()->set_all(true);
  ASSERT_TRUE(run_command(request).ok());
  run_for(10s);
  run_for(1min);
  const uint32_t replica_count = count_replicas(get_node(0));
  EXPECT_GT(replica_count, 0);
  skip_final_checks();
}

TEST_F(PlacementChange, NodeWithAKeptCopyIsPassedOverInOneRack) {
  start_cluster({.node_racks = std::vector<uint32_t>(5, 0), .group_count = 40});
  create_kept_copies();
  const bool is_clean = cluster->wait_until_clean(1min);
  EXPECT_TRUE(is_clean);
  skip_final_checks();
}

TEST_F(PlacementChange, ConvertingBackReleasesALostHolder) {
  options.node_racks = {0, 1, 2, 3};
  start_with_coded_objects();
  NodeServer& holder = get_outside_holder();
  declare_lost(holder);
  set_erasure_code("replicas");
  run_for(2min);
  ASSERT_EQ(count_rows(proto::CODING_CODED), 0);
  const bool is_removed = run_command(make_node_command(holder.get_id(), proto::NODE_REMOVE)).ok();
  EXPECT_TRUE(is_removed);
  skip_final_checks();
}

TEST_F(PlacementChange, LostBodiesBlockNoMoveOfAnotherGroup) {
  options = {.node_racks = {0, 1, 2, 0, 1, 2}, .group_count = 48, .settings = options.settings};
  options.settings["max_moves_per_node"] = "1";
  start_cluster(options);
  std::set<GroupId> damaged_groups;
  for (const auto& [key, value] : put_objects("key", 32, 1000)) {
    damaged_groups.insert(cluster->find_group(key));
    run_for(100ms);
    for (NodeServer& node : cluster->get_nodes()) {
      node.get_disk().corrupt_occurrences(make_body_token(value));
    }
  }
  scrub_cluster();
  cluster->add_node(0).start();
  run_for(30s);
  // The move that occupies the new node's slot must still have a source afterwards.
  const auto is_moving_from_node_0 = [](const GroupRecord& record) {
    return !record.learners.empty() && contains_node(record.members, NodeId{0});
  };
  const NodeId lost_node{
      std::ranges::any_of(cluster->get_map().groups, is_moving_from_node_0) ? 3U : 0U};
  declare_lost(cluster->get_node(lost_node));
  run_for(1min);
  size_t degraded_count = 0;
  for (const GroupId group : cluster->get_map().get_group_ids()) {
    degraded_count += !damaged_groups.contains(group) &&
                      contains_node(cluster->get_map().get_group(group).members, lost_node);
  }
  EXPECT_EQ(degraded_count, 0);
  EXPECT_TRUE(std::ranges::all_of(cluster->get_map().groups, [](const GroupRecord& record) {
    return record.learners.empty();
  }));
  skip_final_checks();
}

// The other four nodes are in two racks.
TEST_F(PlacementChange, SlowDiskOfTheThirdRackIsNotMarkedOut) {
  start_cluster({.node_racks = {0, 1, 2, 0, 1},
                 .group_count = 8,
                 .settings = {{"slow_disk_drain_delay_ms", "5000"}}});
  NodeServer& node = get_node(2);
  node.get_disk().conditions.write_latency = {1500ms, 1500ms};
  wait_until([&] { return cluster->get_map().get_node(node.get_id()).slow; }, 1min);
  run_for(1min);
  const uint32_t unseparated_count = get_status().groups().unseparated();
  EXPECT_EQ(unseparated_count, 0);
}

}  // namespace
}  // namespace picket::sim
