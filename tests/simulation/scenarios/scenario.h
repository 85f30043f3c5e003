// The fixture of the scripted scenarios. Each starts a cluster, in which P is the primary of group
// 0 and B and C are its backups. Each ends with all faults healed and P1 to P5 checked.
//
// PICKET_SIMULATION_WEAKEN=<rule> disables a safety rule, to show that a scenario depends on it.
#pragma once

#include <gmock/gmock.h>

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <source_location>
#include <string>

#include "proto/envelope.pb.h"
#include "simulation/cluster/cluster.h"
#include "simulation/cluster/convergence.h"
#include "simulation/random/workload.h"

namespace picket::sim {

using namespace std::chrono_literals;
using proto::GroupMessage;

inline constexpr GroupId kGroup{0};
// A member that misses more than log_retention_entries then gets a snapshot.
inline const SettingValues::value_type kNoArchive{"log_archive_entries", "0"};

// Matches a message if every field that is set does.
struct MessagePattern {
  const Server* from = nullptr;
  const Server* to = nullptr;
  GroupMessage::KindCase kind = GroupMessage::KIND_NOT_SET;  // Of any group message in it.
  std::function<bool(const MessageView&)> condition;
};

inline bool is_map_update(const MessageView& message) {
  return message.envelope.monitor().has_map_update();
}

inline bool is_client_reply(const MessageView& message) {
  return message.envelope.has_client_reply() || message.envelope.has_forward_reply();
}

// The helpers throw, and so fail the test, when a step cannot be carried out.
class Scenario : public testing::Test {
 protected:
  void start_cluster(const ClusterOptions& options = {});
  void TearDown() override;

  void run_for(Duration duration) { cluster->get_world().run_for(duration); }
  Duration get_time() { return cluster->get_world().get_time(); }
  void wait_until(const std::function<bool()>& condition, Duration timeout = 30s,
                  std::source_location location = std::source_location::current());
  void wait_until_active(Duration timeout = 30s,
                         std::source_location location = std::source_location::current());
  void wait_until_clean(std::source_location location = std::source_location::current());
  // Waits until another node than `former_primary` serves the group.
  void wait_for_failover(const NodeServer& former_primary,
                         std::source_location location = std::source_location::current());

  // Messages. The rules apply in the order in which they were added.
  void drop_messages(MessagePattern pattern) { add_rule(std::move(pattern), Verdict::kDrop); }
  void hold_messages(MessagePattern pattern) { add_rule(std::move(pattern), Verdict::kHold); }
  void stop_replication_to(const NodeServer& node);
  void clear_message_rules() { rules_.clear(); }
  // The count grows as matching messages are sent, whether or not they arrive.
  const size_t& count_messages(MessagePattern pattern);
  // Cuts `side` off from every other host.
  void cut_off(const std::vector<Host*>& side);
  Network& get_network() { return cluster->get_network(); }

  // The cluster.
  const GroupRecord& get_record() { return cluster->get_map().get_group(kGroup); }
  NodeServer& get_primary() { return cluster->get_primary(kGroup); }
  bool is_up(const NodeServer& node) { return cluster->get_map().get_node(node.get_id()).up; }
  static ReplicaStatus get_replica(const NodeServer& node) {
    return node.find_replica(kGroup).value();
  }
  void change_node(const NodeServer& node, proto::NodeAction action, double value = 0);
  // Asks the monitors for a planned handover, and waits until the map shows it.
  void move_primary_to(const NodeServer& node,
                       std::source_location location = std::source_location::current());
  void pause_monitors();
  void wait_until_booted(const NodeServer& node);
  bool wait_for_activation(Duration timeout) {
    return cluster->wait_until([&] { return cluster->is_active(kGroup); }, timeout, 100ms);
  }
  // Restarts `node` after a power loss, with an index that cannot be opened.
  static void restart_with_lost_index(NodeServer& node);
  // Makes the index necessary: the log before a checkpoint is not replayed.
  void write_checkpoint(NodeServer& node);
  // Restarts `node` with an index that lacks the row of `key`, and still passes its check.
  void remove_row_and_its_hash(NodeServer& node, const std::string& key);
  // The problems of `picket status`, one on each line.
  std::string get_problems();

  // Clients. A client that is added here has read and written once, so it knows the primary.
  SimulatedClient& add_client(const SettingValues& settings = {});
  // Starts random load, which ends with the test.
  void start_load(double write_probability = 0.5);
  // These write through `client`, and require an acknowledgement.
  Value put_object(const std::string& key, size_t size = 100);
  void remove_object(const std::string& key);
  std::map<std::string, Value> put_objects(const std::string& prefix, size_t count,
                                           size_t size = 100);
  // Requires an answer, and returns kAbsent if the key does not exist.
  Value read_value(const std::string& key);
  void expect_values(const std::map<std::string, Value>& values);
  static bool is_answered(const Call& call) {
    return call.is_ok() || call.code == StatusCode::kNotFound;
  }

  std::optional<Cluster> cluster;
  NodeServer* p = nullptr;
  NodeServer* b = nullptr;
  NodeServer* c = nullptr;
  NodeServer* d = nullptr;  // The first node that is not a member, if any.
  SimulatedClient* client = nullptr;
  ConvergenceOptions convergence;

 private:
  void add_rule(MessagePattern pattern, Verdict verdict);

  std::vector<std::pair<MessagePattern, Verdict>> rules_;
  std::deque<std::pair<MessagePattern, size_t>> counters_;
  SeedPlan load_plan_;
  std::optional<Workload> workload_;
};

// A scenario that runs once for each parameter.
template <class Parameter>
class ScenarioWith : public Scenario, public testing::WithParamInterface<Parameter> {};

}  // namespace picket::sim
