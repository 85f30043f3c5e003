// Which requests of clients a group serves, and from which position of its log (S9, S11).
#include "group/group.h"

namespace picket {

bool Group::can_serve(const proto::ClientRequest& request) const {
  if (request.read().kind() == proto::READ_BACKUP || !request.list().min_sequences().empty()) {
    return backup_ && backup_->can_answer_reads();
  }
  // Before its activation, a primary's log may lack committed entries.
  if (request.list().asks_positions() && PICKET_WEAKENED("positions_before_activation"))
    return true;
  return primary_ && primary_->is_active();
}

// During a move, this node and one backup are no quorum of both member sets. A member that is down
// in this node's map does not count, because S15 (b) lets a clone of this node activate without it.
ReadPosition Group::list_witnesses(const proto::ReadRequest& request) const {
  const GroupRecord& record = replica_.get_record();
  ReadPosition position{.map_epoch = environment_.map.epoch};
  if (!request.accepts_witnesses() || record.members.size() != kReplicaCount ||
      (!record.next_members.empty() && !PICKET_WEAKENED("witness_during_move"))) {
    return position;
  }
  for (const Member member : record.members) {
    if (member != environment_.self &&
        (environment_.is_up(member) || PICKET_WEAKENED("witness_is_down"))) {
      position.witnesses.emplace_back(member.node, environment_.map.get_node(member.node).boot_id);
    }
  }
  return position;
}

std::optional<ReadPosition> Group::find_read_position(const proto::ReadRequest& request) const {
  const GroupLog& log = replica_.get_log();
  if (!primary_) {
    return ReadPosition{PICKET_WEAKENED("hedge_ignores_uncommitted") ? log.get_applied_sequence()
                                                                     : log.get_durable_sequence()};
  }
  ReadPosition position = list_witnesses(request);
  if (position.witnesses.empty() ||
      primary_->get_reads().find_uncommitted_write(request.key()) != 0) {
    return std::nullopt;
  }
  position.last_sequence = log.get_commit_sequence();
  return position;
}

void Group::wait_for_read_position(const ClientCall& call, const proto::ReadRequest& request,
                                   std::function<void(std::optional<ReadPosition>)> done) {
  ReadPosition position = list_witnesses(request);
  const bool needs_echo = position.witnesses.empty();
  primary_->get_reads().wait_for_key(
      request.key(), call.arrival_stamp, needs_echo,
      [this, position = std::move(position), done = std::move(done)](bool is_ready) mutable {
        position.last_sequence = replica_.get_log().get_commit_sequence();
        done(is_ready ? std::optional(position) : std::nullopt);
      });
}

bool Group::wait_for_listing(const ClientCall& call, const proto::ListRequest& request,
                             Epoch mark_epoch, ReadGate::Done done) {
  if (!primary_) {
    done(true);
    return false;
  }
  // The proof that a bucket is empty needs a quorum that has applied its mark.
  const bool needs_echo = !request.may_be_unconfirmed() || mark_epoch != Epoch{};
  primary_->get_reads().wait_for_index(call.arrival_stamp, needs_echo, mark_epoch, std::move(done));
  return !needs_echo;
}

}  // namespace picket
