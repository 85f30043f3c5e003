// The nodes' conditions and problems in the status.
#pragma once

#include "monitor/cluster_view.h"

namespace picket {

// Whether no member of `group` has reported to this leader for two report timeouts.
bool has_only_silent_members(const ClusterView& view, GroupId group);
// Completes `status.nodes`, which has what the map says, from the nodes' reports.
void add_nodes(const ClusterView& view, proto::ClusterStatus& status);

}  // namespace picket
