// The inputs of RaftCore that every state shares: dispatch, timers and durability.
#include "raft/raft_core.h"

#include <algorithm>

#include "base/log.h"
#include "base/test_hooks.h"

namespace picket::raft {

RaftCore::RaftCore(const RaftSettings& settings, Identity identity, DurableState state,
                   TimePoint now)
    : settings_(settings),
      identity_(std::move(identity)),
      bootstrap_ids_(identity_.may_bootstrap ? identity_.listed_ids : MonitorIds()),
      bootstrap_configuration_(make_configuration(identity_.boot, bootstrap_ids_)),
      start_time_(now),
      random_(identity_.boot),
      now_(now),
      term_(state.term),
      has_voted_(state.has_voted),
      trust_(PICKET_WEAKENED("raft_trust_unverified_monitor") ? proto::RAFT_TRUST_VERIFIED
                                                              : state.trust),
      commit_index_(state.commit_index),
      log_(std::move(state.log)),
      verifications_(std::move(state.verifications)),
      absence_tracker_(identity_.id),
      // A pre-vote cannot disturb a working leader, so the first one need not wait.
      election_deadline_(now + draw_duration(settings.heartbeat_interval)),
      presence_deadline_(now) {
  if (trust_ == proto::RAFT_TRUST_UNVERIFIED) {
    stop_token_ = std::move(state.stop_token);
  }
  // An old disk may show a token as unused.
  if (is_verified() || PICKET_WEAKENED("raft_hold_stop_tokens_of_old_disk")) {
    held_tokens_ = std::move(state.held_tokens);
  }
}

void RaftCore::on_timer() {
  if (stop_phase_ == StopPhase::kStopped) {
    election_deadline_ = presence_deadline_ = now_ + get_contact_timeout();
    return;
  }
  if (now_ >= presence_deadline_) {
    send_presence();
  }
  // Without a write, a hung disk would show only once a quorum needs it.
  if (leader_ && !write_start_time_ && now_ - write_end_time_ >= kDiskProbeInterval) {
    is_state_unwritten_ = true;
  }
  if (state_ != State::kLeader) {
    if (now_ >= election_deadline_) {
      on_election_timeout();
    }
  } else if (now_ >= heartbeat_deadline_) {
    on_leader_tick();
  }
}

TimePoint RaftCore::get_timer_deadline() const {
  return std::min(presence_deadline_,
                  state_ == State::kLeader ? heartbeat_deadline_ : election_deadline_);
}

void RaftCore::on_message(uint32_t sender, const proto::RaftMessage& message) {
  if (stop_phase_ == StopPhase::kStopped || !admit_message(sender, message) ||
      !merge_verifications(sender, message)) {
    return;
  }
  answer_token_message(sender, message);
  review_suspicion(sender, message.boot());
  if (message.term() > term_) {
    enter_term(message.term());
  }
  if (message.has_presence()) {
    absence_tracker_.on_presence(sender, message.presence());
  } else if (message.has_held_token()) {
    on_held_token(sender, message.held_token());
  } else if (message.term() < term_) {
    if (message.has_append() || message.has_vote_request()) {
      add_message(sender);  // Tells the sender the current term.
    }
  } else if (message.has_vote_request()) {
    on_vote_request(sender, message);
  } else if (message.has_vote_grant()) {
    on_vote_grant(sender, message);
  } else if (state_ == State::kLeader) {
    if (message.has_progress()) {
      on_progress(sender, message);
    }
  } else if (message.has_append()) {
    on_append(sender, message);
  } else if (message.has_snapshot_chunk()) {
    on_snapshot_chunk(sender, message);
  } else if (message.has_timeout_now() && is_voter(log_.get_configuration(), identity_.id)) {
    start_election();
  }
}

std::vector<OutgoingMessage> RaftCore::take_messages() {
  for (auto& [id, follower] : leading_.followers) {
    replicate(id, follower);
  }
  return std::exchange(outbox_, {});
}

proto::RaftMessage& RaftCore::add_message(uint32_t receiver) {
  outbox_.push_back({.receiver = receiver});
  proto::RaftMessage& message = outbox_.back().message;
  message.set_term(term_);
  message.set_boot(identity_.boot);
  message.set_trust(trust_);
  message.set_cluster_id(get_cluster_id());
  message.set_feature_version(kFeatureVersion);
  message.set_is_disk_stalled(is_disk_stalled());
  message.set_address(identity_.address);
  verifications_.encode_positions(*message.mutable_verifications());
  if (stop_token_) {
    message.set_stop_token_value(stop_token_->value());
  }
  if (max_state_bytes_) {
    message.set_max_state_bytes(*max_state_bytes_);
  }
  return message;
}

void RaftCore::enter_term(uint64_t term) {
  become_follower();
  term_ = term;
  has_voted_ = false;
  is_state_unwritten_ = true;
  unsynced_vote_.reset();
  following_ = {};
}

void RaftCore::set_commit_index(uint64_t index) {
  // The commit index otherwise travels only with other writes. After a reboot it decides whether a
  // removed monitor still belongs to the electorate.
  const uint64_t configuration_index = log_.get_configuration_index();
  if (commit_index_ < configuration_index && configuration_index <= index) {
    is_state_unwritten_ = true;
  }
  commit_index_ = std::max(commit_index_, index);
}

void RaftCore::mark_verified() {
  if (is_verified()) {
    return;
  }
  log(LogLevel::kInfo, "monitor {} is verified in term {}", identity_.id, term_);
  trust_ = proto::RAFT_TRUST_VERIFIED;
  stop_token_.reset();
  has_voted_ = true;  // An earlier boot may have voted in this term.
  is_state_unwritten_ = true;
}

// Also keeps the connections between followers open for the next election.
void RaftCore::send_presence() {
  const Duration period = get_contact_timeout() / 2;
  presence_deadline_ = now_ + period;
  const MonitorIds electorate = get_electorate();
  const proto::RaftPresence presence =
      absence_tracker_.finish_period(period, get_configuration(), electorate);
  if (is_disk_stalled()) {
    return;  // A monitor that cannot record a vote is absent.
  }
  for (const uint32_t id : electorate) {
    if (id != identity_.id) {
      *add_message(id).mutable_presence() = presence;
    }
  }
}

bool RaftCore::is_write_due() const {
  return !write_start_time_ &&
         (is_checkpoint_due_ || is_state_unwritten_ || log_.has_unwritten_entries());
}

proto::RaftRecord RaftCore::begin_write(bool is_checkpoint) {
  proto::RaftRecord record;
  record.set_term(term_);
  record.set_has_voted(has_voted_);
  record.set_trust(is_verified() ? proto::RAFT_TRUST_UNVERIFIED : trust_);
  record.set_commit_index(commit_index_);
  verifications_.encode_positions(*record.mutable_verifications());
  if (stop_token_) {
    *record.mutable_stop_token() = *stop_token_;
  }
  for (const auto& [id, token] : held_tokens_) {
    *record.add_held_tokens() = token;
  }
  log_.begin_write(is_checkpoint, record);
  is_checkpoint_due_ = false;
  is_state_unwritten_ = false;
  write_start_time_ = now_;
  if (unsynced_vote_) {
    unsynced_vote_->is_being_written = true;
  }
  if (PICKET_WEAKENED("raft_acknowledge_before_sync")) {
    log_.finish_write();
  }
  return record;
}

void RaftCore::on_write_finished() {
  write_start_time_.reset();
  write_end_time_ = now_;
  log_.finish_write();
  if (unsynced_vote_ && unsynced_vote_->is_being_written) {
    on_vote_durable();
  }
  if (state_ == State::kLeader) {
    advance_commit_index();
  } else if (leader_) {
    report_progress(*leader_);
  }
}

bool RaftCore::is_disk_stalled() const {
  return write_start_time_ && now_ - *write_start_time_ >= settings_.disk_timeout;
}

uint64_t RaftCore::get_cluster_id() const {
  return commit_index_ == 0 ? 0 : log_.get_configuration().cluster_id();
}

const proto::RaftConfiguration& RaftCore::get_configuration() const {
  return log_.get_last_index() == 0 ? bootstrap_configuration_ : log_.get_configuration();
}

MonitorIds RaftCore::get_electorate() const {
  if (log_.get_last_index() == 0) {
    return bootstrap_ids_;
  }
  MonitorIds ids;
  for (const auto& [id, address] : log_.get_members_since(commit_index_)) {
    ids.insert(id);
  }
  // The only member's disk may be from before the others were added, and its own vote would be
  // unanimous. Unless it is verified, it therefore needs those that the configuration file lists.
  if (ids.size() == 1 && state_ != State::kLeader &&
      !PICKET_WEAKENED("raft_single_member_ignores_listed_monitors")) {
    ids.insert(identity_.listed_ids.begin(), identity_.listed_ids.end());
  }
  return ids;
}

}  // namespace picket::raft
