#include "monitor/placement/membership_policy.h"

#include <array>
#include <tuple>

#include "base/test_hooks.h"
#include "monitor/health/failure_detector.h"
#include "monitor/placement/membership_change.h"
#include "monitor/placement/spare_capacity.h"
#include "monitor/placement/stray_replicas.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

// A joint interval needs more replicas than `members` does, so one that stalls is aborted.
constexpr Duration kJointTimeout = 10s;
constexpr Duration kStallTimeout = 10s;

// A move that is only slow has neither cause. Its rate may be limited on purpose.
bool is_learner_blocked(const ClusterView& view, GroupId group, Member learner) {
  const NodeId primary = view.get_map().get_group(group).primary;
  return !has_working_link(view, primary, learner.node) ||
         (view.get_node(learner.node).full_time && !view.is_complete(group, learner));
}

// A learner that reports no missing body, and is not complete, has not applied its log yet. Both
// lack the bodies that no disk has, so the learner can never lack fewer than `member` then.
bool lacks_no_more_bodies(const ClusterView& view, GroupId group, Member learner, Member member) {
  const ReplicaObservation* first = view.find_replica(group, learner);
  const ReplicaObservation* second = view.find_replica(group, member);
  return first != nullptr && second != nullptr && first->missing_body_count != 0 &&
         first->missing_body_count <= second->missing_body_count;
}

}  // namespace

void MembershipPolicy::update_group(GroupId group) {
  const GroupRecord& record = view_.get_map().get_group(group);
  if (!record.next_members.empty()) update_joint_interval(group);
  if (!record.learners.empty()) drop_obsolete_learners(group);
  if (!record.next_members.empty() || !view_.is_active(group)) return;
  if (!record.learners.empty()) {
    promote_learners(group);
  } else if (!record.former_members.empty()) {
    clear_former_members(group);
  }
}

void MembershipPolicy::update_joint_interval(GroupId group) {
  GroupRecord record = view_.get_map().get_group(group);
  const bool lost_new_member = std::ranges::any_of(record.next_members, [&](Member member) {
    return !view_.is_available(member) && !contains_member(record.members, member);
  });
  const bool is_stuck =
      view_.get_time() - view_.get_group(group).interval_start_time >= kJointTimeout;
  if (!lost_new_member && (view_.is_active(group) || PICKET_WEAKENED("finish_joint_early"))) {
    finish_joint_interval(view_.get_map(), record);
  } else if (lost_new_member || is_stuck || !view_.has_available_majority(record.next_members)) {
    abort_joint_interval(view_.get_map(), record);
  }
  view_.update_group(group, std::move(record));
}

// A learner that cannot make progress would hold its slots for nothing.
void MembershipPolicy::drop_obsolete_learners(GroupId group) {
  GroupRecord record = view_.get_map().get_group(group);
  const bool has_quorum = view_.has_available_majority(record.members);
  for (const Member& learner : std::exchange(record.learners, {})) {
    if (!has_quorum || !view_.is_available(learner) || view_.has_kept_copy(group, learner.node) ||
        view_.has_hung_disk(learner.node)) {
      add_former_member(view_.get_map(), learner, record);
      view_.request_placement(false);
    } else if (planner_.is_plan_current() && !planner_.is_target(group, learner.node)) {
      PICKET_COVER("move_cancelled");
      add_former_member(view_.get_map(), learner, record);
    } else {
      record.learners.push_back(learner);
    }
  }
  view_.update_group(group, std::move(record));
}

std::optional<Member> MembershipPolicy::choose_leaving_member(GroupId group, Member learner) const {
  const ClusterMap& map = view_.get_map();
  const GroupRecord& record = map.get_group(group);
  const auto get_priority = [&](Member member) {
    return std::tuple(member.node == learner.node, !view_.is_available(member),
                      count_shared_domains(map.get_node(member.node), map.get_node(learner.node)),
                      member.node != record.primary);
  };
  std::optional<Member> leaving;
  for (const Member& member : record.members) {
    // A retired member whose node is still a target waits for its own next incarnation.
    if (planner_.is_target(group, member.node) && member.node != learner.node) continue;
    if (!leaving || get_priority(member) > get_priority(*leaving)) leaving = member;
  }
  return leaving;
}

