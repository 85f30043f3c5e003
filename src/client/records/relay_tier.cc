#include "client/records/relay_tier.h"

#include <algorithm>
#include <boost/container_hash/hash.hpp>

#include "base/checksum.h"
#include "base/storage_key.h"
#include "base/test_hooks.h"
#include "map/members.h"
#include "proto/client.pb.h"

namespace picket {
namespace {

// `max_interval` lets a relay at the default rate combine `fan_in` requests.
struct TierLimits {
  uint32_t fan_in = 0;
  Duration max_interval;
};
constexpr TierLimits kDefaultLimits{6, std::chrono::milliseconds(12)};
constexpr TierLimits kLargeClusterLimits{4, std::chrono::milliseconds(20)};
constexpr size_t kMinLargeClusterNodeCount = 128;
constexpr double kLargeClusterRateDivisor = 3;
constexpr uint32_t kMaxTopRelayCount = 6;
constexpr uint32_t kMaxRelayCount = 216;
// A client sends at most this many times the rate of one relay, divided by the number of relays. So
// its interval is short until the key needs many relays.
constexpr uint64_t kClientRateFactor = 3;

const TierLimits& get_limits(RelayTier tier) {
  return tier.is_in_large_cluster ? kLargeClusterLimits : kDefaultLimits;
}

Duration compute_interval(uint32_t sender_count, uint64_t reads_per_s, const TierLimits& limits) {
  const Duration interval = Duration(std::chrono::seconds(sender_count)) / reads_per_s;
  return std::min(interval, limits.max_interval);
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
  const uint32_t fan_in = get_limits(*this).fan_in;
  RelayTier parent = *this;
  parent.relay_count = relay_count <= kMaxTopRelayCount
                           ? 0
                           : std::max((relay_count + fan_in - 1) / fan_in, kMinRelayCount);
  return parent;
}

Duration RelayTier::get_relay_interval() const {
  return compute_interval(relay_count,
                          uint64_t{reads_per_s} * std::max(get_parent().relay_count, 1U),
                          get_limits(*this));
}

Duration RelayTier::get_client_interval() const {
  return compute_interval(relay_count, uint64_t{reads_per_s} * kClientRateFactor, kDefaultLimits);
}

Duration RelayTier::get_max_delay() const {
  return relay_count == 0 ? Duration() : get_relay_interval() + get_parent().get_max_delay();
}

bool is_large_cluster(const ClusterMap& map) {
  return map.nodes.size() >= kMinLargeClusterNodeCount && !PICKET_WEAKENED("few_busy_relays");
}

double compute_relay_rate(const ClusterMap& map, double threshold) {
  return is_large_cluster(map) ? threshold / kLargeClusterRateDivisor : threshold;
}

uint32_t get_max_relay_count(const ClusterMap& map, std::string_view key) {
  const auto node_count = static_cast<uint32_t>(list_candidates(map, key).size());
  RelayTier tier{.relay_count = std::min(node_count, kMaxRelayCount),
                 .is_in_large_cluster = is_large_cluster(map)};
  while (count_all_relays(tier) > node_count) --tier.relay_count;
  return tier.relay_count < 2 ? 0 : tier.relay_count;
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
