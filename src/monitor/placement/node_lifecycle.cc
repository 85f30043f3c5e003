#include "monitor/placement/node_lifecycle.h"

#include <fmt/format.h>

#include <utility>

#include "base/test_hooks.h"
#include "map/losses.h"
#include "monitor/placement/node_attributes.h"
#include "monitor/placement/separation.h"
#include "monitor/placement/spare_capacity.h"
#include "monitor/placement/split_policy.h"
#include "monitor/placement/zones.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

// A node's failures are forgotten this many times flap_backoff after its backoff.
constexpr int kFlapMemoryFactor = 60;
// A disk that returns after this many others were used in its place is not reinstated, unless a
// group still names it.
constexpr int kMaxRememberedDiskCount = 8;

// A rebuild skips kRebuildEpochGap epochs, and thus the 4,096 incarnations that follow those of its
// map. The lost monitors may have given them to disks that are still absent.
uint32_t choose_incarnation(const Draft& draft, uint32_t last_incarnation) {
  constexpr uint64_t kEpochsPerIncarnation = kRebuildEpochGap / 4096;
  if (PICKET_WEAKENED("rebuild_repeats_incarnations")) return last_incarnation + 1;
  return std::max<uint64_t>(last_incarnation + 1,
                            to_number(draft.get_next_epoch()) / kEpochsPerIncarnation);
}

void set_up(ClusterView& view, NodeId id) {
  NodeRecord& record = view.get_draft().edit_node(id);
  record.up = true;
  record.down_since_epoch = {};
  NodeObservation& node = view.get_node(id);
  node.up_epoch = view.get_draft().get_next_epoch();
  node.transition_time = view.get_time();
  node.backoff_end_time = view.get_time() + view.get_backoff(id);
  view.mark_groups_dirty(id);
  if (view.get_draft().get_details(id).out_reason() == proto::OUT_DOWN) {
    node.is_returning = true;
    mark_node_in(view, id);
  }
}

void persist_store_position(ClusterView& view, NodeId id) {
  const uint64_t position = view.get_node(id).store_position;
  if (position > view.get_draft().get_details(id).store_position()) {
    view.get_draft().edit_details(id).set_store_position(position);
  }
}

bool is_named_by_group(const ClusterView& view, Member member) {
  return std::ranges::any_of(view.get_node(member.node).groups, [&](GroupId group) {
    return contains_member(list_holders(view.get_map().get_group(group)), member);
  });
}

// S14: a boot that has reported no position leaves the known one as it is.
void remember_disk_position(ClusterView& view, NodeId id) {
  persist_store_position(view, id);
  const NodeRecord& record = view.get_map().get_node(id);
  proto::NodeDetails& details = view.get_draft().edit_details(id);
  auto& disks = *details.mutable_disks();
  auto found = std::ranges::find(disks, record.incarnation, &proto::DiskPosition::incarnation);
  if (found == disks.end()) {
    const auto unused = std::ranges::find_if(disks, [&](const proto::DiskPosition& disk) {
      return !is_named_by_group(view, {id, disk.incarnation()});
    });
    if (disks.size() >= kMaxRememberedDiskCount && unused != disks.end()) disks.erase(unused);
    disks.Add()->set_incarnation(record.incarnation);
    found = std::prev(disks.end());
  }
  if (PICKET_WEAKENED("forget_position_at_boot")) found->clear_boot_id();
  if (details.store_position() != 0) {
    found->set_boot_id(to_number(record.boot_id));
    found->set_store_position(details.store_position());
  }
}

const proto::DiskPosition* find_disk(const proto::NodeDetails& details, uint32_t incarnation) {
  const auto found =
      std::ranges::find(details.disks(), incarnation, &proto::DiskPosition::incarnation);
  return found == details.disks().end() ? nullptr : &*found;
}

// S14: a boot that never served outdates neither the marker nor the stop record.
void update_previous_boot(proto::NodeDetails& details, BootId old_boot_id, BootId new_boot_id,
                          uint64_t start_token) {
  if (start_token != 0 && start_token == details.start_token()) return;
  if (BootId{details.stop_record().boot_id()} != old_boot_id &&
      !PICKET_WEAKENED("keep_stop_record")) {
    details.clear_stop_record();
  }
  details.set_previous_boot_id(to_number(old_boot_id));
  details.set_start_token(start_token);
  details.set_first_attempt_boot_id(to_number(new_boot_id));
}

