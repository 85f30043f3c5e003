// S20b and S20j: losses and rebuilds of the monitors across splits.
#include "simulation/scenarios/scenario.h"

namespace picket::sim {
namespace {

using testing::HasSubstr;
using Values = std::map<std::string, Value>;

class SplitRecovery : public Scenario {
 protected:
  Status run_command(const proto::AdminRequest& request) {
    return cluster->get_admin().run_command(request).status();
  }

  void split_next_group() {
    const auto group_count = static_cast<uint32_t>(cluster->get_map().groups.size());
    ASSERT_TRUE(run_command(make_split_command(group_count + 1, /*force=*/true)).ok());
  }

  void take_backup() {
    proto::AdminRequest request;
    request.mutable_get_backup();
    backup = cluster->get_admin().run_command(request)->backup();
  }

  void replace_monitors() {
    for (MonitorServer& monitor : cluster->get_monitors()) {
      monitor.cut_power();
      monitor.wipe_disk();
    }
    clear_message_rules();
    for (MonitorServer& monitor : cluster->get_monitors()) {
      monitor.permit_bootstrap();
      monitor.start();
    }
  }

  void rebuild(bool force) {
    run_for(15s);
    proto::AdminRequest request;
    request.mutable_rebuild()->set_backup(backup);
    request.mutable_rebuild()->set_force(force);
    const Status status = run_command(request);
    ASSERT_TRUE(status.ok()) << status.message();
  }

  // A rebuild also keeps the copies that only lag.
  void discard_copies_until_clean() {
    proto::AdminRequest request;
    request.mutable_discard_copies()->set_all(true);
    for (int round = 0; round < 5 && !cluster->wait_until_clean(10s); ++round) {
      std::ignore = run_command(request);
    }
  }

  void write_objects() {
    for (const auto& [key, value] : put_objects("key", 12)) values[key] = value;
  }

  // Only C gets the map that splits group 0, and it lacks the newest writes.
  void split_only_lagging_member() {
    start_cluster();
    write_objects();
    take_backup();
    stop_replication_to(*c);
    write_objects();
    for (const NodeServer* node : {p, b}) drop_messages({.to = node, .condition = is_map_update});
    split_next_group();
    wait_until([&] { return c->find_replica(GroupId{2}).has_value(); });
    for (NodeServer* node : {p, b}) node->cut_power();
  }

