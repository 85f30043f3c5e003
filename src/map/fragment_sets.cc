#include "map/fragment_sets.h"

#include <ranges>

namespace picket {

SetId find_set_id(const ClusterMap& map, GroupId group) {
  return map.get_set_layout().find_set(group);
}

const SetRecord* find_set(const ClusterMap& map, GroupId group) {
  return map.sets.empty() ? nullptr : &map.get_set(find_set_id(map, group));
}

std::vector<GroupId> list_set_groups(const ClusterMap& map, SetId set) {
  return map.get_set_layout().list_groups(set);
}

std::vector<SetId> list_live_sets(const ClusterMap& map, SetId set) {
  return map.get_set_layout().list_live_descendants(set);
}

std::optional<Member> find_holder(const ClusterMap& map, const SetRecord& set,
                                  FragmentTableId table) {
  if (table.code != map.erasure_code || table.index >= set.holders.size()) return std::nullopt;
  return set.holders[table.index];
}

std::vector<Member> list_fragment_sources(const ClusterMap& map, const SetRecord& set,
                                          FragmentTableId table) {
  std::vector<Member> sources;
  if (const std::optional<Member> holder = find_holder(map, set, table)) sources.push_back(*holder);
  for (const FormerHolder& former : set.former_holders | std::views::reverse) {
    if (former.table == table) sources.push_back(former.member);
  }
  return sources;
}

}  // namespace picket
