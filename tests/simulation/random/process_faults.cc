// Crashes, power losses, pauses, and clocks that drift or stop.
#include <algorithm>

#include "base/log.h"
#include "simulation/random/fault_injector.h"

namespace picket::sim {

using namespace std::chrono_literals;

void FaultInjector::stop_server(Server& server, bool cut_power, Duration duration) {
  if (cut_power) {
    server.cut_power();
  } else {
    server.kill();
  }
  int& outage_count = server_states_[server.get_endpoint()].outage_count;
  ++outage_count;
  schedule(duration, [&server, &outage_count] {
    if (--outage_count == 0) {
      server.start();
    }
  });
}

void FaultInjector::retire_server(Server& server) {
  server.kill();
  ++server_states_[server.get_endpoint()].outage_count;
  convergence_.absent_servers.insert(server.get_endpoint());
}

bool FaultInjector::kill_server(const Target& target) {
  if (!target.server.is_running()) {
    return false;
  }
  stop_server(target.server, /*cut_power=*/false, draw_fault_duration());
  return true;
}

bool FaultInjector::cut_server_power(const Target& target) {
  if (!target.server.get_host().has_power()) {
    return false;
  }
  stop_server(target.server, /*cut_power=*/true, draw_fault_duration());
  return true;
}

bool FaultInjector::pause_server(const Target& target) {
  if (!target.server.is_running() || target.server.is_paused()) {
    return false;
  }
  target.server.pause();
  schedule(draw_fault_duration(), [&server = target.server] { server.resume(); });
  return true;
}

bool FaultInjector::shut_down_server(const Target& target) {
  target.server.shut_down();
  return target.server.is_running();
}

// Stops a group's members, or the monitors, or everything, at one instant.
bool FaultInjector::stop_several_servers(const Target& target) {
  const std::vector<NodeServer*> members = get_members(target.group);
  std::vector<Server*> servers(members.begin(), members.end());
  if (random_.draw_bool(0.4)) {
    servers = cluster_.get_servers();
    if (random_.draw_bool(0.5)) {
      servers.resize(cluster_.get_monitors().size());
    }
  }
  const bool cut_power = random_.draw_bool(0.7);
  const double probability = random_.draw_choice({0.7, 1.0});
  for (Server* server : servers) {
    if (server == servers.front() || random_.draw_bool(probability)) {
      stop_server(*server, cut_power, draw_fault_duration());
    }
  }
  return true;
}

bool FaultInjector::pause_client(const Target& /*target*/) {
  Process& process = draw_client().get_process();
  log(LogLevel::kInfo, "*** {}: pause", process.get_host().get_address());
  process.pause();
  schedule(draw_fault_duration(), [&process] { process.resume(); });
  return true;
}

// Freezes most servers and some clients for one duration, so that no clock shows the stop.
// Meanwhile the other clients' writes time out, and they arrive after the stop.
void FaultInjector::freeze_several_hosts() {
  const Duration duration = draw_fault_duration();
  for (Server* server : cluster_.get_servers()) {
    if (!server->is_running() || server->is_paused() || random_.draw_bool(0.1)) continue;
    server->freeze();
    schedule(duration, [server] { server->resume(); });
  }
  Process& frozen_client = draw_client().get_process();
  if (!frozen_client.is_paused()) {
    frozen_client.freeze();
    schedule(duration, [&frozen_client] { frozen_client.resume(); });
  }
  const auto delay_requests = [this, &host = draw_client().get_host()](Duration delay) {
    for (NodeServer& node : cluster_.get_nodes()) {
      cluster_.get_network().set_delay(host, node.get_host(), delay);
    }
  };
  delay_requests(duration + random_.draw_duration({0ms, 300ms}));
  schedule(duration, [delay_requests] { delay_requests({}); });
}

bool FaultInjector::freeze_server(const Target& target) {
  if (random_.draw_bool(0.5)) {
    freeze_several_hosts();
    return true;
  }
  if (!target.server.is_running() || target.server.is_paused()) return false;
  const Duration duration = draw_fault_duration();
  target.server.freeze();
  SimulatedClient& client = draw_client();
  if (!client.get_process().is_paused() && random_.draw_bool(0.3)) {
    client.get_process().freeze();
    schedule(duration, [&client] { client.get_process().resume(); });
  }
  if (random_.draw_bool(0.5)) {
    split_network({&target.server.get_host(), &client.get_host()}, duration + 500ms);
  }
  schedule(duration, [&server = target.server] { server.resume(); });
  return true;
}

bool FaultInjector::freeze_client(const Target& /*target*/) {
  Process& process = draw_client().get_process();
  if (process.is_paused()) return false;
  // The nodes remember a request id for 35 s.
  const Duration duration = plan_.is_long && random_.draw_bool(0.5) ? 45s : draw_fault_duration();
  log(LogLevel::kInfo, "*** {}: freeze for {} ms", process.get_host().get_address(),
      duration / 1ms);
  process.freeze();
  schedule(duration, [&process] { process.resume(); });
  return true;
}

bool FaultInjector::change_clock_drift(const Target& target) {
  target.server.get_host().set_clock_drift(random_.draw_choice({-10'000, 10'000}));
  return true;
}

}  // namespace picket::sim
