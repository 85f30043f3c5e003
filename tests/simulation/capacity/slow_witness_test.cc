// A demoted host also stops being a witness (S9), which would otherwise keep it saturated.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "simulation/capacity/capacity_cluster.h"

namespace picket::sim {
namespace {

using namespace std::chrono_literals;

// Each client asks a node only about once a second, as in a large cluster, so its own samples of
// the round trips cannot show which witness to avoid.
TEST(SlowWitness, IsRelievedWhileAThirdOfTheNodesIsDown) {
  CapacityCluster cluster({.rack_count = 3,
                           .nodes_per_rack = 8,
                           .client_count = 200,
                           .capacity = {.packet_cost = 400us, .batched_message_cost = 100us}});
  ASSERT_TRUE(cluster.start().ok());
  cluster.set_load({.factor = cluster.measure_load_factor(0.55)});
  cluster.run_for(3s);
  cluster.get_network().get_capacity_model().set_capacity(
      cluster.get_node(0).get_host(), {.packet_cost = 1100us, .batched_message_cost = 200us});
  ASSERT_TRUE(cluster.get_cluster().wait_until(
      [&] { return cluster.get_cluster().get_map().get_node(NodeId{0}).slow; }, 20s));
  cluster.run_for(2s);
  for (NodeServer* node : cluster.get_rack(2)) node->pause();
  const DurationRange failover_period = cluster.run_for(6s);
  const DurationRange degraded_period = cluster.run_for(3s);
  EXPECT_THAT(cluster.finish(), testing::IsEmpty());
  const PeriodSummary failover = cluster.summarize(failover_period);
  const PeriodSummary degraded = cluster.summarize(degraded_period);
  fmt::print("failover: {}\ndegraded: {}\n", format_summary(failover), format_summary(degraded));
  EXPECT_EQ(failover.all_calls.error_count + degraded.all_calls.error_count, 0);
  EXPECT_LE(failover.get_calls(CallKind::kColdRead).get_latency(0.999), 250ms);
  EXPECT_LE(degraded.all_calls.get_latency(0.999), 100ms);
}

}  // namespace
}  // namespace picket::sim
