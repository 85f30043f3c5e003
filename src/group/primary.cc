#include "group/primary.h"

#include "base/log.h"

namespace picket {

Primary::Primary(Replica& replica)
    : replica_(replica),
      peering_(replica, [this] { replicator_ = std::make_unique<Replicator>(replica_); }),
      reads_(replica),
      key_leases_(replica, reads_) {}

void Primary::on_map() {
  if (replicator_) {
    replicator_->on_map();
    reads_.release_reads();
  } else {
    peering_.on_map();
  }
}

void Primary::on_message(Member sender, const proto::GroupMessage& message,
                         std::span<const Buffer> bodies) {
  if (!replicator_) {
    peering_.on_message(sender, message, bodies);
  } else if (!replica_.needs_snapshot()) {
    replicator_->on_message(sender, message);
    on_log_progress();
  }
}

void Primary::on_durable() {
  if (!replicator_) return;
  replicator_->on_durable();
  on_log_progress();
}

void Primary::on_log_progress() {
  if (!writes_) {
    if (!replicator_->is_active()) return;
    ReplicaContext& context = replica_.get_context();
    writes_ = std::make_unique<WriteHandler>(replica_, *replicator_, key_leases_);
    log(LogLevel::kDebug, "group {}: active in interval {}", to_number(replica_.get_id()),
        to_number(replica_.get_record().interval_epoch));
    ++context.counters.activation_count;
    context.host.on_group_active();
  }
  writes_->on_commit();
  reads_.release_reads();
}

void Primary::on_tick() {
  if (replicator_) {
    replicator_->on_tick();
    key_leases_.on_tick();
    reads_.release_reads();
  } else {
    peering_.on_tick();
  }
}

void Primary::abandon_requests() {
  if (writes_) writes_->abandon_writes();
  key_leases_.abandon_waiters();
  reads_.abandon_reads();
}

void Primary::start_comparison() {
  const ReplicaContext& context = replica_.get_context();
  if (!is_member_up(context.map, context.self)) return;
  comparison_ = std::make_unique<IndexComparison>(replica_, *replicator_);
}

std::optional<ComparisonResult> Primary::poll_comparison() {
  if (!comparison_) return std::nullopt;
  const std::optional<ComparisonResult> result = comparison_->poll_result();
  if (result) comparison_.reset();
  return result;
}

void Primary::fill_report(proto::GroupReport& report) const {
  report.set_group(to_number(replica_.get_id()));
  report.set_interval_epoch(to_number(replica_.get_record().interval_epoch));
  report.set_last_sequence(replica_.get_log().get_last_sequence());
  report.set_commit_sequence(replica_.get_log().get_commit_sequence());
  report.set_requests_handover(replica_.needs_snapshot());
  if (replicator_) {
    replicator_->fill_report(report);
  } else {
    peering_.fill_report(report);
  }
}

}  // namespace picket
