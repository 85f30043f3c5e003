// What uploads notice of a failed rack, a degraded node, an unreachable node and hosts that stall.
// The simulation has no CPU cost, so the latencies are those of the protocol and its timers.
#include <fmt/format.h>

#include "simulation/scale/loaded_cluster.h"

namespace picket::sim {
namespace {

double to_ms(Duration duration) { return 1.0 * duration / 1ms; }

enum class RackFault : uint8_t {
  kPartition,
  kPowerLoss,
  kCrash,
  kPartitionWithLeader,
  kPartitionThatSparesClients
};

class FailedRack : public LoadedCluster, public testing::WithParamInterface<RackFault> {};

INSTANTIATE_TEST_SUITE_P(Small, FailedRack,
                         testing::Values(RackFault::kPartition, RackFault::kPowerLoss,
                                         RackFault::kCrash, RackFault::kPartitionWithLeader,
                                         RackFault::kPartitionThatSparesClients));

TEST_P(FailedRack, DelaysNewKeysOnlyUntilTheProbesTimeOut) {
  start_cluster({});
  const bool has_leader = GetParam() == RackFault::kPartitionWithLeader;
  if (has_leader) {
    cluster->get_network().isolate(cluster->find_leader()->get_host());
  }
  for (uint32_t node = 0; node < 3; ++node) {
    if (GetParam() == RackFault::kPowerLoss) {
      cluster->get_nodes()[node].cut_power();
    } else if (GetParam() == RackFault::kCrash) {
      cluster->get_nodes()[node].kill();
    } else if (GetParam() == RackFault::kPartitionThatSparesClients) {
      for (Server* server : cluster->get_servers()) {
        cluster->get_network().partition({&get_host(node)}, {&server->get_host()});
      }
    } else {
      cluster->get_network().isolate(get_host(node));
    }
  }
  const DurationRange period{get_time(), get_time() + 3s};
  run_for(3s);
  const Duration new_key = get_latency(Kind::kNewKey, period, 1);
  const Duration replace = get_latency(Kind::kReplace, period, 1);
  const Duration read = get_latency(Kind::kRead, period);
  fmt::print("slowest new key {:.0f} ms, replace {:.0f} ms; read p99.9 {:.1f} ms; {} epochs\n",
             to_ms(new_key), to_ms(replace), to_ms(read), epoch_count);
  EXPECT_LE(new_key, has_leader ? 450ms : 250ms);
  EXPECT_LE(replace, 1s);
  EXPECT_LE(read, 50ms);
  EXPECT_LE(epoch_count, 5);
  EXPECT_EQ(std::ranges::max(primary_change_counts), 1);
  EXPECT_THAT(down_nodes, testing::ElementsAre(0, 1, 2));
}

struct Degradation {
  const char* name;
  LinkConditions conditions;
  bool has_fast_handover = true;
  bool is_marked_slow = true;
};

class DegradedNode : public LoadedCluster, public testing::WithParamInterface<Degradation> {};

// Once a fast handover has taken the load off a narrow link, nothing on it is late.
INSTANTIATE_TEST_SUITE_P(
    Small, DegradedNode,
    testing::Values(Degradation{"Loss", {.loss_probability = 0.1}},
                    Degradation{"Delay", {.delay = 100ms}},
                    Degradation{"DelayBelowTheProbeTimeout", {.delay = 40ms}},
                    Degradation{"NarrowLink", {.bytes_per_s = 1'250'000}, true, false},
                    Degradation{
                        "NarrowLinkWithoutFastHandover", {.bytes_per_s = 1'250'000}, false}),
    [](const auto& parameter) { return parameter.param.name; });

TEST_P(DegradedNode, LosesItsRolesWithinThreeSecondsAndThenCostsNoLatency) {
  start_cluster(
      {.object_size = 6 << 10,
       .settings = {{"probe_timeout_ms", GetParam().has_fast_handover ? "60" : "60000"}}});
  const DurationRange steady{get_time(), get_time() + 2s};
  run_for(2s);
  cluster->get_network().set_link_conditions(get_host(0), GetParam().conditions);
  const Duration start_time = get_time();
  EXPECT_TRUE(cluster->wait_until([&] { return count_primaries(0) == 0; }, 3s));
  fmt::print("no primary role after {:.0f} ms\n", to_ms(get_time() - start_time));
  const DurationRange fault{start_time + 3s, start_time + 15s};
  run_for(fault.maximum - get_time());
  for (const Kind kind : {Kind::kRead, Kind::kAnyWrite}) {
    const Duration before = get_latency(kind, steady);
    const Duration after = get_latency(kind, fault);
    fmt::print("p99.9: {:.1f} ms before, {:.1f} ms after\n", to_ms(before), to_ms(after));
    EXPECT_LE(after, std::max(2 * before, before + 5ms));
  }
  EXPECT_THAT(slow_nodes, testing::Each(0));
  EXPECT_TRUE(!GetParam().is_marked_slow || slow_nodes.contains(0));
  EXPECT_THAT(down_nodes, testing::IsEmpty());
  EXPECT_EQ(std::ranges::max(primary_change_counts), 1);
}

TEST_F(LoadedCluster, ClientThatCannotReachANodeGoesAroundItWithoutAnEpoch) {
  start_cluster({});
  const DurationRange steady{get_time(), get_time() + 1s};
  run_for(1s);
  cluster->get_network().partition({&clients[0]->get_host()}, {&get_host(0)});
  const DurationRange fault{get_time(), get_time() + 4s};
  run_for(4s);
  EXPECT_TRUE(clients[0]->list({.limit = 10}).is_ok());
  for (const Kind kind : {Kind::kRead, Kind::kAnyWrite}) {
    EXPECT_LE(get_latency(kind, fault, 1), 80ms);
    EXPECT_LE(get_latency(kind, {fault.minimum + 200ms, fault.maximum}),
              get_latency(kind, steady) + 5ms);
  }
  EXPECT_EQ(epoch_count, 0);
}

// The parameter is the mean time between two stalls of one host.
class StallingHosts : public LoadedCluster, public testing::WithParamInterface<Duration> {
 protected:
  void schedule_stall(Server& server) {
    World& world = cluster->get_world();
    world.schedule(world.get_random().draw_duration({0s, 2 * GetParam()}), [&, this] {
      server.pause();
      ++stall_count;
      world.schedule(world.get_random().draw_duration({20ms, 100ms}), [&, this] {
        server.resume();
        schedule_stall(server);
      });
    });
  }

