#include "gateway/configuration/configuration_cache.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/log.h"
#include "client/records/record.h"
#include "gateway/protocol/s3_error.h"
#include "proto/admin.pb.h"

namespace picket::gateway {
namespace {

// Bounds the load that requests with unknown ids put on the monitors.
constexpr Duration kMinRefreshInterval = std::chrono::milliseconds(100);
// Applies while requests wait for a change that the map shows.
constexpr Duration kMinReloadInterval = std::chrono::milliseconds(10);
constexpr Duration kMaxRefreshTime =
    ConfigurationCache::kLifetime - ConfigurationCache::kRefreshInterval;
// A timer that is later than this shows that the process was paused.
constexpr Duration kMaxTimerDelay = std::chrono::milliseconds(500);
constexpr Duration kFreshnessPollInterval = std::chrono::milliseconds(10);

// Returns the last id of `page`, or null if no page follows.
const std::string* find_page_end(const proto::AdminResult& page) {
  return page.has_more_keys() && !page.access_keys().empty() ? &page.access_keys().rbegin()->id()
                                                             : nullptr;
}

}  // namespace

ConfigurationCache::ConfigurationCache(Runtime& runtime, ClientCore& client)
    : runtime_(runtime),
      client_(client),
      lease_(runtime, client,
             {.is_copy_outdated = [this] { return is_outdated(); },
              .request_confirmation = [this] { request_refresh(); }}),
      refresh_time_(runtime.get_time()) {
  start_refresh();
}

Task<> ConfigurationCache::verify_copy() {
  if (!is_fresh()) co_await wait_for_refresh(false);
  if (!is_loaded()) co_return;
  while (!is_usable() && lease_.has_just_expired()) {
    co_await sleep_for(runtime_, kFreshnessPollInterval);
  }
  if (!is_usable()) refuse_request();
  const bool is_verified = co_await lease_.verify_request();
  if (!is_verified) {
    throw_s3_error(kServiceUnavailable,
                   "no monitor or node has confirmed the keys and policies within {} s",
                   kLifetime / std::chrono::seconds(1));
  }
}

Task<std::shared_ptr<AccessKey>> ConfigurationCache::find_key(std::string_view id) {
  co_await verify_copy();
  // The first load may have ended after some of its pages, and no lease covers those.
  auto found = keys_.find(id);
  if (found != keys_.end() && found->second && is_loaded()) co_return found->second;
  if (last_status_.ok() || !is_loaded()) {
    // A refresh that is under way may have started before the key was created.
    Completion<Status> refresh;
    next_waiters_.emplace_back(refresh.get_callback());
    schedule_refresh();
    const Status status = co_await refresh;
    // A first load that began before this call may have finished meanwhile, and is unverified.
    if (!status.ok() && !PICKET_WEAKENED("key_of_unverified_first_load")) co_await verify_copy();
    found = keys_.find(id);
    if (found != keys_.end() && found->second && is_loaded()) co_return found->second;
  }
  if (!last_status_.ok()) {
    throw_s3_error(kServiceUnavailable, "cannot look up access key {:?}: {}", id,
                   last_status_.message());
  }
  refuse_suspended_key(id);
  throw_s3_error(kInvalidAccessKeyId, "access key {:?} does not exist", id);
}

void ConfigurationCache::refuse_suspended_key(std::string_view id) const {
  if (const auto found = keys_.find(id); found == keys_.end() || found->second) return;
  throw_s3_error(kServiceUnavailable,
                 "access key {:?} is suspended until `picket access-key confirm`", id);
}

bool ConfigurationCache::has_key(const AccessKey& key) const {
  const auto found = keys_.find(key.get_id());
  return found != keys_.end() && found->second && found->second->is_equivalent(key);
}

std::function<bool()> ConfigurationCache::make_authorization_check(
    const AccessKey& key, std::function<bool()> is_cancelled) {
  const uint64_t key_hash = compute_checksum(key.get_id());
  return AuthorizationCheck{std::move(is_cancelled), key_hash,
                            [this, key_hash] { return find_authorization_version(key_hash); }};
}

std::optional<uint64_t> ConfigurationCache::find_authorization_version(uint64_t key_hash) {
  if (version_ < client_.get_map().get_revocation_epoch(key_hash)) {
    request_refresh();
    return std::nullopt;
  }
  return is_usable() || PICKET_WEAKENED("write_without_lease") ? version_ : std::nullopt;
}

void ConfigurationCache::request_refresh() {
  if (!std::exchange(is_refresh_requested_, true)) schedule_refresh();
}

Task<> ConfigurationCache::wait_for_refresh(bool needs_current) {
  while ((!is_fresh() || (needs_current && is_outdated())) && !are_monitors_silent_) {
    follow_map();
    co_await sleep_for(runtime_, kFreshnessPollInterval);
  }
}

bool ConfigurationCache::is_usable() const {
  return is_fresh() || (!is_outdated() && lease_.is_valid());
}

void ConfigurationCache::follow_map() {
  if (is_outdated()) schedule_refresh();
}

void ConfigurationCache::refuse_request() const {
  throw_s3_error(kServiceUnavailable,
                 "the monitors have not confirmed the keys, buckets and policies for {} s",
                 get_age() / std::chrono::seconds(1));
}

void ConfigurationCache::watch_refresh() {
  const TimePoint due_time = runtime_.get_time() + kMaxRefreshTime;
  timer_ = runtime_.start_timer(kMaxRefreshTime, [this, due_time] {
    if (runtime_.get_time() - due_time > kMaxTimerDelay) return watch_refresh();
    are_monitors_silent_ = true;
  });
}

void ConfigurationCache::schedule_refresh() {
  if (is_refreshing_) return;
  const bool is_urgent = !next_waiters_.empty() || is_refresh_requested_ || is_outdated();
  Duration interval = is_urgent ? kMinRefreshInterval : kRefreshInterval;
  if (is_refresh_requested_ && is_outdated() && last_status_.ok()) interval = kMinReloadInterval;
  runtime_.cancel_timer(timer_);
  timer_ =
      runtime_.start_timer(std::max(Duration::zero(), start_time_ + interval - runtime_.get_time()),
                           [this] { start_refresh(); });
}

void ConfigurationCache::start_refresh() {
  is_refreshing_ = true;
  is_refresh_requested_ = false;
  confirmation_ = lease_.start_confirmation();
  start_time_ = confirmation_.start_time;
  current_waiters_ = std::exchange(next_waiters_, {});
  watch_refresh();
  proto::AdminRequest request;
  request.mutable_sync_map();
  client_.run_command(request, [this](const Result<proto::AdminResult>& result) {
    // Such monitors may be waiting for `monitor rebuild`.
    if (result.ok() && client_.get_map().epoch == Epoch{}) {
      return finish_refresh({StatusCode::kUnavailable, "the monitors have no cluster map yet"});
    }
    if (!result.ok() || !is_outdated()) return finish_refresh(result.status());
    load_configuration(documents_ ? version_.value_or(0) : 0);
  });
}

void ConfigurationCache::load_configuration(uint64_t known_epoch) {
  proto::ConfigurationQuery query;
  query.set_includes_documents(true);
  query.set_includes_suspended_keys(true);
  query.set_known_epoch(known_epoch);
  query.set_accepts_changed_keys(known_epoch != 0);
  query.set_start_after_key_id("");
  next_documents_.clear();
  load_page(query, client_.get_map().access_key_version);
}

void ConfigurationCache::load_page(const proto::ConfigurationQuery& query, uint64_t version) {
  proto::AdminRequest request;
  *request.mutable_list_access_keys() = query;
  client_.run_command(request, [this, query, version](const Result<proto::AdminResult>& result) {
    if (!result.ok()) return finish_refresh(result.status());
    if (!query.has_start_after_document()) update_keys(query.start_after_key_id(), *result);
    if (const std::string* last_id = find_page_end(*result)) {
      proto::ConfigurationQuery next_query = query;
      next_query.set_start_after_key_id(*last_id);
      return load_page(next_query, version);
    }
    if (!result->has_documents()) {
      documents_.reset();
    } else if (!update_documents(result->documents())) {
      return load_configuration(0);
    } else if (result->documents().has_more_documents() && !next_documents_.empty()) {
      proto::ConfigurationQuery next_query = query;
      const auto [bucket, kind] = next_documents_.rbegin()->first;
      next_query.mutable_start_after_document()->set_bucket_id(to_number(bucket));
      next_query.mutable_start_after_document()->set_kind(kind);
      return load_page(next_query, version);
    } else {
      documents_ = std::exchange(next_documents_, {});
    }
    version_ = version;
    finish_refresh({});
  });
}

void ConfigurationCache::update_keys(const std::string& start_after_id,
                                     const proto::AdminResult& page) {
  if (!page.has_only_changed_keys()) {
    const std::string* last_id = find_page_end(page);
    keys_.erase(keys_.upper_bound(start_after_id),
                last_id ? keys_.upper_bound(std::max(*last_id, start_after_id)) : keys_.end());
  }
  for (const proto::AccessKey& key : page.access_keys()) {
    if (key.secret().empty()) {
      keys_.erase(key.id());
    } else {
      keys_[key.id()] = key.is_suspended() ? nullptr : std::make_shared<AccessKey>(key);
    }
  }
}

bool ConfigurationCache::update_documents(const proto::DocumentList& list) {
  for (const proto::BucketDocument& entry : list.documents()) {
    const DocumentKey key(BucketId{entry.bucket_id()}, entry.kind());
    if (!entry.text().empty()) {
      next_documents_[key] = {entry.epoch(), parse_document(entry)};
    } else if (documents_ && documents_->contains(key) &&
               documents_->at(key).epoch == entry.epoch()) {
      next_documents_[key] = documents_->at(key);
    } else {
      return false;
    }
  }
  return true;
}

void ConfigurationCache::finish_refresh(const Status& status) {
  if (!status.ok() && last_status_.ok()) {
    log(LogLevel::kWarning, "cannot refresh the access keys and documents: {}", status.message());
  }
  if (status.ok()) refresh_time_ = start_time_;
  // A failure that took longer without being seen as late is a timeout during a pause.
  are_monitors_silent_ =
      !status.ok() && (are_monitors_silent_ ||
                       runtime_.get_time() - start_time_ < kMaxRefreshTime + kMaxTimerDelay);
  last_status_ = status;
  is_refreshing_ = false;
  std::vector<StatusCallback> waiters = std::exchange(current_waiters_, {});
  // After a failure, the others do not wait for a second timeout.
  if (!status.ok())
    std::ranges::move(std::exchange(next_waiters_, {}), std::back_inserter(waiters));
  schedule_refresh();
  if (status.ok()) lease_.finish_confirmation(confirmation_);
  for (const StatusCallback& waiter : waiters) waiter(status);
}

}  // namespace picket::gateway
