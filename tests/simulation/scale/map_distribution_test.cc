// The leader of 800 readers, on a host that pays for each packet.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/test_hooks.h"
#include "proto/envelope.pb.h"
#include "simulation/cluster/cluster.h"

namespace picket::sim {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kRackSize = 8;
constexpr uint32_t kRackCount = 5;
constexpr uint32_t kClientCount = 760;

ClusterOptions make_options() {
  const char* rule = std::getenv("PICKET_SIMULATION_WEAKEN");
  test_hooks.weakened_rule = rule == nullptr ? "" : rule;
  const char* seed = std::getenv("PICKET_SIMULATION_SEED");
  ClusterOptions options{.seed = seed == nullptr ? 1 : std::stoull(seed),
                         .monitor_count = 5,
                         .node_racks = {},
                         .group_count = 400};
  for (uint32_t node = 0; node < kRackSize * kRackCount; ++node) {
    options.node_racks.push_back(node / kRackSize);
  }
  return options;
}

struct MapDistribution : testing::Test {
  void SetUp() override {
    ASSERT_TRUE(cluster.start().ok());
    for (uint32_t index = 0; index < kClientCount; ++index) {
      clients.push_back(&cluster.add_client({{"client_warm_connections", "false"}}));
      world.run_for(7ms);
    }
    world.run_for(2s);
    leader = cluster.find_leader();
    ASSERT_NE(leader, nullptr);
  }

  [[nodiscard]] size_t count_clients_below(Epoch epoch) const {
    return std::ranges::count_if(clients, [epoch](SimulatedClient* client) {
      return client->get_core().get_map().epoch < epoch;
    });
  }

  Cluster cluster{make_options()};
  World& world = cluster.get_world();
  std::vector<SimulatedClient*> clients;
  MonitorServer* leader = nullptr;
};

TEST_F(MapDistribution, RackThatFailsAndReturnsCausesNoElection) {
  cluster.get_network().get_capacity_model().set_capacity(leader->get_host(),
                                                          {.stall_probability = 0});
  size_t vote_request_count = 0;
  size_t leader_message_count = 0;
  const Epoch first_epoch = cluster.get_map().epoch;
  const Endpoint leader_endpoint = leader->get_endpoint();
  cluster.on_message = [&](const MessageView& message) {
    vote_request_count += message.envelope.raft().has_vote_request() ? 1 : 0;
    leader_message_count += message.sender == leader_endpoint ? 1 : 0;
  };
  for (uint32_t node = 0; node < kRackSize; ++node) cluster.get_nodes()[node].pause();
  world.run_for(3s);
  for (uint32_t node = 0; node < kRackSize; ++node) {
    cluster.get_nodes()[node].resume();
    world.run_for(20ms);
  }
  world.run_for(2s);
  cluster.on_message = {};
  fmt::print("{} epochs, {} messages from the leader, {} vote requests\n",
             to_number(cluster.get_map().epoch) - to_number(first_epoch), leader_message_count,
             vote_request_count);
  EXPECT_TRUE(cluster.get_map().get_node(NodeId{0}).up);
  EXPECT_EQ(vote_request_count, 0);
  EXPECT_EQ(cluster.find_leader(), leader);
}

// The clients are idle, so no node tells them of the map.
TEST_F(MapDistribution, ReadersOfAFailedFollowerGetTheNextMapAtOnce) {
  MonitorServer& follower = cluster.get_monitors()[leader == &cluster.get_monitors()[0] ? 1 : 0];
  const Epoch first_epoch = cluster.get_map().epoch;
  follower.pause();
  for (uint32_t node = 0; node < kRackSize; ++node) cluster.get_nodes()[node].pause();
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.get_map().epoch > first_epoch; }, 1s));
  const Epoch epoch = cluster.get_map().epoch;
  world.run_for(10ms);
  EXPECT_GT(count_clients_below(epoch), 0);
  world.run_for(30ms);
  EXPECT_EQ(count_clients_below(epoch), 0);
}

}  // namespace
}  // namespace picket::sim
