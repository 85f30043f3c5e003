// The encoding of cluster map deltas and snapshots (proto::MapDelta).
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "map/cluster_map.h"
#include "picket/result.h"

namespace picket {

// Encodes the records of `map` that `change` names, which must be sorted and must include all that
// changed after `base_epoch`. It skips the groups that have split. In the sorted
// `primary_only_groups`, a subset of `change.groups`, no epoch after `base_epoch` may have changed
// more than the primary and interval_epoch. They take 2 bytes each, and require format version 3.
std::string encode_map_delta(const ClusterMap& map, Epoch base_epoch, const MapChange& change,
                             std::span<const GroupId> primary_only_groups = {});
std::string encode_map_snapshot(const ClusterMap& map);

struct AppliedMapDelta {
  bool is_snapshot = false;
  MapChange change;  // Sorted.
  // Those of `change.groups` that are not known to be primary-only in the above sense. Sorted.
  std::vector<GroupId> rewritten_groups;
};

// Advances `map`, or fails and leaves it unchanged: with kConditionFailed if the delta is not newer
// or needs a newer base, and with kCorruption if it is malformed, belongs to another cluster or
// would break an invariant of cluster_map.h.
Result<AppliedMapDelta> apply_map_delta(std::string_view bytes, ClusterMap& map);

}  // namespace picket
