// Queries on the lists of members of a group.
#pragma once

#include <algorithm>

#include "map/cluster_map.h"

namespace picket {

// In any incarnation.
template <class List>
bool contains_node(const List& list, NodeId node) {
  return std::ranges::find(list, node, &Member::node) != list.end();
}

template <class List>
bool contains_member(const List& list, Member member) {
  return std::ranges::find(list, member) != list.end();
}

// Whether the map says that the member's process can be reached.
inline bool is_member_up(const ClusterMap& map, Member member) {
  return !map.is_retired(member) && map.get_node(member.node).up;
}

}  // namespace picket
