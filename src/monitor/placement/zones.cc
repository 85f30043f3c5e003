#include "monitor/placement/zones.h"

#include <fmt/format.h>

namespace picket {

Zones::Zones(const ClusterMap& map) : map_(map) {
  for (uint32_t id = 0; id < map.nodes.size(); ++id) {
    const NodeRecord& node = map.nodes[id];
    if (!node.in || node.weight == 0) continue;
    if (!node.zone) {
      unzoned_node_ = unzoned_node_.value_or(id);
      continue;
    }
    ++states_[*node.zone].node_count;
    states_[*node.zone].down_count += node.up ? 0 : 1;
  }
}

bool Zones::is_in_failed_zone(NodeId id) const {
  const NodeRecord& node = map_.get_node(id);
  if (node.up || !node.zone || !are_in_force()) return false;
  const auto found = states_.find(*node.zone);
  return found != states_.end() && found->second.has_failed();
}

bool Zones::lacks_spare_zone() const {
  return states_.size() -
             std::ranges::count_if(states_ | std::views::values, &ZoneState::has_failed) <
         kReplicaCount;
}

bool Zones::withholds_mark_out(NodeId node) const {
  return is_in_failed_zone(node) && lacks_spare_zone();
}

size_t Zones::get_max_node_count() const {
  if (!are_in_force()) return 0;
  return std::ranges::max(states_ | std::views::values, {}, &ZoneState::node_count).node_count;
}

void Zones::add_problems(const MonitorSettings& settings, proto::ClusterStatus& status) const {
  if (unzoned_node_ && !states_.empty()) {
    status.add_problems(
        fmt::format("node {} has no zone, so placement ignores all zones: set `zone` on every node",
                    *unzoned_node_));
  }
  if (!are_in_force()) return;
  for (const auto& [zone, state] : states_) {
    if (!state.has_failed()) continue;
    std::string problem = fmt::format("zone {} is down: {} of its {} nodes", zone, state.down_count,
                                      state.node_count);
    if (lacks_spare_zone() && settings.mark_out_delay != Duration()) {
      problem += fmt::format("; they are not marked out for {} minutes (zone_mark_out_delay_ms)",
                             settings.get_zone_mark_out_delay() / std::chrono::minutes(1));
    }
    status.add_problems(std::move(problem));
  }
}

}  // namespace picket
