#include "base/bucket_id.h"

#include <fmt/format.h>

#include <bit>

#include "base/checksum.h"

namespace picket {
namespace {

constexpr unsigned kNameHashBits = 8 * kBucketNameHashBytes;
constexpr unsigned kDepthBits = std::bit_width(kMaxPartitionDepth);
constexpr uint64_t kDepthFieldFlag = uint64_t{1} << 63;
constexpr uint32_t kPartitionFeatureVersion = 5;

uint64_t hash_name(std::string_view name) { return compute_checksum(name) >> (64 - kNameHashBits); }

unsigned get_serial_shift(bool has_depth) { return kNameHashBits + (has_depth ? kDepthBits : 0); }

}  // namespace

std::optional<BucketId> make_bucket_id(std::string_view name, BucketId previous, uint64_t step,
                                       uint32_t partition_depth) {
  const bool has_depth = partition_depth != 0 || has_depth_field(previous);
  const unsigned shift = get_serial_shift(has_depth);
  const uint64_t serial = get_serial_number(previous) + step;
  if (serial >= kDepthFieldFlag >> shift) return std::nullopt;
  return BucketId{(has_depth ? kDepthFieldFlag : 0) | (serial << shift) |
                  (uint64_t{partition_depth} << kNameHashBits) | hash_name(name)};
}

bool has_depth_field(BucketId id) { return (to_number(id) & kDepthFieldFlag) != 0; }

uint64_t get_serial_number(BucketId id) {
  return (to_number(id) & ~kDepthFieldFlag) >> get_serial_shift(has_depth_field(id));
}

uint32_t get_partition_depth(BucketId id) {
  return has_depth_field(id) ? (to_number(id) >> kNameHashBits) & kMaxPartitionDepth : 0;
}

bool matches_name(BucketId id, std::string_view name) {
  return to_number(id) % (uint64_t{1} << kNameHashBits) == hash_name(name);
}

Status check_partition_depth(uint32_t partition_depth, uint32_t feature_version) {
  if (partition_depth > kMaxPartitionDepth) {
    return {StatusCode::kInvalidArgument,
            fmt::format("the partition depth is {}, and must be at most {}", partition_depth,
                        kMaxPartitionDepth)};
  }
  if (partition_depth == 0 || feature_version >= kPartitionFeatureVersion) return {};
  return {StatusCode::kInvalidArgument,
          fmt::format("a partitioned bucket needs feature version {}, and the cluster has {}: "
                      "finish the upgrade of its servers first",
                      kPartitionFeatureVersion, feature_version)};
}

}  // namespace picket
