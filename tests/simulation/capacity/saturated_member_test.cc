// Hosts that keep up with the usual load, but not with their share of a failed zone's. Every host
// stalls often, so a saturated one's own delays are no outliers.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "simulation/capacity/capacity_cluster.h"

namespace picket::sim {
namespace {

using namespace std::chrono_literals;

constexpr HostCapacity kUsualCapacity{.packet_cost = 300us,
                                      .batched_message_cost = 75us,
                                      .stall_probability = 1.0 / 500,
                                      .stall_duration = {10ms, 50ms}};

class ThreeZones {
 public:
  explicit ThreeZones(std::optional<uint64_t> seed = {})
      : cluster_({.seed = seed,
                  .rack_count = 3,
                  .nodes_per_rack = 10,
                  .groups_per_node = 40,
                  .client_count = 200,
                  .capacity = kUsualCapacity}) {
    EXPECT_TRUE(cluster_.start().ok());
  }

  // Whether the weak host is still over 95% busy with primary roles, 6 s after a zone's failure.
  bool keeps_saturated_primary() {
    weaken_first_host();
    fail_rack(0.95);
    cluster_.run_for(5s);
    const CapacityModel& model = cluster_.get_network().get_capacity_model();
    const Host& host = cluster_.get_node(0).get_host();
    const Duration earlier_busy_time = model.get_busy_time(host);
    cluster_.run_for(1s);
    const bool is_saturated = model.get_busy_time(host) - earlier_busy_time > 950ms;
    EXPECT_THAT(cluster_.finish(), testing::IsEmpty());
    return is_saturated && cluster_.count_primaries(NodeId{0}) > 0;
  }

 protected:
  void weaken_first_host() {
    HostCapacity weak_capacity = kUsualCapacity;
    weak_capacity.packet_cost = 480us;
    weak_capacity.batched_message_cost = 120us;
    cluster_.get_network().get_capacity_model().set_capacity(cluster_.get_node(0).get_host(),
                                                             weak_capacity);
  }

  void fail_rack(double load_factor) {
    cluster_.set_load({.factor = load_factor});
    cluster_.run_for(5s);
    for (NodeServer* node : cluster_.get_rack(2)) node->pause();
  }

  std::vector<NodeId> list_saturated_nodes() {
    std::vector<NodeId> nodes;
    MonitorServer* leader = cluster_.get_cluster().find_leader();
    const proto::ClusterStatus status = leader->get_monitor().get_status();
    for (const proto::NodeStatus& node : status.nodes()) {
      if (node.slow_reason().find("clients held back") != std::string::npos) {
        nodes.emplace_back(NodeId{node.id()});
      }
    }
    return nodes;
  }

  CapacityCluster cluster_;
};

class SaturatedMember : public testing::Test, public ThreeZones {};

TEST_F(SaturatedMember, IsRelievedWhileAThirdOfTheNodesIsDown) {
  weaken_first_host();
  fail_rack(0.95);
  cluster_.run_for(6s);
  const DurationRange period = cluster_.run_for(4s);
  EXPECT_THAT(cluster_.finish(), testing::IsEmpty());
  const PeriodSummary summary = cluster_.summarize(period);
  fmt::print("{}\n", format_summary(summary));
  EXPECT_EQ(summary.all_calls.error_count, 0);
  EXPECT_LE(summary.all_calls.get_latency(0.999), 750ms);
}

// Clients do not pace such a host at first, so they may hold too few requests back to show it.
TEST(KnownSaturatedMember, LosesItsRolesIfItIsWeakFromTheStart) {
  const bool keeps_roles =
      has_seed_with_issue([](uint64_t seed) { return ThreeZones(seed).keeps_saturated_primary(); });
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(keeps_roles), "keeps_roles");
}

TEST_F(SaturatedMember, IsDemotedIfClientsHoldRequestsBack) {
  for (NodeServer* node : cluster_.get_rack(2)) node->pause();
  cluster_.run_for(2s);
  ASSERT_GT(cluster_.count_primaries(NodeId{0}), 0);
  weaken_first_host();
  cluster_.set_load({.factor = 0.95});
  cluster_.run_for(6s);
  EXPECT_THAT(list_saturated_nodes(), testing::Contains(NodeId{0}));
  EXPECT_THAT(cluster_.finish(), testing::IsEmpty());
}

TEST_F(SaturatedMember, KeepsItsRolesIfTheOthersAreSaturatedToo) {
  fail_rack(1.4);
  const DurationRange period = cluster_.run_for(5s);
  EXPECT_THAT(list_saturated_nodes(), testing::IsEmpty());
  EXPECT_THAT(cluster_.finish(), testing::IsEmpty());
  // A known issue: the clients wait for seconds before they refuse the excess.
  const PeriodSummary summary = cluster_.summarize(period);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(summary.all_calls.get_latency(0.999), 1s), "get_latency");
}

}  // namespace
}  // namespace picket::sim
