// The monitors' settings. register_settings() describes each one.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "base/failover_timings.h"
#include "base/feature_version.h"
#include "base/settings.h"
#include "base/types.h"
#include "raft/replicated_log.h"

namespace picket {

struct MonitorSettings : FailoverTimings {
  RaftSettings raft;

  // journal/split-policy.md.
  static constexpr uint64_t kDefaultMinReplicasPerNode = 100;
  uint64_t group_count = 0;  // Any other value is fixed, which keeps a test cluster small.
  uint64_t min_replicas_per_node = kDefaultMinReplicasPerNode;
  uint64_t split_small_group_entries = 2000;  // 0: about five splits a second at any size.
  Duration split_delay = std::chrono::seconds(10);
  uint64_t initial_node_count = 3;

  // The rest of this struct holds the mechanisms against storms, slow disks and recovery floods.
  // All are on by default. Switch one off (false, or 0) only to measure what it gains.

  // journal/failure-detection.md.
  Duration flap_backoff = std::chrono::seconds(10);  // 0: every flap costs a failover.
  uint64_t primary_returns_per_s = 16;  // 0: all of a node's primaries move back at once.

  // journal/health-model.md.
  bool demote_slow_disks = true;  // Off: a slow disk is masked, but stays primary.
  Duration slow_disk_tail_floor = std::chrono::milliseconds(100);
  Duration slow_disk_median_floor = std::chrono::milliseconds(20);
  Duration slow_hard_disk_floor = std::chrono::milliseconds(50);
  double slow_disk_ratio = 5;
  double slow_disk_max_fraction = 0.1;
  Duration slow_disk_drain_delay = std::chrono::minutes(30);

  // journal/placement.md.
  Duration mark_out_delay = std::chrono::minutes(10);
  Duration zone_mark_out_delay = std::chrono::hours(12);
  uint64_t max_feature_version = kFeatureVersion;
  uint64_t max_moves_per_node = 8;                      // 0: every move starts at once.
  Duration spread_interval = std::chrono::minutes(10);  // 0: uneven peers stay as they are.

  std::string erasure_code = "off";  // Nothing reads this field: the map has the value in force.

  Duration store_position_interval = std::chrono::seconds(5);
  Duration bucket_mark_timeout = std::chrono::seconds(5);
  Duration feed_lag_warning = std::chrono::minutes(10);

  [[nodiscard]] Duration get_zone_mark_out_delay() const {
    return std::max(zone_mark_out_delay, mark_out_delay);
  }

  // Also registers `raft` and the timings.
  void register_settings(SettingRegistry& registry);
};

}  // namespace picket
