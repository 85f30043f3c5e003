// A map of one group whose members are nodes 0, 1 and 2, with node 3 spare.
#pragma once

#include "map/cluster_map.h"

namespace picket {

inline Member make_member(uint32_t node) { return {NodeId{node}, 1}; }

inline ClusterMap make_three_node_map() {
  ClusterMap map;
  map.epoch = Epoch{10};
  map.nodes.assign(4, {.incarnation = 1, .boot_id = BootId{1}, .up = true, .in = true});
  map.groups.push_back(
      {.interval_epoch = Epoch{5}, .members = {make_member(0), make_member(1), make_member(2)}});
  return map;
}

}  // namespace picket
