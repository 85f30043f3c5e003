// Proves that an object has a minimum age, without reading any wall clock.
//
// The versions of a group increase with time. So once a listing has shown version V of a group at
// time T, every object of that group with a version up to V is at least as old as T. The history
// keeps such checkpoints. Each spans at most a 16th of its own age, so they also serve a rule whose
// days are lowered.
#pragma once

#include <cstdint>
#include <map>

#include "base/types.h"
#include "proto/lifecycle.pb.h"

namespace picket::gateway {

using GroupVersions = std::map<GroupId, Version>;

void raise_version(GroupVersions& versions, GroupId group, Version version);

// Returns the highest versions that are known to be `age_ms` old at `now_ms`.
GroupVersions find_expired_versions(const proto::ExpiryProgress& progress, uint64_t now_ms,
                                    uint64_t age_ms);

// Records that `versions` were seen before progress.elapsed_ms(), and merges checkpoints. `age_ms`
// is the rule's age, and `min_age_ms` the lowest to which it can be changed.
void add_checkpoint(proto::ExpiryProgress& progress, const GroupVersions& versions, uint64_t age_ms,
                    uint64_t min_age_ms);

}  // namespace picket::gateway
