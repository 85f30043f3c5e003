// Estimates how full each node would be after others have been marked out.
#pragma once

#include <span>

#include "monitor/cluster_view.h"

namespace picket {

enum class SpaceUsage : uint8_t {
  kLiveBytes,  // With the index, as a fraction of the space that reserves and other files leave.
  kAllBytes,   // With the store's garbage and reserves, and the files of other programs.
};

// Fails, with the cause, if the nodes that would receive the replicas of `leaving` lack the space.
Status check_spare_capacity(const ClusterView& view, std::span<const NodeId> leaving,
                            SpaceUsage usage = SpaceUsage::kLiveBytes);
// Whether `node`, which is out, has the free space for its share of the replicas.
bool has_space_for_share(const ClusterView& view, NodeId node);

}  // namespace picket
