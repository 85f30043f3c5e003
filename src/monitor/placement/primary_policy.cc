#include "monitor/placement/primary_policy.h"

#include <fmt/format.h>

#include <tuple>

#include "base/test_hooks.h"
#include "monitor/health/failure_detector.h"
#include "monitor/health/stall_detector.h"
#include "monitor/placement/membership_change.h"
#include "monitor/recovery/loss_commands.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

// An impaired primary that has not activated in this time learns nothing about its backups.
constexpr Duration kActivationTimeout = 2s;
constexpr Duration kLocalSplitTimeout = 500ms;
// Time for the repair of a primary's index, before it may lead that group again.
constexpr Duration kRepairDelay = 60s;
// A sync that has ended shows in the reports for about a second.
constexpr Duration kMinHangReportDuration = 2s;

bool reaches_every_member(const ClusterView& view, const GroupRecord& record, NodeId node) {
  return std::ranges::all_of(record.members, [&](Member member) {
    return view.is_available(member) && has_working_link(view, node, member.node);
  });
}

// Whether `node` has reported an intact log that is newer than the primary's.
bool has_newer_log(const ClusterView& view, GroupId group, NodeId node) {
  const proto::ReplicaPosition* replica = view.find_idle_replica(group, node);
  const proto::ReplicaPosition* primary =
      view.find_idle_replica(group, view.get_map().get_group(group).primary);
  return replica != nullptr && primary != nullptr && !replica->is_kept() &&
         !replica->needs_snapshot() && !replica->has_failed_check() &&
         get_version(*primary) < get_version(*replica);
}

}  // namespace

PrimaryPolicy::Fitness PrimaryPolicy::get_fitness(NodeId id) const {
  const NodeRecord& record = view_.get_map().get_node(id);
  const NodeObservation& node = view_.get_node(id);
  const proto::NodeDetails& details = view_.get_draft().get_details(id);
  if (node.is_stopping) return Fitness::kStopping;
  if (node.disk.space_level() == proto::SPACE_LOG_FULL) return Fitness::kHung;
  const TimePoint report_time = view_.has_relayed_hang(id) ? view_.get_time() : node.heard_time;
  if (node.hang_time && report_time - *node.hang_time >= kMinHangReportDuration &&
      view_.get_settings().demote_slow_disks) {
    return Fitness::kHung;
  }
  if (record.slow || view_.is_in_maintenance(id)) return Fitness::kImpaired;
  if (!record.in || node.is_backing_off || view_.get_time() < node.backoff_end_time ||
      (details.has_primary_affinity() && details.primary_affinity() == 0)) {
    return Fitness::kAvoided;
  }
  return Fitness::kFit;
}

bool PrimaryPolicy::reaches_quorum(const GroupRecord& record, NodeId node) const {
  const size_t count = std::ranges::count_if(record.members, [&](Member member) {
    return view_.is_available(member) && has_working_link(view_, node, member.node);
  });
  return 2 * count > record.members.size();
}

bool PrimaryPolicy::is_responsive(NodeId id) const {
  return view_.is_heard(id) && !view_.get_node(id).stall_time;
}

bool PrimaryPolicy::can_lead(const GroupRecord& record, Member member) const {
  const size_t count = std::ranges::count_if(record.members, [&](Member other) {
    return view_.is_available(other) && !view_.get_node(other.node).stall_time &&
           has_working_link(view_, member.node, other.node) &&
           is_link_responsive(view_, member.node, other.node);
  });
  return view_.is_available(member) && is_responsive(member.node) &&
         2 * count > record.members.size();
}

bool PrimaryPolicy::has_room(NodeId id) const {
  return view_.get_node(id).has_room || PICKET_WEAKENED("move_roles_without_room");
}

template <class Predicate>
std::optional<NodeId> PrimaryPolicy::find_successor(GroupId group,
                                                    const Predicate& is_allowed) const {
  const GroupRecord& record = view_.get_map().get_group(group);
  const auto get_cost = [&](Member member) {
    const bool leaves =
        !record.next_members.empty() && !contains_member(record.next_members, member);
    return std::tuple(!view_.is_available(member), view_.has_kept_copy(group, member.node),
                      !is_responsive(member.node), !reaches_quorum(record, member.node),
                      view_.has_unsplit_ancestor(group, member.node),
                      get_fitness(member.node) == Fitness::kStopping,
                      !view_.is_caught_up(group, member), get_fitness(member.node), leaves,
                      !has_room(member.node),
                      member.node != view_.get_draft().get_preferred_primary(group),
                      view_.get_node(member.node).primary_count);
  };
  std::optional<Member> best;
  for (const Member& member : record.members) {
    if (member.node == record.primary || !is_allowed(member)) continue;
    if (!best || get_cost(member) < get_cost(*best)) best = member;
  }
  return best ? std::optional(best->node) : std::nullopt;
}