void MembershipPolicy::promote_learners(GroupId group) {
  if (!planner_.is_plan_current()) return;
  GroupRecord record = view_.get_map().get_group(group);
  std::vector<Member> next(record.members.begin(), record.members.end());
  for (const Member& learner : record.learners) {
    if (!view_.is_caught_up(group, learner)) continue;
    if (next.size() < kReplicaCount && !contains_node(next, learner.node)) {
      next.push_back(learner);
      continue;
    }
    const std::optional<Member> leaving = choose_leaving_member(group, learner);
    if (next.size() > record.members.size() || !leaving) continue;
    // A planned move waits for the bodies; the replacement of a lost member does not. Nor does a
    // disk that has returned, because its replacement would go on copying in the meantime.
    if (view_.is_available(*leaving) && !view_.is_complete(group, learner) &&
        !lacks_no_more_bodies(view_, group, learner, *leaving)) {
      continue;
    }
    if (leaving->node == record.primary) {
      primaries_.hand_over(group);
      return;
    }
    std::ranges::replace(next, *leaving, learner);
    view_.get_node(leaving->node).replacements[group] = learner.node;
    break;
  }
  if (std::ranges::equal(next, record.members) || !view_.has_available_majority(next)) return;
  record.learners.erase_if([&](Member learner) { return contains_member(next, learner); });
  record.next_members = std::move(next);
  if (PICKET_WEAKENED("no_joint_interval")) finish_joint_interval(view_.get_map(), record);
  view_.update_group(group, std::move(record));
}

void MembershipPolicy::clear_former_members(GroupId group) {
  if (!can_release_copies(view_, group)) return;
  GroupRecord record = view_.get_map().get_group(group);
  // A node that is about to be a learner again keeps what it has.
  record.former_members.erase_if([&](Member member) {
    return !view_.is_available(member) || !planner_.is_target(group, member.node);
  });
  view_.update_group(group, std::move(record));
}

bool MembershipPolicy::is_repair(GroupId group, NodeId receiver, size_t learner_index) const {
  const auto& members = view_.get_map().get_group(group).members;
  const size_t kept_count = std::ranges::count_if(members, [&](Member member) {
    return view_.is_available(member) || planner_.is_target(group, member.node);
  });
  return contains_node(members, receiver) || kept_count + learner_index < kReplicaCount;
}

void MembershipPolicy::count_repair(GroupId group, NodeId receiver, size_t learner_index) {
  if (!is_repair(group, receiver, learner_index)) return;
  ++repair_counts_[receiver].incoming;
  ++repair_counts_[view_.get_map().get_group(group).primary].outgoing;
}

void MembershipPolicy::count_running_moves() {
  repair_counts_.clear();
  stalled_counts_.clear();
  stalled_pairs_.clear();
  const auto old_start_times = std::exchange(stall_start_times_, {});
  for (const GroupId group : planner_.get_misplaced_groups()) {
    const GroupRecord& record = view_.get_map().get_group(group);
    for (size_t index = 0; index < record.learners.size(); ++index) {
      const NodeId node = record.learners[index].node;
      TimePoint start_time = view_.get_time();
      if (is_learner_blocked(view_, group, record.learners[index])) {
        const auto found = old_start_times.find({group, node});
        if (found != old_start_times.end()) start_time = found->second;
        stall_start_times_[{group, node}] = start_time;
      }
      if (view_.get_time() - start_time < kStallTimeout) {
        count_repair(group, node, index);
        continue;
      }
      PICKET_COVER("move_stalled");
      ++stalled_counts_[node].incoming;
      ++stalled_counts_[record.primary].outgoing;
      stalled_pairs_.emplace(record.primary, node);
      planner_.note_stalled_move(record.primary, node);
    }
  }
}

// A planned move holds its slots until it has every body, so a repair counts only other repairs.
// A stalled move that has no other receiver stays, and holds only the slots between its two nodes.
bool MembershipPolicy::has_free_slot(GroupId group, NodeId receiver, size_t learner_index) const {
  const uint64_t limit = view_.get_settings().max_moves_per_node;
  const NodeId primary = view_.get_map().get_group(group).primary;
  if (limit == 0) return true;
  if (stalled_pairs_.contains({primary, receiver})) return false;
  const auto get_counts = [](const auto& counts, NodeId node) {
    const auto found = counts.find(node);
    return found == counts.end() ? MoveCounts() : found->second;
  };
  if (view_.get_node(receiver).incoming_move_count <
          limit + get_counts(stalled_counts_, receiver).incoming &&
      view_.get_node(primary).outgoing_move_count <
          limit + get_counts(stalled_counts_, primary).outgoing) {
    return true;
  }
  return get_counts(repair_counts_, receiver).incoming < limit &&
         get_counts(repair_counts_, primary).outgoing < limit &&
         is_repair(group, receiver, learner_index);
}

