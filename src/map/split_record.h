// The change of the map that splits a group.
#pragma once

#include "base/test_hooks.h"
#include "map/cluster_map.h"

namespace picket {

// S20b: both children of the lowest live id get its whole record, and a new interval in `epoch`.
inline void split_next_record(ClusterMap& map, Epoch epoch) {
  const SetId next_set = map.get_set_layout().find_set(GroupId{map.split_count});
  GroupRecord& first_child = map.groups[map.get_layout().get_index(GroupId{map.split_count})];
  first_child.interval_epoch = epoch;
  GroupRecord second_child = first_child;
  if (PICKET_WEAKENED("split_forgets_losses")) second_child.losses.clear();
  map.groups.push_back(std::move(second_child));
  ++map.split_count;
  if (!map.sets.empty() && !map.is_live(next_set)) {
    map.sets.push_back(SetRecord(map.get_set(next_set)));
  }
}

}  // namespace picket