// Marks out the nodes that have been down too long, unless copying their replicas cannot help.
void mark_out_failed_nodes(ClusterView& view) {
  const Duration delay = view.get_settings().mark_out_delay;
  if (delay == 0s) return;
  const Zones zones(view.get_map());
  std::vector<NodeId> failed;
  bool is_due = false;
  size_t node_count = 0;
  size_t up_count = 0;
  for (const NodeId id : view.get_node_ids()) {
    const NodeRecord& record = view.get_map().get_node(id);
    if (!record.in) continue;
    ++node_count;
    up_count += record.up ? 1 : 0;
    if (record.up || view.is_in_maintenance(id)) continue;
    NodeObservation& node = view.get_node(id);
    TimePoint due_time = std::max(node.transition_time, node.zone_failure_time) + delay;
    if (zones.withholds_mark_out(id)) {
      PICKET_COVER("zone_failure_delays_mark_out");
      node.zone_failure_time = view.get_time();
      due_time = node.transition_time + view.get_settings().get_zone_mark_out_delay();
    }
    if (view.get_time() >= due_time) failed.push_back(id);
    // The nodes of a rack go down within moments of each other, and should move in one plan.
    is_due |= view.get_time() >= due_time + std::min<Duration>(delay / 10, 1s);
  }
  if (!is_due) return;
  if (2 * up_count <= node_count || !check_spare_capacity(view, failed).ok()) {
    PICKET_COVER("mark_out_withheld");
    return;
  }
  for (const NodeId id : failed) {
    const Duration duration =
        zones.withholds_mark_out(id) ? view.get_settings().get_zone_mark_out_delay() : delay;
    mark_node_out(view, id, proto::OUT_DOWN,
                  fmt::format("it has been down for {} s", duration / 1s));
  }
}

// A full node still holds its older bodies, so its replicas move only if no group loses a failure
// domain by that, and their receivers have the space whatever else fills their disks.
void mark_out_full_nodes(ClusterView& view) {
  const Duration delay = view.get_settings().mark_out_delay;
  if (delay == 0s) return;
  std::vector<NodeId> full_nodes;
  for (const NodeId id : view.get_node_ids()) {
    const std::optional<TimePoint>& full_time = view.get_node(id).full_time;
    if (!full_time || !view.get_map().get_node(id).in || !view.has_recent_report(id)) continue;
    // A node that is not yet due could be a receiver.
    if (view.get_time() - *full_time < delay || view.is_in_maintenance(id)) return;
    full_nodes.push_back(id);
  }
  if (full_nodes.empty() || !check_separation(view, full_nodes).ok() ||
      !check_spare_capacity(view, full_nodes, SpaceUsage::kAllBytes).ok()) {
    return;
  }
  for (const NodeId id : full_nodes) {
    mark_node_out(view, id, proto::OUT_FULL,
                  fmt::format("it has lacked the space for missing bodies or its index for {} s",
                              delay / 1s));
  }
}

void mark_in_if_share_fits(ClusterView& view, NodeId id) {
  NodeObservation& node = view.get_node(id);
  if (view.get_draft().get_details(id).out_reason() != proto::OUT_FULL ||
      !view.has_recent_report(id) || node.full_time || !has_space_for_share(view, id)) {
    node.has_space_time.reset();
    return;
  }
  node.has_space_time = node.has_space_time.value_or(view.get_time());
  if (view.get_time() - *node.has_space_time >= view.get_settings().mark_out_delay) {
    mark_node_in(view, id);
  }
}

