// Real monitors and monitor clients in a simulated world, with scripted nodes that store nothing.
// A scripted node reports what a real one would see, from the state of the hosts and the network.
#pragma once

#include <gmock/gmock.h>

#include <deque>
#include <map>
#include <optional>
#include <set>

#include "monitor/monitor.h"
#include "monitor/monitor_state.h"
#include "monitor_client/monitor_client.h"
#include "proto/envelope.pb.h"
#include "support/world.h"

namespace picket::test {

using namespace std::chrono_literals;

class Harness;

// Passes a process's messages to its MonitorClient.
class ClientProcess : public MessageHandler {
 public:
  ClientProcess(Runtime& runtime, MonitorClient::Options options);
  void on_message(const Endpoint& sender, const proto::Envelope& envelope,
                  std::span<const Buffer> bodies) override;
  void on_connection_lost(const Endpoint& peer, bool refused) override;

  std::unique_ptr<MonitorClient> monitors;
  std::vector<proto::BootReply> boot_replies;
  std::vector<proto::FragmentRelease> fragment_releases;
};

class ScriptedNode {
 public:
  ScriptedNode(Harness& harness, uint32_t id, uint32_t rack);
  void start();
  [[nodiscard]] bool is_running() const;

  sim::Host& host;
  proto::BootRequest boot_request;  // Its cluster_id and incarnation stand for the disk.
  std::optional<proto::BootReply> boot;
  ClientProcess* process = nullptr;

  // What it reports, and what its primaries report about it.
  bool is_caught_up = true;
  bool has_bodies = true;
  bool syncs_epochs = true;
  bool activates_joint_intervals = true;
  proto::GroupPhase inactive_phase = proto::GROUP_QUERYING;
  proto::NodeReport report_template;
  std::function<void(proto::NodeReport&)> edit_report;

 private:
  void run_tick();
  [[nodiscard]] bool hears(NodeId peer) const;
  void index_groups();
  void add_group_report(GroupId group, proto::NodeReport& report) const;

  Harness& harness_;
  std::map<NodeId, Duration> heard_times_;
  std::set<NodeId> heard_peers_;
  std::vector<GroupId> primary_groups_;
  std::vector<GroupId> blocked_groups_;
  Epoch indexed_epoch_{};
  uint64_t tick_count_ = 0;
  size_t suspect_count_ = 0;
};

class Harness : public testing::Test {
 public:
  Harness();

  // Starts three monitors and the nodes, and waits until every group is clean.
  void start_cluster(const std::vector<uint32_t>& racks, uint64_t group_count);
  void start_monitors();
  void start_monitor(uint32_t id, bool bootstrap = false);
  // Stops the only monitor, and commits a change to its log that no leader would propose.
  void propose_stored_change(
      const std::function<proto::StateChange(const MonitorState&, Runtime&)>& make_change);
  // Stops the only monitor, and lowers the feature version of its stored map.
  void store_state_of_feature_version(uint32_t feature_version);
  ScriptedNode& add_node(uint32_t rack);
  ClientProcess& add_client(bool is_admin);

  Result<proto::AdminResult> run_command(const proto::AdminRequest& request,
                                         ClientProcess* client = nullptr);
  Status change_node(uint32_t node, proto::NodeAction action, double value = 0);
  proto::ClusterStatus get_status();
  [[nodiscard]] std::optional<uint32_t> find_leader() const;
  // Evaluates `condition` every 10 ms.
  [[nodiscard]] bool wait_until(const std::function<bool()>& condition, Duration timeout);
  [[nodiscard]] bool wait_until_clean(Duration timeout = 60s);
  [[nodiscard]] size_t count_up_nodes() const;
  [[nodiscard]] size_t count_primaries(uint32_t node) const;
  [[nodiscard]] size_t count_memberships(uint32_t node) const;
  [[nodiscard]] uint32_t get_max_primary_change_count() const;

  MonitorSettings settings;
  std::vector<std::string> monitor_addresses{"monitor0:1", "monitor1:1", "monitor2:1"};
  ClusterMap map;  // The newest of any monitor.
  std::vector<uint32_t> primary_change_counts;
  std::function<void()> on_map;
  std::deque<ScriptedNode> nodes;
  sim::World world{1};
  std::map<uint32_t, sim::Host*> monitor_hosts;
  std::map<uint32_t, Monitor*> monitors;
  ClientProcess* admin = nullptr;

 private:
  void check_map(const ClusterMap& next);
};

// Returns `rack_count` racks of `nodes_per_rack`. Node n is in rack n % rack_count.
std::vector<uint32_t> make_racks(uint32_t rack_count, uint32_t nodes_per_rack);

}  // namespace picket::test
