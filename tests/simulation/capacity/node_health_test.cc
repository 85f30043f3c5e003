// Which nodes lose their primary roles: those that are degraded, and not those that are busy.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "simulation/capacity/capacity_cluster.h"

namespace picket::sim {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

class NodeHealth : public testing::Test {
 protected:
  // Half of the default message rate halves the cost of a test.
  static constexpr HostCapacity kCapacity{.packet_cost = 400us, .batched_message_cost = 100us};

  void start_cluster(const CapacityOptions& options) {
    cluster.emplace(options);
    ASSERT_TRUE(cluster->start().ok());
  }
  void TearDown() override { EXPECT_THAT(cluster->finish(), IsEmpty()); }

  // Starts an open loop that gives the busiest host `utilization`, and lets it settle.
  Load start_load(double utilization, Load load = {}) {
    load.factor = cluster->measure_load_factor(utilization);
    cluster->set_load(load);
    cluster->run_for(3s);
    return load;
  }

  PeriodSummary measure_period(const char* name, Duration duration) {
    PeriodSummary summary = cluster->summarize(cluster->run_for(duration));
    fmt::print("{}: {}\n", name, format_summary(summary));
    return summary;
  }

  static void expect_no_role_change(const PeriodSummary& summary) {
    EXPECT_EQ(summary.handover_count, 0);
    EXPECT_EQ(summary.demotion_count, 0);
    EXPECT_EQ(summary.down_count, 0);
  }

  bool wait_until_without_roles(uint32_t node, Duration timeout) {
    const Duration start_time = cluster->get_time();
    const bool has_no_role = cluster->get_cluster().wait_until(
        [&] { return cluster->count_primaries(NodeId{node}) == 0; }, timeout);
    fmt::print("node {} has no role after {} ms\n", node, (cluster->get_time() - start_time) / 1ms);
    return has_no_role;
  }

  std::optional<CapacityCluster> cluster;
};

using NoisyHosts = NodeHealth;

TEST_F(NoisyHosts, KeepTheirRoles) {
  start_cluster({.rack_count = 6,
                 .nodes_per_rack = 4,
                 .client_count = 12,
                 .capacity = kCapacity,
                 .stalling_host_fraction = 0.5});
  start_load(0.65);
  const PeriodSummary summary = measure_period("steady", 20s);
  EXPECT_LE(summary.epoch_count, 6);
  EXPECT_EQ(summary.demotion_count, 0);
  EXPECT_EQ(summary.down_count, 0);
  EXPECT_EQ(summary.all_calls.error_count, 0);
}

class BusyNodes : public NodeHealth {
 protected:
  // The clients' closed loops start within 200 ms.
  PeriodSummary run_overload(size_t client_count, size_t concurrency, CallKind kind) {
    for (size_t client = 0; client < client_count; ++client) {
      cluster->get_world().schedule(Duration(200ms) * client / client_count, [=, this] {
        cluster->start_closed_loop(cluster->get_client(client), concurrency, kind);
      });
    }
    return measure_period("overload", 8s);
  }
};

TEST_F(BusyNodes, KeepTheirRolesWhileAllAreSaturated) {
  start_cluster({.nodes_per_rack = 2, .client_count = 50, .capacity = kCapacity});
  start_load(0.3);
  const PeriodSummary summary = run_overload(50, 10, CallKind::kColdRead);
  EXPECT_GT(summary.max_utilization, 0.95);
  expect_no_role_change(summary);
}

TEST_F(BusyNodes, KeepTheirRolesWhileOneKeySaturatesItsMembers) {
  start_cluster({.nodes_per_rack = 3, .hot_key_count = 1, .capacity = kCapacity});
  start_load(0.5, {.hot_writes_per_s = 130});
  const PeriodSummary summary = run_overload(150, 1, CallKind::kHotRead);
  EXPECT_GT(summary.max_utilization, 0.95);
  expect_no_role_change(summary);
}

using DegradedHost = NodeHealth;

TEST_F(DegradedHost, HandsOverOnceIfItCannotCarryTheLoadOfTheOthers) {
  start_cluster({.nodes_per_rack = 3, .client_count = 12, .capacity = kCapacity});
  start_load(0.55);
  cluster->get_network().get_capacity_model().set_capacity(
      cluster->get_node(0).get_host(), {.packet_cost = 1200us, .batched_message_cost = 300us});
  const Duration start_time = cluster->get_time();
  EXPECT_TRUE(wait_until_without_roles(0, 3s));
  cluster->run_for(2s);
  EXPECT_LE(measure_period("afterwards", 5s).all_calls.get_latency(0.99), 50ms);
  EXPECT_EQ(cluster->summarize({start_time, cluster->get_time()}).handover_count, 1);
}

// The link carries its node's replication, but not the reads of its primary roles too.
TEST_F(DegradedHost, GetsNoRoleBackUntilItsLinkIsRepaired) {
  start_cluster({.nodes_per_rack = 2,
                 .client_count = 4,
                 .cold_object_bytes = 6000,
                 .settings = {{"flap_backoff_ms", "2000"}}});
  cluster->set_load({.large_write_fraction = 1, .min_large_bytes = 6000, .max_large_bytes = 6000});
  cluster->run_for(3s);
  cluster->get_network().set_link_conditions(cluster->get_node(0).get_host(),
                                             {.bytes_per_s = 1'250'000});
  ASSERT_TRUE(wait_until_without_roles(0, 10s));
  cluster->run_for(1s);
  const PeriodSummary summary = measure_period("narrow link", 25s);
  EXPECT_THAT(summary.primary_change_counts, testing::Each(0));
  EXPECT_LE(summary.get_calls(CallKind::kColdWrite).get_latency(0.999), 50ms);
  cluster->stop_load();
  cluster->get_network().heal();
  EXPECT_TRUE(cluster->get_cluster().wait_until(
      [&] { return cluster->count_primaries(NodeId{0}) > 0; }, 3min));
}

class ReturningRack : public NodeHealth, public testing::WithParamInterface<double> {};

// The parameter is the utilization of the busiest host before the failure.
INSTANTIATE_TEST_SUITE_P(Loads, ReturningRack, testing::Values(0.4, 0.7));

TEST_P(ReturningRack, StaysWithinTwiceTheSteadyLatency) {
  start_cluster({.nodes_per_rack = 3,
                 .client_count = 12,
                 .settings = {{"flap_backoff_ms", "3000"}},
                 .capacity = kCapacity});
  start_load(GetParam());
  const Duration steady = measure_period("steady", 3s).all_calls.get_latency(0.99);
  std::ranges::for_each(cluster->get_rack(0), &NodeServer::cut_power);
  EXPECT_LE(measure_period("failure", 8s).epoch_count, 5);
  std::ranges::for_each(cluster->get_rack(0), &NodeServer::start);
  const PeriodSummary summary = measure_period("return", 10s);
  EXPECT_LE(summary.all_calls.get_latency(0.99), 2 * steady);
  EXPECT_EQ(summary.all_calls.error_count, 0);
  expect_no_role_change(summary);
  EXPECT_GT(cluster->count_primaries(NodeId{0}), 0);
}

// Six nodes take 33 uploads a second each. Sizes, queues and bandwidths are an eighth of those of
// 1.2 MB photos, which keeps the times.
class PhotoUploads : public NodeHealth {
 protected:
  static constexpr size_t kPhotoBytes = 150'000;

