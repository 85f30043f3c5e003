#include "group/read_gate.h"

#include <algorithm>
#include <utility>

namespace picket {
namespace {

constexpr Duration kMaxWait = std::chrono::seconds(2);

}  // namespace

uint64_t ReadGate::find_uncommitted_write(std::string_view key) const {
  if (PICKET_WEAKENED("read_ignores_write_in_flight")) return 0;
  const GroupLog& log = replica_.get_log();
  const LogSlot* slot = log.find_newest(key, log.get_commit_sequence(), log.get_last_sequence());
  return slot == nullptr ? 0 : slot->entry.object().sequence();
}

bool ReadGate::is_interval_confirmed(TimePoint arrival_stamp, Epoch quorum_epoch) const {
  const ReplicaContext& context = replica_.get_context();
  const GroupRecord& record = replica_.get_record();
  const Epoch epoch = std::max(record.interval_epoch, quorum_epoch);
  return PICKET_WEAKENED("read_without_lease") || has_quorum(record, [&](Member member) {
           return member == context.self || context.leases.has_grant(member, epoch, arrival_stamp);
         });
}

bool ReadGate::is_key_readable(std::string_view key, TimePoint arrival_stamp) const {
  return find_uncommitted_write(key) == 0 && is_interval_confirmed(arrival_stamp, {});
}

void ReadGate::wait_for_key(std::string_view key, TimePoint arrival_stamp, Done done) {
  add_waiter({arrival_stamp, find_uncommitted_write(key), 0, std::move(done)});
}

void ReadGate::wait_for_index(TimePoint arrival_stamp, Epoch quorum_epoch, Done done) {
  add_waiter(
      {arrival_stamp, 0, replica_.get_log().get_last_sequence(), std::move(done), quorum_epoch});
}

bool ReadGate::is_ready(const Waiter& waiter) const {
  const GroupLog& log = replica_.get_log();
  return waiter.is_confirmed && log.get_commit_sequence() >= waiter.commit_sequence &&
         log.get_applied_sequence() >= waiter.applied_sequence;
}

void ReadGate::add_waiter(Waiter waiter) {
  ReplicaContext& context = replica_.get_context();
  waiter.is_confirmed = is_interval_confirmed(waiter.arrival_stamp, waiter.quorum_epoch);
  if (is_ready(waiter)) {
    waiter.done(true);
    return;
  }
  if (!waiter.is_confirmed) {
    PICKET_COVER("read_confirmed_by_quorum");
    ++context.counters.quorum_read_count;
    // If this round trip is lost, the next heartbeat serves as well.
    for (const Member member : list_voters(replica_.get_record())) {
      if (member != context.self && is_member_up(context.map, member)) {
        context.peers.send_stamp(member.node, true);
      }
    }
    context.host.wait_for_grant(replica_.get_id());
  }
  waiters_.push_back(std::move(waiter));
}

void ReadGate::release_reads() {
  if (waiters_.empty()) return;
  const TimePoint now = replica_.get_time();
  bool needs_grant = false;
  bool is_lease_missing = false;
  for (Waiter& waiter : std::exchange(waiters_, {})) {
    // Waiters are in order of arrival: grants that are too old for one are for all later ones.
    if (!waiter.is_confirmed && !is_lease_missing) {
      waiter.is_confirmed = is_interval_confirmed(waiter.arrival_stamp, waiter.quorum_epoch);
      is_lease_missing = !waiter.is_confirmed && waiter.quorum_epoch == Epoch{};
    }
    if (is_ready(waiter) || now - waiter.arrival_stamp > kMaxWait) {
      waiter.done(is_ready(waiter));
    } else {
      needs_grant = needs_grant || !waiter.is_confirmed;
      waiters_.push_back(std::move(waiter));
    }
  }
  if (needs_grant) replica_.get_context().host.wait_for_grant(replica_.get_id());
}

void ReadGate::abandon_reads() {
  for (const Waiter& waiter : std::exchange(waiters_, {})) waiter.done(false);
}

}  // namespace picket
