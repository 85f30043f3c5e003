#include "monitor/erasure/holder_state.h"

#include "base/test_hooks.h"
#include "monitor/placement/node_lifecycle.h"
#include "monitor/placement/stray_replicas.h"

namespace picket {

const proto::CodingReport* find_current_coding(const ClusterView& view, GroupId group) {
  const CodingObservation* coding = view.get_fragments().find_coding(view.get_map(), group);
  const bool is_current = coding != nullptr && view.is_active(group) &&
                          coding->interval_epoch == view.get_map().get_group(group).interval_epoch;
  return is_current ? &coding->report : nullptr;
}

const proto::CodingReport& get_last_coding(const ClusterView& view, GroupId group) {
  const CodingObservation* coding = view.get_fragments().find_coding(view.get_map(), group);
  return coding != nullptr ? coding->report : proto::CodingReport::default_instance();
}

bool may_have_fragments(const ClusterView& view, GroupId group) {
  if (view.get_map().sets.empty()) return false;
  const proto::CodingReport* report = find_current_coding(view, group);
  return report == nullptr || count_rows(*report) != 0;
}

IndexSet get_complete_indexes(const ClusterView& view, GroupId group) {
  const SetRecord* set = find_set(view.get_map(), group);
  const proto::CodingReport* report = find_current_coding(view, group);
  const bool is_current =
      set != nullptr && report != nullptr &&
      (Epoch{report->set_epoch()} == set->epoch || PICKET_WEAKENED("count_holders_of_old_set"));
  return is_current ? match_holder_boots(view, *set, *report) : IndexSet();
}

IndexSet match_holder_boots(const ClusterView& view, const SetRecord& set,
                            const proto::CodingReport& report) {
  const ClusterMap& map = view.get_map();
  IndexSet indexes;
  if (std::cmp_not_equal(report.holder_boot_ids_size(), set.holders.size())) return indexes;
  for (int index = 0; index < report.holder_boot_ids_size(); ++index) {
    const Member holder = set.holders[index];
    const BootId boot_id{report.holder_boot_ids(index)};
    indexes[index] =
        view.is_available(holder) && boot_id != BootId{} &&
        (boot_id == map.get_node(holder.node).boot_id || PICKET_WEAKENED("count_rebooted_holder"));
  }
  return indexes;
}

bool has_all_fragments(const ClusterView& view, GroupId group) {
  // A group without rows may lack kept fragments.
  return (!may_have_fragments(view, group) &&
          get_last_coding(view, group).missing_fragment_count() == 0) ||
         (get_complete_indexes(view, group).count() ==
              view.get_map().erasure_code.count_fragments() &&
          get_last_coding(view, group).unavailable_count() == 0);
}

bool has_completed_rounds(const ClusterView& view, SetId set) {
  const ClusterMap& map = view.get_map();
  const SetRecord& record = map.get_set(set);
  for (uint32_t index = 0; index < record.holders.size(); ++index) {
    // The holder may know of a damaged fragment before the primary does.
    const RangeObservation* range = view.get_fragments().find_range(map, record.holders[index].node,
                                                                    set, {map.erasure_code, index});
    if (range != nullptr && range->missing_count != 0 && !map.is_retired(record.holders[index]))
      return false;
  }
  return std::ranges::all_of(list_set_groups(map, set), [&](GroupId group) {
    const proto::CodingReport* report = find_current_coding(view, group);
    return report != nullptr && Epoch{report->completed_map_epoch()} >= record.epoch &&
           has_all_fragments(view, group);
  });
}

IndexSet get_kept_indexes(const ClusterView& view, GroupId group,
                          const std::function<bool(Member, bool is_holder)>& is_counted) {
  IndexSet indexes;
  const ClusterMap& map = view.get_map();
  if (map.get_group(group).losses.empty()) return indexes;
  const auto add_source = [&](Member member, uint32_t index, bool is_holder) {
    const HolderObservation* holder = view.get_fragments().find_holder(member.node);
    if (holder != nullptr && holder->kept_bases.contains(group) &&
        !holder->discarded_bases.contains(group) && !map.is_retired(member) &&
        is_counted(member, is_holder)) {
      indexes.set(index);
    }
  };
  const SetRecord& set = *find_set(map, group);
  for (uint32_t index = 0; index < set.holders.size(); ++index) {
    add_source(set.holders[index], index, true);
  }
  for (const FormerHolder& former : set.former_holders) {
    if (former.table.code == map.erasure_code) add_source(former.member, former.table.index, false);
  }
  return indexes;
}

bool has_kept_fragments(const ClusterView& view, SetId set) {
  return std::ranges::any_of(list_set_groups(view.get_map(), set), [&](GroupId group) {
    return get_kept_indexes(view, group, [](Member, bool) { return true; }).any();
  });
}

bool can_spare_full_copies(const ClusterView& view, GroupId group) {
  const ClusterMap& map = view.get_map();
  if (PICKET_WEAKENED("release_stray_without_holders")) return true;
  // A rebuild records a loss, and the monitors then rediscover the sets from the holders' reports.
  if (map.sets.empty()) return map.get_group(group).losses.empty() || have_all_listed_ranges(view);
  return !may_have_fragments(view, group) ||
         (get_complete_indexes(view, group).count() > map.erasure_code.data_count &&
          get_last_coding(view, group).unavailable_count() == 0);
}

bool has_listed_ranges(const ClusterView& view, NodeId node) {
  return view.get_node(node).has_reported && to_number(view.get_node(node).idle_replicas_epoch) >=
                                                 to_number(view.get_map().get_node(node).boot_id);
}

bool have_all_listed_ranges(const ClusterView& view) {
  return std::ranges::all_of(view.get_node_ids(), [&](NodeId id) {
    return !view.get_map().get_node(id).up || has_listed_ranges(view, id) ||
           view.get_silence(id) >= view.get_group_report_lifetime();
  });
}

std::vector<uint32_t> list_absent_nodes(const ClusterView& view) {
  std::vector<uint32_t> nodes;
  for (const NodeId id : view.get_node_ids()) {
    if (view.get_map().get_node(id).up
            ? !has_listed_ranges(view, id) || !view.get_node(id).unsplit_groups.empty() ||
                  has_unasked_stray(view, id)
            : !is_declared_lost(view, id)) {
      nodes.push_back(to_number(id));
    }
  }
  return nodes;
}

bool is_source(const ClusterView& view, SetId set, const FormerHolder& former) {
  const RangeObservation* range =
      view.get_fragments().find_range(view.get_map(), former.member.node, set, former.table);
  return view.is_available(former.member) && (range == nullptr || !range->is_kept);
}

double estimate_range_bytes(const ClusterView& view, SetId set) {
  double bytes = 0;
  for (const GroupId group : list_set_groups(view.get_map(), set)) {
    const proto::CodingReport& report = get_last_coding(view, group);
    bytes += static_cast<double>(report.coded_bytes() + report.pending_bytes());
  }
  return bytes / view.get_map().erasure_code.data_count;
}

std::vector<double> estimate_holder_bytes(const ClusterView& view) {
  const ClusterMap& map = view.get_map();
  std::vector<double> bytes(map.nodes.size());
  if (map.sets.empty() || PICKET_WEAKENED("space_ignores_fragments")) return bytes;
  for (const SetId set : map.get_set_ids()) {
    const double range_bytes = estimate_range_bytes(view, set);
    for (const Member& holder : map.get_set(set).holders) {
      bytes[to_number(holder.node)] += range_bytes;
    }
  }
  return bytes;
}

}  // namespace picket
