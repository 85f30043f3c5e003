#include "group/group.h"

namespace picket {

void reject_stale_message(Environment& environment, Output& output, NodeId sender,
                          const proto::GroupMessage& message) {
  PICKET_COVER("stale_message_rejected");
  ++environment.counters.stale_message_count;
  if (!message.has_query() && !message.has_append() && !message.has_copy_request()) return;
  const GroupId group{message.group()};
  const GroupRecord& record = environment.map.get_group(group);
  proto::GroupMessage& reply =
      output.add_message(sender, Delivery::kControl, group, record.interval_epoch, {}, 0);
  encode_group_record(group, record, *reply.mutable_stale_epoch());
}

void Group::on_map() {
  const GroupRecord& record = replica_.get_record();
  const Member self = environment_.self;
  if (record.interval_epoch != interval_epoch_) start_interval(record);
  if (primary_) {
    primary_->on_map();
  } else if (!contains_member(list_replicas(record), self)) {
    backup_.reset();
  } else if (!backup_ && record.primary != self.node) {
    backup_ = std::make_unique<Backup>(replica_);
  }
}

void Group::end_interval() {
  if (primary_) {
    primary_->abandon_requests();
    output_.report_change();
  }
  primary_.reset();
  backup_.reset();
}

void Group::start_interval(const GroupRecord& record) {
  end_interval();
  interval_epoch_ = record.interval_epoch;
  interval_primary_ = record.primary;

  if (record.primary == environment_.self.node &&
      contains_member(get_members(record), environment_.self)) {
    primary_ = std::make_unique<Primary>(replica_);
    output_.report_change();
  }
}

void Group::on_message(Member sender, const proto::GroupMessage& message,
                       std::span<const Buffer> bodies) {
  const bool is_current = Epoch{message.interval_epoch()} == interval_epoch_ ||
                          PICKET_WEAKENED("accept_message_of_older_interval");
  if (!is_current) {
    reject_stale_message(environment_, output_, sender.node, message);
  } else if (replica_.is_installing()) {
    return;  // The sender repeats it.
  } else if (primary_) {
    primary_->on_message(sender, message, bodies);
  } else if (backup_ && sender.node == interval_primary_) {
    backup_->on_message(message, bodies);
  }
}

void Group::on_durable(Ticket ticket) {
  const uint64_t previous_sequence = replica_.get_log().get_durable_sequence();
  replica_.on_durable(ticket);
  if (replica_.get_log().get_durable_sequence() == previous_sequence) return;
  if (primary_) primary_->on_durable();
  if (backup_) backup_->on_durable();
}

void Group::on_echo() {
  if (primary_) primary_->get_reads().release_reads();
}

void Group::report_if_idle(proto::NodeReport& report) const {
  const bool is_in_service =
      primary_ ? primary_->is_active() : backup_ != nullptr && backup_->is_caught_up();
  const auto is_up = [&](Member member) { return environment_.is_up(member); };
  if (is_in_service && has_quorum(replica_.get_record(), is_up)) return;
  proto::ReplicaPosition& position = *report.add_idle_replicas();
  position.set_group(to_number(replica_.get_id()));
  set_version(position, replica_.get_log().get_last_version());
  position.set_rolled_back(replica_.is_rolled_back());
  position.set_needs_snapshot(replica_.needs_snapshot());
  position.set_has_failed_check(replica_.has_failed_check());
  position.set_is_kept(replica_.exceeds_loss() &&
                       (replica_.has_refused_overwrite() || (!primary_ && !backup_)));
  position.set_missing_body_count(environment_.gauges.get_missing_body_count(replica_.get_id()));
}

void Group::on_tick() {
  replica_.check_invariants();
  if (primary_) {
    primary_->on_tick();
  } else if (backup_) {
    backup_->on_tick();
  } else {
    replica_.trim_history(UINT64_MAX, std::nullopt);
  }
}

bool Group::is_idle() const {
  const GroupLog& log = replica_.get_log();
  return replica_.is_verified() && log.get_applied_sequence() == log.get_last_sequence() &&
         (primary_ ? primary_->is_idle() : backup_ != nullptr && backup_->is_idle());
}

void Group::on_timer() {
  if (primary_) primary_->on_timer();
}

void Group::on_body_staged(Ticket ticket, const Buffer& body) {
  if (WriteHandler* writes = find_writes()) writes->on_body_staged(ticket, body);
}

void Group::on_lookup(Ticket ticket, const Result<std::optional<Version>>& version) {
  if (WriteHandler* writes = find_writes()) writes->on_lookup(ticket, version);
}

void Group::on_version_found(Ticket ticket,
                             const Result<std::optional<VersionPosition>>& position) {
  if (WriteHandler* writes = find_writes()) writes->on_version_found(ticket, position);
}

LogSource* Group::find_source() const {
  if (primary_) return primary_->find_source();
  return backup_ ? &backup_->get_source() : nullptr;
}

void Group::on_snapshot_read(Ticket snapshot, const Result<RecordPage>& records) {
  if (LogSource* source = find_source()) source->on_snapshot_read(snapshot, records);
}

void Group::on_archive_read(Ticket ticket, const Result<ArchivePage>& page) {
  if (LogSource* source = find_source()) source->get_archive().on_archive_read(ticket, page);
}

LogReceiver* Group::find_receiver() const {
  if (primary_) return primary_->find_receiver();
  return backup_ ? &backup_->get_receiver() : nullptr;
}

void Group::on_records_staged(Ticket ticket) {
  if (LogReceiver* receiver = find_receiver()) receiver->on_records_staged(ticket);
}

void Group::on_snapshot_installed() {
  replica_.finish_install();
  if (LogReceiver* receiver = find_receiver()) receiver->on_snapshot_installed();
}

}  // namespace picket
