// S16 for a log with a single member. No other monitor can tell that it has started on an old disk,
// or on a directory that it had left, and its configuration file may be as old. So a majority of
// the nodes must first confirm that they know neither another monitor nor a newer map.
// EpochReplicator has given every such majority the epoch of each confirmed change.
//
// The nodes of one host may have started on old disks too, for example with the monitor. So without
// the starting nodes of any one host, there must still be a majority, or all other hosts' nodes.
// If the monitor's marker shows that its disk was not restored, one node of another host suffices.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "monitor/monitor_state.h"
#include "proto/monitor.pb.h"
#include "raft/replicated_log.h"

namespace picket {

class SoleMonitorGuard {
 public:
  SoleMonitorGuard(const MonitorState& state, const ReplicatedLog& log)
      : state_(state), log_(log) {}

  void on_ping(NodeId node, const proto::MonitorPing& ping);
  // An operator vouches that no other monitor exists, and that the log is the newest.
  void on_declaration() { has_declaration_ = true; }
  // Returns why this monitor must not lead, with the remedy, or an empty string.
  [[nodiscard]] std::string explain_wait();
  // The same, if the last ping of `node` shows that the log behind `map` is outdated.
  [[nodiscard]] std::string explain_outdated_log(NodeId node, const ClusterMap& map) const;

 private:
  struct NodeView {
    uint64_t cluster_id = 0;  // 0 while the node has an empty disk and no map.
    uint64_t epoch = 0;
    uint32_t monitor_count = 0;
    bool has_map = false;  // A node's first map is from a leader, whatever its disk was.
  };

  // Returns the state after the log's last entry, which an election would commit.
  const MonitorState& get_last_state();
  [[nodiscard]] std::string explain_missing_nodes(const MonitorState& state,
                                                  const std::set<NodeId>& heard_nodes) const;

  const MonitorState& state_;
  const ReplicatedLog& log_;
  std::optional<MonitorState> last_state_;
  std::map<NodeId, NodeView> views_;
  bool has_declaration_ = false;
};

}  // namespace picket
