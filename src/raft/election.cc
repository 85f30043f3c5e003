// Pre-votes and elections. A vote leaves this monitor, or counts for it, only once it is durable.
#include <algorithm>
#include <utility>

#include "base/test_hooks.h"
#include "raft/raft_core.h"

namespace picket::raft {

namespace {

constexpr Duration kMinContactTimeout = std::chrono::seconds(1);
constexpr Duration kMaxBackoffTimeout = std::chrono::seconds(3);
constexpr Duration kRaisedTimeoutLifetime = std::chrono::minutes(1);

}  // namespace

Duration RaftCore::get_election_timeout() const {
  return std::max({settings_.election_timeout, 3 * settings_.heartbeat_interval,
                   now_ < raised_timeout_deadline_ ? raised_timeout_ : Duration{}});
}

// For decisions that no failover waits for, such as a leader's resignation.
Duration RaftCore::get_contact_timeout() const {
  return std::max(
      {kMinContactTimeout, 2 * settings_.election_timeout, 6 * settings_.heartbeat_interval});
}

void RaftCore::suspect_leader() {
  if (leader_ && state_ == State::kFollower) {
    suspicion_ = {*leader_, following_.leader_boot, following_.heard_time};
  }
}

// A leader that is heard again soon had only stalled. Its successors may stall as long, so the
// election timeout covers such a stall for a while.
void RaftCore::review_suspicion(uint32_t sender, uint64_t boot) {
  if (!suspicion_ || suspicion_->leader != sender) {
    return;
  }
  const Duration silence = now_ - suspicion_->heard_time;
  if (boot == suspicion_->boot && silence < get_contact_timeout()) {
    PICKET_COVER("raft_false_suspicion");
    raised_timeout_ = std::max(get_election_timeout(), silence + silence / 4);
    raised_timeout_deadline_ = now_ + kRaisedTimeoutLifetime;
  }
  suspicion_.reset();
}

Duration RaftCore::draw_duration(Duration limit) {
  return Duration(random_() % static_cast<uint64_t>(limit.count() + 1));
}

// Repeated failures lengthen the timeout, so that an election also succeeds on slow disks.
void RaftCore::reset_election_deadline() {
  Duration timeout = get_election_timeout();
  for (uint32_t count = 1; count < election_count_ && timeout < kMaxBackoffTimeout; ++count) {
    timeout *= 2;
  }
  if (!is_voter(get_configuration(), identity_.id)) {
    // A learner or a removed monitor campaigns too, later than the voters: if its log is the
    // newest, it would otherwise block every unanimous election. It hands over after winning.
    timeout *= 2;
  }
  election_deadline_ = now_ + timeout + draw_duration(timeout / 2);
  is_election_postponed_ = false;
}

void RaftCore::on_election_timeout() {
  // After a stall of this process, the leader's heartbeats may be waiting to be read.
  if (leader_ && now_ - election_deadline_ > settings_.heartbeat_interval / 2 &&
      !std::exchange(is_election_postponed_, true)) {
    election_deadline_ = now_ + settings_.heartbeat_interval / 2;
    return;
  }
  suspect_leader();
  become_follower();
  reset_election_deadline();
  if (log_.get_last_index() == 0 &&
      (bootstrap_ids_.empty() || trust_ == proto::RAFT_TRUST_ROLLED_BACK)) {
    return;
  }
  if (!explain_sole_wait().empty()) {
    return;
  }
  if (write_start_time_ || is_write_due()) {
    election_deadline_ = now_ + settings_.heartbeat_interval / 2;
    return;
  }
  if (is_voter(get_configuration(), identity_.id)) {
    const Duration retry_interval = get_election_timeout() / 4;
    election_deadline_ = now_ + retry_interval + draw_duration(retry_interval);
  }
  state_ = State::kPreCandidate;
  pre_vote_time_ = now_;
  request_votes();
}

void RaftCore::start_election() {
  enter_term(term_ + 1);
  state_ = State::kCandidate;
  has_voted_ = true;
  unsynced_vote_ = {.candidate = identity_.id};
  peers_before_election_ = peers_;
  ++election_count_;
  reset_election_deadline();
}

void RaftCore::request_votes() {
  for (const uint32_t id : get_electorate()) {
    if (id != identity_.id) {
      proto::RaftVoteRequest& request = *add_message(id).mutable_vote_request();
      request.set_is_pre_vote(state_ == State::kPreCandidate);
      request.set_last_index(log_.get_last_index());
      request.set_last_term(log_.get_last_term());
    }
  }
  add_vote(identity_.id, {identity_.boot, trust_, get_omitted_ids()});
}

void RaftCore::on_vote_request(uint32_t sender, const proto::RaftMessage& message) {
  const proto::RaftVoteRequest& request = message.vote_request();
  const std::pair candidate_log(request.last_term(), request.last_index());
  const std::pair own_log(log_.get_last_term(), log_.get_last_index());
  if (candidate_log < own_log && !PICKET_WEAKENED("raft_vote_for_older_log")) {
    return;
  }
  if (request.last_index() == 0 && bootstrap_ids_.empty()) {
    return;  // S16: this vote would create a cluster.
  }
  if (request.is_pre_vote()) {
    on_pre_vote_request(sender, message, candidate_log == own_log);
  } else if (!has_voted_ && !leader_) {
    become_follower();
    has_voted_ = true;
    is_state_unwritten_ = true;
    unsynced_vote_ = {.candidate = sender, .candidate_boot = message.boot()};
    reset_election_deadline();
  } else if (state_ == State::kCandidate && election_count_ == 1 && identity_.id < sender &&
             candidate_log == own_log) {
    // The vote may be split. The lower id retries once the grants are overdue, as measured by its
    // own pre-vote and write.
    election_deadline_ =
        std::min(election_deadline_,
                 now_ + std::max(settings_.heartbeat_interval / 2, 4 * (now_ - pre_vote_time_)));
  }
}

void RaftCore::on_pre_vote_request(uint32_t sender, const proto::RaftMessage& message,
                                   bool is_log_equal) {
  if (state_ == State::kLeader ||
      (leader_ && now_ - following_.heard_time < get_election_timeout())) {
    return;
  }
  suspect_leader();
  // Of two simultaneous pre-candidates the lower id continues, which avoids most split votes.
  if (state_ == State::kPreCandidate) {
    if (is_log_equal && identity_.id < sender &&
        now_ - pre_vote_time_ < settings_.heartbeat_interval / 2) {
      return;
    }
    become_follower();
  }
  election_deadline_ = std::max(election_deadline_, now_ + settings_.heartbeat_interval);
  grant_vote(sender, message.boot(), true);
}

void RaftCore::grant_vote(uint32_t candidate, uint64_t candidate_boot, bool is_pre_vote) {
  proto::RaftVoteGrant& grant = *add_message(candidate).mutable_vote_grant();
  grant.set_is_pre_vote(is_pre_vote);
  grant.set_requester_boot(candidate_boot);
}

void RaftCore::on_vote_durable() {
  const UnsyncedVote vote = std::exchange(unsynced_vote_, std::nullopt).value_or(UnsyncedVote());
  if (leader_) {
    return;
  }
  reset_election_deadline();
  if (vote.candidate != identity_.id) {
    grant_vote(vote.candidate, vote.candidate_boot, false);
    return;
  }
  state_ = State::kCandidate;  // The timeout may have expired during a slow write.
  request_votes();
}

void RaftCore::on_vote_grant(uint32_t sender, const proto::RaftMessage& message) {
  const proto::RaftVoteGrant& grant = message.vote_grant();
  if (state_ != (grant.is_pre_vote() ? State::kPreCandidate : State::kCandidate) ||
      grant.requester_boot() != identity_.boot || unsynced_vote_) {
    return;
  }
  // The other votes prove nothing about what this voter lost unless they were cast after its boot.
  if (!grant.is_pre_vote() && message.trust() != proto::RAFT_TRUST_VERIFIED &&
      peers_before_election_[sender].boot != message.boot()) {
    PICKET_COVER("raft_vote_from_unknown_boot");
    return;
  }
  add_vote(sender, {message.boot(), message.trust()});
}

void RaftCore::add_vote(uint32_t voter, Vote vote) {
  const MonitorIds electorate = get_electorate();
  if (!electorate.contains(voter)) {
    return;
  }
  votes_[voter] = std::move(vote);
  const BallotResult result = count_votes(get_configuration(), electorate, votes_);
  if (result == BallotResult::kUndecided) {
    return;
  }
  if (state_ == State::kPreCandidate) {
    // These voters will count towards their own verification, so each vote has to record it.
    if (result != BallotResult::kMajority) {
      record_unverified_votes(term_ + 1, 0);
    }
    start_election();
    return;
  }
  if (result == BallotResult::kUnanimous && votes_.size() < electorate.size()) {
    PICKET_COVER("raft_election_without_absent_monitor");
  }
  become_leader(result);
}

void RaftCore::on_connection_lost(uint32_t peer, bool refused) {
  if (refused && peers_.contains(peer)) {
    peers_.at(peer).heard_time.reset();
  }
  if (state_ != State::kFollower || leader_ != peer) {
    return;
  }
  if (refused) {
    PICKET_COVER("raft_leader_refused_connection");
    leader_.reset();
    election_deadline_ =
        now_ + settings_.heartbeat_interval / 4 + draw_duration(settings_.heartbeat_interval / 2);
  } else if (!std::exchange(following_.has_probed, true)) {
    add_message(peer);  // Makes the transport reconnect, and so learn whether the leader exited.
  }
}

}  // namespace picket::raft
