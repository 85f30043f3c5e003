#include "base/failover_timings.h"

#include <fmt/format.h>

namespace picket {

void FailoverTimings::register_timings(SettingRegistry& registry) {
  constexpr uint64_t kMinuteMs = 60'000;
  SettingRegistry own;
  own.add("probe_timeout_ms", probe_timeout, 3, kMinuteMs,
          "How long a probed peer may be silent before a node reports it as stalled. It rises "
          "while all of that node's peers are late.");
  own.add("slow_link_floor_ms", slow_link_floor, 1, kMinuteMs,
          "A round trip between nodes below this is never evidence of a slow node.");
  own.add("heartbeat_interval_ms", heartbeat_interval, 10, kMinuteMs,
          "How often a node sends a heartbeat to a peer whose own is overdue. Other peers get one "
          "after twice this time without a message.");
  own.add("peer_timeout_ms", peer_timeout, 50, 10 * kMinuteMs,
          "How long a peer may be silent before a node reports it as failed. At least 2 heartbeat "
          "intervals. A peer without an unanswered probe gets one interval more.");
  own.add("first_contact_timeout_ms", first_contact_timeout, 50, 10 * kMinuteMs,
          "How long a node waits for a peer's first message before it reports the peer as failed.");
  own.add(
      "report_timeout_ms", report_timeout, 200, kMinuteMs,
      "Time without a report after which the leader counts a node as silent. Nodes report twice "
      "within it, and at least every 400 ms.");
  own.add("max_reports_per_s", max_reports_per_s, 1, 1'000'000,
          "Periodic reports that all nodes together send to the leader. Beyond it, nodes with no "
          "news report less often, and report_timeout_ms grows by the same factor.");
  own.add("epoch_interval_ms", epoch_interval, 0, 10'000,
          "Least time between two epochs, except for a fast handover. Changes within it are "
          "batched.");
  own.add("start_grace_ms", start_grace, 0, 10 * kMinuteMs,
          "Time after a boot or a cold start in which accusations alone mark no node down.");
  registry.merge(own);
}

Status FailoverTimings::validate_change(const std::map<std::string, std::string>& values) const {
  FailoverTimings changed = *this;
  SettingRegistry registry;
  changed.register_timings(registry);
  bool has_timing = false;
  for (const auto& [name, value] : values) {
    if (!registry.get_settings().contains(name)) continue;
    if (Status status = registry.set(name, value); !status.ok()) return status;
    has_timing = true;
  }
  return has_timing ? changed.validate_timings() : Status();
}

Status FailoverTimings::validate_timings() const {
  if (peer_timeout == get_peer_timeout()) return {};
  constexpr std::chrono::milliseconds kUnit(1);
  return {StatusCode::kInvalidArgument,
          fmt::format("peer_timeout_ms is {}, and must be at least twice heartbeat_interval_ms, "
                      "which is {}",
                      peer_timeout / kUnit, heartbeat_interval / kUnit)};
}

}  // namespace picket
