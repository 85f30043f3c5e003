// The capacity model and its fixture, on which the other tests of this directory rely.
#include <gmock/gmock.h>

#include "simulation/capacity/capacity_cluster.h"

namespace picket::sim {
namespace {

using namespace std::chrono_literals;

CapacityOptions make_small_options() {
  return {.rack_count = 3,
          .nodes_per_rack = 2,
          .client_count = 12,
          .capacity = {.max_batch_size = 1, .stall_probability = 0}};
}

TEST(HostLimit, MeasuredLoadFactorGivesTheRequestedUtilization) {
  CapacityCluster cluster(make_small_options());
  ASSERT_TRUE(cluster.start().ok());
  const double factor = cluster.measure_load_factor(0.6);
  cluster.set_load({.factor = factor});
  const PeriodSummary summary = cluster.summarize(cluster.run_for(3s));
  EXPECT_NEAR(summary.max_utilization, 0.6, 0.1);
  EXPECT_NEAR(summary.goodput / (6 * 342 * factor), 1, 0.05);
  EXPECT_NEAR(summary.requests_per_call, 1.1, 0.1);
  EXPECT_EQ(summary.all_calls.error_count, 0);
  EXPECT_THAT(cluster.finish(), testing::IsEmpty());
}

// A read and its witness take four packets of 200 us, so six hosts serve about 7,500 a second.
// Reads that share a witness query add a few.
TEST(HostLimit, BoundsTheGoodputOfAClosedLoop) {
  CapacityCluster cluster(make_small_options());
  ASSERT_TRUE(cluster.start().ok());
  cluster.start_closed_loop(cluster.get_client(0), 64, CallKind::kColdRead);
  const PeriodSummary summary = cluster.summarize(cluster.run_for(2s));
  EXPECT_THAT(summary.goodput, testing::AllOf(testing::Gt(6500), testing::Lt(8500)));
  EXPECT_GT(summary.max_utilization, 0.9);
  EXPECT_THAT(cluster.finish(), testing::IsEmpty());
}

TEST(HostLimit, SummaryCountsTheFailoverOfASilentNode) {
  CapacityCluster cluster(make_small_options());
  ASSERT_TRUE(cluster.start().ok());
  cluster.set_load({.hot_read_fraction = 0.1, .hot_writes_per_s = 5});
  cluster.run_for(1s);
  const size_t primary_count = cluster.count_primaries(NodeId{0});
  cluster.get_network().isolate(cluster.get_node(0).get_host());
  const PeriodSummary summary = cluster.summarize(cluster.run_for(3s));
  EXPECT_EQ(summary.handover_count, 1);
  EXPECT_EQ(summary.down_count, 1);
  EXPECT_EQ(std::ranges::count(summary.failover_counts, 1), primary_count);
  EXPECT_GT(summary.get_calls(CallKind::kHotRead).get_call_count(), 400);
  EXPECT_THAT(cluster.finish(), testing::IsEmpty());
}

}  // namespace
}  // namespace picket::sim
