#include "group/log_receiver.h"

#include <algorithm>
#include <utility>

#include "base/checksum.h"
#include "base/log.h"
#include "base/storage_key.h"
#include "base/version_state.h"
#include "store/version_entries.h"

namespace picket {
namespace {

constexpr uint32_t kMaxPageRetryCount = 2;
constexpr uint64_t kSequenceLimit = uint64_t{1} << 62;  // Arithmetic below it cannot overflow.

bool is_valid_coding(const proto::Coding& coding) {
  return coding.data_count() != 0 &&
         std::cmp_equal(uint64_t{coding.data_count()} + coding.parity_count(),
                        coding.fragment_checksums_size());
}

bool is_valid_coding_change(const proto::CodingChange& change) {
  const auto is_valid_row = [&](const proto::CodingChange::Row& row) {
    return is_valid_storage_key(row.key()) && !is_history_key(row.key()) &&
           (change.old_state() != proto::CODING_REPLICATED || is_valid_coding(row.coding()));
  };
  return proto::CodingState_IsValid(change.old_state()) &&
         proto::CodingState_IsValid(change.new_state()) &&
         (change.old_state() == proto::CODING_PENDING) !=
             (change.new_state() == proto::CODING_PENDING) &&
         std::ranges::all_of(change.rows(), is_valid_row);
}

bool is_valid_record(const proto::ObjectRecord& record) {
  return is_valid_storage_key(record.key()) && record.size() <= kMaxBodyBytes &&
         (!record.has_coding() || is_valid_coding(record.coding())) &&
         record.attributes().size() <= kMaxAttributeBytes &&
         record.version_state().tags().size() <= kMaxEncodedTagBytes;
}

bool is_valid_entry(const proto::LogEntry& entry) {
  const proto::ObjectRecord& object = entry.object();
  const bool has_versioning =
      object.has_version_state() || entry.replaces_null_version() || is_version_change(entry);
  if (has_versioning && !object.key().starts_with(to_number(KeySpace::kObject))) return false;
  if (object.has_coding() ||
      (entry.has_coding_change() &&
       (entry.type() != proto::ENTRY_NO_OP || !is_valid_coding_change(entry.coding_change())))) {
    return false;
  }
  if (entry.type() == proto::ENTRY_PUT) {
    return is_valid_record(entry.object()) &&
           (entry.consumed_key().empty() || is_valid_storage_key(entry.consumed_key()));
  }
  if (!entry.consumed_key().empty() || !proto::EntryType_IsValid(entry.type())) return false;
  return entry.type() == proto::ENTRY_DELETE || is_version_change(entry)
             ? is_valid_record(entry.object())
             : entry.object().key().empty();
}

bool is_valid_page(const proto::SnapshotPage& page, Epoch interval_epoch) {
  return Epoch{page.base().epoch()} <= interval_epoch && page.base().sequence() < kSequenceLimit &&
         std::ranges::all_of(page.records(), is_valid_record);
}

bool expects_body(const proto::Append& append, const proto::LogEntry& entry) {
  return entry.type() == proto::ENTRY_PUT && entry.object().sequence() > append.bodiless_sequence();
}

}  // namespace

bool LogReceiver::is_valid_append(const proto::Append& append,
                                  std::span<const Buffer> bodies) const {
  Version previous{Epoch{append.previous_epoch()}, append.previous_sequence()};
  for (const proto::LogEntry& entry : append.entries()) {
    const Version version = get_version(entry.object());
    if (version.sequence != previous.sequence + 1 || version.epoch < previous.epoch ||
        version.epoch > replica_.get_record().interval_epoch || !is_valid_entry(entry)) {
      return false;
    }
    previous = version;
    if (!expects_body(append, entry)) continue;
    if (bodies.empty() || bodies.front().size() != entry.object().size() ||
        get_checksum(bodies.front()) != entry.object().checksum()) {
      return false;
    }
    bodies = bodies.subspan(1);
  }
  return bodies.empty() && append.bodiless_sequence() <= append.watermarks().commit_sequence();
}

LogReceiver::Outcome LogReceiver::on_append(const proto::Append& append,
                                            std::span<const Buffer> bodies) {
  const GroupLog& group_log = replica_.get_log();
  if (replica_.needs_snapshot() ||
      !group_log.contains({Epoch{append.previous_epoch()}, append.previous_sequence()})) {
    return Outcome::kMismatch;
  }
  if (!is_valid_append(append, bodies)) {
    log(LogLevel::kWarning, "group {}: dropped invalid entries from node {}",
        to_number(replica_.get_id()), to_number(source_));
    return Outcome::kDropped;
  }
  const bool is_queue_full =
      environment_.gauges.get_queued_bytes() > environment_.settings.write_queue_bytes;
  const uint64_t commit_sequence = append.watermarks().commit_sequence();
  uint64_t sequence = append.previous_sequence();
  for (const proto::LogEntry& entry : append.entries()) {
    std::optional<Buffer> body;
    if (expects_body(append, entry)) {
      body = bodies.front();
      bodies = bodies.subspan(1);
    }
    if (!group_log.contains(get_version(entry.object()))) {
      if (sequence < group_log.get_commit_sequence()) return Outcome::kMismatch;
      // No correct source contradicts an entry that it sent in this interval.
      if (sequence < matched_sequence_) return Outcome::kDropped;
      if (sequence < group_log.get_last_sequence() && !replica_.allow_overwrite()) {
        return Outcome::kDropped;
      }
      const bool is_verdict =
          entry.has_node_to_rebuild() && NodeId{entry.node_to_rebuild()} == environment_.self.node;
      if (is_verdict && replica_.accept_verdict(get_version(entry.object()))) {
        return Outcome::kMismatch;
      }
      // No primary checks a learner's space, and no commit waits for its copy.
      const bool is_learner_full =
          body && environment_.gauges.get_available_bytes(environment_.self.node) < body->size() &&
          !contains_member(list_voters(replica_.get_record()), environment_.self);
      // The source sends this entry again, without its body once it is committed.
      if (body && (is_queue_full || is_learner_full)) {
        PICKET_COVER("body_refused_by_slow_replica");
        break;
      }
      // While every commit waits for this replica, the clients' windows bound its queue.
      if (replica_.is_entry_queue_full() && commit_sequence > group_log.get_durable_sequence()) {
        PICKET_COVER("entry_refused_by_slow_replica");
        break;
      }
      transfer_.reset();
      replica_.append_entry(entry, std::move(body), commit_sequence);
    }
    ++sequence;
  }
  matched_sequence_ = std::max(matched_sequence_, sequence);
  replica_.advance_commit(std::min(commit_sequence, matched_sequence_));
  return Outcome::kAccepted;
}

void LogReceiver::on_snapshot_offer(const proto::SnapshotOffer& offer, bool is_urgent) {
  const GroupLog& log = replica_.get_log();
  if (!replica_.allow_overwrite()) return;
  if (offer.rebuild()) {
    PICKET_COVER("diverged_log_rebuilt");
    replica_.request_rebuild();
  }
  // on_snapshot_page() may have to apply any entry of the log, so all of them must be durable.
  if (transfer_ || log.get_durable_sequence() < log.get_last_sequence()) return;
  if (!is_urgent && (environment_.snapshot_transfer_count >= environment_.settings.snapshot_slots ||
                     !environment_.gauges.admit_snapshot())) {
    return;
  }
  transfer_ = std::make_unique<Transfer>(Reservation(environment_.snapshot_transfer_count, 1));
  // The boot id keeps the source from confusing this transfer with one of an earlier process.
  transfer_->request.set_transfer_id((to_number(environment_.boot_id) << 32) +
                                     to_number(environment_.make_ticket()));
  output_.reset_staging(replica_.get_id());
  page_timer_.start(replica_.get_time());
  request_page();
}

void LogReceiver::request_page() {
  *replica_.add_message(source_, Delivery::kData).mutable_snapshot_request() = transfer_->request;
}

bool LogReceiver::is_snapshot_needed(const proto::LogBase& base) const {
  const GroupLog& log = replica_.get_log();
  return replica_.needs_snapshot() || PICKET_WEAKENED("install_outdated_snapshot") ||
         (base.sequence() > log.get_commit_sequence() && !log.contains(get_version(base)));
}

bool LogReceiver::has_every_record(const proto::SnapshotPage& last_page) const {
  if (PICKET_WEAKENED("install_unchecked_snapshot")) return true;
  return last_page.has_row_count() &&
         transfer_->checksum == IndexChecksum{last_page.row_count(), last_page.hash_sum()};
}

void LogReceiver::on_snapshot_page(const proto::SnapshotPage& page) {
  if (!transfer_ || transfer_->staging_ticket ||
      page.transfer_id() != transfer_->request.transfer_id() ||
      page.page_index() != transfer_->request.page_index()) {
    return;
  }
  if (page.page_index() == 0) transfer_->base = page.base();
  // The base differs if a delayed first request made the source open the snapshot again.
  if (get_version(page.base()) != get_version(transfer_->base) ||
      !is_valid_page(page, replica_.get_record().interval_epoch)) {
    transfer_.reset();
    return;
  }
  if (!is_snapshot_needed(page.base())) {
    PICKET_COVER("snapshot_abandoned");
    transfer_.reset();
    // The source's log starts within this one, so from there on it can send entries.
    if (replica_.get_log().contains(get_version(page.base()))) {
      replica_.advance_commit(page.base().sequence());
    }
    on_position_change_();
    return;
  }
  for (const proto::ObjectRecord& record : page.records()) {
    transfer_->checksum.add_row(record.key(), record);
  }
  if (page.is_last() && !has_every_record(page)) {
    PICKET_COVER("snapshot_rejected");
    log(LogLevel::kError,
        "group {}: rejected a snapshot of node {}: its {} records do not match its checksum of {}",
        to_number(replica_.get_id()), to_number(source_), transfer_->checksum.row_count,
        page.row_count());
    ++environment_.counters.failed_check_count;
    transfer_.reset();
    return;
  }
  // An entry that the snapshot names is committed. Applying it puts its body in the index, where
  // the snapshot keeps it; it may be one of only two copies.
  for (const proto::ObjectRecord& record : page.records()) {
    if (record.sequence() > replica_.get_log().get_commit_sequence() &&
        replica_.get_log().contains(get_version(record))) {
      PICKET_COVER("snapshot_commits_local_entry");
      replica_.advance_commit(record.sequence());
    }
  }
  Transfer& transfer = *transfer_;
  transfer.requests.insert(transfer.requests.end(), page.requests().begin(), page.requests().end());
  transfer.request.set_request_offset(transfer.requests.size());
  transfer.request.set_page_index(page.page_index() + 1);
  if (!page.records().empty()) transfer.request.set_start_after(page.records().rbegin()->key());
  transfer.staging_ticket = environment_.make_ticket();
  transfer.has_last_page = page.is_last();
  page_timer_.record_answer(replica_.get_time());
  output_.stage_records(replica_.get_id(), *transfer.staging_ticket,
                        {page.records().begin(), page.records().end()});
}

void LogReceiver::on_records_staged(Ticket ticket) {
  if (!transfer_ || transfer_->staging_ticket != ticket) return;
  transfer_->staging_ticket.reset();
  page_timer_.start(replica_.get_time());
  transfer_->has_last_page ? install_snapshot() : request_page();
}

// The log has not grown since the last page was checked: an append ends the transfer.
void LogReceiver::install_snapshot() {
  PICKET_COVER("snapshot_is_complete");
  const std::unique_ptr<Transfer> transfer = std::move(transfer_);
  matched_sequence_ = 0;
  is_installing_ = true;
  replica_.install_snapshot(transfer->base, std::move(transfer->requests));
}

void LogReceiver::on_snapshot_installed() {
  if (std::exchange(is_installing_, false)) on_position_change_();
}

void LogReceiver::on_tick() {
  if (!transfer_ || transfer_->staging_ticket) return;
  if (!page_timer_.take_expiry(replica_.get_time(), environment_.settings.retransmit_timeout))
    return;
  if (page_timer_.get_retry_count() > kMaxPageRetryCount) {
    transfer_.reset();
  } else {
    request_page();
  }
}

}  // namespace picket
