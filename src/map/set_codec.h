// The part of a map delta that holds the erasure code and the sets. It is absent without sets.
#pragma once

#include <span>
#include <vector>

#include "map/cluster_map.h"

namespace picket {

namespace proto {
class MapDelta;
class SetRecord;
}  // namespace proto

void encode_set_record(SetId id, const SetRecord& record, proto::SetRecord& output);
// Skips the ids of `sets`, which must be sorted, that have split.
void encode_sets(const ClusterMap& map, std::span<const SetId> sets, proto::MapDelta& delta);
// Requires that the header of `delta` is valid for `map`, to which it has not been applied.
bool has_valid_sets(const proto::MapDelta& delta, const ClusterMap& map);
// Requires has_valid_sets(), and that `map` has the delta's groups. Returns the changed sets.
std::vector<SetId> apply_sets(const proto::MapDelta& delta, ClusterMap& map);

}  // namespace picket
