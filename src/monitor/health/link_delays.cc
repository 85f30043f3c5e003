#include "monitor/health/link_delays.h"

#include <cmath>
#include <map>
#include <set>

#include "base/test_hooks.h"

namespace picket {
namespace {

// One link never suffices, because its other end may be the cause.
constexpr size_t kMinLinkCount = 2;
constexpr double kLatePeerShare = 0.15;

using WaitsByPeer = std::map<NodeId, Duration>;

// Only the late peers are in `round_trips`.
Duration find_late_round_trip(const NodeObservation& node, std::vector<Duration>& round_trips) {
  const size_t count =
      std::max(kMinLinkCount, static_cast<size_t>(std::ceil(kLatePeerShare * node.peer_count)));
  if (round_trips.size() < count) return {};
  std::ranges::sort(round_trips, std::greater());
  return std::max(round_trips[count - 1] - std::chrono::microseconds(node.load.min_round_trip_us()),
                  Duration());
}

// The longest wait that links to two racks share. Waits for only one rack are that rack's.
Duration find_shared_wait(const ClusterMap& map, const WaitsByPeer& waits, bool needs_two_racks) {
  if (waits.size() < kMinLinkCount) return {};
  const NodeId longest =
      std::ranges::max_element(waits, {}, &WaitsByPeer::value_type::second)->first;
  Duration shared_wait{};
  for (const auto& [peer, wait] : waits) {
    if (needs_two_racks ? map.get_node(peer).rack != map.get_node(longest).rack : peer != longest) {
      shared_wait = std::max(shared_wait, wait);
    }
  }
  return shared_wait;
}

}  // namespace

std::vector<LinkDelays> attribute_link_delays(const ClusterView& view,
                                              std::span<const NodeId> reporters) {
  const ClusterMap& map = view.get_map();
  std::vector<std::vector<Duration>> round_trips(map.nodes.size());
  std::vector<WaitsByPeer> waits(map.nodes.size());
  std::set<uint32_t> racks;
  for (const NodeId id : reporters) {
    if (racks.size() < kReplicaCount) racks.insert(map.get_node(id).rack);
    for (const auto& [peer, round_trip] : view.get_node(id).late_peers) {
      round_trips[to_number(peer)].push_back(round_trip);
    }
    for (const auto& [peer, wait] : view.get_node(id).body_waits) {
      Duration& link_wait = waits[to_number(id)][peer];
      link_wait = std::max(link_wait, wait);
      if (!PICKET_WEAKENED("ignore_inbound_waits")) waits[to_number(peer)][id] = link_wait;
    }
  }
  std::vector<std::pair<bool, size_t>> suspicions(map.nodes.size());
  for (size_t index = 0; index < waits.size(); ++index) {
    suspicions[index] = {map.nodes[index].slow,
                         std::ranges::count_if(waits[index], [&](const auto& item) {
                           return item.second >= view.get_settings().slow_disk_tail_floor;
                         })};
  }
  std::vector<LinkDelays> delays(map.nodes.size());
  const bool needs_two_racks = racks.size() == kReplicaCount;
  for (const NodeId id : reporters) {
    const size_t index = to_number(id);
    delays[index].late_round_trip = find_late_round_trip(view.get_node(id), round_trips[index]);
    delays[index].body_wait = find_shared_wait(map, waits[index], needs_two_racks);
    std::erase_if(waits[index], [&](const auto& item) {
      return suspicions[to_number(item.first)] > suspicions[index];
    });
    delays[index].own_body_wait = find_shared_wait(map, waits[index], needs_two_racks);
  }
  return delays;
}

}  // namespace picket
