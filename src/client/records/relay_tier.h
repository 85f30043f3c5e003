// The relays of a hot key, which every client and node computes from the map. See
// journal/hot-objects.md.
//
// The key's hash orders the healthy nodes outside its group. The first ones, six at most, are
// the top tier, which reads from the members. Each further tier has up to six times as many
// relays, and reads from the tier above. Any relay of a tier can take any request, so senders with
// different maps or hints need not agree.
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
  uint32_t relay_count = 0;  // 0 stands for the group's members.
  uint32_t reads_per_s = 1;  // The requests that each relay should get.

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

// Returns the most relays that the lowest tier of `key` can have, or 0 if it cannot have two.
uint32_t get_max_relay_count(const ClusterMap& map, std::string_view key);
// Returns fewer than `tier.relay_count` nodes only if the map has no more.
std::vector<NodeId> list_relays(const ClusterMap& map, std::string_view key, RelayTier tier);

}  // namespace picket
