#include "map/copyset_graph.h"

#include <algorithm>

namespace picket {

CopysetGraph::CopysetGraph(std::span<const uint32_t> racks, size_t rack_count,
                           std::span<const GroupPlacement> groups)
    : racks_(racks),
      rack_count_(rack_count),
      node_copysets_(racks.size()),
      replica_counts_(racks.size()),
      peer_counts_(racks.size()),
      shared_counts_(racks.size() * racks.size()),
      rack_shared_counts_(racks.size() * rack_count) {
  for (uint32_t group = 0; group < groups.size(); ++group) {
    Nodes nodes;
    std::ranges::transform(groups[group].nodes, nodes.begin(), to_number<NodeId>);
    const uint32_t copyset = find_or_add_copyset(nodes);
    copysets_[copyset].groups.push_back(group);
    group_copysets_.push_back(copyset);
  }
  for (const Copyset& copyset : copysets_) add_to_counts(copyset.nodes, std::ssize(copyset.groups));
}

void CopysetGraph::select_groups(std::span<const uint32_t> groups) {
  std::ranges::stable_partition(
      copysets_[get_copyset_of(groups.front())].groups,
      [&](uint32_t group) { return !std::ranges::binary_search(groups, group); });
}

void CopysetGraph::move_groups(uint32_t copyset, int64_t count, Nodes nodes) {
  const uint32_t destination = find_or_add_copyset(nodes);
  if (destination == copyset) return;
  std::vector<uint32_t>& from = copysets_[copyset].groups;
  std::vector<uint32_t>& to = copysets_[destination].groups;
  for (const uint32_t group : std::span(from).last(count)) {
    to.push_back(group);
    group_copysets_[group] = destination;
  }
  from.erase(from.end() - count, from.end());
  add_to_counts(copysets_[copyset].nodes, -count);
  add_to_counts(nodes, count);
}

void CopysetGraph::write_placements(std::span<GroupPlacement> groups) const {
  for (const Copyset& copyset : copysets_) {
    std::array<NodeId, kReplicaCount> nodes{};
    std::ranges::transform(copyset.nodes, nodes.begin(), [](uint32_t id) { return NodeId{id}; });
    for (const uint32_t group : copyset.groups) {
      if (!std::ranges::is_permutation(groups[group].nodes, nodes)) groups[group].nodes = nodes;
    }
  }
}

uint32_t CopysetGraph::find_or_add_copyset(Nodes nodes) {
  std::ranges::sort(nodes);
  const auto [position, is_new] = copyset_indexes_.try_emplace(nodes, copysets_.size());
  if (is_new) {
    copysets_.push_back({nodes, {}});
    for (const uint32_t node : nodes) {
      if (node != kVacant) node_copysets_[node].push_back(position->second);
    }
  }
  return position->second;
}

void CopysetGraph::add_to_counts(const Nodes& nodes, int64_t count) {
  for (const uint32_t node : nodes) {
    if (node == kVacant) continue;
    replica_counts_[node] += count;
    for (const uint32_t peer : nodes) {
      if (peer == kVacant || peer == node) continue;
      int32_t& shared_count = shared_counts_[node * replica_counts_.size() + peer];
      peer_counts_[node] -= shared_count > 0 ? 1 : 0;
      shared_count += static_cast<int32_t>(count);
      peer_counts_[node] += shared_count > 0 ? 1 : 0;
      rack_shared_counts_[node * rack_count_ + racks_[peer]] += static_cast<int32_t>(count);
    }
  }
}

}  // namespace picket
