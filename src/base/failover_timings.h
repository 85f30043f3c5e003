// The timings of failure detection and failover, for nodes and monitors alike. A few are settings,
// and the others derive from them. docs/monitors.md shows the resulting timeline.
#pragma once

#include <algorithm>
#include <chrono>

#include "base/settings.h"
#include "base/types.h"
#include "picket/result.h"

namespace picket {

inline constexpr Duration kHungSyncThreshold = std::chrono::seconds(5);

struct FailoverTimings {
  static constexpr int kTicksPerHeartbeat = 2;
  static constexpr Duration kMaxReportInterval = std::chrono::milliseconds(400);

  Duration probe_timeout = std::chrono::milliseconds(60);
  Duration slow_link_floor = std::chrono::milliseconds(25);
  Duration heartbeat_interval = std::chrono::milliseconds(200);
  Duration peer_timeout = std::chrono::milliseconds(800);
  Duration first_contact_timeout = std::chrono::seconds(5);
  Duration report_timeout = std::chrono::milliseconds(800);
  uint64_t max_reports_per_s = 5000;  // See map/report_divisor.h.
  // Set one of these to 0 only to measure what it gains: see journal/failure-detection.md.
  Duration epoch_interval = std::chrono::milliseconds(100);  // 0: a rack costs an epoch per node.
  Duration start_grace = std::chrono::seconds(10);  // 0: a cold start marks healthy nodes down.

  // A server's file and the cluster's overrides can each be valid, and their combination not.
  [[nodiscard]] Duration get_peer_timeout() const {
    return std::max(peer_timeout, 2 * heartbeat_interval);
  }
  // How often a node checks its timeouts, and whether a report is due.
  [[nodiscard]] Duration get_tick_interval() const {
    return std::min(heartbeat_interval / kTicksPerHeartbeat, get_report_interval());
  }
  [[nodiscard]] Duration get_report_interval() const {
    return std::min(report_timeout / 2, kMaxReportInterval);
  }
  // A node reports changed groups at most, and unchanged ones at least, this often.
  [[nodiscard]] Duration get_min_group_report_interval() const {
    return get_report_interval() * 3 / 8;
  }
  [[nodiscard]] Duration get_max_group_report_interval() const {
    return get_report_interval() * 15 / 2;
  }
  // The leader trusts a group's report for this long, which covers the loss of one.
  [[nodiscard]] Duration get_group_report_lifetime() const {
    return 2 * get_max_group_report_interval() + get_report_interval() * 5 / 2;
  }
  // How often the monitor leader checks its timeouts.
  [[nodiscard]] Duration get_leader_step_interval() const { return get_report_interval() / 8; }
  // A leader whose events are further apart than this has stalled.
  [[nodiscard]] Duration get_leader_stall_threshold() const {
    return 6 * get_leader_step_interval();
  }
  // The least time between the first two epochs of a fast handover.
  [[nodiscard]] Duration get_handover_epoch_interval() const {
    return std::min(epoch_interval, probe_timeout / 2);
  }

  // Several structs may register with one registry. A setting then changes all of them.
  void register_timings(SettingRegistry& registry);
  // Fails if a healthy node would miss a timeout.
  [[nodiscard]] Status validate_timings() const;
  // The same, if the named settings had `values`. Succeeds if none is a timing.
  [[nodiscard]] Status validate_change(const std::map<std::string, std::string>& values) const;
};

}  // namespace picket
