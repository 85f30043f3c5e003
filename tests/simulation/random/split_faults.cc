// Splits of groups, in any state of the groups and their nodes.
#include "monitor/placement/split_policy.h"
#include "simulation/random/fault_injector.h"

namespace picket::sim {

using namespace std::chrono_literals;

bool FaultInjector::split_groups(const Target& /*target*/) {
  constexpr size_t kMaxGroupCount = 12;
  const ClusterMap& map = cluster_.get_map();
  if (map.feature_version < kSplitFeatureVersion || map.groups.size() >= kMaxGroupCount)
    return false;
  cluster_.get_settings().monitor.split_small_group_entries = random_.draw_choice({0, 2000});
  uint64_t& min_replica_count = cluster_.get_settings().monitor.min_replicas_per_node;
  if (plan_.cluster.group_count == 0 && min_replica_count < 4 && random_.draw_bool(0.5)) {
    min_replica_count *= 2;
    return true;
  }
  // Only a forced split happens in a group that is not active. Several of them make nodes skip
  // maps.
  const auto group_count = map.groups.size() + random_.draw_choice<uint32_t>({1, 1, 2, 3});
  const bool is_forced = random_.draw_bool(0.7);
  for (size_t count = map.groups.size(); count < group_count; ++count) {
    schedule(random_.draw_duration({0ms, count == map.groups.size() ? 0ms : 150ms}),
             [=, this] { send_command(make_split_command(group_count, is_forced)); });
    if (!is_forced) break;
  }
  return true;
}

// Follows a fault, so that the split meets it at its start, during it, or at its end.
void FaultInjector::schedule_split(const Target& target) {
  if (!plan_.splits_groups || !random_.draw_bool(0.3)) return;
  schedule(random_.draw_bool(0.3) ? 0ms : draw_fault_duration(),
           [this, target] { split_groups(target); });
}

// Aims a fault at the local split that `map` starts.
void FaultInjector::on_split(const ClusterMap& map) {
  if (std::exchange(split_count_, map.split_count) == map.split_count || !random_.draw_bool(0.6)) {
    return;
  }
  const GroupId group{map.get_layout().get_end_id() - 1};
  schedule(random_.draw_duration({0ms, random_.draw_choice<Duration>({3ms, 15ms, 100ms})}),
           [this, group] { inject_fault({group, *random_.draw_element(get_members(group))}); });
}

}  // namespace picket::sim
