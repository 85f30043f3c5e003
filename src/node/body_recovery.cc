#include "node/body_recovery.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/disk.h"

namespace picket {
namespace {

constexpr uint64_t kBatchBytes = uint64_t{256} << 10;
// A receiver appends a batch in one write, where its source needs a read for each body.
constexpr uint64_t kReceiverCostDivisor = 2;
constexpr size_t kMaxUrgentFetchCount = 32;
constexpr Duration kTickInterval = std::chrono::milliseconds(100);
constexpr Duration kOverdueTime = std::chrono::milliseconds(200);
constexpr Duration kPollInterval = std::chrono::seconds(1);
// Enough for 8 bodies of 4 MiB at 2.3 Mbit/s.
constexpr Duration kMaxReplyTimeout = std::chrono::minutes(2);
constexpr size_t kMaxExpiredRequestCount = 64;
// Keeps a few large bodies from raising the estimated size of all others.
constexpr uint64_t kMinSampledBodyCount = 32;
constexpr Duration kRetryDelay = std::chrono::seconds(1);
constexpr Duration kNoSpaceLifetime = 10 * kRetryDelay;
// After a pass that repeated reads in vain, the next waits this long, or this many times as long
// as that pass took.
constexpr Duration kMinRereadDelay = std::chrono::seconds(10);
constexpr int kRereadDelayFactor = 10;

uint64_t sum_costs(const std::vector<proto::ObjectRecord>& records) {
  uint64_t cost = 0;
  for (const proto::ObjectRecord& record : records) cost += get_body_cost(record);
  return cost;
}

// Whether a replica that counts no missing body has yet to learn of them. A learner can be promoted
// once it stores the log, before it has applied it.
bool is_awaiting_index(const Group& group, Member self) {
  const Replica& replica = group.get_replica();
  const GroupRecord& record = replica.get_record();
  if (contains_member(record.members, self)) return replica.get_log().get_applied_sequence() == 0;
  const bool is_applying = replica.is_installing() || !replica.is_complete(1);
  if (contains_member(record.next_members, self)) return is_applying;
  return contains_member(record.learners, self) &&
         (is_applying || group.get_backup() == nullptr || !group.get_backup()->is_caught_up());
}

}  // namespace

std::vector<NodeId> BodyRecovery::list_sources(GroupId group) const {
  std::vector<NodeId> sources;
  for (const Member member : list_holders(context_.map.get_group(group))) {
    if (member.node != context_.self.node && context_.map.get_node(member.node).up &&
        std::ranges::find(sources, member.node) == sources.end()) {
      sources.push_back(member.node);
    }
  }
  return sources;
}

bool BodyRecovery::needs_bodies(GroupId group) const {
  const Group* found = groups_.find_without_waking(group);
  return found != nullptr && (found->get_primary() != nullptr || found->get_backup() != nullptr) &&
         !found->get_replica().is_installing() && context_.store.get_missing_body_count(group) != 0;
}

size_t BodyRecovery::count_fetches(bool is_urgent) const {
  return std::ranges::count(fetches_, is_urgent,
                            [](const auto& fetch) { return fetch->is_urgent; });
}

size_t BodyRecovery::count_requests(NodeId source) const {
  return std::ranges::count_if(fetches_, [source](const auto& fetch) {
    return fetch->request_id != 0 && fetch->source == source;
  });
}

bool BodyRecovery::is_overdue(NodeId source) const {
  return std::ranges::any_of(fetches_, [source](const auto& fetch) {
    return fetch->request_id != 0 && fetch->source == source && fetch->is_overdue;
  });
}

void BodyRecovery::schedule_tick() {
  if (std::exchange(is_tick_scheduled_, true)) return;
  context_.runtime.start_timer(kTickInterval, [this] { on_tick(); });
}

// Ticks continue only while something may be missing.
void BodyRecovery::on_tick() {
  is_tick_scheduled_ = false;
  const TimePoint now = context_.runtime.get_time();
  for (auto* times : {&retry_times_, &reread_times_}) {
    std::erase_if(*times, [now](const auto& item) { return item.second <= now; });
  }
  check_requests();
  count_missing_bodies();
  if (missing_count_ != 0) start_passes();
  if (missing_count_ != 0 || !fetches_.empty()) schedule_tick();
}

void BodyRecovery::check_requests() {
  const TimePoint now = context_.runtime.get_time();
  std::vector<Fetch*> abandoned;
  for (const auto& fetch : fetches_) {
    if (fetch->is_assembling && now - fetch->progress_time >= kOverdueTime) fetch->slot = {};
    if (fetch->request_id == 0) continue;
    if (!fetch->is_urgent && now - fetch->progress_time >= kOverdueTime &&
        !PICKET_WEAKENED("slow_source_keeps_window")) {
      fetch->is_overdue = true;
      fetch->slot = {};
    }
    if (now - fetch->progress_time > (fetch->is_urgent ? kBodyRequestTimeout : reply_timeout_)) {
      PICKET_COVER("body_request_timed_out");
      expired_requests_[fetch->request_id] = fetch->progress_time;
      if (expired_requests_.size() > kMaxExpiredRequestCount) {
        expired_requests_.erase(expired_requests_.begin());
      }
      abandoned.push_back(fetch.get());
    } else if (!context_.map.get_node(fetch->source).up || !is_needed(*fetch)) {
      abandoned.push_back(fetch.get());
    } else if (!fetch->is_urgent && now - fetch->poll_time >= kPollInterval) {
      fetch->poll_time = now;
      add_request(*fetch);
    }
  }
  for (Fetch* fetch : abandoned) {
    add_request(*fetch).set_is_cancelled(true);
    fetch->request_id = 0;
    fetch->has_silent_source = true;
    is_needed(*fetch) ? continue_fetch(*fetch) : finish_fetch(*fetch);
  }
}

void BodyRecovery::count_missing_bodies() {
  missing_count_ = 0;
  for (const auto& [id, group] : groups_.get_groups()) {
    if (group->get_replica().is_installing()) schedule_tick();
    if (needs_bodies(id)) missing_count_ += context_.store.get_missing_body_count(id);
  }
  if (missing_count_ == 0) {
    stalled_groups_.clear();
    lost_bodies_.clear();
    listed_count_ = listed_cost_ = 0;
    reply_timeout_ = kBodyRequestTimeout;
  }
  const uint64_t mean_cost = listed_cost_ / std::max(listed_count_, kMinSampledBodyCount);
  // In a symmetric repair, a node serves as many bytes as it fetches.
  budget_.set_repair_cost(static_cast<double>(missing_count_) * static_cast<double>(mean_cost) *
                          (1 + (1.0 / kReceiverCostDivisor)));
}

// Unlike missing_count_, the report includes the groups that are between two intervals.
void BodyRecovery::fill_report(proto::NodeReport& report) const {
  report.set_recovered_body_count(recovered_count_);
  report.set_recovered_bytes(recovered_bytes_);
  report.set_lacks_space_for_bodies(context_.runtime.get_time() <
                                    no_space_time_ + kNoSpaceLifetime);
  // An idle group has its index, and any change of its missing bodies schedules a tick.
  const std::vector<GroupId> ids =
      is_tick_scheduled_ ? groups_.list_held_groups() : groups_.list_awake_groups();
  for (const GroupId id : ids) {
    const Group* group = groups_.find_without_waking(id);
    if (group == nullptr) continue;
    const GroupRecord& record = context_.map.get_group(id);
    const Replica& replica = group->get_replica();
    const uint64_t missing_count =
        replica.is_installing() ? 0 : context_.store.get_missing_body_count(id);
    if (missing_count != 0 && contains_member(list_replicas(record), context_.self)) {
      report.set_missing_body_count(report.missing_body_count() + missing_count);
    } else if (is_awaiting_index(*group, context_.self)) {
      report.add_uncounted_groups(to_number(id));
    }
  }
}

void BodyRecovery::fill_groups(proto::NodeReport& report) const {
  if (lost_bodies_.empty()) return;
  for (proto::GroupReport& group_report : *report.mutable_groups()) {
    const GroupId id{group_report.group()};
    const auto lost = lost_bodies_.find(id);
    if (lost == lost_bodies_.end() || !needs_bodies(id) ||
        !context_.store.is_missing_body_count_exact(id) ||
        !lost->second.is_exact(context_.map, context_.store.get_missing_body_count(id))) {
      continue;
    }
    for (const Member former : context_.map.get_group(id).former_members) {
      if (context_.map.get_node(former.node).up)
        group_report.add_exhausted_nodes(to_number(former.node));
    }
  }
}

Result<Buffer> BodyRecovery::encode_lost_bodies(GroupId group) const {
  const Group* found = groups_.find_without_waking(group);
  if (found == nullptr || found->get_primary() == nullptr ||
      !context_.store.is_missing_body_count_exact(group)) {
    return Status(StatusCode::kUnavailable, "its primary has not counted its missing bodies");
  }
  const uint64_t missing_count = context_.store.get_missing_body_count(group);
  if (missing_count == 0) return Buffer();
  const auto lost = lost_bodies_.find(group);
  if (lost != lost_bodies_.end()) return lost->second.encode_list(context_.map, missing_count);
  return Status(StatusCode::kUnavailable, "not every replica has answered for its missing bodies");
}

void BodyRecovery::adjust_reply_timeout(TimePoint progress_time) {
  const Duration transfer_time = context_.runtime.get_time() - progress_time;
  reply_timeout_ = std::clamp(std::max(3 * transfer_time, reply_timeout_ * 9 / 10),
                              kBodyRequestTimeout, kMaxReplyTimeout);
}

size_t BodyRecovery::get_rank(GroupId id) const {
  if (!needs_bodies(id)) return 0;
  const Group& group = *groups_.find_without_waking(id);
  const size_t up_count =
      std::ranges::count_if(context_.map.get_group(id).members, [this](Member member) {
        return member != context_.self && is_member_up(context_.map, member);
      });
  const size_t complete_count = group.get_backup() != nullptr
                                    ? group.get_backup()->count_complete_replicas()
                                    : group.get_primary()->count_complete_replicas();
  const size_t copy_count = std::min(up_count, complete_count);
  return copy_count == 0 && stalled_groups_.contains(id) ? kReplicaCount : copy_count;
}

// The pass over a large group takes many minutes. It ends after its current batch, and later
// starts again with the bodies that are still missing.
void BodyRecovery::preempt_pass(size_t rank) {
  for (const auto& fetch : fetches_) {
    if (fetch->is_urgent || get_rank(fetch->group) <= rank) continue;
    fetch->is_preempted = true;
    return;
  }
}

void BodyRecovery::start_passes() {
  if (context_.map.recovery_paused) return;
  std::vector<std::pair<size_t, GroupId>> candidates;
  for (const auto& [id, group] : groups_.get_groups()) {
    const auto is_its_pass = [group_id = id](const auto& fetch) {
      return fetch->group == group_id && !fetch->is_urgent;
    };
    // Without a source, only the primary needs a pass: it lists the lost bodies.
    if (!needs_bodies(id) || retry_times_.contains(id) ||
        (list_sources(id).empty() && context_.map.sets.empty() &&
         group->get_primary() == nullptr) ||
        std::ranges::any_of(fetches_, is_its_pass)) {
      continue;
    }
    candidates.emplace_back(get_rank(id), id);
  }
  std::ranges::sort(candidates);
  for (const auto& [rank, id] : candidates) {
    if (count_fetches(false) >= settings_.slots) return preempt_pass(rank);
    Fetch& fetch = add_fetch(id, false);
    fetch.cursor = "";
    fetch.lost_bodies.emplace(context_.map, id);
    list_batch(fetch);
  }
}

BodyRecovery::Fetch& BodyRecovery::add_fetch(GroupId group, bool is_urgent) {
  schedule_tick();
  Fetch& fetch = *fetches_.emplace_back(std::make_unique<Fetch>());
  fetch.group = group;
  fetch.is_urgent = is_urgent;
  fetch.source_index = context_.runtime.get_random() % 2;
  return fetch;
}

void BodyRecovery::fetch_urgently(GroupId group, const proto::ObjectRecord& record) {
  const auto is_same_body = [&](const auto& fetch) {
    return fetch->is_urgent && !fetch->on_copy && !fetch->records.empty() &&
           fetch->records[0].key() == record.key();
  };
  if (count_fetches(true) >= kMaxUrgentFetchCount || std::ranges::any_of(fetches_, is_same_body)) {
    return;
  }
  Fetch& fetch = add_fetch(group, true);
  fetch.records.push_back(record);
  send_request(fetch);
}

void BodyRecovery::fetch_copy(GroupId group, const proto::ObjectRecord& record,
                              std::function<void(Result<Buffer>)> done) {
  if (!context_.map.is_live(group))
    return done(Status(StatusCode::kUnavailable, "the group has split"));
  Fetch& fetch = add_fetch(group, true);
  fetch.records.push_back(record);
  fetch.records.back().clear_coding();
  fetch.on_copy = std::move(done);
  send_request(fetch);
}

void BodyRecovery::list_batch(Fetch& fetch) {
  fetch.slot = {};
  if (!fetch.cursor || fetch.is_preempted || context_.map.recovery_paused ||
      !needs_bodies(fetch.group)) {
    // Deletes could make the length of a partial list match the number of missing bodies.
    if (fetch.cursor) fetch.lost_bodies.reset();
    finish_fetch(fetch);
    return;
  }
  context_.store.list_missing_bodies(
      fetch.group, *fetch.cursor, kMaxBodyRequestRecords,
      fetch.lifetime.guard_callback([this, &fetch](Result<RecordPage> page) {
        on_batch_listed(fetch, page.ok() ? *std::move(page) : RecordPage());
      }));
}

void BodyRecovery::on_batch_listed(Fetch& fetch, RecordPage page) {
  uint64_t cost = 0;
  size_t count = 0;
  while (count < page.records.size() && cost < kBatchBytes) {
    cost += get_body_cost(page.records[count++]);
  }
  if (count == 0) return finish_fetch(fetch);
  const bool has_space = cost <= context_.store.get_available_bytes();
  if (!has_space) {
    no_space_time_ = context_.runtime.get_time();
    if (reread_times_.contains(fetch.group)) return finish_fetch(fetch);
    fetch.reread_start_time = fetch.reread_start_time.value_or(no_space_time_);
  }
  fetch.cursor.reset();
  if (page.truncated || count < page.records.size()) fetch.cursor = page.records[count - 1].key();
  page.records.resize(count);
  fetch.records.clear();
  fetch.attempt_count = 0;
  fetch.released_segment = 0;
  if (!has_space) return reread_bodies(fetch, std::move(page.records));
  listed_count_ += count;
  listed_cost_ += cost;
  fetch.records = std::move(page.records);
  fetch.unpaid_cost = cost / kReceiverCostDivisor;
  context_.store.has_body_directory() ? skip_readable_bodies(fetch) : start_attempt(fetch);
}

// S30: after its disk has returned, a node has most of its missing bodies.
void BodyRecovery::skip_readable_bodies(Fetch& fetch) {
  fetch.restore_count = 1;
  const std::function<void()> finish_read = fetch.lifetime.guard_callback([this, &fetch] {
    if (--fetch.restore_count != 0) return;
    std::erase_if(fetch.records, [](const auto& record) { return record.key().empty(); });
    if (!fetch.records.empty()) return start_attempt(fetch);
    budget_.acquire(std::exchange(fetch.unpaid_cost, 0),
                    fetch.lifetime.guard_callback([this, &fetch] { list_batch(fetch); }));
  });
  for (proto::ObjectRecord& record : fetch.records) {
    ++fetch.restore_count;
    const auto on_read = [this, &fetch, &record, finish_read](const Result<ReadResult>& result) {
      if (result.ok() && result->body && result->record &&
          get_version(*result->record) == get_version(record)) {
        PICKET_COVER("missing_body_found_on_disk");
        fetch.has_restored = true;
        budget_.record_repair();
        record.clear_key();
      }
      finish_read();
    };
    context_.store.read_once(fetch.group, std::string(record.key()),
                             fetch.lifetime.guard_callback(on_read));
  }
  finish_read();
}

// A body that can be read is no longer missing.
void BodyRecovery::reread_bodies(Fetch& fetch, std::vector<proto::ObjectRecord> records) {
  if (records.empty()) {
    budget_.acquire(std::exchange(fetch.unpaid_cost, 0),
                    fetch.lifetime.guard_callback([this, &fetch] {
                      fetch.records.empty() ? list_batch(fetch) : start_attempt(fetch);
                    }));
    return;
  }
  const std::string key = records.back().key();
  auto on_read = [this, &fetch, records = std::move(records)](Result<ReadResult> result) mutable {
    const uint64_t segment = result.ok() ? result->unreadable_segment : 0;
    const bool has_read = segment != 0 || (result.ok() && result->body);
    fetch.unpaid_cost += has_read ? get_body_cost(records.back()) : kDiskBlockBytes;
    if ((fetch.records.empty() || segment == fetch.released_segment) &&
        context_.store.can_release_segment(segment)) {
      fetch.released_segment = segment;
      fetch.records.push_back(records.back());
    }
    records.pop_back();
    context_.runtime.defer(
        fetch.lifetime.guard_callback([this, &fetch, rest = std::move(records)]() mutable {
          reread_bodies(fetch, std::move(rest));
        }));
  };
  context_.store.read_once(fetch.group, key, fetch.lifetime.guard_callback(std::move(on_read)));
}

void BodyRecovery::start_attempt(Fetch& fetch) {
  if (fetch.is_urgent) return send_request(fetch);
  fetch.slot = {};
  budget_.get_fetch_window().acquire(
      sum_costs(fetch.records),
      fetch.lifetime.guard_callback([this, &fetch](ByteWindow::Slot slot) {
        fetch.slot = std::move(slot);
        budget_.acquire(std::exchange(fetch.unpaid_cost, 0),
                        fetch.lifetime.guard_callback([this, &fetch] { send_request(fetch); }));
      }));
}

// Without records, the message is a poll.
proto::BodyRequest& BodyRecovery::add_request(const Fetch& fetch) {
  proto::BodyRequest& request =
      *context_.peers.add_message(fetch.source, Delivery::kData, fetch.group, {})
           .mutable_body_request();
  request.set_request_id(fetch.request_id);
  request.set_is_urgent(fetch.is_urgent);
  request.set_background_rate(static_cast<uint64_t>(budget_.get_rate()));
  request.set_deadline_rate(static_cast<uint64_t>(budget_.get_deadline_rate()));
  return request;
}

void BodyRecovery::send_request(Fetch& fetch) {
  const std::vector<NodeId> sources = list_sources(fetch.group);
  if (fetch.attempt_count >= sources.size()) {
    fetch.has_missed_bodies = true;
    for (const proto::ObjectRecord& record : fetch.records) {
      if (fetch.lost_bodies) fetch.lost_bodies->add_record(record);
    }
    // A read assembles the body by itself.
    const auto is_skipped = [&](const proto::ObjectRecord& record) {
      return fetch.is_urgent || !record.has_coding();
    };
    if (std::erase_if(fetch.records, is_skipped) != 0) PICKET_COVER("body_unavailable");
    return assemble_next_body(fetch);
  }
  // Otherwise every slot would end up waiting for the slowest source.
  const auto get_load = [&](size_t index) {
    return std::pair(is_overdue(sources[index]), count_requests(sources[index]));
  };
  if (!fetch.has_missed_bodies && sources.size() >= 2 &&
      get_load(1 - fetch.source_index) < get_load(fetch.source_index)) {
    fetch.source_index = 1 - fetch.source_index;
  }
  fetch.source = sources[fetch.source_index % sources.size()];
  ++fetch.attempt_count;
  fetch.is_overdue = false;
  fetch.request_id = ++last_request_id_;
  fetch.progress_time = fetch.poll_time = context_.runtime.get_time();
  proto::BodyRequest& request = add_request(fetch);
  for (const proto::ObjectRecord& record : fetch.records) {
    proto::ObjectRecord& requested = *request.add_records();
    requested.set_key(record.key());
    requested.set_size(record.size());
    set_version(requested, get_version(record));
  }
}

void BodyRecovery::on_reply(NodeId sender, const proto::BodyReply& reply,
                            std::span<const Buffer> bodies) {
  if (const auto expired = expired_requests_.extract(reply.request_id())) {
    PICKET_COVER("body_reply_after_timeout");
    return adjust_reply_timeout(expired.mapped());
  }
  const auto found = std::ranges::find(fetches_, reply.request_id(),
                                       [](const auto& fetch) { return fetch->request_id; });
  if (reply.request_id() == 0 || found == fetches_.end() || (*found)->source != sender ||
      std::cmp_not_equal(reply.record_indexes_size(), bodies.size())) {
    return;
  }
  Fetch& fetch = **found;
  if (reply.is_queued()) {
    fetch.progress_time = context_.runtime.get_time();
    return;
  }
  if (!fetch.is_urgent) adjust_reply_timeout(fetch.progress_time);
  fetch.request_id = 0;
  fetch.has_installing_source |= reply.is_installing();
  if (fetch.is_overdue) fetch.slot = budget_.get_fetch_window().take_slot(sum_costs(fetch.records));
  if (!is_needed(fetch)) return finish_fetch(fetch);
  for (int position = 0; position < reply.record_indexes_size(); ++position) {
    const Buffer& body = bodies[position];
    if (reply.record_indexes(position) >= fetch.records.size()) continue;
    proto::ObjectRecord& record = fetch.records[reply.record_indexes(position)];
    if (record.key().empty() || body.size() != record.size() ||
        get_checksum(body) != record.checksum()) {
      continue;
    }
    if (fetch.on_copy) {
      context_.runtime.defer(std::bind_front(std::exchange(fetch.on_copy, {}), body));
      return finish_fetch(fetch);
    }
    ++fetch.restore_count;
    restore_body(fetch, record, body, fetch.lifetime.guard_callback([this, &fetch] {
      if (--fetch.restore_count == 0) continue_fetch(fetch);
    }));
    record.clear_key();
  }
  std::erase_if(fetch.records, [](const auto& record) { return record.key().empty(); });
  if (fetch.restore_count == 0) continue_fetch(fetch);
}

void BodyRecovery::assemble_next_body(Fetch& fetch) {
  fetch.is_assembling = !fetch.records.empty();
  if (!fetch.is_assembling) return list_batch(fetch);
  fetch.progress_time = context_.runtime.get_time();
  const std::function<void()> on_finished = fetch.lifetime.guard_callback([this, &fetch] {
    fetch.records.pop_back();
    assemble_next_body(fetch);
  });
  const auto on_assembled = [this, &fetch, on_finished](const Result<Buffer>& body) {
    if (!body.ok() || !needs_bodies(fetch.group)) return on_finished();
    PICKET_COVER("missing_body_decoded");
    restore_body(fetch, fetch.records.back(), *body, on_finished);
  };
  assembler_.assemble_body(fetch.records.back(), fetch.lifetime.guard_callback(on_assembled));
}

void BodyRecovery::restore_body(Fetch& fetch, const proto::ObjectRecord& record, const Buffer& body,
                                const std::function<void()>& done) {
  ++recovered_count_;
  recovered_bytes_ += body.size();
  fetch.has_restored = true;
  budget_.record_repair();
  if (fetch.released_segment == 0) {
    context_.store.restore_body(fetch.group, record, body, done);
  } else {
    context_.store.replace_unreadable_body(fetch.released_segment, fetch.group, record, body, done);
  }
}

void BodyRecovery::continue_fetch(Fetch& fetch) {
  if (fetch.records.empty()) {
    list_batch(fetch);
  } else {
    ++fetch.source_index;
    fetch.has_missed_bodies = true;
    start_attempt(fetch);
  }
}

void BodyRecovery::finish_fetch(Fetch& fetch) {
  if (fetch.on_copy) {
    const Status status(fetch.has_silent_source ? StatusCode::kUnavailable : StatusCode::kNotFound,
                        "no replica has sent the body");
    context_.runtime.defer(std::bind_front(fetch.on_copy, status));
  }
  if (!fetch.is_urgent) {
    lost_bodies_.erase(fetch.group);
    if (fetch.lost_bodies && (!(fetch.has_silent_source || fetch.has_installing_source) ||
                              PICKET_WEAKENED("silent_replica_lacks_body"))) {
      lost_bodies_.emplace(fetch.group, *std::move(fetch.lost_bodies));
    }
    if (fetch.has_restored) {
      stalled_groups_.erase(fetch.group);
      context_.runtime.defer([this] { start_passes(); });
    } else {
      if (fetch.has_missed_bodies) stalled_groups_.insert(fetch.group);
      const TimePoint now = context_.runtime.get_time();
      retry_times_[fetch.group] = now + kRetryDelay;
      if (fetch.reread_start_time) {
        reread_times_[fetch.group] =
            now + std::max(kMinRereadDelay, kRereadDelayFactor * (now - *fetch.reread_start_time));
      }
    }
  }
  std::erase_if(fetches_, [&fetch](const auto& other) { return other.get() == &fetch; });
}

}  // namespace picket
