// Injects random faults: at random times, just after a group's interval changes, and just as a
// message of a drawn kind is sent. Each seed uses its own subset of the kinds of fault.
//
// There is any number of crashes, pauses, partitions and power losses. The plan's DamageModel
// limits the damage to the nodes' disks, and only one monitor's disk is ever lost, old or corrupt,
// unless all are lost and then rebuilt.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "proto/envelope.pb.h"
#include "simulation/cluster/cluster.h"
#include "simulation/cluster/convergence.h"
#include "simulation/random/damage_evidence.h"
#include "simulation/random/recovery_operator.h"
#include "simulation/random/seed_plan.h"

namespace picket::sim {

// Message kinds beside the cases of GroupMessage::kind.
inline constexpr int kMapUpdateKind = -1;
inline constexpr int kNodeReportKind = -2;
inline constexpr int kBootRequestKind = -3;
inline constexpr int kClientRequestKind = -4;
inline constexpr int kClientReplyKind = -5;
inline constexpr int kFragmentRequestKind = -70;
inline constexpr int kFragmentReplyKind = -71;

inline NodeId get_node_id(const Server& server) {
  return NodeId{static_cast<uint32_t>(server.get_endpoint().id)};
}

class FaultInjector {
 public:
  // Starts at once.
  FaultInjector(Cluster& cluster, const SeedPlan& plan);

  // Injects nothing more, and leaves the active faults for check_convergence() to end.
  ConvergenceOptions stop();
  [[nodiscard]] size_t get_fault_count() const { return fault_count_; }
  [[nodiscard]] const RecoveryTasks& get_recovery_tasks() const { return recovery_tasks_; }
  // Servers that stopped or failed to start although their disks had no fault.
  [[nodiscard]] const std::vector<std::string>& get_violations() const { return violations_; }

 private:
  struct Target {
    GroupId group;
    Server& server;  // A member of `group`, another node or a monitor.
  };
  struct FaultKind {
    const char* name;
    // Returns false, having done nothing, if the fault does not apply now.
    bool (FaultInjector::*inject)(const Target&);
    size_t weight = 1;
  };
  // Drops or holds the messages of one kind that a server sends or receives.
  struct Interception {
    Endpoint server;
    int message_kind = 0;
    Verdict verdict = Verdict::kDrop;
    Duration end_time{};
  };
  // Holds the replies to `receivers` that other nodes than `primary` send.
  struct LateReplies {
    Endpoint primary;
    std::set<Endpoint> receivers;
  };
  struct ServerState {
    int outage_count = 0;  // While positive, the server is not restarted.
    bool has_disk_fault = false;
    std::vector<ServerImage> images;
    std::optional<ServerImage> unmounted_image;  // Its body directory is to return.
  };

  // fault_injector.cc
  void draw_fault_kinds();
  void schedule_next_fault();
  void on_new_epoch(const ClusterMap& map);
  void on_message(const MessageView& message);
  void duplicate_write(const MessageView& message);
  void inject_fault(const Target& target);
  bool apply_fault(const FaultKind& kind, const Target& target);
  void supervise_servers();
  void schedule(Duration delay, std::function<void()> action);
  Duration draw_fault_duration();
  GroupId draw_group();
  SimulatedClient& draw_client();
  Server& draw_server(GroupId group);
  std::vector<Host*> get_monitor_hosts();
  std::vector<NodeServer*> get_members(GroupId group);

  // process_faults.cc
  void stop_server(Server& server, bool cut_power, Duration duration);
  void retire_server(Server& server);
  bool kill_server(const Target& target);
  bool cut_server_power(const Target& target);
  bool pause_server(const Target& target);
  bool shut_down_server(const Target& target);
  bool stop_several_servers(const Target& target);
  bool pause_client(const Target& target);
  void freeze_several_hosts();
  bool freeze_server(const Target& target);
  bool freeze_client(const Target& target);
  bool change_clock_drift(const Target& target);

  // network_faults.cc
  void block_links(const std::vector<Host*>& senders, const std::vector<Host*>& receivers,
                   Duration duration);
  void split_network(const std::vector<Host*>& side, Duration duration);
  bool isolate_server(const Target& target);
  bool isolate_primary_with_clients(const Target& target);
  bool partition_randomly(const Target& target);
  bool block_one_direction(const Target& target);
  bool cut_group_link(const Target& target);
  bool cut_monitor_links(const Target& target);
  bool delay_links(const Target& target);
  bool degrade_link(const Target& target);
  bool cut_client_link(const Target& target);
  bool degrade_network(const Target& target);
  bool lose_client_replies(const Target& target);
  bool intercept_messages(const Target& target);
  Verdict filter_message(const MessageView& message);

