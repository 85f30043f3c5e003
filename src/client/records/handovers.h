// Tells a client that a node is probably silent, well before the map marks it down.
//
// The monitors move the primaries of a node about 100 ms after it fails, and mark it down after
// most of a second. In a large cluster, a client asks each node too rarely to notice by itself.
#pragma once

#include <vector>

#include "map/cluster_map.h"

namespace picket {

// Returns the nodes that seem to have lost their primaries since the map of `previous_epoch`: each
// is a backup in many of the new intervals, and the primary of no group. It is only a hint.
std::vector<NodeId> find_replaced_primaries(const ClusterMap& map, const MapChange& change,
                                            Epoch previous_epoch);

}  // namespace picket
