// The encoding of cluster map deltas and snapshots (proto::MapDelta).
#pragma once

#include <string>
#include <string_view>

#include "map/cluster_map.h"
#include "picket/result.h"

namespace picket {

// Encodes the records of `map` that `change` names, which must be sorted and must include all that
// changed after `base_epoch`. It skips the groups that have split.
std::string encode_map_delta(const ClusterMap& map, Epoch base_epoch, const MapChange& change);
std::string encode_map_snapshot(const ClusterMap& map);

struct AppliedMapDelta {
  bool is_snapshot = false;
  MapChange change;  // Sorted.
};

// Advances `map`, or fails and leaves it unchanged: with kConditionFailed if the delta is not newer
// or needs a newer base, and with kCorruption if it is malformed, belongs to another cluster or
// would break an invariant of cluster_map.h.
Result<AppliedMapDelta> apply_map_delta(std::string_view bytes, ClusterMap& map);

}  // namespace picket
