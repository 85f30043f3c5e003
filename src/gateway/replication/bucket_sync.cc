#include "gateway/replication/bucket_sync.h"

#include "base/checksum.h"
#include "base/log.h"
#include "base/test_hooks.h"
#include "base/utf8.h"
#include "client/feed/pending_page_wait.h"
#include "config/status_error.h"
#include "gateway/operations/replica_requests.h"
#include "gateway/replication/key_probe.h"
#include "gateway/replication/source_object.h"
#include "monitor_client/destination_rules.h"
#include "proto/admin.pb.h"

namespace picket::gateway {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr Duration kPollInterval = seconds(1);
constexpr Duration kCheckpointInterval = seconds(2);
constexpr Duration kTakeoverDelay = seconds(15);
constexpr Duration kBacklogDelay = milliseconds(100);
constexpr uint32_t kPageKeyCount = 1000;
constexpr size_t kEnqueueConcurrency = 128;

bool is_running(const proto::ReplicationState& state) {
  return state.phase() != proto::SYNC_NONE && state.phase() != proto::SYNC_FINISHED;
}

void set_cursor(proto::ReplicationState& state, const std::string& cursor) {
  state.set_cursor(cursor);
  if (cursor.empty()) state.set_phase(static_cast<proto::SyncPhase>(state.phase() + 1));
  if (state.phase() == proto::SYNC_FINISHED) state.clear_protection_epoch();
}

}  // namespace

struct BucketSync::Batch {
  proto::ReplicationState& state;
  std::vector<std::string> keys;
  size_t next_index = 0;
  uint64_t enqueued_count = 0;
};

BucketSync::BucketSync(Runtime& runtime, ClientCore& client, BucketSubscription subscription,
                       Destination& destination, RemoteBucket& remote, SyncOwner owner)
    : runtime_(runtime),
      client_(client),
      subscription_(std::move(subscription)),
      destination_(destination),
      url_(destination.record.url()),
      destination_checksum_(compute_checksum(destination.record.SerializeAsString())),
      remote_(remote),
      owner_(std::move(owner)) {}

Task<> BucketSync::fetch_state() {
  const uint64_t key_version = client_.get_map().access_key_version;
  const proto::ReplicationState state = co_await fetch_replication_state(client_, subscription_.id);
  if (state.revision() != state_.revision()) change_time_ = runtime_.get_time();
  state_ = state;
  remote_.expect_cluster(state.remote_cluster_id());
  key_version_ = has_current_destination() ? key_version : 0;
}

bool BucketSync::has_current_destination() const {
  const uint64_t difference = state_.destination_checksum() ^ destination_checksum_;
  return difference == 0 || difference == kChecksumFenceMask;
}

bool BucketSync::is_destination_checked(uint64_t key_version) const {
  // A removal only aborts uploads, and no sync can check the destination any more.
  return (state_.checked_url() == url_ || state_.is_being_removed()) &&
         (key_version_ >= key_version || PICKET_WEAKENED("replica_sent_to_old_url"));
}

Task<> BucketSync::store_state(proto::ReplicationState& state) {
  proto::AdminRequest request;
  *request.mutable_change_replication() = state;
  Completion<Result<proto::AdminResult>> change;
  client_.run_command(request, change.get_callback());
  const Result<proto::AdminResult> result = co_await change;
  // After an unknown outcome too, the state must be read again.
  if (!result.ok()) throw StatusError({StatusCode::kConditionFailed, result.status().message()});
  state.set_revision(state.revision() + 1);
  state_ = state;
  remote_.expect_cluster(state.remote_cluster_id());
  change_time_ = runtime_.get_time();
}

Task<> BucketSync::store_progress() {
  while (is_storing_progress_) co_await sleep_for(runtime_, kBacklogDelay);
  if (!progress_) co_return;
  proto::ReplicationState state = *progress_;
  is_storing_progress_ = true;
  try {
    co_await store_state(state);
    if (progress_) progress_->set_revision(state.revision());
  } catch (const StatusError& error) {
    log(LogLevel::kDebug, "the sync of bucket {:?}: {}", subscription_.bucket_name, error.what());
    progress_.reset();
  }
  is_storing_progress_ = false;
}

