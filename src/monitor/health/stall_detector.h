// Decides which nodes lose their primary roles at once because their peers' probes are unanswered.
// The evidence is tens of milliseconds old and may be a false alarm, so it marks no node down, and
// a stall must outlast those that have recently ended by themselves. See journal/fast-handover.md.
#pragma once

#include <map>
#include <vector>

#include "monitor/cluster_view.h"

namespace picket {

// Whether neither of the two nodes reports the other as stalled.
bool is_link_responsive(const ClusterView& view, NodeId first, NodeId second);

class StallDetector {
 public:
  explicit StallDetector(ClusterView& view) : view_(view) {}

  // Sets NodeObservation::stall_time and is_handing_over. Returns whether a handover has begun.
  bool update_nodes();
  // Whether a stall is still too short for a handover, so that the next call should come soon.
  [[nodiscard]] bool has_waiting_node() const { return has_waiting_node_; }

 private:
  struct Rack {
    size_t node_count = 0;
    size_t stalled_count = 0;
    Duration noise{};  // The longest recent stall that ended by itself.
    TimePoint noise_time;
    TimePoint next_probe_time;
  };

  [[nodiscard]] bool is_stalled(NodeId node, bool needs_two_racks) const;
  // Also updates `racks_`.
  std::vector<NodeId> find_stalled_nodes();
  [[nodiscard]] Duration compute_min_silence(NodeId node) const;
  void probe_zones(std::span<const NodeId> stalled_nodes);
  void probe_rack(uint32_t rack);

  ClusterView& view_;
  std::map<uint32_t, Rack> racks_;
  bool has_waiting_node_ = false;
};

}  // namespace picket
