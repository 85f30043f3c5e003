// Replicated logs on simulated hosts, with a state machine that checks Raft's safety properties.
#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "raft/replicated_log.h"
#include "support/world.h"

namespace picket::raft {

using namespace std::chrono_literals;

class TestCluster;

// Its state is the list of applied commands, which contain no newline.
class TestMonitor final : public ReplicatedStateMachine, public MessageHandler {
 public:
  explicit TestMonitor(TestCluster& cluster) : cluster_(cluster) {}

  void apply_command(std::string_view command) override;
  std::string save_snapshot() override;
  Status load_snapshot(std::string_view snapshot) override;
  void on_leader_change() override {}
  void on_message(const Endpoint& sender, const proto::Envelope& envelope,
                  std::span<const Buffer> bodies) override;
  void on_connection_lost(const Endpoint& peer, bool refused) override;

  std::vector<std::string> commands;
  std::unique_ptr<ReplicatedLog> log;

 private:
  TestCluster& cluster_;
};

// Disables one safety rule for its lifetime.
class WeakenedRule {
 public:
  explicit WeakenedRule(std::string name);
  ~WeakenedRule();
};

class TestCluster {
 public:
  static constexpr uint32_t kHostCount = 6;

  // Monitors [0, founder_count) are listed in the configuration files. None is started.
  explicit TestCluster(uint32_t founder_count, uint64_t seed = 1);

  static std::string get_address(uint32_t id) { return "monitor" + std::to_string(id) + ":7000"; }
  sim::Host& get_host(uint32_t id) { return *world.find_host(get_address(id)); }
  sim::SimulatedDisk& get_disk(uint32_t id) { return get_host(id).get_disk(); }
  sim::Network& get_network() { return world.get_network(); }
  bool is_running(uint32_t id) { return get_host(id).get_process() != nullptr; }
  // These two require a running monitor.
  TestMonitor& get_monitor(uint32_t id);
  ReplicatedLog& get_log(uint32_t id) { return *get_monitor(id).log; }

  Status open_monitor(uint32_t id, bool bootstrap = true);
  void start(uint32_t id, bool bootstrap = true);
  // Starts the founders, makes monitor 0 the leader and waits until all are verified.
  void start_all();
  void kill(uint32_t id) { get_host(id).kill_process(); }
  void reboot(uint32_t id);
  // Stops the process as a monitor does at SIGTERM, but kills it after `timeout`.
  void stop_in_order(uint32_t id, Duration timeout = 5s);
  // Drops every message between `ids` and the other monitors.
  void partition(const std::vector<uint32_t>& ids);

  // Call when every monitor has been wiped: the new history repeats terms and indexes.
  void forget_history() {
    committed_commands.clear();
    leader_boots_.clear();
  }
  // Returns the running, unpaused monitor that leads the highest term.
  std::optional<uint32_t> find_leader();
  uint32_t wait_for_leader();
  // Lets only monitor `id` request votes until it leads.
  void elect(uint32_t id);
  [[nodiscard]] bool has_applied(uint32_t id, const std::string& command);
  // Proposes `command` to monitor `id`, and returns whether it applies it within `timeout`.
  [[nodiscard]] bool commit(uint32_t id, const std::string& command, Duration timeout = 3s);
  // Whether each monitor of the leader's configuration is a verified voter with every command.
  [[nodiscard]] bool is_converged();
  [[nodiscard]] bool wait_until_converged(Duration timeout = 10s);
  Status change_monitor(uint32_t id, const std::string& address);

  void record_command(size_t index, std::string_view command);
  void report_violation(const std::string& description);

  RaftSettings settings;
  uint32_t listed_count;  // Monitors in a founder's configuration file at its next start.
  std::map<uint32_t, std::string> own_addresses;  // In a monitor's own file, if not get_address().
  // Messages of these monitors arrive as a build with kMinFeatureVersion sends them.
  std::set<uint64_t> older_build_ids;
  std::vector<std::string> committed_commands;
  std::string violation;  // The first one.
  std::map<uint32_t, std::string> exit_errors;
  size_t max_message_bytes = 0;
  sim::World world;

 private:
  void observe_message(const sim::MessageView& view);

  uint32_t founder_count_;
  std::map<uint32_t, TestMonitor*> monitors_;
  std::map<uint64_t, uint64_t> leader_boots_;  // By term.
};

}  // namespace picket::raft