Task<> BucketSync::record_gap() {
  co_await fetch_state();
  if (PICKET_WEAKENED("replication_ignores_gap")) co_return;
  proto::ReplicationState state = state_;
  // The scans that follow a check cover the dropped events.
  if (state.phase() != proto::SYNC_NONE && state.phase() != proto::SYNC_CHECK) {
    state.set_phase(proto::SYNC_NONE);
    state.set_error(std::string(kGapError));
  } else if (gap_start_epoch_ == state.start_epoch()) {
    co_return;
  }
  // Only the reply to a change shows that the state would survive a single monitor's old disk.
  co_await store_state(state);
  gap_start_epoch_ = state.start_epoch();
}

bool BucketSync::can_start_sync() const {
  const bool has_other_owner = state_.owner_id() != 0 && state_.owner_id() != owner_.id;
  const bool is_available =
      runtime_.get_time() - change_time_ >= (has_other_owner ? kTakeoverDelay : owner_.start_delay);
  return is_running(state_) && is_available && !state_.needs_sync() && has_current_destination();
}

// A step of the sync may take hours. Meanwhile deliveries need a current state, and the other
// gateways must see that the owner is alive.
Task<> BucketSync::run() {
  std::optional<Task<>> sync;
  while (!is_stopped_) {
    if (sync && sync->await_ready()) sync.reset();
    if (!sync) progress_.reset();
    if (runtime_.get_time() - change_time_ >= kCheckpointInterval) co_await store_progress();
    try {
      co_await fetch_state();
      if (!sync && can_start_sync()) sync.emplace(run_sync());
    } catch (const StatusError& error) {
      log(LogLevel::kDebug, "the sync of bucket {:?}: {}", subscription_.bucket_name, error.what());
    }
    co_await sleep_for(runtime_, kPollInterval);
  }
  if (!sync) co_return;
  Task<>& last_sync = *sync;
  co_await last_sync;
}

void BucketSync::require_ownership() const {
  if (is_stopped_ || !progress_) {
    throw_error(StatusCode::kUnavailable, "the gateway has stopped the sync");
  }
}

Task<> BucketSync::run_sync() {
  progress_ = state_;
  progress_->set_owner_id(owner_.id);
  co_await store_progress();
  while (progress_ && progress_->owner_id() != 0 && is_running(*progress_) && !is_stopped_) {
    co_await run_step();
  }
}

Task<> BucketSync::run_step() {
  proto::ReplicationState state = progress_.value();
  const proto::SyncPhase phase = state.phase();
  try {
    co_await advance_sync(state);
    state.clear_error();
  } catch (const std::runtime_error& error) {
    state.set_error(make_valid_utf8(error.what()));
    if (phase == proto::SYNC_CHECK) state.set_phase(proto::SYNC_NONE);
    // Another gateway may do better.
    state.clear_owner_id();
  }
  if (!progress_) co_return;
  state.set_revision(progress_->revision());
  progress_ = state;
  if (state.phase() != phase || state.owner_id() == 0) co_await store_progress();
}

Task<> BucketSync::advance_sync(proto::ReplicationState& state) {
  if (state.phase() == proto::SYNC_CHECK) return check_destination(state);
  if (state.phase() == proto::SYNC_DESTINATION) return scan_destination(state);
  return state.phase() == proto::SYNC_SOURCE ? scan_source(state) : scan_outbox(state);
}

Task<ListPage> BucketSync::list_source(const std::string& start_after, uint32_t limit) {
  Completion<Result<ListPage>> listing;
  client_.list(subscription_.bucket_name, {.start_after = start_after, .limit = limit},
               listing.get_callback());
  Result<ListPage> page = co_await listing;
  co_return get_or_throw(std::move(page));
}

Task<> BucketSync::require_source_objects() {
  ListPage page{.next_start_after = ""};
  while (page.objects.empty() && page.next_start_after) {
    const std::string cursor = *page.next_start_after;
    page = co_await list_source(cursor, 1);
  }
  if (!page.objects.empty() || PICKET_WEAKENED("sync_from_empty_source")) co_return;
  throw_error(StatusCode::kNotEmpty,
              "the source is empty, so every object in the destination would be deleted; if that "
              "is intended, delete them there");
}

