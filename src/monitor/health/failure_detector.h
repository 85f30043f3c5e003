// Decides which nodes are up, from their peers' accusations and from whether the leader hears them.
// The leader's own opinion never suffices for a node that has peers, so a leader that is cut off
// marks nobody down. A wrong decision costs availability, never safety.
// See journal/failure-detection.md.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "monitor/cluster_view.h"

namespace picket {

// Whether `first` and `second` can be expected to exchange messages.
bool has_working_link(const ClusterView& view, NodeId first, NodeId second);

class FailureDetector {
 public:
  explicit FailureDetector(ClusterView& view);

  // Marks nodes down and up. Returns whether a crashed node has primary roles to hand over at once.
  bool update_nodes();

 private:
  // Returns why `node` should be down, or nothing.
  [[nodiscard]] std::optional<std::string> find_failure(NodeId node) const;
  [[nodiscard]] std::optional<std::string> find_silent_failure(NodeId node) const;
  [[nodiscard]] bool has_lost_reception(NodeId node) const;
  [[nodiscard]] bool can_wait_for_batch(NodeId node) const;
  // Whether a down node that only its peers hear should be up. Call for each node in each update.
  bool check_unheard_node(NodeId node);
  bool is_suspected_by_every_peer(NodeId node);
  [[nodiscard]] bool is_confirmed_by_a_peer(NodeId node) const;
  [[nodiscard]] bool is_held_down(NodeId node) const;
  [[nodiscard]] bool is_needed_for_quorum(NodeId node) const;

  ClusterView& view_;
  TimePoint start_time_;
  // By node: when its reports last showed no failure to receive.
  std::vector<TimePoint> reception_times_;
  // By node: when it was last up without a refusal, heard by the leader, or not heard by a peer.
  std::vector<TimePoint> unconfirmed_times_;
  // By node: until when it counts as suspected by every peer, without another search.
  std::vector<TimePoint> suspicion_end_times_;
  TimePoint minority_time_;  // When the leader last heard no more than half of the nodes.
};

}  // namespace picket
