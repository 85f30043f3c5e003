// Finds the nodes that a large failure has given more work than their hosts can do.
//
// The clients' windows keep such a node's queue short, so its own delays look usual, and the
// backlog is in the clients. A read could go around it, but only with both other members. So the
// evidence is how many requests the clients hold back. See journal/zone-loss-on-600-hosts.md.
#pragma once

#include <map>
#include <vector>

#include "monitor/cluster_view.h"

namespace picket {

class SaturationDetector {
 public:
  explicit SaturationDetector(const ClusterView& view) : view_(view) {}

  // Call several times in each report interval, with the nodes that have a recent report.
  std::vector<NodeId> find_saturated_nodes(const std::vector<NodeId>& nodes);

 private:
  const ClusterView& view_;
  std::map<NodeId, TimePoint> start_times_;  // Since when each node has been throttled.
};

}  // namespace picket
