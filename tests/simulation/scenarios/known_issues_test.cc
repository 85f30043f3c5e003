// The README's known issues that the simulator can show. Each promise that is still broken is
// inside EXPECT_NONFATAL_FAILURE, so its fix fails the test until that wrapper is removed.
#include <gtest/gtest-spi.h>

#include "node/recovery_settings.h"
#include "simulation/scenarios/scenario.h"

namespace picket::sim {
namespace {

// As another program does that takes all free space at once.
void fill_disk(NodeServer& node) {
  node.get_disk().conditions.capacity_bytes = node.get_disk().get_used_bytes();
}

using KnownIssues = Scenario;

TEST_F(KnownIssues, DeletePassesABodyThatTwoMembersCannotStore) {
  start_cluster();
  put_object("old");
  run_for(3s);
  fill_disk(*b);
  fill_disk(*c);
  ASSERT_FALSE(client->put("large", {.size = kMaxBodyBytes}).is_ok());
  const bool is_deleted = client->remove("old").is_ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_deleted), "is_deleted");
}

// Under this light load, only one of the two is demoted.
TEST_F(KnownIssues, ExactlyTheNodesOfARackBehindNarrowLinksAreDemoted) {
  start_cluster({.node_racks = {0, 0, 1, 1, 2, 2}, .group_count = 16});
  run_for(30s);
  const std::vector<NodeId> rack_nodes{NodeId{0}, NodeId{1}};
  for (const NodeId id : rack_nodes) {
    get_network().set_link_conditions(cluster->get_node(id).get_host(), {.bytes_per_s = 625'000});
  }
  for (int index = 0; index < 50; ++index) {
    client->start_put(std::to_string(index), {.size = 300'000});
    run_for(400ms);
  }
  std::vector<NodeId> slow_nodes;
  for (NodeServer& node : cluster->get_nodes()) {
    if (cluster->get_map().get_node(node.get_id()).slow) slow_nodes.push_back(node.get_id());
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(slow_nodes, rack_nodes), "slow_nodes");
}

using HeavyPuts = Scenario;

// A closed loop of 16 puts saturates the links throughout.
TEST_F(HeavyPuts, LeaveRecoveryOfLargeBodiesItsFloorRate) {
  constexpr size_t kTotalBytes = 16 * kMaxBodyBytes;
  start_cluster({.group_count = 4});
  put_objects("old", kTotalBytes / kMaxBodyBytes, kMaxBodyBytes);
  for (NodeServer& node : cluster->get_nodes()) {
    get_network().set_link_conditions(node.get_host(), {.bytes_per_s = 10'000'000});
  }
  size_t put_count = 0;
  const auto refill_puts = [&] {
    while (client->get_pending_count() < 16) {
      client->start_put("new" + std::to_string(++put_count), {.size = size_t{1} << 20});
    }
    run_for(10ms);
  };
  while (put_count < 40) refill_puts();
  c->kill();
  c->wipe_disk();
  c->start();
  const auto is_recovered = [&] {
    return c->get_node().is_booted() && c->get_metric("node_recovered_bytes_total") >= kTotalBytes;
  };
  const Duration start_time = get_time();
  const Duration timeout = std::chrono::seconds(kTotalBytes / RecoverySettings().floor_bytes);
  while (!is_recovered() && get_time() - start_time < timeout) refill_puts();
  EXPECT_TRUE(is_recovered());
}

}  // namespace
}  // namespace picket::sim
