#include "node/node_settings.h"

namespace picket {

void NodeSettings::register_settings(SettingRegistry& registry) {
  group.register_settings(registry);
  recovery.register_settings(registry);
  timings.register_timings(registry);
  registry.add("shutdown_timeout_ms", shutdown_timeout, 0, 3'600'000,
               "How long a stopping node waits for its groups to be safe without it.");
  registry.add("max_pending_reads", max_pending_reads, 1, 10'000'000,
               "Reads that a node holds at once, and separately listings. More are refused.");
  registry.add("scrub_interval_ms", scrub_interval, 1000, uint64_t{366} * 24 * 3'600'000,
               "How often a node scrubs its data without being asked.");
}

}  // namespace picket
