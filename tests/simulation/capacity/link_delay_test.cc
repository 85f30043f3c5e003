// Links gain delay under load, while the nodes have capacity to spare.
#include <gmock/gmock.h>

#include "simulation/capacity/capacity_cluster.h"

namespace picket::sim {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

constexpr double kLoadFactor = 5;  // 1,500 reads a second on each node.

struct DelayedLoad {
  uint32_t client_count = 1;
  Duration delay = 60ms;
  size_t delayed_client_count = 0;  // If 0, the nodes' links are delayed.
  bool is_surge = false;            // The load rises tenfold as the delay begins.
};

void PrintTo(const DelayedLoad& load, std::ostream* stream) {
  *stream << load.client_count << " clients, " << load.delay / 1ms << " ms at "
          << load.delayed_client_count << " clients, surge " << load.is_surge;
}

using LinkDelay = testing::TestWithParam<DelayedLoad>;
INSTANTIATE_TEST_SUITE_P(
    Loads, LinkDelay,
    testing::Values(DelayedLoad{.client_count = 50},
                    DelayedLoad{.client_count = 2, .delay = 150ms, .delayed_client_count = 1},
                    DelayedLoad{.client_count = 12, .delay = 150ms, .delayed_client_count = 1},
                    DelayedLoad{.client_count = 1, .is_surge = true},
                    DelayedLoad{.client_count = 12, .delay = 40ms, .is_surge = true}));

TEST_P(LinkDelay, IsNoOverload) {
  const DelayedLoad& load = GetParam();
  CapacityCluster cluster({.rack_count = 3,
                           .nodes_per_rack = 1,
                           .client_count = load.client_count,
                           .cold_keys_per_node = 3000,
                           .capacity = {.packet_cost = 10us,
                                        .batched_message_cost = 2us,
                                        .max_batch_size = 64,
                                        .stall_probability = 1.0 / 40'000}});
  ASSERT_TRUE(cluster.start().ok());
  cluster.set_load({.factor = load.is_surge ? kLoadFactor / 10 : kLoadFactor});
  const Duration start_time = cluster.run_for(4s).maximum;
  cluster.set_load({.factor = kLoadFactor});
  Network& network = cluster.get_network();
  for (size_t index = 0; index < load.delayed_client_count; ++index) {
    network.set_link_conditions(cluster.get_client(index).get_host(), {.delay = load.delay});
  }
  for (uint32_t node = 0; node < 3 && load.delayed_client_count == 0; ++node) {
    network.set_link_conditions(cluster.get_node(node).get_host(), {.delay = load.delay});
  }
  cluster.run_for(3s);
  const DurationRange later_period = cluster.run_for(2s);
  EXPECT_THAT(cluster.finish(), IsEmpty());
  const PeriodSummary total = cluster.summarize({start_time, later_period.maximum});
  const PeriodSummary later = cluster.summarize(later_period);
  EXPECT_LE(later.get_calls(CallKind::kColdRead).get_latency(0.99), 2 * load.delay)
      << format_summary(later);
  EXPECT_EQ(later.all_calls.error_count, 0);
  // A known issue: a few calls can be refused before the windows of all clients have grown.
  EXPECT_LE(total.all_calls.error_count,
            load.delayed_client_count == 0 ? total.all_calls.get_call_count() / 20 : 0)
      << format_summary(total);
}

}  // namespace
}  // namespace picket::sim
