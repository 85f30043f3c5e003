#include "monitor/status/health.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "monitor/status/feed_status.h"

namespace picket {
namespace {

void add_space(proto::ClusterStatus& status) {
  proto::SpaceStatus& space = *status.mutable_space();
  std::set<uint64_t> file_systems;
  for (const proto::NodeStatus& node : status.nodes()) {
    if (!node.up() || !node.in()) continue;
    if (node.file_system_id() != 0 && !file_systems.insert(node.file_system_id()).second) continue;
    space.set_capacity_bytes(space.capacity_bytes() + node.disk().capacity_bytes());
    space.set_free_bytes(space.free_bytes() + node.disk().free_bytes());
  }
}

std::string_view judge_health(const proto::ClusterStatus& status) {
  if (status.is_from_map()) return status.has_monitor_leader() ? "unknown" : "error";
  if (status.groups().total() == 0 || status.groups().blocked() > 0) return "error";
  return status.problems().empty() ? "ok" : "warning";
}

void collect_erasure_metrics(const proto::ErasureStatus& erasure, MetricSink& sink) {
  const auto add_gauge = [&](const char* name, const char* help, auto value, const char* label) {
    sink.add_gauge(name, help, static_cast<double>(value), label);
  };
  add_gauge("cluster_coded_bytes", "The size of the coded bodies.", erasure.coded_bytes(), "");
  add_gauge("cluster_saved_bytes", "The space that coding saves.", erasure.saved_bytes(), "");
  add_gauge("cluster_coding_backlog_bytes", "Bodies that are due to be coded, or converted back.",
            erasure.backlog_bytes(), "");
  const char* help = "Fragments that their holders lack.";
  add_gauge("cluster_fragments", help, erasure.missing_fragment_count(), R"(state="missing")");
  add_gauge("cluster_fragments", help, erasure.moving_fragment_count(), R"(state="moving")");
  help = "Groups whose fragments have a problem.";
  add_gauge("cluster_coded_groups", help, erasure.degraded_group_count(), R"(state="degraded")");
  add_gauge("cluster_coded_groups", help, erasure.endangered_group_count(),
            R"(state="endangered")");
  add_gauge("cluster_coded_groups", help, erasure.unreported_group_count(),
            R"(state="unreported")");
  add_gauge("cluster_undecodable_bodies", "Coded bodies with too few fragments.",
            erasure.undecodable_count(), "");
  add_gauge("cluster_unseparated_sets", "Sets with too many holders in one rack or zone.",
            erasure.unseparated_set_count(), "");
  add_gauge("cluster_fragment_repair_bytes_per_second", "The rate of fragment repairs and moves.",
            erasure.repaired_bytes_per_s(), "");
  add_gauge("cluster_predicted_disk_reads_per_second",
            "The disk reads that coding the eligible bodies would add.",
            erasure.added_disk_reads_per_s(), "");
}

}  // namespace

void HealthJudge::complete_status(uint32_t required_feature_version, proto::ClusterStatus& status) {
  const std::optional<uint32_t> leader = log_.get_leader();
  if (leader && log_.is_cluster_confirmed()) status.set_monitor_leader(*leader);
  add_monitors(required_feature_version, status);
  servers_.add_servers(status);
  add_space(status);
  if (!status.is_from_map()) add_recovery_progress(*status.mutable_recovery());
  status.set_health(std::string(judge_health(status)));
}

void HealthJudge::add_monitors(uint32_t required_feature_version,
                               proto::ClusterStatus& status) const {
  for (const MonitorAddress& monitor : log_.get_monitors()) {
    const MonitorCondition condition = log_.get_condition(monitor.id);
    proto::MonitorStatus& entry = *status.add_monitors();
    entry.set_id(monitor.id);
    entry.set_address(monitor.address);
    entry.set_is_voter(monitor.is_voter);
    entry.set_is_reachable(condition.is_reachable && !condition.is_foreign);
    if (status.is_from_map()) continue;
    entry.set_can_commit(entry.is_reachable() && monitor.is_voter && condition.is_verified &&
                         !condition.is_disk_stalled &&
                         condition.feature_version >= required_feature_version);
    if (!condition.is_reachable) {
      status.add_problems(fmt::format("monitor {} does not answer", monitor.id));
    } else if (condition.is_foreign) {
      status.add_problems(fmt::format(
          "monitor {} runs on the data directory of another installation: stop it, empty that "
          "directory and start it again",
          monitor.id));
    } else if (condition.feature_version < required_feature_version) {
      status.add_problems(
          fmt::format("monitor {} is too old for this cluster: upgrade it", monitor.id));
    } else if (condition.is_disk_stalled) {
      status.add_problems(
          fmt::format("the disk of monitor {} hangs, so it counts towards no quorum", monitor.id));
    } else if (condition.contradicts_address(monitor.address)) {
      status.add_problems(
          fmt::format("monitor {0} was added with the address {1:?}, which is not its own: run "
                      "`picket monitor add {0} {2}`",
                      monitor.id, monitor.address, condition.address));
    } else if (!monitor.is_voter || !condition.is_verified) {
      status.add_problems(fmt::format("monitor {} is still catching up", monitor.id));
    } else if (condition.max_state_bytes) {
      status.add_problems(fmt::format("the disk of monitor {} is full", monitor.id));
    }
  }
}

std::string explain_monitor_stop(const proto::ClusterStatus& status,
                                 std::span<const NodeId> nodes) {
  std::set<std::string_view> stopped_hosts;
  std::set<std::string_view> running_hosts{""};
  for (const proto::NodeStatus& node : status.nodes()) {
    if (std::ranges::count(nodes, NodeId{node.id()}) != 0) {
      stopped_hosts.insert(node.host());
    } else if (node.up()) {
      running_hosts.insert(node.host());
    }
  }
  std::vector<uint32_t> stopped_ids;
  std::vector<uint32_t> failed_ids;
  size_t voter_count = 0;
  for (const proto::MonitorStatus& monitor : status.monitors()) {
    if (!monitor.is_voter()) continue;
    ++voter_count;
    if (!monitor.can_commit()) {
      failed_ids.push_back(monitor.id());
    } else if (stopped_hosts.contains(monitor.host()) && !running_hosts.contains(monitor.host())) {
      stopped_ids.push_back(monitor.id());
    }
  }
  const auto has_quorum = [&](size_t absent_count) { return 2 * absent_count < voter_count; };
  if (stopped_ids.empty() || !has_quorum(stopped_ids.size()) ||
      has_quorum(stopped_ids.size() + failed_ids.size())) {
    return {};
  }
  return fmt::format(
      "the monitors would lose their quorum: monitors {} run on the hosts of these nodes, and "
      "monitors {} are down or not ready",
      fmt::join(stopped_ids, ", "), fmt::join(failed_ids, ", "));
}

void HealthJudge::on_leader_status(const proto::ClusterStatus& status) {
  total_body_count_ = status.recovery().total_body_count();
  done_fraction_ = status.recovery().done_fraction();
}

void HealthJudge::add_recovery_progress(proto::RecoveryStatus& recovery) {
  if (!recovery.is_partial()) {
    const double remaining_count = recovery.remaining_body_count();
    const bool is_idle = remaining_count == 0 && recovery.running_move_count() == 0;
    total_body_count_ = is_idle ? 0 : std::max(total_body_count_, remaining_count);
    done_fraction_ = total_body_count_ > 0 ? 1 - remaining_count / total_body_count_ : 0;
  }
  recovery.set_total_body_count(total_body_count_);
  recovery.set_done_fraction(done_fraction_);
}

void collect_cluster_metrics(const proto::ClusterStatus& status, MetricSink& sink) {
  const auto add_nodes = [&](std::string_view label, const auto& matches) {
    sink.add_gauge("cluster_nodes", "Nodes in each state.",
                   static_cast<double>(std::ranges::count_if(status.nodes(), matches)), label);
  };
  add_nodes(R"(state="up")", [](const auto& node) { return node.up(); });
  add_nodes(R"(state="down")", [](const auto& node) { return !node.up(); });
  add_nodes(R"(state="out")", [](const auto& node) { return !node.in(); });
  add_nodes(R"(state="slow")", [](const auto& node) { return node.slow(); });
  add_nodes(R"(state="slow_not_demoted")", [](const auto& node) {
    return node.up() && !node.slow() && !node.slow_reason().empty();
  });
  add_nodes(R"(state="silent")",
            [](const auto& node) { return node.up() && node.silence_s() > 0; });
  add_nodes(R"(state="failed")", [](const auto& node) { return node.has_failed_recently(); });
  const proto::GroupCounts& groups = status.groups();
  const auto add_groups = [&](std::string_view label, uint32_t count) {
    sink.add_gauge("cluster_groups", "Groups in each state.", count, label);
  };
  add_groups(R"(state="total")", groups.total());
  add_groups(R"(state="active")", groups.active());
  add_groups(R"(state="inactive")", groups.total() - groups.active());
  add_groups(R"(state="blocked")", groups.blocked());
  add_groups(R"(state="unseparated")", groups.unseparated());
  add_groups(R"(state="clean")", groups.clean());
  add_groups(R"(state="degraded")", groups.degraded());
  add_groups(R"(state="moving")", groups.moving());
  const proto::SplitStatus& splits = status.splits();
  sink.add_gauge("cluster_pending_splits", "Groups that are due to split.",
                 splits.target_group_count() - groups.total(), "");
  sink.add_gauge("cluster_splits_blocked", "1 while a group is due to split, and cannot.",
                 splits.blocked_reason().empty() ? 0 : 1, "");
  sink.add_gauge("cluster_unreachable_monitors", "Monitors that the leader does not hear.",
                 static_cast<double>(std::ranges::count(status.monitors(), false,
                                                        &proto::MonitorStatus::is_reachable)),
                 "");
  sink.add_gauge("cluster_missing_bodies", "Bodies that replicas still have to copy.",
                 static_cast<double>(status.recovery().missing_body_count()), "");
  sink.add_gauge("cluster_recovery_bytes_per_second", "The rate of recovery.",
                 status.recovery().bytes_per_s(), "");
  sink.add_gauge(
      "cluster_down_gateways", "Gateways that have stopped calling the monitors.",
      static_cast<double>(std::ranges::count(status.gateways(), false, &proto::GatewayStatus::up)),
      "");
  sink.add_gauge("cluster_capacity_bytes", "The size of the disks of the nodes that are up and in.",
                 static_cast<double>(status.space().capacity_bytes()), "");
  sink.add_gauge("cluster_free_bytes", "The free part of cluster_capacity_bytes.",
                 static_cast<double>(status.space().free_bytes()), "");
  collect_erasure_metrics(status.erasure(), sink);
  collect_feed_metrics(status, sink);
}

}  // namespace picket
