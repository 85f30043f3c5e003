// One object takes a large share of the reads, on hosts with a limited message rate.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <cmath>

#include "simulation/capacity/capacity_cluster.h"

namespace picket::sim {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

Duration get_p99(const PeriodSummary& summary, CallKind kind) {
  return summary.get_calls(kind).get_latency(0.99);
}

// The key takes 7,000 reads a second, which its three members cannot serve. At the step from
// none, each client sends one read to them before it can know of the relays. That is 100 ms of
// work.
TEST(PopularKey, IsNotLimitedByItsThreeMembers) {
  CapacityCluster cluster({.nodes_per_rack = 6, .groups_per_node = 40, .hot_key_count = 1});
  ASSERT_TRUE(cluster.start().ok());
  cluster.set_load({.factor = 1.55, .hot_read_fraction = 0.5, .hot_writes_per_s = 20});
  const DurationRange step_period = cluster.run_for(500ms);
  const DurationRange later_period = cluster.run_for(5500ms);
  EXPECT_THAT(cluster.finish(), IsEmpty());
  const PeriodSummary step = cluster.summarize(step_period);
  const PeriodSummary later = cluster.summarize(later_period);
  fmt::print("step: {}\nlater: {}\n", format_summary(step), format_summary(later));
  EXPECT_EQ(step.all_calls.error_count + later.all_calls.error_count, 0);
  EXPECT_LE(get_p99(step, CallKind::kHotRead), 250ms);
  EXPECT_LE(get_p99(later, CallKind::kHotRead), 50ms);
}

// The hosts are as busy as those of a large cluster, where few messages share a packet. They have
// no capacity for 500 more requests a second.
TEST(LargeClusterRelays, SaturateNoHost) {
  CapacityCluster cluster({.rack_count = 13,
                           .nodes_per_rack = 10,
                           .groups_per_node = 10,
                           .client_count = 200,
                           .warms_connections = false,
                           .hot_key_count = 1,
                           .cold_keys_per_node = 50,
                           .capacity = {.packet_cost = 330us, .stall_probability = 0}});
  ASSERT_TRUE(cluster.start().ok());
  for (const double reads_per_s : {800, 1600, 3200, 3200, 3200}) {
    cluster.set_load({.factor = 0.02, .hot_writes_per_s = 5, .extra_hot_reads_per_s = reads_per_s});
    cluster.run_for(1s);
  }
  cluster.set_load({.hot_writes_per_s = 5, .extra_hot_reads_per_s = 3200});
  cluster.run_for(500ms);
  const DurationRange period = cluster.run_for(1500ms);
  EXPECT_THAT(cluster.finish(), IsEmpty());
  const PeriodSummary summary = cluster.summarize(period);
  fmt::print("{}\n", format_summary(summary));
  EXPECT_EQ(summary.all_calls.error_count, 0);
  EXPECT_LE(summary.max_utilization, 0.95);
  EXPECT_LE(get_p99(summary, CallKind::kHotRead), 100ms);
}

// With that step included, the p99 depends on the seed.
TEST(KnownIssuePopularKey, KeepsItsLatencyAcrossAStepOfItsRate) {
  Duration max_p99{};
  for (uint64_t seed = 1; seed <= 20 && max_p99 <= 100ms; ++seed) {
    CapacityCluster cluster(
        {.seed = seed, .nodes_per_rack = 6, .groups_per_node = 40, .hot_key_count = 1});
    ASSERT_TRUE(cluster.start().ok());
    cluster.set_load({.factor = 1.55, .hot_read_fraction = 0.5, .hot_writes_per_s = 20});
    const DurationRange period = cluster.run_for(6s);
    EXPECT_THAT(cluster.finish(), IsEmpty());
    const PeriodSummary summary = cluster.summarize(period);
    fmt::print("seed {}: {}\n", seed, format_summary(summary));
    max_p99 = std::max(max_p99, get_p99(summary, CallKind::kHotRead));
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(max_p99, 100ms), "max_p99");
}

// The parameter is the number of clients. Each of 500 sends as few reads as one of 10,000 does in a
// cluster of 600 nodes.
using ViralObject = testing::TestWithParam<uint32_t>;
INSTANTIATE_TEST_SUITE_P(ClientCount, ViralObject, testing::Values(150U, 500U));

// Hosts do not stall here, because one stall would decide the p99 of one primary's few calls.
TEST_P(ViralObject, DelaysNoOtherObjectWhileItsRateDoubles) {
  constexpr double kPeakReadsPerS = 6400;
  CapacityCluster cluster({.nodes_per_rack = 6,
                           .client_count = GetParam(),
                           .warms_connections = false,
                           .hot_key_count = 1,
                           .capacity = {.stall_probability = 0}});
  ASSERT_TRUE(cluster.start().ok());
  const NodeId primary = cluster.find_primary(cluster.get_hot_key(0));
  cluster.set_load({});
  const PeriodSummary steady = cluster.summarize(cluster.run_for(2s), primary);
  const Duration start_time = cluster.get_time();
  for (int step = -50; step <= 10; ++step) {
    const double reads_per_s = kPeakReadsPerS * std::exp2(std::min(step, 0) / 10.0);
    cluster.set_load({.hot_writes_per_s = 5, .extra_hot_reads_per_s = reads_per_s});
    cluster.run_for(100ms);
  }
  const DurationRange period{start_time, cluster.get_time()};
  EXPECT_THAT(cluster.finish(), IsEmpty());

  const PeriodSummary viral = cluster.summarize(period, primary);
  fmt::print("steady: {}\nviral: {}\n", format_summary(steady), format_summary(viral));
  EXPECT_EQ(cluster.summarize(period).all_calls.error_count, 0);
  for (const CallKind kind : {CallKind::kColdRead, CallKind::kColdWrite}) {
    const Duration steady_p99 = get_p99(steady, kind);
    EXPECT_LE(get_p99(viral, kind), std::max(steady_p99 * 3 / 2, steady_p99 + 5ms));
  }
  EXPECT_LE(get_p99(viral, CallKind::kHotRead), 2 * get_p99(viral, CallKind::kColdRead) + 20ms);
}

// The delay is too short for a demotion, and it is the only one that the relays' percentiles see.
TEST(SlowHotPrimary, IsAvoidedByTheRelays) {
  constexpr Duration kDelay = 20ms;
  CapacityCluster cluster({.nodes_per_rack = 3, .hot_key_count = 1});
  ASSERT_TRUE(cluster.start().ok());
  const NodeId primary = cluster.find_primary(cluster.get_hot_key(0));
  cluster.set_load({.factor = 0.3, .hot_writes_per_s = 5, .extra_hot_reads_per_s = 2000});
  cluster.run_for(1s);
  cluster.get_network().set_link_conditions(cluster.get_node(to_number(primary)).get_host(),
                                            {.delay = kDelay});
  cluster.run_for(2s);
  const DurationRange period = cluster.run_for(1s);
  EXPECT_EQ(cluster.find_primary(cluster.get_hot_key(0)), primary);
  EXPECT_THAT(cluster.finish(), IsEmpty());
  const PeriodSummary summary = cluster.summarize(period);
  fmt::print("{}\n", format_summary(summary));
  EXPECT_EQ(summary.all_calls.error_count, 0);
  EXPECT_LT(summary.get_calls(CallKind::kHotRead).get_latency(0.5), kDelay + 5ms);
}

// While the members are paused, every relay is late. The clients' hedges must not keep them so.
TEST(BusyRelays, RecoverFromAStallOfAllMembers) {
  CapacityCluster cluster(
      {.nodes_per_rack = 3, .client_count = 2000, .warms_connections = false, .hot_key_count = 1});
  ASSERT_TRUE(cluster.start().ok());
  for (const double reads_per_s : {500, 1000, 2000, 4000, 5000}) {
    cluster.set_load({.hot_writes_per_s = 5, .extra_hot_reads_per_s = reads_per_s});
    cluster.run_for(1s);
  }
  const GroupRecord group = cluster.get_cluster().get_map().get_group(
      cluster.get_cluster().find_group(cluster.get_hot_key(0)));
  for (const Member member : group.members) cluster.get_node(to_number(member.node)).pause();
  cluster.run_for(200ms);
  for (const Member member : group.members) cluster.get_node(to_number(member.node)).resume();
  cluster.run_for(3s);
  const DurationRange period = cluster.run_for(1s);
  EXPECT_THAT(cluster.finish(), IsEmpty());
  const PeriodSummary summary = cluster.summarize(period);
  fmt::print("{}\n", format_summary(summary));
  EXPECT_EQ(summary.all_calls.error_count, 0);
  EXPECT_LE(get_p99(summary, CallKind::kHotRead), 100ms);
}

}  // namespace
}  // namespace picket::sim
