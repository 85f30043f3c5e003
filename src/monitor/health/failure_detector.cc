#include "monitor/health/failure_detector.h"

#include <fmt/format.h>

#include "base/test_hooks.h"
#include "monitor/placement/node_lifecycle.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

// A node without groups, or only a former member, has no peer that could accuse it.
constexpr int kPeerlessTimeoutFactor = 8;
// A cold start lasts while nodes keep booting, but at most this many times start_grace.
constexpr int kColdStartFactor = 6;
// A node that the leader hears goes down when this share of its peers accuses it, and comes up
// when half of that share does.
constexpr uint32_t kAccuserShareDivisor = 3;
// Far longer than the two directions of a link take to recover from a partition.
constexpr Duration kReceptionTimeout = 30s;

bool is_in_grace(const ClusterView& view, NodeId node) {
  return view.get_time() < view.get_node(node).grace_end_time;
}

bool is_accusation_current(const ClusterView& view, NodeId accuser, NodeId suspect) {
  return view.get_silence(accuser) < 2 * view.get_report_timeout() && !view.is_starting(suspect);
}

// Links are slow while they are cold, so neither end's start marks a live node down.
bool is_excused_by_start(const ClusterView& view, NodeId accuser, NodeId suspect) {
  return view.is_heard(suspect) && (is_in_grace(view, accuser) || is_in_grace(view, suspect));
}

// A link that has worked before is broken, not cold, however recently one of its ends has booted.
bool accuses(const ClusterView& view, NodeId accuser, NodeId suspect) {
  const NodeObservation& node = view.get_node(accuser);
  return std::ranges::binary_search(node.suspects, suspect) &&
         is_accusation_current(view, accuser, suspect) &&
         (!is_excused_by_start(view, accuser, suspect) ||
          std::ranges::binary_search(node.heard_suspects, suspect));
}

bool has_peers(const ClusterView& view, NodeId node) {
  return std::ranges::any_of(view.get_node(node).groups, [&](GroupId group) {
    const GroupRecord& record = view.get_map().get_group(group);
    return contains_node(record.members, node) || contains_node(record.next_members, node) ||
           contains_node(record.learners, node);
  });
}

bool accuses_most_peers(const NodeObservation& node) {
  return 2 * node.suspects.size() > node.peer_count;
}

// Whether `id` misses most of its peers, although they report, and hear most of their own.
bool misses_healthy_peers(const ClusterView& view, NodeId id) {
  const NodeObservation& node = view.get_node(id);
  const size_t count = std::ranges::count_if(node.suspects, [&](NodeId peer) {
    return view.has_recent_report(peer) && !accuses_most_peers(view.get_node(peer));
  });
  return count >= 2 && 2 * count > node.peer_count;
}

// Whether a member that watches the last known boot of `id` does not list it as a suspect.
bool is_unsuspected_by_a_peer(const ClusterView& view, NodeId id) {
  const NodeRecord& record = view.get_map().get_node(id);
  return std::ranges::any_of(view.get_node(id).groups, [&](GroupId group_id) {
    const GroupRecord& group = view.get_map().get_group(group_id);
    return contains_member(group.members, {id, record.incarnation}) &&
           std::ranges::any_of(group.members, [&](Member member) {
             const NodeObservation& peer = view.get_node(member.node);
             return view.is_available(member) && view.has_recent_report(member.node) &&
                    !std::ranges::binary_search(peer.suspects, id) &&
                    !is_in_grace(view, member.node) && peer.map_epoch >= record.down_since_epoch &&
                    to_number(peer.map_epoch) >= to_number(record.boot_id);
           });
  });
}

struct Accusations {
  uint32_t count = 0;
  bool spans_racks = false;
};

template <class Predicate>
Accusations count_accusations(const ClusterView& view, NodeId suspect, const Predicate& counts) {
  Accusations accusations;
  uint32_t first_rack = 0;
  for (const NodeId accuser : view.get_node(suspect).accusers) {
    if (!is_accusation_current(view, accuser, suspect) ||
        is_excused_by_start(view, accuser, suspect) || !counts(accuser)) {
      continue;
    }
    const uint32_t rack = view.get_map().get_node(accuser).rack;
    if (accusations.count++ == 0) first_rack = rack;
    accusations.spans_racks |= rack != first_rack;
  }
  return accusations;
}

}  // namespace

