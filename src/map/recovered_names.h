// S17: the temporary names of the buckets that a rebuild of the monitors has found on the nodes.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/bucket_id.h"
#include "map/cluster_map.h"
#include "picket/result.h"

namespace picket {

inline constexpr std::string_view kRecoveredPrefix = "recovered-";

std::string make_recovered_name(BucketId id, std::string_view prefix = kRecoveredPrefix);

// Oldest first.
std::vector<BucketId> list_recovered_buckets(const ClusterMap& map,
                                             std::string_view prefix = kRecoveredPrefix);

// Returns kUnavailable for a map without groups, which proves no bucket absent: a single monitor on
// a disk from before its first node has such a map, and no node to wait for (S16).
Status check_bucket_list(const ClusterMap& map);

// For a `name` that `map` lacks. Returns kUnavailable if check_bucket_list() does, or if a
// recovered bucket may have had `name`, and otherwise kNoBucket.
Status make_missing_bucket_error(const ClusterMap& map, std::string_view name);

}  // namespace picket
