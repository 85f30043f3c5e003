// One term of a monitor as the leader. It feeds reports and commands to the policies, proposes
// their decisions in batches, and answers a request only after all that the answer reveals has
// committed. The object is destroyed when the term ends, and its uncommitted decisions with it.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <set>

#include "base/lifetime.h"
#include "monitor/commands/admin_commands.h"
#include "monitor/commands/command_fence.h"
#include "monitor/commands/withdrawals.h"
#include "monitor/erasure/set_policy.h"
#include "monitor/health/failure_detector.h"
#include "monitor/health/health_evaluator.h"
#include "monitor/health/stall_detector.h"
#include "monitor/map_publisher.h"
#include "monitor/placement/drain_checker.h"
#include "monitor/placement/membership_policy.h"
#include "monitor/placement/split_policy.h"
#include "monitor/recovery/epoch_replicator.h"
#include "monitor/recovery/late_disks.h"
#include "monitor/recovery/rebuilder.h"
#include "monitor/status/server_registry.h"
#include "monitor/status/status_reporter.h"

namespace picket {

class Leader {
 public:
  struct Context {
    Runtime& runtime;
    const MonitorSettings& settings;
    const MonitorState& state;
    ReplicatedLog& log;
    MapPublisher& publisher;
    ServerRegistry& servers;
    SettingValidator validate_setting;
    BaseValueFinder find_base_value;
    // Adds the monitors, and the overall health, to a status.
    std::function<void(proto::ClusterStatus&)> complete_status;
  };

  explicit Leader(Context context);
  Leader(const Leader&) = delete;
  Leader& operator=(const Leader&) = delete;
  ~Leader();

  [[nodiscard]] uint64_t get_term() const { return term_; }
  [[nodiscard]] uint64_t get_proposer_id() const { return proposer_id_; }
  [[nodiscard]] uint64_t get_primary_change_count() const {
    return view_.get_primary_change_count();
  }
  const proto::ClusterStatus& get_status();

  void on_message(const Endpoint& sender, const proto::MonitorMessage& message,
                  std::span<const Buffer> bodies);
  void on_connection_lost(const Endpoint& peer, bool refused);
  // The change that this object proposed last has been applied.
  void on_change_applied();
  // Replicates the list of gateways, so that they are known after all monitors have restarted.
  void store_gateways();
  void on_old_client(const std::string& address);
  void on_unheard_nodes() { rebuilder_.on_unheard_nodes(); }

 private:
  struct PeriodicTask {
    std::function<Duration()> get_interval;
    std::function<void()> run;
    TimePoint last_time;
  };

  struct Waiter {
    uint64_t sequence = 0;
    std::function<void()> callback;
  };

  void add_periodic_tasks();
  void schedule_step(Duration delay);
  [[nodiscard]] Duration get_batch_delay() const;
  void run_step();
  void propose_change();
  [[nodiscard]] Duration get_epoch_interval() const;
  [[nodiscard]] bool has_spare_epoch() const;
  void probe_silent_nodes();
  // Runs `callback` once every decision made so far has committed.
  void wait_for_commit(std::function<void()> callback);
  void release_waiters();

  void on_boot_request(const Endpoint& sender, const proto::BootRequest& request, uint64_t token);
  void refuse_boot(const Endpoint& sender, const proto::BootRequest& request, const Status& reason);
  void on_stop_record(const Endpoint& sender, const proto::StopRecord& stop);
  void on_node_report(const Endpoint& sender, const proto::NodeReport& report);
  void release_strays(NodeId node);

  // In leader_commands.cc.
  void on_command(const Endpoint& sender, const proto::CommandRequest& command);
  bool defer_drain(const Endpoint& sender, const proto::CommandRequest& command);
  CommandResult run_query(const proto::CommandRequest& command);
  CommandResult run_change(const proto::AdminRequest& request);
  void change_monitor(const Endpoint& sender, const proto::CommandRequest& command);
  [[nodiscard]] proto::CommandReply make_reply(uint64_t command_id, CommandResult result) const;

  // Bounds the requests that wait for a commit. Their senders retry.
  static constexpr size_t kMaxWaiterCount = 8192;

  Context context_;
  Runtime& runtime_;
  uint64_t term_;
  uint64_t proposer_id_;
  ClusterView view_;
  TimePoint start_time_;
  FailureDetector failure_detector_{view_};
  StallDetector stall_detector_{view_};
  HealthEvaluator health_evaluator_{view_};
  Planner planner_{view_};
  PrimaryPolicy primary_policy_{view_};
  MembershipPolicy membership_policy_{view_, planner_, primary_policy_};
  SplitPolicy split_policy_{view_, planner_};
  SetPolicy set_policy_{view_};
  DrainChecker drain_checker_{view_, planner_};
  CommandFence command_fence_{proposer_id_};
  BucketCommands buckets_{view_};
  Withdrawals withdrawals_{view_};
  EpochReplicator epoch_replicator_{view_, context_.log};
  StatusReporter status_reporter_{view_, planner_};
  BackupTransfers backup_transfers_{view_};
  Rebuilder rebuilder_{view_};
  LateDisks late_disks_{view_};

  std::vector<PeriodicTask> periodic_tasks_;
  TimerId step_timer_{};
  TimePoint step_time_;
  bool has_change_in_flight_ = false;
  std::optional<TimePoint> epoch_time_;  // When the last epoch was proposed.
  TimePoint spare_epoch_time_;           // From then on, a change that can wait gets an epoch.
  bool has_fast_handover_ = false;       // The draft holds one.
  // When the first of the recent fast handovers began.
  std::optional<TimePoint> first_handover_time_;
  std::deque<Waiter> waiters_;
  std::set<uint64_t> running_monitor_changes_;  // Command ids.
  proto::ClusterStatus status_;
  std::optional<TimePoint> status_time_;
  // Expires with this object, for callbacks that the log holds.
  Lifetime lifetime_;
};

}  // namespace picket
