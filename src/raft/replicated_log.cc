// Connects RaftCore to the runtime, the disk and the state machine.
#include "raft/replicated_log.h"

#include <algorithm>
#include <deque>
#include <map>
#include <utility>

#include "base/lifetime.h"
#include "base/log.h"
#include "base/test_hooks.h"
#include "proto/envelope.pb.h"
#include "raft/log_recovery.h"
#include "raft/log_writer.h"
#include "raft/raft_core.h"
#include "raft/stored_log.h"

namespace picket {
namespace {

bool is_monitor(const Endpoint& endpoint) {
  return endpoint.role == Role::kMonitor && endpoint.id <= kMaxMonitorId;
}

uint64_t draw_nonzero_id(Runtime& runtime) { return runtime.get_random() | 1U; }

raft::MonitorIds get_listed_ids(const ReplicatedLog::Options& options) {
  raft::MonitorIds ids;
  for (uint32_t id = 0; id < options.monitor_addresses.size(); ++id) {
    if (!options.monitor_addresses[id].empty()) {
      ids.insert(id);
    }
  }
  return ids;
}

class RaftLog final : public ReplicatedLog {
 public:
  RaftLog(Runtime& runtime, Disk& disk, const RaftSettings& settings, Options options,
          ReplicatedStateMachine& state_machine, raft::RecoveredLog recovered, uint64_t boot)
      : runtime_(runtime),
        settings_(settings),
        options_(std::move(options)),
        state_machine_(state_machine),
        core_(settings,
              {options_.id, boot, get_listed_ids(options_), options_.bootstrap,
               options_.monitor_addresses[options_.id]},
              std::move(recovered.state), runtime.get_time()),
        writer_(disk, std::move(recovered.directory), boot, core_.get_trust(),
                options_.growth_bytes, [this](const Status& status) { on_written(status); }) {
    for (const uint32_t id : get_listed_ids(options_)) {
      set_address(id, options_.monitor_addresses[id]);
    }
    defer_output();
  }
  ~RaftLog() override { runtime_.cancel_timer(timer_); }

  [[nodiscard]] bool is_leader() const override { return leader_ == options_.id; }
  [[nodiscard]] std::optional<uint32_t> get_leader() const override { return leader_; }
  [[nodiscard]] uint64_t get_term() const override { return core_.get_term(); }
  [[nodiscard]] bool is_damaged() const override { return raft::is_damaged(core_.get_trust()); }
  [[nodiscard]] bool is_verified() const override {
    return core_.get_trust() == proto::RAFT_TRUST_VERIFIED;
  }

  [[nodiscard]] std::vector<MonitorAddress> get_monitors() const override {
    const std::vector<std::string>& listed = options_.monitor_addresses;
    const proto::RaftConfiguration configuration =
        core_.get_log().get_last_index() == 0
            ? raft::make_configuration(0, get_listed_ids(options_))
            : core_.get_log().get_configuration();
    std::vector<MonitorAddress> monitors;
    for (const proto::RaftMember& member : configuration.members()) {
      const bool is_listed = member.address().empty() && member.id() < listed.size();
      monitors.push_back(
          {member.id(), is_listed ? listed[member.id()] : member.address(), member.is_voter()});
    }
    return monitors;
  }

  [[nodiscard]] MonitorCondition get_condition(uint32_t id) const override {
    return core_.get_condition(id);
  }
  [[nodiscard]] bool is_cluster_confirmed() const override { return core_.is_cluster_confirmed(); }
  [[nodiscard]] std::string explain_missing_leader() const override {
    return core_.explain_missing_leader();
  }
  Status declare_lost(const std::set<uint32_t>& ids) override {
    core_.set_time(runtime_.get_time());
    return core_.declare_lost(ids);
  }
  [[nodiscard]] bool is_unconfirmed_sole_monitor() const override {
    return core_.is_unconfirmed_sole_monitor();
  }
  void set_sole_wait_reason(std::string reason) override {
    core_.set_sole_wait_reason(std::move(reason));
  }
  [[nodiscard]] std::vector<std::string> list_unapplied_commands() const override {
    const raft::EntryLog& entries = core_.get_log();
    return raft::list_commands(entries, std::max(applied_index_, entries.get_base_index()),
                               entries.get_last_index());
  }
  [[nodiscard]] uint32_t get_min_feature_version() const override {
    return core_.get_min_feature_version();
  }
  void require_feature_version(uint32_t version) override {
    core_.require_feature_version(version);
  }

  void propose(std::string command) override {
    if (begin_request()) {
      core_.propose(command);
    }
  }

  void confirm_leadership(std::function<void(bool)> done) override {
    if (begin_request()) {
      confirmations_.push_back({core_.request_confirmation(), std::move(done)});
    } else {
      defer([done = std::move(done)] { done(false); });
    }
  }

  void change_monitor(uint32_t id, std::string address, std::function<void(Status)> done) override {
    const Result<uint64_t> index =
        begin_request() ? core_.change_monitor(id, address)
                        : Status(StatusCode::kUnavailable,
                                 fmt::format("monitor {} is not the leader", options_.id));
    if (index.ok()) {
      changes_.push_back({core_.get_term(), *index, std::move(done)});
    } else {
      defer([done = std::move(done), status = index.status()] { done(status); });
    }
  }

