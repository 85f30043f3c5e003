#include "client/records/relay_tier.h"

#include <algorithm>
#include <boost/container_hash/hash.hpp>

#include "base/checksum.h"
#include "base/storage_key.h"
#include "map/members.h"
#include "proto/client.pb.h"

namespace picket {
namespace {

constexpr uint32_t kRelayFanIn = 6;
constexpr uint32_t kMaxRelayCount = kRelayFanIn * kRelayFanIn * kRelayFanIn;
constexpr Duration kMaxInterval = std::chrono::milliseconds(12);
// A client sends at most this many times the rate of one relay, divided by the number of relays. So
// its interval is short until the key needs many relays.
constexpr uint64_t kClientRateFactor = 3;

Duration compute_interval(uint32_t sender_count, uint64_t reads_per_s) {
  const Duration interval = Duration(std::chrono::seconds(sender_count)) / reads_per_s;
  return std::min(interval, kMaxInterval);
}

// Returns the relays of `tier` and of those above it.
uint32_t count_all_relays(RelayTier tier) {
  return tier.relay_count == 0 ? 0 : tier.relay_count + count_all_relays(tier.get_parent());
}

std::vector<NodeId> list_candidates(const ClusterMap& map, std::string_view key) {
  std::vector<NodeId> nodes;
  if (map.groups.empty()) return nodes;
  const GroupRecord& group = map.get_group(map.find_group(get_placement_hash(key)));
  for (uint32_t index = 0; index < map.nodes.size(); ++index) {
    const NodeRecord& node = map.nodes[index];
    if (node.up && !node.slow && !contains_node(group.members, NodeId{index})) {
      nodes.push_back(NodeId{index});
    }
  }
  return nodes;
}

}  // namespace

RelayTier RelayTier::decode(const proto::RelayTier& tier) {
  return {std::clamp(tier.relay_count(), 1U, kMaxRelayCount), std::max(tier.reads_per_s(), 1U)};
}

void RelayTier::encode(proto::RelayTier& output) const {
  output.set_relay_count(relay_count);
  output.set_reads_per_s(reads_per_s);
}

RelayTier RelayTier::get_parent() const {
  if (relay_count <= kRelayFanIn) return {0, reads_per_s};
  return {std::max((relay_count + kRelayFanIn - 1) / kRelayFanIn, kMinRelayCount), reads_per_s};
}

Duration RelayTier::get_relay_interval() const {
  return compute_interval(relay_count,
                          uint64_t{reads_per_s} * std::max(get_parent().relay_count, 1U));
}

Duration RelayTier::get_client_interval() const {
  return compute_interval(relay_count, uint64_t{reads_per_s} * kClientRateFactor);
}

Duration RelayTier::get_max_delay() const {
  return relay_count == 0 ? Duration() : get_relay_interval() + get_parent().get_max_delay();
}

uint32_t get_max_relay_count(const ClusterMap& map, std::string_view key) {
  const auto node_count = static_cast<uint32_t>(list_candidates(map, key).size());
  uint32_t relay_count = std::min(node_count, kMaxRelayCount);
  while (count_all_relays({relay_count}) > node_count) --relay_count;
  return relay_count < 2 ? 0 : relay_count;
}

// Rendezvous hashing: a node that fails or returns shifts the others by one position at most.
std::vector<NodeId> list_relays(const ClusterMap& map, std::string_view key, RelayTier tier) {
  std::vector<NodeId> nodes = list_candidates(map, key);
  const auto end = std::min<ptrdiff_t>(count_all_relays(tier), std::ssize(nodes));
  std::ranges::partial_sort(nodes, nodes.begin() + end, {},
                            [key_hash = compute_checksum(key)](NodeId node) {
                              size_t rank = key_hash;
                              boost::hash_combine(rank, to_number(node));
                              return rank;
                            });
  return {nodes.begin() + std::max<ptrdiff_t>(end - tier.relay_count, 0), nodes.begin() + end};
}

}  // namespace picket