bool has_working_link(const ClusterView& view, NodeId first, NodeId second) {
  return !accuses(view, first, second) && !accuses(view, second, first);
}

FailureDetector::FailureDetector(ClusterView& view)
    : view_(view), start_time_(view.get_time()), minority_time_(start_time_) {}

bool FailureDetector::update_nodes() {
  size_t up_count = 0;
  size_t heard_count = 0;
  for (const NodeId id : view_.get_node_ids()) {
    if (!view_.get_map().get_node(id).up) continue;
    ++up_count;
    heard_count += view_.is_heard(id) && view_.get_node(id).has_reported ? 1 : 0;
  }
  const bool hears_majority = 2 * heard_count > up_count;
  if (!hears_majority) minority_time_ = view_.get_time();
  // The first nodes of a cold start accuse all that have not started yet.
  const MonitorSettings& settings = view_.get_settings();
  const Duration age = view_.get_time() - start_time_;
  const std::optional<TimePoint> boot_time = view_.get_boot_time();
  const bool are_nodes_booting = boot_time && age < kColdStartFactor * settings.start_grace &&
                                 view_.get_time() - *boot_time < 2 * settings.report_timeout;
  view_.set_cold_start(are_nodes_booting || (!hears_majority && age < settings.start_grace));

  bool has_crashed_primary = false;
  reception_times_.resize(view_.get_map().nodes.size(), view_.get_time());
  suspicion_end_times_.resize(view_.get_map().nodes.size());
  unconfirmed_times_.resize(view_.get_map().nodes.size(), view_.get_time());
  for (const NodeId id : view_.get_node_ids()) {
    NodeObservation& node = view_.get_node(id);
    // Only a boot gives it a disk again. A late report of its last process does not.
    const bool is_lost =
        is_declared_lost(view_, id) && !PICKET_WEAKENED("report_revives_lost_node");
    if (check_unheard_node(id) && !is_lost) mark_node_up(view_, id);
    if (!view_.is_heard(id) || !misses_healthy_peers(view_, id)) {
      reception_times_[to_number(id)] = view_.get_time();
    }
    if (view_.get_map().get_node(id).up) {
      if (view_.is_starting(id) || can_wait_for_batch(id)) continue;
      if (const auto reason = find_failure(id)) {
        const bool is_repeat = view_.get_draft().get_details(id).flap_count() > 0;
        node.hold_end_time =
            view_.get_time() + (is_repeat && view_.is_heard(id) ? settings.flap_backoff : 0s);
        mark_node_down(view_, id, *reason);
        has_crashed_primary |= node.is_refusing && node.primary_count > 0;
      }
    } else if (node.has_reported && node.heard_time > node.transition_time && view_.is_heard(id) &&
               !is_lost && !is_held_down(id) && !find_failure(id)) {
      mark_node_up(view_, id);
    }
  }
  return has_crashed_primary;
}

// With a zone down, the searches visit every group, so a large cluster repeats them less often.
bool FailureDetector::is_suspected_by_every_peer(NodeId id) {
  constexpr Duration kLifetimePerNode = 100us;
  TimePoint& end_time = suspicion_end_times_[to_number(id)];
  if (view_.get_time() < end_time) return true;
  if (is_unsuspected_by_a_peer(view_, id)) return false;
  end_time = view_.get_time() + kLifetimePerNode * std::ssize(view_.get_map().nodes);
  return true;
}

bool FailureDetector::check_unheard_node(NodeId id) {
  const bool is_up = view_.get_map().get_node(id).up;
  if ((is_up && !view_.get_node(id).is_refusing) || view_.is_heard(id) ||
      is_suspected_by_every_peer(id)) {
    unconfirmed_times_[to_number(id)] = view_.get_time();
    return false;
  }
  return !is_up && is_confirmed_by_a_peer(id) &&
         view_.get_draft().get_details(id).feature_version() >= view_.get_map().feature_version &&
         is_needed_for_quorum(id) && !find_failure(id);
}

// A peer that has begun to watch a node accuses it only after a timeout, so the absence of an
// accusation is evidence only once it has lasted longer.
bool FailureDetector::is_confirmed_by_a_peer(NodeId id) const {
  const MonitorSettings& settings = view_.get_settings();
  const Duration timeout =
      std::max(settings.first_contact_timeout, 2 * settings.get_peer_timeout());
  return view_.get_time() - unconfirmed_times_[to_number(id)] >=
         timeout + 2 * view_.get_report_timeout();
}

