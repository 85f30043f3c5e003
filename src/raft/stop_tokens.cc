// S16: an orderly stop that the host's reboot does not turn into a wait for an absent monitor.
//
// A monitor whose quorum needs it exchanges its marker's trust for a random token, which one other
// monitor, the holder, has stored. It writes the token with its last record, so a disk with the
// token has all that it has acknowledged. The holder confirms the token to one later boot only,
// which is then verified. That equals a marker that stayed with the directory: if the monitor is
// verified in another way meanwhile, the verification table voids the token.
//
// The marker cannot keep its trust too. A restart could then commit without the holder, and an
// image from the stop would still be confirmed. See journal/bugs/monitor-orderly-reboot.md.
#include "base/log.h"
#include "base/test_hooks.h"
#include "raft/raft_core.h"

namespace picket::raft {
namespace {

constexpr uint32_t kStopTokenFeatureVersion = 6;

}  // namespace

// Empty unless the present monitors can elect a leader only while this one is verified.
std::optional<uint32_t> RaftCore::choose_token_holder() const {
  if (!is_verified() || is_disk_stalled() || required_feature_version_ < kStopTokenFeatureVersion) {
    return std::nullopt;
  }
  const MonitorIds electorate = get_electorate();
  Votes votes = collect_possible_votes({});
  if (count_votes(get_configuration(), electorate, votes) != BallotResult::kMajority) {
    return std::nullopt;
  }
  votes[identity_.id].trust = proto::RAFT_TRUST_UNVERIFIED;
  if (count_votes(get_configuration(), electorate, votes) != BallotResult::kUndecided) {
    return std::nullopt;
  }
  for (const auto& [id, vote] : votes) {
    if (vote.trust == proto::RAFT_TRUST_VERIFIED && is_voter(get_configuration(), id)) {
      return id;
    }
  }
  return std::nullopt;
}

bool RaftCore::store_stop_token() {
  if (stop_phase_ == StopPhase::kStopped) {
    return !write_start_time_ && !is_write_due();
  }
  if (std::exchange(stop_phase_, StopPhase::kRequestingToken) != StopPhase::kRequestingToken) {
    token_request_deadline_ = now_ + get_contact_timeout();
  }
  const std::optional<uint32_t> holder = choose_token_holder();
  if (!holder || now_ >= token_request_deadline_) {
    stop_phase_ = StopPhase::kAnnounced;
    return true;
  }
  add_message(*holder).set_requests_stop_token(true);
  return false;
}

// The sender repeats its message until the answer is durable here.
void RaftCore::answer_token_message(uint32_t sender, const proto::RaftMessage& message) {
  const bool is_request = message.requests_stop_token() && stop_phase_ == StopPhase::kRunning;
  const auto found = held_tokens_.find(sender);
  const bool is_redemption = found != held_tokens_.end() && message.stop_token_value() != 0 &&
                             (found->second.value() == message.stop_token_value() ||
                              PICKET_WEAKENED("raft_accept_any_stop_token"));
  if (!is_verified() || (!is_request && !is_redemption)) {
    return;
  }
  proto::RaftStopToken& token = held_tokens_[sender];
  if (is_request && token.stop_boot() != message.boot()) {
    token.set_monitor(sender);
    token.set_value(random_() | 1U);
    token.set_stop_boot(message.boot());
    token.set_next_boot(0);
    is_state_unwritten_ = true;
  } else if (is_redemption && token.next_boot() != message.boot() &&
             (token.next_boot() == 0 || PICKET_WEAKENED("raft_reuse_stop_token"))) {
    token.set_next_boot(message.boot());
    is_state_unwritten_ = true;
  } else if ((!write_start_time_ && !is_write_due()) ||
             PICKET_WEAKENED("raft_confirm_unsynced_stop_token")) {
    *add_message(sender).mutable_held_token() = token;
  }
}

void RaftCore::on_held_token(uint32_t sender, const proto::RaftStopToken& token) {
  if (stop_phase_ == StopPhase::kRequestingToken && is_verified() &&
      token.stop_boot() == identity_.boot && token.value() != 0) {
    log(LogLevel::kInfo,
        "monitor {} is needed for the quorum, so its next start is verified by monitor {}",
        identity_.id, sender);
    stop_token_ = token;
    stop_token_->set_monitor(sender);
    if (!PICKET_WEAKENED("raft_keep_marker_beside_stop_token")) {
      trust_ = proto::RAFT_TRUST_UNVERIFIED;
    }
    become_follower();
    unsynced_vote_.reset();
    is_state_unwritten_ = true;
    stop_phase_ = StopPhase::kStopped;
  } else if (stop_token_ && stop_token_->monitor() == sender &&
             token.next_boot() == identity_.boot) {
    PICKET_COVER("raft_verified_by_stop_token");
    mark_verified();
  }
}

// Monitor `id` may count towards a quorum without its token from now on.
void RaftCore::void_stop_tokens(uint32_t id) {
  if (PICKET_WEAKENED("raft_stop_token_outlives_verification")) {
    return;
  }
  held_tokens_.erase(id);
  if (id == identity_.id) {
    stop_token_.reset();
    if (!PICKET_WEAKENED("raft_hold_stop_tokens_of_old_disk")) {
      held_tokens_.clear();
    }
  }
}

}  // namespace picket::raft
