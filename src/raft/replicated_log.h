// The monitors' replicated state machine: Raft (with the rules of S16), its durable log and its
// snapshots, behind one interface.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/disk.h"
#include "base/feature_version.h"
#include "base/runtime.h"
#include "base/settings.h"
#include "picket/result.h"
#include "proto/raft.pb.h"

namespace picket {

class ReplicatedStateMachine {
 public:
  virtual ~ReplicatedStateMachine() = default;
  // Receives each committed command once, in order, on every monitor.
  virtual void apply_command(std::string_view command) = 0;
  virtual std::string save_snapshot() = 0;
  virtual Status load_snapshot(std::string_view snapshot) = 0;
  // ReplicatedLog::is_leader() or get_leader() changed.
  virtual void on_leader_change() = 0;
};

struct RaftSettings {
  Duration heartbeat_interval = std::chrono::milliseconds(30);
  Duration election_timeout = std::chrono::milliseconds(150);
  Duration disk_timeout = std::chrono::seconds(1);
  uint64_t log_file_bytes = uint64_t{8} << 20;
  uint64_t chunk_bytes = uint64_t{256} << 10;
  bool skips_unreadable_blocks = false;  // Not registered. See recover_log().

  void register_settings(SettingRegistry& registry);
};

inline constexpr uint32_t kMaxMonitorId = 255;

struct MonitorAddress {
  uint32_t id = 0;
  std::string address;
  bool is_voter = true;
};

// What a monitor's last message showed. The defaults stand for one that has not been heard.
struct MonitorCondition {
  bool is_reachable = false;
  bool is_verified = false;
  bool is_foreign = false;  // Its log belongs to another installation.
  uint32_t feature_version = kMinFeatureVersion;
  bool is_disk_stalled = false;  // A write has exceeded `disk_timeout`.
  std::string address;           // Its own in its configuration file.
  // Only if its disk is full: the largest state for whose checkpoints it has space.
  std::optional<uint64_t> max_state_bytes;

  [[nodiscard]] bool contradicts_address(const std::string& expected) const {
    return is_reachable && !address.empty() && !expected.empty() && address != expected;
  }
};

class ReplicatedLog {
 public:
  struct Options {
    uint32_t id = 0;
    std::vector<std::string> monitor_addresses;  // Indexed by monitor id; empty if unused.
    // S16: only with this does an empty monitor take part in creating a cluster. That takes the
    // vote of every listed monitor, so it cannot happen while any of them has a log.
    bool bootstrap = false;
    uint64_t growth_bytes = 0;  // The disk's reserve covers a state that is this much larger.
  };

  // Recovers from `disk`. Calls `state_machine` only from later events. All must outlive the log.
  static Result<std::unique_ptr<ReplicatedLog>> open(Runtime& runtime, Disk& disk,
                                                     const RaftSettings& settings, Options options,
                                                     ReplicatedStateMachine& state_machine);
  virtual ~ReplicatedLog() = default;

  // True once this monitor leads and has applied every command of earlier terms.
  [[nodiscard]] virtual bool is_leader() const = 0;
  [[nodiscard]] virtual std::optional<uint32_t> get_leader() const = 0;
  [[nodiscard]] virtual uint64_t get_term() const = 0;
  [[nodiscard]] virtual std::vector<MonitorAddress> get_monitors() const = 0;
  // S16: whether this monitor's votes and acknowledgements count.
  [[nodiscard]] virtual bool is_verified() const = 0;
  // Whether its log is empty or rolled back.
  [[nodiscard]] virtual bool is_damaged() const = 0;
  [[nodiscard]] virtual MonitorCondition get_condition(uint32_t id) const = 0;
  // Whether the other monitors have shown that this log is their cluster's. Until then the state
  // may be that of an earlier installation, and must not be revealed.
  [[nodiscard]] virtual bool is_cluster_confirmed() const = 0;
  // A sentence for an operator, with the remedy. Empty if a leader exists or is being elected.
  [[nodiscard]] virtual std::string explain_missing_leader() const = 0;
  // S16: for a few seconds, lets an election omit the monitors `ids`, if they have been silent.
  virtual Status declare_lost(const std::set<uint32_t>& ids) = 0;
  // S16: whether this monitor is unverified or has not led since its start, and knows no other
  // that could contradict its log.
  [[nodiscard]] virtual bool is_unconfirmed_sole_monitor() const = 0;
  // Such a monitor does not elect itself while `reason` is not empty.
  virtual void set_sole_wait_reason(std::string reason) = 0;
  // The commands at the end of the log that the state machine has not received, in order.
  [[nodiscard]] virtual std::vector<std::string> list_unapplied_commands() const = 0;
  // The lowest feature version of all monitors, learners included.
  [[nodiscard]] virtual uint32_t get_min_feature_version() const = 0;
  // Ignores monitors with a lower feature version from now on, so they neither vote nor lead.
  virtual void require_feature_version(uint32_t version) = 0;

  // Requires is_leader(). The command is applied in order of proposal, unless is_leader() becomes
  // false first; it then may or may not be applied. The leader's own disk does not delay it.
  virtual void propose(std::string command) = 0;
  // Calls done(true) once a quorum has confirmed, after this call, that this monitor leads.
  virtual void confirm_leadership(std::function<void(bool)> done) = 0;
  // Adds a monitor (as a learner first), changes its address, or with an empty `address` removes
  // it. Calls `done` when that has committed. A learner becomes a voter once it has caught up.
  virtual void change_monitor(uint32_t id, std::string address,
                              std::function<void(Status)> done) = 0;
  // Hands leadership to an up-to-date follower, if this monitor leads.
  virtual void transfer_leadership() = 0;
  // This monitor will exit soon, so it becomes the holder of no stop token.
  virtual void announce_stop() = 0;
  // S16: if the quorum needs this monitor, lets its next start be verified although the host
  // reboots. Call it repeatedly until it returns true, and then exit.
  virtual bool store_stop_token() = 0;

  virtual void on_message(const Endpoint& sender, const proto::RaftMessage& message,
                          std::span<const Buffer> bodies) = 0;
  // A refused connection to the leader starts an election without the election timeout.
  virtual void on_connection_lost(const Endpoint& peer, bool refused) = 0;
};

}  // namespace picket
