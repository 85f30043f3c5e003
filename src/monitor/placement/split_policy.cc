#include "monitor/placement/split_policy.h"

#include <fmt/format.h>

#include "base/test_hooks.h"
#include "monitor/placement/placement_units.h"
#include "monitor/recovery/disk_layout.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

constexpr std::chrono::seconds kOldClientLifetime = 24h;
constexpr std::chrono::seconds kOldClientRecordInterval = 60s;
// Relative to min_replicas_per_node: the share of the smallest node, and the most on any node.
constexpr double kMinShareFactor = 0.2;
constexpr uint64_t kMaxReplicaFactor = 8;
constexpr uint32_t kMaxSplitsPerEpoch = 4;  // For each node, and only of small groups.
// If each group pauses for 50 ms, then under 0.1% of the requests wait at this pace. A few groups
// cannot meet that anyway.
constexpr Duration kMinDoublingDuration = 60s;
constexpr Duration kMaxSplitInterval = 100ms;
constexpr Duration kMaxBurstDuration = 500ms;

std::chrono::seconds get_wall_time(const ClusterView& view) {
  return std::chrono::floor<std::chrono::seconds>(
      view.get_runtime().get_wall_time().time_since_epoch());
}

// Returns the split_count at the end of the current or next doubling.
uint32_t get_doubled_split_count(const ClusterMap& map) {
  return 2 * PlacementUnits(map.get_layout()).get_count() - map.get_layout().initial_count;
}

Status check_replica_count(const ClusterView& view, uint32_t group_count) {
  const auto node_count = std::ranges::count_if(view.get_map().nodes, &NodeRecord::in);
  const size_t replica_count = group_count * kReplicaCount / std::max<size_t>(node_count, 1);
  const uint64_t max_count =
      kMaxReplicaFactor * std::max(view.get_settings().min_replicas_per_node,
                                   MonitorSettings::kDefaultMinReplicasPerNode);
  if (replica_count <= max_count) return {};
  return {StatusCode::kConditionFailed,
          fmt::format("{} groups would put {} replicas on each node, and more than {} slow down "
                      "listings and failovers for good: pass --force if that is intended",
                      group_count, replica_count, max_count)};
}

}  // namespace

bool record_old_client(ClusterView& view, const std::string& address) {
  const std::optional<proto::OldClient>& previous = view.get_draft().get_tables().old_client;
  const std::chrono::seconds now = get_wall_time(view);
  if (view.get_map().groups.empty() || view.get_map().split_count != 0 ||
      (previous && !previous->address().empty() &&
       now - std::chrono::seconds(previous->wall_time_s()) < kOldClientRecordInterval)) {
    return false;
  }
  proto::OldClient client;
  client.set_wall_time_s(now.count());
  client.set_address(address);
  view.get_draft().set_old_client(client);
  return true;
}

Status check_old_clients(const ClusterView& view) {
  const std::optional<proto::OldClient>& client = view.get_draft().get_tables().old_client;
  if (!client || view.get_map().split_count != 0) return {};
  const auto age = get_wall_time(view) - std::chrono::seconds(client->wall_time_s());
  if (age >= kOldClientLifetime || PICKET_WEAKENED("split_with_old_clients")) return {};
  return {StatusCode::kConditionFailed,
          fmt::format("{} {} minutes ago, and clients of release 0.4.0 cannot read a larger map: "
                      "wait until none has called for a day, or run `picket split --force`",
                      client->address().empty()
                          ? "the cluster was upgraded, or its monitors were rebuilt,"
                          : fmt::format("an old client called from {}", client->address()),
                      std::max(age, 0s) / 1min)};
}

