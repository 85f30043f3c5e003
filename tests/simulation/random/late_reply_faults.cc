// Replies that were sent before a failover, and arrive during a read that began after it.
//
// Random delays hardly cause that. Any later request of the receiver makes such a reply outdated,
// so the receiver must be idle meanwhile, or be a relay that has restarted.
#include <algorithm>

#include "base/log.h"
#include "simulation/random/fault_injector.h"

namespace picket::sim {
namespace {

using namespace std::chrono_literals;

constexpr const char* kKey = "hot/0";  // Every seed writes it often.

void start_read(SimulatedClient& reader) {
  if (!reader.get_process().is_paused()) reader.start_get(kKey);
}

}  // namespace

bool FaultInjector::delay_replies_across_failover(const Target& /*target*/) {
  if (late_replies_) return false;
  const GroupId group = cluster_.find_group(kKey);
  NodeServer& primary = cluster_.get_primary(group);
  SimulatedClient& reader = draw_client();
  std::vector<NodeServer*> relays;
  if (random_.draw_bool(0.5)) {
    const std::vector<NodeServer*> members = get_members(group);
    for (NodeServer& node : cluster_.get_nodes()) {
      if (node.is_running() && std::ranges::count(members, &node) == 0) relays.push_back(&node);
    }
  }
  late_replies_ = {.primary = primary.get_endpoint()};
  std::vector<Host*> side{&primary.get_host(), &reader.get_host()};
  for (NodeServer* relay : relays) {
    late_replies_->receivers.insert(relay->get_endpoint());
    side.push_back(&relay->get_host());
  }
  if (relays.empty()) late_replies_->receivers.insert(reader.get_process().get_identity());
  reader.is_idle = true;
  start_read(reader);  // A backup that then stays silent is probed.

  const Duration boot_time = relays.empty() ? 0ms : 300ms;
  const Duration restart_time = random_.draw_duration({100ms, 1500ms});
  const Duration failover_time = random_.draw_duration({1s, 3s});
  schedule(restart_time, [=, this] {
    for (NodeServer* relay : relays) {
      for (SimulatedClient& client : cluster_.get_clients()) {
        block_links({&client.get_host()}, {&relay->get_host()}, boot_time);
      }
      if (relay->is_running()) stop_server(*relay, /*cut_power=*/false, 0ms);
    }
  });
  schedule(restart_time + boot_time + 1us, [=, this] {
    late_replies_->receivers.clear();
    split_network(side, failover_time + 500ms);
  });
  schedule(restart_time + boot_time + failover_time, [this, &reader] {
    start_read(reader);
    schedule(random_.draw_duration({1ms, 40ms}), [this, &reader] {
      log(LogLevel::kInfo, "*** release held messages");
      cluster_.get_network().release_held_messages();
      reader.is_idle = false;
      late_replies_.reset();
    });
  });
  return true;
}

}  // namespace picket::sim
