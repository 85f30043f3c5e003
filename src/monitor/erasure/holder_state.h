// What the leader knows about the fragments of a group or set. It is conservative: a holder counts
// only on a report that names the current interval, set and boot.
#pragma once

#include <bitset>
#include <functional>

#include "map/fragment_sets.h"
#include "monitor/cluster_view.h"

namespace picket {

using IndexSet = std::bitset<kMaxDataFragmentCount + kMaxParityFragmentCount>;

// The report of the current primary of an active group, or null.
const proto::CodingReport* find_current_coding(const ClusterView& view, GroupId group);
// The newest report of any primary, or an empty one. It is good for estimates only.
const proto::CodingReport& get_last_coding(const ClusterView& view, GroupId group);

inline uint64_t count_rows(const proto::CodingReport& report) {
  return report.coded_count() + report.pending_count();
}
// False only if the map has no sets, or a current report shows neither pending nor coded rows.
bool may_have_fragments(const ClusterView& view, GroupId group);

// E7: the indexes whose holders are up and have every fragment of `group`.
IndexSet get_complete_indexes(const ClusterView& view, GroupId group);
// The same by any `report`. That is only an estimate unless it is of the current interval and set.
IndexSet match_holder_boots(const ClusterView& view, const SetRecord& set,
                            const proto::CodingReport& report);
// Whether `group` needs no fragment that is missing or unconfirmed.
bool has_all_fragments(const ClusterView& view, GroupId group);
// E6: whether each group of `set` has completed a round in its current interval and set, and still
// has all of its fragments.
bool has_completed_rounds(const ClusterView& view, SetId set);
// E5: the indexes of the map's code whose holder or former holder has reported kept fragments of
// `group` that are not discarded, and satisfies `is_counted`.
IndexSet get_kept_indexes(const ClusterView& view, GroupId group,
                          const std::function<bool(Member, bool is_holder)>& is_counted);
// Whether any node has such fragments of a group of `set`.
bool has_kept_fragments(const ClusterView& view, SetId set);
// E11: whether the members of `group`, or k + 1 holders, have all of its bodies.
bool can_spare_full_copies(const ClusterView& view, GroupId group);

// Whether the current process of `node` has listed its ranges to this leader.
bool has_listed_ranges(const ClusterView& view, NodeId node);
// Whether that holds for every node that is up, apart from those that have long been silent.
bool have_all_listed_ranges(const ClusterView& view);
// The nodes whose disks may hold what the leader does not know of: those that are down and not
// declared lost, those that have not listed their replicas and ranges yet, and those with a stray
// that its group has yet to ask for missing bodies.
std::vector<uint32_t> list_absent_nodes(const ClusterView& view);
// Whether `former` can supply fragments, and has not been released.
bool is_source(const ClusterView& view, SetId set, const FormerHolder& former);

// The bytes of the fragments of one index of `set`.
double estimate_range_bytes(const ClusterView& view, SetId set);
// For each node, the bytes of the fragments that it holds once it is complete. Without former
// holders' fragments.
std::vector<double> estimate_holder_bytes(const ClusterView& view);

}  // namespace picket
