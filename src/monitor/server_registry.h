// What the servers have said about themselves in their pings. Every monitor keeps its own, in
// memory, so a new leader knows the gateways and the recent load.
#pragma once

#include <deque>
#include <map>
#include <string>

#include "base/runtime.h"
#include "map/cluster_map.h"
#include "proto/monitor.pb.h"

namespace picket {

class ServerRegistry {
 public:
  static constexpr Duration kSampleInterval = std::chrono::seconds(2);

  explicit ServerRegistry(Runtime& runtime) : runtime_(runtime) {}

  void on_report(const Endpoint& sender, const proto::ServerReport& report);
  void on_foreign_node(uint64_t id);
  // Adopts the gateways that are down in the leader's `status`, and forgets the others.
  void on_leader_status(const proto::ClusterStatus& status);
  // Returns how many gateways were down.
  size_t forget_gateways();
  // Sums the load of the nodes that are up in `map`. Call every kSampleInterval.
  void sample_load(const ClusterMap& map);

  // Adds the versions, the gateways and the related problems. `status` has its monitors and nodes.
  void add_servers(proto::ClusterStatus& status) const;
  void add_load_history(proto::ClusterStatus& status) const;

 private:
  struct Entry {
    proto::ServerReport report;
    TimePoint time;
  };
  using GatewayKey = std::pair<std::string, std::string>;  // Host and address.

  [[nodiscard]] bool is_recent(TimePoint time) const;
  void add_gateways(proto::ClusterStatus& status) const;
  void add_certificate_problem(proto::ClusterStatus& status) const;

  Runtime& runtime_;
  std::map<uint64_t, Entry> monitors_;
  std::map<uint64_t, Entry> nodes_;
  std::map<GatewayKey, Entry> gateways_;
  std::map<uint64_t, TimePoint> foreign_node_times_;
  std::deque<proto::LoadSample> load_history_;
};

}  // namespace picket