// Release 0.4.0 rejects a map with more than 4,096 node ids.
Status check_node_id(const ClusterView& view, const proto::BootRequest& request) {
  constexpr size_t kOldMaxNodeCount = 4096;
  const ClusterMap& map = view.get_map();
  if (request.node() < kOldMaxNodeCount || map.nodes.size() > kOldMaxNodeCount) return {};
  // The first boot determines a new cluster's feature version.
  const uint64_t feature_version =
      map.nodes.empty() ? view.get_settings().max_feature_version : map.feature_version;
  const Status status = feature_version < kSplitFeatureVersion
                            ? Status(StatusCode::kConditionFailed, "upgrade every server first")
                            : check_old_clients(view);
  if (status.ok()) return {};
  return {StatusCode::kInvalidArgument, fmt::format("node id {} is above {}: {}", request.node(),
                                                    kOldMaxNodeCount - 1, status.message())};
}

}  // namespace

void boot_node(ClusterView& view, const proto::BootRequest& request) {
  Draft& draft = view.get_draft();
  const NodeId id{request.node()};
  NodeRecord& record = draft.edit_node(id);
  const NodeRecord old = record;
  if (old.incarnation != 0) remember_disk_position(view, id);
  view.reset_node(id);
  proto::NodeDetails& details = draft.edit_details(id);

  // S17: a member is a disk, so a retired one that returns is the same member again.
  const bool is_known_disk =
      request.cluster_id() != 0 && find_disk(details, request.incarnation()) != nullptr;
  const bool has_same_disk = is_known_disk && request.incarnation() == old.incarnation;
  const uint32_t last_incarnation =
      std::max({details.last_incarnation(), old.incarnation, request.incarnation()});
  record.incarnation =
      is_known_disk ? request.incarnation() : choose_incarnation(draft, last_incarnation);
  if (old.incarnation == 0) {
    details.set_replacement_epoch(0);
  } else if (!has_same_disk && old.incarnation != details.diskless_incarnation()) {
    details.set_replacement_epoch(to_number(draft.get_next_epoch()));
  }
  if (!has_same_disk) {
    record.slow = false;
    details.set_flap_count(0);
  }
  record.boot_id = BootId{to_number(draft.get_next_epoch())};
  record.address = request.address();
  record.rack = request.rack();
  // Rebuilt monitors may not know the earlier configuration, and the map's weight then stays.
  const bool is_configuration_known = details.boot_nonce() != 0 || !details.host().empty();
  if (old.incarnation == 0 ||
      (is_configuration_known && details.configured_weight() != request.weight())) {
    record.weight = request.weight();
  }
  apply_boot_attributes(view, request, old.incarnation == 0, !has_same_disk);
  if (!has_same_disk || record.rack != old.rack || record.weight != old.weight ||
      details.host() != request.host()) {
    view.request_placement(true);
  }
  if (old.incarnation == 0) {
    details.set_first_boot_epoch(to_number(record.boot_id));
    // A map without buckets lets a gateway serve nothing.
    if (!view.get_map().buckets.empty()) details.set_join_epoch(to_number(record.boot_id));
  }
  if (old.incarnation == 0 || record.rack != old.rack) {
    details.clear_rack_epoch();
  } else if (details.rack_epoch() == 0) {
    details.set_rack_epoch(to_number(old.boot_id));
  }
  details.set_host(request.host());
  details.set_configured_weight(request.weight());
  details.set_last_incarnation(std::max(last_incarnation, record.incarnation));
  details.clear_diskless_incarnation();
  details.set_feature_version(request.feature_version());
  update_previous_boot(details, old.boot_id, record.boot_id,
                       has_same_disk ? request.start_token() : 0);
  details.set_boot_nonce(request.nonce());
  details.set_store_position(0);

  const char* disk = has_same_disk || old.incarnation == 0 ? ""
                     : request.incarnation() == 0          ? " with an empty disk"
                     : is_known_disk                       ? " with its earlier disk"
                                                           : " with the disk of a retired member";
  draft.add_event(
      fmt::format("node {} booted{} as incarnation {}", request.node(), disk, record.incarnation));
  record.in |= old.incarnation == 0;
  if (!has_same_disk && details.out_reason() == proto::OUT_SLOW) mark_node_in(view, id);
  set_up(view, id);
  view.get_node(id).is_returning |= !has_same_disk && old.incarnation != 0;
  for (const GroupId group : view.get_node(id).groups) {
    const GroupRecord& current = view.get_map().get_group(group);
    if (current.primary == id && !PICKET_WEAKENED("keep_interval_across_boot")) {
      view.update_group(group, current, /*restarts_interval=*/true);
    }
  }
}

