// A rack's re-copy under load, on hosts that stall.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "simulation/capacity/capacity_cluster.h"

namespace picket::sim {
namespace {

using namespace std::chrono_literals;

// Each receiver gets 50 small groups, so the snapshots and the moves take most of the time.
TEST(Recopy, SmallGroupsAreCleanWithinSeconds) {
  CapacityCluster cluster({.nodes_per_rack = 2,
                           .groups_per_node = 66,
                           .client_count = 8,
                           .cold_keys_per_node = 500,
                           .cold_object_bytes = 16'000,
                           .settings = {{"log_retention_entries", "4"}},
                           .stalling_host_fraction = 0.3});
  ASSERT_TRUE(cluster.start().ok());
  cluster.set_load({.factor = 0.5});
  cluster.run_for(2s);  // The logs are trimmed, so each move needs a snapshot.
  for (NodeServer* node : cluster.get_rack(0)) node->kill();
  cluster.run_for(2s);
  const Duration start_time = cluster.get_time();
  for (const NodeServer* node : cluster.get_rack(0)) {
    const proto::AdminRequest command = make_node_command(node->get_id(), proto::NODE_MARK_OUT);
    ASSERT_TRUE(cluster.get_cluster().get_admin().run_command(command).ok());
  }
  EXPECT_TRUE(cluster.get_cluster().wait_until_clean(8s));
  const DurationRange period{start_time, cluster.get_time()};
  EXPECT_THAT(cluster.finish(), testing::IsEmpty());
  const PeriodSummary summary = cluster.summarize(period);
  fmt::print("{:.1f} s: {}\n", (period.maximum - start_time) / 1.0s, format_summary(summary));
  EXPECT_EQ(summary.all_calls.error_count, 0);
  EXPECT_EQ(summary.down_count, 0);
}

// Returns whether the re-copy of a rack ends within 12 s. A demotion would relieve node 4.
bool finishes_recopy(const HostCapacity& capacity_of_node_4) {
  CapacityCluster cluster({.seed = 1,
                           .nodes_per_rack = 2,
                           .client_count = 8,
                           .cold_keys_per_node = 1000,
                           .cold_object_bytes = 16'000,
                           .settings = {{"demote_slow_disks", "false"}}});
  EXPECT_TRUE(cluster.start().ok());
  cluster.get_network().get_capacity_model().set_capacity(cluster.get_node(4).get_host(),
                                                          capacity_of_node_4);
  cluster.set_load({.factor = 0.7});
  cluster.run_for(5s);
  for (NodeServer* node : cluster.get_rack(0)) node->kill();
  cluster.run_for(2s);
  for (const NodeServer* node : cluster.get_rack(0)) {
    const proto::AdminRequest command = make_node_command(node->get_id(), proto::NODE_MARK_OUT);
    EXPECT_TRUE(cluster.get_cluster().get_admin().run_command(command).ok());
  }
  const Duration start_time = cluster.get_time();
  const bool is_clean = cluster.get_cluster().wait_until_clean(12s);
  fmt::print("clean: {} after {:.1f} s\n", is_clean, (cluster.get_time() - start_time) / 1.0s);
  return is_clean;
}

// The other receivers finish, and none takes over the groups of node 4.
TEST(Recopy, KnownIssueSaturatedReceiverDelaysNoGroup) {
  ASSERT_TRUE(finishes_recopy({}));
  const bool is_finished = finishes_recopy({.packet_cost = 1500us, .batched_message_cost = 400us});
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_finished), "is_finished");
}

}  // namespace
}  // namespace picket::sim