// No request waits for a stalled node without primary roles. So it is marked down one report
// timeout after the last node that stalled at about the same time, and a rack costs one epoch.
bool FailureDetector::can_wait_for_batch(NodeId id) const {
  const NodeObservation& node = view_.get_node(id);
  if (node.primary_count > 0 || !node.stall_time) return false;
  const Duration timeout = view_.get_settings().report_timeout;
  const TimePoint last_time = *node.stall_time + timeout / 2;
  return std::ranges::any_of(view_.get_node_ids(), [&](NodeId other) {
    const std::optional<TimePoint>& time = view_.get_node(other).stall_time;
    return time && *time <= last_time && view_.get_time() - *time < timeout;
  });
}

// A saturated host answers its peers again as soon as it is marked down and gets no requests.
// Without a delay, it would go down and up every second.
bool FailureDetector::is_held_down(NodeId id) const {
  return view_.get_time() < view_.get_node(id).hold_end_time && !is_needed_for_quorum(id);
}

bool FailureDetector::has_lost_reception(NodeId id) const {
  return view_.get_time() - reception_times_[to_number(id)] >= kReceptionTimeout;
}

std::optional<std::string> FailureDetector::find_failure(NodeId id) const {
  if (!view_.is_heard(id)) return find_silent_failure(id);
  const NodeObservation& node = view_.get_node(id);
  if (has_lost_reception(id) && !is_needed_for_quorum(id))
    return "it receives nothing from most of its peers";
  if (node.accusers.empty()) return std::nullopt;
  const Accusations accusations = count_accusations(view_, id, [&](NodeId accuser) {
    return view_.get_map().get_node(accuser).up && !accuses_most_peers(view_.get_node(accuser));
  });
  if (!accusations.spans_racks) return std::nullopt;
  const uint32_t divisor = kAccuserShareDivisor * (view_.get_map().get_node(id).up ? 1 : 2);
  if (accusations.count * divisor < node.peer_count || is_needed_for_quorum(id)) {
    PICKET_COVER("accusations_discounted");
    return std::nullopt;
  }
  return fmt::format("{} peers in several racks miss its heartbeats", accusations.count);
}

std::optional<std::string> FailureDetector::find_silent_failure(NodeId id) const {
  const NodeObservation& node = view_.get_node(id);
  if (node.is_stopping) return "it stopped on request";
  const Duration timeout = view_.get_report_timeout();
  const Duration silence = view_.get_silence(id);
  const char* evidence = node.is_refusing ? "its host refuses connections" : "its reports stopped";
  if (!has_peers(view_, id)) {
    const Duration observed_time = view_.get_time() - minority_time_;
    const bool is_dead =
        node.is_refusing || std::min(silence, observed_time) >= kPeerlessTimeoutFactor * timeout;
    return is_dead ? std::optional<std::string>(evidence) : std::nullopt;
  }
  const Accusations accusations = count_accusations(view_, id, [&](NodeId accuser) {
    return view_.is_heard(accuser) && view_.get_map().get_node(accuser).up;
  });
  if (!accusations.spans_racks && (accusations.count == 0 || silence < 2 * timeout)) {
    return std::nullopt;
  }
  // A firewall refuses connections too.
  if ((!node.is_refusing || is_confirmed_by_a_peer(id)) && is_needed_for_quorum(id))
    return std::nullopt;
  return fmt::format("{}, and {} peers miss its heartbeats", evidence, accusations.count);
}

// When a partition splits the nodes but not the monitors, each side accuses the other. A node that
// forms the only working pair of some group then has to stay up.
bool FailureDetector::is_needed_for_quorum(NodeId id) const {
  return std::ranges::any_of(view_.get_node(id).groups, [&](GroupId group) {
    const auto& members = view_.get_map().get_group(group).members;
    if (!contains_node(members, id)) return false;
    boost::container::static_vector<NodeId, kReplicaCount> others;
    for (const Member& member : members) {
      if (member.node != id && view_.is_available(member)) others.push_back(member.node);
    }
    if (others.size() == 2 && has_working_link(view_, others[0], others[1])) return false;
    return std::ranges::any_of(others, [&](NodeId other) {
      // Two silent nodes accuse nobody, which shows nothing about their link.
      return (view_.is_heard(id) || view_.has_recent_report(other)) &&
             has_working_link(view_, id, other);
    });
  });
}

}  // namespace picket
