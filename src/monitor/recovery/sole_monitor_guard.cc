#include "monitor/recovery/sole_monitor_guard.h"

#include <fmt/format.h>

#include <algorithm>
#include <string_view>

#include "base/test_hooks.h"

namespace picket {
namespace {

struct NodeCounts {
  size_t total_count = 0;
  size_t heard_count = 0;
  size_t starting_count = 0;  // Those of `heard_count` that know only what their disks hold.
};

}  // namespace

void SoleMonitorGuard::on_ping(NodeId node, const proto::MonitorPing& ping) {
  views_[node] = {ping.cluster_id(), std::max(ping.known_epoch(), ping.stored_epoch()),
                  ping.monitor_count(), ping.known_epoch() != 0};
}

const MonitorState& SoleMonitorGuard::get_last_state() {
  // The log does not grow while its only member waits.
  if (last_state_ && last_state_->get_tables().sequence >= state_.get_tables().sequence) {
    return *last_state_;
  }
  last_state_ = state_;
  last_state_->apply_commands(log_.list_unapplied_commands());
  return *last_state_;
}

std::string SoleMonitorGuard::explain_outdated_log(NodeId node, const ClusterMap& map) const {
  const NodeView& view = views_.at(node);
  if (map.cluster_id == 0 || view.cluster_id != map.cluster_id ||
      view.epoch <= to_number(map.epoch)) {
    return {};
  }
  return fmt::format(
      "node {} has seen the map of epoch {}, and the only monitor's log ends at epoch {}: see "
      "`picket monitor rebuild`",
      to_number(node), view.epoch, to_number(map.epoch));
}

std::string SoleMonitorGuard::explain_wait() {
  const MonitorState& state = get_last_state();
  const ClusterMap& map = state.get_map();
  std::set<NodeId> heard_nodes;
  for (const auto& [node, view] : views_) {
    if (view.cluster_id != 0 && map.cluster_id != 0 && view.cluster_id != map.cluster_id) continue;
    if (view.monitor_count > 1 && !has_declaration_) {
      return fmt::format(
          "node {} knows {} monitors, and this one's log has no other: start them or, if they were "
          "removed, run `picket monitor lost`",
          to_number(node), view.monitor_count);
    }
    if (std::string reason = explain_outdated_log(node, map); !reason.empty()) return reason;
    // An empty disk has lost its epoch. A cluster without groups may not have written to it yet.
    if (view.cluster_id != 0 || map.groups.empty()) heard_nodes.insert(node);
  }
  return has_declaration_ ? "" : explain_missing_nodes(state, heard_nodes);
}

std::string SoleMonitorGuard::explain_missing_nodes(const MonitorState& state,
                                                    const std::set<NodeId>& heard_nodes) const {
  NodeCounts cluster;
  std::map<std::string_view, NodeCounts> hosts;
  for (const proto::NodeDetails& details : state.get_tables().nodes) {
    const NodeId node{details.node()};
    if (state.get_map().get_node(node).incarnation == 0) continue;
    for (NodeCounts* counts : {&cluster, &hosts[details.host()]}) {
      ++counts->total_count;
      if (!heard_nodes.contains(node)) continue;
      ++counts->heard_count;
      if (!views_.at(node).has_map) ++counts->starting_count;
    }
  }
  if (cluster.total_count == 0 || PICKET_WEAKENED("sole_monitor_without_majority")) return {};
  constexpr std::string_view kRemedy =
      "start them or, if no other monitor exists and this is its newest disk, run `picket monitor "
      "lost`";
  const size_t majority_count = cluster.total_count / 2 + 1;
  if (cluster.heard_count < majority_count) {
    return fmt::format("the only monitor waits for {} of its {} nodes, and has heard {}: {}",
                       majority_count, cluster.total_count, cluster.heard_count, kRemedy);
  }
  for (const auto& [name, host] : hosts) {
    const size_t other_count = cluster.heard_count - host.heard_count;
    if (cluster.heard_count - host.starting_count >= majority_count ||
        other_count == cluster.total_count - host.total_count ||
        (other_count != 0 && log_.is_verified()) ||
        PICKET_WEAKENED("sole_monitor_trusts_starting_nodes")) {
      continue;
    }
    return fmt::format(
        "the only monitor has heard {} of its {} nodes and waits for others, because those of host "
        "{:?} have restarted and may have old disks: {}",
        cluster.heard_count, cluster.total_count, name, kRemedy);
  }
  return {};
}

}  // namespace picket
