// The structure of a bucket's id, from its highest bit:
//
//   0, serial number (39 bits), hash of the name (24 bits)
//   1, serial number (36 bits), partition depth (3 bits), hash of the name (24 bits)
//
// A cluster uses the second form from its first partitioned bucket on, so its ids always increase.
// Placement ignores the serial number. A key of a bucket that is created again with the same depth
// thus stays in its group, where its versions keep increasing.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "base/types.h"
#include "picket/result.h"

namespace picket {

inline constexpr size_t kBucketNameHashBytes = 3;
inline constexpr uint32_t kMaxPartitionDepth = 7;

// Returns an id whose serial number is `step` above that of `previous`, or nothing if it overflows.
std::optional<BucketId> make_bucket_id(std::string_view name, BucketId previous, uint64_t step = 1,
                                       uint32_t partition_depth = 0);

// Whether `id` has the second form.
bool has_depth_field(BucketId id);
uint64_t get_serial_number(BucketId id);
// Returns 0 for a bucket that is not partitioned.
uint32_t get_partition_depth(BucketId id);
// Whether `id` is one that a bucket called `name` can get.
bool matches_name(BucketId id, std::string_view name);

Status check_partition_depth(uint32_t partition_depth, uint32_t feature_version);

}  // namespace picket
