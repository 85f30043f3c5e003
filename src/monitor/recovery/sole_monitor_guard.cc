#include "monitor/recovery/sole_monitor_guard.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <string_view>

namespace picket {
namespace {

// The nodes of one host may have been restored together with the monitor.
constexpr size_t kRequiredHostCount = 2;

}  // namespace

void SoleMonitorGuard::on_ping(NodeId node, const proto::MonitorPing& ping) {
  views_[node] = {ping.cluster_id(), std::max(ping.known_epoch(), ping.stored_epoch()),
                  ping.monitor_count()};
}

std::string SoleMonitorGuard::explain_outdated_log(NodeId node, uint64_t uncommitted_count) const {
  const ClusterMap& map = state_.get_map();
  const NodeView& view = views_.at(node);
  if (map.cluster_id == 0 || view.cluster_id != map.cluster_id ||
      view.epoch <= to_number(map.epoch) + uncommitted_count) {
    return {};
  }
  return fmt::format(
      "node {} has seen the map of epoch {}, and the only monitor's log ends at epoch {}: see "
      "`picket monitor rebuild`",
      to_number(node), view.epoch, to_number(map.epoch));
}

std::string SoleMonitorGuard::explain_wait(uint64_t uncommitted_count) const {
  const ClusterMap& map = state_.get_map();
  std::set<NodeId> heard_nodes;
  for (const auto& [node, view] : views_) {
    if (view.cluster_id != 0 && map.cluster_id != 0 && view.cluster_id != map.cluster_id) continue;
    if (view.monitor_count > 1 && !has_declaration_) {
      return fmt::format(
          "node {} knows {} monitors, and this one's log has no other: start them or, if they were "
          "removed, run `picket monitor lost`",
          to_number(node), view.monitor_count);
    }
    if (std::string reason = explain_outdated_log(node, uncommitted_count); !reason.empty())
      return reason;
    heard_nodes.insert(node);
  }
  std::set<std::string_view> hosts;
  std::set<std::string_view> heard_hosts;
  for (const proto::NodeDetails& details : state_.get_tables().nodes) {
    const NodeId node{details.node()};
    if (map.get_node(node).incarnation == 0) continue;
    hosts.insert(details.host());
    if (heard_nodes.contains(node)) heard_hosts.insert(details.host());
  }
  const size_t required_count = std::min(kRequiredHostCount, hosts.size());
  if (has_declaration_ || heard_hosts.size() >= required_count) return {};
  return fmt::format(
      "after a reboot the only monitor waits for the nodes of {} hosts, and has heard {}: start "
      "them or, if no other monitor exists, run `picket monitor lost`",
      required_count, heard_hosts.size());
}

}  // namespace picket
