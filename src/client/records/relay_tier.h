// The relays of a hot key, which every client and node computes from the map. See
// journal/hot-objects.md.
//
// The key's hash orders the healthy nodes outside its group. The first ones, six at most, are
// the top tier, which reads from the members. Each further tier has up to six times as many
// relays, or four times in a large cluster, and reads from the tier above. Any relay of a
// tier can take any request, so senders with different maps or hints need not agree.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/types.h"
#include "map/cluster_map.h"

namespace picket {

namespace proto {
class RelayTier;
}

// A tier has at least this many relays if the cluster allows it, so that one may stall.
inline constexpr uint32_t kMinRelayCount = 3;

struct RelayTier {
  uint32_t relay_count = 0;          // 0 stands for the group's members.
  uint32_t reads_per_s = 1;          // The requests that each relay should get.
  bool is_in_large_cluster = false;  // It is not encoded. Whoever uses the tier sets it.

  // Accepts any values.
  static RelayTier decode(const proto::RelayTier& tier);
  void encode(proto::RelayTier& output) const;

  // It has fewer relays than this tier, so requests cannot form a cycle.
  [[nodiscard]] RelayTier get_parent() const;
  // The least time between two requests of one relay of this tier to the parent.
  [[nodiscard]] Duration get_relay_interval() const;
  // The least time between two requests of one client to this tier.
  [[nodiscard]] Duration get_client_interval() const;
  // The longest time that the intervals of this tier and those above add to a request.
  [[nodiscard]] Duration get_max_delay() const;

  bool operator==(const RelayTier&) const = default;
};

// A large cluster's nodes have less spare capacity, because few messages share a packet, and there
// are more of them to use. So its relays get a lower rate each, and wait longer to share a request.
bool is_large_cluster(const ClusterMap& map);
// Returns the rate of one relay, for a key that is hot above `threshold` reads a second.
double compute_relay_rate(const ClusterMap& map, double threshold);

// Returns the most relays that the lowest tier of `key` can have, or 0 if it cannot have two.
uint32_t get_max_relay_count(const ClusterMap& map, std::string_view key);
// Returns fewer than `tier.relay_count` nodes only if the map has no more.
std::vector<NodeId> list_relays(const ClusterMap& map, std::string_view key, RelayTier tier);

}  // namespace picket
