#include "monitor/placement/spare_capacity.h"

#include <fmt/format.h>

#include <limits>
#include <numeric>

#include "monitor/erasure/holder_state.h"
#include "monitor/placement/node_attributes.h"
#include "monitor/placement/planner.h"

namespace picket {
namespace {

constexpr double kMaxFill = 0.85;

// Returns the bytes that grow with the node's replicas and fragments.
double get_data_bytes(const proto::DiskReport& disk) {
  return static_cast<double>(disk.live_bytes() + disk.index_bytes());
}

double get_fragment_bytes(const ClusterView& view, NodeId id) {
  const HolderObservation* holder = view.get_fragments().find_holder(id);
  if (holder == nullptr) return 0;
  return static_cast<double>(std::min(holder->fragment_bytes, view.get_node(id).disk.live_bytes()));
}

// E10: each node's fragments, and its part of those that `leaving` and the nodes that are out hold.
struct FragmentShares {
  FragmentShares(const ClusterView& view, std::span<const NodeId> leaving)
      : held_bytes(estimate_holder_bytes(view)), gained_bytes(held_bytes.size()) {
    if (view.get_map().sets.empty()) return;
    double moving_bytes = 0;
    double total_weight = 0;
    for (const NodeId id : view.get_node_ids()) {
      const NodeRecord& node = view.get_map().get_node(id);
      if (!node.in || node.weight == 0 || std::ranges::count(leaving, id) != 0) {
        moving_bytes += held_bytes[to_number(id)];
      } else if (node.up) {
        total_weight += gained_bytes[to_number(id)] = node.weight;
      }
    }
    for (double& bytes : gained_bytes) bytes *= bytes == 0 ? 0 : moving_bytes / total_weight;
  }

