// Chooses each group's primary. Any member is a safe choice, because a new primary first takes the
// best log of a quorum (S7); the policy only keeps failovers few and handovers cheap.
#pragma once

#include <optional>
#include <set>

#include "monitor/cluster_view.h"

namespace picket {

class PrimaryPolicy {
 public:
  explicit PrimaryPolicy(ClusterView& view) : view_(view), return_time_(view.get_time()) {}

  // Replaces a primary that has failed, has stalled, is cut off, is slow or is stopping.
  void update_group(GroupId group);
  // Moves some primary roles to their preferred nodes, at most once a second.
  void return_primaries();
  // Gives the role to the best other member that has caught up. Returns false if there is none.
  bool hand_over(GroupId group);

 private:
  // From the best to the worst node for a primary role.
  enum class Fitness : uint8_t { kFit, kAvoided, kImpaired, kHung, kStopping };

  [[nodiscard]] Fitness get_fitness(NodeId node) const;
  [[nodiscard]] bool reaches_quorum(const GroupRecord& record, NodeId node) const;
  [[nodiscard]] bool is_responsive(NodeId node) const;
  // Whether `member` would have a quorum at once. A running primary yields to no other.
  [[nodiscard]] bool can_lead(const GroupRecord& record, Member member) const;
  [[nodiscard]] bool has_room(NodeId node) const;
  [[nodiscard]] bool can_return(GroupId group, NodeId preferred) const;
  template <class Predicate>
  [[nodiscard]] std::optional<NodeId> find_successor(GroupId group,
                                                     const Predicate& is_allowed) const;
  void set_primary(GroupId group, NodeId node);
  void replace_failed_primary(GroupId group, bool is_retired);
  void replace_running_primary(GroupId group);

  ClusterView& view_;
  TimePoint return_time_;               // When the displaced groups were last examined.
  std::set<GroupId> displaced_groups_;  // Their primary may not be the preferred one.
};

}  // namespace picket
