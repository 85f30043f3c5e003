// The monitors' settings. register_settings() describes each one.
#pragma once

#include <chrono>
#include <cstdint>

#include "base/settings.h"
#include "base/types.h"
#include "raft/replicated_log.h"

namespace picket {

struct MonitorSettings {
  RaftSettings raft;

  // Cluster creation. A group_count of 0 gives each initial node about 200 replicas.
  uint64_t group_count = 0;
  uint64_t initial_node_count = 3;

  Duration mark_out_delay = std::chrono::minutes(10);
  Duration long_down_delay = std::chrono::minutes(10);

  // Also registers `raft`.
  void register_settings(SettingRegistry& registry);
};

}  // namespace picket
