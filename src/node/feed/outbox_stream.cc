#include "node/feed/outbox_stream.h"

#include <algorithm>

#include "base/test_hooks.h"

namespace picket {
namespace {

// Beyond these, a row that waits stays in its window.
constexpr size_t kMaxParkedCount = 16'384;
constexpr size_t kMaxNodeParkedCount = 131'072;
constexpr size_t kKeyShareDivisor = 4;  // Of the window, for one key.
// Of the leases, for the rows that have waited, while new ones are ready too.
constexpr uint64_t kDueShareDivisor = 4;

}  // namespace

OutboxStream::OutboxStream(StreamContext& context, SubscriptionId id, Kind kind,
                           Epoch interval_epoch, ActivationHistory earlier_activations)
    : context_(context),
      id_(id),
      kind_(kind),
      interval_epoch_(interval_epoch),
      earlier_activations_(std::move(earlier_activations)) {}

// A primary of release 0.5.0 grants all of feed_lease_ms.
Duration OutboxStream::get_inherited_lease_time() const {
  const GroupSettings& settings = context_.settings;
  const Duration duration = PICKET_WEAKENED("feed_waits_for_current_lease")
                                ? settings.feed_lease
                                : std::max(settings.feed_lease, settings.max_granted_feed_lease);
  return duration + get_drift_margin(duration);
}

void OutboxStream::on_write(const OutboxWrite& write) {
  if (write.event && write.key.is_gap()) {
    add_gap(write.key.placement_hash, write.version);
  } else if (!write.event && scan_) {
    scan_->applied_trims.push_back(write.version);
  } else if (!write.event) {
    untrimmed_rows_.erase(write.version);
  } else if (is_at_end_) {
    is_at_end_ = advance_cursor(write.key, *write.event);
  } else if (scan_ && scan_->new_rows.size() < context_.window_size) {
    scan_->new_rows.push_back(write);
  } else if (scan_) {
    scan_->has_dropped_new_rows = true;
  }
}

void OutboxStream::add_gap(uint64_t placement_hash, Version version) {
  if (kind_ == Kind::kRemoved) return queue_trim({id_, {}, placement_hash}, version);
  if (!gap_) gap_ = {placement_hash};
  gap_->version = std::max(gap_->version, version);
}

OutboxStream::Row OutboxStream::make_row(const OutboxKey& key, const std::string& event) const {
  Row row{.placement_hash = key.placement_hash,
          .may_be_repeat = key.version.epoch < interval_epoch_};
  row.event.ParseFromString(event);
  if (kind_ != Kind::kReplication || !row.may_be_repeat) return row;
  if (!PICKET_WEAKENED("feed_overlaps_earlier_leases")) {
    const std::optional<TimePoint> fence_time =
        earlier_activations_.find_fence_time(key.version.epoch);
    row.ready_time = row.block_end =
        fence_time ? *fence_time + get_inherited_lease_time() : inherited_lease_end_;
  }
  if (!PICKET_WEAKENED("feed_trims_inherited_rows")) row.hold_end = inherited_hold_end_;
  return row;
}

bool OutboxStream::accepts_rows(const Key& key) const {
  return key.versions.empty() ||
         (rows_.at(key.versions.front()).failure_count == 0 &&
          key.versions.size() < std::max<size_t>(context_.window_size / kKeyShareDivisor, 1));
}

void OutboxStream::add_row(Version version, Row row) {
  if (kind_ == Kind::kRemoved) {
    rows_.emplace(version, std::move(row));
    return trim_row(version);
  }
  Key& key = keys_[row.event.key()];
  if (kind_ == Kind::kWebhook && !PICKET_WEAKENED("feed_key_fills_window") &&
      (key.skip || !accepts_rows(key))) {
    PICKET_COVER("feed_row_skipped");
    if (!key.skip) key.skip = {.after = key.versions.back(), .time_us = row.event.time_us()};
    key.skip->last = version;
    return;
  }
  append_row(key, version, std::move(row));
  if (kind_ == Kind::kReplication) merge_last_rows(key);
}

void OutboxStream::append_row(Key& key, Version version, Row row) {
  if (kind_ == Kind::kReplication && version.epoch < interval_epoch_ && !allows_inherited_leases_) {
    first_inherited_time_ = std::min(first_inherited_time_, row.ready_time);
  }
  rows_.emplace(version, std::move(row));
  key.versions.push_back(version);
  if (key.versions.size() == 1) offer_row(version);
}

// The remaining row's next lease begins after both changes, so its delivery covers both.
void OutboxStream::merge_last_rows(Key& key) {
  if (key.versions.size() < 2) return;
  Version kept_version = key.versions.end()[-2];
  Version trimmed_version = key.versions.back();
  if (rows_.at(kept_version).is_leased) {
    if (!PICKET_WEAKENED("feed_merges_into_leased_row")) return;
    key.versions.pop_back();
    return trim_row(trimmed_version);
  }
  PICKET_COVER("feed_rows_merged");
  withdraw_row(kept_version);
  if (rows_.at(kept_version).event.is_recheck()) std::swap(kept_version, trimmed_version);
  Row& kept = rows_.at(kept_version);
  const Row& trimmed = rows_.at(trimmed_version);
  kept.may_be_repeat = kept.may_be_repeat || trimmed.may_be_repeat;
  kept.hold_end = std::max(kept.hold_end, trimmed.hold_end);
  // No primary has leased a later row while the key had an earlier one.
  if (trimmed_version < kept_version) kept.block_end = std::max(kept.block_end, trimmed.block_end);
  kept.ready_time = std::max(kept.ready_time, kept.block_end);
  // F9: the gateway takes the event for a change that is not older than the row.
  if (kept.event.type() == proto::FEED_COMPARE_KEY && !trimmed.event.is_recheck()) {
    const int64_t time_us = kept.event.time_us();
    kept.event = trimmed.event;
    kept.event.set_time_us(time_us);
  }
  trim_row(trimmed_version);
  key.versions.pop_back();
  key.versions.back() = kept_version;
  if (key.versions.size() == 1) offer_row(kept_version);
}

void OutboxStream::offer_row(Version version) {
  Row& row = rows_.at(version);
  if (row.failure_count == 0 && is_due(row.ready_time)) {
    const proto::FeedEventType type = row.event.type();
    ready_rows_.emplace(type == proto::FEED_COPY_KEY || type == proto::FEED_COMPARE_KEY, version);
    return;
  }
  waiting_rows_.emplace(row.ready_time, version);
  if (!row.is_parked && parked_count_ < kMaxParkedCount &&
      context_.parked_count < kMaxNodeParkedCount) {
    row.is_parked = true;
    ++parked_count_;
    ++context_.parked_count;
  }
}

void OutboxStream::withdraw_row(Version version) {
  for (const bool is_enqueued : {false, true}) ready_rows_.erase({is_enqueued, version});
  waiting_rows_.erase({rows_.at(version).ready_time, version});
}

void OutboxStream::erase_row(Version version) {
  if (!rows_.extract(version).mapped().is_parked) return;
  --parked_count_;
  --context_.parked_count;
}

void OutboxStream::queue_trim(const OutboxKey& key, Version version) {
  trims_.push_back({key, version});
  untrimmed_rows_.insert(version);
}

void OutboxStream::trim_row(Version version) {
  queue_trim({id_, version, rows_.at(version).placement_hash}, version);
  erase_row(version);
}

// The key's first row has been erased.
void OutboxStream::advance_key(Keys::iterator key) {
  auto& versions = key->second.versions;
  versions.erase(versions.begin());
  if (!versions.empty()) {
    offer_row(versions.front());
  } else if (key->second.skip) {
    ++starved_count_;
  } else {
    keys_.erase(key);
  }
}

bool OutboxStream::has_ready_row(bool offers_gap) const {
  return !ready_rows_.empty() || has_due_row() ||
         (offers_gap && gap_ && !gap_->is_leased && gap_ready_time_ <= get_time());
}

OutboxStream::Lease OutboxStream::lease_row(bool offers_gap, proto::FeedLease& output) {
  const TimePoint now = get_time();
  Lease lease{.start_time = now, .end_time = now + context_.settings.feed_lease};
  output.set_subscription(to_number(id_));
  if (offers_gap && gap_ && !gap_->is_leased && gap_ready_time_ <= now) {
    gap_->is_leased = lease.is_gap = true;
    lease.version = gap_->version;
    output.mutable_event()->set_type(proto::FEED_GAP);
  } else {
    const bool takes_due_row =
        has_due_row() && (ready_rows_.empty() || ++lease_count_ % kDueShareDivisor == 0);
    lease.version = takes_due_row ? waiting_rows_.extract(waiting_rows_.begin()).value().second
                                  : ready_rows_.extract(ready_rows_.begin()).value().second;
    Row& row = rows_.at(lease.version);
    row.is_leased = true;
    lease.has_successor = keys_.at(row.event.key()).versions.size() > 1;
    *output.mutable_event() = row.event;
    output.set_failure_count(row.failure_count);
    output.set_may_be_repeat(row.may_be_repeat);
  }
  set_version(output, lease.version);
  return lease;
}

void OutboxStream::finish_lease(const Lease& lease, proto::FeedOutcome outcome,
                                Duration retry_delay) {
  if (lease.is_gap) return finish_gap_lease(lease, outcome, retry_delay);
  Row& row = rows_.at(lease.version);
  const auto key = keys_.find(row.event.key());
  row.is_leased = false;
  if (outcome == proto::FEED_DELIVERED ||
      (outcome == proto::FEED_OUTCOME_UNKNOWN && PICKET_WEAKENED("feed_trims_unknown_outcome"))) {
    return on_delivered(key, lease);
  }
  const TimePoint now = get_time();
  if (outcome == proto::FEED_OUTCOME_UNKNOWN && kind_ == Kind::kReplication) {
    if (!PICKET_WEAKENED("feed_overlaps_unknown_outcome")) row.block_end = lease.end_time;
    if (!PICKET_WEAKENED("feed_without_hold")) {
      row.hold_end = std::max(now, lease.end_time) + context_.settings.feed_recheck_delay;
    }
  }
  if (outcome != proto::FEED_NOT_STARTED) {
    ++row.failure_count;
    row.may_be_repeat = true;
    row.ready_time = std::max(now + retry_delay, row.block_end);
    if (kind_ == Kind::kWebhook) skip_queued_rows(key->second);
  } else if (retry_delay > Duration()) {
    row.ready_time = std::max(now + retry_delay, row.block_end);
  }
  offer_row(lease.version);
  if (kind_ == Kind::kReplication) merge_last_rows(key->second);
}

void OutboxStream::skip_queued_rows(Key& key) {
  if (key.versions.size() < 2 || PICKET_WEAKENED("feed_key_fills_window")) return;
  key.skip = {key.versions.front(), key.skip ? key.skip->last : key.versions.back(),
              rows_.at(key.versions[1]).event.time_us()};
  for (; key.versions.size() > 1; key.versions.pop_back()) erase_row(key.versions.back());
}

void OutboxStream::on_delivered(Keys::iterator key, const Lease& lease) {
  Row& row = rows_.at(lease.version);
  if (key->second.skip) key->second.skip->time_us = row.event.time_us();
  if (lease.start_time >= row.hold_end) {
    trim_row(lease.version);
    return advance_key(key);
  }
  if (row.hold_end == inherited_hold_end_ && lease.version.epoch < interval_epoch_ &&
      get_time() < inherited_hold_end_) {
    PICKET_COVER("feed_inherited_row_held");
    recheck_last_ = std::max(recheck_last_, lease.version);
    ++unloaded_recheck_count_;
    erase_row(lease.version);
    return advance_key(key);
  }
  PICKET_COVER("feed_row_held");
  row.event.set_is_recheck(true);
  row.may_be_repeat = true;
  row.failure_count = 0;
  row.ready_time = row.hold_end;
  offer_row(lease.version);
  merge_last_rows(key->second);
}

// An event that is dropped during the lease gives the row a new version, which this trim keeps.
void OutboxStream::finish_gap_lease(const Lease& lease, proto::FeedOutcome outcome,
                                    Duration retry_delay) {
  Gap& gap = gap_.value();
  gap.is_leased = false;
  gap_ready_time_ = get_time() + retry_delay;
  if (outcome != proto::FEED_DELIVERED) return;
  gap_ready_time_ = get_time() + context_.settings.feed_lease;
  queue_trim({id_, {}, gap.placement_hash}, lease.version);
  if (gap.version == lease.version) gap_.reset();
}

uint64_t OutboxStream::count_delivered_rows() const {
  const auto is_recheck = [](const auto& item) { return item.second.event.is_recheck(); };
  return std::ranges::count_if(rows_, is_recheck) + unloaded_recheck_count_ +
         untrimmed_rows_.size();
}

bool OutboxStream::is_delivered(Version version) const {
  if (const auto found = rows_.find(version); found != rows_.end()) {
    return found->second.event.is_recheck();
  }
  return untrimmed_rows_.contains(version) || version <= recheck_last_;
}

bool OutboxStream::is_empty() const {
  return is_at_end_ && keys_.empty() && !gap_ && untrimmed_rows_.empty() &&
         recheck_cursor_ >= recheck_last_;
}

void OutboxStream::add_backlog(const OutboxTotals& totals, proto::FeedBacklog& backlog) const {
  uint64_t pending_count = 0;
  int64_t oldest_time_us = INT64_MAX;
  for (const auto& [version, row] : rows_) {
    if (row.event.is_recheck()) continue;
    ++pending_count;
    if (row.failure_count != 0 && backlog.last_error().empty()) backlog.set_last_error(last_error_);
    oldest_time_us = std::min(oldest_time_us, row.event.time_us());
  }
  const uint64_t recheck_count = rows_.size() - pending_count + unloaded_recheck_count_;
  bool has_unloaded_rows = !is_at_end_;
  for (const auto& [name, key] : keys_) {
    if (!key.skip) continue;
    has_unloaded_rows = true;
    oldest_time_us = std::min(oldest_time_us, key.skip->time_us);
  }
  if (has_unloaded_rows) {
    pending_count =
        std::max(pending_count + 1,
                 subtract_saturating(totals.row_count, recheck_count + untrimmed_rows_.size()));
  }
  backlog.set_pending_count(backlog.pending_count() + pending_count);
  backlog.set_recheck_count(backlog.recheck_count() + recheck_count);
  if (gap_ || (!cursor_ && totals.gap_count != 0)) backlog.set_has_gap(true);
  if (oldest_time_us == INT64_MAX) {
    if (pending_count != 0) backlog.set_is_lag_unknown(true);
    return;
  }
  using std::chrono::microseconds;
  const int64_t now_us = context_.runtime.get_wall_time().time_since_epoch() / microseconds(1);
  const microseconds age(now_us - std::clamp<int64_t>(oldest_time_us, 0, now_us));
  backlog.set_lag_ms(std::max<uint64_t>(backlog.lag_ms(), age / std::chrono::milliseconds(1)));
}

}  // namespace picket
