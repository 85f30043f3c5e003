// What a seed decides before its run starts: topology, settings, workload and the mix of faults.
#pragma once

#include <vector>

#include "simulation/cluster/cluster.h"

namespace picket::sim {

inline constexpr size_t kMinOperationCount = 1000;
inline constexpr size_t kMinFaultCount = 5;

struct SeedPlan {
  ClusterOptions cluster;
  std::vector<SettingValues> client_settings;  // One element for each client.
  Duration duration{};                         // Of the phase with load and faults.
  Duration mean_fault_interval{};
  // The probability that a new interval attracts a fault.
  double peering_fault_probability = 0;
  // Nodes become `long_down` within seconds. Such a seed may lose a node for good, but has no old
  // or corrupt node disks: that combination is the residual risk of S15 (c).
  bool has_short_long_down_delay = false;
  bool moves_replicas_often = false;
  // The run is long enough for request ids to expire and for chunks to be reclaimed.
  bool is_long = false;
  bool has_small_disks = false;  // They fill up during the run.
  uint32_t hot_key_count = 0;
  uint32_t cold_key_count = 0;
  double write_probability = 0;
  size_t max_body_bytes = 0;
};

SeedPlan draw_seed_plan(uint64_t seed);

}  // namespace picket::sim
