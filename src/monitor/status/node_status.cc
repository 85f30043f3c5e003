#include "monitor/status/node_status.h"

#include <fmt/format.h>

#include "monitor/erasure/former_holders.h"
#include "monitor/erasure/holder_state.h"
#include "monitor/placement/zones.h"
#include "monitor/recovery/loss_commands.h"
#include "monitor/status/large_partitions.h"

namespace picket {
namespace {

constexpr size_t kMaxListedNodeCount = 20;
constexpr Duration kOldReasonAge = std::chrono::seconds(5);
constexpr double kNearlyFullFraction = 0.9;

// Adds "node 3 is <state>" or "nodes 3, 4 are <state>" for the nodes that match.
template <class Predicate>
void add_node_problem(const ClusterView& view, std::string_view state, const Predicate& matches,
                      proto::ClusterStatus& status) {
  std::vector<uint32_t> ids;
  size_t count = 0;
  for (const NodeId id : view.get_node_ids()) {
    if (matches(id) && count++ < kMaxListedNodeCount) ids.push_back(to_number(id));
  }
  if (count == 1) status.add_problems(fmt::format("node {} is {}", ids.front(), state));
  if (count > 1) {
    status.add_problems(fmt::format("{} nodes are {}: {}{}", count, state, fmt::join(ids, ", "),
                                    count > ids.size() ? " and more" : ""));
  }
}

bool is_silent(const ClusterView& view, NodeId id) {
  return view.get_time() - view.get_node(id).heard_time >= 2 * view.get_report_timeout();
}

// Only a peer's report marks a node down in the map, so the last nodes to fail stay up there.
bool is_down(const ClusterView& view, NodeId id) {
  return !view.get_map().get_node(id).up ||
         (is_silent(view, id) && std::ranges::all_of(view.get_node(id).groups, [&](GroupId group) {
            return has_only_silent_members(view, group);
          }));
}

// Replaces what the map and the node's last report say, where that is out of date.
void add_condition(const ClusterView& view, proto::NodeStatus& node) {
  const NodeId id{node.id()};
  const NodeObservation& observation = view.get_node(id);
  if (is_silent(view, id)) {
    node.set_silence_s(
        std::chrono::ceil<std::chrono::seconds>(view.get_time() - observation.heard_time).count());
    if (node.up() && is_down(view, id)) {
      node.set_up(false);
      node.set_down_reason("neither it nor any of its peers reports to the monitor leader");
    }
  }
  if (!node.up() || node.silence_s() > 0) {
    proto::DiskReport& disk = *node.mutable_disk();
    disk.clear_sync_count();
    disk.clear_sync_median_us();
    disk.clear_sync_max_us();
    disk.clear_read_count();
    disk.clear_read_median_us();
    disk.clear_read_max_us();
    if (disk.has_body()) {
      disk.mutable_body()->clear_operation_count();
      disk.mutable_body()->clear_median_us();
      disk.mutable_body()->clear_max_us();
    }
  }
  if (observation.slow_reason.empty()) return;
  node.set_slow_reason(observation.slow_reason);
  if (const Duration age = view.get_time() - observation.slow_reason_time; age >= kOldReasonAge) {
    node.set_slow_reason(fmt::format("it has not been slow for {} s; before that, {}",
                                     age / std::chrono::seconds(1), node.slow_reason()));
  }
}

void add_node_problems(const ClusterView& view, proto::ClusterStatus& status) {
  const ClusterMap& map = view.get_map();
  const auto add = [&](std::string_view state, const auto& matches) {
    add_node_problem(view, state, matches, status);
  };
  const Zones zones(map);
  zones.add_problems(view.get_settings(), status);
  add("down", [&](NodeId id) {
    return is_down(view, id) && map.get_node(id).in && !zones.is_in_failed_zone(id);
  });
  add("down and out", [&](NodeId id) { return is_down(view, id) && !map.get_node(id).in; });
  add("not reporting to the monitor leader",
      [&](NodeId id) { return is_silent(view, id) && !is_down(view, id); });
  add(view.get_settings().demote_slow_disks
          ? "slow, but not demoted, because too many nodes already are"
          : "slow, but not demoted, because demote_slow_disks is off",
      [&](NodeId id) {
        return !is_down(view, id) && !map.get_node(id).slow &&
               !view.get_node(id).slow_reason.empty();
      });
  add("demoted as slow", [&](NodeId id) { return map.get_node(id).slow && map.get_node(id).in; });
  add("out because of a slow disk",
      [&](NodeId id) { return view.get_draft().get_details(id).out_reason() == proto::OUT_SLOW; });
  add("out because of a full disk",
      [&](NodeId id) { return view.get_draft().get_details(id).out_reason() == proto::OUT_FULL; });
  add("out of journal or log space for deletes, on a full file system", [&](NodeId id) {
    return !is_down(view, id) && view.get_node(id).disk.space_level() >= proto::SPACE_JOURNAL_FULL;
  });
  add("refusing every read, with max_pending_reads unanswered ones", [&](NodeId id) {
    return !is_down(view, id) && view.get_node(id).load.is_refusing_all_reads();
  });
  add("in maintenance", [&](NodeId id) { return view.is_in_maintenance(id); });
  add(fmt::format("more than {:.0f}% full", 100 * kNearlyFullFraction), [&](NodeId id) {
    const proto::DiskReport& disk = view.get_node(id).disk;
    return map.get_node(id).up &&
           static_cast<double>(disk.free_bytes()) <
               (1 - kNearlyFullFraction) * static_cast<double>(disk.capacity_bytes());
  });
  add(fmt::format("more than {:.0f}% full in data_dir", 100 * kNearlyFullFraction), [&](NodeId id) {
    const proto::BodyDiskReport& disk = view.get_node(id).disk.body();
    return map.get_node(id).up &&
           static_cast<double>(disk.data_free_bytes()) <
               (1 - kNearlyFullFraction) * static_cast<double>(disk.data_capacity_bytes());
  });
}

}  // namespace

bool has_only_silent_members(const ClusterView& view, GroupId group) {
  return std::ranges::all_of(view.get_map().get_group(group).members,
                             [&](Member member) { return is_silent(view, member.node); });
}

void add_nodes(const ClusterView& view, proto::ClusterStatus& status) {
  for (proto::NodeStatus& node : *status.mutable_nodes()) {
    const NodeObservation& observation = view.get_node(NodeId{node.id()});
    node.set_primary_count(observation.primary_count);
    node.set_replica_count(observation.groups.size());
    *node.mutable_disk() = observation.disk;
    node.set_missing_body_count(observation.missing_body_count);
    node.set_kept_copy_count(count_kept_copies(view, NodeId{node.id()}) +
                             count_kept_fragment_groups(view, NodeId{node.id()}));
    add_condition(view, node);
    node.set_is_listing_copies(node.up() && !has_listed_ranges(view, NodeId{node.id()}));
  }
  for (const uint32_t node : list_absent_nodes(view)) status.add_absent_nodes(node);
  add_node_problems(view, status);
  add_large_partition_problem(view, status);
}

}  // namespace picket
