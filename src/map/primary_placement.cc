// Primary placement is a flow problem: a node outside its quota passes a primary role along the
// shortest chain of groups that ends at a node with room.
#include <algorithm>
#include <vector>

#include "map/placement.h"
#include "map/quota.h"

namespace picket {
namespace {

class PrimaryPlacer {
 public:
  PrimaryPlacer(std::span<const PlacementNode> nodes, std::span<GroupPlacement> groups)
      : nodes_(nodes), groups_(groups), node_groups_(nodes.size()), counts_(nodes.size()) {}

  void place() {
    index_groups();
    compute_quotas();
    for (GroupPlacement& group : groups_) {
      if (group.primary == kNoNode) choose_primary(group);
    }
    for (uint32_t node = 0; node < nodes_.size(); ++node) {
      while (counts_[node] < quotas_[node].minimum && shift_primary(node, Direction::kInward)) {
      }
    }
    for (uint32_t node = 0; node < nodes_.size(); ++node) {
      while (counts_[node] > quotas_[node].maximum && shift_primary(node, Direction::kOutward)) {
      }
    }
  }

 private:
  enum class Direction : uint8_t { kInward, kOutward };

  [[nodiscard]] bool is_pinned(NodeId node) const {
    return node != kNoNode && nodes_[to_number(node)].primary_affinity >= kMaxPrimaryAffinity;
  }

  // A group with a pinned node takes no part in balancing.
  void index_groups() {
    for (uint32_t index = 0; index < groups_.size(); ++index) {
      GroupPlacement& group = groups_[index];
      if (std::ranges::count(group.nodes, group.primary) == 0) group.primary = kNoNode;
      const auto* pinned =
          std::ranges::find_if(group.nodes, [this](NodeId node) { return is_pinned(node); });
      if (pinned != group.nodes.end()) {
        if (!is_pinned(group.primary)) group.primary = *pinned;
        continue;
      }
      ++free_group_count_;
      if (group.primary != kNoNode) ++counts_[to_number(group.primary)];
      for (const NodeId node : group.nodes) {
        if (node != kNoNode) node_groups_[to_number(node)].push_back(index);
      }
    }
  }

  void compute_quotas() {
    std::vector<double> weights;
    std::vector<double> limits;
    for (size_t node = 0; node < nodes_.size(); ++node) {
      weights.push_back(nodes_[node].weight * nodes_[node].primary_affinity);
      limits.push_back(static_cast<double>(node_groups_[node].size()));
    }
    for (const double share : divide_with_limits(free_group_count_, weights, limits)) {
      quotas_.push_back(make_quota(share));
    }
  }

  [[nodiscard]] double get_fill(uint32_t node) const {
    return quotas_[node].get_fill(static_cast<double>(counts_[node]) + 0.5);
  }

  void choose_primary(GroupPlacement& group) {
    for (const NodeId node : group.nodes) {
      if (node != kNoNode && (group.primary == kNoNode ||
                              get_fill(to_number(node)) < get_fill(to_number(group.primary)))) {
        group.primary = node;
      }
    }
    if (group.primary != kNoNode) ++counts_[to_number(group.primary)];
  }

  // How much `node` gains from being the far end of a chain. Negative if it would leave its quota.
  [[nodiscard]] double get_benefit(uint32_t node, Direction direction) const {
    if (direction == Direction::kInward) {
      return counts_[node] > quotas_[node].minimum ? get_fill(node) : -1;
    }
    return counts_[node] < quotas_[node].maximum ? 1 / get_fill(node) : -1;
  }

  // Searches breadth-first, and moves one primary role to (or from) `start`.
  bool shift_primary(uint32_t start, Direction direction) {
    struct Link {
      uint32_t previous_node = to_number(kNoNode);
      uint32_t group = 0;
    };
    std::vector<Link> links(nodes_.size());
    links[start].previous_node = start;
    std::vector<uint32_t> level{start};
    const auto benefit = [&](uint32_t node) { return get_benefit(node, direction); };
    while (!level.empty()) {
      std::vector<uint32_t> next_level;
      for (const uint32_t node : level) {
        const auto visit = [&](NodeId next, uint32_t group) {
          if (next == kNoNode || NodeId{links[to_number(next)].previous_node} != kNoNode) return;
          links[to_number(next)] = {node, group};
          next_level.push_back(to_number(next));
        };
        for (const uint32_t group : node_groups_[node]) {
          if (direction == Direction::kInward) {
            visit(groups_[group].primary, group);
          } else if (groups_[group].primary == NodeId{node}) {
            for (const NodeId next : groups_[group].nodes) visit(next, group);
          }
        }
      }
      level = std::move(next_level);
      const auto end = std::ranges::max_element(level, {}, benefit);
      if (end == level.end() || benefit(*end) < 0) continue;
      for (uint32_t node = *end; node != start; node = links[node].previous_node) {
        NodeId& primary = groups_[links[node].group].primary;
        --counts_[to_number(primary)];
        primary = NodeId{direction == Direction::kInward ? links[node].previous_node : node};
        ++counts_[to_number(primary)];
      }
      return true;
    }
    return false;
  }

  std::span<const PlacementNode> nodes_;
  std::span<GroupPlacement> groups_;
  std::vector<std::vector<uint32_t>> node_groups_;
  std::vector<int64_t> counts_;
  std::vector<Quota> quotas_;
  uint32_t free_group_count_ = 0;
};

}  // namespace

void place_primaries(std::span<const PlacementNode> nodes, std::span<GroupPlacement> groups) {
  PrimaryPlacer(nodes, groups).place();
}

}  // namespace picket
