#include "group/replicator.h"

#include <algorithm>

namespace picket {
namespace {

// An idle follower is asked for its progress this often, in case a report was lost.
constexpr Duration kIdleNoticeInterval = std::chrono::seconds(3);
// A follower that acknowledges nothing for this long no longer counts as caught up.
constexpr Duration kLagTimeout = std::chrono::seconds(2);
// A burst may exceed a peer's window for this long without costing it any body.
constexpr Duration kMaxOverflowTime = std::chrono::milliseconds(250);
constexpr uint32_t kLeaseAnnouncementFeatureVersion = 6;

}  // namespace

Replicator::Replicator(Replica& replica)
    : replica_(replica),
      source_(replica),
      activation_sequence_(replica.get_log().get_last_sequence() + 1) {
  update_followers();
  proto::LogEntry activation;
  if (environment_.map.feature_version >= kLeaseAnnouncementFeatureVersion &&
      environment_.map.last_subscription_id != SubscriptionId{}) {
    activation.mutable_feed()->set_announces_inherited_leases(true);
  } else {
    inherited_lease_sequence_ = 0;
  }
  append_entry(std::move(activation), std::nullopt);
}

bool Replicator::start_inherited_leases() {
  if (!inherited_lease_sequence_ && environment_.is_up(environment_.self)) {
    PICKET_COVER("feed_inherited_leases_announced");
    proto::LogEntry entry;
    entry.mutable_feed()->set_starts_inherited_leases(true);
    inherited_lease_sequence_ = append_entry(std::move(entry), std::nullopt);
  }
  return inherited_lease_sequence_ &&
         (replica_.get_log().get_commit_sequence() >= *inherited_lease_sequence_ ||
          PICKET_WEAKENED("feed_leases_before_announcement_commits"));
}

uint64_t Replicator::append_entry(proto::LogEntry entry, std::optional<Buffer> body) {
  const uint64_t sequence = replica_.get_log().get_last_sequence() + 1;
  set_version(*entry.mutable_object(), {replica_.get_record().interval_epoch, sequence});
  entry.set_map_epoch(to_number(environment_.map.epoch));
  entry.set_modified_time_us(
      std::max(entry.modified_time_us(), replica_.get_log().get_modified_time_us()));
  replica_.append_entry(std::move(entry), std::move(body), 0);
  const TimePoint now = replica_.get_time();
  if (replica_.get_log().get_commit_sequence() + 1 == sequence) commit_time_ = now;
  if (replica_.get_log().get_durable_sequence() + 1 == sequence) durable_time_ = now;
  for (Follower& follower : followers_) {
    if (follower.progress.durable_sequence() + 1 == sequence) {
      follower.progress_time = now;
      follower.probe_timer.start(now);
    }
    send_new_entries(follower);
  }
  return sequence;
}

Replicator::Follower* Replicator::find_follower(Member member) {
  const auto found = std::ranges::find(followers_, member, &Follower::member);
  return found == followers_.end() ? nullptr : &*found;
}

// A replica that is marked down is not a follower, so it is sent nothing (S15 b). A new process
// starts with no acknowledgements, and is caught up only once it holds all that is here now (S14).
void Replicator::update_followers() {
  const std::vector<Member> replicas = list_replicas(replica_.get_record());
  replica_count_ = std::ranges::count_if(
      replicas, [&](Member member) { return !environment_.map.is_retired(member); });
  const size_t removed_count = std::erase_if(followers_, [&](const Follower& follower) {
    return !contains_member(replicas, follower.member) || !environment_.is_up(follower.member) ||
           environment_.map.get_node(follower.member.node).boot_id != follower.boot_id;
  });
  if (removed_count != 0) note_flag_change();
  const uint64_t last_sequence = replica_.get_log().get_last_sequence();
  for (const Member member : replicas) {
    if (member == environment_.self || !environment_.is_up(member) ||
        find_follower(member) != nullptr) {
      continue;
    }
    Follower& follower =
        followers_.emplace_back(member, environment_.map.get_node(member.node).boot_id);
    restart_stream(follower);
    follower.sent_sequence = last_sequence;
    follower.progress_time = follower.notice_time = replica_.get_time();
    if (last_sequence >= activation_sequence_) send_append(follower, last_sequence, last_sequence);
  }
}

void Replicator::restart_stream(Follower& follower) {
  follower.round = ++last_round_;
  follower.sent_sequence.reset();
  follower.catch_up_sequence =
      std::max(activation_sequence_, replica_.get_log().get_last_sequence());
  follower.probe_timer.start(replica_.get_time());
  follower.sent_bodies.clear();
}

void Replicator::on_map() {
  update_followers();
  if (!environment_.is_up(environment_.self)) return;
  const GroupLog& log = replica_.get_log();
  const Epoch last_map_epoch{log.describe_entry(log.get_last_sequence()).map_epoch()};
  const bool has_unrecorded_failure =
      std::ranges::any_of(list_voters(replica_.get_record()), [&](Member member) {
        const NodeRecord& node = environment_.map.get_node(member.node);
        return !node.up && !environment_.map.is_retired(member) &&
               node.down_since_epoch > last_map_epoch;
      });
  if (has_unrecorded_failure) append_entry({}, std::nullopt);
}

// The lane also holds the bodies that are staged ahead of their entries, and those of earlier
// rounds.
uint64_t Replicator::get_backlog_bytes(NodeId node) const {
  if (node == environment_.self.node) return environment_.gauges.get_queued_bytes();
  return std::max(environment_.peer_windows[node].unacknowledged_bytes,
                  environment_.gauges.get_bulk_progress(node).queued_bytes);
}

bool Replicator::is_commit_late() const {
  const GroupLog& log = replica_.get_log();
  return log.get_commit_sequence() < log.get_last_sequence() &&
         replica_.get_time() - commit_time_ >= environment_.settings.retransmit_timeout;
}

bool Replicator::is_bypassed(const Follower& follower) {
  const GroupSettings& settings = environment_.settings;
  const uint64_t backlog_bytes = get_backlog_bytes(follower.member.node);
  std::optional<TimePoint>& overflow_time =
      environment_.peer_windows[follower.member.node].overflow_time;
  if (backlog_bytes <= settings.replication_window_bytes) {
    overflow_time.reset();
    return false;
  }
  const TimePoint now = replica_.get_time();
  if (!overflow_time) overflow_time = now;
  const bool is_needed =
      is_commit_late() && contains_member(list_voters(replica_.get_record()), follower.member);
  const auto is_far_ahead = [&](Member member) {
    const Follower* other = find_follower(member);
    return (member == environment_.self || (other != nullptr && !other->needs_snapshot())) &&
           2 * get_backlog_bytes(member.node) < backlog_bytes;
  };
  return now - *overflow_time >= kMaxOverflowTime && !PICKET_WEAKENED("replicate_without_window") &&
         (!is_needed || PICKET_WEAKENED("bypass_needed_backup")) &&
         has_quorum(replica_.get_record(), is_far_ahead);
}

std::vector<NodeId> Replicator::list_body_receivers() {
  std::vector<NodeId> receivers;
  for (const Follower& follower : followers_) {
    if (!is_bypassed(follower)) receivers.push_back(follower.member.node);
  }
  return receivers;
}

void Replicator::send_new_entries(Follower& follower) {
  const GroupLog& log = replica_.get_log();
  if (!follower.sent_sequence || follower.is_paused ||
      *follower.sent_sequence == log.get_last_sequence()) {
    return;
  }
  const bool omits_bodies = is_bypassed(follower);
  if (omits_bodies) PICKET_COVER("slow_follower_bypassed");
  uint64_t& sent_sequence = *follower.sent_sequence;
  // Before its first acknowledgement, a follower's window starts at the activation entry.
  const uint64_t window_start = follower.progress.durable_sequence() != 0
                                    ? follower.progress.durable_sequence()
                                    : follower.catch_up_sequence;
  const uint64_t limit =
      std::min(omits_bodies ? log.get_commit_sequence() : log.get_last_sequence(),
               window_start + environment_.settings.replication_window_entries);
  // If the log was trimmed past the follower, the next probe leads to the archive or a snapshot.
  while (sent_sequence < limit && sent_sequence >= log.get_base_sequence()) {
    sent_sequence = send_append(follower, sent_sequence, limit, omits_bodies);
  }
}

uint64_t Replicator::send_append(Follower& follower, uint64_t previous_sequence,
                                 uint64_t last_sequence, bool omits_bodies) {
  proto::Append& append =
      source_.send_entries(follower.member.node, previous_sequence, last_sequence, omits_bodies);
  append.set_round(follower.round);
  fill_watermarks(follower, *append.mutable_watermarks());
  const uint64_t end_sequence = previous_sequence + append.entries_size();
  uint64_t body_bytes = 0;
  for (const proto::LogEntry& entry : append.entries()) {
    if (entry.object().sequence() > append.bodiless_sequence()) body_bytes += entry.object().size();
  }
  if (body_bytes != 0) {
    PeerWindow& window = environment_.peer_windows[follower.member.node];
    follower.sent_bodies.emplace_back(end_sequence,
                                      Reservation(window.unacknowledged_bytes, body_bytes));
  }
  return end_sequence;
}

void Replicator::fill_watermarks(const Follower& follower, proto::Watermarks& watermarks) const {
  watermarks.set_commit_sequence(replica_.get_log().get_commit_sequence());
  watermarks.set_trim_sequence(replicated_sequence_);
  if (is_active()) watermarks.set_catch_up_sequence(follower.catch_up_sequence);
}

void Replicator::send_notice(Follower& follower) {
  proto::Notice& notice =
      *replica_.add_message(follower.member.node, Delivery::kWithHeartbeat).mutable_notice();
  fill_watermarks(follower, *notice.mutable_watermarks());
  notice.set_others_complete(complete_ &&
                             std::ranges::all_of(replica_.get_record().members, [&](Member member) {
                               if (member == follower.member || member == environment_.self)
                                 return true;
                               const Follower* other = find_follower(member);
                               return other != nullptr && other->complete;
                             }));
  notice.set_complete_count(count_complete_replicas());
  notice.set_accepted_scan_sequence(accepted_scan_sequence_);
  follower.needs_notice = false;
}

void Replicator::on_message(Member sender, const proto::GroupMessage& message) {
  Follower* follower = find_follower(sender);
  if (follower == nullptr) return;
  if (message.has_progress()) on_progress(*follower, message.progress());
  if (message.has_append_rejected()) on_rejection(*follower, message.append_rejected());
  if (message.has_snapshot_request()) {
    source_.on_snapshot_request(sender.node, message.snapshot_request());
  }
}

void Replicator::on_progress(Follower& follower, const proto::Progress& progress) {
  const GroupLog& log = replica_.get_log();
  const uint64_t previous_sequence = follower.progress.durable_sequence();
  if (progress.has_digest()) *follower.progress.mutable_digest() = progress.digest();
  follower.has_regressed = progress.durable_sequence() < previous_sequence;
  if (follower.has_regressed || progress.durable_sequence() > log.get_last_sequence()) return;
  follower.progress.set_durable_sequence(progress.durable_sequence());
  follower.progress.set_commit_sequence(progress.commit_sequence());
  follower.progress.set_caught_up(progress.caught_up());
  follower.progress.set_complete(progress.complete());
  follower.progress.set_has_failed_check(progress.has_failed_check());
  follower.progress.set_missing_body_count(progress.missing_body_count());
  const TimePoint now = replica_.get_time();
  if (progress.durable_sequence() > previous_sequence) {
    follower.progress_time = now;
    follower.probe_timer.record_answer(now);
    std::erase_if(follower.sent_bodies,
                  [&](const auto& sent) { return sent.first <= progress.durable_sequence(); });
    follower.is_paused = false;
    if (progress.durable_sequence() < log.get_base_sequence()) {
      source_.get_archive().continue_stream(follower.member.node, progress.durable_sequence());
    } else if (follower.sent_sequence.value_or(0) < progress.durable_sequence()) {
      follower.sent_sequence = progress.durable_sequence();
    }
    update_commit();
    send_new_entries(follower);
  }
  update_flags(follower, now);
}

void Replicator::on_rejection(Follower& follower, const proto::AppendRejected& rejection) {
  // Every append behind a lost one is rejected; only the first rejection counts.
  if (rejection.round() != follower.round) return;
  restart_stream(follower);
  follower.progress.Clear();
  follower.sent_sequence = source_.match_position(
      follower.member.node, {rejection.position(), follower.round, is_needed_for_quorum(follower)});
  // The rejection was an answer, and the next probe repeats the offer of a snapshot.
  if (follower.needs_snapshot()) follower.probe_timer.record_answer(replica_.get_time());
  if (follower.sent_sequence) {
    follower.is_paused = true;
    const uint64_t limit = replica_.get_log().get_last_sequence();
    follower.sent_sequence = send_append(follower, *follower.sent_sequence, limit);
  }
  update_flags(follower, replica_.get_time());
}

// Whether commits wait until `follower`, or another voter, has installed a snapshot.
bool Replicator::is_needed_for_quorum(const Follower& follower) {
  const auto takes_entries = [this](Member member) {
    const Follower* other = find_follower(member);
    return member == environment_.self || (other != nullptr && !other->needs_snapshot());
  };
  const GroupRecord& record = replica_.get_record();
  return contains_member(list_voters(record), follower.member) &&
         (!has_quorum(record, takes_entries) || is_commit_late()) &&
         !PICKET_WEAKENED("throttle_needed_snapshot");
}

void Replicator::accept_scans(uint64_t sequence) {
  accepted_scan_sequence_ = sequence;
  request_progress();
}

// The verdict is an entry, so that the replica meets it under any later primary, and before it can
// become the primary itself.
void Replicator::rebuild_follower(Member member) {
  proto::LogEntry entry;
  entry.set_node_to_rebuild(to_number(member.node));
  append_entry(std::move(entry), std::nullopt);
}

void Replicator::on_durable() {
  durable_time_ = replica_.get_time();
  update_commit();
  if (!caught_up_) update_own_flags();
}

void Replicator::update_commit() {
  const auto get_durable_sequence = [this](Member member) -> uint64_t {
    if (member == environment_.self) return replica_.get_log().get_durable_sequence();
    const Follower* follower = find_follower(member);
    return follower == nullptr ? 0 : follower->progress.durable_sequence();
  };
  const uint64_t sequence = PICKET_WEAKENED("commit_with_one_replica")
                                ? replica_.get_log().get_durable_sequence()
                                : compute_quorum_value(replica_.get_record(), get_durable_sequence);
  if (sequence < activation_sequence_) return;
  const bool was_active = is_active();
  if (sequence > replica_.get_log().get_commit_sequence()) {
    commit_time_ = replica_.get_time();
    replica_.advance_commit(sequence);
    for (Follower& follower : followers_) send_new_entries(follower);
  }
  if (was_active) return;
  update_own_flags();
  // Tells the followers at once that they are caught up, so that they can answer hedged reads.
  for (Follower& follower : followers_) {
    const uint64_t sent_sequence = follower.sent_sequence.value_or(0);
    if (follower.sent_sequence && sent_sequence >= replica_.get_log().get_base_sequence()) {
      send_append(follower, sent_sequence, sent_sequence);
    }
  }
}

void Replicator::update_flags(Follower& follower, TimePoint now) {
  const uint64_t durable_sequence = follower.progress.durable_sequence();
  const bool is_lagging = durable_sequence < replica_.get_log().get_last_sequence() &&
                          now - follower.progress_time > kLagTimeout;
  // S21: the monitors must not make it the primary, or count its copy.
  const bool has_failed_check =
      follower.progress.has_failed_check() &&
      contains_member(get_members(replica_.get_record()), follower.member);
  const bool caught_up = follower.progress.caught_up() && !is_lagging && !has_failed_check &&
                         durable_sequence >= follower.catch_up_sequence;
  const bool complete = caught_up && follower.progress.complete() &&
                        follower.progress.commit_sequence() >= follower.catch_up_sequence;
  if (caught_up == follower.caught_up && complete == follower.complete) return;
  follower.caught_up = caught_up;
  follower.complete = complete;
  note_flag_change();
}

void Replicator::update_own_flags() {
  const GroupLog& log = replica_.get_log();
  const bool is_lagging = log.get_durable_sequence() < log.get_last_sequence() &&
                          replica_.get_time() - durable_time_ > kLagTimeout;
  const bool caught_up = is_active() && !replica_.needs_snapshot() && !is_lagging &&
                         log.get_durable_sequence() >= activation_sequence_;
  const bool complete =
      caught_up && !replica_.has_failed_check() && replica_.is_complete(activation_sequence_);
  if (caught_up == caught_up_ && complete == complete_) return;
  if (caught_up) replica_.mark_caught_up();
  caught_up_ = caught_up;
  complete_ = complete;
  note_flag_change();
}

void Replicator::note_flag_change() {
  output_.report_change();
  request_progress();
}

void Replicator::request_progress() {
  for (Follower& follower : followers_) follower.needs_notice = true;
}

void Replicator::on_tick() {
  const GroupLog& log = replica_.get_log();
  const TimePoint now = replica_.get_time();
  const Duration timeout = environment_.settings.retransmit_timeout;
  update_own_flags();
  uint64_t replicated_sequence =
      followers_.size() + 1 == replica_count_ ? log.get_last_sequence() : 0;
  for (Follower& follower : followers_) {
    update_flags(follower, now);
    const uint64_t durable_sequence = follower.progress.durable_sequence();
    replicated_sequence = std::min(replicated_sequence, durable_sequence);
    send_new_entries(follower);
    if ((durable_sequence < log.get_last_sequence() || follower.has_regressed) &&
        follower.probe_timer.take_expiry(now, timeout)) {
      // A follower that has the entries acknowledges them; one that lost any rejects the probe.
      const uint64_t sequence = std::max(follower.sent_sequence.value_or(log.get_last_sequence()),
                                         log.get_base_sequence());
      send_append(follower, sequence, sequence);
    }
    const bool is_outdated =
        follower.progress.commit_sequence() < std::min(log.get_commit_sequence(), durable_sequence);
    if (follower.needs_notice || now - follower.notice_time >= kIdleNoticeInterval ||
        ((is_outdated || !follower.complete) && now - follower.notice_time >= timeout)) {
      follower.notice_time = now;
      send_notice(follower);
    }
  }
  replicated_sequence_ = replicated_sequence;
  source_.on_tick(replicated_sequence_);
}

bool Replicator::is_idle() const {
  return complete_ && !replica_.has_failed_check() &&
         std::ranges::all_of(followers_, [this](const Follower& follower) {
           return follower.complete && !follower.needs_notice && !follower.has_regressed &&
                  follower.progress.commit_sequence() == replica_.get_log().get_last_sequence();
         });
}

size_t Replicator::count_complete_replicas() const {
  return std::ranges::count_if(followers_, &Follower::complete) + (complete_ ? 1 : 0);
}

void Replicator::fill_report(proto::GroupReport& report) const {
  report.set_phase(is_active() ? proto::GROUP_ACTIVE : proto::GROUP_ACTIVATING);
  if (!is_active()) report.set_blocked_reason("waiting for a quorum to store the activation entry");
  const auto add_replica = [&](Member member, BootId boot_id, bool caught_up,
                               bool complete) -> proto::ReplicaReport& {
    proto::ReplicaReport& replica = *report.add_replicas();
    replica.set_node(to_number(member.node));
    replica.set_incarnation(member.incarnation);
    replica.set_boot_id(to_number(boot_id));
    replica.set_caught_up(caught_up);
    replica.set_complete(complete);
    return replica;
  };
  proto::ReplicaReport& own =
      add_replica(environment_.self, environment_.boot_id, caught_up_, complete_);
  own.set_durable_sequence(replica_.get_log().get_durable_sequence());
  own.set_missing_body_count(environment_.gauges.get_missing_body_count(replica_.get_id()));
  for (const Follower& follower : followers_) {
    proto::ReplicaReport& replica =
        add_replica(follower.member, follower.boot_id, follower.caught_up, follower.complete);
    replica.set_durable_sequence(follower.progress.durable_sequence());
    replica.set_missing_body_count(follower.progress.missing_body_count());
  }
}

}  // namespace picket