  void transfer_leadership() override {
    if (begin_request()) {
      core_.transfer_leadership();
    }
  }

  void announce_stop() override { core_.announce_stop(); }
  bool store_stop_token() override {
    core_.set_time(runtime_.get_time());
    defer_output();
    return core_.store_stop_token();
  }

  void on_message(const Endpoint& sender, const proto::RaftMessage& message,
                  std::span<const Buffer> /*bodies*/) override {
    if (is_monitor(sender)) {
      run_event([&] { core_.on_message(static_cast<uint32_t>(sender.id), message); });
    }
  }

  void on_connection_lost(const Endpoint& peer, bool refused) override {
    if (is_monitor(peer)) {
      run_event([&] { core_.on_connection_lost(static_cast<uint32_t>(peer.id), refused); });
    }
  }

 private:
  struct Confirmation {
    uint64_t sequence = 0;
    std::function<void(bool)> done;
  };
  struct Change {
    uint64_t term = 0;
    uint64_t index = 0;
    std::function<void(Status)> done;
  };

  // Returns whether the core accepts a leader's request. Its output is deferred, so that the state
  // machine is never called from within one of its own calls.
  bool begin_request() {
    core_.set_time(runtime_.get_time());
    defer_output();
    return is_leader() && core_.is_leading();
  }

  void defer(std::function<void()> callback) {
    runtime_.defer(lifetime_.guard_callback(std::move(callback)));
  }

  void defer_output() {
    if (!std::exchange(is_output_deferred_, true)) {
      defer([this] { run_event([this] { is_output_deferred_ = false; }); });
    }
  }

  template <class Input>
  void run_event(Input input) {
    if (is_stopped_) {
      return;
    }
    core_.set_time(runtime_.get_time());
    input();
    writer_.set_trust(core_.get_trust());
    if (!core_.is_leading()) {
      publish_leader();  // The state machine learns of a loss before it sees a successor's command.
    }
    if (const Status status = apply_committed_entries(); !status.ok()) {
      stop("cannot load the monitor's snapshot", status);
      return;
    }
    publish_leader();
    finish_requests();
    send_messages();
    start_write();
    schedule_timer();
  }

  void stop(std::string_view operation, const Status& status) {
    is_stopped_ = true;
    leader_.reset();
    runtime_.stop(fmt::format("{}: {}", operation, status.message()));
  }

  void on_written(const Status& status) {
    if (status.ok()) {
      if (const auto start_time = std::exchange(checkpoint_start_time_, std::nullopt)) {
        log(LogLevel::kInfo, "monitor {} wrote a checkpoint with {} bytes of state in {} ms",
            options_.id, core_.get_log().get_snapshot().data.size(),
            (runtime_.get_time() - *start_time) / std::chrono::milliseconds(1));
      }
      core_.set_max_state_bytes(writer_.get_max_state_bytes());
      run_event([this] { core_.on_write_finished(); });
    } else {
      stop("cannot write the monitor's log", status);
    }
  }

  void publish_leader() {
    std::optional<uint32_t> leader = core_.get_leader();
    if (leader == options_.id && !core_.is_leading()) {
      leader.reset();
    }
    if (std::exchange(leader_, leader) != leader) {
      state_machine_.on_leader_change();
    }
  }

  Status apply_committed_entries() {
    const raft::EntryLog& entries = core_.get_log();
    if (const raft::Snapshot& snapshot = entries.get_snapshot();
        applied_index_ < snapshot.header.index()) {
      if (Status status = state_machine_.load_snapshot(snapshot.data.view()); !status.ok()) {
        return status;
      }
      applied_index_ = snapshot.header.index();
      scanned_index_ = applied_index_;
      partial_command_.clear();
    }
    while (scanned_index_ < core_.get_commit_index()) {
      const proto::RaftEntry& entry = entries.get_entry(++scanned_index_);
      const std::optional<std::string> command = raft::assemble_command(entry, partial_command_);
      if (!entry.is_continued()) {
        applied_index_ = scanned_index_;
      }
      if (command) {
        state_machine_.apply_command(*command);
      }
    }
    return {};
  }

  void finish_requests() {
    while (!confirmations_.empty() && (!core_.is_leading() || confirmations_.front().sequence <=
                                                                  core_.get_confirmed_sequence())) {
      const Confirmation confirmation = std::move(confirmations_.front());
      confirmations_.pop_front();
      confirmation.done(core_.is_leading());
    }
    while (!changes_.empty()) {
      const bool is_committed = changes_.front().term == core_.get_term() &&
                                changes_.front().index <= core_.get_commit_index();
      if ((!is_committed || core_.is_removal_unrecorded()) && core_.is_leading()) {
        return;
      }
      const Change change = std::move(changes_.front());
      changes_.pop_front();
      change.done(is_committed ? Status()
                               : Status(StatusCode::kOutcomeUnknown,
                                        "the leader changed before the change committed"));
    }
  }

