// Finds the keys that another store cannot hold.
//
// Stores that map keys to paths write "/a", "./a" and "b/../a" as "a", or hide "a/b" while "a"
// exists, without an error. So the check of a new destination writes temporary objects with each
// such pattern, and lists them.
#pragma once

#include "gateway/replication/remote_bucket.h"

namespace picket::gateway {

// Each bit stands for a pattern that the store cannot hold. The monitors store the value.
using KeyLimits = uint32_t;
// The store cannot hold both "a" and "a/b".
inline constexpr KeyLimits kNestedKeyLimit = 1;
// This bit is no limit: the store has been seen to hold a key such as "a/" with a body.
inline constexpr KeyLimits kDirectoryBodySupport = 1U << 16;
// Nor is this: the check has probed the names that SeaweedFS hides. That of release 0.5.0 has not.
inline constexpr KeyLimits kHiddenNameProbe = 1U << 17;

// Throws StatusError.
Task<KeyLimits> probe_key_limits(Runtime& runtime, RemoteBucket& remote);
// Whether the store refuses `key`, or would store it as another key.
bool is_key_renamed(const std::string& key, KeyLimits limits);
// Whether `limits` do not show if the store holds `key`.
bool is_key_unprobed(const std::string& key, KeyLimits limits);

}  // namespace picket::gateway
