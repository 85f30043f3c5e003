#include "group/replica.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/log.h"
#include "base/numbers.h"
#include "map/losses.h"

namespace picket {
namespace {

// Multiples of log_retention_entries: what a snapshot in transfer may pin, and (as a divisor) what
// stays although every replica has it.
constexpr uint64_t kPinnedRetentionFactor = 16;
constexpr uint64_t kMinimumRetentionDivisor = 256;
// Fewer entries are retained if their keys and attributes are larger than this on average.
constexpr uint64_t kRetainedBytesPerEntry = 512;
// A node retains this multiple of log_retention_entries. Beyond it, its groups get equal shares.
constexpr uint64_t kNodeRetentionFactor = 32;
// The measured memory of an entry that waits for the disk, and the copies of its variable fields.
constexpr uint64_t kQueuedEntryBytes = 1024;
constexpr uint64_t kQueuedCopyCount = 2;
// Divisors of write_queue_bytes: the share of such entries, and what each group may queue even
// beyond that. Other groups may wait for space.
constexpr uint64_t kEntryQueueDivisor = 4;
constexpr uint64_t kGroupEntryQueueDivisor = 512;
// S10: the last feature version at which nodes of release 0.4.0 run.
constexpr uint32_t kLeaseFeatureVersion = 4;
// The default of release 0.4.0, with its drift margin.
constexpr Duration kLeaseDuration = std::chrono::milliseconds(410);
// Release 0.4.0 would never remove the rows of an archive.
constexpr uint32_t kArchiveFeatureVersion = 5;

}  // namespace

Replica::Replica(Environment& environment, Output& output, RecoveredGroup recovered,
                 InitialTrust trust)
    : environment_(environment),
      output_(output),
      group_(recovered.group),
      verified_(trust == InitialTrust::kVerified && !recovered.needs_snapshot),
      rolled_back_(recovered.rolled_back),
      needs_snapshot_(recovered.needs_snapshot && !PICKET_WEAKENED("forget_wrong_index")),
      has_failed_check_(recovered.has_failed_check && !PICKET_WEAKENED("forget_failed_check")),
      lease_expiry_(environment.boot_time + kLeaseDuration) {
  const TimePoint now = get_time();
  log_.reset(recovered.base);
  requests_.reset(recovered.requests, now);
  const uint64_t applied_sequence = recovered.base.sequence() + recovered.applied_count;
  for (RecoveredEntry& item : recovered.log) {
    const bool has_body = item.entry.type() == proto::ENTRY_PUT &&
                          item.entry.object().sequence() > recovered.commit_sequence;
    if (item.entry.object().sequence() > applied_sequence) requests_.add_entry(item.entry, now);
    log_.append({.entry = std::move(item.entry),
                 .body = has_body ? std::optional(std::move(item.body)) : std::nullopt});
  }
  log_.advance_commit(recovered.commit_sequence);
  log_.advance_durable({});
  while (log_.get_applied_sequence() < applied_sequence) log_.advance_applied();
  apply_entries();
}

// The applied entries go along, or a backup that is one entry behind would need a snapshot.
RecoveredGroup Replica::export_state() const {
  RecoveredGroup state{.group = group_, .rolled_back = rolled_back_};
  if (installed_base_) {
    PICKET_COVER("split_waits_for_install");
    state.base = *installed_base_;
    state.commit_sequence = state.base.sequence();
    state.requests = requests_.export_records(state.base.sequence());
    return state;
  }
  state.base = log_.describe_entry(log_.get_base_sequence());
  for (uint64_t sequence = state.base.sequence() + 1; sequence <= log_.get_last_sequence();
       ++sequence) {
    const LogSlot& slot = log_.get_slot(sequence);
    state.log.push_back({slot.entry, slot.body.value_or(Buffer())});
  }
  state.commit_sequence = log_.get_commit_sequence();
  state.requests = requests_.export_records(log_.get_applied_sequence());
  state.needs_snapshot = needs_snapshot_;
  state.has_failed_check = has_failed_check_;
  state.applied_count = log_.get_applied_sequence() - state.base.sequence();
  return state;
}

ActivationHistory Replica::get_earlier_activations() const {
  const GroupRecord& record = get_record();
  return activations_.select_intervals(record.losses.empty() ? Epoch{} : record.losses.back().epoch,
                                       record.interval_epoch);
}

proto::GroupMessage& Replica::add_message(NodeId receiver, Delivery delivery,
                                          std::span<const Buffer> bodies, size_t size_bytes) {
  return output_.add_message(receiver, delivery, group_, get_record().interval_epoch, bodies,
                             size_bytes);
}

void Replica::append_entry(proto::LogEntry entry, std::optional<Buffer> body,
                           uint64_t commit_sequence) {
  PICKET_CHECK(!is_installing());
  const uint64_t sequence = entry.object().sequence();
  if (sequence <= log_.get_last_sequence()) {
    PICKET_COVER("log_truncated");
    while (log_.get_last_sequence() >= sequence) log_.remove_last();
    requests_.remove_after(sequence - 1);
    activations_.clear();
  }
  commit_sequence = std::max(log_.get_commit_sequence(), std::min(commit_sequence, sequence));
  if (entry.type() == proto::ENTRY_PUT && !body) {
    PICKET_CHECK(commit_sequence == sequence);
    bodiless_sequence_ = sequence;
  }
  const TimePoint now = get_time();
  const Ticket ticket = environment_.make_ticket();
  output_.persist_entry(group_, ticket, entry, body, commit_sequence);
  requests_.add_entry(entry, now);
  activations_.add_entry(entry, log_.get_last_version().epoch, now);
  log_.append({std::move(entry), std::move(body), ticket});
  log_.advance_commit(commit_sequence);
  count_queued_entries();
}

uint64_t Replica::get_queued_entry_bytes() const {
  return (kQueuedEntryBytes * (log_.get_last_sequence() - log_.get_durable_sequence())) +
         (kQueuedCopyCount * log_.get_undurable_variable_bytes());
}

void Replica::count_queued_entries() {
  queued_entries_ = Reservation(environment_.queued_entry_bytes, get_queued_entry_bytes());
}

bool Replica::is_entry_queue_full() const {
  const uint64_t queue_bytes = environment_.settings.write_queue_bytes;
  return environment_.queued_entry_bytes > queue_bytes / kEntryQueueDivisor &&
         get_queued_entry_bytes() > queue_bytes / kGroupEntryQueueDivisor;
}

void Replica::advance_commit(uint64_t sequence) {
  if (is_installing()) return;
  log_.advance_commit(sequence);
  apply_entries();
}

void Replica::on_durable(Ticket ticket) {
  durable_ticket_ = std::max(durable_ticket_, ticket);
  if (is_installing()) return;
  log_.advance_durable(durable_ticket_);
  count_queued_entries();
  apply_entries();
}

void Replica::apply_entries() {
  const uint64_t limit = std::min(log_.get_commit_sequence(), log_.get_durable_sequence());
  while (log_.get_applied_sequence() < limit) {
    const LogSlot& slot = log_.get_slot(log_.get_applied_sequence() + 1);
    // Only a primary serves most reads, so only its bodies are worth caching.
    const bool is_cached = slot.body && get_record().primary == environment_.self.node;
    output_.apply_entry(group_, slot.entry, is_cached ? *slot.body : Buffer());
    if (slot.entry.is_scrub_point()) output_.compute_digest(group_, slot.entry.object().sequence());
    log_.advance_applied();
  }
}

void Replica::on_digest(uint64_t sequence, const GroupDigest& digest) {
  if (sequence < digest_.sequence() || sequence <= installed_sequence_) return;
  record_check(digest.check);
  is_scan_short_ = digest.check.scanned.row_count < digest.check.stored.row_count;
  digest_.set_sequence(sequence);
  digest_.set_object_count(digest.check.scanned.row_count);
  digest_.set_hash_sum(digest.check.scanned.hash_sum);
  digest_.set_differs_from_stored(!digest.check.has_passed());
  digest_.set_has_failed_check(has_failed_check_);
  digest_.set_retains_rows(digest.retains_rows);
  digest_.set_trace_count(digest.trace_count);
  digest_.set_repair_epoch(to_number(repair_epoch_));
}

void Replica::record_check(const IndexCheck& check) {
  if (check.has_passed()) return;
  PICKET_COVER("index_check_failed");
  log(LogLevel::kError,
      "group {}: the index failed its check: a scan returned {} rows with the hash sum {:x}, and "
      "the stored values are {} and {:x}",
      to_number(group_), check.scanned.row_count, check.scanned.hash_sum, check.stored.row_count,
      check.stored.hash_sum);
  ++environment_.counters.failed_check_count;
  has_failed_check_ = true;
}

void Replica::accept_scan(uint64_t sequence) {
  if (sequence != digest_.sequence() || !digest_.has_failed_check()) return;
  log(LogLevel::kWarning, "group {}: the members' scans agree, and replace the stored checksum",
      to_number(group_));
  output_.accept_scan(group_);
  repair_epoch_ = get_record().interval_epoch;
  has_failed_check_ = false;
  digest_.Clear();
}

// The archive has the entries that a lower retention leaves out.
uint64_t Replica::get_retention() const {
  const uint64_t retention = environment_.settings.log_retention_entries;
  const uint64_t node_retention = retention * kNodeRetentionFactor;
  if (environment_.retained_entry_count <= node_retention) return retention;
  return std::clamp<uint64_t>(node_retention / environment_.replica_count, 1, retention);
}

void Replica::trim_history(uint64_t replicated_sequence, std::optional<uint64_t> pinned_sequence) {
  if (is_installing()) return;
  const uint64_t applied = log_.get_applied_sequence();
  const uint64_t retention = get_retention();
  uint64_t sequence =
      std::clamp(replicated_sequence, subtract_saturating(applied, retention),
                 subtract_saturating(applied, retention / kMinimumRetentionDivisor));
  sequence = std::max(sequence, log_.find_base_within(retention * kRetainedBytesPerEntry));
  if (pinned_sequence) {
    const uint64_t oldest_kept = subtract_saturating(
        applied, environment_.settings.log_retention_entries * kPinnedRetentionFactor);
    sequence = std::min(sequence, std::max(*pinned_sequence, oldest_kept));
  }
  update_archive(replicated_sequence, sequence);
  log_.trim(sequence);
  retained_entries_ =
      Reservation(environment_.retained_entry_count, applied - log_.get_base_sequence());
  if (requests_.size() == 0) return;
  const uint64_t expired_sequence = requests_.expire_records(applied, get_time());
  if (expired_sequence != 0) output_.trim_requests(group_, expired_sequence);
}

// S12: the archive starts when a member is down, or when memory is about to forget an entry that a
// replica lacks. `replicated_sequence` is 0 while it is unknown.
void Replica::update_archive(uint64_t replicated_sequence, uint64_t trim_sequence) {
  const uint64_t base_sequence = log_.get_base_sequence();
  const uint64_t applied_sequence = log_.get_applied_sequence();
  const std::optional<uint64_t> start_sequence = environment_.gauges.find_archive_start(group_);
  const auto is_down = [this](Member member) {
    return !environment_.is_up(member) && !environment_.map.is_retired(member);
  };
  const bool is_needed =
      start_sequence
          ? replicated_sequence < std::max<uint64_t>(base_sequence, 1)
          : trim_sequence > std::max(replicated_sequence, base_sequence) ||
                (replicated_sequence == 0 && std::ranges::any_of(get_record().members, is_down));
  if (!is_needed && !start_sequence) return;
  const bool is_allowed = environment_.map.feature_version >= kArchiveFeatureVersion &&
                          !needs_snapshot_ &&
                          applied_sequence - start_sequence.value_or(base_sequence) <
                              environment_.settings.log_archive_entries &&
                          environment_.gauges.has_index_headroom();
  if (start_sequence && !(is_needed && is_allowed)) return output_.stop_archive(group_);
  if (start_sequence || !is_allowed) return;
  std::vector<proto::LogEntry> entries;
  for (uint64_t sequence = base_sequence + 1; sequence <= applied_sequence; ++sequence) {
    entries.push_back(log_.get_slot(sequence).entry);
  }
  output_.start_archive(group_, log_.get_version_at(base_sequence), entries);
}

void Replica::fill_position(proto::LogPosition& position, uint64_t matched_sequence) const {
  const Version last = log_.get_last_version();
  const Version matched =
      log_.get_version_at(std::max(log_.get_commit_sequence(), matched_sequence));
  position.set_last_epoch(to_number(last.epoch));
  position.set_last_sequence(last.sequence);
  position.set_matched_epoch(to_number(matched.epoch));
  position.set_matched_sequence(matched.sequence);
  position.set_needs_snapshot(needs_snapshot_);
}

void Replica::install_snapshot(const proto::LogBase& base,
                               std::vector<proto::RequestRecord> requests) {
  installed_base_ = base;
  requests_.reset(requests, get_time());
  output_.install_snapshot(group_, base, std::move(requests));
}

void Replica::finish_install() {
  PICKET_CHECK(installed_base_);
  log_.reset(*installed_base_);
  activations_.clear();
  count_queued_entries();
  installed_sequence_ = log_.get_base_sequence();
  installed_base_.reset();
  needs_snapshot_ = has_failed_check_ = false;
  // A verdict of an earlier interval is about the index that this snapshot has replaced.
  verdict_version_ = std::max(verdict_version_, Version{get_record().interval_epoch, 0});
  bodiless_sequence_ = 0;
  digest_.Clear();
  ++environment_.counters.installed_snapshot_count;
}

void Replica::check_invariants() const {
  log_.check_invariants();
  PICKET_CHECK(!verified_ || !needs_snapshot_);
}

// An interval after this boot has activated, so no quorum renews a predecessor's lease any more.
void Replica::mark_caught_up() {
  if (verified_) return;
  verified_ = true;
  lease_expiry_ = get_time() + kLeaseDuration;
  if (rolled_back_) {
    trust_ticket_ = environment_.make_ticket();
    output_.clear_rolled_back(group_, trust_ticket_);
  }
  rolled_back_ = false;
  output_.report_trust_change(group_);
}

void Replica::request_rebuild() {
  if (needs_snapshot_) return;
  PICKET_COVER("replica_rebuilt");
  log(LogLevel::kError, "group {}: committed state differs from the other replicas; rebuilding it",
      to_number(group_));
  repair_epoch_ = get_record().interval_epoch;
  needs_snapshot_ = rolled_back_ = true;
  verified_ = false;
  output_.report_trust_change(group_);
  output_.persist_needs_snapshot(group_);
}

bool Replica::accept_verdict(Version version) {
  if (version <= verdict_version_) return false;
  verdict_version_ = version;
  request_rebuild();
  return true;
}

bool Replica::is_complete(uint64_t sequence) const {
  return log_.get_applied_sequence() >= std::max(sequence, bodiless_sequence_) &&
         durable_ticket_ >= trust_ticket_ && environment_.gauges.has_every_body(group_);
}

bool Replica::exceeds_loss() const {
  return picket::exceeds_loss(get_record(), log_.get_last_version()) &&
         !PICKET_WEAKENED("erase_kept_copy");
}

bool Replica::allow_overwrite() {
  const bool is_kept = exceeds_loss();
  if (std::exchange(has_refused_overwrite_, is_kept) != is_kept) output_.report_change();
  return !is_kept;
}

proto::QueryReply Replica::describe_state() const {
  proto::QueryReply reply;
  // A wrong index must not become the chosen state, so it counts as a disk that lost everything.
  if (!needs_snapshot_) *reply.mutable_last_entry() = log_.describe_entry(log_.get_last_sequence());
  reply.set_verified(verified_);
  reply.set_rolled_back(rolled_back_);
  reply.set_has_failed_check(has_failed_check_);
  if (environment_.map.feature_version == kLeaseFeatureVersion) {
    const Duration remaining = std::max(lease_expiry_ - get_time(), Duration());
    reply.set_lease_remaining_ns(remaining.count());
    reply.set_has_unknown_predecessor(!verified_ || remaining > Duration());
  }
  return reply;
}

}  // namespace picket
