#include "monitor/status/status_reporter.h"

#include <fmt/format.h>

#include <cmath>

#include "base/median.h"
#include "base/test_hooks.h"
#include "monitor/commands/destination_commands.h"
#include "monitor/erasure/former_holders.h"
#include "monitor/erasure/holder_state.h"
#include "monitor/health/failure_detector.h"
#include "monitor/placement/separation.h"
#include "monitor/placement/zones.h"
#include "monitor/recovery/chunk_checks.h"
#include "monitor/recovery/loss_commands.h"
#include "monitor/recovery/recovered_buckets.h"
#include "monitor/recovery/suspended_keys.h"
#include "monitor/status/feed_status.h"
#include "monitor/status/health.h"
#include "monitor/status/node_status.h"

namespace picket {
namespace {

constexpr size_t kMaxExampleCount = 3;
constexpr double kRateTimeConstantS = 5;

std::string_view describe_phase(proto::GroupPhase phase) {
  switch (phase) {
    case proto::GROUP_COPYING_LOG:
      return "its primary is copying the newest log";
    case proto::GROUP_WAITING_FOR_LEASE:
      return "its primary waits for the former primary's lease to end";
    case proto::GROUP_ACTIVATING:
      return "its activation entry has not committed";
    default:
      return "its primary waits for the members' replies";
  }
}

// Whether the missing_body_count of the node of `member` omits its new replica of `group`. The same
// report must decide this where it can: the primary's is earlier or later.
bool is_uncounted(const ClusterView& view, GroupId group, Member member) {
  const NodeObservation& node = view.get_node(member.node);
  return std::ranges::binary_search(node.uncounted_groups, to_number(group)) ||
         node.unreported_learner_epochs.contains(group);
}

bool holds_replica(const GroupRecord& record, Member member) {
  return contains_member(record.members, member) || contains_member(list_holders(record), member);
}

// Returns why no two of `nodes`, which are at least two, could commit a write. Empty if two could.
// A member that `primary` does not reach still counts as complete just after it has missed a write.
std::string explain_missing_quorum(const ClusterView& view, NodeId primary,
                                   std::span<const NodeId> nodes) {
  std::string cause;
  for (size_t index = 0; index < nodes.size(); ++index) {
    const NodeId first = nodes[index];
    for (const NodeId second : nodes.subspan(index + 1)) {
      if (view.has_hung_disk(first) || view.has_hung_disk(second)) {
        cause = fmt::format("the disk of node {} hangs",
                            to_number(view.has_hung_disk(first) ? first : second));
        continue;
      }
      const std::array links{std::pair(first, second), std::pair(primary, first),
                             std::pair(primary, second)};
      const auto* const cut_link = std::ranges::find_if(links, [&](const auto& link) {
        return !has_working_link(view, link.first, link.second);
      });
      if (cut_link == links.end()) return {};
      cause = fmt::format("nodes {} and {} do not reach each other", to_number(cut_link->first),
                          to_number(cut_link->second));
    }
  }
  return cause;
}

void encode_report(GroupId group, const GroupObservation& observation, proto::GroupReport& output) {
  output.set_group(to_number(group));
  output.set_interval_epoch(to_number(observation.interval_epoch));
  output.set_phase(observation.phase);
  output.set_last_sequence(observation.last_sequence);
  output.set_commit_sequence(observation.commit_sequence);
  output.set_blocked_reason(observation.blocked_reason);
  for (const ReplicaObservation& replica : observation.replicas) {
    proto::ReplicaReport& encoded = *output.add_replicas();
    encoded.set_node(to_number(replica.member.node));
    encoded.set_incarnation(replica.member.incarnation);
    encoded.set_boot_id(to_number(replica.boot_id));
    encoded.set_caught_up(replica.is_caught_up);
    encoded.set_complete(replica.is_complete);
    encoded.set_missing_body_count(replica.missing_body_count);
    encoded.set_durable_sequence(replica.durable_sequence);
  }
}

}  // namespace

proto::ClusterStatus describe_map(const ClusterMap& map, const MonitorTables& tables) {
  proto::ClusterStatus status;
  status.set_cluster_id(map.cluster_id);
  status.set_epoch(to_number(map.epoch));
  status.set_bucket_count(map.buckets.size());
  status.mutable_groups()->set_total(map.groups.size());
  status.mutable_splits()->set_split_count(map.split_count);
  status.mutable_splits()->set_target_group_count(map.get_layout().initial_count +
                                                  std::max(map.split_count, map.split_target));
  status.mutable_recovery()->set_paused(map.recovery_paused);
  for (uint32_t id = 0; id < map.nodes.size(); ++id) {
    const NodeRecord& record = map.nodes[id];
    const proto::NodeDetails& details = tables.nodes[id];
    if (record.incarnation == 0) continue;
    proto::NodeStatus& node = *status.add_nodes();
    node.set_id(id);
    node.set_rack(record.rack);
    if (record.zone) node.set_zone(*record.zone);
    node.set_file_system_id(details.attributes().file_system_id());
    node.set_address(record.address);
    node.set_host(details.host());
    node.set_up(record.up);
    node.set_in(record.in);
    node.set_slow(record.slow);
    node.set_weight(record.weight);
    node.set_primary_affinity(details.has_primary_affinity() ? details.primary_affinity() : 1);
    node.set_incarnation(record.incarnation);
    node.set_boot_id(to_number(record.boot_id));
    node.set_has_failed_recently(details.flap_count() > 0);
    if (!record.up) node.set_down_reason(details.down_reason());
    if (record.slow) node.set_slow_reason(details.slow_reason());
    node.set_in_maintenance(details.maintenance_remaining_ms() > 0);
  }
  return status;
}

StatusReporter::StatusReporter(const ClusterView& view, const Planner& planner)
    : view_(view), planner_(planner), sample_time_(view.get_time()) {}

void StatusReporter::sample_progress() {
  const double elapsed_s = std::chrono::duration<double>(view_.get_time() - sample_time_).count();
  if (elapsed_s <= 0) return;
  sample_time_ = view_.get_time();
  const auto update_rate = [&](double& rate, uint64_t& sampled, uint64_t total) {
    const double current = static_cast<double>(total - std::exchange(sampled, total)) / elapsed_s;
    const double weight = rate == 0 ? 1 : 1 - std::exp(-elapsed_s / kRateTimeConstantS);
    rate += weight * (current - rate);
    if (rate < 0.01) rate = 0;
  };
  update_rate(bodies_per_s_, sampled_body_count_, view_.get_recovered_body_count());
  update_rate(bytes_per_s_, sampled_bytes_, view_.get_recovered_bytes());
  erasure_reporter_.sample_progress(elapsed_s);
  cut_links_.sample_links();

  active_times_.resize(view_.get_map().groups.size(), sample_time_);
  for (const GroupId group : view_.get_map().get_group_ids()) {
    TimePoint& time = active_times_[view_.get_map().get_layout().get_index(group)];
    // A group that moves can be between two intervals at several samples in a row.
    time = view_.is_active(group) ? sample_time_
                                  : std::max(time, view_.get_group(group).activation_time);
  }
}

bool StatusReporter::is_stalled(GroupId group) const {
  return is_commit_stalled(view_, group) || cut_links_.isolates_primary(group);
}

bool StatusReporter::is_blocked(GroupId group) const {
  const uint32_t index = view_.get_map().get_layout().get_index(group);
  return !view_.has_available_majority(view_.get_map().get_group(group).members) ||
         has_only_silent_members(view_, group) ||
         (index < active_times_.size() && sample_time_ - active_times_[index] >= kBlockedDelay);
}

bool StatusReporter::holds_copy(GroupId group, Member member) const {
  if (PICKET_WEAKENED("status_counts_every_member")) return true;
  return view_.is_complete(group, member) && view_.get_node(member.node).has_reported &&
         view_.get_silence(member.node) < 2 * view_.get_report_timeout();
}

size_t StatusReporter::count_copies(GroupId group) const {
  return std::ranges::count_if(view_.get_map().get_group(group).members,
                               [&](Member member) { return holds_copy(group, member); });
}

bool StatusReporter::is_clean(GroupId group) const {
  return view_.is_active(group) && count_copies(group) == kReplicaCount &&
         planner_.is_placed(group) && !is_stalled(group) && has_all_fragments(view_, group);
}

std::string StatusReporter::explain_member(GroupId group, Member member) const {
  const uint32_t id = to_number(member.node);
  if (view_.get_map().is_retired(member)) return fmt::format("node {} has lost its disk", id);
  if (!view_.is_available(member)) return fmt::format("node {} is down", id);
  if (view_.has_kept_copy(group, member.node)) return fmt::format("node {} has a kept copy", id);
  if (view_.has_unsplit_ancestor(group, member.node)) {
    return fmt::format("node {} is splitting its replica", id);
  }
  if (cut_links_.is_cut(view_.get_map().get_group(group).primary, member.node)) {
    return fmt::format("node {} is cut off from the primary", id);
  }
  if (!view_.is_active(group) || holds_copy(group, member)) return {};
  const ReplicaObservation* replica = view_.find_replica(group, member);
  if (replica == nullptr) return fmt::format("node {} has not answered the primary", id);
  if (!replica->is_caught_up) return fmt::format("node {} is catching up", id);
  if (replica->is_complete) return fmt::format("node {} is not reporting", id);
  if (replica->missing_body_count == 0) {
    return fmt::format("node {} has not confirmed that it has every body", id);
  }
  return fmt::format("node {} lacks {} bodies", id, replica->missing_body_count);
}

std::string StatusReporter::explain_group(GroupId group) const {
  const GroupRecord& record = view_.get_map().get_group(group);
  const GroupObservation& observation = view_.get_group(group);
  std::vector<std::string> causes;
  for (const Member& member : record.members) {
    if (std::string cause = explain_member(group, member); !cause.empty()) causes.push_back(cause);
  }
  if (!view_.has_available_majority(record.members)) {
    causes.emplace_back("too few members are up: restart one, or accept the loss of the group");
  } else if (is_commit_stalled(view_, group)) {
    causes.emplace_back("its writes do not commit, because fewer than two members store them");
  } else if (!view_.is_active(group)) {
    if (observation.interval_epoch != record.interval_epoch ||
        observation.phase == proto::GROUP_ACTIVE) {
      causes.push_back(
          fmt::format("its primary, node {}, has not reported on it", to_number(record.primary)));
    } else if (observation.blocked_reason.empty()) {
      causes.emplace_back(describe_phase(observation.phase));
    } else {
      causes.push_back(observation.blocked_reason);
    }
  }
  if (record.members.size() < kReplicaCount) {
    causes.push_back(fmt::format("it has {} of {} members", record.members.size(), kReplicaCount));
  }
  for (const Member& learner : record.learners) {
    causes.push_back(fmt::format("it is being copied to node {}", to_number(learner.node)));
  }
  if (!record.next_members.empty()) {
    causes.emplace_back("its members are changing");
  } else if (record.learners.empty() && planner_.has_targets() && !planner_.is_placed(group)) {
    causes.emplace_back(view_.get_map().recovery_paused ? "it must move, but recovery is paused"
                                                        : "it waits for its turn to move");
  }
  if (view_.is_active(group) && !has_all_fragments(view_, group)) {
    causes.push_back(explain_fragments(view_, group));
  }
  return fmt::to_string(fmt::join(causes, "; "));
}

void StatusReporter::add_groups(proto::ClusterStatus& status) const {
  proto::GroupCounts& counts = *status.mutable_groups();
  proto::RecoveryStatus& recovery = *status.mutable_recovery();
  std::vector<GroupId> blocked_examples;
  std::vector<GroupId> degraded_examples;
  uint32_t stranded_count = 0;
  for (const GroupId group : view_.get_map().get_group_ids()) {
    const GroupRecord& record = view_.get_map().get_group(group);
    const bool is_placed = planner_.is_placed(group);
    if (!record.learners.empty() || !record.next_members.empty()) {
      recovery.set_running_move_count(recovery.running_move_count() + 1);
    } else if (!is_placed) {
      recovery.set_waiting_move_count(recovery.waiting_move_count() + 1);
    }
    const auto is_out = [&](Member member) { return !view_.get_map().get_node(member.node).in; };
    stranded_count += is_placed && std::ranges::any_of(record.members, is_out) ? 1 : 0;
    if (const bool has_stalled = is_stalled(group); has_stalled || !view_.is_active(group)) {
      if (!has_stalled && !is_blocked(group)) continue;
      counts.set_blocked(counts.blocked() + 1);
      if (blocked_examples.size() < kMaxExampleCount) blocked_examples.push_back(group);
      continue;
    }
    counts.set_active(counts.active() + 1);
    if (count_copies(group) < kReplicaCount) {
      counts.set_degraded(counts.degraded() + 1);
      if (degraded_examples.size() < kMaxExampleCount) degraded_examples.push_back(group);
    } else if (is_placed && has_all_fragments(view_, group)) {
      counts.set_clean(counts.clean() + 1);
    }
  }
  counts.set_moving(recovery.running_move_count() + recovery.waiting_move_count());
  const auto add_problems = [&](uint32_t count, std::string_view state, const auto& examples) {
    if (count == 0) return;
    status.add_problems(fmt::format("{} of {} groups {}", count, counts.total(), state));
    for (const GroupId group : examples) {
      status.add_problems(fmt::format("group {}: {}", to_number(group), explain_group(group)));
    }
  };
  add_problems(counts.blocked(), "are not known to serve requests", blocked_examples);
  add_problems(counts.total() - counts.active() - counts.blocked(),
               "are changing their primary or members", std::vector<GroupId>());
  add_problems(counts.degraded(), "have fewer than three complete copies", degraded_examples);
  add_problems(counts.moving(), "are moving to other nodes", std::vector<GroupId>());
  add_problems(stranded_count, "have a member that is out, and no node can replace it",
               std::vector<GroupId>());
}

void StatusReporter::add_separation(proto::ClusterStatus& status) const {
  const FailureDomains domains(view_);
  std::vector<std::string> examples;
  uint32_t count = 0;
  for (const GroupId group : view_.get_map().get_group_ids()) {
    const std::string domain = domains.find_shared_domain(view_.get_map().get_group(group));
    if (!domain.empty() && count++ < kMaxExampleCount) {
      examples.push_back(fmt::format("group {} in {}", to_number(group), domain));
    }
  }
  status.mutable_groups()->set_unseparated(count);
  if (count == 0) return;
  status.add_problems(fmt::format(
      "{0} of {1} groups have two copies in one {2}, such as {3}: they need nodes in three {2}s",
      count, status.groups().total(), domains.get_kind(), fmt::join(examples, ", ")));
}

void StatusReporter::add_recovery(proto::ClusterStatus& status) {
  proto::RecoveryStatus& recovery = *status.mutable_recovery();
  uint32_t uncounted_group_count = recovery.waiting_move_count();
  std::vector<double> objects_per_replica;
  recovery.set_is_partial(!planner_.has_targets() || !planner_.is_plan_current());
  for (const proto::NodeStatus& node : status.nodes()) {
    if (!node.up()) continue;
    if (!view_.get_node(NodeId{node.id()}).has_reported) recovery.set_is_partial(true);
    recovery.set_missing_body_count(recovery.missing_body_count() + node.missing_body_count());
    const Member member{NodeId{node.id()}, node.incarnation()};
    uint32_t replica_count = 0;
    for (const GroupId group : view_.get_node(member.node).groups) {
      if (is_uncounted(view_, group, member)) {
        ++uncounted_group_count;
      } else if (holds_replica(view_.get_map().get_group(group), member)) {
        ++replica_count;
      }
    }
    if (replica_count == 0 || node.disk().object_count() == 0) continue;
    objects_per_replica.push_back(static_cast<double>(node.disk().object_count()) / replica_count);
  }
  recovery.set_bodies_per_s(bodies_per_s_);
  recovery.set_bytes_per_s(bytes_per_s_);
  const double remaining_body_count =
      static_cast<double>(recovery.missing_body_count()) +
      uncounted_group_count * compute_median(std::move(objects_per_replica));
  recovery.set_remaining_body_count(remaining_body_count);
  if (const auto time_s = recovery_estimator_.estimate_remaining_s(view_.get_time(), recovery)) {
    recovery.set_remaining_s(*time_s);
  }
  if (recovery.paused()) status.add_problems("recovery is paused");
}

proto::ClusterStatus StatusReporter::make_status() {
  proto::ClusterStatus status = describe_map(view_.get_map(), view_.get_draft().get_tables());
  status.set_epoch(to_number(view_.get_draft().get_latest_epoch()));
  if (view_.get_map().groups.empty()) {
    status.add_problems(fmt::format(
        "there are no groups yet: {} nodes are up and {} are needed (initial_node_count)",
        std::ranges::count_if(status.nodes(), &proto::NodeStatus::up),
        view_.get_settings().initial_node_count));
  }
  add_nodes(view_, status);
  cut_links_.add_problem(status);
  add_groups(status);
  add_separation(status);
  add_loss_problems(view_, status);
  add_unchecked_loss_problem(view_.get_draft(), status);
  add_recovered_bucket_problem(view_.get_map(), status);
  add_suspended_key_problem(view_.get_draft().get_tables(), status);
  add_feeds(view_, status);
  add_destination_problems(view_.get_draft(), status);
  add_recovery(status);
  erasure_reporter_.add_status(status);
  return status;
}

CommandResult StatusReporter::describe_group(uint32_t group_number) const {
  if (Status status = validate_group(view_, group_number); !status.ok()) return status;
  const GroupId group{group_number};
  const GroupRecord& record = view_.get_map().get_group(group);
  proto::AdminResult result;
  proto::GroupDetails& details = *result.mutable_group();
  encode_group_record(group, record, *details.mutable_record());
  if (view_.get_group(group).interval_epoch == record.interval_epoch) {
    encode_report(group, view_.get_group(group), *details.mutable_report());
  }
  add_coding_details(view_, group, details);
  details.set_active(view_.is_active(group) && !is_stalled(group));
  details.set_clean(is_clean(group));
  details.set_explanation(explain_group(group));
  details.set_shared_domain(FailureDomains(view_).find_shared_domain(record));
  if (planner_.has_targets()) {
    for (const NodeId node : planner_.get_target(group).nodes) {
      if (node != kNoNode) details.add_target_nodes(to_number(node));
    }
  }
  return result;
}

CommandResult StatusReporter::list_events(uint32_t limit) const {
  const std::deque<proto::Event>& events = view_.get_draft().get_tables().events;
  const size_t count = limit == 0 ? events.size() : std::min<size_t>(limit, events.size());
  proto::AdminResult result;
  result.mutable_events()->Add(events.end() - static_cast<std::ptrdiff_t>(count), events.end());
  return result;
}

CommandResult StatusReporter::check_stop(const proto::NodeSelector& selector,
                                         const proto::ClusterStatus& status) const {
  const Result<std::vector<NodeId>> nodes = select_nodes(view_, selector);
  if (!nodes.ok()) return nodes.status();
  const auto is_selected = [&](Member member) {
    return std::ranges::binary_search(*nodes, member.node);
  };
  const bool is_whole_zone = selector.zones_size() == 1 && Zones(view_.get_map()).are_in_force() &&
                             std::ranges::all_of(*nodes, [&](NodeId id) {
                               return view_.get_map().get_node(id).zone == selector.zones(0);
                             });
  proto::AdminResult result;
  proto::StopCheck& check = *result.mutable_stop_check();
  for (const GroupId group : view_.get_map().get_group_ids()) {
    // Returns an empty string if the stop leaves `members` a quorum.
    const auto explain_refusal = [&](const auto& members) -> std::string {
      const auto is_stopped = [&](Member member) {
        return is_selected(member) && view_.is_available(member);
      };
      if (std::ranges::none_of(members, is_stopped)) return {};
      std::vector<NodeId> remaining_nodes;
      for (const Member& member : members) {
        if (!is_selected(member) && view_.is_active(group) && holds_copy(group, member)) {
          remaining_nodes.push_back(member.node);
        }
      }
      if (remaining_nodes.size() < 2) {
        const std::string cause = explain_group(group);
        return "would keep fewer than two complete replicas: " +
               (cause.empty() ? "several of its members would stop" : cause);
      }
      const std::string cause =
          explain_missing_quorum(view_, view_.get_map().get_group(group).primary, remaining_nodes);
      return cause.empty() ? "" : "could not commit writes: " + cause;
    };
    const GroupRecord& record = view_.get_map().get_group(group);
    std::string reason = explain_refusal(record.members);
    if (reason.empty()) reason = explain_refusal(record.next_members);
    if (reason.empty()) reason = explain_holder_stop(view_, group, *nodes, is_whole_zone);
    if (reason.empty()) continue;
    check.set_blocked_group_count(check.blocked_group_count() + 1);
    if (check.blocked_group_count() > kMaxExampleCount) continue;
    check.add_reasons(fmt::format("group {} {}", to_number(group), reason));
  }
  check.set_monitor_reason(explain_monitor_stop(status, *nodes));
  check.set_ok(check.blocked_group_count() == 0 && check.monitor_reason().empty());
  return result;
}

}  // namespace picket
