#include "monitor/status/large_partitions.h"

#include <fmt/format.h>

#include "base/bucket_id.h"

namespace picket {
namespace {

constexpr uint64_t kMaxRatioToMean = 4;
// A group with fewer objects is no burden, however small the others are.
constexpr uint64_t kMinObjectCount = 10'000;

}  // namespace

void add_large_partition_problem(const ClusterView& view, proto::ClusterStatus& status) {
  const ClusterMap& map = view.get_map();
  uint64_t replica_object_count = 0;
  const proto::PartitionSize* largest = &proto::PartitionSize::default_instance();
  for (const NodeId id : view.get_node_ids()) {
    const NodeObservation& node = view.get_node(id);
    // The mean would be too low.
    if (map.get_node(id).up && !node.has_reported) return;
    replica_object_count += node.disk.object_count();
    const proto::PartitionSize& size = node.largest_partition;
    if (view.has_recent_report(id) && size.object_count() > largest->object_count() &&
        map.is_live(GroupId{size.group()}) && map.buckets.contains(BucketId{size.bucket_id()})) {
      largest = &size;
    }
  }
  if (largest->object_count() < kMinObjectCount) return;
  const uint64_t mean_count = replica_object_count / kReplicaCount / map.groups.size();
  if (largest->object_count() < kMaxRatioToMean * mean_count) return;
  const BucketId bucket{largest->bucket_id()};
  status.add_problems(fmt::format(
      "bucket {:?} has {} objects in group {}, and the mean group has {}: too many of its keys are "
      "equal through their first {} '/'. Spread them over more prefixes, or move them to a bucket "
      "with another partition depth",
      map.buckets.at(bucket).name, largest->object_count(), largest->group(), mean_count,
      get_partition_depth(bucket)));
}

}  // namespace picket
