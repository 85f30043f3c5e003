// Raft without I/O: messages, time and finished writes go in; messages and records come out.
//
// It has pre-vote, check-quorum, learners, single-server membership changes and snapshots. S16
// adds that a monitor which may have lost part of its disk takes no part in any quorum until it
// durably holds a committed entry that the leader appended after hearing from this boot. That entry
// follows everything that an earlier boot acknowledged. A majority holds it without this monitor,
// so no candidate for which an earlier boot voted can still win with an older log.
//
// While too few monitors are verified, a leader is elected as ballot.h describes, and the boots
// that elected it count too. After a unanimous election a majority of them commits. After one by a
// majority plus one, it takes as many: the bad disk may have voted for an absent candidate.
//
// The methods are defined in raft_core.cc, peers.cc, election.cc, follower.cc, leader.cc and
// stop_tokens.cc.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <random>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/feature_version.h"
#include "raft/absence_tracker.h"
#include "raft/ballot.h"
#include "raft/entry_log.h"
#include "raft/replicated_log.h"
#include "raft/verification_table.h"

namespace picket::raft {

struct DurableState {
  uint64_t term = 0;
  bool has_voted = false;  // Nobody votes twice in a term, so the candidate is not recorded.
  proto::RaftTrust trust = proto::RAFT_TRUST_EMPTY;
  uint64_t commit_index = 0;
  EntryLog log;
  VerificationTable verifications;
  std::optional<proto::RaftStopToken> stop_token;
  std::map<uint32_t, proto::RaftStopToken> held_tokens;
};

struct OutgoingMessage {
  uint32_t receiver = 0;
  proto::RaftMessage message;
};

class RaftCore {
 public:
  struct Identity {
    uint32_t id = 0;
    uint64_t boot = 0;           // Random. It also seeds the election timeouts.
    MonitorIds listed_ids;       // The monitors in the configuration file.
    bool may_bootstrap = false;  // The listed monitors may create a new cluster.
    std::string address;         // This monitor's own in the configuration file.
  };

  RaftCore(const RaftSettings& settings, Identity identity, DurableState state, TimePoint now);

  // Precedes the other inputs of each event.
  void set_time(TimePoint now) { now_ = now; }
  void on_timer();
  void on_message(uint32_t sender, const proto::RaftMessage& message);
  void on_connection_lost(uint32_t peer, bool refused);
  void require_feature_version(uint32_t version) {
    required_feature_version_ = std::max(version, kMinFeatureVersion);
  }
  void set_max_state_bytes(std::optional<uint64_t> bytes) { max_state_bytes_ = bytes; }
  Status declare_lost(const MonitorIds& ids);
  void set_sole_wait_reason(std::string reason) { sole_wait_reason_ = std::move(reason); }
  void announce_stop() { stop_phase_ = std::max(stop_phase_, StopPhase::kAnnounced); }
  bool store_stop_token();

  // These require is_leading().
  void propose(std::string_view command);
  // Returns the index of the new configuration.
  Result<uint64_t> change_monitor(uint32_t id, const std::string& address);
  // Returns the value that get_confirmed_sequence() must reach.
  uint64_t request_confirmation();
  void transfer_leadership();

  std::vector<OutgoingMessage> take_messages();
  [[nodiscard]] TimePoint get_timer_deadline() const;

  // One write is in flight at a time. begin_write(true) may replace a write that was not started.
  [[nodiscard]] bool is_write_due() const;
  [[nodiscard]] bool is_checkpoint_due() const { return is_checkpoint_due_; }
  proto::RaftRecord begin_write(bool is_checkpoint);
  void on_write_finished();
  // `index` is committed, and a checkpoint follows.
  void compact(uint64_t index, Buffer snapshot) { log_.compact(index, std::move(snapshot)); }

  // True for a leader that has committed an entry of its term and is not handing over.
  [[nodiscard]] bool is_leading() const;
  // Whether a reboot of all monitors would still wait for one that this leader has removed.
  [[nodiscard]] bool is_removal_unrecorded() const {
    return commit_index_ < leading_.removal_record_index;
  }
  [[nodiscard]] uint64_t get_confirmed_sequence() const;
  [[nodiscard]] std::optional<uint32_t> get_leader() const { return leader_; }
  [[nodiscard]] uint64_t get_term() const { return term_; }
  [[nodiscard]] uint64_t get_commit_index() const { return commit_index_; }
  [[nodiscard]] proto::RaftTrust get_trust() const { return trust_; }
  [[nodiscard]] const EntryLog& get_log() const { return log_; }
  [[nodiscard]] MonitorCondition get_condition(uint32_t id) const;
  [[nodiscard]] uint32_t get_min_feature_version() const;
  [[nodiscard]] bool is_cluster_confirmed() const;
  [[nodiscard]] std::string explain_missing_leader() const;
  [[nodiscard]] bool is_unconfirmed_sole_monitor() const;

