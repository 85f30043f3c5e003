#include "monitor/recovery/sole_monitor_guard.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <string_view>

#include "base/test_hooks.h"

namespace picket {
namespace {

// The nodes of one host may have been restored together with the monitor.
constexpr size_t kRequiredHostCount = 2;

}  // namespace

void SoleMonitorGuard::on_ping(NodeId node, const proto::MonitorPing& ping) {
  views_[node] = {ping.cluster_id(), std::max(ping.known_epoch(), ping.stored_epoch()),
                  ping.monitor_count()};
}

const MonitorState& SoleMonitorGuard::get_last_state() {
  // The log does not grow while its only member waits.
  if (last_state_ && last_state_->get_tables().sequence >= state_.get_tables().sequence) {
    return *last_state_;
  }
  last_state_ = state_;
  for (const std::string& command : log_.list_unapplied_commands()) {
    proto::StateChange change;
    if (change.ParseFromString(command)) static_cast<void>(last_state_->apply_change(change));
  }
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
  size_t node_count = 0;
  size_t heard_count = 0;
  std::set<std::string_view> hosts;
  std::set<std::string_view> heard_hosts;
  for (const proto::NodeDetails& details : state.get_tables().nodes) {
    const NodeId node{details.node()};
    if (map.get_node(node).incarnation == 0) continue;
    ++node_count;
    hosts.insert(details.host());
    if (!heard_nodes.contains(node)) continue;
    ++heard_count;
    heard_hosts.insert(details.host());
  }
  const size_t required_host_count = std::min(kRequiredHostCount, hosts.size());
  const bool has_majority =
      2 * heard_count > node_count || PICKET_WEAKENED("sole_monitor_without_majority");
  if (has_declaration_ || node_count == 0 ||
      (has_majority && heard_hosts.size() >= required_host_count)) {
    return {};
  }
  return fmt::format(
      "the only monitor waits for {} of its {} nodes, on at least {} hosts, and has heard {}: "
      "start "
      "them or, if no other monitor exists and this is its newest disk, run `picket monitor lost`",
      node_count / 2 + 1, node_count, required_host_count, heard_count);
}

}  // namespace picket
