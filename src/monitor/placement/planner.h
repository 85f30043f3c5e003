// Keeps each group's target nodes and preferred primary current, and creates the groups. Placement
// runs on a background thread, from the members that the groups have or are about to have, so a new
// leader continues its predecessor's moves without a stored plan.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "map/drain_trial.h"
#include "map/placement.h"
#include "monitor/cluster_view.h"
#include "monitor/placement/placement_units.h"
#include "monitor/placement/spare_capacity.h"

namespace picket {

// Returns the input of a placement, indexed by NodeId.
std::vector<PlacementNode> list_placement_nodes(const ClusterView& view);

class Planner {
 public:
  explicit Planner(ClusterView& view) : view_(view) {}

  // Adopts a finished placement, and starts the next if one was requested.
  void update_plan();

  // Gives the children of `parent`, which has just split, its target.
  void follow_split(GroupId parent);

  // False while the targets are about to change. No move should start then.
  [[nodiscard]] bool is_plan_current() const {
    return !job_ && !view_.get_placement_request().is_pending;
  }
  // Whether `group` has its target nodes and nothing else, in a plan that knows the capacity.
  [[nodiscard]] bool is_placed(GroupId group) const;
  [[nodiscard]] bool has_targets() const { return !targets_.empty(); }
  [[nodiscard]] const GroupPlacement& get_target(GroupId group) const {
    return targets_[view_.get_map().get_layout().get_index(group)];
  }
  [[nodiscard]] bool is_target(GroupId group, NodeId node) const {
    return has_targets() && std::ranges::count(get_target(group).nodes, node) != 0;
  }
  // A move does not fit on its receiver, so the next plan should choose another.
  void note_lack_of_space() { lacks_space_ = true; }
  // Drops the groups that have all of their targets as members, and returns the rest.
  const std::vector<GroupId>& get_misplaced_groups();
  // A node with a kept copy of a group cannot hold a replica of it (S17). This replaces such a
  // target with a node in a failure domain that the other two targets are not in, if there is one.
  // It does the same for a stray that the group would wait for (E11), and for a stalled receiver.
  void substitute_targets(std::span<const GroupId> groups);
  // A move from `primary` to `receiver` makes no progress, so its groups should use other nodes.
  void note_stalled_move(NodeId primary, NodeId receiver);

  // Gives `input` the nodes and groups that a plan would start from now.
  void add_replicas(const ReceiveSpace& space, DrainInput& input) const;

 private:
  struct Job {
    std::vector<PlacementNode> nodes;
    PlacementUnits units;
    std::vector<GroupPlacement> groups;  // For each unit.
    std::vector<GroupId> source_groups;  // For each unit, the live group that stands for it.
    std::vector<ReusableReplica> reusable_replicas;
    bool changes_capacity = false;
    int64_t max_spread_move_count = 0;
    int64_t spread_move_count = 0;
    bool is_done = false;
  };

  // It takes a pass over all replicas, so the groups of one call of substitute_targets() share it.
  struct SubstituteInput {
    ReceiveSpace space;
    std::vector<uint32_t> domains;       // By node.
    std::vector<uint32_t> added_counts;  // By node, the groups for which it is a new substitute.
  };

  [[nodiscard]] bool has_target_members(GroupId group) const;
  [[nodiscard]] GroupId choose_source_group(GroupId unit) const;
  [[nodiscard]] GroupPlacement get_expected_placement(GroupId group) const;
  [[nodiscard]] bool must_pass_over(GroupId group, NodeId node) const;
  [[nodiscard]] bool has_obsolete_substitution() const;
  [[nodiscard]] std::optional<NodeId> find_substitute(GroupId group, NodeId replaced_node,
                                                      const SubstituteInput& input) const;
  [[nodiscard]] bool is_spread_due();
  [[nodiscard]] bool has_input_changed();
  void add_groups(Job& job) const;
  void limit_replica_counts(Job& job, ReceiveSpace space) const;
  void start_job(bool spreads_peers);
  void adopt_job(Job& job);

  ClusterView& view_;
  std::shared_ptr<Job> job_;
  std::vector<GroupPlacement> targets_;  // Indexed like ClusterMap::groups.
  std::vector<GroupId> misplaced_groups_;
  std::vector<NodeId> excluded_nodes_;  // Those that could receive nothing in the last job.
  // The nodes whose targets are limited by their space.
  std::vector<NodeId> limited_nodes_;
  // The targets of the last job that substitute_targets() has replaced.
  std::vector<std::pair<GroupId, NodeId>> substitutions_;
  // By primary and receiver, until when that receiver is passed over.
  std::map<std::pair<NodeId, NodeId>, TimePoint> stall_end_times_;
  bool lacks_space_ = false;
  TimePoint space_check_time_;
  bool is_spread_ = false;  // The last job tried to spread peers, and found no move.
  TimePoint busy_time_ = view_.get_time();  // The start of the current spread_interval.
};

}  // namespace picket