  // late_reply_faults.cc
  bool delay_replies_across_failover(const Target& target);

  // overload_faults.cc
  bool overload_body_devices(const Target& target);

  // disk_faults.cc
  void change_disk(SimulatedDisk& disk, const std::function<void(DiskConditions&)>& change);
  bool slow_disk(const Target& target);
  bool slow_index(const Target& target);
  bool hang_disk(const Target& target);
  bool fill_disk(const Target& target);
  bool fail_disk_operations(const Target& target);
  bool claim_disk_damage(Server& server);
  void release_repaired_disk();
  // Its only disk, or either of its two.
  SimulatedDisk& draw_disk(Server& server);
  void save_image(Server& server);
  bool wipe_disk(const Target& target);
  bool damage_one_device(const Target& target);
  bool roll_back_disk(const Target& target);
  bool claim_corruption(Server& server);
  bool corrupt_recent_entry(const Target& target);
  bool corrupt_disk(const Target& target);
  void corrupt_files(Server& server);
  bool fail_quorum_while_one_lags(const Target& target);

  // directory_faults.cc
  bool unmount_body_directories(const Target& target);
  void unmount_next_directory(std::vector<NodeServer*> nodes);
  void mount_body_directories();

  // loss_faults.cc
  bool lose_node(const Target& target);
  void declare_lost_repeatedly(NodeId node);
  bool declare_down_node_lost(const Target& target);
  bool return_lost_node_with_last_bodies(const Target& target);
  void declare_lost_until(NodeId node, std::function<bool()> is_done);
  void schedule_when(std::function<bool()> condition, std::function<void()> action);
  bool damage_several_disks(const Target& target);
  bool accept_loss(const Target& target);

  // membership_faults.cc
  void send_command(const proto::AdminRequest& request, std::function<void()> on_success = {});
  NodeServer* find_spare_node(const Target& target);
  bool add_node(const Target& target);
  bool mark_node_out(const Target& target);
  bool remove_node(const Target& target);
  void retire_drained_node(NodeId node);
  bool partition_moving_group(const Target& target);
  bool replace_monitor(const Target& target);
  bool change_weight(const Target& target);
  bool move_primaries(const Target& target);
  bool start_scrub(const Target& target);

  // erasure_faults.cc
  void start_coding();
  bool change_erasure_code(const Target& target);
  bool inject_holder_fault(const Target& target);
  void aim_at_round(const MessageView& message);

  // rebuild_faults.cc
  void take_monitor_backups();
  bool lose_monitors(const Target& target);
  void request_rebuild();

  // split_faults.cc
  bool split_groups(const Target& target);
  void schedule_split(const Target& target);
  void on_split(const ClusterMap& map);

  Cluster& cluster_;
  const SeedPlan& plan_;
  Random& random_;
  std::vector<FaultKind> fault_kinds_;  // Each is repeated by its weight.
  std::map<Endpoint, ServerState> server_states_;
  std::vector<Interception> interceptions_;
  std::optional<LateReplies> late_replies_;
  std::optional<int> awaited_message_kind_;
  // By the sender's id and the tag.
  std::map<std::pair<uint64_t, uint64_t>, std::pair<proto::Envelope, std::vector<Buffer>>>
      writes_to_duplicate_;
  Duration last_peering_fault_time_{};
  std::optional<Endpoint> damaged_node_;
  std::optional<Endpoint> damaged_monitor_;
  bool has_latent_damage_ = false;     // `damaged_node_` may hold corruption that nothing has read.
  int pending_declaration_count_ = 0;  // `node lost` commands that may yet retire its disk.
  DamageEvidence evidence_;
  RecoveryTasks recovery_tasks_;
  std::vector<std::string> monitor_backups_;
  VersioningCall* rebuild_call_ = nullptr;
  std::set<NodeId> out_nodes_;  // May be marked out, now or by a command in flight.
  ConvergenceOptions convergence_;
  size_t fault_count_ = 0;
  uint32_t split_count_ = 0;
  bool is_unmounting_ = false;
  bool is_stopped_ = false;
  std::vector<std::string> violations_;
};

}  // namespace picket::sim
