#include "monitor/erasure/former_holders.h"

#include <fmt/format.h>

#include "base/test_hooks.h"
#include "monitor/erasure/holder_state.h"
#include "monitor/placement/node_lifecycle.h"

namespace picket {
namespace {

bool is_disk_gone(const ClusterView& view, Member member) {
  return view.get_map().is_retired(member) || is_declared_lost(view, member.node);
}

// A full list drops its oldest entry that is down, which is a stray if it returns. Returns false if
// there is none: two strays that are up must not keep replacing each other.
bool add_former_holder(const ClusterView& view, const FormerHolder& former, SetRecord& record) {
  ThinVector<FormerHolder>& list = record.former_holders;
  if (is_disk_gone(view, former.member) || std::ranges::count(list, former) != 0) {
    return false;
  }
  if (list.size() == kMaxFormerHolderCount) {
    const FormerHolder* unused = std::ranges::find_if(
        list, [&](const FormerHolder& other) { return !view.is_available(other.member); });
    if (unused == list.end()) return false;
    list.erase(*unused);
  }
  list.push_back(former);
  return true;
}

bool is_kept(const ClusterView& view, SetId set, const FormerHolder& former) {
  const RangeObservation* range =
      view.get_fragments().find_range(view.get_map(), former.member.node, set, former.table);
  return range != nullptr && range->is_kept;
}

// A fragment that arrives after such a report makes the node a former holder again.
bool has_reported_no_range(const ClusterView& view, SetId set, const FormerHolder& former) {
  const NodeId node = former.member.node;
  return has_listed_ranges(view, node) &&
         view.get_node(node).idle_replicas_epoch >= view.get_map().get_set(set).epoch &&
         view.get_fragments().find_range(view.get_map(), node, set, former.table) == nullptr;
}

void resolve_stray_range(ClusterView& view, SetId set, const FormerHolder& former,
                         proto::FragmentRelease& release) {
  SetRecord record = view.get_map().get_set(set);
  const bool is_releasable =
      has_completed_rounds(view, set) || PICKET_WEAKENED("release_fragments_early");
  if (is_releasable) {
    proto::FragmentRelease::Range& released = *release.add_ranges();
    set_fragment_table(*released.mutable_table(), former.table);
    released.set_set(to_number(set));
    released.set_set_epoch(to_number(record.epoch));
  }
  // `read-copy` finds kept fragments through the map.
  if ((!is_releasable || is_kept(view, set, former)) && !PICKET_WEAKENED("ignore_stray_ranges") &&
      add_former_holder(view, former, record)) {
    PICKET_COVER("stray_became_former_holder");
    view.get_draft().edit_set(set) = std::move(record);
  }
}

}  // namespace

void change_holders(ClusterView& view, SetId set, const std::vector<NodeId>& holders) {
  const ClusterMap& map = view.get_map();
  SetRecord& record = view.get_draft().edit_set(set);
  const std::vector<Member> old_holders = std::exchange(record.holders, {});
  for (const NodeId node : holders) {
    const FormerHolder entry{{node, map.get_node(node).incarnation},
                             {map.erasure_code, static_cast<uint32_t>(record.holders.size())}};
    if (record.former_holders.erase(entry) != 0) PICKET_COVER("former_holder_returned");
    record.holders.push_back(entry.member);
  }
  for (uint32_t index = 0; index < old_holders.size(); ++index) {
    if (!holders.empty() && record.holders[index] == old_holders[index]) continue;
    add_former_holder(view, {old_holders[index], {map.erasure_code, index}}, record);
  }
  record.is_separated = false;
  record.epoch = view.get_draft().get_next_epoch();
}

void change_erasure_code(ClusterView& view, ErasureCode code) {
  if (!view.get_map().sets.empty() && code != view.get_map().erasure_code) {
    for (const SetId set : view.get_map().get_set_ids()) change_holders(view, set, {});
  }
  view.get_draft().set_erasure_code(code);
}

proto::FragmentRelease resolve_stray_ranges(ClusterView& view, NodeId node) {
  const ClusterMap& map = view.get_map();
  proto::FragmentRelease release;
  const HolderObservation* holder = view.get_fragments().find_holder(node);
  if (holder == nullptr || holder->boot_id != map.get_node(node).boot_id) return release;
  release.set_boot_id(to_number(holder->boot_id));
  const Member member{node, map.get_node(node).incarnation};
  for (const auto& [reported_set, table] : holder->ranges | std::views::keys) {
    if (map.sets.empty()) {
      if (PICKET_WEAKENED("rebuild_forgets_sets")) return release;
      PICKET_COVER("sets_rediscovered");
      change_erasure_code(view, table.code);
      view.get_draft().add_event(fmt::format(
          "node {} has fragments that the map did not name; set erasure_code again to code more",
          to_number(node)));
    }
    for (const SetId set : list_live_sets(map, reported_set)) {
      const std::optional<Member> current = find_holder(map, map.get_set(set), table);
      // The node's current disk is about to take the place of a retired one.
      if (current && current->node == node) continue;
      resolve_stray_range(view, set, {member, table}, release);
    }
  }
  for (const auto& [group, base] : holder->discarded_bases) {
    proto::ReplicaPosition& discard = *release.add_discarded_bases();
    discard.set_group(to_number(group));
    set_version(discard, base);
  }
  return release;
}

void clear_former_holders(ClusterView& view, SetId set) {
  const auto is_obsolete = [&](const FormerHolder& former) {
    if (is_disk_gone(view, former.member)) return true;
    return view.is_available(former.member)
               ? has_reported_no_range(view, set, former)
               : !is_kept(view, set, former) && has_completed_rounds(view, set);
  };
  if (std::ranges::none_of(view.get_map().get_set(set).former_holders, is_obsolete)) return;
  view.get_draft().edit_set(set).former_holders.erase_if(is_obsolete);
}

std::vector<uint32_t> count_held_ranges(const ClusterView& view) {
  const ClusterMap& map = view.get_map();
  std::vector<uint32_t> counts(map.nodes.size());
  if (map.sets.empty()) return counts;
  for (const SetId set : map.get_set_ids()) {
    for (const Member& holder : map.get_set(set).holders) ++counts[to_number(holder.node)];
    for (const FormerHolder& former : map.get_set(set).former_holders) {
      if (is_disk_gone(view, former.member) || is_kept(view, set, former) ||
          PICKET_WEAKENED("drain_ignores_former_holders")) {
        continue;
      }
      ++counts[to_number(former.member.node)];
    }
  }
  return counts;
}

void forget_former_holder(ClusterView& view, NodeId node) {
  view.get_fragments().forget_node(node);
  if (view.get_map().sets.empty()) return;
  const auto is_own = [&](const FormerHolder& former) { return former.member.node == node; };
  for (const SetId set : view.get_map().get_set_ids()) {
    if (std::ranges::none_of(view.get_map().get_set(set).former_holders, is_own)) continue;
    view.get_draft().edit_set(set).former_holders.erase_if(is_own);
  }
}

size_t count_kept_fragment_groups(const ClusterView& view, NodeId node) {
  const HolderObservation* holder = view.get_fragments().find_holder(node);
  if (holder == nullptr) return 0;
  return std::ranges::count_if(holder->kept_bases, [&](const auto& entry) {
    return !holder->discarded_bases.contains(entry.first);
  });
}

size_t count_kept_fragment_ranges(const ClusterView& view, const proto::GroupSelector& selector) {
  size_t count = 0;
  for (const HolderObservation& holder : view.get_fragments().get_holders() | std::views::values) {
    count += std::ranges::count_if(holder.kept_bases | std::views::keys, [&](GroupId group) {
      return (selector.all() || to_number(group) == selector.group()) &&
             !holder.discarded_bases.contains(group);
    });
  }
  return count;
}

size_t discard_kept_fragments(ClusterView& view, const proto::GroupSelector& selector,
                              const std::map<GroupId, Version>& discarded_versions,
                              bool has_absent_node) {
  size_t count = 0;
  for (HolderObservation& holder : view.get_fragments().get_holders() | std::views::values) {
    for (const auto& [group, base] : holder.kept_bases) {
      if (!selector.all() && to_number(group) != selector.group()) continue;
      const auto discarded = discarded_versions.find(group);
      if (discarded == discarded_versions.end() ? has_absent_node : base > discarded->second) {
        continue;
      }
      count += holder.discarded_bases.emplace(group, base).second ? 1 : 0;
    }
  }
  return count;
}

}  // namespace picket
