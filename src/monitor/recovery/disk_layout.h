// S20j: the map is never behind a disk. After a rebuild, a disk may hold the children of groups
// that the monitors' map has not split, or data of a higher feature version.
#pragma once

#include <algorithm>

#include "base/bucket_id.h"
#include "base/test_hooks.h"
#include "map/cluster_map.h"
#include "proto/report.pb.h"

namespace picket {

// Returns the lowest split_count, from that of `map` on, with which the ids on the disk exist. It
// ignores ids that no map can have.
inline uint32_t get_min_split_count(const ClusterMap& map, const proto::BootRequest& request) {
  uint32_t split_count = map.split_count;
  if (map.groups.empty() || request.cluster_id() != map.cluster_id) return split_count;
  const GroupLayout layout = map.get_layout();
  const auto add_group = [&](uint32_t id) {
    const uint32_t count = layout.get_min_split_count(GroupId{id});
    if (count <= kMaxGroupCount - layout.initial_count) split_count = std::max(split_count, count);
  };
  for (const proto::ReplicaPosition& replica : request.replicas()) add_group(replica.group());
  if (request.has_max_base_group() && !PICKET_WEAKENED("boot_ignores_bases"))
    add_group(request.max_base_group());
  return split_count;
}

// Returns a feature version that the cluster has reached. Release 0.5.0 did not store it, so its
// disks show it only by their versions, fragments and partitioned buckets.
inline uint32_t get_min_feature_version(const proto::BootRequest& request) {
  if (PICKET_WEAKENED("rebuild_lowers_feature_version")) return 0;
  const auto is_partitioned = [](uint64_t id) { return has_depth_field(BucketId{id}); };
  const bool has_new_data = !request.versioned_bucket_ids().empty() ||
                            request.has_max_base_group() ||
                            std::ranges::any_of(request.bucket_ids(), is_partitioned);
  return std::max(request.stored_feature_version(), has_new_data ? kVersioningFeatureVersion : 0);
}

}  // namespace picket
