// What a seed decides before its run starts: topology, settings, workload and the mix of faults.
#pragma once

#include <map>
#include <vector>

#include "simulation/cluster/cluster.h"

namespace picket::sim {

inline constexpr size_t kMinOperationCount = 1000;
inline constexpr size_t kMinFaultCount = 5;

// What may happen to the nodes' disks.
enum class DamageModel : uint8_t {
  // The fault model: anything, but to one disk at a time.
  kOneDisk,
  // One disk at a time is empty or lost, and down nodes are marked out within seconds.
  kOneEmptyDisk,
  // Any number of disks are empty, lost or old at once, but the monitors can tell each of them. A
  // group may then refuse for good. It must give no wrong answer until an operator accepts a loss.
  kEvidentDamage,
};

struct SeedPlan {
  ClusterOptions cluster;
  std::vector<SettingValues> client_settings;  // One element for each client.
  Duration duration{};                         // Of the phase with load and faults.
  Duration mean_fault_interval{};
  // The probability that a new interval attracts a fault.
  double peering_fault_probability = 0;
  DamageModel damage_model = DamageModel::kOneDisk;
  // For each feature version above the initial one, when max_feature_version allows it.
  std::map<uint32_t, Duration> upgrade_delays = {};
  bool adds_clients = false;  // New clients join during the run.
  bool moves_replicas_often = false;
  bool rebuilds_monitors = false;
  bool splits_groups = false;  // On command, and without `cluster.group_count` by themselves too.
  // The run is long enough for request ids to expire and for chunks to be reclaimed.
  bool is_long = false;
  bool holds_last_faults = false;       // For a comparison of the status with the simulated state.
  bool has_small_disks = false;         // They fill up during the run.
  bool has_feed = false;                // A FeedWorkload runs too.
  bool has_versions = false;            // A VersionWorkload runs too.
  bool overloads_body_devices = false;  // During the faults, and once more after the repair.
  // The codes that erasure_code takes in turn with its other values. Empty: coding stays off.
  std::vector<ErasureCode> erasure_codes = {};
  uint32_t hot_key_count = 0;
  uint32_t cold_key_count = 0;
  double write_probability = 0;
  size_t max_body_bytes = 0;
  double equal_body_probability = 0;  // That a put has the body that all such puts share.
  double new_key_probability = 0;     // That a burst also uploads and reads a key that is new.
};

// Without `forces_coding`, two fifths of the seeds code their bodies.
SeedPlan draw_seed_plan(uint64_t seed, bool forces_coding);

}  // namespace picket::sim
