// The repair of a lost copy goes before planned moves, which can take hours.
#include "map/members.h"
#include "simulation/scenarios/operator_scenario.h"

namespace picket::sim {
namespace {

// A new node of rack 0 is filled slowly, one group at a time. Another node of that rack is then
// lost, so the new node must replace it in some groups.
class RepairPriority : public OperatorScenario {
 protected:
  void start_move_and_lose_node() {
    options = {.node_racks = {0, 1, 2, 0, 1, 2},
               .group_count = 12,
               .settings = {{"max_moves_per_node", "1"},
                            {"recovery_slots", "1"},
                            {"recovery_mode", "fixed"},
                            {"recovery_rate_bytes", "20000"},
                            {"recovery_snapshot_cost_bytes", "0"}}};
    start_cluster(options);
    put_objects("key", 360, 100'000);
    receiver = &cluster->add_node(0);
    receiver->start();
    wait_until_booted(*receiver);
    wait_until([&] { return receiver->get_metric("node_recovered_bytes_total") > 0; });
    const ClusterMap& map = cluster->get_map();
    for (const GroupId group : map.get_group_ids()) {
      if (!map.get_group(group).learners.empty()) moving_group = group;
    }
    // That move keeps its members.
    lost_node = NodeId{contains_node(map.get_group(moving_group).members, NodeId{0}) ? 3U : 0U};
    declare_lost(cluster->get_node(lost_node));
  }

  void finish_copying() {
    cluster->get_settings().apply_values({{"recovery_rate_bytes", "100000000"}});
    wait_until_clean();
  }

  uint64_t count_missing_bodies_of_move() {
    return receiver->get_store().get_missing_body_count(moving_group);
  }

  NodeServer* receiver = nullptr;
  GroupId moving_group{};
  NodeId lost_node{};
};

TEST_F(RepairPriority, LostMemberIsReplacedWhilePlannedMovesHoldEverySlot) {
  start_move_and_lose_node();
  wait_until(
      [&] {
        return std::ranges::none_of(cluster->get_map().groups, [&](const GroupRecord& record) {
          return contains_node(record.members, lost_node);
        });
      },
      20s);
  EXPECT_GT(count_missing_bodies_of_move(), 0);
  finish_copying();
}

TEST_F(RepairPriority, PlannedMoveFetchesNoBodyDuringTheRepair) {
  start_move_and_lose_node();
  run_for(30s);
  const uint64_t missing_count = count_missing_bodies_of_move();
  const double recovered_bytes = receiver->get_metric("node_recovered_bytes_total");
  ASSERT_GT(missing_count, 0);
  run_for(60s);
  EXPECT_GT(receiver->get_metric("node_recovered_bytes_total"), recovered_bytes);
  EXPECT_EQ(count_missing_bodies_of_move(), missing_count);
  finish_copying();
}

// Node 0 is in every group, and loses its disk. Some of its groups then lose both other members.
TEST_F(RepairPriority, GroupWithoutASourceDoesNotPreemptOthers) {
  options = {.node_racks = {0, 1, 2, 1, 2},
             .group_count = 12,
             .settings = {{"recovery_slots", "1"},
                          {"recovery_mode", "fixed"},
                          {"recovery_rate_bytes", "500000"},
                          {"recovery_snapshot_cost_bytes", "0"}}};
  start_cluster(options);
  put_objects("key", 1500, 100'000);
  receiver = &get_node(0);
  receiver->wipe_disk();
  receiver->start();
  wait_until_booted(*receiver);
  const auto measure_recovered_bytes = [&] {
    run_for(30s);
    const double start_bytes = receiver->get_metric("node_recovered_bytes_total");
    run_for(40s);
    return receiver->get_metric("node_recovered_bytes_total") - start_bytes;
  };
  const double usual_bytes = measure_recovered_bytes();
  ASSERT_GT(usual_bytes, 0);
  for (const uint32_t id : {1, 2}) stop_node(get_node(id));
  EXPECT_GT(measure_recovered_bytes(), 0.8 * usual_bytes);
  for (const uint32_t id : {1, 2}) get_node(id).start();
  finish_copying();
}

}  // namespace
}  // namespace picket::sim
