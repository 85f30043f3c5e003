#include "monitor/placement/stray_replicas.h"

#include <fmt/format.h>

#include "base/test_hooks.h"
#include "monitor/erasure/holder_state.h"
#include "monitor/placement/membership_change.h"
#include "monitor/placement/node_lifecycle.h"

namespace picket {
namespace {

bool has_missing_bodies(const ClusterView& view, GroupId group) {
  return std::ranges::any_of(view.get_map().get_group(group).members, [&](Member member) {
    const ReplicaObservation* replica = view.find_replica(group, member);
    return replica != nullptr && replica->missing_body_count != 0;
  });
}

bool lacks_holders(const ClusterView& view, GroupId group) {
  return find_current_coding(view, group) != nullptr && !can_spare_full_copies(view, group);
}

bool has_available_members(const ClusterView& view, GroupId group) {
  return std::ranges::count_if(view.get_map().get_group(group).members, [&](Member member) {
           return view.is_available(member);
         }) == kReplicaCount;
}

// A group that lacks a member may need it to complete its holders: it neither erases fragments
// (E4) nor converts rows of another code back. So it waits only while a body may be undecodable.
bool needs_full_copies(const ClusterView& view, GroupId group) {
  if (can_spare_full_copies(view, group)) return false;
  const proto::CodingReport* report = find_current_coding(view, group);
  if (report == nullptr || report->unavailable_count() != 0 || has_available_members(view, group)) {
    return true;
  }
  return report->other_code_count() == 0 &&
         get_complete_indexes(view, group).count() < view.get_map().erasure_code.data_count;
}

// Whether the running process of `node` has answered without each body that the primary lacks.
bool is_exhausted(const ClusterView& view, GroupId group, NodeId node) {
  const std::map<NodeId, Epoch>& epochs = view.get_group(group).exhaustion_epochs;
  const auto found = epochs.find(node);
  return found != epochs.end() &&
         to_number(found->second) >= to_number(view.get_map().get_node(node).boot_id) &&
         !PICKET_WEAKENED("full_list_compares_counts");
}

// Whether the members and holders that are up are known to have every body of `group`.
bool has_every_body(const ClusterView& view, GroupId group) {
  const auto is_complete = [&](Member member) { return view.is_complete(group, member); };
  return std::ranges::any_of(view.get_map().get_group(group).members, is_complete) &&
         (!may_have_fragments(view, group) ||
          get_complete_indexes(view, group).count() >= view.get_map().erasure_code.data_count);
}

// In a full list of nodes that are up, `stray` replaces an exhausted one, or else the one that
// lacks the most bodies. It must rank lower itself, so that two strays do not keep replacing each
// other.
void restore_former_member(ClusterView& view, GroupId group, Member stray) {
  GroupRecord record = view.get_map().get_group(group);
  ThinVector<Member>& former = record.former_members;
  if (former.size() == kMaxFormerMemberCount &&
      std::ranges::all_of(former, [&](Member member) { return view.is_available(member); })) {
    const auto count_missing_bodies = [&](Member member) -> uint64_t {
      const proto::ReplicaPosition* replica = view.find_idle_replica(group, member.node);
      const bool has_copy = replica != nullptr && get_version(*replica) != Version{};
      return has_copy ? replica->missing_body_count() : UINT64_MAX;
    };
    const auto get_rank = [&](Member member) {
      return std::pair(is_exhausted(view, group, member.node), count_missing_bodies(member));
    };
    const Member replaced = *std::ranges::max_element(former, {}, get_rank);
    if (get_rank(stray) >= get_rank(replaced)) return;
    former.erase(replaced);
  }
  PICKET_COVER("stray_became_former_member");
  add_former_member(view.get_map(), stray, record);
  view.update_group(group, std::move(record));
}

}  // namespace

bool can_release_copies(const ClusterView& view, GroupId group) {
  const auto& members = view.get_map().get_group(group).members;
  return members.size() == kReplicaCount && view.is_active(group) &&
         std::ranges::all_of(members,
                             [&](Member member) { return view.is_complete(group, member); }) &&
         can_spare_full_copies(view, group);
}

bool may_hold_needed_copies(const ClusterView& view, GroupId group, NodeId node) {
  if (!needs_full_copies(view, group) || PICKET_WEAKENED("stray_frees_needed_copies")) {
    return false;
  }
  // A node lists no replica that it is splitting.
  const auto is_ancestor = [&](GroupId id) {
    return view.get_map().get_layout().is_ancestor(id, group);
  };
  if (view.has_unsplit_ancestor(group, node) ||
      std::ranges::any_of(view.get_node(node).unlisted_groups, is_ancestor)) {
    return true;
  }
  const proto::ReplicaPosition* replica = view.find_idle_replica(group, node);
  const proto::CodingReport* report = find_current_coding(view, group);
  if (replica != nullptr && replica->missing_body_count() == 0 && report != nullptr &&
      std::ranges::count(report->exhausted_nodes(), to_number(node)) != 0 &&
      !has_available_members(view, group)) {
    PICKET_COVER("exhausted_stray_may_return");
    return false;
  }
  return replica != nullptr
             ? get_version(*replica) != Version{}
             : !has_listed_ranges(view, node) ||
                   contains_node(view.get_map().get_group(group).former_members, node);
}

bool should_avoid_stray(const ClusterView& view, GroupId group, NodeId node) {
  const proto::CodingReport* report = find_current_coding(view, group);
  return report != nullptr && report->unavailable_count() != 0 &&
         !contains_node(list_replicas(view.get_map().get_group(group)), node) &&
         !has_available_members(view, group) && may_hold_needed_copies(view, group, node);
}

bool has_unasked_stray(const ClusterView& view, NodeId node) {
  return std::ranges::any_of(view.get_node(node).idle_replicas, [&](const auto& item) {
    const auto& [group, replica] = item;
    return get_version(replica) != Version{} && has_missing_bodies(view, group) &&
           !has_every_body(view, group) && !is_exhausted(view, group, node) &&
           !contains_node(list_holders(view.get_map().get_group(group)), node);
  });
}

// The map cannot tell: a node that is down leaves `former_members` when that list is full, or when
// the group is complete, and the group may lose bodies afterwards.
Status check_unlisted_copies(const ClusterView& view, NodeId node) {
  const NodeObservation& observation = view.get_node(node);
  const bool was_drained = view.get_draft().get_details(node).out_reason() == proto::OUT_OPERATOR &&
                           has_listed_ranges(view, node) && observation.idle_replicas.empty() &&
                           observation.disk.object_count() == 0;
  if (was_drained || is_declared_lost(view, node) ||
      PICKET_WEAKENED("remove_ignores_unlisted_copy")) {
    return {};
  }
  for (const GroupId group : view.get_map().get_group_ids()) {
    const auto follows_boot = [&](const GroupLoss& loss) {
      return !loss.is_discarded &&
             to_number(loss.epoch) > to_number(view.get_map().get_node(node).boot_id);
    };
    if (std::ranges::any_of(view.get_map().get_group(group).losses, follows_boot)) {
      return {StatusCode::kConditionFailed,
              fmt::format("node {} may have a copy with the lost writes of group {}: start the "
                          "node, or declare it lost",
                          to_number(node), to_number(group))};
    }
    if (has_every_body(view, group)) continue;
    return {StatusCode::kConditionFailed,
            fmt::format("cannot tell whether node {} has the last copies of bodies of group {}, "
                        "which is not known to have all of them: wait until that group is clean, "
                        "start the node, or declare it lost",
                        to_number(node), to_number(group))};
  }
  return {};
}

proto::ReplicaRelease resolve_stray_replicas(ClusterView& view, const Planner& planner,
                                             NodeId node) {
  const ClusterMap& map = view.get_map();
  const Member member{node, map.get_node(node).incarnation};
  proto::ReplicaRelease release;
  release.set_boot_id(to_number(map.get_node(node).boot_id));
  // The next plan may give the node its strays back.
  const bool awaits_plan = view.get_draft().get_details(node).out_reason() == proto::OUT_DOWN ||
                           view.get_node(node).is_returning ||
                           (map.get_node(node).in && !planner.is_plan_current());
  for (const auto& [group, replica] : view.get_node(node).idle_replicas) {
    const GroupRecord& record = map.get_group(group);
    if (contains_node(list_holders(record), node)) continue;
    const bool is_target = planner.is_target(group, node);
    if ((can_release_copies(view, group) && !is_target && !awaits_plan) ||
        PICKET_WEAKENED("erase_needed_stray")) {
      view.get_node(node).replacements.erase(group);
      proto::ReplicaRelease::Group& released = *release.add_groups();
      released.set_group(to_number(group));
      released.set_interval_epoch(to_number(record.interval_epoch));
    } else if (get_version(replica) != Version{} && view.is_available(member) &&
               (is_target || has_missing_bodies(view, group) || lacks_holders(view, group))) {
      restore_former_member(view, group, member);
    }
  }
  return release;
}

}  // namespace picket