proto::BootReply make_boot_reply(const ClusterView& view, NodeId node) {
  const NodeRecord& record = view.get_map().get_node(node);
  const proto::NodeDetails& details = view.get_draft().get_details(node);
  proto::BootReply reply;
  reply.set_nonce(details.boot_nonce());
  reply.set_cluster_id(view.get_map().cluster_id);
  reply.set_incarnation(record.incarnation);
  reply.set_boot_id(to_number(record.boot_id));
  reply.set_previous_boot_id(details.previous_boot_id());
  if (details.start_token() != 0) reply.set_first_attempt_boot_id(details.first_attempt_boot_id());
  if (const proto::DiskPosition* disk = find_disk(details, record.incarnation)) {
    *reply.mutable_known_position() = *disk;
  }
  if (details.has_stop_record()) *reply.mutable_stop_record() = details.stop_record();
  return reply;
}

Result<bool> admit_boot(ClusterView& view, const proto::BootRequest& request) {
  const uint32_t required_version = std::max(view.get_map().feature_version, kMinFeatureVersion);
  if (request.feature_version() < required_version) {
    return Status(StatusCode::kInvalidArgument,
                  fmt::format("the cluster requires feature version {}, and this build implements "
                              "{}: upgrade it",
                              required_version, request.feature_version()));
  }
  if (!view.has_node(request.node())) {
    if (Status status = check_node_id(view, request); !status.ok()) return status;
    if (request.attributes().has_zone() || !Zones(view.get_map()).are_in_force()) return true;
    return Status(StatusCode::kInvalidArgument,
                  fmt::format("the cluster separates copies by zone: set `zone` for node {}",
                              request.node()));
  }
  const NodeId id{request.node()};
  const NodeRecord& record = view.get_map().get_node(id);
  const std::string& host = view.get_draft().get_details(id).host();
  const Duration timeout = 2 * view.get_report_timeout();
  // Only one process at a time can listen at an address.
  const bool has_exited = (request.address() == record.address && request.host() == host) ||
                          view.get_silence(id) >= timeout;
  if (has_exited) return true;
  NodeObservation& node = view.get_node(id);
  if (!node.contest || node.contest->second != request.nonce()) {
    node.contest = {view.get_time(), request.nonce()};
  }
  if (!node.has_reported || node.heard_time - node.contest->first < timeout) return false;
  return Status(StatusCode::kInvalidArgument,
                fmt::format("node {} is already running on host {:?} at {:?}: stop it first, or "
                            "give this node another id",
                            request.node(), host, record.address));
}

bool store_stop_record(ClusterView& view, NodeId id, const proto::StopRecord& stop) {
  if (BootId{stop.boot_id()} != view.get_map().get_node(id).boot_id ||
      std::cmp_greater(stop.verified_groups_size(), view.get_map().get_layout().get_end_id())) {
    return false;
  }
  if (view.get_draft().get_details(id).stop_record().boot_id() != stop.boot_id()) {
    *view.get_draft().edit_details(id).mutable_stop_record() = stop;
  }
  NodeObservation& node = view.get_node(id);
  node.store_position = std::max(node.store_position, stop.store_position());
  persist_store_position(view, id);
  return true;
}

void retire_disk(ClusterView& view, NodeId id) {
  remember_disk_position(view, id);
  NodeRecord& record = view.get_draft().edit_node(id);
  proto::NodeDetails& details = view.get_draft().edit_details(id);
  record.incarnation = choose_incarnation(view.get_draft(),
                                          std::max(details.last_incarnation(), record.incarnation));
  details.set_last_incarnation(record.incarnation);
  details.set_diskless_incarnation(record.incarnation);
  view.mark_groups_dirty(id);
  view.request_placement(true);
}

bool is_declared_lost(const ClusterView& view, NodeId id) {
  return view.get_map().get_node(id).incarnation ==
         view.get_draft().get_details(id).diskless_incarnation();
}