bool SplitPolicy::is_doubling_due() const {
  const ClusterMap& map = view_.get_map();
  const auto min_count = static_cast<double>(view_.get_settings().min_replicas_per_node);
  const uint32_t unit_count = PlacementUnits(map.get_layout()).get_count();
  if (view_.get_settings().group_count != 0 || min_count == 0 || map.groups.empty() ||
      map.feature_version < kSplitFeatureVersion || 2 * size_t{unit_count} > kMaxGroupCount) {
    return false;
  }
  const std::vector<PlacementNode> nodes = list_placement_nodes(view_);
  const std::vector<double> shares = compute_replica_shares(nodes, unit_count);
  double node_count = 0;
  bool has_small_share = false;
  for (const NodeId id : view_.get_node_ids()) {
    const double share = shares[to_number(id)];
    const auto replica_count = static_cast<double>(view_.get_node(id).groups.size());
    if (2 * std::max(share, replica_count) > kMaxReplicaFactor * min_count) return false;
    if (nodes[to_number(id)].weight == 0) continue;
    ++node_count;
    has_small_share |= share < kMinShareFactor * min_count;
  }
  return has_small_share || unit_count * double{kReplicaCount} < node_count * min_count;
}

void SplitPolicy::update_target() {
  const ClusterMap& map = view_.get_map();
  deferred_group_count_ = 0;
  if (map.split_count < map.split_target) return;
  wait_reason_.clear();
  if (!is_doubling_due()) return;
  const uint32_t split_target = get_doubled_split_count(map);
  // The nodes would keep their copies in advance for all of that wait.
  if (const Status status = check_old_clients(view_); !status.ok()) {
    wait_reason_ = status.message();
    deferred_group_count_ = map.get_layout().initial_count + split_target;
    return;
  }
  PICKET_COVER("doubling_started");
  set_target(split_target);
}

void SplitPolicy::set_target(uint32_t split_target) {
  ClusterMap& map = view_.get_draft().edit_globals();
  map.split_target = split_target;
  view_.note_split_target();
  progress_time_ = view_.get_time();
  view_.get_draft().add_event(fmt::format("splitting {} groups into {}", map.groups.size(),
                                          map.get_layout().initial_count + split_target));
}

std::string SplitPolicy::explain_cluster_wait() const {
  if (view_.get_map().recovery_paused) return "recovery is paused";
  if (const Status status = check_old_clients(view_); !status.ok()) return status.message();
  // A split would add to the epochs and the peering of a failover.
  for (const NodeId id : view_.get_node_ids()) {
    if (view_.get_time() - view_.get_node(id).transition_time < view_.get_settings().split_delay) {
      return fmt::format("node {} has just gone {}, or the monitors' leader is new", to_number(id),
                         view_.get_map().get_node(id).up ? "up" : "down");
    }
  }
  return {};
}

std::string SplitPolicy::explain_node_wait(GroupId group, NodeId id) const {
  const NodeObservation& node = view_.get_node(id);
  const bool is_small =
      view_.get_group(group).last_sequence < view_.get_settings().split_small_group_entries;
  const bool is_in_this_epoch = node.split_epoch == view_.get_draft().get_next_epoch();
  if (!view_.has_recent_report(id) || node.map_epoch < view_.get_split_target_epoch()) {
    return "has not reported";
  }
  if (is_in_this_epoch ? !is_small || node.epoch_split_count >= kMaxSplitsPerEpoch
                       : node.map_epoch < node.split_epoch || !node.unsplit_groups.empty()) {
    return "is splitting another group";
  }
  if (node.disk.capacity_bytes() != 0 && node.disk.free_bytes() < kMaxBodyBytes) return "is full";
  if (view_.has_hung_disk(id)) return "has a hung disk";
  const proto::ReplicaPosition* replica = view_.find_idle_replica(group, id);
  if (replica != nullptr && replica->has_failed_check()) return "has a wrong index";
  const bool is_unprepared = node.first_unprepared_group && *node.first_unprepared_group <= group;
  return is_unprepared && !is_small ? "is copying its index in advance" : "";
}

std::string SplitPolicy::explain_group_wait(GroupId group) const {
  if (!view_.is_active(group)) return fmt::format("group {} is not active", to_number(group));
  for (const Member member : list_voters(view_.get_map().get_group(group))) {
    if (!view_.is_available(member)) continue;
    if (const std::string cause = explain_node_wait(group, member.node); !cause.empty()) {
      return fmt::format("group {} waits for node {}, which {}", to_number(group),
                         to_number(member.node), cause);
    }
  }
  return {};
}

