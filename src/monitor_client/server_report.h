// The process's report on itself. One thread publishes it, and the MonitorClient of every loop adds
// it to its pings, so it reaches whichever monitors the cluster has.
#pragma once

#include <chrono>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "proto/monitor.pb.h"

namespace picket {

// Both are thread-safe. There is no report in a process that is not a server.
void publish_server_report(std::optional<proto::ServerReport> report);
std::optional<proto::ServerReport> get_server_report();

// Sets ServerReport.problem, which must be UTF-8 and follows the server's name. Thread-safe.
void publish_server_problem(std::string problem);
// Sets ServerReport.min_map_epoch. Thread-safe.
void publish_min_map_epoch(uint64_t epoch);

// Records the least by which the process's wall clock is ahead of that of `monitor`. All threads
// share these samples, so that one thread's old sample cannot replace another's new one. The
// process's offset, which the report includes, becomes the smallest among `live_monitors`, if over
// half of `monitor_count` have one. Both functions are thread-safe.
void publish_clock_offset(uint32_t monitor, std::chrono::seconds offset,
                          std::span<const uint32_t> live_monitors, size_t monitor_count);
std::chrono::seconds get_clock_offset();

// The setting `monitors` as the last reload has read it.
struct ReloadedMonitorAddresses {
  uint64_t reload_count = 0;
  std::vector<std::string> addresses;  // Indexed by id.
};

// Both are thread-safe.
void publish_reloaded_monitor_addresses(std::vector<std::string> addresses);
ReloadedMonitorAddresses get_reloaded_monitor_addresses();

}  // namespace picket
