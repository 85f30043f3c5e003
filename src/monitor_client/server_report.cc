#include "monitor_client/server_report.h"

#include <mutex>

namespace picket {
namespace {

struct Publication {
  std::mutex mutex;
  std::optional<proto::ServerReport> report;
  std::chrono::seconds clock_offset{};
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

void publish_clock_offset(std::chrono::seconds offset) {
  const std::lock_guard lock(get_publication().mutex);
  get_publication().clock_offset = offset;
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