boost::container::static_vector<Member, kReplicaCount> MembershipPolicy::find_new_learners(
    GroupId group) const {
  const ClusterMap& map = view_.get_map();
  const GroupRecord& record = map.get_group(group);
  boost::container::static_vector<Member, kReplicaCount> learners;
  if (!record.next_members.empty()) return learners;
  boost::container::static_vector<Member, kReplicaCount> strays;
  for (const NodeId node : planner_.get_target(group).nodes) {
    const size_t learner_index = record.learners.size() + learners.size();
    if (node == kNoNode || !has_free_slot(group, node, learner_index) ||
        view_.has_kept_copy(group, node)) {
      continue;
    }
    const Member member{node, map.get_node(node).incarnation};
    const bool has_room = learner_index < kReplicaCount;
    if (has_room && view_.is_available(member) && view_.has_recent_report(node) &&
        !view_.has_hung_disk(node) && !contains_member(record.members, member) &&
        !contains_node(record.learners, node)) {
      (may_hold_needed_copies(view_, group, node) ? strays : learners).push_back(member);
    }
  }
  // One member acknowledges no write, not even the delete of an undecodable body. The newest copy
  // is the least likely to have a body that has been coded.
  if (record.members.size() == 1 && record.learners.empty() && learners.empty() &&
      !strays.empty() && !PICKET_WEAKENED("sole_member_waits_for_fragments")) {
    learners.push_back(std::ranges::max(strays, {}, [&](Member stray) {
      const proto::ReplicaPosition* replica = view_.find_idle_replica(group, stray.node);
      return replica != nullptr ? get_version(*replica) : Version{};
    }));
  }
  return learners;
}

void MembershipPolicy::start_moves() {
  if (!planner_.is_plan_current() || view_.get_map().recovery_paused) return;
  count_running_moves();
  planner_.substitute_targets(planner_.get_misplaced_groups());
  std::array<std::vector<GroupId>, kReplicaCount + 1> groups_by_copy_count;
  for (const GroupId group : planner_.get_misplaced_groups()) {
    const GroupRecord& record = view_.get_map().get_group(group);
    // Its last report may have arrived while the plan was not current.
    if (!record.learners.empty()) view_.mark_group_dirty(group);
    const bool lost_target = std::ranges::any_of(planner_.get_target(group).nodes, [&](NodeId id) {
      return id != kNoNode && !view_.can_receive_replicas(id) &&
             !contains_node(record.members, id) && record.next_members.empty();
    });
    if (lost_target) view_.request_placement(false);
    if (find_new_learners(group).empty() || !view_.is_active(group)) continue;
    const size_t copy_count = std::ranges::count_if(
        record.members, [&](Member member) { return view_.is_complete(group, member); });
    groups_by_copy_count[copy_count].push_back(group);
  }
  std::optional<ReceiveSpace> space;
  for (std::vector<GroupId>& groups : groups_by_copy_count) {
    // A return to a former member copies little, and the next plan may need none of the others.
    std::ranges::stable_partition(groups, [&](GroupId group) {
      return std::ranges::any_of(
          view_.get_map().get_group(group).former_members,
          [&](Member member) { return planner_.is_target(group, member.node); });
    });
    for (const GroupId group : groups) {
      GroupRecord record = view_.get_map().get_group(group);
      for (const Member& learner : find_new_learners(group)) {
        if (!space) space.emplace(view_);
        // The plan restores a third copy beyond the limit only if no other node has the space.
        if (space->reserve_replica(group, learner.node) || record.members.size() < kReplicaCount ||
            contains_node(record.members, learner.node)) {
          count_repair(group, learner.node, record.learners.size());
          add_learner(learner, record);
        } else {
          planner_.note_lack_of_space();
        }
      }
      view_.update_group(group, std::move(record));
    }
  }
}

}  // namespace picket
