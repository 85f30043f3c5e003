#include "raft/replicated_log.h"

namespace picket {

void RaftSettings::register_settings(SettingRegistry& registry) {
  registry.add("raft_heartbeat_interval_ms", heartbeat_interval, 1, 10'000,
               "Interval between the monitor leader's heartbeats.");
  registry.add("raft_election_timeout_ms", election_timeout, 10, 60'000,
               "A monitor starts an election after 1 to 1.5 times this long without a heartbeat. "
               "Values below three heartbeat intervals have the effect of three.");
  registry.add("raft_disk_timeout_ms", disk_timeout, 10, 600'000,
               "The monitor leader hands over when a write to its log takes this long.");
  registry.add("raft_log_file_bytes", log_file_bytes, kDiskBlockBytes, uint64_t{1} << 30,
               "Size of a monitor's log file. A snapshot is taken when it is full.");
  registry.add("raft_chunk_bytes", chunk_bytes, 16, uint64_t{1} << 20,
               "Size of the fragments in which monitors send large commands and snapshots. It "
               "grows if there would be over 1,024.");
}

}  // namespace picket
