#include "map/drain_trial.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/fill_limit.h"

namespace picket {
namespace {

enum class MoveOrder : uint8_t { kReplicasFirst, kFragmentsFirst };

// Replicas and fragments share each node's free bytes.
class DrainTrial {
 public:
  DrainTrial(DrainInput input, std::span<const NodeId> leaving_nodes, MoveOrder order)
      : input_(std::move(input)) {
    for (const NodeId id : leaving_nodes) {
      input_.nodes[to_number(id)].weight = input_.fragment_nodes[to_number(id)].weight = 0;
    }
    if (order == MoveOrder::kFragmentsFirst) move_fragments();
    move_replicas();
    if (order == MoveOrder::kReplicasFirst) move_fragments();
  }

  [[nodiscard]] int64_t count_replicas(NodeId id) const { return replica_counts_[to_number(id)]; }
  [[nodiscard]] int64_t count_ranges(NodeId id) const { return range_counts_[to_number(id)]; }
  // Returns the replicas and ranges that stay on nodes of weight 0.
  [[nodiscard]] int64_t count_stranded() const {
    int64_t count = 0;
    for (size_t node = 0; node < input_.nodes.size(); ++node) {
      if (input_.nodes[node].weight == 0) count += replica_counts_[node] + range_counts_[node];
    }
    return count;
  }

 private:
  [[nodiscard]] std::vector<int64_t> count_replicas_by_node() const {
    std::vector<int64_t> counts(input_.nodes.size());
    for (const GroupPlacement& group : input_.groups) {
      for (const NodeId id : group.nodes) {
        if (id != kNoNode) ++counts[to_number(id)];
      }
    }
    return counts;
  }

  double subtract_free_bytes(NodeId id, double bytes) {
    double& free_bytes = input_.fragment_nodes[to_number(id)].free_bytes;
    return free_bytes = std::max(free_bytes - bytes, 0.0);
  }

  void move_replicas() {
    const std::vector<GroupPlacement> old_groups = input_.groups;
    place_replicas(input_.nodes, input_.groups,
                   {input_.reusable_replicas, /*max_spread_move_count=*/0});
    for (size_t index = 0; index < old_groups.size(); ++index) {
      for (const NodeId id : input_.groups[index].nodes) {
        if (id != kNoNode && std::ranges::count(old_groups[index].nodes, id) == 0) {
          subtract_free_bytes(id, input_.replica_bytes);
        }
      }
    }
    replica_counts_ = count_replicas_by_node();
  }

  void reserve_range(NodeId id, double range_bytes) {
    const double free_bytes = subtract_free_bytes(id, range_bytes);
    if (range_bytes == 0 || input_.replica_bytes == 0) return;
    int64_t& limit = input_.nodes[to_number(id)].max_replica_count;
    limit = static_cast<int64_t>(
        std::min(static_cast<double>(limit),
                 static_cast<double>(count_replicas(id)) + (free_bytes / input_.replica_bytes)));
  }

  // Each run moves one holder of a set.
  void move_fragments() {
    for (bool has_moved = !input_.sets.empty(); std::exchange(has_moved, false);) {
      const std::vector<SetPlacement> old_sets = input_.sets;
      place_fragments(input_.fragment_nodes, input_.code, /*max_move_count=*/0, input_.sets);
      for (size_t index = 0; index < old_sets.size(); ++index) {
        for (const NodeId id : input_.sets[index].holders) {
          if (std::ranges::count(old_sets[index].holders, id) != 0) continue;
          reserve_range(id, old_sets[index].range_bytes);
          has_moved = true;
        }
      }
    }
    for (const SetPlacement& set : input_.sets) {
      for (const NodeId id : set.holders) ++range_counts_[to_number(id)];
    }
  }

  DrainInput input_;
  std::vector<int64_t> replica_counts_ = count_replicas_by_node();
  std::vector<int64_t> range_counts_ = std::vector<int64_t>(input_.nodes.size());
};

Status make_refusal(const DrainInput& input, NodeId id, std::string_view kind) {
  bool has_unavailable_node = false;
  for (uint32_t node = 0; node < input.nodes.size(); ++node) {
    has_unavailable_node |= input.nodes[node].weight > 0 &&
                            !input.fragment_nodes[node].can_receive &&
                            std::ranges::count(input.leaving_nodes, NodeId{node}) == 0;
  }
  return {StatusCode::kNoSpace,
          fmt::format("some {} would stay on node {}, because each node that may take them would "
                      "be over {:.0f}% full{}",
                      kind, to_number(id), 100 * kMaxFill,
                      has_unavailable_node
                          ? " or is unavailable: add or start a node first, or pass --force to "
                            "wait for the unavailable nodes"
                          : ": add a node to its rack first")};
}

Status check_order(const DrainInput& input, MoveOrder order) {
  const DrainTrial trial(input, input.leaving_nodes, order);
  for (const NodeId id : input.leaving_nodes) {
    if (trial.count_replicas(id) != 0) return make_refusal(input, id, "replicas");
    if (trial.count_ranges(id) != 0) return make_refusal(input, id, "fragments");
  }
  if (trial.count_stranded() == 0 ||
      trial.count_stranded() <= DrainTrial(input, {}, order).count_stranded()) {
    return {};
  }
  return {StatusCode::kNoSpace,
          "the other nodes need their space for the data of nodes that are already out: add a node "
          "first"};
}

}  // namespace

// Replicas and fragments move at the same time, and either can take the space that the other needs.
Status run_drain_trial(const DrainInput& input) {
  const Status status = check_order(input, MoveOrder::kReplicasFirst);
  return !status.ok() || input.sets.empty() ? status
                                            : check_order(input, MoveOrder::kFragmentsFirst);
}

}  // namespace picket