void PrimaryPolicy::set_primary(GroupId group, NodeId node) {
  GroupRecord record = view_.get_map().get_group(group);
  record.primary = node;
  const Member member{node, view_.get_map().get_node(node).incarnation};
  if (!record.next_members.empty() && !contains_member(record.next_members, member)) {
    abort_joint_interval(view_.get_map(), record);
  }
  view_.update_group(group, std::move(record));
}

void PrimaryPolicy::update_group(GroupId group) {
  const GroupRecord& record = view_.get_map().get_group(group);
  const Member primary = *std::ranges::find(record.members, record.primary, &Member::node);
  if (!view_.is_available(primary)) {
    replace_failed_primary(group, view_.get_map().is_retired(primary));
  } else {
    replace_running_primary(group);
  }
  if (record.primary != view_.get_draft().get_preferred_primary(group))
    displaced_groups_.insert(group);
}

void PrimaryPolicy::replace_failed_primary(GroupId group, bool is_retired) {
  // Without a quorum no primary can serve, and the old one may well be the next to return.
  if (!is_retired && !view_.has_available_majority(view_.get_map().get_group(group).members)) {
    return;
  }
  const auto successor =
      find_successor(group, [this](Member member) { return !view_.get_map().is_retired(member); });
  if (!successor) return;
  if (is_retired) PICKET_COVER("retired_primary_replaced");
  set_primary(group, *successor);
}

// A primary that cannot serve yields to any member that can. One that is merely impaired yields to
// a fitter member that has caught up, and a slow one only if that member has room.
void PrimaryPolicy::replace_running_primary(GroupId group) {
  const GroupRecord& record = view_.get_map().get_group(group);
  GroupObservation& observation = view_.get_group(group);
  const NodeId primary = record.primary;
  const Fitness fitness = get_fitness(primary);
  const bool is_stalled = view_.get_node(primary).is_handing_over;
  const bool is_cut_off = !reaches_quorum(record, primary);
  const bool has_report = observation.interval_epoch == record.interval_epoch;
  // S21: its index is wrong, or it cannot copy the newest log. S17: that would erase a kept copy.
  const bool needs_repair =
      has_report &&
      (observation.requests_handover ||
       (observation.phase == proto::GROUP_COPYING_LOG && view_.has_kept_copy(group, primary)));
  const bool is_overdue =
      has_report && observation.report_time - observation.interval_start_time >= kActivationTimeout;
  // The other two members can serve while this one catches up. An impaired successor could return
  // the role, and each handover restarts the copy.
  if (is_overdue && observation.phase == proto::GROUP_COPYING_LOG &&
      !PICKET_WEAKENED("wait_for_failed_source")) {
    const auto successor = find_successor(group, [&](Member member) {
      return can_lead(record, member) && reaches_every_member(view_, record, member.node) &&
             get_fitness(member.node) < Fitness::kImpaired &&
             has_newer_log(view_, group, member.node);
    });
    if (successor) return set_primary(group, *successor);
  }
  // S15: after a reboot, a majority's replies may not suffice.
  const bool lacks_reply = is_overdue && observation.phase == proto::GROUP_QUERYING &&
                           !reaches_every_member(view_, record, primary);
  if (lacks_reply && !is_cut_off) {
    const auto successor = find_successor(group, [&](Member member) {
      return can_lead(record, member) && reaches_every_member(view_, record, member.node) &&
             !view_.has_kept_copy(group, member.node) &&
             get_fitness(member.node) != Fitness::kStopping;
    });
    if (successor) return set_primary(group, *successor);
  }
  // A node that has just booted may have hundreds of replicas to split, and a full one cannot.
  if (!has_report && view_.has_unsplit_ancestor(group, primary) &&
      view_.get_time() - observation.interval_start_time >= kLocalSplitTimeout &&
      !PICKET_WEAKENED("wait_for_unsplit_primary")) {
    const auto successor = find_successor(group, [&](Member member) {
      return can_lead(record, member) && !view_.has_unsplit_ancestor(group, member.node) &&
             view_.get_node(member.node).map_epoch >= record.interval_epoch &&
             !view_.has_kept_copy(group, member.node) && get_fitness(member.node) < Fitness::kHung;
    });
    if (successor) return set_primary(group, *successor);
  }
  const bool must_yield = is_stalled || is_cut_off || needs_repair;
  if (!must_yield && fitness < Fitness::kImpaired) return;
  const bool is_active = view_.is_active(group);
  // A hung primary still serves reads, and a successor needs a majority of working disks.
  const size_t working_count = std::ranges::count_if(record.members, [&](Member member) {
    return view_.is_available(member) && !view_.has_hung_disk(member.node);
  });
  if ((is_active || view_.has_relayed_hang(primary)) && !must_yield && fitness == Fitness::kHung &&
      2 * working_count <= record.members.size()) {
    return;
  }
  // The wait for a lease ends by itself, and a handover would only start it again.
  const bool is_late = observation.phase != proto::GROUP_WAITING_FOR_LEASE &&
                       view_.get_time() - observation.interval_start_time >= kActivationTimeout;
  // No primary can activate, and a new interval would delay `accept-loss`.
  const bool is_lost =
      observation.phase == proto::GROUP_QUERYING && count_damaged_members(view_, group) >= 2;
  const bool is_stuck = has_report && (is_active ? is_commit_stalled(view_, group)
                                                 : needs_repair || fitness == Fitness::kStopping ||
                                                       (is_late && !is_lost));
  const bool needs_room = fitness != Fitness::kStopping && !view_.is_in_maintenance(primary);
  const bool is_moving = !record.learners.empty() || !record.next_members.empty();
  const bool can_serve = !must_yield && !is_stuck && fitness < Fitness::kHung;
  const auto successor = find_successor(group, [&](Member member) {
    if (view_.has_kept_copy(group, member.node)) return false;
    // The move would take the role from that member again, and never end.
    if (can_serve && is_moving && member.node == observation.leaving_node) return false;
    // A full member could not store the uncommitted entries, so it would not even serve reads.
    if (is_active && is_stuck && !must_yield &&
        view_.get_node(member.node).disk.free_bytes() < kMaxBodyBytes) {
      return false;
    }
    return can_lead(record, member) &&
           (is_stalled || is_cut_off || is_stuck || view_.has_relayed_hang(primary) ||
            view_.is_caught_up(group, member)) &&
           (must_yield ||
            (get_fitness(member.node) < fitness && (!needs_room || has_room(member.node))));
  });
  if (!successor) return;
  set_primary(group, *successor);
  if (needs_repair && is_active) observation.return_time = view_.get_time() + kRepairDelay;
  if (is_stalled) {
    PICKET_COVER("stalled_primary_replaced");
  } else if (is_cut_off) {
    PICKET_COVER("unreachable_primary_replaced");
    if (view_.get_node(primary).is_backing_off || !view_.is_heard(primary)) return;
    view_.begin_backoff(primary);
    view_.get_draft().add_event(
        fmt::format("node {} loses primary roles: it is cut off from the backups of group {}",
                    to_number(primary), to_number(group)));
  }
}

