// The tuning settings of a node's recovery and of its background budget.
#pragma once

#include <chrono>
#include <cstdint>
#include <string>

#include "base/settings.h"

namespace picket {

// Each field is the setting `recovery_<field>`; register_settings() describes them.
struct RecoverySettings {
  // "fixed" (rate_bytes) and "unlimited" are for comparison: the first is slow on an idle cluster
  // and the second slows clients down. Use "unlimited" while no client is served. See
  // journal/recovery-rate.md.
  std::string mode = "steered";
  uint64_t rate_bytes = uint64_t{32} << 20;
  uint64_t floor_bytes = uint64_t{2} << 20;
  Duration deadline = std::chrono::hours(12);
  uint64_t snapshot_cost_bytes = uint64_t{256} << 10;
  uint64_t slots = 8;
  uint64_t max_window_bytes = uint64_t{64} << 20;

  void register_settings(SettingRegistry& registry);
};

}  // namespace picket
