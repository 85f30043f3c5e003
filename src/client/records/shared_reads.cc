#include "client/records/shared_reads.h"

#include <algorithm>
#include <boost/container_hash/hash.hpp>

#include "base/storage_key.h"
#include "base/test_hooks.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

// The pause is this multiple of the queueing delay above kTolerableDelay.
constexpr int kPauseFactor = 4;
constexpr Duration kTolerableDelay = 2ms;
constexpr Duration kMaxPause = 20ms;

uint64_t make_queue_id(const ReadSpec& spec, uint64_t key_hash) {
  boost::hash_combine(key_hash, get_requested_bytes(spec));
  return key_hash;
}

}  // namespace

Backlog::Entry make_backlog_entry(Dispatcher& dispatcher, std::string_view key) {
  const ClusterMap& map = dispatcher.get_map();
  if (map.groups.empty()) return {};
  const GroupId group = map.find_group(get_placement_hash(key));
  return {dispatcher.get_backlog(), map.get_group(group).primary, group};
}

void SharedReads::read(ReadSpec spec, uint64_t key_hash, TimePoint deadline,
                       Callback<Record> done) {
  if (!dispatcher_.get_settings().share_validations || PICKET_WEAKENED("no_shared_reads")) {
    return send_read_(std::move(spec), deadline, std::move(done));
  }
  const uint64_t id = make_queue_id(spec, key_hash);
  const auto [item, is_first] = queues_.try_emplace(id);
  if (is_first) {
    item->second.deadline = deadline;
    return send_read_(std::move(spec), deadline,
                      [this, id, done = std::move(done)](Result<Record> result) {
                        send_batch(id);
                        done(std::move(result));
                      });
  }
  if (!item->second.queue) item->second.queue = std::make_unique<Queue>(spec);
  Queue& queue = *item->second.queue;
  // A waiter has no timer, so it must not wait for a read that can outlast its deadline.
  if (deadline < item->second.deadline || queue.spec.key != spec.key ||
      get_requested_bytes(queue.spec) != get_requested_bytes(spec)) {
    return send_read_(std::move(spec), deadline, std::move(done));
  }
  Backlog::Entry backlog_entry = make_backlog_entry(dispatcher_, spec.key);
  if (Status status = dispatcher_.admit_request(backlog_entry); !status.ok()) {
    return dispatcher_.defer_result(std::move(done), std::move(status));
  }
  PICKET_COVER("client_read_waits_for_earlier_one");
  const bool joins_sent = PICKET_WEAKENED("share_earlier_validation") && !queue.sent_batch.empty();
  (joins_sent ? queue.sent_batch : queue.next_batch)
      .push_back({deadline, std::move(done), std::move(backlog_entry)});
}

void SharedReads::divert_waiters(const ReadSpec& spec, uint64_t key_hash, const Reader& read) {
  const auto found = queues_.find(make_queue_id(spec, key_hash));
  if (found == queues_.end() || !found->second.queue) return;
  Queue& queue = *found->second.queue;
  if (queue.spec.key != spec.key) return;
  for (Waiter& waiter : std::exchange(queue.next_batch, {})) {
    dispatcher_.release_request();
    waiter.backlog_entry = {};
    read(queue.spec, waiter.deadline, std::move(waiter.done));
  }
}

void SharedReads::send_batch(uint64_t id) {
  const auto found = queues_.find(id);
  if (!found->second.queue || found->second.queue->next_batch.empty()) {
    queues_.erase(found);
    return;
  }
  Queue& queue = *found->second.queue;
  queue.sent_batch = std::exchange(queue.next_batch, {});
  queue.send_time = dispatcher_.get_time();
  queue.spec.is_popular = true;
  dispatcher_.get_counters().shared_read_count += queue.sent_batch.size() - 1;
  // The read is admitted in place of its first waiter.
  dispatcher_.release_request();
  queue.sent_batch.front().backlog_entry = {};
  found->second.deadline =
      std::ranges::min_element(queue.sent_batch, {}, &Waiter::deadline)->deadline;
  send_read_(queue.spec, found->second.deadline,
             [this, id](const Result<Record>& result) { on_batch_result(id, result); });
}

void SharedReads::on_batch_result(uint64_t id, const Result<Record>& result) {
  Queue& queue = *queues_.find(id)->second.queue;
  Batch batch = std::exchange(queue.sent_batch, {});
  for (size_t index = 1; index < batch.size(); ++index) dispatcher_.release_request();
  const TimePoint now = dispatcher_.get_time();
  const auto is_expired = [now](const Waiter& waiter) { return waiter.deadline <= now; };
  // A timeout ends only the waiters whose own deadline has passed.
  if (!result.ok() && std::ranges::any_of(batch, is_expired)) {
    for (Waiter& waiter : std::exchange(batch, {})) {
      const bool is_repeated = !is_expired(waiter) && dispatcher_.admit_request().ok();
      (is_repeated ? queue.next_batch : batch).push_back(std::move(waiter));
    }
  }
  // One late read has met a stall or a write, and two have met a queue.
  const Duration latency = now - queue.send_time;
  Duration delay = std::min(latency, std::exchange(queue.previous_latency, latency)) -
                   dispatcher_.get_limiter().get_base_latency();
  // Unless the key is written all the time. The primary's other replies then overtake its reads.
  if (result.ok() && delay > kTolerableDelay && !PICKET_WEAKENED("pace_written_key")) {
    const ClusterMap& map = dispatcher_.get_map();
    const GroupId group = map.find_group(get_placement_hash(queue.spec.key));
    delay =
        std::min(delay, dispatcher_.get_limiter().get_recent_delay(map.get_group(group).primary));
  }
  if (batch.size() > 1 && result.ok() && delay > kTolerableDelay) {
    PICKET_COVER("client_paces_popular_key");
    dispatcher_.get_runtime().start_timer(
        std::min(kPauseFactor * (delay - kTolerableDelay), kMaxPause),
        [this, id] { send_batch(id); });
  } else {
    send_batch(id);
  }
  for (const Waiter& waiter : batch) waiter.done(result);
}

}  // namespace picket
