// A closed loop of writes collects at one host that is short of CPU, and its clients resend them.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/test_hooks.h"
#include "proto/envelope.pb.h"
#include "simulation/capacity/capacity_cluster.h"
#include "simulation/capacity/steal_time.h"

namespace picket::sim {
namespace {

using namespace std::chrono_literals;

// The parameter is whether the rule is in force.
class ResentWrites : public testing::TestWithParam<bool> {
 protected:
  ResentWrites() { test_hooks.weakened_rule = GetParam() ? "" : "resends_are_load"; }
  ~ResentWrites() override { test_hooks.weakened_rule.clear(); }
};

INSTANTIATE_TEST_SUITE_P(Rule, ResentWrites, testing::Bool());

TEST_P(ResentWrites, ExcuseNoStalls) {
  constexpr size_t kClientCount = 120;
  CapacityCluster cluster({.seed = 1,
                           .nodes_per_rack = 3,
                           .client_count = kClientCount,
                           .settings = {{"probe_timeout_ms", "700"}},
                           .capacity = {.packet_cost = 40us, .batched_message_cost = 10us}});
  ASSERT_TRUE(cluster.start().ok());
  StealTime steal_time(cluster.get_world(), 1);
  steal_time.set_fraction(cluster.get_node(0).get_host(), 0.8);
  // A client that has seen a late result resends less, so none arrives.
  cluster.get_network().set_filter([](const MessageView& message) {
    return message.sender == make_endpoint(NodeId{0}) &&
                   message.envelope.client_reply().has_object()
               ? Verdict::kDrop
               : Verdict::kDeliver;
  });
  for (size_t index = 0; index < kClientCount; ++index) {
    cluster.start_closed_loop(cluster.get_client(index), 6, CallKind::kColdWrite);
  }
  const Duration start_time = cluster.get_time();
  EXPECT_EQ(cluster.get_cluster().wait_until(
                [&] { return cluster.get_cluster().get_map().nodes[0].slow; }, 10s),
            GetParam());
  fmt::print("{} ms: {}\n", (cluster.get_time() - start_time) / 1ms,
             format_summary(cluster.summarize({start_time, cluster.get_time()})));
  EXPECT_THAT(cluster.finish(), testing::IsEmpty());
}

}  // namespace
}  // namespace picket::sim