void SplitPolicy::split_ready_groups() {
  const ClusterMap& map = view_.get_map();
  if (map.split_count >= map.split_target) return;
  wait_reason_ = explain_cluster_wait();
  pace_time_ = std::max(pace_time_, view_.get_time() - kMaxBurstDuration);
  while (wait_reason_.empty() && map.split_count < map.split_target &&
         pace_time_ <= view_.get_time()) {
    wait_reason_ = explain_group_wait(GroupId{map.split_count});
    if (!wait_reason_.empty()) return;
    pace_time_ += std::min<Duration>(
        kMaxSplitInterval, kMinDoublingDuration / PlacementUnits(map.get_layout()).get_count());
    split_next_group();
  }
}

void SplitPolicy::split_next_group() {
  const ClusterMap& map = view_.get_map();
  const GroupId parent{map.split_count};
  view_.split_next_group();
  planner_.follow_split(parent);
  progress_time_ = view_.get_time();
  if (map.groups.size() == PlacementUnits(map.get_layout()).get_count()) {
    view_.request_placement(false);
  }
  if (map.split_count == map.split_target) {
    view_.get_draft().add_event(fmt::format("the cluster has {} groups", map.groups.size()));
  }
}

CommandResult SplitPolicy::run_command(const proto::SplitRequest& request) {
  const ClusterMap& map = view_.get_map();
  if (map.groups.empty()) return Status(StatusCode::kUnavailable, "the cluster has no groups yet");
  if (map.feature_version < kSplitFeatureVersion) {
    return Status(StatusCode::kConditionFailed,
                  fmt::format("groups split from feature version {}, and the cluster has {}: "
                              "upgrade every server first",
                              kSplitFeatureVersion, map.feature_version));
  }
  const uint32_t initial_count = map.get_layout().initial_count;
  const bool is_splitting = map.split_count < map.split_target;
  const uint32_t group_count =
      request.group_count() != 0
          ? request.group_count()
          : initial_count + (is_splitting ? map.split_target : get_doubled_split_count(map));
  if (group_count < map.groups.size() || group_count > kMaxGroupCount) {
    return Status(StatusCode::kInvalidArgument,
                  fmt::format("cannot have {} groups: the cluster has {}, groups never merge, and "
                              "the limit is {}",
                              group_count, map.groups.size(), kMaxGroupCount));
  }
  const uint32_t split_target = group_count - initial_count;
  const bool has_work = map.split_count < split_target;
  if (has_work && !request.force()) {
    if (Status status = check_old_clients(view_); !status.ok()) return status;
    if (Status status = check_replica_count(view_, group_count); !status.ok()) return status;
  }
  if (split_target != std::max(map.split_target, map.split_count)) set_target(split_target);
  if (has_work && request.force()) split_next_group();
  return make_message_result(has_work
                                 ? fmt::format("splitting groups until there are {}", group_count)
                                 : fmt::format("the cluster has {} groups", group_count));
}

void SplitPolicy::follow_disk(const proto::BootRequest& request) {
  const ClusterMap& map = view_.get_map();
  const uint32_t split_count = get_min_split_count(map, request);
  if (split_count == map.split_count || PICKET_WEAKENED("boot_ignores_children")) return;
  PICKET_COVER("boot_raised_split_count");
  view_.get_draft().add_event(fmt::format(
      "splitting {} groups at once, because the disk of node {} is newer than the monitors' map",
      split_count - map.split_count, request.node()));
  while (map.split_count < split_count) split_next_group();
}

void SplitPolicy::fill_status(proto::SplitStatus& status) const {
  if (deferred_group_count_ != 0) status.set_target_group_count(deferred_group_count_);
  if (deferred_group_count_ != 0 || view_.get_time() - progress_time_ >= kBlockedDelay) {
    status.set_blocked_reason(wait_reason_);
  }
  size_t unsplit_count = 0;
  for (const NodeId id : view_.get_node_ids()) {
    if (view_.get_map().get_node(id).up) unsplit_count += view_.get_node(id).unsplit_groups.size();
  }
  status.set_unsplit_replica_count(unsplit_count);
}

}  // namespace picket
