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

// For a `name` that `map` lacks. Returns kUnavailable if a recovered bucket may have had `name`,
// and otherwise kNoBucket.
Status make_missing_bucket_error(const ClusterMap& map, std::string_view name);

}  // namespace picket
