// A whole cluster of production monitors, nodes, stores and clients in one simulated world.
//
//   sim::Cluster cluster({.node_racks = {0, 1, 2}, .group_count = 1});
//   ASSERT_TRUE(cluster.start().ok());
//   sim::SimulatedClient& client = cluster.add_client();
//   const sim::Call& put = client.put("key");
//   cluster.get_primary(cluster.find_group("key")).cut_power();
//   EXPECT_EQ(client.get("key").value, put.value);
//   EXPECT_THAT(cluster.find_violations(), IsEmpty());
//
// PICKET_SIMULATION_LOG=info, debug or messages prints a transcript.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "simulation/cluster/fragment_checker.h"
#include "simulation/cluster/history.h"
#include "simulation/cluster/invariant_checker.h"
#include "simulation/cluster/server.h"
#include "simulation/cluster/simulated_client.h"
#include "simulation/cluster/transcript.h"
#include "simulation/cluster/version_model.h"
#include "support/world.h"

namespace picket::sim {

struct ClusterOptions {
  uint64_t seed = 1;
  uint32_t monitor_count = 3;
  std::vector<uint32_t> node_racks = {0, 1, 2};  // The rack of each initial node.
  uint32_t zone_count = 0;  // Rack n is in zone n % zone_count. 0: no node has a zone.
  uint64_t group_count = 1;
  SettingValues settings;
  uint32_t partition_depth = 0;      // Of kBucket.
  uint64_t body_directory_mask = 0;  // Bit (id % 64) gives a node a body directory.
  TranscriptLevel transcript_level = get_default_transcript_level();
  bool check_node_maps = true;  // Costs O(groups) for each map of each node.
  bool check_writes = true;     // Costs memory for each acknowledged write.
};

class Cluster {
 public:
  explicit Cluster(const ClusterOptions& options);
  ~Cluster();

  // Starts every server, waits until all groups are clean, and creates kBucket.
  Status start();
  // These two do not start the server.
  MonitorServer& add_monitor(bool bootstrap = false);
  NodeServer& add_node(uint32_t rack);
  // `settings` override the cluster's.
  SimulatedClient& add_client(const SettingValues& settings = {});

  World& get_world() { return *world_; }
  Network& get_network() { return world_->get_network(); }
  Settings& get_settings() { return context_.settings; }
  History& get_history() { return history_; }
  WriteRecorder& get_write_recorder() { return write_recorder_; }
  VersionModel& get_version_model() { return version_model_; }
  std::deque<MonitorServer>& get_monitors() { return monitors_; }
  std::deque<NodeServer>& get_nodes() { return nodes_; }
  std::deque<SimulatedClient>& get_clients() { return clients_; }
  std::vector<Server*> get_servers();
  // Those of the monitors, then of the nodes, then of the clients.
  std::vector<Host*> get_hosts();
  NodeServer& get_node(NodeId node) { return nodes_.at(to_number(node)); }
  // A client that is in no test's way, for administrative commands.
  SimulatedClient& get_admin() { return clients_.front(); }
  [[nodiscard]] const std::vector<std::string>& get_monitor_addresses() const {
    return context_.monitor_addresses;
  }

  // The newest map that any server has applied.
  [[nodiscard]] const ClusterMap& get_map() const { return invariants_.get_newest_map(); }
  // Of the unpaused monitors that claim to lead, the one with the newest map. Null if none does.
  MonitorServer* find_leader();
  [[nodiscard]] GroupId find_group(const std::string& key) const;
  NodeServer& get_primary(GroupId group) { return get_node(get_map().get_group(group).primary); }
  // Whether the primary of the newest map serves `group` in that map's interval.
  bool is_active(GroupId group);
  bool are_all_groups_active();
  // Whether the leader calls every group clean, knows every running node's current process, and has
  // no split left to do.
  bool is_clean();

  // Evaluates `condition` every `poll_interval`. Returns false if `timeout` passes first.
  [[nodiscard]] bool wait_until(const std::function<bool()>& condition, Duration timeout,
                                Duration poll_interval = std::chrono::milliseconds(10));
  [[nodiscard]] bool wait_until_clean(Duration timeout = std::chrono::minutes(2));

  // When a server first applied a map in which the group or an ancestor has an accepted loss.
  [[nodiscard]] std::optional<Duration> find_loss_time(GroupId group) const;

  // Returns every violation of P1 to P4 so far. convergence.h checks P5.
  [[nodiscard]] std::vector<std::string> find_violations() const;

  // Run inside an event of a process: schedule any fault on the World.
  std::function<void(const MessageView&)> on_message;
  std::function<void(const ClusterMap&)> on_new_epoch;

 private:
  std::unique_ptr<World> world_;
  Transcript transcript_;
  ServerContext context_;
  History history_;
  uint64_t body_directory_mask_ = 0;
  InvariantChecker invariants_;
  FragmentChecker fragment_checker_;
  WriteRecorder write_recorder_;
  VersionModel version_model_{write_recorder_};
  std::map<GroupId, Duration> loss_times_;
  uint32_t partition_depth_;
  std::deque<MonitorServer> monitors_;
  std::deque<NodeServer> nodes_;
  std::deque<SimulatedClient> clients_;
};

proto::AdminRequest make_node_command(NodeId node, proto::NodeAction action, double value = 0);
proto::AdminRequest make_split_command(uint32_t group_count, bool force);
// An empty `address` removes the monitor.
proto::AdminRequest make_monitor_command(const Server& monitor, const std::string& address);

}  // namespace picket::sim
