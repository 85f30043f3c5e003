#include "simulation/capacity/echo_floor.h"

#include <algorithm>
#include <cmath>

namespace picket::sim {
namespace {

using namespace std::chrono_literals;

constexpr Duration kProbeInterval = 200us;
// The mean latency of a hop, and the cost of receiving and sending a packet.
constexpr Duration kHopLatency = 300us;
constexpr Duration kVisitCost = 400us;
constexpr Duration kSyncLatency = 550us;

}  // namespace

EchoFloor::EchoFloor(CapacityCluster& cluster) : cluster_(cluster) { start_probes(); }

Host& EchoFloor::draw_host() {
  const Host& client = cluster_.get_client(0).get_host();
  while (true) {
    const size_t index = random_.draw_index(cluster_.get_cluster().get_nodes().size());
    Host& host = cluster_.get_node(index).get_host();
    if (cluster_.get_network().is_reachable(client, host)) return host;
  }
}

void EchoFloor::visit_host(Host& host, Duration extra_delay, std::function<void()> done) {
  cluster_.get_world().schedule(
      kHopLatency + kVisitCost + extra_delay, [this, &host, done = std::move(done)] {
        cluster_.get_network().get_capacity_model().probe_core(host, done);
      });
}

void EchoFloor::start_probes() {
  const auto make_recorder = [this](CallKind kind) {
    return [this, kind, start_time = cluster_.get_time()] {
      probes_[to_number(kind)].push_back(
          {start_time, cluster_.get_time() + kHopLatency - start_time});
    };
  };
  visit_host(draw_host(), {}, make_recorder(CallKind::kColdRead));
  Host& primary = draw_host();
  const auto acknowledge = [this, &primary, record = make_recorder(CallKind::kColdWrite),
                            is_acknowledged = std::make_shared<bool>()] {
    if (!std::exchange(*is_acknowledged, true)) visit_host(primary, {}, record);
  };
  visit_host(primary, {}, [this, acknowledge] {
    for (size_t index = 1; index < kReplicaCount; ++index) {
      visit_host(draw_host(), kSyncLatency, acknowledge);
    }
  });
  cluster_.get_world().schedule(kProbeInterval, [this] { start_probes(); });
}

Duration EchoFloor::get_limit(CallKind kind, DurationRange period, double quantile,
                              bool needs_both_members) const {
  CallSummary summary;
  for (const Probe& probe : probes_[to_number(kind)]) {
    if (probe.start_time >= period.minimum && probe.start_time < period.maximum) {
      summary.latencies.push_back(probe.latency);
    }
  }
  std::ranges::sort(summary.latencies);
  return summary.get_latency(needs_both_members ? std::sqrt(quantile) : quantile);
}

}  // namespace picket::sim
