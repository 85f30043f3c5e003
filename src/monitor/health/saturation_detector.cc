#include "monitor/health/saturation_detector.h"

#include <algorithm>

#include "base/test_hooks.h"

namespace picket {
namespace {

// With at least one node in this many down, most groups have lost a member.
constexpr int kDownShareDivisor = 5;
constexpr uint32_t kMinThrottledPercent = 30;
// If more than one node in this many is throttled, the others could not take their roles.
constexpr size_t kThrottledShareDivisor = 8;
// Longer than the clients remember one stall.
constexpr Duration kMinThrottledTime = std::chrono::seconds(2);

bool has_large_failure(const ClusterMap& map) {
  const auto down_count = std::ranges::count_if(
      map.nodes, [](const NodeRecord& record) { return record.in && !record.up; });
  return down_count * kDownShareDivisor >= std::ranges::count(map.nodes, true, &NodeRecord::in);
}

}  // namespace

std::vector<NodeId> SaturationDetector::find_saturated_nodes(const std::vector<NodeId>& nodes) {
  std::map<NodeId, TimePoint> start_times;
  if (has_large_failure(view_.get_map()) && !PICKET_WEAKENED("ignore_throttled_clients")) {
    for (const NodeId id : nodes) {
      if (view_.get_node(id).load.throttled_percent() < kMinThrottledPercent) continue;
      const auto earlier = start_times_.find(id);
      start_times[id] = earlier == start_times_.end() ? view_.get_time() : earlier->second;
    }
  }
  if (start_times.size() * kThrottledShareDivisor > nodes.size() &&
      !PICKET_WEAKENED("demote_in_common_throttling")) {
    start_times.clear();
  }
  start_times_ = std::move(start_times);
  std::vector<NodeId> saturated_nodes;
  for (const auto& [id, start_time] : start_times_) {
    if (view_.get_time() - start_time >= kMinThrottledTime) saturated_nodes.push_back(id);
  }
  return saturated_nodes;
}

}  // namespace picket