 private:
  // Bounds a follower's unsynced entries and a leader's uncommitted ones.
  static constexpr uint64_t kMaxBacklogEntries = 16'384;
  static constexpr Duration kDiskProbeInterval = std::chrono::seconds(5);

  enum class State : uint8_t { kFollower, kPreCandidate, kCandidate, kLeader };
  enum class StopPhase : uint8_t { kRunning, kAnnounced, kRequestingToken, kStopped };

  // What the last message of another monitor showed, whether or not it was accepted.
  struct Peer {
    uint64_t boot = 0;
    uint64_t cluster_id = 0;
    proto::RaftTrust trust = proto::RAFT_TRUST_EMPTY;
    uint32_t feature_version = kMinFeatureVersion;
    bool is_ignored = false;
    bool is_disk_stalled = false;
    std::string address;
    std::optional<uint64_t> max_state_bytes;
    std::optional<TimePoint> heard_time;  // Unset after it refused a connection.
  };

  // A leader that this monitor gave up on.
  struct Suspicion {
    uint32_t leader = 0;
    uint64_t boot = 0;
    TimePoint heard_time;
  };

  // A follower's knowledge of the leader of the current term.
  struct Following {
    uint64_t leader_boot = 0;
    uint64_t sequence = 0;
    uint64_t matched_index = 0;
    uint64_t verification_index = 0;
    TimePoint heard_time;
    bool has_probed = false;
    uint64_t staged_snapshot_index = 0;
    std::string staged_snapshot;
  };

  // The leader's knowledge of one boot of a follower.
  struct Follower {
    uint64_t boot = 0;
    bool is_verified = false;
    uint64_t verification_index = 0;
    uint64_t next_index = 0;
    uint64_t durable_index = 0;
    uint64_t received_sequence = 0;
    uint64_t data_sequence = 0;  // Of the last message with entries or a chunk.
    uint64_t snapshot_index = 0;
    uint64_t snapshot_offset = 0;
    bool is_backlogged = false;
    bool is_heartbeat_due = true;
    TimePoint heard_time;
  };

  struct Leading {
    std::map<uint32_t, Follower> followers;
    BallotResult ballot_result = BallotResult::kMajority;
    Votes votes;  // Empty after an election by a verified majority.
    uint64_t first_index = 0;
    uint64_t removal_record_index = 0;  // The first entry after the commit of a removal.
    TimePoint start_time;
    std::optional<TimePoint> transfer_deadline;
  };

  // raft_core.cc
  proto::RaftMessage& add_message(uint32_t receiver);
  void enter_term(uint64_t term);
  void set_commit_index(uint64_t index);
  void mark_verified();
  void send_presence();
  // Empty unless this is the only monitor, and must not elect itself.
  [[nodiscard]] std::string explain_sole_wait() const;
  [[nodiscard]] bool is_verified() const { return trust_ == proto::RAFT_TRUST_VERIFIED; }
  [[nodiscard]] bool is_disk_stalled() const;
  [[nodiscard]] uint64_t get_cluster_id() const;
  [[nodiscard]] const proto::RaftConfiguration& get_configuration() const;
  [[nodiscard]] MonitorIds get_electorate() const;

  // peers.cc
  [[nodiscard]] bool admit_message(uint32_t sender, const proto::RaftMessage& message);
  [[nodiscard]] bool merge_verifications(uint32_t sender, const proto::RaftMessage& message);
  void record_unverified_votes(uint64_t term, uint64_t index);
  [[nodiscard]] bool is_foreign(const Peer& peer) const;
  [[nodiscard]] bool is_present(uint32_t id) const;
  [[nodiscard]] bool hears_foreign_majority() const;
  [[nodiscard]] Votes collect_possible_votes(const MonitorIds& omitted_ids) const;
  [[nodiscard]] MonitorIds get_omitted_ids() const;

  // election.cc
  [[nodiscard]] Duration get_election_timeout() const;
  [[nodiscard]] Duration get_contact_timeout() const;
  void suspect_leader();
  void review_suspicion(uint32_t sender, uint64_t boot);
  Duration draw_duration(Duration limit);
  void reset_election_deadline();
  void on_election_timeout();
  void start_election();
  void request_votes();
  void on_vote_request(uint32_t sender, const proto::RaftMessage& message);
  void on_pre_vote_request(uint32_t sender, const proto::RaftMessage& message, bool is_log_equal);
  void grant_vote(uint32_t candidate, uint64_t candidate_boot, bool is_pre_vote);
  void on_vote_grant(uint32_t sender, const proto::RaftMessage& message);
  void on_vote_durable();
  void add_vote(uint32_t voter, Vote vote);

