// A storage node: the state machine behind `picket node`.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/metrics.h"
#include "base/runtime.h"
#include "map/cluster_map.h"
#include "node/node_settings.h"
#include "store/store.h"

namespace picket {

namespace proto {
class AdminRequest;
class AdminResult;
}  // namespace proto

struct NodeIdentity {
  NodeId id{};
  std::string address;  // As others reach it.
  std::string host;
  uint32_t rack = 0;
  std::optional<uint32_t> zone = std::nullopt;
  std::optional<double> weight = std::nullopt;  // Without one, it follows the capacity.
  uint64_t capacity_bytes = 0;
  uint64_t file_system_id = 0;  // See NodeAttributes.
  std::vector<std::string> monitor_addresses;
};

// One replica's state, for tests and diagnostics.
struct ReplicaStatus {
  GroupId group{};
  Epoch interval_epoch{};
  bool is_active_primary = false;
  bool verified = false;
  bool rolled_back = false;
  bool needs_snapshot = false;
  Version last_version;
  uint64_t commit_sequence = 0;
  uint64_t applied_sequence = 0;
  size_t log_entry_count = 0;
  size_t request_record_count = 0;
  bool has_failed_check = false;
};

class Node : public MessageHandler {
 public:
  // Starts the store, registers as the runtime's handler and boots. The references and `marker`
  // (Disk::get_marker()) must outlive the node, and `settings` may change between events. The
  // runtime must run no callback after the node is destroyed. `on_map` runs after each new map.
  static std::unique_ptr<Node> start(Runtime& runtime, Store& store, std::span<char> marker,
                                     const NodeSettings& settings, NodeIdentity identity,
                                     std::function<void(const ClusterMap&)> on_map = {});

  // Hands over the node's primaries, waits (bounded) for the other members, then stops the runtime.
  virtual void shut_down() = 0;

  // For the background jobs of this process. Both require is_booted(). They are as
  // BackgroundBudget::acquire() and MonitorClient::run_command().
  virtual void acquire_budget(uint64_t size_bytes, std::function<void()> start) = 0;
  virtual void run_query(const proto::AdminRequest& request, Duration timeout,
                         std::function<void(Result<proto::AdminResult>)> done) = 0;

  [[nodiscard]] virtual bool is_booted() const = 0;
  [[nodiscard]] virtual const ClusterMap& get_map() const = 0;
  [[nodiscard]] virtual std::vector<ReplicaStatus> get_replica_statuses() const = 0;
  virtual void collect_metrics(MetricSink& sink) const = 0;
};

}  // namespace picket
