// Experiment only: one hot object under the parameters of PICKET_TUNE_*.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "client/records/tune.h"
#include "simulation/capacity/capacity_cluster.h"

namespace picket::sim {
namespace {

using namespace std::chrono_literals;

TEST(HotExperiment, Run) {
  const uint32_t node_count = tune("NODES", 40);
  CapacityCluster cluster(
      {.nodes_per_rack = node_count / 5,
       .groups_per_node = static_cast<uint64_t>(tune("GROUPS", 20)),
       .client_count = static_cast<uint32_t>(tune("CLIENTS", 150)),
       .warms_connections = tune("CLIENTS", 150) < 1000,
       .hot_key_count = 1,
       .hot_object_bytes = static_cast<size_t>(tune("BYTES", 100)),
       .settings = {{"hot_object_reads_per_s", std::to_string(tune("RATE", 600))}},
       .capacity = {.packet_cost = 1us * tune("COST", 200), .batched_message_cost = 50us},
       .stalling_host_fraction = tune("STALL", 0) / 100.0});
  ASSERT_TRUE(cluster.start().ok());
  const NodeId primary = cluster.find_primary(cluster.get_hot_key(0));
  const auto set_rate = [&](double rate) {
    cluster.set_load({.hot_writes_per_s = 1.0 * tune("WRITES", 5), .extra_hot_reads_per_s = rate});
  };
  set_rate(0);
  cluster.run_for(1s);
  std::vector<std::pair<std::string, DurationRange>> periods;
  periods.emplace_back("steady", cluster.run_for(1s * tune("STEADY", 3)));
  const double rate = tune("HOT", 3200);
  const Duration start_time = cluster.get_time();
  if (tune("RAMP", 1)) {
    for (double current = 200; current < rate; current *= std::pow(2, 0.1)) {
      set_rate(current);
      cluster.run_for(100ms);
    }
  }
  set_rate(rate);
  cluster.run_for(1s);
  periods.emplace_back("ramp", DurationRange{start_time, cluster.get_time()});
  periods.emplace_back("hot", cluster.run_for(1s * tune("SECONDS", 3)));
  EXPECT_THAT(cluster.finish(), testing::IsEmpty());
  std::string line;
  for (const auto& [name, period] : periods) {
    const PeriodSummary all = cluster.summarize(period);
    const PeriodSummary own = cluster.summarize(period, primary);
    const auto p = [](const PeriodSummary& summary, CallKind kind, double quantile = 0.99) {
      return summary.get_calls(kind).get_latency(quantile) / 1.0ms;
    };
    line += fmt::format(
        "| {} hot {:.0f}/{:.0f} get {:.1f} put {:.0f} own {:.1f} {:.0f} busy {:.0f}/{:.0f} err {} ",
        name, p(all, CallKind::kHotRead, 0.5), p(all, CallKind::kHotRead),
        p(all, CallKind::kColdRead), p(all, CallKind::kColdWrite), p(own, CallKind::kColdRead),
        p(own, CallKind::kColdWrite), 100 * all.median_utilization, 100 * all.max_utilization,
        all.all_calls.error_count);
  }
  fmt::print("RESULT {}\n", line);
}

}  // namespace
}  // namespace picket::sim
