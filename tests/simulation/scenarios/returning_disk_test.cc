// A disk that returns after its mark-out gets its own replicas back, and copies what it has missed.
#include <fmt/format.h>

#include "map/members.h"
#include "simulation/scenarios/scenario.h"

namespace picket::sim {
namespace {

constexpr size_t kObjectBytes = 2000;
constexpr uint32_t kRackCount = 8;

// The parameter is the number of new objects in each second.
class ReturningRack : public ScenarioWith<int> {
 protected:
  // The rate keeps a re-copy incomplete until set_unlimited_recovery().
  void start_with_objects() {
    ClusterOptions options{.node_racks = {},
                           .group_count = 160,
                           .settings = {{"recovery_mode", "fixed"},
                                        {"recovery_rate_bytes", "1024"},
                                        {"recovery_snapshot_cost_bytes", "0"},
                                        {"mark_out_delay_ms", "3000"}}};
    for (uint32_t node = 0; node < 2 * kRackCount; ++node) {
      options.node_racks.push_back(node % kRackCount);
    }
    start_cluster(options);
    values = put_objects("old/", 3000, kObjectBytes);
    rack = {&cluster->get_nodes()[0], &cluster->get_nodes()[kRackCount]};
    old_groups = cluster->get_map().groups;
    if (GetParam() > 0) start_write();
  }

  void start_write() {
    if (!is_writing) return;
    client->start_put(fmt::format("new/{}", write_count++), {.size = kObjectBytes});
    cluster->get_world().schedule(Duration(1s) / GetParam(), [this] { start_write(); });
  }

  void set_unlimited_recovery() {
    cluster->get_settings().apply_values({{"recovery_mode", "unlimited"}});
  }

  double count_recovered_bytes() {
    double bytes = 0;
    for (const NodeServer& node : cluster->get_nodes()) {
      if (node.is_running()) bytes += node.get_metric("node_recovered_bytes_total");
    }
    return bytes;
  }

  // The rack holds an eighth of the three replicas of each object.
  static double get_rack_bytes(size_t object_count) {
    return static_cast<double>(object_count * kObjectBytes * kReplicaCount) / kRackCount;
  }

  void expect_return_to_copy_only_missed_writes(const std::function<void(NodeServer&)>& restore) {
    const double start_bytes = count_recovered_bytes();
    for (NodeServer* node : rack) {
      restore(*node);
      run_for(300ms);
    }
    run_for(10s);
    const size_t missed_count = write_count;
    set_unlimited_recovery();
    wait_until_clean();
    is_writing = false;
    const double copied_bytes = count_recovered_bytes() - start_bytes;
    const size_t changed_count = std::ranges::count_if(old_groups, [&](const GroupRecord& old) {
      return !std::ranges::is_permutation(
          old.members, cluster->get_map().groups[&old - old_groups.data()].members);
    });
    fmt::print(
        "copied {:.2f} of the rack's bytes, and missed {:.2f}; {} groups have other members\n",
        copied_bytes / get_rack_bytes(values.size()),
        get_rack_bytes(missed_count) / get_rack_bytes(values.size()), changed_count);
    EXPECT_LE(copied_bytes,
              1.2 * get_rack_bytes(missed_count) + 0.1 * get_rack_bytes(values.size()));
    expect_values(values);
  }

  std::map<std::string, Value> values;
  std::vector<NodeServer*> rack;
  std::vector<GroupRecord> old_groups;
  size_t write_count = 0;
  bool is_writing = true;
};

INSTANTIATE_TEST_SUITE_P(WritesPerSecond, ReturningRack, testing::Values(0, 50));

TEST_P(ReturningRack, CopiesOnlyMissedWritesAfterAReboot) {
  start_with_objects();
  for (NodeServer* node : rack) node->cut_power();
  run_for(15s);
  ASSERT_FALSE(cluster->get_map().nodes[0].in);
  expect_return_to_copy_only_missed_writes([](NodeServer& node) { node.start(); });
}

class ReturningIdleRack : public ReturningRack {};
INSTANTIATE_TEST_SUITE_P(WritesPerSecond, ReturningIdleRack, testing::Values(0));

// No group names the rack any more, so its replicas are strays.
TEST_P(ReturningIdleRack, CopiesNothingAfterAFinishedRecopy) {
  start_with_objects();
  set_unlimited_recovery();
  for (NodeServer* node : rack) node->cut_power();
  run_for(15s);
  wait_until_clean();
  expect_return_to_copy_only_missed_writes([](NodeServer& node) { node.start(); });
}

TEST_P(ReturningIdleRack, CopiesNothingAfterAPartition) {
  start_with_objects();
  set_unlimited_recovery();
  for (NodeServer* node : rack) get_network().isolate(node->get_host());
  run_for(30s);
  ASSERT_TRUE(std::ranges::none_of(cluster->get_map().groups, [&](const GroupRecord& group) {
    return contains_node(list_holders(group), rack[0]->get_id());
  }));
  expect_return_to_copy_only_missed_writes(
      [this](NodeServer& node) { get_network().reconnect(node.get_host()); });
}

TEST_P(ReturningIdleRack, CancelsTheMovesOfADrainThatHasEnded) {
  start_with_objects();
  for (const NodeServer* node : rack) change_node(*node, proto::NODE_MARK_OUT);
  run_for(3s);
  const auto has_learner = [](const GroupRecord& group) { return !group.learners.empty(); };
  ASSERT_GT(std::ranges::count_if(cluster->get_map().groups, has_learner), 30);
  expect_return_to_copy_only_missed_writes(
      [this](NodeServer& node) { change_node(node, proto::NODE_MARK_IN); });
}

}  // namespace
}  // namespace picket::sim