  size_t count_handovers() {
    proto::AdminRequest request;
    request.mutable_list_events();
    return std::ranges::count_if(
        cluster->get_admin().run_command(request)->events(), [](const proto::Event& event) {
          return event.text().find("does not answer the probes") != std::string::npos;
        });
  }

  size_t stall_count = 0;
};

INSTANTIATE_TEST_SUITE_P(Small, StallingHosts, testing::Values(1s, 10s));

TEST_P(StallingHosts, CauseFewHandoversAndNoMarkDown) {
  start_cluster({});
  for (Server* server : cluster->get_servers()) {
    schedule_stall(*server);
  }
  const DurationRange period{get_time(), get_time() + 20s};
  run_for(20s);
  const size_t handover_count = count_handovers();
  fmt::print("{} stalls, {} handovers; p99.9: read {:.1f} ms, write {:.1f} ms\n", stall_count,
             handover_count, to_ms(get_latency(Kind::kRead, period)),
             to_ms(get_latency(Kind::kAnyWrite, period)));
  EXPECT_LE(handover_count, 4);
  // A handover costs no request more than the stall itself would have.
  EXPECT_LE(get_latency(Kind::kAnyWrite, period), 100ms);
  EXPECT_THAT(down_nodes, testing::IsEmpty());
  EXPECT_THAT(slow_nodes, testing::IsEmpty());
}

}  // namespace
}  // namespace picket::sim
