// Pings the monitors, and derives from their notices which one leads and which one pushes maps.
//
// Every monitor is pinged often enough to remember this process, so a new leader announces itself
// and no timeout on the old one is needed. While the leader answers no ping, a follower that does
// forwards the messages for it.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "map/cluster_map.h"
#include "proto/monitor.pb.h"

namespace picket {

class MonitorTracker {
 public:
  MonitorTracker(Runtime& runtime, const ClusterMap& map, const std::vector<std::string>& addresses,
                 std::function<void()> on_leader_change);
  MonitorTracker(const MonitorTracker&) = delete;
  MonitorTracker& operator=(const MonitorTracker&) = delete;
  ~MonitorTracker();

  // The monitor to which the leader's messages are sent: the leader, or a follower that forwards.
  [[nodiscard]] std::optional<uint32_t> get_route() const {
    return forwarder_ ? forwarder_ : leader_;
  }
  // Call it with each message for the leader, so that a broken route is found within 2 s.
  void test_route();
  // The monitor that pushes maps to this process.
  [[nodiscard]] uint32_t get_map_source() const { return map_source_; }
  [[nodiscard]] std::vector<uint32_t> get_monitor_ids() const;
  // Returns a monitor's recent explanation of why there is no leader, or an empty string.
  [[nodiscard]] std::string get_problem() const;
  // Lets monitors answer a node that their map does not have, and compare their log with its disk.
  void on_boot_request(const proto::BootRequest& request);

  void on_notice(uint32_t monitor, const proto::MonitorNotice& notice);
  void on_connection_lost(uint32_t monitor);

 private:
  struct Link {
    std::string address;
    TimePoint next_ping_time;
    TimePoint ping_time;
    std::optional<TimePoint> unanswered_since;
    std::optional<TimePoint> notice_time;
    std::optional<uint32_t> leader;
    uint64_t term = 0;
    std::string problem;
    bool withholds_map = false;
    bool can_forward = false;
    bool lost_connection = false;  // Since its last notice.
  };

  [[nodiscard]] bool has_recent_notice(const Link& link) const;
  [[nodiscard]] bool is_responsive(const Link& link) const;
  [[nodiscard]] int64_t get_wall_time_s() const;
  void update_clock_offset(uint32_t monitor, const proto::MonitorNotice& notice);
  void add_links(const std::vector<std::string>& addresses);
  void send_due_pings();
  void schedule_pings(Duration delay);
  void update_leader(bool may_have_lost_messages);
  // Returns whether the previous route has failed, and another one replaces it.
  bool update_forwarder();
  void replace_map_source();
  void learn_leader_address(const proto::MonitorNotice& notice);
  void learn_address(const proto::MonitorStatus& monitor);
  void update_monitors(const proto::MonitorNotice& notice);

  Runtime& runtime_;
  const ClusterMap& map_;
  std::function<void()> on_leader_change_;
  std::map<uint32_t, Link> links_;
  uint64_t reload_count_;  // Of the reloads that were applied, or precede the construction.
  std::optional<TimePoint> reload_repeat_time_;
  std::string own_address_;
  uint64_t stored_cluster_id_ = 0;
  uint64_t stored_epoch_ = 0;
  std::optional<uint32_t> leader_;
  uint64_t leader_term_ = 0;
  std::optional<uint32_t> forwarder_;
  TimePoint direct_route_time_;  // Until then, a working forwarder stays in use.
  uint32_t map_source_ = 0;
  Duration search_interval_;
  TimerId timer_{};
};

}  // namespace picket
