// Moves groups to their target nodes (S13): learner, joint interval, final interval.
//
// Two sets of members never commit independently, because every change passes through an interval
// that needs a majority of both, and the final one is published only on the joint interval's own
// report that its activation entry committed. Until then `members` alone holds every commit, so an
// abort is always safe.
#pragma once

#include <map>
#include <set>
#include <unordered_map>

#include "monitor/cluster_view.h"
#include "monitor/placement/planner.h"
#include "monitor/placement/primary_policy.h"

namespace picket {

class MembershipPolicy {
 public:
  static constexpr Duration kMoveInterval = std::chrono::milliseconds(100);

  MembershipPolicy(ClusterView& view, Planner& planner, PrimaryPolicy& primaries)
      : view_(view), planner_(planner), primaries_(primaries) {}

  // Takes the next step of a move that is under way, or aborts it.
  void update_group(GroupId group);
  // Adds learners within max_moves_per_node, to the groups with the fewest copies first. Call every
  // kMoveInterval.
  void start_moves();

 private:
  struct MoveCounts {
    uint32_t incoming = 0;
    uint32_t outgoing = 0;  // Of groups that the node is primary for.
  };

  void update_joint_interval(GroupId group);
  void drop_obsolete_learners(GroupId group);
  void promote_learners(GroupId group);
  [[nodiscard]] std::optional<Member> choose_leaving_member(GroupId group, Member learner) const;
  void clear_former_members(GroupId group);
  // Whether `receiver`, as the group's learner number `learner_index`, replaces a lost member.
  [[nodiscard]] bool is_repair(GroupId group, NodeId receiver, size_t learner_index) const;
  // Counts the running moves in repair_counts_ or stalled_counts_.
  void count_running_moves();
  void count_repair(GroupId group, NodeId receiver, size_t learner_index);
  [[nodiscard]] bool has_free_slot(GroupId group, NodeId receiver, size_t learner_index) const;
  // Returns the target nodes that could become learners now.
  [[nodiscard]] boost::container::static_vector<Member, kReplicaCount> find_new_learners(
      GroupId group) const;

  ClusterView& view_;
  Planner& planner_;
  PrimaryPolicy& primaries_;
  // Since when each learner that cannot receive its replica has been in that state.
  std::map<std::pair<GroupId, NodeId>, TimePoint> stall_start_times_;
  // These are valid within start_moves().
  std::unordered_map<NodeId, MoveCounts> repair_counts_;
  std::unordered_map<NodeId, MoveCounts> stalled_counts_;
  std::set<std::pair<NodeId, NodeId>> stalled_pairs_;  // The primary and the receiver.
};

}  // namespace picket
