// Moves whose learner is up, but cannot receive the replica.
#include "map/members.h"
#include "simulation/scenarios/operator_scenario.h"

namespace picket::sim {
namespace {

class StalledMove : public OperatorScenario {
 protected:
  void start_with_objects(const std::vector<uint32_t>& racks, uint64_t group_count) {
    options.node_racks = racks;
    options.group_count = group_count;
    options.settings["max_moves_per_node"] = "1";
    start_cluster(options);
    put_objects("photo", 20 * group_count, 100'000);
    run_for(2s);
  }

  // Returns a learner of `group` that has received nothing yet.
  NodeServer& wait_for_learner(GroupId group) {
    const auto get_learners = [&] { return cluster->get_map().get_group(group).learners; };
    EXPECT_TRUE(cluster->wait_until([&] { return !get_learners().empty(); }, 30s, 50us));
    return cluster->get_node(get_learners().front().node);
  }

  static void fill_disk(NodeServer& node) {
    node.get_disk().conditions.capacity_bytes = node.get_disk().get_used_bytes();
  }

  bool is_member(const NodeServer& node) {
    return contains_node(get_record().members, node.get_id());
  }
};

TEST_F(StalledMove, RepairLeavesALearnerThatItsPrimaryCannotReach) {
  start_with_objects({0, 1, 2, 3, 4}, 1);
  stop_node(*b);
  change_node(*b, proto::NODE_MARK_OUT);
  NodeServer& learner = wait_for_learner(kGroup);
  get_network().partition({&get_primary().get_host()}, {&learner.get_host()});
  EXPECT_TRUE(cluster->wait_until_clean(2min)) << get_problems();
  EXPECT_FALSE(is_member(*b));
}

TEST_F(StalledMove, DrainLeavesALearnerWhoseDiskHasFilled) {
  use_small_segments();
  start_with_objects({0, 1, 2, 3, 4}, 1);
  ASSERT_TRUE(try_drain(*b));
  NodeServer& learner = wait_for_learner(kGroup);
  fill_disk(learner);
  EXPECT_TRUE(cluster->wait_until_clean(2min)) << get_problems();
  EXPECT_FALSE(is_member(*b));
  EXPECT_FALSE(is_member(learner));
}

TEST_F(StalledMove, RepairLeavesALearnerWhoseDiskHasFilled) {
  use_small_segments();
  start_with_objects({0, 1, 2, 3, 4}, 1);
  stop_node(*b);
  change_node(*b, proto::NODE_MARK_OUT);
  fill_disk(wait_for_learner(kGroup));
  EXPECT_TRUE(cluster->wait_until_clean(15min)) << get_problems();
}

// Node 2 is the primary of every group, and only the new node may take replicas of node 0.
TEST_F(StalledMove, LearnerWithoutASubstituteBlocksNoOtherDrain) {
  use_small_segments();
  start_with_objects({0, 1, 2, 1}, 8);
  for (const uint32_t id : {0, 1, 3})
    change_node(get_node(id), proto::NODE_SET_PRIMARY_AFFINITY, 0);
  run_for(20s);
  NodeServer& learner = cluster->add_node(0);
  learner.start();
  wait_until([&] { return cluster->get_map().nodes.size() == 5; });
  get_network().partition({&get_node(2).get_host()}, {&learner.get_host()});
  run_for(5s);
  ASSERT_TRUE(try_drain(get_node(3)));
  EXPECT_TRUE(cluster->wait_until([&] { return count_replicas(get_node(3)) == 0; }, 3min, 1s))
      << get_problems();
}

}  // namespace
}  // namespace picket::sim
