#include "monitor/primary_policy.h"

#include <fmt/format.h>

#include <tuple>

#include "base/test_hooks.h"
#include "monitor/failure_detector.h"
#include "monitor/membership_change.h"
#include "monitor/stall_detector.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

// An impaired primary that has not activated in this time learns nothing about its backups.
constexpr Duration kActivationTimeout = 2s;
// Time for the repair of a primary's index, before it may lead that group again.
constexpr Duration kRepairDelay = 60s;

NodeId get_preferred_primary(const ClusterView& view, GroupId group) {
  return view.get_draft().get_tables().preferred_primaries[to_number(group)];
}

}  // namespace

PrimaryPolicy::Fitness PrimaryPolicy::get_fitness(NodeId id) const {
  const NodeRecord& record = view_.get_map().get_node(id);
  const NodeObservation& node = view_.get_node(id);
  const proto::NodeDetails& details = view_.get_draft().get_details(id);
  if (node.is_stopping) return Fitness::kStopping;
  if (record.slow || view_.is_in_maintenance(id)) return Fitness::kImpaired;
  if (!record.in || node.has_slow_link || view_.get_time() < node.backoff_end_time ||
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

template <class Predicate>
std::optional<NodeId> PrimaryPolicy::find_successor(GroupId group,
                                                    const Predicate& is_allowed) const {
  const GroupRecord& record = view_.get_map().get_group(group);
  const auto get_cost = [&](Member member) {
    const bool leaves =
        !record.next_members.empty() && !contains_member(record.next_members, member);
    return std::tuple(!view_.is_available(member), !is_responsive(member.node),
                      !reaches_quorum(record, member.node),
                      get_fitness(member.node) == Fitness::kStopping,
                      !view_.is_caught_up(group, member), get_fitness(member.node), leaves,
                      member.node != get_preferred_primary(view_, group),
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
  } else if (!replace_stalled_primary(group) && !replace_unreachable_primary(group)) {
    replace_impaired_primary(group);
  }
  if (record.primary != get_preferred_primary(view_, group)) displaced_groups_.insert(group);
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

// The successor needs both backups for its quorum.
bool PrimaryPolicy::replace_stalled_primary(GroupId group) {
  const GroupRecord& record = view_.get_map().get_group(group);
  if (!view_.get_node(record.primary).is_handing_over) return false;
  const auto successor = find_successor(group, [&](Member member) {
    return record.members.size() == kReplicaCount &&
           std::ranges::all_of(record.members, [&](Member other) {
             return other.node == record.primary ||
                    (view_.is_available(other) && is_responsive(other.node) &&
                     has_working_link(view_, member.node, other.node) &&
                     is_link_responsive(view_, member.node, other.node));
           });
  });
  if (!successor) return false;
  PICKET_COVER("stalled_primary_replaced");
  set_primary(group, *successor);
  return true;
}

bool PrimaryPolicy::replace_unreachable_primary(GroupId group) {
  const GroupRecord& record = view_.get_map().get_group(group);
  const NodeId primary = record.primary;
  if (!view_.get_settings().replace_unreachable_primaries || reaches_quorum(record, primary)) {
    return false;
  }
  const auto successor = find_successor(group, [&](Member member) {
    return view_.is_available(member) && is_responsive(member.node) &&
           reaches_quorum(record, member.node);
  });
  if (!successor) return false;
  PICKET_COVER("unreachable_primary_replaced");
  set_primary(group, *successor);
  if (view_.is_heard(primary) && view_.get_time() >= view_.get_node(primary).backoff_end_time &&
      view_.get_settings().flap_backoff > 0s) {
    // Not a flap count: if the node goes down a moment later, that is the same failure.
    view_.get_node(primary).backoff_end_time = view_.get_time() + view_.get_settings().flap_backoff;
    view_.get_draft().add_event(
        fmt::format("node {} loses primary roles: it is cut off from the backups of group {}",
                    to_number(primary), to_number(group)));
  }
  return true;
}

void PrimaryPolicy::replace_impaired_primary(GroupId group) {
  const GroupRecord& record = view_.get_map().get_group(group);
  GroupObservation& observation = view_.get_group(group);
  const bool is_active = view_.is_active(group);
  if (is_active && observation.requests_handover && hand_over(group)) {
    observation.return_time = view_.get_time() + kRepairDelay;
    return;
  }
  // S21: the primary cannot copy the newest log, so another member must lead.
  if (!is_active && observation.requests_handover &&
      observation.interval_epoch == record.interval_epoch) {
    const auto successor = find_successor(group, [&](Member member) {
      return view_.is_available(member) && is_responsive(member.node) &&
             reaches_quorum(record, member.node);
    });
    if (successor) return set_primary(group, *successor);
  }
  const Fitness fitness = get_fitness(record.primary);
  if (fitness < Fitness::kImpaired) return;
  const bool is_stuck = !is_active && observation.interval_epoch == record.interval_epoch &&
                        (fitness == Fitness::kStopping ||
                         view_.get_time() - observation.interval_start_time >= kActivationTimeout);
  const auto successor = find_successor(group, [&](Member member) {
    return view_.is_available(member) && is_responsive(member.node) &&
           get_fitness(member.node) < fitness && reaches_quorum(record, member.node) &&
           (is_stuck || view_.is_caught_up(group, member));
  });
  if (successor) set_primary(group, *successor);
}

bool PrimaryPolicy::hand_over(GroupId group) {
  const auto successor = find_successor(group, [&](Member member) {
    return view_.is_caught_up(group, member) && is_responsive(member.node) &&
           get_fitness(member.node) != Fitness::kStopping &&
           reaches_quorum(view_.get_map().get_group(group), member.node);
  });
  if (successor) set_primary(group, *successor);
  return successor.has_value();
}

// A handover is one round trip only if every member answers (S10), so it waits for that.
bool PrimaryPolicy::can_return(GroupId group, NodeId preferred) const {
  const GroupRecord& record = view_.get_map().get_group(group);
  const Member member{preferred, view_.get_map().get_node(preferred).incarnation};
  return get_fitness(preferred) == Fitness::kFit && record.next_members.empty() &&
         view_.get_time() >= view_.get_group(group).return_time && view_.is_active(group) &&
         contains_member(record.members, member) && view_.is_complete(group, member) &&
         std::ranges::all_of(record.members, [&](Member other) {
           return view_.is_caught_up(group, other) && is_responsive(other.node) &&
                  has_working_link(view_, preferred, other.node);
         });
}

void PrimaryPolicy::return_primaries() {
  const uint64_t limit = view_.get_settings().primary_returns_per_s;
  std::vector<uint64_t> return_counts(view_.get_map().nodes.size());
  std::erase_if(displaced_groups_, [&](GroupId group) {
    const NodeId preferred = get_preferred_primary(view_, group);
    if (preferred == kNoNode || preferred == view_.get_map().get_group(group).primary) return true;
    uint64_t& return_count = return_counts[to_number(preferred)];
    if ((limit > 0 && return_count >= limit) || !can_return(group, preferred)) return false;
    ++return_count;
    set_primary(group, preferred);
    return true;
  });
}

}  // namespace picket