void raise_feature_version(ClusterView& view, uint32_t monitor_version) {
  const uint32_t current_version = view.get_map().feature_version;
  auto version = std::min<uint32_t>(monitor_version, view.get_settings().max_feature_version);
  if (version <= current_version || view.get_map().groups.empty()) return;
  for (const NodeId id : view.get_node_ids()) {
    // Only a report of this term shows which build the node's current process runs.
    const NodeObservation& node = view.get_node(id);
    if (node.has_reported) {
      version = std::min(version, view.get_draft().get_details(id).feature_version());
    } else if (view.get_map().get_node(id).up || !node.groups.empty()) {
      return;
    }
  }
  if (version <= current_version) return;
  if (current_version < kSplitFeatureVersion) record_old_client(view, "");
  view.get_draft().edit_globals().feature_version = version;
  view.get_draft().add_event(
      fmt::format("the feature version is {}: older servers can no longer join", version));
}

void mark_node_down(ClusterView& view, NodeId id, const std::string& reason) {
  Draft& draft = view.get_draft();
  NodeRecord& record = draft.edit_node(id);
  record.up = false;
  record.down_since_epoch = draft.get_next_epoch();
  view.get_node(id).transition_time = view.get_time();
  if (!view.get_node(id).is_stopping && !view.is_in_maintenance(id)) {
    const uint32_t flap_count = draft.get_details(id).flap_count();
    draft.edit_details(id).set_flap_count(std::min(flap_count + 1, kMaxFlapCount));
  }
  persist_store_position(view, id);
  draft.edit_details(id).set_down_reason(reason);
  view.mark_groups_dirty(id);
  draft.add_event(fmt::format("node {} is down: {}", to_number(id), reason));
}

void mark_node_up(ClusterView& view, NodeId id) {
  set_up(view, id);
  view.get_draft().add_event(fmt::format("node {} is up again", to_number(id)));
}

void mark_node_out(ClusterView& view, NodeId id, proto::OutReason reason,
                   const std::string& explanation) {
  view.get_draft().edit_node(id).in = false;
  view.get_draft().edit_node(id).is_out_until_up = reason != proto::OUT_OPERATOR;
  view.get_draft().edit_details(id).set_out_reason(reason);
  view.get_draft().add_event(fmt::format("node {} is out: {}", to_number(id), explanation));
  view.request_placement(true);
}

void mark_node_in(ClusterView& view, NodeId id) {
  view.get_draft().edit_node(id).in = true;
  view.get_draft().edit_node(id).is_out_until_up = false;
  view.get_draft().edit_details(id).set_out_reason(proto::OUT_NONE);
  view.get_draft().add_event(fmt::format("node {} is in", to_number(id)));
  view.request_placement(true);
}

void run_node_timers(ClusterView& view) {
  const MonitorSettings& settings = view.get_settings();
  Draft& draft = view.get_draft();
  const TimePoint now = view.get_time();
  for (const NodeId id : view.get_node_ids()) {
    const NodeRecord& record = view.get_map().get_node(id);
    const NodeObservation& node = view.get_node(id);
    if (view.is_in_maintenance(id) && now >= node.maintenance_end_time) {
      draft.edit_details(id).set_maintenance_remaining_ms(0);
      draft.add_event(fmt::format("the maintenance of node {} has expired", to_number(id)));
    }
    if (record.up && now - node.backoff_end_time >= kFlapMemoryFactor * settings.flap_backoff) {
      view.get_node(id).handover_count = 0;
      if (draft.get_details(id).flap_count() > 0) draft.edit_details(id).set_flap_count(0);
    }
    mark_in_if_share_fits(view, id);
  }
  mark_out_failed_nodes(view);
  mark_out_full_nodes(view);
}

void persist_observations(ClusterView& view) {
  for (const NodeId id : view.get_node_ids()) {
    persist_store_position(view, id);
    if (!view.is_in_maintenance(id)) continue;
    const Duration remaining = view.get_node(id).maintenance_end_time - view.get_time();
    view.get_draft().edit_details(id).set_maintenance_remaining_ms(
        std::max<int64_t>(remaining / 1ms, 1));
  }
}

}  // namespace picket
