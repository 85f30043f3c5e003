// All members of a hot object's group pause, and then resume beside the calls that have waited.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/test_hooks.h"
#include "proto/envelope.pb.h"
#include "simulation/capacity/capacity_cluster.h"

namespace picket::sim {
namespace {

using namespace std::chrono_literals;

struct Recovery {
  Duration latency{};            // The p99 of the fourth second after the members have resumed.
  size_t direct_read_count = 0;  // Of the hot object, from clients to its members, until then.
};

// The cluster has ten nodes.
Recovery run_outage(uint32_t client_count, Duration duration) {
  CapacityCluster cluster({.seed = 1,
                           .nodes_per_rack = 2,
                           .client_count = client_count,
                           .warms_connections = false,
                           .hot_key_count = 1,
                           .capacity = {.packet_cost = 450us, .batched_message_cost = 112us}});
  EXPECT_TRUE(cluster.start().ok());
  for (const double reads_per_s : {100, 200, 400, 600, 800, 1000, 1000}) {
    cluster.set_load({.factor = 0.36, .hot_writes_per_s = 5, .extra_hot_reads_per_s = reads_per_s});
    cluster.run_for(1s);
  }
  const GroupRecord group = cluster.get_cluster().get_map().get_group(
      cluster.get_cluster().find_group(cluster.get_hot_key(0)));
  for (const Member member : group.members) cluster.get_node(to_number(member.node)).pause();
  cluster.run_for(duration);
  for (const Member member : group.members) cluster.get_node(to_number(member.node)).resume();
  Recovery recovery;
  cluster.get_network().set_filter([&](const MessageView& message) {
    const proto::ReadRequest& read = message.envelope.client_request().read();
    if (message.sender.role == Role::kClient && read.kind() != proto::READ_RELAY &&
        read.key().ends_with(cluster.get_hot_key(0))) {
      ++recovery.direct_read_count;
    }
    return Verdict::kDeliver;
  });
  cluster.run_for(3s);
  const DurationRange period = cluster.run_for(1s);
  cluster.get_network().set_filter({});
  EXPECT_THAT(cluster.finish(), testing::IsEmpty());
  const PeriodSummary summary = cluster.summarize(period);
  fmt::print("{} direct reads, {}\n", recovery.direct_read_count, format_summary(summary));
  recovery.latency = summary.all_calls.get_latency(0.99);
  return recovery;
}

class HotGroupOutage : public testing::Test {
 protected:
  ~HotGroupOutage() override { test_hooks.weakened_rule.clear(); }
};

TEST_F(HotGroupOutage, ClusterRecovers) {
  EXPECT_LE(run_outage(600, 5s).latency, 250ms);
  test_hooks.weakened_rule = "fall_back_in_outage";
  EXPECT_GT(run_outage(600, 5s).latency, 250ms);
}

// The outage outlasts the hint that names the relays.
TEST_F(HotGroupOutage, ClientsKeepTheirRelays) {
  constexpr uint32_t kClientCount = 300;
  EXPECT_LE(run_outage(kClientCount, 16s).direct_read_count, kClientCount / 10);
  test_hooks.weakened_rule = "hint_expires_in_outage";
  EXPECT_GT(run_outage(kClientCount, 16s).direct_read_count, kClientCount / 10);
}

// Hedges and probes saturate the members even before the outage.
TEST_F(HotGroupOutage, KnownIssueClusterRecoversWith110ClientsForEachNode) {
  const Duration latency = run_outage(1100, 5s).latency;
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(latency, 250ms), "latency");
}

}  // namespace
}  // namespace picket::sim
