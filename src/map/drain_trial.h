// A trial run of the placements that would carry out a drain. It is a pure function of its input.
#pragma once

#include <vector>

#include "map/fragment_placement.h"
#include "picket/result.h"

namespace picket {

// The cluster before the drain. The lists of nodes are indexed by NodeId.
struct DrainInput {
  std::vector<NodeId> leaving_nodes;
  std::vector<PlacementNode> nodes;
  std::vector<GroupPlacement> groups;
  std::vector<ReusableReplica> reusable_replicas;
  double replica_bytes = 0;  // Of one of `groups`, on the device that also has the fragments.
  ErasureCode code;
  std::vector<FragmentNode> fragment_nodes;
  std::vector<SetPlacement> sets;
};

// Fails, with the cause, if replicas or fragments would stay on the leaving nodes, or if those
// would take the space that the nodes that are already out need.
Status run_drain_trial(const DrainInput& input);

}  // namespace picket
