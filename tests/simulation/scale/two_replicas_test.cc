// A read needs two running replicas, and should wait for nothing else. Hosts stall here as shared
// virtual machines do, so each read is compared with the time at which two of its replicas ran.
#include <fmt/format.h>

#include "simulation/scale/loaded_cluster.h"

namespace picket::sim {
namespace {

// It loses half of its time. Every other node stalls briefly every two seconds.
constexpr uint32_t kStarvedNode = 4;

class StarvedHost : public LoadedCluster {
 protected:
  void start_stalls(uint32_t node) {
    const Duration mean_gap = node == kStarvedNode ? 60ms : 2s;
    const Duration max_duration = node == kStarvedNode ? 100ms : 30ms;
    World& world = cluster->get_world();
    world.schedule(world.get_random().draw_duration({0s, 2 * mean_gap}), [=, &world, this] {
      const Duration duration = world.get_random().draw_duration({max_duration / 5, max_duration});
      pause_node(node, duration);
      world.schedule(duration, [=, this] { start_stalls(node); });
    });
  }

  void pause_node(uint32_t node, Duration duration) {
    cluster->get_nodes()[node].pause();
    pauses_[node].push_back({get_time(), get_time() + duration});
    cluster->get_world().schedule(duration, [=, this] { cluster->get_nodes()[node].resume(); });
  }

  // The p99.9 of the time for which reads lasted after two of their replicas had run.
  Duration get_excess_latency(DurationRange period) {
    std::vector<Duration> excesses;
    for (const Call* call : list_calls(Kind::kRead, period)) {
      std::vector<Duration> run_times;
      const GroupRecord& group = cluster->get_map().get_group(cluster->find_group(call->key));
      for (const Member member : group.members) {
        run_times.push_back(find_run_time(to_number(member.node), call->start_time));
      }
      std::ranges::sort(run_times);
      excesses.push_back(call->end_time.value_or(get_time()) - run_times[1]);
    }
    std::ranges::sort(excesses);
    return excesses.at(excesses.size() * 999 / 1000);
  }

 private:
  // When `node` can first answer a request that is sent at `time`.
  Duration find_run_time(uint32_t node, Duration time) {
    for (const DurationRange& pause : pauses_[node]) {
      if (time + 1ms >= pause.minimum && time < pause.maximum) time = pause.maximum;
    }
    return time;
  }

  std::map<uint32_t, std::vector<DurationRange>> pauses_;
};

// The load has just begun, which is a surge.
TEST_F(StarvedHost, LosesItsRolesAlthoughTheLoadHasRisen) {
  start_cluster({.client_count = 30});
  for (uint32_t node = 0; node < cluster->get_nodes().size(); ++node) start_stalls(node);
  EXPECT_TRUE(cluster->wait_until([&] { return slow_nodes.contains(kStarvedNode); }, 12s));
  EXPECT_THAT(slow_nodes, testing::Each(kStarvedNode));
}

// The parameter is the number of racks. One of three stands for a zone.
class SilentRack : public StarvedHost, public testing::WithParamInterface<uint32_t> {};
INSTANTIATE_TEST_SUITE_P(Small, SilentRack, testing::Values(5U, 3U));

TEST_P(SilentRack, DelaysReadsOnlyUntilTwoReplicasRun) {
  constexpr uint32_t kNodesPerRack = 4;
  start_cluster({.rack_count = GetParam(), .nodes_per_rack = kNodesPerRack, .client_count = 30});
  for (uint32_t node = kNodesPerRack; node < cluster->get_nodes().size(); ++node) {
    start_stalls(node);
  }
  run_for(2s);
  for (uint32_t node = 0; node < kNodesPerRack; ++node) pause_node(node, 1h);
  const DurationRange period{get_time(), get_time() + 10s};
  run_for(11s);
  const Duration excess = get_excess_latency(period);
  fmt::print("read p99.9: {} ms, and {} ms after two replicas ran\n",
             get_latency(Kind::kRead, period) / 1ms, excess / 1ms);
  EXPECT_LE(excess, 10ms);
}

}  // namespace
}  // namespace picket::sim
