// Finds the replicas that a placement can use again in place of copying their groups.
#pragma once

#include <span>
#include <vector>

#include "map/placement.h"
#include "monitor/cluster_view.h"

namespace picket {

// Returns the members that a move is replacing, the former members and the strays, on nodes that
// are in and not in `placements`. S17: a kept copy is never among them. Both spans have
// one entry for each placement unit, and ReusableReplica::group is an index into them.
std::vector<ReusableReplica> list_reusable_replicas(const ClusterView& view,
                                                    std::span<const GroupId> source_groups,
                                                    std::span<const GroupPlacement> placements);

// Whether a node that has just returned from its mark-out, or with another disk, is about to
// report its replicas and its space.
bool awaits_replica_list(const ClusterView& view);

}  // namespace picket
