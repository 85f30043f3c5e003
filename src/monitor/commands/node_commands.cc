#include <fmt/format.h>

#include "monitor/commands/admin_commands.h"
#include "monitor/erasure/former_holders.h"
#include "monitor/erasure/fragment_domains.h"
#include "monitor/placement/node_attributes.h"
#include "monitor/placement/node_lifecycle.h"
#include "monitor/placement/separation.h"
#include "monitor/placement/spare_capacity.h"
#include "monitor/placement/stray_replicas.h"
#include "monitor/recovery/loss_commands.h"

namespace picket {
namespace {

constexpr double kMinNodeWeight = 0.01;
constexpr uint64_t kMaxMaintenanceMs = uint64_t{7} * 24 * 3600 * 1000;

Status validate_range(std::string_view name, double value, double minimum, double maximum) {
  if (value >= minimum && value <= maximum) return {};
  return {StatusCode::kInvalidArgument,
          fmt::format("{} must be from {} to {}, not {}", name, minimum, maximum, value)};
}

// A retired former member does not count: if its disk returns, its copy is a stray.
size_t count_held_replicas(const ClusterView& view, NodeId id) {
  const ClusterMap& map = view.get_map();
  return std::ranges::count_if(view.get_node(id).groups, [&](GroupId group) {
    const GroupRecord& record = map.get_group(group);
    return contains_node(list_replicas(record), id) ||
           contains_member(record.former_members, {id, map.get_node(id).incarnation});
  });
}

Status validate_removal(const ClusterView& view, std::span<const NodeId> nodes) {
  const std::vector<uint32_t> range_counts = count_held_ranges(view);
  for (const NodeId id : nodes) {
    if (const size_t group_count = count_held_replicas(view, id); group_count > 0) {
      return {StatusCode::kConditionFailed,
              fmt::format("node {} still holds replicas of {} groups; drain it first",
                          to_number(id), group_count)};
    }
    if (const uint32_t range_count = range_counts[to_number(id)]; range_count > 0) {
      return {StatusCode::kConditionFailed,
              fmt::format("node {} still holds fragments of {} sets; drain it first", to_number(id),
                          range_count)};
    }
    if (const size_t copy_count =
            count_kept_copies(view, id) + count_kept_fragment_groups(view, id);
        copy_count > 0) {
      return {StatusCode::kConditionFailed,
              fmt::format("node {} holds {} kept copies: save their writes with `picket "
                          "read-copy`, then run `picket discard-copies`",
                          to_number(id), copy_count)};
    }
    if (view.get_map().get_node(id).up) {
      return {StatusCode::kConditionFailed,
              fmt::format("node {} is still up; stop it first", to_number(id))};
    }
    if (Status status = check_unlisted_copies(view, id); !status.ok()) return status;
    if (Status status = check_replaced_disk(view, id); !status.ok()) return status;
  }
  return {};
}

Status validate_change(const ClusterView& view, const proto::NodeChange& change,
                       std::span<const NodeId> nodes, const Status& drain_trial_result) {
  const auto check_departure = [&] {
    return change.force() ? Status() : check_separation(view, nodes);
  };
  switch (change.action()) {
    case proto::NODE_MARK_IN:
    case proto::NODE_END_MAINTENANCE:
      return {};
    case proto::NODE_MARK_OUT:
      return check_departure();
    case proto::NODE_DRAIN: {
      Status status = check_spare_capacity(view, nodes);
      if (status.ok()) status = check_holder_count(view, nodes);
      if (status.ok()) status = check_departure();
      if (status.ok()) status = drain_trial_result;
      return status.ok() ? status : Status(status.code(), "cannot drain: " + status.message());
    }
    case proto::NODE_REMOVE:
      return validate_removal(view, nodes);
    case proto::NODE_DECLARE_LOST:
      return validate_lost_nodes(view, nodes);
    case proto::NODE_SET_WEIGHT:
      if (change.value() == 0) return check_departure();
      return validate_range("a weight other than 0", change.value(), kMinNodeWeight,
                            kMaxNodeWeight);
    case proto::NODE_SET_CAPACITY_WEIGHT:
      return check_capacities_known(view, nodes);
    case proto::NODE_SET_PRIMARY_AFFINITY:
      return validate_range("primary affinity", change.value(), 0, kMaxPrimaryAffinity);
    case proto::NODE_START_MAINTENANCE:
      return validate_range("duration_ms", static_cast<double>(change.duration_ms()), 1,
                            kMaxMaintenanceMs);
    default:
      return {StatusCode::kInvalidArgument,
              fmt::format("unknown node action {}", static_cast<int>(change.action()))};
  }
}

void remove_node(ClusterView& view, NodeId id) {
  for (const GroupId group : std::vector(view.get_node(id).groups)) {
    GroupRecord record = view.get_map().get_group(group);
    record.former_members.erase_if([&](Member member) { return member.node == id; });
    view.update_group(group, std::move(record));
  }
  forget_former_holder(view, id);
  view.reset_node(id);
  Draft& draft = view.get_draft();
  proto::NodeDetails details;
  details.set_node(to_number(id));
  details.set_last_incarnation(view.get_map().get_node(id).incarnation);
  draft.edit_details(id) = details;
  draft.edit_node(id) = {};
  view.request_placement(true);
}

// Returns what was done, for the event log, unless that has been logged.
std::string apply_change(ClusterView& view, const proto::NodeChange& change, NodeId id) {
  Draft& draft = view.get_draft();
  switch (change.action()) {
    case proto::NODE_MARK_OUT:
    case proto::NODE_DRAIN:
      mark_node_out(view, id, proto::OUT_OPERATOR, "an operator asked for it");
      return {};
    case proto::NODE_MARK_IN:
      mark_node_in(view, id);
      // A node that is still down or full gets another mark_out_delay.
      view.get_node(id).full_time.reset();
      view.get_node(id).transition_time = view.get_time();
      return {};
    case proto::NODE_REMOVE:
      remove_node(view, id);
      return "was removed";
    case proto::NODE_SET_WEIGHT:
      draft.edit_node(id).weight = change.value();
      draft.edit_details(id).set_weight_source(proto::WEIGHT_OPERATOR);
      view.request_placement(true);
      return fmt::format("has weight {}", change.value());
    case proto::NODE_SET_CAPACITY_WEIGHT:
      return fmt::format("has weight {}, which follows its capacity",
                         view.get_map().get_node(id).weight);
    case proto::NODE_SET_PRIMARY_AFFINITY:
      draft.edit_details(id).set_primary_affinity(change.value());
      view.request_placement(false);
      return fmt::format("has primary affinity {}", change.value());
    case proto::NODE_START_MAINTENANCE:
      draft.edit_details(id).set_maintenance_remaining_ms(change.duration_ms());
      view.get_node(id).maintenance_end_time =
          view.get_time() + std::chrono::milliseconds(change.duration_ms());
      view.mark_groups_dirty(id);
      return fmt::format("is in maintenance for {} s", change.duration_ms() / 1000);
    default:
      draft.edit_details(id).set_maintenance_remaining_ms(0);
      return "is no longer in maintenance";
  }
}

}  // namespace

Result<std::vector<NodeId>> select_nodes(const ClusterView& view,
                                         const proto::NodeSelector& selector) {
  std::set<NodeId> nodes;
  for (const uint32_t node : selector.nodes()) {
    if (!view.has_node(node)) {
      return Status(StatusCode::kNotFound, fmt::format("node {} does not exist", node));
    }
    nodes.insert(NodeId{node});
  }
  const auto add_domains = [&](std::string_view kind, const auto& numbers, auto field) -> Status {
    for (const uint32_t number : std::set(numbers.begin(), numbers.end())) {
      auto ids = view.get_node_ids() | std::views::filter([&](NodeId id) {
                   return view.get_map().get_node(id).*field == number;
                 });
      if (ids.empty())
        return {StatusCode::kNotFound, fmt::format("{} {} has no node", kind, number)};
      for (const NodeId id : ids) nodes.insert(id);
    }
    return {};
  };
  if (Status status = add_domains("rack", selector.racks(), &NodeRecord::rack); !status.ok())
    return status;
  if (Status status = add_domains("zone", selector.zones(), &NodeRecord::zone); !status.ok())
    return status;
  if (nodes.empty()) return Status(StatusCode::kInvalidArgument, "no node, rack or zone was named");
  return std::vector(nodes.begin(), nodes.end());
}

Status validate_group(const ClusterView& view, uint32_t group) {
  const GroupLayout layout = view.get_map().get_layout();
  if (layout.is_live(GroupId{group})) return {};
  if (layout.has_split(GroupId{group})) {
    const auto [first, second] = layout.get_children(GroupId{group});
    return {StatusCode::kNotFound, fmt::format("group {} has split into groups {} and {}", group,
                                               to_number(first), to_number(second))};
  }
  return {StatusCode::kNotFound,
          fmt::format("group {} does not exist; the cluster has {} groups, from id {} on", group,
                      layout.count_live_groups(), layout.split_count)};
}

CommandResult change_nodes(ClusterView& view, const proto::NodeChange& change,
                           const Status& drain_trial_result) {
  const Result<std::vector<NodeId>> nodes = select_nodes(view, change.selector());
  if (!nodes.ok()) return nodes.status();
  if (Status status = validate_change(view, change, *nodes, drain_trial_result); !status.ok()) {
    return status;
  }
  if (change.action() == proto::NODE_DECLARE_LOST) return declare_nodes_lost(view, *nodes);
  if (change.action() == proto::NODE_SET_CAPACITY_WEIGHT) set_capacity_weights(view, *nodes);
  for (const NodeId id : *nodes) {
    const std::string event = apply_change(view, change, id);
    if (!event.empty()) view.get_draft().add_event(fmt::format("node {} {}", to_number(id), event));
  }
  return make_message_result(nodes->size() == 1 ? view.get_draft().get_tables().events.back().text()
                                                : fmt::format("changed {} nodes", nodes->size()));
}

}  // namespace picket