  void set_address(uint32_t id, const std::string& address) {
    if (!address.empty() && addresses_[id] != address) {
      addresses_[id] = address;
      runtime_.set_address(make_monitor_endpoint(id), address);
    }
  }

  // Either the log's address or that in the configuration file may be outdated, so a silent monitor
  // is tried at both in turn.
  [[nodiscard]] std::string choose_address(uint32_t id, const std::string& logged_address) const {
    const std::vector<std::string>& listed = options_.monitor_addresses;
    if (id >= listed.size() || listed[id].empty()) {
      return logged_address;
    }
    const MonitorCondition condition = core_.get_condition(id);
    const bool is_listed_address_used =
        condition.is_reachable
            ? condition.address == listed[id]
            : runtime_.get_time().time_since_epoch() / kAddressAttemptDuration % 2 == 1;
    return is_listed_address_used ? listed[id] : logged_address;
  }

  void send_messages() {
    for (const auto& [id, address] : core_.get_log().get_members_since(core_.get_commit_index())) {
      set_address(id, choose_address(id, address));
    }
    proto::Envelope envelope;
    for (raft::OutgoingMessage& outgoing : core_.take_messages()) {
      *envelope.mutable_raft() = std::move(outgoing.message);
      runtime_.send(make_monitor_endpoint(outgoing.receiver), Lane::kControl, envelope, {});
    }
  }

  void start_write() {
    if (!core_.is_write_due() ||
        (!core_.is_checkpoint_due() && writer_.append_record(core_.begin_write(false)))) {
      return;
    }
    checkpoint_start_time_ = runtime_.get_time();
    if (applied_index_ > core_.get_log().get_snapshot().header.index()) {
      PICKET_COVER("raft_compact_log");
      core_.compact(applied_index_, Buffer::from_string(state_machine_.save_snapshot()));
    }
    writer_.write_checkpoint(core_.begin_write(true), draw_nonzero_id(runtime_),
                             settings_.log_file_bytes);
  }

  // A timer that fires early does no harm, so a later deadline does not replace it.
  void schedule_timer() {
    const TimePoint deadline = core_.get_timer_deadline();
    if (timer_ != TimerId{} && timer_deadline_ <= deadline) {
      return;
    }
    runtime_.cancel_timer(timer_);
    timer_deadline_ = deadline;
    const Duration delay = std::max<Duration>(deadline - runtime_.get_time(), kMinimumTimerDelay);
    timer_ = runtime_.start_timer(delay, [this] {
      timer_ = {};
      run_event([this] { core_.on_timer(); });
    });
  }

  static constexpr std::chrono::microseconds kMinimumTimerDelay{100};
  static constexpr std::chrono::seconds kAddressAttemptDuration{3};

  Runtime& runtime_;
  const RaftSettings& settings_;
  const Options options_;
  ReplicatedStateMachine& state_machine_;
  raft::RaftCore core_;
  raft::LogWriter writer_;

  std::optional<uint32_t> leader_;  // As last published to the state machine.
  uint64_t applied_index_ = 0;      // Never between two fragments of a command.
  uint64_t scanned_index_ = 0;
  std::string partial_command_;
  std::deque<Confirmation> confirmations_;
  std::deque<Change> changes_;
  std::map<uint32_t, std::string> addresses_;
  TimerId timer_{};
  TimePoint timer_deadline_;
  std::optional<TimePoint> checkpoint_start_time_;
  bool is_output_deferred_ = false;
  bool is_stopped_ = false;
  Lifetime lifetime_;
};

}  // namespace

Result<std::unique_ptr<ReplicatedLog>> ReplicatedLog::open(Runtime& runtime, Disk& disk,
                                                           const RaftSettings& settings,
                                                           Options options,
                                                           ReplicatedStateMachine& state_machine) {
  if (options.monitor_addresses.size() > kMaxMonitorId + 1 ||
      !get_listed_ids(options).contains(options.id)) {
    return Status(StatusCode::kInvalidArgument,
                  fmt::format("monitor {} needs an address in a list of at most {} monitors",
                              options.id, kMaxMonitorId + 1));
  }
  Result<raft::RecoveredLog> recovered = raft::recover_log(disk, settings.skips_unreadable_blocks);
  if (!recovered.ok()) {
    return recovered.status();
  }
  const raft::DurableState& state = recovered->state;
  log(state.trust == proto::RAFT_TRUST_ROLLED_BACK ? LogLevel::kWarning : LogLevel::kInfo,
      "monitor {} recovered its log: term={} last_index={} trust={} damaged={} bootstrap={}",
      options.id, state.term, state.log.get_last_index(), proto::RaftTrust_Name(state.trust),
      recovered->directory.is_damaged, options.bootstrap);
  return std::unique_ptr<ReplicatedLog>(
      std::make_unique<RaftLog>(runtime, disk, settings, std::move(options), state_machine,
                                *std::move(recovered), draw_nonzero_id(runtime)));
}

}  // namespace picket