  // follower.cc
  void become_follower();
  void follow_leader(uint32_t sender, uint64_t boot, uint64_t sequence);
  void on_append(uint32_t sender, const proto::RaftMessage& message);
  [[nodiscard]] bool merge_entries(const proto::RaftAppend& append);
  void reject_append(uint32_t sender, uint64_t previous_index);
  void on_snapshot_chunk(uint32_t sender, const proto::RaftMessage& message);
  proto::RaftProgress& report_progress(uint32_t leader);
  [[nodiscard]] bool is_backlogged() const;

  // leader.cc
  void become_leader(BallotResult result);
  uint64_t append_entry(proto::RaftEntry entry);
  uint64_t append_configuration(proto::RaftConfiguration configuration);
  void update_followers();
  void on_leader_tick();
  void on_progress(uint32_t sender, const proto::RaftMessage& message);
  [[nodiscard]] bool should_await_stop_token(const proto::RaftMessage& message) const;
  void advance_commit_index();
  void promote_learner();
  void finish_transfer();
  void schedule_heartbeats();
  void replicate(uint32_t id, Follower& follower);
  void send_snapshot_chunk(uint32_t id, Follower& follower);
  [[nodiscard]] bool can_succeed(uint32_t id) const;
  [[nodiscard]] bool is_elector(uint32_t id) const;
  [[nodiscard]] bool is_counted(uint32_t id) const;
  [[nodiscard]] bool is_heard(uint32_t id) const;
  [[nodiscard]] bool is_responsive(uint32_t id) const {
    return is_counted(id) && is_heard(id) && !get_condition(id).is_disk_stalled;
  }
  [[nodiscard]] bool should_yield_for_disk() const;
  [[nodiscard]] uint64_t compute_quorum_value(
      const std::function<uint64_t(uint32_t id)>& get_value) const;
  [[nodiscard]] uint64_t get_quorum_value(uint64_t own_value, uint64_t Follower::* field) const;

  // stop_tokens.cc
  [[nodiscard]] std::optional<uint32_t> choose_token_holder() const;
  void answer_token_message(uint32_t sender, const proto::RaftMessage& message);
  void on_held_token(uint32_t sender, const proto::RaftStopToken& token);
  void void_stop_tokens(uint32_t id);

  const RaftSettings& settings_;
  const Identity identity_;
  const MonitorIds bootstrap_ids_;  // The voters of a new cluster; empty unless one may be created.
  const proto::RaftConfiguration bootstrap_configuration_;
  const TimePoint start_time_;
  std::mt19937_64 random_;
  TimePoint now_;

  uint64_t term_;
  bool has_voted_;
  proto::RaftTrust trust_;
  uint64_t commit_index_;
  EntryLog log_;
  VerificationTable verifications_;
  std::optional<proto::RaftStopToken> stop_token_;
  std::map<uint32_t, proto::RaftStopToken> held_tokens_;  // By the monitor that stopped.
  StopPhase stop_phase_ = StopPhase::kRunning;
  TimePoint token_request_deadline_;

  // Each boot rewrites what it recovered, which may not have been synced.
  bool is_checkpoint_due_ = true;
  bool is_state_unwritten_ = false;
  std::optional<TimePoint> write_start_time_;
  TimePoint write_end_time_;
  std::optional<uint64_t> max_state_bytes_;

  State state_ = State::kFollower;
  std::optional<uint32_t> leader_;
  Following following_;
  Leading leading_;
  uint64_t last_sequence_ = 0;

  struct UnsyncedVote {
    uint32_t candidate = 0;
    uint64_t candidate_boot = 0;
    bool is_being_written = false;
  };
  std::optional<UnsyncedVote> unsynced_vote_;
  Votes votes_;
  std::map<uint32_t, Peer> peers_;
  std::map<uint32_t, Peer> peers_before_election_;
  uint32_t election_count_ = 0;  // Since this monitor last knew a leader.
  TimePoint pre_vote_time_;
  AbsenceTracker absence_tracker_;
  MonitorIds lost_ids_;  // An operator's declaration, valid until `lost_deadline_`.
  TimePoint lost_deadline_;
  std::string sole_wait_reason_;
  std::optional<Suspicion> suspicion_;
  // The election timeout after a false suspicion, valid until `raised_timeout_deadline_`.
  Duration raised_timeout_{};
  TimePoint raised_timeout_deadline_;
  bool has_heard_own_cluster_ = false;
  uint32_t required_feature_version_ = kMinFeatureVersion;

  TimePoint election_deadline_;
  bool is_election_postponed_ = false;
  TimePoint heartbeat_deadline_;
  TimePoint presence_deadline_;
  std::vector<OutgoingMessage> outbox_;
};

}  // namespace picket::raft
