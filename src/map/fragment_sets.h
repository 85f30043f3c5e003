// Queries on the sets of the map, which name the holders of fragments.
#pragma once

#include <optional>
#include <vector>

#include "map/cluster_map.h"

namespace picket {

// Returns the live set that contains the start of the range of `group`, which for a live group is
// all of it. Requires that the groups exist.
SetId find_set_id(const ClusterMap& map, GroupId group);
// Returns null while the map has no sets.
const SetRecord* find_set(const ClusterMap& map, GroupId group);

// The live groups of a live set, in the order of their ranges.
std::vector<GroupId> list_set_groups(const ClusterMap& map, SetId set);
// The live sets in the range of `set`, which may have split. Empty if it does not exist yet.
std::vector<SetId> list_live_sets(const ClusterMap& map, SetId set);

// Returns the holder of `table`. There is none for a code other than the map's, and in a set that
// has not been placed.
std::optional<Member> find_holder(const ClusterMap& map, const SetRecord& set,
                                  FragmentTableId table);
// The members that may have fragments of `table`: its holder, then former holders, newest first.
std::vector<Member> list_fragment_sources(const ClusterMap& map, const SetRecord& set,
                                          FragmentTableId table);

}  // namespace picket
