// Turns a status of nodes and groups into the whole cluster's health, and into metrics.
#pragma once

#include <span>

#include "base/metrics.h"
#include "monitor/status/server_registry.h"
#include "raft/replicated_log.h"

namespace picket {

class HealthJudge {
 public:
  HealthJudge(const ReplicatedLog& log, const ServerRegistry& servers)
      : log_(log), servers_(servers) {}

  // Adds the monitors, the other servers' reports, the totals and `health`.
  void complete_status(uint32_t required_feature_version, proto::ClusterStatus& status);
  // Adopts the recovery's progress, so that this monitor continues it as the next leader.
  void on_leader_status(const proto::ClusterStatus& status);

 private:
  void add_monitors(uint32_t required_feature_version, proto::ClusterStatus& status) const;
  void add_recovery_progress(proto::RecoveryStatus& recovery);

  const ReplicatedLog& log_;
  const ServerRegistry& servers_;
  double total_body_count_ = 0;
  double done_fraction_ = 0;
};

// A monitor is taken to stop with the last node of its host. Returns why the others would have no
// quorum, or nothing if they would, or if they are a minority even while all are intact.
std::string explain_monitor_stop(const proto::ClusterStatus& status, std::span<const NodeId> nodes);

void collect_cluster_metrics(const proto::ClusterStatus& status, MetricSink& sink);

}  // namespace picket
