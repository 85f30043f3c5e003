// The pairs of nodes that are both up, and have not reached each other for kBlockedDelay. A shorter
// silence usually ends, or marks one of them down.
#pragma once

#include <map>
#include <utility>

#include "monitor/cluster_view.h"
#include "proto/admin.pb.h"

namespace picket {

class CutLinks {
 public:
  explicit CutLinks(const ClusterView& view) : view_(view) {}

  // Call about once a second.
  void sample_links();

  [[nodiscard]] bool is_cut(NodeId first, NodeId second) const;
  // Whether cut links keep the primary of `group` from a majority of the members that are up.
  [[nodiscard]] bool isolates_primary(GroupId group) const;
  void add_problem(proto::ClusterStatus& status) const;

 private:
  [[nodiscard]] bool is_failing(NodeId first, NodeId second) const;

  const ClusterView& view_;
  std::map<std::pair<NodeId, NodeId>, TimePoint> start_times_;  // The lower id is first.
};

}  // namespace picket
