#include "monitor/placement/planner.h"

#include <fmt/format.h>

#include "monitor/erasure/holder_state.h"
#include "monitor/placement/reusable_replicas.h"
#include "monitor/placement/stray_replicas.h"

namespace picket {
namespace {

constexpr Duration kSpaceCheckInterval = std::chrono::seconds(2);
// The evidence of a stall ends with its move, so the receiver is tried again after this time.
constexpr Duration kStallRetryDelay = std::chrono::minutes(5);
constexpr uint32_t kSpreadFeatureVersion = 5;
// One plan moves about one replica in this many only to spread peers.
constexpr size_t kSpreadMoveDivisor = 500;

bool holds_replica(const ClusterMap& map, GroupId group, NodeId id) {
  const GroupRecord& record = map.get_group(group);
  const Member member{id, map.get_node(id).incarnation};
  return contains_member(record.members, member) || contains_member(record.next_members, member) ||
         contains_member(record.learners, member);
}

}  // namespace

std::vector<PlacementNode> list_placement_nodes(const ClusterView& view) {
  const ClusterMap& map = view.get_map();
  std::vector<PlacementNode> nodes(map.nodes.size());
  for (const NodeId id : view.get_node_ids()) {
    const NodeRecord& record = map.get_node(id);
    const proto::NodeDetails& details = view.get_draft().get_details(id);
    nodes[to_number(id)] = {
        .weight = record.in ? record.weight : 0,
        .rack = record.rack,
        .host = details.host(),
        .can_receive = map.groups.empty() ? record.up : view.can_receive_replicas(id),
        .primary_affinity = details.has_primary_affinity() ? details.primary_affinity() : 1,
        .zone = record.zone};
  }
  return nodes;
}

void Planner::update_plan() {
  if (job_ && job_->is_done) adopt_job(*std::exchange(job_, nullptr));
  // A node that fails and returns between two plans needs no new one.
  const auto can_receive = [this](NodeId id) { return view_.can_receive_replicas(id); };
  if (!job_ && std::ranges::any_of(excluded_nodes_, can_receive)) view_.request_placement(false);
  if (is_plan_current() && has_input_changed()) view_.request_placement(false);
  // initial_node_count may change without a request.
  if (!job_ && (view_.get_placement_request().is_pending || view_.get_map().groups.empty()) &&
      !awaits_replica_list(view_)) {
    start_job(false);
  }
  if (is_spread_due()) start_job(true);
}

void Planner::follow_split(GroupId parent) {
  if (!has_targets()) return;
  targets_.push_back(GroupPlacement(get_target(parent)));
  const auto [first_child, second_child] = view_.get_map().get_layout().get_children(parent);
  const auto misplaced = std::ranges::find(misplaced_groups_, parent);
  if (misplaced == misplaced_groups_.end()) return;
  *misplaced = second_child;
  misplaced_groups_.insert(misplaced, first_child);
}

bool Planner::has_input_changed() {
  if (view_.get_time() < space_check_time_) return false;
  space_check_time_ = view_.get_time() + kSpaceCheckInterval;
  std::erase_if(stall_end_times_,
                [this](const auto& entry) { return entry.second <= view_.get_time(); });
  if (std::exchange(lacks_space_, false) || has_obsolete_substitution()) return true;
  // A group whose move cannot start must not defer the check, because it may wait for the space.
  const auto is_moving = [&](GroupId group) {
    return !view_.get_map().get_group(group).learners.empty();
  };
  if (limited_nodes_.empty() || std::ranges::any_of(misplaced_groups_, is_moving)) return false;
  const ReceiveSpace space(view_);
  return std::ranges::any_of(limited_nodes_,
                             [&](NodeId id) { return space.count_free_replicas(id) > 0; });
}

void Planner::add_groups(Job& job) const {
  job.units = PlacementUnits(view_.get_map().get_layout());
  for (uint32_t unit = 0; unit < job.units.get_count(); ++unit) {
    job.source_groups.push_back(choose_source_group(job.units.get_group(unit)));
    job.groups.push_back(get_expected_placement(job.source_groups.back()));
  }
  job.reusable_replicas = list_reusable_replicas(view_, job.source_groups, job.groups);
}

void Planner::add_replicas(const ReceiveSpace& space, DrainInput& input) const {
  Job job{.nodes = list_placement_nodes(view_)};
  add_groups(job);
  limit_replica_counts(job, space);
  input.nodes = std::move(job.nodes);
  input.groups = std::move(job.groups);
  input.reusable_replicas = std::move(job.reusable_replicas);
}

// A node keeps what it holds, however full it is.
void Planner::limit_replica_counts(Job& job, ReceiveSpace space) const {
  const ClusterMap& map = view_.get_map();
  std::vector<int64_t> counts(job.nodes.size());
  const auto reserve_unit = [&](uint32_t unit, NodeId id) {
    return std::ranges::all_of(map.get_layout().list_live_descendants(job.units.get_group(unit)),
                               [&](GroupId group) { return space.reserve_replica(group, id); });
  };
  for (uint32_t unit = 0; unit < job.groups.size(); ++unit) {
    for (const NodeId id : job.groups[unit].nodes) {
      if (id != kNoNode &&
          (holds_replica(map, job.source_groups[unit], id) || reserve_unit(unit, id))) {
        ++counts[to_number(id)];
      }
    }
  }
  std::erase_if(job.reusable_replicas, [&](const ReusableReplica& replica) {
    const bool fits = replica.is_member || reserve_unit(to_number(replica.group), replica.node);
    if (fits) ++counts[to_number(replica.node)];
    return !fits;
  });
  for (const NodeId id : view_.get_node_ids()) {
    job.nodes[to_number(id)].max_replica_count =
        std::min(counts[to_number(id)] + space.count_free_replicas(id), kUnlimitedCount);
  }
}

bool Planner::is_spread_due() {
  const ClusterMap& map = view_.get_map();
  const Duration interval = view_.get_settings().spread_interval;
  if (is_spread_ || interval == Duration()) return false;
  const auto is_degraded = [&](NodeId id) {
    return map.get_node(id).in && (!view_.can_receive_replicas(id) || view_.is_in_maintenance(id) ||
                                   view_.get_node(id).missing_body_count != 0);
  };
  if (!is_plan_current() || !misplaced_groups_.empty()) busy_time_ = view_.get_time();
  if (view_.get_time() - busy_time_ < interval) return false;
  busy_time_ = view_.get_time();
  return !map.recovery_paused && map.feature_version >= kSpreadFeatureVersion &&
         std::ranges::none_of(view_.get_node_ids(), is_degraded);
}

bool Planner::has_target_members(GroupId group) const {
  const ClusterMap& map = view_.get_map();
  return std::ranges::all_of(get_target(group).nodes, [&](NodeId node) {
    if (node == kNoNode) return true;
    // A node that is out remains a target only if no other can replace it, even if it is lost.
    const auto& members = map.get_group(group).members;
    return map.get_node(node).in ? contains_member(members, {node, map.get_node(node).incarnation})
                                 : contains_node(members, node);
  });
}

bool Planner::is_placed(GroupId group) const {
  const GroupRecord& record = view_.get_map().get_group(group);
  return has_targets() && !view_.get_placement_request().changes_capacity &&
         !(job_ && job_->changes_capacity) && record.next_members.empty() &&
         record.learners.empty() && has_target_members(group);
}

const std::vector<GroupId>& Planner::get_misplaced_groups() {
  std::erase_if(misplaced_groups_, [this](GroupId group) {
    return view_.get_map().get_group(group).learners.empty() &&
           view_.get_map().get_group(group).next_members.empty() && has_target_members(group);
  });
  return misplaced_groups_;
}

void Planner::note_stalled_move(NodeId primary, NodeId receiver) {
  stall_end_times_[{primary, receiver}] = view_.get_time() + kStallRetryDelay;
}

bool Planner::must_pass_over(GroupId group, NodeId node) const {
  if (view_.has_kept_copy(group, node) || should_avoid_stray(view_, group, node)) return true;
  const GroupRecord& record = view_.get_map().get_group(group);
  if (!stall_end_times_.contains({record.primary, node})) return false;
  const Member member{node, view_.get_map().get_node(node).incarnation};
  return !contains_member(record.members, member) && !contains_member(record.next_members, member);
}

// A node that has restarted has no kept copies until it lists them.
bool Planner::has_obsolete_substitution() const {
  return std::ranges::any_of(substitutions_, [this](const auto& substitution) {
    const auto [group, node] = substitution;
    return !view_.get_map().is_live(group) ||
           (has_listed_ranges(view_, node) && !must_pass_over(group, node));
  });
}

std::optional<NodeId> Planner::find_substitute(GroupId group, NodeId replaced_node,
                                               const SubstituteInput& input) const {
  const ClusterMap& map = view_.get_map();
  const std::vector<Member> replicas = list_replicas(map.get_group(group));
  const auto get_cost = [&](NodeId id) {
    const size_t count = view_.get_node(id).groups.size() + input.added_counts[to_number(id)];
    return std::pair(!contains_node(replicas, id),
                     static_cast<double>(count) / map.get_node(id).weight);
  };
  std::optional<NodeId> best;
  for (const NodeId id : view_.get_node_ids()) {
    const NodeRecord& record = map.get_node(id);
    const bool shares_domain = std::ranges::any_of(get_target(group).nodes, [&](NodeId other) {
      return other != kNoNode && other != replaced_node &&
             input.domains[to_number(other)] == input.domains[to_number(id)];
    });
    if (!view_.can_receive_replicas(id) || !record.in || record.weight == 0 || shares_domain ||
        must_pass_over(group, id) ||
        (!contains_node(replicas, id) && !input.space.has_space_for_replica(group, id))) {
      continue;
    }
    if (!best || get_cost(id) < get_cost(*best)) best = id;
  }
  return best;
}

void Planner::substitute_targets(std::span<const GroupId> groups) {
  const ClusterMap& map = view_.get_map();
  std::optional<SubstituteInput> input;
  for (const GroupId group : groups) {
    GroupPlacement& target = targets_[map.get_layout().get_index(group)];
    for (NodeId& node : target.nodes) {
      if (node == kNoNode || !must_pass_over(group, node)) continue;
      if (!input) {
        input.emplace(ReceiveSpace(view_), assign_domains(list_placement_nodes(view_)).indexes,
                      std::vector<uint32_t>(map.nodes.size()));
      }
      const std::optional<NodeId> substitute = find_substitute(group, node, *input);
      if (!substitute) continue;
      if (!holds_replica(map, group, *substitute)) {
        input->space.reserve_replica(group, *substitute);
        ++input->added_counts[to_number(*substitute)];
      }
      substitutions_.emplace_back(group, node);
      if (target.primary == node) target.primary = *substitute;
      node = *substitute;
      view_.get_draft().set_preferred_primary(group, target.primary);
    }
  }
}

// Of two siblings, the one whose move has come further stands for both, so the other follows it.
GroupId Planner::choose_source_group(GroupId unit) const {
  const ClusterMap& map = view_.get_map();
  if (map.is_live(unit)) return unit;
  return std::ranges::max(map.get_layout().get_children(unit), {}, [&](GroupId group) {
    const GroupRecord& record = map.get_group(group);
    const auto is_in = [&](Member member) {
      return map.get_node(member.node).in && !map.is_retired(member);
    };
    return std::tuple(std::ranges::count_if(record.members, is_in),
                      has_targets() && has_target_members(group),
                      !record.learners.empty() || !record.next_members.empty());
  });
}

// A learner counts in place of the member that it is going to replace.
GroupPlacement Planner::get_expected_placement(GroupId group) const {
  const ClusterMap& map = view_.get_map();
  const GroupRecord& record = map.get_group(group);
  GroupPlacement placement;
  placement.primary = view_.get_draft().get_preferred_primary(group);
  size_t count = 0;
  const auto add_node = [&](NodeId node) {
    if (count < kReplicaCount && std::ranges::count(placement.nodes, node) == 0) {
      placement.nodes[count++] = node;
    }
  };
  const auto add_members = [&](const auto& members) {
    for (const Member& learner : record.learners) add_node(learner.node);
    if (!record.learners.empty()) {
      for (const Member& member : members) {
        const auto shares_domain = [&](Member learner) {
          return count_shared_domains(map.get_node(learner.node), map.get_node(member.node)) > 0;
        };
        const bool stays = has_targets() ? is_target(group, member.node)
                                         : map.get_node(member.node).in &&
                                               std::ranges::none_of(record.learners, shares_domain);
        if (stays) add_node(member.node);
      }
    }
    for (const Member& member : members) add_node(member.node);
  };
  record.next_members.empty() ? add_members(record.members) : add_members(record.next_members);
  return placement;
}

void Planner::start_job(bool spreads_peers) {
  const ClusterMap& map = view_.get_map();
  const MonitorSettings& settings = view_.get_settings();
  size_t receiver_count = 0;
  for (const NodeRecord& node : map.nodes) {
    receiver_count += node.in && node.up && node.weight > 0 ? 1 : 0;
  }
  if (map.groups.empty() && receiver_count < std::max(settings.initial_node_count, kReplicaCount)) {
    return;
  }

  auto job = job_ = std::make_shared<Job>();
  job->changes_capacity = view_.get_placement_request().changes_capacity;
  view_.get_placement_request() = {false, false};
  job->nodes = list_placement_nodes(view_);
  excluded_nodes_.clear();
  for (const NodeId id : view_.get_node_ids()) {
    if (!job->nodes[to_number(id)].can_receive) excluded_nodes_.push_back(id);
  }
  add_groups(*job);
  if (!map.groups.empty()) limit_replica_counts(*job, ReceiveSpace(view_));
  if (map.groups.empty()) {
    for (const NodeId id : excluded_nodes_) job->nodes[to_number(id)].weight = 0;
    const size_t min_replica_count = settings.min_replicas_per_node != 0
                                         ? settings.min_replicas_per_node
                                         : MonitorSettings::kDefaultMinReplicasPerNode;
    const size_t default_count = receiver_count * 2 * min_replica_count / kReplicaCount;
    job->groups.resize(settings.group_count > 0 ? settings.group_count
                                                : std::min(default_count, kMaxGroupCount));
    job->max_spread_move_count = kUnlimitedCount;
  } else if (spreads_peers) {
    job->max_spread_move_count =
        static_cast<int64_t>(1 + job->groups.size() * kReplicaCount / kSpreadMoveDivisor);
  }
  view_.get_runtime().run_in_background(
      Runtime::kUnorderedQueue,
      [job] {
        job->spread_move_count = place_replicas(
            job->nodes, job->groups, {job->reusable_replicas, job->max_spread_move_count});
        place_primaries(job->nodes, job->groups);
      },
      [job] { job->is_done = true; });
}

void Planner::adopt_job(Job& job) {
  Draft& draft = view_.get_draft();
  if (view_.get_map().groups.empty()) {
    const bool has_lost_node = std::ranges::any_of(job.groups, [this](const GroupPlacement& group) {
      return std::ranges::any_of(group.nodes,
                                 [this](NodeId node) { return !view_.has_node(to_number(node)); });
    });
    if (has_lost_node) return;
    view_.create_groups(job.groups);
    job.units = PlacementUnits(view_.get_map().get_layout());
    draft.add_event(fmt::format("created {} groups", job.groups.size()));
  } else if (job.spread_move_count > 0) {
    draft.add_event(fmt::format("moving {} replicas, so that more nodes share a rack's re-copy",
                                job.spread_move_count));
  }
  is_spread_ = job.max_spread_move_count > 0 && job.spread_move_count == 0;
  const GroupLayout layout = view_.get_map().get_layout();
  const std::vector<GroupPlacement> old_targets =
      std::exchange(targets_, std::vector<GroupPlacement>(layout.count_live_groups()));
  misplaced_groups_.clear();
  substitutions_.clear();
  std::vector<int64_t> counts(job.nodes.size());
  for (const GroupPlacement& target : job.groups) {
    for (const NodeId id : target.nodes) {
      if (id != kNoNode) ++counts[to_number(id)];
    }
  }
  limited_nodes_.clear();
  for (uint32_t id = 0; id < counts.size(); ++id) {
    if (job.nodes[id].weight > 0 && job.nodes[id].can_receive &&
        counts[id] >= job.nodes[id].max_replica_count) {
      limited_nodes_.push_back(NodeId{id});
    }
  }
  std::vector<GroupId> groups;
  for (const GroupId group : layout.get_live_ids()) {
    targets_[layout.get_index(group)] = job.groups[job.units.find_index(group)];
    groups.push_back(group);
  }
  substitute_targets(groups);
  for (const GroupId group : groups) {
    const uint32_t index = layout.get_index(group);
    draft.set_preferred_primary(group, targets_[index].primary);
    if (!has_target_members(group) || !view_.get_map().get_group(group).learners.empty() ||
        !view_.get_map().get_group(group).next_members.empty()) {
      misplaced_groups_.push_back(group);
    }
    if (old_targets.empty() || old_targets[index] != targets_[index]) view_.mark_group_dirty(group);
  }
}

}  // namespace picket
