// The client's flow control, on hosts with a limited message rate.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "simulation/capacity/capacity_cluster.h"

namespace picket::sim {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

// Expects `period` to be as fast as `steady`, but for one stall.
void expect_normal(const PeriodSummary& period, const PeriodSummary& steady) {
  SCOPED_TRACE(format_summary(period));
  EXPECT_EQ(period.all_calls.error_count, 0);
  EXPECT_LE(period.all_calls.get_latency(0.99), 2 * steady.all_calls.get_latency(0.99) + 20ms);
}

// The parameter is the number of clients.
using Overload = testing::TestWithParam<uint32_t>;
INSTANTIATE_TEST_SUITE_P(ClientCount, Overload, testing::Values(12U, 150U));

TEST_P(Overload, KeepsItsGoodputAndEndsWithinASecond) {
  CapacityCluster cluster({.nodes_per_rack = 2, .client_count = GetParam()});
  ASSERT_TRUE(cluster.start().ok());
  const double full_factor = cluster.measure_load_factor(1);
  cluster.set_load({});
  const PeriodSummary steady = cluster.summarize(cluster.run_for(2s));
  cluster.set_load({.factor = 0.9 * full_factor});
  const DurationRange busy_period = cluster.run_for(2s);
  cluster.set_load({.factor = 3 * full_factor});
  cluster.run_for(1s);
  const DurationRange overload_period = cluster.run_for(3s);
  cluster.set_load({});
  cluster.run_for(1s);
  const DurationRange later_period = cluster.run_for(1s);
  EXPECT_THAT(cluster.finish(), IsEmpty());

  const PeriodSummary busy = cluster.summarize(busy_period);
  const PeriodSummary overload = cluster.summarize(overload_period);
  SCOPED_TRACE(format_summary(overload));
  EXPECT_EQ(busy.all_calls.error_count, 0);
  EXPECT_GE(overload.goodput, busy.goodput);
  EXPECT_LE(overload.all_calls.get_latency(0.99), 300ms);
  EXPECT_LE(overload.all_calls.max_error_latency, 1s);
  const PeriodSummary total = cluster.summarize({busy_period.minimum, later_period.maximum});
  EXPECT_EQ(total.down_count + total.demotion_count + total.handover_count, 0);
  expect_normal(cluster.summarize(later_period), steady);
}

// The clients' shared windows must not take each other's requests for a link's delay.
TEST(LongOverload, KeepsItsLatency) {
  CapacityCluster cluster({.rack_count = 3, .nodes_per_rack = 1, .client_count = 12});
  ASSERT_TRUE(cluster.start().ok());
  cluster.set_load({});
  cluster.run_for(3s);
  cluster.set_load({.factor = 12});
  cluster.run_for(8s);
  const DurationRange period = cluster.run_for(3s);
  cluster.run_for(1s);
  EXPECT_THAT(cluster.finish(), IsEmpty());
  const PeriodSummary summary = cluster.summarize(period);
  SCOPED_TRACE(format_summary(summary));
  EXPECT_GT(summary.all_calls.error_count, 0);
  EXPECT_LE(summary.all_calls.get_latency(0.99), 300ms);
}

TEST(ClosedLoop, IsNeverRefused) {
  CapacityCluster cluster({.rack_count = 3, .nodes_per_rack = 1, .client_count = 1});
  ASSERT_TRUE(cluster.start().ok());
  cluster.start_closed_loop(cluster.get_client(0), 1024, CallKind::kColdWrite);
  const DurationRange period = cluster.run_for(10s);
  EXPECT_THAT(cluster.finish(), IsEmpty());
  const PeriodSummary summary = cluster.summarize(period);
  SCOPED_TRACE(format_summary(summary));
  EXPECT_EQ(summary.all_calls.error_count, 0);
  EXPECT_GT(summary.max_utilization, 0.9);
  // No call starves: the slowest waits about as long as it takes to serve all 1,024.
  EXPECT_LE(summary.all_calls.get_latency(1), 3 * 1024 * 1.0s / summary.goodput);
}

}  // namespace
}  // namespace picket::sim
