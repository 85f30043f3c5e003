// S32: decides when a node may remove the files of its body_dir that its index does not know.
//
// These orphans belong to another data directory, which may return. The map does not name every
// replica and fragment that a retired disk holds, so all groups are checked.
#pragma once

#include "monitor/cluster_view.h"

namespace picket {

// Continues the check for `node`, whose report has just arrived. Returns ORPHANS_UNCHANGED if it
// has no orphans, or if the check needs further reports.
proto::OrphanRelease resolve_orphans(ClusterView& view, NodeId node);

}  // namespace picket
