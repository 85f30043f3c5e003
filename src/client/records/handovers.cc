#include "client/records/handovers.h"

#include <algorithm>

namespace picket {

std::vector<NodeId> find_replaced_primaries(const ClusterMap& map, const MapChange& change,
                                            Epoch previous_epoch) {
  constexpr size_t kMinGroupCount = 4;
  if (previous_epoch == Epoch{} || change.groups.size() < kMinGroupCount) return {};
  std::vector<size_t> interval_counts(map.nodes.size());
  for (const GroupId id : change.groups) {
    const GroupRecord& group = map.get_group(id);
    if (group.interval_epoch <= previous_epoch) continue;
    for (const Member member : group.members) ++interval_counts[to_number(member.node)];
  }
  // Half of the primaries that a node has on average.
  const size_t min_count = std::max(kMinGroupCount, map.groups.size() / map.nodes.size() / 2);
  if (std::ranges::max(interval_counts) < min_count) return {};
  for (const GroupRecord& group : map.groups) interval_counts[to_number(group.primary)] = 0;
  std::vector<NodeId> nodes;
  for (uint32_t node = 0; node < map.nodes.size(); ++node) {
    if (interval_counts[node] >= min_count) nodes.push_back(NodeId{node});
  }
  return nodes;
}

}  // namespace picket
