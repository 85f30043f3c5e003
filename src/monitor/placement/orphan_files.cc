#include "monitor/placement/orphan_files.h"

#include "base/test_hooks.h"
#include "monitor/erasure/holder_state.h"
#include "monitor/placement/stray_replicas.h"

namespace picket {
namespace {

constexpr uint32_t kMaxCheckedGroupCount = 4096;  // For each report.

// Nodes that all need their orphans' space would wait for each other, so the lowest id goes first.
bool waits_for_node(const ClusterView& view, Member other, NodeId node) {
  return other.node > node && view.is_available(other) &&
         view.get_node(other.node).disk.body().has_orphans();
}

// Three complete members cannot be required, because `node` may need the space to become the third.
bool can_spare_replica(const ClusterView& view, GroupId group, NodeId node) {
  const auto& members = view.get_map().get_group(group).members;
  const auto complete_count = std::ranges::count_if(
      members, [&](Member member) { return view.is_complete(group, member); });
  if (!view.is_active(group) || complete_count == 0) return false;
  return complete_count >= 2 || std::ranges::any_of(members, [&](Member member) {
           return !view.is_complete(group, member) && waits_for_node(view, member, node);
         });
}

bool can_spare_fragments(const ClusterView& view, GroupId group, NodeId node) {
  if (can_spare_full_copies(view, group) || PICKET_WEAKENED("orphans_ignore_fragments")) {
    return true;
  }
  const SetRecord* set = find_set(view.get_map(), group);
  const IndexSet complete_indexes = get_complete_indexes(view, group);
  if (set == nullptr || complete_indexes.count() < view.get_map().erasure_code.data_count ||
      get_last_coding(view, group).unavailable_count() != 0) {
    return false;
  }
  for (size_t index = 0; index < set->holders.size(); ++index) {
    if (!complete_indexes[index] && waits_for_node(view, set->holders[index], node)) return true;
  }
  return false;
}

}  // namespace

proto::OrphanRelease resolve_orphans(ClusterView& view, NodeId node) {
  NodeObservation& observation = view.get_node(node);
  if (!observation.disk.body().has_orphans() || view.get_map().groups.empty()) {
    return proto::ORPHANS_UNCHANGED;
  }
  if (PICKET_WEAKENED("erase_needed_orphans")) return proto::ORPHANS_ERASE;
  if (PICKET_WEAKENED("reuse_needed_orphans")) return proto::ORPHANS_REUSE_SPACE;
  const GroupLayout layout = view.get_map().get_layout();
  const uint32_t first_id = std::max(observation.next_orphan_check_group, layout.split_count);
  const uint32_t end_id = std::min(first_id + kMaxCheckedGroupCount, layout.get_end_id());
  std::optional<TimePoint>& failure_time = observation.orphan_check_failure_time;
  for (uint32_t id = first_id; id < end_id; ++id) {
    if (can_spare_replica(view, GroupId{id}, node) &&
        can_spare_fragments(view, GroupId{id}, node)) {
      continue;
    }
    // A node that loses its orphans' space may refuse puts, so a failover revokes no release.
    failure_time = failure_time.value_or(view.get_time());
    if (view.get_time() - *failure_time < kBlockedDelay) return proto::ORPHANS_UNCHANGED;
    PICKET_COVER("orphans_kept");
    return proto::ORPHANS_KEEP;
  }
  failure_time.reset();
  const bool is_finished = end_id == layout.get_end_id();
  observation.next_orphan_check_group = is_finished ? 0 : end_id;
  if (!is_finished) return proto::ORPHANS_UNCHANGED;
  const bool are_groups_complete = std::ranges::all_of(
      observation.groups, [&](GroupId group) { return can_release_copies(view, group); });
  return are_groups_complete ? proto::ORPHANS_ERASE : proto::ORPHANS_REUSE_SPACE;
}

}  // namespace picket