  void SetUp() override {
    start_cluster({.rack_count = 3,
                   .nodes_per_rack = 2,
                   .client_count = 2,
                   .settings = {{"write_queue_bytes", "16777216"}},
                   .capacity = {.packet_cost = 20us, .stall_probability = 0}});
    cluster->set_load(load);
    cluster->run_for(3s);
  }

  void expect_no_stalled_upload() {
    const Duration start_time = cluster->get_time();
    EXPECT_TRUE(wait_until_without_roles(0, 3s));
    cluster->run_for(3s);
    const PeriodSummary summary = cluster->summarize({start_time, cluster->get_time()});
    fmt::print("{}; slowest {} ms\n", format_summary(summary),
               summary.all_calls.get_latency(1) / 1ms);
    EXPECT_EQ(summary.all_calls.error_count, 0);
    EXPECT_LE(summary.all_calls.get_latency(1), 500ms);
    EXPECT_EQ(summary.handover_count, 1);
  }

  Load load{.factor = 2.8,
            .large_write_fraction = 0.28,
            .min_large_bytes = kPhotoBytes,
            .max_large_bytes = kPhotoBytes,
            .has_reads = false};
};

TEST_F(PhotoUploads, PassASlowDisk) {
  cluster->get_node(0).get_disk().conditions.slow_probability = 1;
  expect_no_stalled_upload();
}

TEST_F(PhotoUploads, PassALossyLink) {
  cluster->get_network().set_link_conditions(cluster->get_node(0).get_host(),
                                             {.loss_probability = 0.1});
  expect_no_stalled_upload();
}

// The node's replicas of the photos need 15 MB/s.
TEST_F(PhotoUploads, PassANarrowLink) {
  cluster->get_network().set_link_conditions(cluster->get_node(0).get_host(),
                                             {.bytes_per_s = 9'400'000});
  expect_no_stalled_upload();
}

TEST_F(PhotoUploads, MoveNoRoleWhenEveryLinkIsFull) {
  for (NodeServer& node : cluster->get_cluster().get_nodes()) {
    cluster->get_network().set_link_conditions(node.get_host(), {.bytes_per_s = 25'000'000});
  }
  cluster->run_for(2s);
  load.factor *= 2;
  cluster->set_load(load);
  expect_no_role_change(measure_period("overload", 3s));
}

}  // namespace
}  // namespace picket::sim
