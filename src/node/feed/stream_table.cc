#include "node/feed/stream_table.h"

#include <algorithm>

#include "base/test_hooks.h"

namespace picket {
namespace {

// The rows in all windows of a node, and the bounds of one window.
constexpr size_t kNodeWindowSize = 131'072;
constexpr size_t kMinWindowSize = 4;
constexpr size_t kMaxRunningScanCount = 2;
// A survey visits every stream, so its interval grows with their number.
constexpr Duration kSurveyInterval = std::chrono::milliseconds(500);
constexpr Duration kSurveyIntervalPerStream = std::chrono::microseconds(100);
constexpr size_t kMaxTickedStreamCount = 1024;  // In one tick. The others follow in rotation.
// A stream that has been empty for this long, while the index counts rows, starts again.
constexpr Duration kMaxDisagreementTime = std::chrono::seconds(10);
constexpr Duration kMaxEchoAge = std::chrono::milliseconds(800);
// This many trims get a no-op at once. Fewer wait for a write.
constexpr size_t kUrgentTrimCount = FeedWriter::kMaxTrimsPerEntry / 2;

}  // namespace

StreamTable::StreamTable(NodeContext& context, HostedGroups& groups, std::function<void()> on_ready)
    : context_(context), groups_(groups), on_ready_(std::move(on_ready)) {}

std::optional<Epoch> StreamTable::find_interval(GroupId id) const {
  const Group* group = groups_.find_without_waking(id);
  if (group == nullptr || group->get_primary() == nullptr || !group->get_primary()->is_active()) {
    return std::nullopt;
  }
  const GroupLog& log = group->get_replica().get_log();
  const Epoch epoch = group->get_replica().get_record().interval_epoch;
  const bool has_applied_activation =
      log.get_version_at(log.get_applied_sequence()).epoch == epoch ||
      PICKET_WEAKENED("feed_starts_before_activation");
  return has_applied_activation ? std::optional(epoch) : std::nullopt;
}

// An active primary's map is as new as that of every entry in its log.
OutboxStream::Kind StreamTable::get_kind(SubscriptionId subscription) const {
  const auto found = subscriptions_.find(subscription);
  if (found == subscriptions_.end()) return OutboxStream::Kind::kRemoved;
  return found->second.is_replication() ? OutboxStream::Kind::kReplication
                                        : OutboxStream::Kind::kWebhook;
}

uint64_t StreamTable::get_stored_bytes(SubscriptionId subscription) const {
  const std::map<SubscriptionId, uint64_t>& bytes = context_.store.get_outbox_bytes();
  const auto found = bytes.find(subscription);
  return found == bytes.end() ? 0 : found->second;
}

uint64_t StreamTable::get_bounded_bytes(SubscriptionId subscription) const {
  const auto exempt = exempt_bytes_.find(subscription);
  return subtract_saturating(get_stored_bytes(subscription),
                             exempt == exempt_bytes_.end() ? 0 : exempt->second);
}

// A replication's held rows (F8) must not keep it full after its backlog is delivered. Only a
// primary knows which rows those are, so this node's primaries stand for all of its replicas.
void StreamTable::update_exempt_bytes() {
  exempt_bytes_.clear();
  for (const auto& [subscription, stored_bytes] : context_.store.get_outbox_bytes()) {
    if (stored_bytes < context_.settings.feed_max_bytes / 2 ||
        get_kind(subscription) != OutboxStream::Kind::kReplication) {
      continue;
    }
    uint64_t primary_count = 0;
    uint64_t pending_bytes = 0;
    for (const auto& [id, group] : groups_.get_groups()) {
      if (group->get_primary() == nullptr) continue;
      ++primary_count;
      const OutboxTotals totals = context_.store.get_outbox_totals(id)[subscription];
      const Slot* slot = find_slot(subscription, id);
      const uint64_t delivered_count = slot == nullptr ? 0 : slot->stream.count_delivered_rows();
      if (delivered_count >= totals.row_count) continue;
      pending_bytes += totals.size_bytes - (totals.size_bytes / totals.row_count * delivered_count);
    }
    exempt_bytes_[subscription] =
        subtract_saturating(stored_bytes, pending_bytes * groups_.get_groups().size() /
                                              std::max<uint64_t>(primary_count, 1));
  }
}

// While events are still dropped, each delivery of the gap would be followed by another.
bool StreamTable::offers_gap(SubscriptionId subscription) const {
  return get_bounded_bytes(subscription) < context_.settings.feed_max_bytes;
}

const StreamTable::Slot* StreamTable::find_slot(SubscriptionId subscription, GroupId group) const {
  const auto found = slots_.find({subscription, group});
  return found == slots_.end() ? nullptr : found->second.get();
}

const std::shared_ptr<StreamTable::Slot>& StreamTable::get_slot(SlotKey key, Epoch interval_epoch) {
  std::shared_ptr<Slot>& slot = slots_[key];
  if (slot) return slot;
  stream_context_.window_size = std::clamp<size_t>(kNodeWindowSize / slots_.size(), kMinWindowSize,
                                                   context_.settings.feed_window_events);
  slot = std::make_shared<Slot>(
      stream_context_, key.subscription, get_kind(key.subscription), key.group, interval_epoch,
      groups_.find_without_waking(key.group)->get_replica().get_earlier_activations());
  mark_dirty(slot);
  return slot;
}

void StreamTable::on_map(const MapChange& change) {
  if (change.has_globals) subscriptions_ = list_subscriptions(context_.map);
  erase_outdated_slots();
}

void StreamTable::erase_outdated_slots() {
  std::erase_if(slots_, [this](const auto& item) {
    const Slot& slot = *item.second;
    const OutboxStream::Kind kind = slot.stream.get_kind();
    return find_interval(slot.group) != slot.interval_epoch ||
           kind != get_kind(slot.subscription) ||
           (kind == OutboxStream::Kind::kRemoved && get_stored_bytes(slot.subscription) == 0 &&
            slot.stream.is_empty());
  });
  for (auto& [id, queue] : ready_queues_) std::erase_if(queue, std::mem_fn(&SlotRef::expired));
  std::erase_if(ready_queues_, [](const auto& item) { return item.second.empty(); });
}

void StreamTable::on_entry(GroupId group, const proto::LogEntry& entry) {
  const std::optional<Epoch> interval_epoch = find_interval(group);
  if (!interval_epoch) return;
  for (const OutboxWrite& write : list_outbox_writes(entry)) {
    const std::shared_ptr<Slot>& slot = get_slot({write.key.subscription, group}, *interval_epoch);
    slot->stream.on_write(write);
    mark_dirty(slot);
  }
}

void StreamTable::on_tick() {
  if (slots_.empty() && context_.store.get_outbox_bytes().empty()) return;
  const TimePoint now = context_.runtime.get_time();
  if (now >= survey_time_) {
    erase_outdated_slots();
    find_stored_rows();
    update_exempt_bytes();
    survey_time_ = now + std::max(kSurveyInterval, std::ssize(slots_) * kSurveyIntervalPerStream);
  }
  tick_busy_slots();
  log_due_trims();
}

// A stream in a ready queue needs no tick until it leaves that queue.
void StreamTable::tick_busy_slots() {
  auto key = busy_slots_.upper_bound(last_ticked_key_);
  for (size_t count = std::min(busy_slots_.size(), kMaxTickedStreamCount); count > 0; --count) {
    if (key == busy_slots_.end()) key = busy_slots_.begin();
    last_ticked_key_ = *key;
    const auto found = slots_.find(*key);
    if (found != slots_.end()) found->second->activity_time = context_.runtime.get_time();
    if (found == slots_.end() || found->second->stream.is_empty() ||
        found->second->is_in_ready_queue) {
      key = busy_slots_.erase(key);
    } else {
      mark_dirty(found->second);
      ++key;
    }
  }
}

void StreamTable::find_stored_rows() {
  for (const auto& [id, group] : groups_.get_groups()) {
    const std::optional<Epoch> interval_epoch = find_interval(id);
    if (!interval_epoch) continue;
    for (const auto& [subscription, totals] : context_.store.get_outbox_totals(id)) {
      // S21: a scan may have omitted rows.
      if (const Slot* slot = find_slot(subscription, id);
          slot != nullptr && !busy_slots_.contains({subscription, id}) && slot->stream.is_empty() &&
          context_.runtime.get_time() - slot->activity_time > kMaxDisagreementTime) {
        slots_.erase({subscription, id});
      }
      get_slot({subscription, id}, *interval_epoch);
    }
  }
}

void StreamTable::mark_dirty(const std::shared_ptr<Slot>& slot) {
  if (std::exchange(slot->is_dirty, true)) return;
  if (dirty_slots_.empty()) context_.runtime.defer([this] { update_dirty_slots(); });
  dirty_slots_.push_back(slot);
}

void StreamTable::update_dirty_slots() {
  for (const SlotRef& reference : std::exchange(dirty_slots_, {})) {
    if (const std::shared_ptr<Slot> slot = reference.lock()) update_slot(slot);
  }
  start_scans();
}

void StreamTable::update_slot(const std::shared_ptr<Slot>& slot) {
  PICKET_COVER("feed_stream_updated");
  slot->is_dirty = false;
  if (find_interval(slot->group) != slot->interval_epoch) return;
  OutboxStream& stream = slot->stream;
  busy_slots_.emplace(slot->subscription, slot->group);
  if (const std::vector<OutboxStream::Trim> trims = stream.take_trims(); !trims.empty()) {
    FeedWriter& writer =
        groups_.find_without_waking(slot->group)->get_primary()->find_writes()->get_feed();
    for (const OutboxStream::Trim& trim : trims) writer.queue_trim(trim.key, trim.version);
    TimePoint& trim_time = trim_times_.try_emplace(slot->group, TimePoint::max()).first->second;
    // Delivered rows count towards the bound.
    if (get_stored_bytes(slot->subscription) >= context_.settings.feed_max_bytes / 4 ||
        stream.get_kind() == OutboxStream::Kind::kRemoved) {
      trim_time = TimePoint::min();
    }
    if (writer.get_trim_count() >= kUrgentTrimCount) {
      groups_.find_active_primary(slot->group)->find_writes()->log_trims();
    }
  }
  if (stream.awaits_inherited_leases() &&
      groups_.find_active_primary(slot->group)->start_inherited_leases()) {
    stream.allow_inherited_leases();
  }
  if (stream.needs_scan() && !std::exchange(slot->is_in_scan_queue, true)) {
    scan_queue_.push_back(slot);
  }
  if (stream.has_ready_row(offers_gap(slot->subscription))) {
    if (!std::exchange(slot->is_in_ready_queue, true)) {
      ready_queues_[slot->subscription].push_back(slot);
    }
    on_ready_();
  }
}

void StreamTable::log_due_trims() {
  const TimePoint now = context_.runtime.get_time();
  std::erase_if(trim_times_, [&](const auto& item) {
    if (!find_interval(item.first)) return true;
    WriteHandler& writes = *groups_.find_without_waking(item.first)->get_primary()->find_writes();
    const FeedWriter& writer = writes.get_feed();
    if (writer.get_trim_count() != 0 &&
        now >= std::min(item.second,
                        writer.get_first_trim_time() + context_.settings.feed_trim_delay)) {
      std::ignore = groups_.find_group(item.first);  // The entry needs the group's ticks.
      writes.log_trims();
    }
    return writer.get_trim_count() == 0;
  });
}

void StreamTable::start_scans() {
  for (; running_scan_count_ < kMaxRunningScanCount && !scan_queue_.empty();
       scan_queue_.pop_front()) {
    const std::shared_ptr<Slot> slot = scan_queue_.front().lock();
    if (!slot) continue;
    slot->is_in_scan_queue = false;
    if (!slot->stream.needs_scan()) continue;
    ScanRequest request = slot->stream.start_scan();
    request.groups = {slot->group};
    ++running_scan_count_;
    ++scan_count_;
    context_.store.scan(std::move(request),
                        [this, reference = SlotRef(slot)](const Result<RecordPage>& page) {
                          --running_scan_count_;
                          if (const std::shared_ptr<Slot> target = reference.lock()) {
                            target->stream.on_page(page);
                            mark_dirty(target);
                          } else {
                            start_scans();
                          }
                        });
  }
}

Primary* StreamTable::find_connected_primary(const Slot& slot) {
  if (find_interval(slot.group) != slot.interval_epoch) return nullptr;
  Primary* primary = groups_.find_without_waking(slot.group)->get_primary();
  ReadGate& reads = primary->get_reads();
  const TimePoint now = context_.runtime.get_time();
  if (reads.is_confirmed(now - kMaxEchoAge)) return primary;
  if (!reads.has_waiters()) {
    std::ignore = groups_.find_group(slot.group);
    reads.wait_for_quorum(context_.echoes.make_stamp(now), [](bool) {});
  }
  return nullptr;
}

// A stream that is dropped here returns with its next tick.
std::shared_ptr<StreamTable::Slot> StreamTable::find_ready_stream(SubscriptionId subscription) {
  const auto found = ready_queues_.find(subscription);
  if (found == ready_queues_.end()) return nullptr;
  std::deque<SlotRef>& queue = found->second;
  while (!queue.empty()) {
    std::shared_ptr<Slot> slot = queue.front().lock();
    queue.pop_front();
    if (!slot) continue;
    if (slot->stream.has_ready_row(offers_gap(subscription)) &&
        find_connected_primary(*slot) != nullptr) {
      queue.push_back(slot);
      return slot;
    }
    slot->is_in_ready_queue = false;
    busy_slots_.emplace(slot->subscription, slot->group);
  }
  ready_queues_.erase(found);
  return nullptr;
}

OutboxStream::Lease StreamTable::lease_row(Slot& slot, proto::FeedLease& output) {
  return slot.stream.lease_row(offers_gap(slot.subscription), output);
}

void StreamTable::finish_lease(const std::shared_ptr<Slot>& slot, const OutboxStream::Lease& lease,
                               proto::FeedOutcome outcome, Duration retry_delay) {
  slot->stream.finish_lease(lease, outcome, retry_delay);
  mark_dirty(slot);
}

bool StreamTable::is_backlog_deep(SubscriptionId subscription, GroupId group) const {
  const Slot* slot = find_slot(subscription, group);
  return (slot != nullptr && slot->stream.is_deep()) ||
         get_bounded_bytes(subscription) >= context_.settings.feed_max_bytes / 2;
}

void StreamTable::add_group_backlog(SlotKey key, const OutboxTotals& totals,
                                    proto::FeedBacklog& backlog) const {
  if (const Slot* slot = find_slot(key.subscription, key.group)) {
    slot->stream.add_backlog(totals, backlog);
  } else if (totals.row_count != 0) {
    backlog.set_pending_count(backlog.pending_count() + totals.row_count);
    if (totals.gap_count != 0) backlog.set_has_gap(true);
    backlog.set_is_lag_unknown(true);
  }
}

void StreamTable::fill_backlog(SubscriptionId subscription, std::span<const GroupId> groups,
                               proto::FeedBacklog& backlog) const {
  for (const GroupId group : groups) {
    add_group_backlog({subscription, group}, context_.store.get_outbox_totals(group)[subscription],
                      backlog);
  }
}

void StreamTable::mark_delivered_events(std::vector<proto::ObjectRecord>& records) const {
  proto::FeedEvent flag;
  flag.set_is_recheck(true);
  for (proto::ObjectRecord& record : records) {
    if (!is_outbox_key(record.key())) continue;
    const OutboxKey key = parse_outbox_key(record.key());
    const Slot* slot = find_slot(key.subscription, context_.map.find_group(key.placement_hash));
    if (slot != nullptr && !key.is_gap() && slot->stream.is_delivered(key.version)) {
      flag.AppendToString(record.mutable_attributes());
    }
  }
}

std::map<SubscriptionId, proto::FeedBacklog> StreamTable::list_backlogs() const {
  std::map<SubscriptionId, proto::FeedBacklog> backlogs;
  if (context_.store.get_outbox_bytes().empty()) return backlogs;
  for (const auto& [subscription, size_bytes] : context_.store.get_outbox_bytes()) {
    if (!subscriptions_.contains(subscription)) continue;
    proto::FeedBacklog& backlog = backlogs[subscription];
    backlog.set_subscription(to_number(subscription));
    backlog.set_stored_bytes(size_bytes);
    backlog.set_is_full(get_bounded_bytes(subscription) >= context_.settings.feed_max_bytes);
  }
  for (const auto& [id, group] : groups_.get_groups()) {
    if (group->get_primary() == nullptr) continue;
    for (const auto& [subscription, totals] : context_.store.get_outbox_totals(id)) {
      const auto found = backlogs.find(subscription);
      if (found != backlogs.end()) {
        add_group_backlog({subscription, id}, totals, found->second);
      }
    }
  }
  return backlogs;
}

}  // namespace picket
