#include "monitor/erasure/fragment_domains.h"

#include <fmt/format.h>

#include <set>

#include "base/test_hooks.h"
#include "monitor/erasure/erasure_setting.h"

namespace picket {
namespace {

template <class Key>
uint32_t get_dense_index(std::map<Key, uint32_t>& indexes, const Key& key) {
  return indexes.emplace(key, indexes.size()).first->second;
}

bool has_holders(const ClusterMap& map) {
  return std::ranges::any_of(map.sets, [](const SetRecord& set) { return !set.holders.empty(); });
}

uint32_t divide_up(uint32_t dividend, uint32_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

}  // namespace

FragmentDomains::FragmentDomains(const ClusterView& view) : nodes(view.get_map().nodes.size()) {
  std::map<uint32_t, uint32_t> zones;
  std::map<uint32_t, uint32_t> racks;
  std::map<std::string_view, uint32_t> hosts;
  bool has_unzoned_node = false;
  for (const NodeId id : view.get_node_ids()) {
    const NodeRecord& record = view.get_map().get_node(id);
    FragmentNode& node = nodes[to_number(id)];
    node.weight = record.in ? record.weight : 0;
    node.rack = get_dense_index(racks, record.rack);
    node.host = get_dense_index<std::string_view>(hosts, view.get_draft().get_details(id).host());
    if (record.zone) node.zone = get_dense_index(zones, *record.zone);
    has_unzoned_node |= !record.zone && node.weight > 0;
    node.can_receive = view.can_receive_replicas(id) && view.has_recent_report(id) &&
                       !view.is_in_maintenance(id) && !view.get_node(id).is_stopping;
  }
  rack_kind = racks.size() > 1 ? "rack" : "host";
  if (racks.size() <= 1 && hosts.size() <= 1) rack_kind = "node";
  for (uint32_t id = 0; id < nodes.size(); ++id) {
    if (has_unzoned_node || zones.size() < kReplicaCount) nodes[id].zone.reset();
    if (racks.size() <= 1) nodes[id].rack = hosts.size() > 1 ? nodes[id].host : id;
  }
}

Status FragmentDomains::check_code(ErasureCode code) const {
  const uint32_t fragment_count = code.count_fragments();
  const uint32_t holder_count = count_separated_holders(nodes, code);
  if (holder_count == fragment_count) return {};
  size_t node_count = 0;
  std::set<uint32_t> racks;
  std::set<uint32_t> zones;
  for (const FragmentNode& node : nodes) {
    if (node.weight == 0) continue;
    ++node_count;
    racks.insert(node.rack);
    if (node.zone) zones.insert(*node.zone);
  }
  const auto make_error = [&](const std::string& need) {
    return Status(StatusCode::kConditionFailed,
                  fmt::format("the code {} needs {}", format_erasure_code(code), need));
  };
  if (node_count < fragment_count) {
    return make_error(fmt::format("{} nodes, and {} can hold data", fragment_count, node_count));
  }
  const uint32_t rack_limit = std::max(code.parity_count - 1, 1U);
  const auto describe_need = [&](std::string_view kind, uint32_t limit, size_t count) {
    return fmt::format(
        "{0} {1}s, because a {1} may have at most {2} of its {3} fragments, and {4} "
        "can hold data",
        divide_up(fragment_count, limit), kind, limit, fragment_count, count);
  };
  if (racks.size() * rack_limit < fragment_count) {
    return make_error(describe_need(rack_kind, rack_limit, racks.size()));
  }
  if (!zones.empty() && zones.size() * code.parity_count < fragment_count) {
    return make_error(describe_need("zone", code.parity_count, zones.size()));
  }
  return make_error(fmt::format(
      "{} nodes, with at most {} in a {}{}, and only {} nodes fit those limits", fragment_count,
      rack_limit, rack_kind,
      zones.empty() ? "" : fmt::format(" and {} in a zone", code.parity_count), holder_count));
}

Status check_fragment_separation(const ClusterView& view, std::span<const NodeId> leaving) {
  const ClusterMap& map = view.get_map();
  if (!has_holders(map) || PICKET_WEAKENED("drain_without_fragment_separation")) return {};
  FragmentDomains before(view);
  // A node that is down receives no fragment, and will be marked out unless it returns.
  for (const bool counts_down_nodes : {true, false}) {
    for (uint32_t id = 0; id < map.nodes.size(); ++id) {
      if (!counts_down_nodes && !map.nodes[id].up) before.nodes[id].weight = 0;
    }
    FragmentDomains after = before;
    for (const NodeId id : leaving) after.nodes[to_number(id)].weight = 0;
    if (count_separated_holders(after.nodes, map.erasure_code) <
        count_separated_holders(before.nodes, map.erasure_code)) {
      return {StatusCode::kConditionFailed,
              fmt::format("without those nodes, {}: add or start nodes first, convert back with "
                          "erasure_code=replicas, or pass --force",
                          after.check_code(map.erasure_code).message())};
    }
  }
  return {};
}

Status check_holder_count(const ClusterView& view, std::span<const NodeId> leaving) {
  const ClusterMap& map = view.get_map();
  if (!has_holders(map)) return {};
  const size_t node_count = std::ranges::count_if(view.get_node_ids(), [&](NodeId id) {
    const NodeRecord& node = map.get_node(id);
    return node.in && node.weight > 0 && std::ranges::count(leaving, id) == 0;
  });
  if (node_count >= map.erasure_code.count_fragments()) return {};
  return {StatusCode::kConditionFailed,
          fmt::format("{} other nodes are in, and the code {} needs {}: add nodes, or convert "
                      "back with erasure_code=replicas",
                      node_count, format_erasure_code(map.erasure_code),
                      map.erasure_code.count_fragments())};
}

}  // namespace picket
