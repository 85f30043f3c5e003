#include "monitor/placement/reusable_replicas.h"

#include <set>

#include "monitor/placement/placement_units.h"

namespace picket {
namespace {

uint64_t get_missing_body_count(const ClusterView& view, GroupId group, Member member) {
  const ReplicaObservation* replica = view.find_replica(group, member);
  return replica == nullptr ? 0 : replica->missing_body_count;
}

// A leader that has not replaced `node` itself takes the member that lacks the most bodies.
NodeId find_replacement(const ClusterView& view, GroupId group, NodeId node,
                        const GroupPlacement& placement) {
  const std::map<GroupId, NodeId>& replacements = view.get_node(node).replacements;
  if (const auto found = replacements.find(group);
      found != replacements.end() && std::ranges::count(placement.nodes, found->second) != 0) {
    return found->second;
  }
  const auto get_count = [&](Member member) { return get_missing_body_count(view, group, member); };
  const Member member = std::ranges::max(view.get_map().get_group(group).members, {}, get_count);
  return get_count(member) == 0 ? kNoNode : member.node;
}

ReusableReplica describe_replica(const ClusterView& view, GroupId group, Member member,
                                 const GroupPlacement& placement) {
  const ClusterMap& map = view.get_map();
  const GroupRecord& record = map.get_group(group);
  if (record.learners.empty() || !record.next_members.empty() ||
      !contains_member(record.members, member)) {
    return {group, member.node, find_replacement(view, group, member.node, placement)};
  }
  const Member learner = std::ranges::max(record.learners, {}, [&](Member other) {
    return count_shared_domains(map.get_node(other.node), map.get_node(member.node));
  });
  // A member that is still being filled does not displace the disk that has returned.
  return {group, member.node, learner.node, get_missing_body_count(view, group, member) == 0};
}

}  // namespace

std::vector<ReusableReplica> list_reusable_replicas(const ClusterView& view,
                                                    std::span<const GroupId> source_groups,
                                                    std::span<const GroupPlacement> placements) {
  const ClusterMap& map = view.get_map();
  const PlacementUnits units(map.get_layout());
  std::vector<ReusableReplica> replicas;
  for (const NodeId id : view.get_node_ids()) {
    if (!map.get_node(id).in || !view.can_receive_replicas(id)) continue;
    const Member member{id, map.get_node(id).incarnation};
    const auto is_placed = [&](GroupId group) {
      return std::ranges::count(placements[units.find_index(group)].nodes, id) != 0;
    };
    std::vector<GroupId> groups;
    for (const GroupId group : view.get_node(id).groups) {
      if (!is_placed(group) && contains_member(list_holders(map.get_group(group)), member)) {
        groups.push_back(group);
      }
    }
    for (const auto& [group, replica] : view.get_node(id).idle_replicas) {
      if (!is_placed(group) && get_version(replica) != Version{} &&
          !contains_member(list_holders(map.get_group(group)), member)) {
        groups.push_back(group);
      }
    }
    for (const GroupId group : groups) {
      const uint32_t unit = units.find_index(group);
      if (source_groups[unit] != group || view.has_kept_copy(group, id)) continue;
      replicas.push_back(describe_replica(view, group, member, placements[unit]));
      replicas.back().group = GroupId{unit};
    }
  }
  return replicas;
}

bool awaits_replica_list(const ClusterView& view) {
  // A plan for a rack's first node alone would give it the replicas that the next ones hold.
  constexpr Duration kRackReturnInterval = std::chrono::seconds(2);
  const ClusterMap& map = view.get_map();
  std::set<uint32_t> incomplete_racks;
  for (const NodeId id : view.get_node_ids()) {
    if (view.get_draft().get_details(id).out_reason() == proto::OUT_DOWN) {
      incomplete_racks.insert(map.get_node(id).rack);
    }
  }
  return std::ranges::any_of(view.get_node_ids(), [&](NodeId id) {
    const NodeObservation& node = view.get_node(id);
    if (!map.get_node(id).up) return false;
    const Duration up_time = view.get_time() - node.transition_time;
    return (node.is_returning && up_time < view.get_group_report_lifetime()) ||
           (up_time < kRackReturnInterval && incomplete_racks.contains(map.get_node(id).rack));
  });
}

}  // namespace picket
