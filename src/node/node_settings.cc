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
  registry.add(
      "hot_object_reads_per_s", hot_object_reads_per_s, 0, 10'000'000,
      "Reads of one object above which other nodes relay them, and the rate that each "
      "relay gets, or a third of it from 128 nodes on. A primary uses the rate of its other "
      "objects' reads if that is higher. 0 turns relays off.");
  registry.add("hot_object_min_clients", hot_object_min_clients, 1, 48,
               "An object that fewer clients read, by estimate, gets no relays.");
  registry.add("scrub_interval_ms", scrub_interval, 1000, uint64_t{366} * 24 * 3'600'000,
               "How often a node scrubs its data without being asked.");
  registry.add("erasure_min_age_ms", erasure_min_age, 0, uint64_t{3660} * 24 * 3'600'000,
               "The age from which a large body is coded, while erasure_code names a code.");
  registry.add("erasure_min_body_bytes", erasure_min_body_bytes, 1, uint64_t{1} << 30,
               "Smaller bodies keep three replicas.");
}

}  // namespace picket