bool PrimaryPolicy::hand_over(GroupId group) {
  const auto successor = find_successor(group, [&](Member member) {
    return can_lead(view_.get_map().get_group(group), member) &&
           view_.is_caught_up(group, member) && get_fitness(member.node) != Fitness::kStopping;
  });
  if (!successor) return false;
  view_.get_group(group).leaving_node = view_.get_map().get_group(group).primary;
  set_primary(group, *successor);
  return true;
}

// A handover is one round trip only if every member answers, so it waits for that.
bool PrimaryPolicy::can_return(GroupId group, NodeId preferred) const {
  const GroupRecord& record = view_.get_map().get_group(group);
  const Member member{preferred, view_.get_map().get_node(preferred).incarnation};
  const bool has_longer_queue =
      !has_room(preferred) && view_.get_node(preferred).load.queue_delay_us() >
                                  view_.get_node(record.primary).load.queue_delay_us();
  return get_fitness(preferred) == Fitness::kFit && !has_longer_queue &&
         record.next_members.empty() && view_.get_time() >= view_.get_group(group).return_time &&
         view_.is_active(group) && contains_member(record.members, member) &&
         view_.is_complete(group, member) && std::ranges::all_of(record.members, [&](Member other) {
           return view_.is_caught_up(group, other) && is_responsive(other.node) &&
                  has_working_link(view_, preferred, other.node);
         });
}

void PrimaryPolicy::return_primaries() {
  if (view_.get_time() - return_time_ < 1s) return;
  return_time_ = view_.get_time();
  const uint64_t limit = view_.get_settings().primary_returns_per_s;
  std::vector<uint64_t> return_counts(view_.get_map().nodes.size());
  std::erase_if(displaced_groups_, [&](GroupId group) {
    if (!view_.get_map().is_live(group)) return true;
    const NodeId preferred = view_.get_draft().get_preferred_primary(group);
    if (preferred == kNoNode || preferred == view_.get_map().get_group(group).primary) return true;
    uint64_t& return_count = return_counts[to_number(preferred)];
    if ((limit > 0 && return_count >= limit) || !can_return(group, preferred)) return false;
    ++return_count;
    set_primary(group, preferred);
    return true;
  });
}

}  // namespace picket
