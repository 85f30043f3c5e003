// The main job's tail on hosts with steal time, beside the floor. See journal/request-tail.md.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "simulation/capacity/echo_floor.h"
#include "simulation/capacity/steal_time.h"

namespace picket::sim {
namespace {

using namespace std::chrono_literals;

TEST(ZoneTail, StaysNearTheFloorWhileAZoneFails) {
  constexpr uint32_t kNodeCount = 30;
  constexpr uint32_t kClientCount = 120;
  CapacityCluster cluster(
      {.rack_count = 3,
       .nodes_per_rack = kNodeCount / 3,
       .groups_per_node = 40,
       .client_count = kClientCount,
       .capacity = {.packet_cost = 180us, .batched_message_cost = 45us, .stall_probability = 0}});
  ASSERT_TRUE(cluster.start().ok());
  StealTime steal_time(cluster.get_world(), cluster.get_world().get_random().draw_bits());
  for (uint32_t node = 0; node < kNodeCount; ++node) {
    const double fraction = node == 3 ? 0.6 : node % 10 == 3 ? 0.35 : 0.08;
    steal_time.set_fraction(cluster.get_node(node).get_host(), fraction);
  }
  for (size_t client = 0; client < kClientCount; ++client) {
    steal_time.set_fraction(cluster.get_client(client).get_host(), 0.08);
  }
  const EchoFloor floor(cluster);
  cluster.set_load({});
  cluster.run_for(4s);
  for (NodeServer* node : cluster.get_rack(2)) cluster.get_network().isolate(node->get_host());
  const DurationRange period = cluster.run_for(10s);
  cluster.run_for(1s);
  EXPECT_THAT(cluster.finish(), testing::IsEmpty());
  const PeriodSummary summary = cluster.summarize(period);
  fmt::print("{}\n", format_summary(summary));
  EXPECT_EQ(summary.all_calls.error_count, 0);
  for (const CallKind kind : {CallKind::kColdRead, CallKind::kColdWrite}) {
    for (const double quantile : {0.99, 0.999}) {
      const Duration limit = floor.get_limit(kind, period, quantile, /*needs_both_members=*/true);
      fmt::print("limit of quantile {}: {} ms\n", quantile, limit / 1ms);
      EXPECT_LE(summary.get_calls(kind).get_latency(quantile), limit * 3 / 2);
    }
  }
}

}  // namespace
}  // namespace picket::sim
