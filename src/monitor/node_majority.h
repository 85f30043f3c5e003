#pragma once

#include <functional>
#include <span>

#include "monitor/cluster_view.h"

namespace picket {

// Whether some map before `epoch` has a majority of nodes that know no later one. `get_node_epoch`
// returns a lower bound for the epoch that a node knows, and `get_join_epoch` the first map that
// counts it.
bool can_majority_lack(const ClusterView& view, Epoch epoch,
                       const std::function<Epoch(NodeId)>& get_node_epoch,
                       const std::function<Epoch(NodeId)>& get_join_epoch);

// Whether some map before `epoch` has at least one of `nodes`, and none of those that it has knows
// a later map.
bool can_all_lack(std::span<const NodeId> nodes, Epoch epoch,
                  const std::function<Epoch(NodeId)>& get_node_epoch,
                  const std::function<Epoch(NodeId)>& get_join_epoch);

}  // namespace picket
