// The tuning settings of a storage node.
#pragma once

#include <chrono>
#include <cstdint>
#include <string>

#include "base/settings.h"
#include "group/group_settings.h"

namespace picket {

struct NodeSettings {
  GroupSettings group;

  Duration heartbeat_interval = std::chrono::milliseconds(200);
  Duration peer_timeout = std::chrono::milliseconds(800);
  Duration first_contact_timeout = std::chrono::seconds(5);
  Duration shutdown_timeout = std::chrono::seconds(5);
  uint64_t max_pending_reads = 8192;

  // "fixed" (recovery_rate_bytes) and "unlimited" are for comparison: the first is slow on an idle
  // cluster and the second slows clients down. Use "unlimited" while no client is served. See
  // journal/recovery-rate.md.
  std::string recovery_mode = "steered";
  uint64_t recovery_rate_bytes = uint64_t{32} << 20;
  uint64_t recovery_floor_bytes = uint64_t{2} << 20;
  uint64_t recovery_snapshot_cost_bytes = uint64_t{4} << 20;
  uint64_t recovery_slots = 8;
  Duration scrub_interval = std::chrono::hours(7 * 24);

  void register_settings(SettingRegistry& registry);
};

}  // namespace picket
