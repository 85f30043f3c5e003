// Runs a node's Reclaimer and Expirer while a bucket has lifecycle rules, or the node is primary
// for a group that has an upload or a reclaim record. They share a client of the cluster, with a
// thread, a map and connections of its own, so a node without such work does not pay for one.
#pragma once

#include <memory>
#include <optional>

#include "jobs/expiry/expiry_context.h"
#include "node/node.h"
#include "server/server_process.h"

namespace picket {

class ReclaimerSupervisor {
 public:
  // The references must outlive the supervisor. `loop` is the node's, and must run no callback
  // after the supervisor is destroyed.
  ReclaimerSupervisor(const ServerProcess& process, EventLoop& loop, Node& node, Store& store,
                      NodeId id, const ServerConfig& config);
  ReclaimerSupervisor(const ReclaimerSupervisor&) = delete;
  ReclaimerSupervisor& operator=(const ReclaimerSupervisor&) = delete;
  ~ReclaimerSupervisor();

  void collect_metrics(MetricSink& sink) const;

 private:
  class ReclaimerThread;

  void schedule_check();
  void check_for_rules();
  void check_for_work();
  void set_running(bool should_run);

  const ServerProcess& process_;
  EventLoop& loop_;
  Node& node_;
  Store& store_;
  NodeId id_;
  // Copies, which other threads may read.
  ClientSettings settings_;
  GatewaySettings gateway_settings_;
  gateway::AccessLog access_log_{gateway_settings_.access_log_file};
  expiry::ExpiryCounters counters_;
  bool has_rules_ = false;
  std::optional<uint64_t> rules_version_;  // The access_key_version of `has_rules_`.
  // Belongs to the background work from set_running() until its completion.
  std::unique_ptr<ReclaimerThread> thread_;
};

}  // namespace picket
