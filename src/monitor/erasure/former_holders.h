// E6: the fragments that nodes still have although they are not their holders.
//
// A node erases such a range only when the leader releases it. Until then the map names the node as
// a former holder, so that primaries and readers can ask it for fragments.
#pragma once

#include "monitor/cluster_view.h"
#include "proto/monitor.pb.h"

namespace picket {

// Stores `holders`, which may be empty, in a new epoch of `set`. The replaced ones become former
// holders.
void change_holders(ClusterView& view, SetId set, const std::vector<NodeId>& holders);
// Creates the sets if there are none. The holders of another code become former holders.
void change_erasure_code(ClusterView& view, ErasureCode code);

// Returns the ranges that `node` has reported and may erase, and makes it a former holder of the
// others. Rebuilt monitors rediscover the sets in this way.
proto::FragmentRelease resolve_stray_ranges(ClusterView& view, NodeId node);
// Removes the former holders of `set` that have nothing left, or are down and no longer needed.
void clear_former_holders(ClusterView& view, SetId set);

// For each node, the ranges that it must keep as a holder or a former holder.
std::vector<uint32_t> count_held_ranges(const ClusterView& view);
// Call before `node` leaves the map. Requires that it is the holder of no set.
void forget_former_holder(ClusterView& view, NodeId node);

// E5: the groups of which `node` keeps fragments that no list names.
size_t count_kept_fragment_groups(const ClusterView& view, NodeId node);
// Lets the holders erase those fragments. Returns the number of pairs of a node and a group.
// `discarded_versions` has the end of each group's newest copy that is discarded with them. A range
// with a later base stays, because an absent copy may name its fragments. So does each range of the
// other groups, if the cluster `has_absent_node`.
size_t discard_kept_fragments(ClusterView& view, const proto::GroupSelector& selector,
                              const std::map<GroupId, Version>& discarded_versions,
                              bool has_absent_node);
// The ranges that are kept, and not discarded.
size_t count_kept_fragment_ranges(const ClusterView& view, const proto::GroupSelector& selector);

}  // namespace picket