Task<> BucketSync::check_destination(proto::ReplicationState& state) {
  // Unlike `remote_`, it accepts a server other than the one of the last check.
  RemoteBucket remote(runtime_, *destination_.http, destination_.signer,
                      subscription_.remote_bucket);
  co_await remote.check_expiry();
  const uint64_t cluster_id = remote.get_cluster_id();
  remote.expect_cluster(cluster_id);
  const bool is_new = state.checked_url() != url_ ||
                      (state.remote_cluster_id() != 0 && state.remote_cluster_id() != cluster_id);
  if (is_new) {
    co_await check_target(runtime_, client_, subscription_, remote, owner_.find_destination);
  }
  const std::string no_cursor;
  const RemotePage page = co_await remote.list_keys(no_cursor, 1);
  const bool is_empty = page.keys.empty() && page.next_token.empty();
  if (!is_empty) co_await require_source_objects();
  if (!is_empty && is_new && !state.may_overwrite() &&
      !PICKET_WEAKENED("replica_overwrites_bucket")) {
    throw_error(StatusCode::kNotEmpty,
                "the destination has objects; --overwrite replaces them with the source's, and "
                "deletes all others");
  }
  if (is_new) {
    // A listing must encode these characters.
    const std::string key =
        fmt::format("{}-{:016x} +%/a", kReplicationCheckKey, runtime_.get_random());
    co_await remote.check_upload_abort(key);
  }
  // They change with the store's release, and with its versioning.
  const KeyLimits limits = co_await probe_key_limits(runtime_, remote);
  state.set_key_limits(limits);
  state.set_checked_url(url_);
  state.set_remote_cluster_id(cluster_id);
  state.set_was_empty(is_empty);
  state.set_phase(proto::SYNC_DESTINATION);
}

Task<> BucketSync::scan_destination(proto::ReplicationState& state) {
  RemotePage page = co_await remote_.list_keys(state.cursor(), kPageKeyCount);
  Batch batch{state, std::move(page.keys)};
  co_await enqueue_keys(batch);
  set_cursor(state, page.next_token);
}

Task<> BucketSync::scan_source(proto::ReplicationState& state) {
  ListPage page = co_await list_source(state.cursor(), kPageKeyCount);
  Batch batch{state};
  for (ObjectInfo& object : page.objects) batch.keys.push_back(std::move(object.key));
  co_await enqueue_keys(batch);
  set_cursor(state, page.next_start_after.value_or(""));
}

// No event of this sync is added any more, so a page that has none need not be read again. But such
// an event may have been merged into another, and the protection must last until that is delivered.
Task<> BucketSync::scan_outbox(proto::ReplicationState& state) {
  PendingPageWait wait;
  while (true) {
    Completion<Result<PendingPage>> listing;
    list_pending_events(client_, subscription_.id, state.cursor(), listing.get_callback());
    Result<PendingPage> result = co_await listing;
    PendingPage page = get_or_throw(std::move(result));
    if (state.protection_epoch() == 0 || PICKET_WEAKENED("sync_protection_ends_early")) {
      std::erase_if(page.events,
                    [](const PendingEvent& pending) { return !is_sync_event(pending.event); });
    }
    if (wait.is_delivered(page) || PICKET_WEAKENED("sync_ends_early")) {
      set_cursor(state, wait.get_next_cursor().value_or(""));
      co_return;
    }
    const Duration delay = kPollInterval / 2;
    co_await sleep_for(runtime_, delay);
    require_ownership();
  }
}

Task<> BucketSync::enqueue_keys(Batch& batch) {
  while (true) {
    std::vector<Task<>> tasks;
    while (tasks.size() < kEnqueueConcurrency) tasks.push_back(enqueue_next_keys(batch));
    co_await wait_for_all(tasks);
    std::erase(batch.keys, "");
    if (batch.keys.empty()) break;
    PICKET_COVER("sync_waits_for_backlog");
    require_ownership();
    co_await sleep_for(runtime_, kBacklogDelay);
    batch.next_index = 0;
  }
  batch.state.set_key_count(batch.state.key_count() + batch.enqueued_count);
}

// Clears each key that needs no further attempt, and ends at the first that is refused.
Task<> BucketSync::enqueue_next_keys(Batch& batch) {
  const proto::FeedEventType type =
      batch.state.was_empty() ? proto::FEED_COPY_KEY : proto::FEED_COMPARE_KEY;
  while (batch.next_index < batch.keys.size()) {
    std::string& key = batch.keys[batch.next_index++];
    if (batch.state.phase() == proto::SYNC_DESTINATION) {
      const auto source =
          co_await SourceObject::find(runtime_, client_, subscription_.bucket_name, key);
      if (source) key.clear();
      if (source) continue;
    }
    Completion<Status> write;
    enqueue_key(client_, subscription_.bucket_id, subscription_.id, key, type,
                write.get_callback());
    const Status status = co_await write;
    if (status.code() == StatusCode::kOverloaded) break;
    throw_if_failed(status);
    key.clear();
    ++batch.enqueued_count;
  }
}

}  // namespace picket::gateway
