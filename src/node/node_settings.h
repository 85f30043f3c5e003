// The tuning settings of a storage node.
#pragma once

#include <chrono>
#include <cstdint>

#include "base/failover_timings.h"
#include "base/settings.h"
#include "group/group_settings.h"
#include "node/recovery_settings.h"

namespace picket {

struct NodeSettings {
  FailoverTimings timings;
  GroupSettings group;
  RecoverySettings recovery;

  Duration shutdown_timeout = std::chrono::seconds(5);
  uint64_t max_pending_reads = 8192;
  uint64_t hot_object_reads_per_s = 600;
  uint64_t hot_object_min_clients = 16;

  Duration scrub_interval = std::chrono::hours(7 * 24);
  Duration erasure_min_age = std::chrono::hours(30 * 24);
  uint64_t erasure_min_body_bytes = uint64_t{512} << 10;
  // A list of this many fragments takes 36 MB, and must fit in one message. Only tests change it.
  uint64_t erasure_max_group_bodies = 1'000'000;

  void register_settings(SettingRegistry& registry);
};

}  // namespace picket
