// Partitions, delays and unreliable links.
#include <algorithm>

#include "base/log.h"
#include "simulation/random/fault_injector.h"

namespace picket::sim {
namespace {

using namespace std::chrono_literals;

std::string describe_hosts(const std::vector<Host*>& hosts) {
  std::string text;
  for (const Host* host : hosts) {
    text += " " + host->get_address();
  }
  return text;
}

std::vector<Host*> draw_subset(Random& random, std::vector<Host*> hosts, double probability) {
  std::erase_if(hosts, [&](Host*) { return !random.draw_bool(probability); });
  return hosts;
}

}  // namespace

void FaultInjector::block_links(const std::vector<Host*>& senders,
                                const std::vector<Host*>& receivers, Duration duration) {
  log(LogLevel::kInfo, "*** block for {} ms:{} ->{}", duration / 1ms, describe_hosts(senders),
      describe_hosts(receivers));
  const auto apply_to_links = [this, senders, receivers](auto change_link) {
    for (const Host* sender : senders) {
      for (const Host* receiver : receivers) {
        (cluster_.get_network().*change_link)(*sender, *receiver);
      }
    }
  };
  apply_to_links(&Network::block);
  schedule(duration, [apply_to_links] { apply_to_links(&Network::unblock); });
}

void FaultInjector::split_network(const std::vector<Host*>& side, Duration duration) {
  std::vector<Host*> others = cluster_.get_hosts();
  std::erase_if(others, [&](Host* host) { return std::ranges::count(side, host) > 0; });
  block_links(side, others, duration);
  block_links(others, side, duration);
}

bool FaultInjector::isolate_server(const Target& target) {
  split_network({&target.server.get_host()}, draw_fault_duration());
  return true;
}

// The primary keeps some clients, and does not learn that it is replaced.
bool FaultInjector::isolate_primary_with_clients(const Target& target) {
  std::vector<Host*> side{&cluster_.get_primary(target.group).get_host()};
  auto& clients = cluster_.get_clients();
  side.push_back(&clients[random_.draw_integer(1, clients.size() - 1)].get_host());
  if (random_.draw_bool(0.3)) {
    side.push_back(&random_.draw_element(get_members(target.group))->get_host());
  }
  split_network(side, random_.draw_duration({1s, 4s}));
  return true;
}

bool FaultInjector::partition_randomly(const Target& target) {
  std::vector<Host*> side = draw_subset(random_, cluster_.get_hosts(), 0.35);
  side.push_back(&target.server.get_host());
  split_network(side, draw_fault_duration());
  return true;
}

bool FaultInjector::block_one_direction(const Target& target) {
  std::vector<Host*> senders{&target.server.get_host()};
  std::vector<Host*> receivers =
      draw_subset(random_, cluster_.get_hosts(), random_.draw_choice({0.5, 1.0}));
  if (random_.draw_bool(0.5)) {
    std::swap(senders, receivers);
  }
  block_links(senders, receivers, draw_fault_duration());
  return true;
}

bool FaultInjector::cut_group_link(const Target& target) {
  Host* one = &target.server.get_host();
  Host* other = &random_.draw_element(get_members(target.group))->get_host();
  if (one == other) {
    return false;
  }
  const Duration duration = draw_fault_duration();
  block_links({one}, {other}, duration);
  block_links({other}, {one}, duration);
  return true;
}

// The server keeps its peers, but its reports are lost or its maps are late.
bool FaultInjector::cut_monitor_links(const Target& target) {
  std::vector<Host*> monitors = cluster_.get_hosts();
  monitors.resize(cluster_.get_monitors().size());
  const Duration duration = draw_fault_duration();
  block_links(monitors, {&target.server.get_host()}, duration);
  if (random_.draw_bool(0.5)) {
    block_links({&target.server.get_host()}, monitors, duration);
  }
  return true;
}

bool FaultInjector::delay_links(const Target& target) {
  const Duration delay = random_.draw_duration({1ms, random_.draw_choice<Duration>({30ms, 2s})});
  const Duration duration = draw_fault_duration();
  const bool is_outgoing = random_.draw_bool(0.5);
  for (Host* other : draw_subset(random_, cluster_.get_hosts(), 0.5)) {
    Host* sender = is_outgoing ? &target.server.get_host() : other;
    Host* receiver = is_outgoing ? other : &target.server.get_host();
    log(LogLevel::kInfo, "*** delay by {} ms for {} ms: {} -> {}", delay / 1ms, duration / 1ms,
        sender->get_address(), receiver->get_address());
    cluster_.get_network().set_delay(*sender, *receiver, delay);
    schedule(duration, [=, this] { cluster_.get_network().set_delay(*sender, *receiver, {}); });
  }
  return true;
}

bool FaultInjector::degrade_network(const Target& /*target*/) {
  cluster_.get_network().conditions = {
      .latency = {100us, random_.draw_choice<Duration>({500us, 5ms, 30ms})},
      .loss_probability = random_.draw_choice({0.0, 0.02, 0.2}),
      .duplicate_probability = random_.draw_choice({0.0, 0.02, 0.2}),
      .reorder_probability = random_.draw_choice({0.0, 0.02, 0.2}),
      .reorder_delay = {0ms, random_.draw_choice<Duration>({3ms, 200ms, 5s})}};
  schedule(2 * draw_fault_duration(), [this] { cluster_.get_network().conditions = {}; });
  return true;
}

}  // namespace picket::sim
