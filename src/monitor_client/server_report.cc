#include "monitor_client/server_report.h"

#include <algorithm>
#include <map>
#include <mutex>

namespace picket {
namespace {

struct Publication {
  std::mutex mutex;
  std::optional<proto::ServerReport> report;
  std::chrono::seconds clock_offset{};
  std::map<uint32_t, std::chrono::seconds> clock_offsets;  // By monitor.
  std::string problem;
  uint64_t min_map_epoch = 0;
  ReloadedMonitorAddresses monitor_addresses;
};

// Never destroyed, because a client's thread may run until the process ends.
Publication& get_publication() {
  static Publication& publication = *new Publication();
  return publication;
}

}  // namespace

void publish_server_report(std::optional<proto::ServerReport> report) {
  const std::lock_guard lock(get_publication().mutex);
  get_publication().report = std::move(report);
}

std::optional<proto::ServerReport> get_server_report() {
  const std::lock_guard lock(get_publication().mutex);
  std::optional<proto::ServerReport> report = get_publication().report;
  if (report) {
    report->set_clock_offset_s(get_publication().clock_offset.count());
    report->set_min_map_epoch(get_publication().min_map_epoch);
    report->set_problem(get_publication().problem);
  }
  return report;
}

void publish_server_problem(std::string problem) {
  const std::lock_guard lock(get_publication().mutex);
  get_publication().problem = std::move(problem);
}

void publish_min_map_epoch(uint64_t epoch) {
  const std::lock_guard lock(get_publication().mutex);
  get_publication().min_map_epoch = epoch;
}

void publish_clock_offset(uint32_t monitor, std::chrono::seconds offset,
                          std::span<const uint32_t> live_monitors, size_t monitor_count) {
  Publication& publication = get_publication();
  const std::lock_guard lock(publication.mutex);
  publication.clock_offsets[monitor] = offset;
  std::vector<std::chrono::seconds> offsets;
  for (const auto& [id, sample] : publication.clock_offsets) {
    if (std::ranges::count(live_monitors, id) != 0) offsets.push_back(sample);
  }
  if (2 * offsets.size() <= monitor_count) return;
  publication.clock_offset = std::ranges::min(
      offsets, {}, [](std::chrono::seconds sample) { return std::chrono::abs(sample); });
}

std::chrono::seconds get_clock_offset() {
  const std::lock_guard lock(get_publication().mutex);
  return get_publication().clock_offset;
}

void publish_reloaded_monitor_addresses(std::vector<std::string> addresses) {
  const std::lock_guard lock(get_publication().mutex);
  ReloadedMonitorAddresses& reloaded = get_publication().monitor_addresses;
  reloaded = {reloaded.reload_count + 1, std::move(addresses)};
}

ReloadedMonitorAddresses get_reloaded_monitor_addresses() {
  const std::lock_guard lock(get_publication().mutex);
  return get_publication().monitor_addresses;
}

}  // namespace picket
