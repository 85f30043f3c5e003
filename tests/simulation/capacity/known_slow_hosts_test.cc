// The issues of docs/known-issues.md that need a host that stalls or is short of CPU. Each promise
// that is still broken is inside EXPECT_NONFATAL_FAILURE, so its fix fails the test.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "simulation/capacity/capacity_cluster.h"
#include "simulation/capacity/steal_time.h"

namespace picket::sim {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

constexpr HostCapacity kHalfSpeedHost{.packet_cost = 400us, .batched_message_cost = 100us};

bool wait_until_demoted(CapacityCluster& cluster, NodeId node) {
  Cluster& servers = cluster.get_cluster();
  return servers.wait_until([&] { return servers.get_map().get_node(node).slow; }, 20s);
}

void pause_node(CapacityCluster& cluster, NodeId node, Duration duration) {
  NodeServer& server = cluster.get_node(to_number(node));
  server.pause();
  cluster.get_world().schedule(duration, [&server] { server.resume(); });
}

// Demotes `node` with stalls, and ends those.
void demote_by_stalls(CapacityCluster& cluster, NodeId node, StealTime& steal_time) {
  Host& host = cluster.get_node(to_number(node)).get_host();
  steal_time.set_fraction(host, 0.6);
  ASSERT_TRUE(wait_until_demoted(cluster, node));
  steal_time.set_fraction(host, 0);
  cluster.run_for(1s);
}

// The load rises by 5% a second, and saturates only the host whose packets cost half as much again.
TEST(KnownSlowHosts, GradualLoadDemotesNoWeakerHost) {
  CapacityCluster cluster({.nodes_per_rack = 2, .client_count = 12, .capacity = kHalfSpeedHost});
  ASSERT_TRUE(cluster.start().ok());
  cluster.get_network().get_capacity_model().set_capacity(
      cluster.get_node(0).get_host(), {.packet_cost = 600us, .batched_message_cost = 150us});
  const Duration start_time = cluster.get_time();
  double factor = 0.5;
  for (int second = 0; second < 20; ++second, factor *= 1.05) {
    cluster.set_load({.factor = factor});
    cluster.run_for(1s);
  }
  const PeriodSummary summary = cluster.summarize({start_time, cluster.get_time()});
  EXPECT_THAT(cluster.finish(), IsEmpty());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(summary.demotion_count, 0), "demotion_count");
}

// No request waits for a node without primary roles, so its mark-downs only cost epochs.
TEST(KnownSlowHosts, DemotedHostIsNotMarkedDownForItsStalls) {
  CapacityCluster cluster({.nodes_per_rack = 2, .client_count = 12});
  ASSERT_TRUE(cluster.start().ok());
  cluster.set_load({.factor = 0.3});
  StealTime steal_time(cluster.get_world(), 1);
  demote_by_stalls(cluster, NodeId{0}, steal_time);
  const Duration start_time = cluster.get_time();
  for (int index = 0; index < 3; ++index) {
    pause_node(cluster, NodeId{0}, 1300ms);
    cluster.run_for(2s);
  }
  const PeriodSummary summary = cluster.summarize({start_time, cluster.get_time()});
  EXPECT_THAT(cluster.finish(), IsEmpty());
  fmt::print("{}\n", format_summary(summary));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(summary.down_count, 0), "down_count");
}

// The demoted backup stalls from 20 to 200 ms after the read's start, and the primary for the first
// 40 ms. A witness query would have its answer before the backup's stall.
TEST(KnownSlowHosts, ReadBesideADemotedBackupWaitsForOnlyOneStall) {
  CapacityCluster cluster({.rack_count = 3, .nodes_per_rack = 2, .client_count = 2});
  ASSERT_TRUE(cluster.start().ok());
  cluster.set_load({.factor = 0.3});
  const std::string& key = cluster.get_hot_key(0);
  const NodeId primary = cluster.find_primary(key);
  std::vector<NodeId> backups;
  Cluster& servers = cluster.get_cluster();
  for (const Member member : servers.get_map().get_group(servers.find_group(key)).members) {
    if (member.node != primary) backups.push_back(member.node);
  }
  StealTime steal_time(cluster.get_world(), 1);
  demote_by_stalls(cluster, backups[0], steal_time);
  cluster.get_node(to_number(backups[1])).kill();
  cluster.run_for(1s);
  ASSERT_TRUE(servers.get_map().get_node(backups[0]).slow);
  pause_node(cluster, primary, 40ms);
  const Call& read = cluster.get_client(0).start_get(key);
  cluster.run_for(20ms);
  pause_node(cluster, backups[0], 180ms);
  EXPECT_THAT(cluster.finish(), IsEmpty());
  ASSERT_TRUE(cluster.get_client(0).wait_for(read).is_ok());
  const Duration latency = read.end_time.value() - read.start_time;
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(latency, 100ms), "latency");
}

// A host that loses four fifths of its time is the other backup of some of the rack's groups.
bool has_late_failover(uint64_t seed) {
  CapacityCluster cluster({.seed = seed, .nodes_per_rack = 2, .client_count = 50});
  EXPECT_TRUE(cluster.start().ok());
  StealTime steal_time(cluster.get_world(), seed);
  steal_time.set_fraction(cluster.get_node(2).get_host(), 0.8);
  cluster.set_load({});
  cluster.run_for(3s);
  for (NodeServer* node : cluster.get_rack(0)) node->pause();
  const auto has_failed_over = [&] {
    return cluster.count_primaries(NodeId{0}) + cluster.count_primaries(NodeId{1}) == 0 &&
           cluster.get_cluster().are_all_groups_active();
  };
  const bool is_late = !cluster.get_cluster().wait_until(has_failed_over, 500ms);
  EXPECT_THAT(cluster.finish(), IsEmpty());
  return is_late;
}

TEST(KnownSlowHosts, RackFailsOverWithin500MillisecondsBesideAStarvedHost) {
  const bool is_late = has_seed_with_issue(has_late_failover);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_late), "is_late");
}

// Returns the time until a rack's groups are clean, if one receiver loses `steal_fraction`.
Duration measure_recopy(double steal_fraction) {
  CapacityCluster cluster({.nodes_per_rack = 2,
                           .client_count = 8,
                           .cold_keys_per_node = 500,
                           .cold_object_bytes = 60'000});
  EXPECT_TRUE(cluster.start().ok());
  StealTime steal_time(cluster.get_world(), 1);
  steal_time.set_fraction(cluster.get_node(2).get_host(), steal_fraction);
  cluster.set_load({.factor = 0.7});
  for (NodeServer* node : cluster.get_rack(0)) node->kill();
  cluster.run_for(2s);
  const Duration start_time = cluster.get_time();
  for (const NodeServer* node : cluster.get_rack(0)) {
    const proto::AdminRequest command = make_node_command(node->get_id(), proto::NODE_MARK_OUT);
    EXPECT_TRUE(cluster.get_cluster().get_admin().run_command(command).ok());
  }
  EXPECT_TRUE(cluster.get_cluster().wait_until_clean());
  const Duration duration = cluster.get_time() - start_time;
  EXPECT_THAT(cluster.finish(), IsEmpty());
  fmt::print("{} ms\n", duration / 1ms);
  return duration;
}

TEST(KnownSlowHosts, SaturatedReceiverDoesNotDoubleTheTimeOfARecopy) {
  const double time_ratio = 1.0 * measure_recopy(0.85) / measure_recopy(0);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(time_ratio, 2), "time_ratio");
}

}  // namespace
}  // namespace picket::sim
