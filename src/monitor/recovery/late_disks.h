// S17: a disk that a forced rebuild omitted may be the only one that shows a bucket, its
// versioning, or the cluster's feature version. The monitors learn those when its node boots.
#pragma once

#include <map>

#include "monitor/cluster_view.h"

namespace picket {

class LateDisks {
 public:
  explicit LateDisks(ClusterView& view) : view_(view) {}

  // Whether the boot must wait until the node has listed its buckets.
  bool awaits_buckets(const proto::BootRequest& request);
  // Call it before the node boots.
  void follow_disk(const proto::BootRequest& request);

 private:
  [[nodiscard]] bool is_late(const proto::BootRequest& request) const;

  ClusterView& view_;
  std::map<NodeId, TimePoint> listing_start_times_;
};

}  // namespace picket
