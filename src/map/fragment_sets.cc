#include "map/fragment_sets.h"

#include <ranges>

namespace picket {

SetId find_set_id(const ClusterMap& map, GroupId group) {
  return SetId{to_number(map.get_set_layout().find_group(map.get_layout().get_range(group).first))};
}

const SetRecord* find_set(const ClusterMap& map, GroupId group) {
  return map.sets.empty() ? nullptr : &map.get_set(find_set_id(map, group));
}

std::vector<GroupId> list_set_groups(const ClusterMap& map, SetId set) {
  const GroupLayout layout = map.get_layout();
  const uint32_t width = get_set_width(layout);
  std::vector<GroupId> groups;
  for (uint32_t id = to_number(set) * width; id < (to_number(set) + 1) * width; ++id) {
    for (const GroupId group : layout.list_live_descendants(GroupId{id})) groups.push_back(group);
  }
  return groups;
}

std::vector<SetId> list_live_sets(const ClusterMap& map, SetId set) {
  std::vector<SetId> sets;
  for (const GroupId id : map.get_set_layout().list_live_descendants(GroupId{to_number(set)})) {
    sets.push_back(SetId{to_number(id)});
  }
  return sets;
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
