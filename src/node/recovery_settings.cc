#include "node/recovery_settings.h"

namespace picket {

void RecoverySettings::register_settings(SettingRegistry& registry) {
  constexpr uint64_t kMaxRate = uint64_t{1} << 40;
  registry.add("recovery_mode", mode, {"steered", "fixed", "unlimited"},
               "Whether recovery and scrub adapt their rate to clients' latency.");
  registry.add("recovery_rate_bytes", rate_bytes, 1024, kMaxRate,
               "Bytes per second and node, if recovery_mode is fixed. Received bytes count half.");
  registry.add(
      "recovery_floor_bytes", floor_bytes, 1024, kMaxRate,
      "Bytes per second and node that steering keeps, or an eighth of that on a saturated node.");
  registry.add(
      "recovery_deadline_ms", deadline, 1000, uint64_t{366} * 24 * 3'600'000,
      "Steering never goes below the rate that fetches a node's missing bodies in this time.");
  registry.add(
      "recovery_snapshot_cost_bytes", snapshot_cost_bytes, 0, uint64_t{1} << 30,
      "What one snapshot takes of the recovery rate for its index flush, beside its rows.");
  registry.add("recovery_slots", slots, 1, 1000,
               "Groups whose missing bodies a node fetches at once.");
  registry.add("recovery_max_window_bytes", max_window_bytes, 1, kMaxRate,
               "Most bytes that a node fetches at once, and that it serves; at least one body.");
}

}  // namespace picket
