#include "group/backup.h"

#include <algorithm>

namespace picket {

Backup::Backup(Replica& replica)
    : replica_(replica),
      primary_(replica.get_record().primary),
      source_(replica),
      receiver_(replica, primary_, [this] { send_rejection(round_); }) {}

void Backup::on_message(const proto::GroupMessage& message, std::span<const Buffer> bodies) {
  switch (message.kind_case()) {
    case proto::GroupMessage::kQuery:
      return answer_query();
    case proto::GroupMessage::kCopyRequest:
      return on_copy_request(message.copy_request());
    case proto::GroupMessage::kSnapshotRequest:
      return source_.on_snapshot_request(primary_, message.snapshot_request());
    case proto::GroupMessage::kAppend:
      return on_append(message.append(), bodies);
    case proto::GroupMessage::kDurableQuery:
      return answer_durable_query(message.durable_query());
    case proto::GroupMessage::kNotice:
      return on_notice(message.notice());
    case proto::GroupMessage::kSnapshotOffer:
      return on_snapshot_offer(message.snapshot_offer());
    case proto::GroupMessage::kSnapshotPage:
      return receiver_.on_snapshot_page(message.snapshot_page());
    default:
      return;
  }
}

void Backup::answer_query() {
  if (replica_.is_installing()) return;
  *replica_.add_message(primary_, Delivery::kControl).mutable_query_reply() =
      replica_.describe_state();
}

void Backup::answer_durable_query(const proto::DurableQuery& query) {
  if (!caught_up_) return;
  proto::DurableReply& reply =
      *replica_.add_message(primary_, Delivery::kControl).mutable_durable_reply();
  reply.set_stamp_ns(query.stamp_ns());
  reply.set_durable_sequence(replica_.get_log().get_durable_sequence());
}

void Backup::on_copy_request(const proto::CopyRequest& request) {
  if (replica_.needs_snapshot()) return;
  const auto sequence = source_.match_position(primary_, {request.position(), 0, true});
  if (sequence) source_.send_entries(primary_, *sequence, replica_.get_log().get_last_sequence());
}

// New entries are acknowledged by on_durable(), so an acknowledgement never covers an entry that a
// power loss could erase.
void Backup::on_append(const proto::Append& append, std::span<const Buffer> bodies) {
  round_ = std::max(round_, append.round());
  const LogReceiver::Outcome outcome = receiver_.on_append(append, bodies);
  if (replica_.needs_snapshot()) caught_up_ = false;
  if (outcome == LogReceiver::Outcome::kMismatch) send_rejection(append.round());
  if (outcome != LogReceiver::Outcome::kAccepted) return;
  note_watermarks(append.watermarks());
  if (append.entries().empty() || get_acknowledged_sequence() == receiver_.get_matched_sequence()) {
    send_progress(Delivery::kData);
  }
}

void Backup::on_notice(const proto::Notice& notice) {
  replica_.advance_commit(
      std::min(notice.watermarks().commit_sequence(), receiver_.get_matched_sequence()));
  note_watermarks(notice.watermarks());
  others_complete_ = notice.others_complete();
  if (notice.has_complete_count()) complete_count_ = notice.complete_count();
  replica_.accept_scan(notice.accepted_scan_sequence());
  proto::Progress& progress = send_progress(Delivery::kWithHeartbeat);
  if (replica_.get_digest().sequence() != 0) *progress.mutable_digest() = replica_.get_digest();
}

void Backup::on_snapshot_offer(const proto::SnapshotOffer& offer) {
  if (offer.round() < round_) return;
  round_ = offer.round();
  receiver_.on_snapshot_offer(offer, offer.is_urgent());
  if (replica_.needs_snapshot()) caught_up_ = false;
}

void Backup::note_watermarks(const proto::Watermarks& watermarks) {
  trim_sequence_ = watermarks.trim_sequence();
  catch_up_sequence_ = std::max(catch_up_sequence_, watermarks.catch_up_sequence());
  update_caught_up();
}

void Backup::update_caught_up() {
  if (caught_up_ || catch_up_sequence_ == 0 || replica_.needs_snapshot()) return;
  if (get_acknowledged_sequence() < std::max(catch_up_sequence_, acknowledged_sequence_) &&
      !PICKET_WEAKENED("verify_before_catching_up")) {
    return;
  }
  caught_up_ = true;
  replica_.mark_caught_up();
}

void Backup::on_durable() {
  update_caught_up();
  if (receiver_.get_matched_sequence() != 0) send_progress(Delivery::kData);
}

void Backup::on_tick() {
  source_.on_tick(trim_sequence_);
  receiver_.on_tick();
  if (is_complete() != reported_complete_ ||
      replica_.has_failed_check() != reported_failed_check_) {
    send_progress(Delivery::kWithHeartbeat);
  }
}

uint64_t Backup::get_acknowledged_sequence() const {
  if (replica_.needs_snapshot()) return 0;
  if (PICKET_WEAKENED("acknowledge_before_sync")) return receiver_.get_matched_sequence();
  return std::min(receiver_.get_matched_sequence(), replica_.get_log().get_durable_sequence());
}

bool Backup::is_complete() const { return caught_up_ && replica_.is_complete(catch_up_sequence_); }

bool Backup::can_answer_reads() const {
  const GroupRecord& record = replica_.get_record();
  return (caught_up_ || PICKET_WEAKENED("hedge_before_catching_up")) && !replica_.is_installing() &&
         !replica_.has_failed_check() && record.next_members.empty() &&
         contains_member(get_members(record), environment_.self);
}

proto::Progress& Backup::send_progress(Delivery delivery) {
  acknowledged_sequence_ = std::max(acknowledged_sequence_, get_acknowledged_sequence());
  reported_complete_ = is_complete();
  reported_failed_check_ = replica_.has_failed_check();
  proto::Progress& progress = *replica_.add_message(primary_, delivery).mutable_progress();
  progress.set_durable_sequence(get_acknowledged_sequence());
  progress.set_commit_sequence(replica_.get_log().get_commit_sequence());
  progress.set_caught_up(caught_up_);
  progress.set_complete(reported_complete_);
  progress.set_has_failed_check(reported_failed_check_);
  progress.set_missing_body_count(environment_.gauges.get_missing_body_count(replica_.get_id()));
  return progress;
}

void Backup::send_rejection(uint64_t round) {
  proto::AppendRejected& rejection =
      *replica_.add_message(primary_, Delivery::kData).mutable_append_rejected();
  rejection.set_round(round);
  replica_.fill_position(*rejection.mutable_position(), receiver_.get_matched_sequence());
}

}  // namespace picket
