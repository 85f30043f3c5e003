// Prints how the cost of placement and the size of the cluster map grow with the cluster.
#include <fmt/format.h>

#include <array>
#include <chrono>
#include <cstdint>
#include <vector>

#include "base/check.h"
#include "map/map_codec.h"
#include "map/placement.h"

namespace picket {
namespace {

constexpr uint32_t kRackSize = 40;

template <class Work>
double measure_milliseconds(const Work& work) {
  const auto start_time = std::chrono::steady_clock::now();
  work();
  return std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now() - start_time)
      .count();
}

ClusterMap make_map(const std::vector<PlacementNode>& nodes,
                    const std::vector<GroupPlacement>& groups) {
  ClusterMap map;
  map.cluster_id = 1;
  map.epoch = Epoch{100};
  for (const PlacementNode& node : nodes) {
    map.nodes.push_back({1, BootId{1}, node.host + ":7401", node.rack, node.weight, true, true});
  }
  for (const GroupPlacement& group : groups) {
    GroupRecord& record = map.groups.emplace_back();
    record.primary = group.primary;
    record.interval_epoch = map.epoch;
    for (const NodeId node : group.nodes) record.members.push_back({node, 1});
  }
  return map;
}

void print_row(uint32_t node_count, uint32_t group_count) {
  std::vector<PlacementNode> nodes;
  for (uint32_t node = 0; node < node_count; ++node) {
    nodes.push_back({1, node / kRackSize, fmt::format("store{}.example.com", node)});
  }
  std::vector<GroupPlacement> groups(group_count);
  const auto place_groups = [&] {
    place_replicas(nodes, groups);
    place_primaries(nodes, groups);
  };
  const double creation_ms = measure_milliseconds(place_groups);
  const std::string snapshot = encode_map_snapshot(make_map(nodes, groups));
  ClusterMap map;
  const double decoding_ms =
      measure_milliseconds([&] { PICKET_CHECK(apply_map_delta(snapshot, map).ok()); });
  for (uint32_t node = 0; node < kRackSize; ++node) nodes[node].weight = 0;
  fmt::print("{:>6}{:>8}{:>12.0f}{:>14.0f}{:>14}{:>12}{:>12.1f}\n", node_count, group_count,
             creation_ms, measure_milliseconds(place_groups), snapshot.size() >> 10,
             (map.groups.size() * sizeof(GroupRecord)) >> 10, decoding_ms);
}

}  // namespace
}  // namespace picket

int main() {
  fmt::print(" nodes  groups  placing ms   rack out ms  snapshot KiB  memory KiB  decoding ms\n");
  for (const auto [node_count, group_count] : std::array<std::array<uint32_t, 2>, 4>{
           {{200, 24'000}, {600, 40'000}, {600, 72'000}, {1000, 120'000}}}) {
    picket::print_row(node_count, group_count);
  }
}
