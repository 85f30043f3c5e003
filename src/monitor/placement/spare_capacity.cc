#include "monitor/placement/spare_capacity.h"

#include <fmt/format.h>

#include <limits>
#include <numeric>

#include "base/fill_limit.h"
#include "monitor/erasure/fragment_domains.h"
#include "monitor/erasure/holder_state.h"
#include "monitor/placement/node_attributes.h"
#include "monitor/placement/planner.h"

namespace picket {
namespace {

constexpr std::array kDevices{Device::kMain, Device::kDataDirectory};

struct DeviceReport : DeviceSpace {
  double capacity_bytes = 0;  // 0 if it is unknown, or the node has no such device.

  // Returns the bytes that grow with the node's replicas and fragments.
  [[nodiscard]] double get_data_bytes() const { return static_cast<double>(used_bytes); }
  [[nodiscard]] double get_non_live_bytes() const {
    return std::max(capacity_bytes - static_cast<double>(free_bytes) - get_data_bytes(), 0.0);
  }
};

DeviceReport get_device_report(const ClusterView& view, NodeId id, Device device) {
  const proto::DiskReport& disk = view.get_node(id).disk;
  if (device == Device::kMain) {
    return {{disk.live_bytes() + disk.index_bytes(), disk.garbage_bytes(), disk.free_bytes()},
            static_cast<double>(disk.capacity_bytes())};
  }
  const proto::BodyDiskReport& body = disk.body();
  if (body.data_used_bytes() == 0) return {};
  return {{body.data_used_bytes(), body.data_garbage_bytes(), body.data_free_bytes()},
          static_cast<double>(body.data_capacity_bytes())};
}

bool has_device(const ClusterView& view, NodeId id, Device device) {
  return device == Device::kMain || get_device_report(view, id, device).capacity_bytes != 0;
}

// The file system ids are those of the main devices.
std::vector<double> count_device_users(const ClusterView& view, Device device) {
  return device == Device::kMain ? count_file_system_users(view)
                                 : std::vector<double>(view.get_map().nodes.size(), 1);
}

double get_fragment_bytes(const ClusterView& view, NodeId id, Device device) {
  const HolderObservation* holder = view.get_fragments().find_holder(id);
  if (holder == nullptr || device != Device::kMain) return 0;
  return static_cast<double>(std::min(holder->fragment_bytes, view.get_node(id).disk.live_bytes()));
}

double get_replica_bytes(const ClusterView& view, NodeId id, Device device) {
  return get_device_report(view, id, device).get_data_bytes() -
         get_fragment_bytes(view, id, device);
}

std::vector<double> estimate_held_bytes(const ClusterView& view, Device device) {
  return device == Device::kMain ? estimate_holder_bytes(view)
                                 : std::vector<double>(view.get_map().nodes.size());
}

// E10: each node's fragments, and its part of those that `leaving` and the nodes that are out hold.
struct FragmentShares {
  FragmentShares(const ClusterView& view, std::span<const NodeId> leaving, Device device)
      : held_bytes(estimate_held_bytes(view, device)), gained_bytes(held_bytes.size()) {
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
double estimate_replica_bytes(const ClusterView& view, Device device) {
  const PlacementUnits units(view.get_map().get_layout());
  for (const bool omits_incomplete_nodes : {true, false}) {
    double data_bytes = 0;
    double replica_count = 0;
    for (const NodeId id : view.get_node_ids()) {
      const NodeObservation& node = view.get_node(id);
      const bool is_incomplete = node.incoming_move_count != 0 || node.missing_body_count != 0;
      if (!view.get_map().get_node(id).up || !node.has_reported || node.groups.empty() ||
          (omits_incomplete_nodes && is_incomplete) || !has_device(view, id, device)) {
        continue;
      }
      const Member member{id, view.get_map().get_node(id).incarnation};
      data_bytes += get_replica_bytes(view, id, device);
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

bool has_device_space_for_share(const ClusterView& view, NodeId node, Device device) {
  if (!has_device(view, node, device)) return true;
  std::vector<PlacementNode> nodes = list_placement_nodes(view);
  nodes[to_number(node)].weight = view.get_map().get_node(node).weight;
  const double share = compute_replica_shares(nodes, count_units(view))[to_number(node)];
  const DeviceReport disk = get_device_report(view, node, device);
  const std::vector<double> holder_bytes = estimate_held_bytes(view, device);
  double total_weight = 0;
  for (const PlacementNode& other : nodes) total_weight += other.weight;
  const double fragment_bytes = std::reduce(holder_bytes.begin(), holder_bytes.end()) *
                                nodes[to_number(node)].weight / std::max(total_weight, 1e-9);
  const double data_bytes = std::max(
      disk.get_data_bytes(), (share * estimate_replica_bytes(view, device)) + fragment_bytes);
  return disk.get_non_live_bytes() + data_bytes < kMaxFill * disk.capacity_bytes;
}

Status check_device_capacity(const ClusterView& view, std::span<const NodeId> leaving,
                             SpaceUsage usage, Device device) {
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
  const double replica_bytes = estimate_replica_bytes(view, device);
  // The receivers that are up also get the gain of those that are down. If all are down, each gets
  // its own when it returns.
  const double gain_factor = up_gain > 0 ? total_gain / up_gain : 1;
  const std::vector<double> user_counts = count_device_users(view, device);
  const FragmentShares fragments(view, leaving, device);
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
    const DeviceReport disk = get_device_report(view, NodeId{node}, device);
    if (disk.capacity_bytes == 0) continue;
    const double gained_bytes =
        get_gain(node) * gain_factor * replica_bytes + fragments.gained_bytes[node];
    const double expected_bytes =
        std::max(disk.get_data_bytes(),
                 old_shares[node] * replica_bytes + fragments.held_bytes[node]) +
        gained_bytes + (usage == SpaceUsage::kAllBytes ? disk.get_non_live_bytes() : 0);
    const double usable_bytes = usage == SpaceUsage::kAllBytes
                                    ? disk.capacity_bytes
                                    : disk.get_usable_bytes(user_counts[node]);
    spare_bytes += std::max(kMaxFill * usable_bytes - expected_bytes, -gained_bytes);
    const double fill = expected_bytes / std::max(usable_bytes, 1.0);
    if (fill <= kMaxFill || !first_refusal.ok()) continue;
    first_refusal = {StatusCode::kNoSpace,
                     fmt::format("{}node {} would be {:.0f}% full, and the limit is {:.0f}%",
                                 device == Device::kMain ? "" : "the data_dir of ", node,
                                 100 * fill, 100 * kMaxFill)};
  }
  // The planner gives the other receivers what one has no space for.
  return usage == SpaceUsage::kLiveBytes && spare_bytes > 0 ? Status() : first_refusal;
}

}  // namespace

ReceiveSpace::ReceiveSpace(const ClusterView& view)
    : view_(view),
      units_(view.get_map().get_layout()),
      devices_{estimate_device(Device::kMain), estimate_device(Device::kDataDirectory)} {}

ReceiveSpace::DeviceEstimate ReceiveSpace::estimate_device(Device device) const {
  DeviceEstimate estimate{.replica_bytes = estimate_replica_bytes(view_, device)};
  estimate.free_bytes.resize(view_.get_map().nodes.size(), std::numeric_limits<double>::infinity());
  double data_bytes = 0;
  double body_count = 0;
  for (const NodeId id : view_.get_node_ids()) {
    if (!has_device(view_, id, device)) continue;
    const NodeObservation& node = view_.get_node(id);
    data_bytes += get_replica_bytes(view_, id, device);
    body_count += static_cast<double>(node.disk.object_count() -
                                      std::min(node.disk.object_count(), node.missing_body_count));
  }
  estimate.body_bytes = data_bytes / std::max(body_count, 1.0);
  const std::vector<double> user_counts = count_device_users(view_, device);
  const std::vector<double> holder_bytes = estimate_held_bytes(view_, device);
  for (const NodeId id : view_.get_node_ids()) {
    const NodeObservation& node = view_.get_node(id);
    const DeviceReport disk = get_device_report(view_, id, device);
    if (disk.capacity_bytes == 0) continue;
    // A node counts the missing bodies of a group once it has the index.
    double incoming_bytes = static_cast<double>(node.missing_body_count) * estimate.body_bytes;
    incoming_bytes +=
        std::max(holder_bytes[to_number(id)] - get_fragment_bytes(view_, id, device), 0.0);
    for (const uint32_t group : node.uncounted_groups) {
      incoming_bytes += estimate_lacking_bytes(estimate, GroupId{group}, id);
    }
    for (const GroupId group : node.unreported_learner_epochs | std::views::keys) {
      incoming_bytes += estimate_lacking_bytes(estimate, group, id);
    }
    estimate.free_bytes[to_number(id)] =
        disk.get_bytes_to_limit(user_counts[to_number(id)]) - incoming_bytes;
  }
  return estimate;
}

double ReceiveSpace::estimate_lacking_bytes(const DeviceEstimate& device, GroupId group,
                                            NodeId node) const {
  const proto::ReplicaPosition* replica = view_.find_idle_replica(group, node);
  const double group_bytes = device.replica_bytes * units_.get_size(group);
  if (replica == nullptr || replica->sequence() == 0) return group_bytes;
  const uint64_t last_sequence = view_.get_group(group).last_sequence;
  const uint64_t missed_count = last_sequence - std::min(last_sequence, replica->sequence());
  return std::min(group_bytes, static_cast<double>(replica->missing_body_count() + missed_count) *
                                   device.body_bytes);
}

bool ReceiveSpace::has_space_for_replica(GroupId group, NodeId node) const {
  return std::ranges::none_of(devices_, [&](const DeviceEstimate& device) {
    const double free_bytes = std::max(device.free_bytes[to_number(node)], 0.0);
    return estimate_lacking_bytes(device, group, node) > free_bytes;
  });
}

bool ReceiveSpace::reserve_replica(GroupId group, NodeId node) {
  if (!has_space_for_replica(group, node)) return false;
  for (DeviceEstimate& device : devices_) {
    device.free_bytes[to_number(node)] -= estimate_lacking_bytes(device, group, node);
  }
  return true;
}

int64_t ReceiveSpace::count_free_replicas(NodeId node) const {
  double count = kUnlimitedCount;
  for (const DeviceEstimate& device : devices_) {
    if (device.replica_bytes == 0) continue;
    count = std::min(count, device.free_bytes[to_number(node)] / device.replica_bytes);
  }
  return static_cast<int64_t>(std::max(count, 0.0));
}

// A fragment's row is small, so the data directory counts only once it has reached the limit.
double ReceiveSpace::get_free_bytes(NodeId node) const {
  const auto get_bytes = [&](Device device) {
    return devices_.at(to_number(device)).free_bytes[to_number(node)];
  };
  const double main_bytes = get_bytes(Device::kMain);
  return get_bytes(Device::kDataDirectory) > 0 ? main_bytes : std::min(main_bytes, 0.0);
}

std::vector<FragmentNode> list_fragment_nodes(const ClusterView& view, const ReceiveSpace& space) {
  std::vector<FragmentNode> nodes = FragmentDomains(view).nodes;
  for (const NodeId id : view.get_node_ids()) {
    nodes[to_number(id)].free_bytes = std::max(space.get_free_bytes(id), 0.0);
  }
  return nodes;
}

bool has_space_for_share(const ClusterView& view, NodeId node) {
  return std::ranges::all_of(
      kDevices, [&](Device device) { return has_device_space_for_share(view, node, device); });
}

Status check_spare_capacity(const ClusterView& view, std::span<const NodeId> leaving,
                            SpaceUsage usage) {
  const Status status = check_device_capacity(view, leaving, usage, Device::kMain);
  return status.ok() ? check_device_capacity(view, leaving, usage, Device::kDataDirectory) : status;
}

}  // namespace picket
