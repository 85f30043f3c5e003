// Which zones have failed. The nodes of a failed zone are not marked out, because their replicas
// have no separate place.
#pragma once

#include <map>

#include "monitor/cluster_view.h"

namespace picket {

struct ZoneState {
  size_t node_count = 0;  // Of the nodes that are in and have a weight.
  size_t down_count = 0;

  [[nodiscard]] bool has_failed() const { return 2 * down_count > node_count; }
};

class Zones {
 public:
  explicit Zones(const ClusterMap& map);

  // Whether placement separates by zone: every node with data has one, and there are three or more.
  [[nodiscard]] bool are_in_force() const {
    return !unzoned_node_ && states_.size() >= kReplicaCount;
  }
  // Whether `node` is down with most of its zone.
  [[nodiscard]] bool is_in_failed_zone(NodeId node) const;
  // Whether, in addition, fewer than three zones are left.
  [[nodiscard]] bool withholds_mark_out(NodeId node) const;
  // The number of nodes in the largest zone, or 0 unless zones are in force.
  [[nodiscard]] size_t get_max_node_count() const;
  void add_problems(const MonitorSettings& settings, proto::ClusterStatus& status) const;

 private:
  [[nodiscard]] bool lacks_spare_zone() const;

  const ClusterMap& map_;
  std::map<uint32_t, ZoneState> states_;
  std::optional<uint32_t> unzoned_node_;
};

}  // namespace picket