  std::string backup;
  Values values;
};

TEST_F(SplitRecovery, RebuildCountsAnUnsplitCopyForBothChildren) {
  split_only_lagging_member();
  c->cut_power();
  replace_monitors();
  for (NodeServer* node : {p, b, c}) node->start();
  rebuild(/*force=*/false);
  EXPECT_EQ(cluster->get_map().split_count, 1);
  wait_until_clean();
  expect_values(values);
}

TEST_F(SplitRecovery, RebuildFindsTheWritesOfChildrenThatHaveMoved) {
  start_cluster({.node_racks = {0, 1, 2, 0, 1, 2}});
  write_objects();
  take_backup();
  split_next_group();
  for (const NodeServer* node : {p, b, c}) change_node(*node, proto::NODE_MARK_OUT);
  wait_until_clean();
  split_next_group();
  write_objects();
  for (NodeServer& node : cluster->get_nodes()) node.cut_power();
  replace_monitors();
  for (NodeServer& node : cluster->get_nodes()) node.start();
  rebuild(/*force=*/false);
  EXPECT_EQ(cluster->get_map().split_count, 2);
  expect_values(values);
  discard_copies_until_clean();
}

TEST_F(SplitRecovery, LateDiskWithChildrenSplitsTheRebuiltMap) {
  split_only_lagging_member();
  c->cut_power();
  replace_monitors();
  for (NodeServer* node : {p, b}) node->start();
  rebuild(/*force=*/true);
  run_for(5s);
  EXPECT_EQ(cluster->get_map().split_count, 0);
  c->start();
  wait_until_clean();
  EXPECT_EQ(cluster->get_map().split_count, 1);
  expect_values(values);
}

TEST_F(SplitRecovery, NodeAndClientThatGetFewerGroupsStayCorrect) {
  split_only_lagging_member();
  c->pause();
  replace_monitors();
  for (NodeServer* node : {p, b}) node->start();
  rebuild(/*force=*/true);
  c->resume();
  wait_until([&] { return !c->is_running(); });
  EXPECT_THAT(c->get_error(), HasSubstr("restart the node"));
  c->start();
  wait_until_clean();
  EXPECT_EQ(cluster->get_map().split_count, 1);
  expect_values(values);
}

TEST_F(SplitRecovery, CopyFromBeforeALossAndASplitIsKeptForBothChildren) {
  start_cluster({.node_racks = {0, 1, 2, 3}});
  write_objects();
  run_for(1s);
  stop_replication_to(*c);
  put_objects("lost", 12);
  for (NodeServer* node : {p, b}) node->cut_power();
  b->wipe_disk();
  b->start();
  clear_message_rules();
  run_for(15s);
  proto::AdminRequest request;
  request.mutable_accept_loss()->set_all(true);
  ASSERT_TRUE(run_command(request).ok());
  run_for(10s);
  split_next_group();
  p->start();
  run_for(20s);
  EXPECT_THAT(get_problems(), HasSubstr("2 kept copies"));

  // The monitors remember the kept copies of a stopped node through a further split.
  p->kill();
  split_next_group();
  EXPECT_THAT(get_problems(), HasSubstr("3 kept copies"));
  request.mutable_discard_copies()->set_group(3);
  ASSERT_TRUE(run_command(request).ok());
  p->start();
  run_for(20s);
  EXPECT_THAT(get_problems(), HasSubstr("2 kept copies"));
  for (const GroupId group : {GroupId{2}, GroupId{4}}) {
    EXPECT_LT(p->find_replica(group).value().last_version.epoch,
              cluster->get_map().get_group(group).loss_epoch);
  }
  expect_values(values);
  cluster.reset();  // The history has lost writes.
}

TEST_F(SplitRecovery, NoRequestFailsDuringThreeDoublings) {
  start_cluster({.node_racks = {0, 1, 2, 3}, .settings = {{"split_delay_ms", "0"}}});
  start_load();
  ASSERT_TRUE(run_command(make_split_command(8, /*force=*/false)).ok());
  wait_until([&] { return cluster->get_map().groups.size() == 8; });
  run_for(1s);
  for (const Call& call : cluster->get_history().get_calls()) {
    EXPECT_TRUE(!call.is_finished() || is_answered(call) ||
                call.code == StatusCode::kConditionFailed || call.code == StatusCode::kInvalidRange)
        << call.error;
  }
}

TEST_F(SplitRecovery, ScrubSkipsNoGroupThatSplitsAfterItsComparison) {
  start_cluster();
  write_objects();
  split_next_group();
  wait_until_clean();
  proto::AdminRequest request;
  request.mutable_start_scrub();
  ASSERT_TRUE(run_command(request).ok());
  request.mutable_get_scrub();
  const auto get_scrub = [&] { return cluster->get_admin().run_command(request)->scrub(); };
  wait_until([&] { return get_scrub().finished(); });
  drop_messages({.to = p, .condition = is_map_update});
  split_next_group();
  EXPECT_EQ(get_scrub().skipped_group_count(), 0);
  clear_message_rules();
}

// Splits, moves and stops in random order, and then a loss of all monitors and of some power.
class RandomSplitRebuild : public SplitRecovery, public testing::WithParamInterface<int> {};

TEST_P(RandomSplitRebuild, LosesNoWrite) {
  start_cluster(
      {.seed = static_cast<uint64_t>(GetParam()), .node_racks = {0, 1, 2, 3, 4}, .group_count = 2});
  Random& random = cluster->get_world().get_random();
  NodeServer& late_node = cluster->get_nodes()[0];
  const size_t backup_step = random.draw_index(4);
  for (size_t step = 0; step < 8; ++step) {
    if (step == backup_step) take_backup();
    if (random.draw_bool(0.6)) split_next_group();
    if (random.draw_bool(0.15)) late_node.cut_power();
    if (random.draw_bool(0.15)) change_node(cluster->get_nodes()[1], proto::NODE_MARK_OUT);
    if (random.draw_bool(0.7)) write_objects();
  }
  split_next_group();
  run_for(random.draw_duration({0ms, 30ms}));
  const double power_loss_probability = random.draw_choice({0.5, 1.0, 1.0});
  for (NodeServer& node : cluster->get_nodes()) {
    if (random.draw_bool(power_loss_probability)) node.cut_power();
  }
  replace_monitors();
  const bool is_late = !late_node.is_running() && random.draw_bool(0.5);
  for (NodeServer& node : cluster->get_nodes()) {
    if (&node != &late_node || !is_late) node.start();
  }
  rebuild(/*force=*/is_late);
  run_for(random.draw_duration({0s, 10s}));
  late_node.start();
  discard_copies_until_clean();
  expect_values(values);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomSplitRebuild, testing::Range(1, 31));

}  // namespace
}  // namespace picket::sim