  std::vector<double> held_bytes;
  std::vector<double> gained_bytes;
};

uint32_t count_units(const ClusterView& view) {
  return PlacementUnits(view.get_map().get_layout()).get_count();
}

// Of one placement unit. Nodes that are being filled have less than their groups' bytes, so they
// count only if all are.
double estimate_replica_bytes(const ClusterView& view) {
  const PlacementUnits units(view.get_map().get_layout());
  for (const bool omits_incomplete_nodes : {true, false}) {
    double data_bytes = 0;
    double replica_count = 0;
    for (const NodeId id : view.get_node_ids()) {
      const NodeObservation& node = view.get_node(id);
      const bool is_incomplete = node.incoming_move_count != 0 || node.missing_body_count != 0;
      if (!view.get_map().get_node(id).up || !node.has_reported || node.groups.empty() ||
          (omits_incomplete_nodes && is_incomplete)) {
        continue;
      }
      const Member member{id, view.get_map().get_node(id).incarnation};
      data_bytes += get_data_bytes(node.disk) - get_fragment_bytes(view, id);
      for (const GroupId group : node.groups) {
        const GroupRecord& record = view.get_map().get_group(group);
        if (contains_member(record.members, member) ||
            contains_member(record.next_members, member) ||
            contains_member(record.former_members, member)) {
          replica_count += units.get_size(group);
        }
      }
    }
    if (replica_count != 0) return data_bytes / replica_count;
  }
  return 0;
}

double get_non_live_bytes(const proto::DiskReport& disk) {
  return std::max(static_cast<double>(disk.capacity_bytes()) -
                      static_cast<double>(disk.free_bytes()) - get_data_bytes(disk),
                  0.0);
}

// The nodes of one file system each get an equal part of its free space.
double get_usable_bytes(const proto::DiskReport& disk, double user_count) {
  return get_data_bytes(disk) + static_cast<double>(disk.garbage_bytes()) +
         static_cast<double>(disk.free_bytes()) / user_count;
}

}  // namespace

ReceiveSpace::ReceiveSpace(const ClusterView& view)
    : view_(view),
      units_(view.get_map().get_layout()),
      replica_bytes_(estimate_replica_bytes(view)),
      free_bytes_(view.get_map().nodes.size(), std::numeric_limits<double>::infinity()) {
  double data_bytes = 0;
  double body_count = 0;
  for (const NodeId id : view.get_node_ids()) {
    const NodeObservation& node = view.get_node(id);
    data_bytes += get_data_bytes(node.disk) - get_fragment_bytes(view, id);
    body_count += static_cast<double>(node.disk.object_count() -
                                      std::min(node.disk.object_count(), node.missing_body_count));
  }
  body_bytes_ = data_bytes / std::max(body_count, 1.0);
  const std::vector<double> user_counts = count_file_system_users(view);
  const std::vector<double> holder_bytes = estimate_holder_bytes(view);
  for (const NodeId id : view.get_node_ids()) {
    const NodeObservation& node = view.get_node(id);
    if (node.disk.capacity_bytes() == 0) continue;
    // A node counts the missing bodies of a group once it has the index.
    double incoming_bytes = static_cast<double>(node.missing_body_count) * body_bytes_;
    incoming_bytes += std::max(holder_bytes[to_number(id)] - get_fragment_bytes(view, id), 0.0);
    for (const uint32_t group : node.uncounted_groups) {
      incoming_bytes += estimate_lacking_bytes(GroupId{group}, id);
    }
    for (const GroupId group : node.unreported_learner_epochs | std::views::keys) {
      incoming_bytes += estimate_lacking_bytes(group, id);
    }
    free_bytes_[to_number(id)] =
        kMaxFill * get_usable_bytes(node.disk, user_counts[to_number(id)]) -
        get_data_bytes(node.disk) - incoming_bytes;
  }
}

double ReceiveSpace::estimate_lacking_bytes(GroupId group, NodeId node) const {
  const proto::ReplicaPosition* replica = view_.find_idle_replica(group, node);
  const double group_bytes = replica_bytes_ * units_.get_size(group);
  if (replica == nullptr || replica->sequence() == 0) return group_bytes;
  const uint64_t last_sequence = view_.get_group(group).last_sequence;
  const uint64_t missed_count = last_sequence - std::min(last_sequence, replica->sequence());
  return std::min(group_bytes,
                  static_cast<double>(replica->missing_body_count() + missed_count) * body_bytes_);
}

bool ReceiveSpace::reserve_replica(GroupId group, NodeId node) {
  const double bytes = estimate_lacking_bytes(group, node);
  if (bytes > std::max(free_bytes_[to_number(node)], 0.0)) return false;
  free_bytes_[to_number(node)] -= bytes;
  return true;
}

int64_t ReceiveSpace::count_free_replicas(NodeId node) const {
  const double count = free_bytes_[to_number(node)] / replica_bytes_;
  return replica_bytes_ == 0 ? kUnlimitedCount
                             : static_cast<int64_t>(std::clamp<double>(count, 0, kUnlimitedCount));
}

bool has_space_for_share(const ClusterView& view, NodeId node) {
  std::vector<PlacementNode> nodes = list_placement_nodes(view);
  nodes[to_number(node)].weight = view.get_map().get_node(node).weight;
  const double share = compute_replica_shares(nodes, count_units(view))[to_number(node)];
  const proto::DiskReport& disk = view.get_node(node).disk;
  const std::vector<double> holder_bytes = estimate_holder_bytes(view);
  double total_weight = 0;
  for (const PlacementNode& other : nodes) total_weight += other.weight;
  const double fragment_bytes = std::reduce(holder_bytes.begin(), holder_bytes.end()) *
                                nodes[to_number(node)].weight / std::max(total_weight, 1e-9);
  const double data_bytes =
      std::max(get_data_bytes(disk), share * estimate_replica_bytes(view) + fragment_bytes);
  return get_non_live_bytes(disk) + data_bytes <
         kMaxFill * static_cast<double>(disk.capacity_bytes());
}

Status check_spare_capacity(const ClusterView& view, std::span<const NodeId> leaving,
                            SpaceUsage usage) {
  const ClusterMap& map = view.get_map();
  std::vector<PlacementNode> nodes = list_placement_nodes(view);
  // These shares include the moves of earlier mark-outs that have not finished.
  const std::vector<double> old_shares = compute_replica_shares(nodes, count_units(view));
  for (const NodeId id : leaving) nodes[to_number(id)].weight = 0;
  const std::vector<double> new_shares = compute_replica_shares(nodes, count_units(view));
  const auto get_gain = [&](size_t node) {
    constexpr double kRoundingError = 1e-6;
    const double gain = new_shares[node] - old_shares[node];
    return gain > kRoundingError ? gain : 0;
  };
  size_t remaining_count = 0;
  double total_gain = 0;
  double up_gain = 0;
  for (size_t node = 0; node < nodes.size(); ++node) {
    total_gain += get_gain(node);
    if (!map.nodes[node].up || nodes[node].weight == 0) continue;
    up_gain += get_gain(node);
    ++remaining_count;
  }
  if (remaining_count < kReplicaCount) {
    return {StatusCode::kConditionFailed,
            fmt::format("{} other nodes are up and in, and {} are needed", remaining_count,
                        kReplicaCount)};
  }
  const double replica_bytes = estimate_replica_bytes(view);
  // The receivers that are up also get the gain of those that are down. If all are down, each gets
  // its own when it returns.
  const double gain_factor = up_gain > 0 ? total_gain / up_gain : 1;
  const std::vector<double> user_counts = count_file_system_users(view);
  const FragmentShares fragments(view, leaving);
  Status first_refusal;
  double spare_bytes = 0;
  for (uint32_t node = 0; node < nodes.size(); ++node) {
    if (get_gain(node) + fragments.gained_bytes[node] == 0 || (!map.nodes[node].up && up_gain > 0))
      continue;
    if (!view.get_node(NodeId{node}).has_reported) {
      return {
          StatusCode::kConditionFailed,
          fmt::format("node {} would receive replicas, and has not reported its free space", node)};
    }
    const proto::DiskReport& disk = view.get_node(NodeId{node}).disk;
    if (disk.capacity_bytes() == 0) continue;
    const double gained_bytes =
        get_gain(node) * gain_factor * replica_bytes + fragments.gained_bytes[node];
    const double expected_bytes =
        std::max(get_data_bytes(disk),
                 old_shares[node] * replica_bytes + fragments.held_bytes[node]) +
        gained_bytes + (usage == SpaceUsage::kAllBytes ? get_non_live_bytes(disk) : 0);
    const double usable_bytes = usage == SpaceUsage::kAllBytes
                                    ? static_cast<double>(disk.capacity_bytes())
                                    : get_usable_bytes(disk, user_counts[node]);
    spare_bytes += std::max(kMaxFill * usable_bytes - expected_bytes, -gained_bytes);
    const double fill = expected_bytes / std::max(usable_bytes, 1.0);
    if (fill <= kMaxFill || !first_refusal.ok()) continue;
    first_refusal = {StatusCode::kNoSpace,
                     fmt::format("node {} would be {:.0f}% full, and the limit is {:.0f}%", node,
                                 100 * fill, 100 * kMaxFill)};
  }
  // The planner gives the other receivers what one has no space for.
  return usage == SpaceUsage::kLiveBytes && spare_bytes > 0 ? Status() : first_refusal;
}

}  // namespace picket
