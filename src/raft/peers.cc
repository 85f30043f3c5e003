// What a monitor knows of the others: whom it ignores, whether its own data directory belongs to
// their cluster, and why they have no leader.
#include <fmt/ranges.h>

#include <algorithm>

#include "base/log.h"
#include "base/test_hooks.h"
#include "raft/raft_core.h"

namespace picket::raft {
namespace {

// The operator's client repeats its declaration until there is a leader. It ends with the command,
// or when the monitor returns, because that monitor may then become the only holder of an entry.
constexpr std::chrono::seconds kDeclarationLifetime{5};

std::string describe_monitors(const MonitorIds& ids) {
  return fmt::format("monitor{} {}", ids.size() == 1 ? "" : "s", fmt::join(ids, ", "));
}

}  // namespace

bool RaftCore::admit_message(uint32_t sender, const proto::RaftMessage& message) {
  if (sender == identity_.id || message.term() >= kCounterLimit || message.boot() == 0 ||
      !proto::RaftTrust_IsValid(message.trust())) {
    return false;
  }
  Peer& peer = peers_[sender];
  const bool was_ignored = peer.is_ignored;
  peer = {.boot = message.boot(),
          .cluster_id = message.cluster_id(),
          .trust = message.trust(),
          .feature_version = message.feature_version(),
          .is_disk_stalled = message.is_disk_stalled(),
          .address = is_valid_address(message.address()) ? message.address() : std::string(),
          .max_state_bytes = message.has_max_state_bytes()
                                 ? std::optional(message.max_state_bytes())
                                 : std::nullopt,
          .heard_time = now_};
  const bool is_outdated = peer.feature_version < required_feature_version_ &&
                           !PICKET_WEAKENED("raft_accept_older_build");
  peer.is_ignored = is_foreign(peer) || is_outdated;
  if (is_foreign(peer) && !was_ignored) {
    log(LogLevel::kError,
        "monitor {} ignores monitor {}, whose log belongs to cluster {:016x} instead of {:016x}: "
        "empty the data directory of the outdated one",
        identity_.id, sender, peer.cluster_id, get_cluster_id());
  } else if (is_outdated && !was_ignored) {
    log(LogLevel::kError,
        "monitor {} ignores monitor {}, whose build has feature version {} while the cluster "
        "requires {}: {}",
        identity_.id, sender, peer.feature_version, required_feature_version_,
        peer.feature_version < kMinFeatureVersion ? kUpgradeInstructions : "upgrade that monitor");
  }
  if (is_foreign(peer) && message.has_presence()) {
    add_message(sender);  // It may not be in this log's configuration, and should know the reason.
  }
  if (!peer.is_ignored && !PICKET_WEAKENED("raft_omit_returned_monitor")) {
    lost_ids_.erase(sender);
  }
  has_heard_own_cluster_ =
      has_heard_own_cluster_ ||
      (get_cluster_id() != 0 && has_majority(get_configuration(), [&](uint32_t id) {
         return id == identity_.id ||
                (peers_.contains(id) && peers_.at(id).cluster_id == get_cluster_id());
       }));
  return !peer.is_ignored;
}

// Voids the trust that a later verification has replaced. Fails if the sender's own is void.
bool RaftCore::merge_verifications(uint32_t sender, const proto::RaftMessage& message) {
  if (PICKET_WEAKENED("raft_trust_replaced_directory")) {
    return true;
  }
  for (const uint32_t id :
       verifications_.merge_positions(message.verifications(), message.term())) {
    void_stop_tokens(id);
    if (id == identity_.id && is_verified()) {
      log(LogLevel::kWarning, "monitor {} has run on another data directory since it was verified",
          id);
      trust_ = proto::RAFT_TRUST_UNVERIFIED;
      following_.verification_index = 0;
      become_follower();
    }
    if (votes_.contains(id) && votes_.at(id).trust == proto::RAFT_TRUST_VERIFIED) {
      votes_.erase(id);
    }
    if (const auto found = leading_.followers.find(id); found != leading_.followers.end()) {
      found->second = {.next_index = found->second.next_index};
    }
  }
  if (message.trust() != proto::RAFT_TRUST_VERIFIED ||
      !verifications_.is_ahead_of(message.verifications(), sender)) {
    return true;
  }
  peers_.at(sender).trust = proto::RAFT_TRUST_UNVERIFIED;
  // Its table may have positions up to its term, which this monitor's records must cover.
  if (message.term() > term_) {
    enter_term(message.term());
  }
  add_message(sender);
  return false;
}

void RaftCore::record_unverified_votes(uint64_t term, uint64_t index) {
  for (const auto& [id, vote] : votes_) {
    if (vote.trust != proto::RAFT_TRUST_VERIFIED) {
      verifications_.raise_position(id, term, index);
      void_stop_tokens(id);
    }
  }
}

bool RaftCore::is_foreign(const Peer& peer) const {
  return get_cluster_id() != 0 && peer.cluster_id != 0 && peer.cluster_id != get_cluster_id();
}

MonitorCondition RaftCore::get_condition(uint32_t id) const {
  if (id == identity_.id) {
    return {.is_reachable = true,
            .is_verified = is_verified(),
            .feature_version = kFeatureVersion,
            .is_disk_stalled = is_disk_stalled(),
            .address = identity_.address,
            .max_state_bytes = max_state_bytes_};
  }
  const auto found = peers_.find(id);
  if (found == peers_.end()) {
    return {};
  }
  const Peer& peer = found->second;
  return {.is_reachable = peer.heard_time && now_ - *peer.heard_time < 2 * get_contact_timeout(),
          .is_verified = peer.trust == proto::RAFT_TRUST_VERIFIED,
          .is_foreign = is_foreign(peer),
          .feature_version = peer.feature_version,
          .is_disk_stalled = peer.is_disk_stalled,
          .address = peer.address,
          .max_state_bytes = peer.max_state_bytes};
}

bool RaftCore::is_present(uint32_t id) const {
  return id == identity_.id || (get_condition(id).is_reachable && !peers_.at(id).is_ignored);
}

uint32_t RaftCore::get_min_feature_version() const {
  uint32_t version = kFeatureVersion;
  for (const uint32_t id : get_electorate()) {
    version = std::min(version, get_condition(id).feature_version);
  }
  return version;
}

bool RaftCore::hears_foreign_majority() const {
  const size_t count = std::ranges::count_if(identity_.listed_ids, [&](uint32_t id) {
    const MonitorCondition condition = get_condition(id);
    return condition.is_reachable && condition.is_foreign;
  });
  return 2 * count > identity_.listed_ids.size();
}

bool RaftCore::is_cluster_confirmed() const {
  if (PICKET_WEAKENED("raft_serve_unconfirmed_cluster")) {
    return true;
  }
  // The only monitor of an earlier installation is its own majority, so it first listens for the
  // monitors that its configuration file lists.
  if (get_configuration().members_size() == 1 && identity_.listed_ids.size() > 1) {
    return (has_heard_own_cluster_ || is_voter(get_configuration(), identity_.id)) &&
           now_ - start_time_ >= get_contact_timeout() && !hears_foreign_majority();
  }
  return has_heard_own_cluster_ && !hears_foreign_majority();
}

// The votes of an election that every present monitor takes part in.
Votes RaftCore::collect_possible_votes(const MonitorIds& omitted_ids) const {
  Votes votes;
  for (const uint32_t id : get_electorate()) {
    if (is_present(id)) {
      votes[id] = {.trust = id == identity_.id ? trust_ : peers_.at(id).trust,
                   .absent_ids = omitted_ids};
    }
  }
  return votes;
}

bool RaftCore::is_unconfirmed_sole_monitor() const {
  return (!is_verified() || !has_heard_own_cluster_) && log_.get_last_index() != 0 &&
         get_electorate() == MonitorIds{identity_.id};
}

std::string RaftCore::explain_sole_wait() const {
  if (!is_unconfirmed_sole_monitor()) {
    return {};
  }
  return trust_ == proto::RAFT_TRUST_ROLLED_BACK
             ? "the only monitor's log is damaged or outdated: see `picket monitor rebuild`"
             : sole_wait_reason_;
}

std::string RaftCore::explain_missing_leader() const {
  if (hears_foreign_majority()) {
    return fmt::format(
        "monitor {} runs on the data directory of another installation: stop it, empty that "
        "directory and start it again",
        identity_.id);
  }
  // A monitor that has just started has not heard the others yet.
  if (leader_ || now_ - start_time_ < get_contact_timeout()) {
    return {};
  }
  if (std::string reason = explain_sole_wait(); !reason.empty()) {
    return reason;
  }
  const MonitorIds electorate = get_electorate();
  if (electorate.empty()) {
    return fmt::format(
        "monitor {} is empty and waits for a leader; a new cluster needs `picket monitor "
        "bootstrap` on every monitor",
        identity_.id);
  }
  MonitorIds missing_ids = electorate;
  std::erase_if(missing_ids, [&](uint32_t id) { return is_present(id); });
  const auto can_elect = [&](const MonitorIds& omitted_ids) {
    return count_votes(get_configuration(), electorate, collect_possible_votes(omitted_ids)) !=
           BallotResult::kUndecided;
  };
  if (can_elect({})) {
    return {};
  }
  if (can_elect(missing_ids)) {
    return fmt::format(
        "after a reboot the election waits for {}: start what is missing or, if it is gone for "
        "good, run `picket monitor lost {}`",
        describe_monitors(missing_ids), fmt::join(missing_ids, " "));
  }
  return fmt::format(
      "too few monitors with intact disks answer, and the election waits for {}: start what is "
      "missing or, if it is gone for good, see `picket monitor rebuild`",
      describe_monitors(missing_ids));
}

Status RaftCore::declare_lost(const MonitorIds& ids) {
  const MonitorIds electorate = get_electorate();
  // Silence counts only while this monitor hears a majority, of which none hears the silent one.
  const MonitorIds silent_ids = absence_tracker_.get_absent_ids(get_contact_timeout());
  for (const uint32_t id : ids) {
    // A listed monitor leaves the electorate with the election that its declaration has allowed.
    if (!electorate.contains(id) && std::ranges::count(identity_.listed_ids, id) == 0) {
      return {StatusCode::kNotFound, fmt::format("monitor {} does not exist", id)};
    }
    if (is_present(id)) {
      return {StatusCode::kConditionFailed,
              fmt::format("monitor {} is not lost: monitor {} hears it", id, identity_.id)};
    }
  }
  if (!leader_ && std::ranges::includes(silent_ids, ids)) {
    lost_ids_ = ids;
    lost_deadline_ = now_ + kDeclarationLifetime;
  }
  return {};
}

MonitorIds RaftCore::get_omitted_ids() const {
  return now_ < lost_deadline_ ? lost_ids_ : MonitorIds();
}

}  // namespace picket::raft
