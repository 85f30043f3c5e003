#include "simulation/random/overload_faults.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/log.h"
#include "simulation/random/fault_injector.h"

namespace picket::sim {
namespace {

using namespace std::chrono_literals;

constexpr size_t kPhotoCount = 40;
constexpr size_t kPhotoBytes = 400;
constexpr Duration kMaxRecoveredLatency = 2s;

void set_seek_time(Cluster& cluster, Duration seek_time) {
  for (NodeServer& node : cluster.get_nodes())
    node.get_body_disk().conditions.seek_time = seek_time;
}

// Reads of different ranges share no request in their client.
ByteRange draw_range(Random& random) { return {0, random.draw_integer(kTokenBytes, 1000)}; }

}  // namespace

bool FaultInjector::overload_body_devices(const Target& /*target*/) {
  const auto seek_time = random_.draw_choice<Duration>({8ms, 40ms, 90ms, 300ms});
  const Duration duration = random_.draw_duration({1s, 4s});
  set_seek_time(cluster_, seek_time);
  schedule(duration, [this] { set_seek_time(cluster_, {}); });
  for (uint64_t count = random_.draw_integer(0, 300); count > 0; --count) {
    schedule(random_.draw_duration({0s, duration}), [this] {
      SimulatedClient& client = draw_client();
      if (client.is_idle || client.get_process().is_paused()) return;
      client.start_get(fmt::format("cold/{}", random_.draw_index(plan_.cold_key_count)),
                       draw_range(random_));
    });
  }
  return true;
}

std::vector<std::string> check_overload_recovery(Cluster& cluster) {
  World& world = cluster.get_world();
  Random& random = world.get_random();
  std::vector<SimulatedClient*> clients(random.draw_choice({1, 8}));
  for (SimulatedClient*& client : clients) client = &cluster.add_client();
  std::vector<std::string> keys;
  while (keys.size() < kPhotoCount) {
    keys.push_back(fmt::format("overload/{}", keys.size()));
    // Small disks, and a feed without its consumer, may have no space.
    if (!clients.front()->put(keys.back(), {kPhotoBytes}).is_ok()) return {};
  }
  log(LogLevel::kInfo, "*** the body devices are overloaded");
  set_seek_time(cluster, random.draw_choice<Duration>({24ms, 60ms}));
  for (uint64_t count = random.draw_integer(300, 1200); count > 0; --count) {
    random.draw_element(clients)->start_get(random.draw_element(keys), draw_range(random));
    world.run_for(3ms);
  }
  // A short surge is served in order, but no work outlasts its callers.
  const auto is_idle = [&] {
    return std::ranges::none_of(clients, &SimulatedClient::get_pending_count);
  };
  if (!cluster.wait_until(is_idle, 30s)) return {"T6: a call of an overload did not finish"};
  std::vector<std::string> violations;
  for (size_t index = 0; index < 6; ++index) {
    SimulatedClient& client = *random.draw_element(clients);
    const Call& call =
        index % 3 == 2 ? client.put(keys[index], {kPhotoBytes}) : client.get(keys[index]);
    const Duration latency = world.get_time() - call.start_time;
    if (call.code == StatusCode::kNoSpace || (call.is_ok() && latency < kMaxRecoveredLatency)) {
      continue;
    }
    violations.push_back(fmt::format("T6: after an overload, a call for {} {} after {} ms",
                                     call.key, call.is_ok() ? "succeeded" : "failed",
                                     latency / 1ms));
  }
  set_seek_time(cluster, {});
  std::ranges::move(cluster.find_violations(), std::back_inserter(violations));
  return violations;
}

}  // namespace picket::sim
