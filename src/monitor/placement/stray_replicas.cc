#include "monitor/placement/stray_replicas.h"

#include "base/test_hooks.h"
#include "monitor/erasure/holder_state.h"
#include "monitor/placement/membership_change.h"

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

// In a full list of nodes that are up, `stray` replaces the one that lacks the most bodies. It must
// lack fewer, so that two strays do not keep replacing each other.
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
    const Member replaced = *std::ranges::max_element(former, {}, count_missing_bodies);
    if (count_missing_bodies(stray) >= count_missing_bodies(replaced)) return;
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
