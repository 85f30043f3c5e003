// S16 for a log with a single member. No other monitor can tell that its host was restored from an
// old image, whose configuration file may be as old. So after a reboot, the nodes must confirm that
// they know neither another monitor nor a newer map. A verified one may have run on another
// directory meanwhile, so it listens to them too, for a limited time.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "monitor/monitor_state.h"
#include "proto/monitor.pb.h"

namespace picket {

class SoleMonitorGuard {
 public:
  explicit SoleMonitorGuard(const MonitorState& state) : state_(state) {}

  void on_ping(NodeId node, const proto::MonitorPing& ping);
  // An operator, or the marker of a verified monitor, shows that no other monitor exists.
  void on_declaration() { has_declaration_ = true; }
  // Returns why this monitor must not lead, with the remedy, or an empty string. Each of the log's
  // last `uncommitted_count` entries may issue an epoch that the state lacks.
  [[nodiscard]] std::string explain_wait(uint64_t uncommitted_count) const;
  // The same, if the last ping of `node` shows that the log is outdated.
  [[nodiscard]] std::string explain_outdated_log(NodeId node, uint64_t uncommitted_count) const;

 private:
  struct NodeView {
    uint64_t cluster_id = 0;  // 0 while the node has an empty disk and no map.
    uint64_t epoch = 0;
    uint32_t monitor_count = 0;
  };

  const MonitorState& state_;
  std::map<NodeId, NodeView> views_;
  bool has_declaration_ = false;
};

}  // namespace picket
