#include "client/objects/bucket_directory.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/storage_key.h"
#include "base/test_hooks.h"
#include "base/versioning_record.h"
#include "client/feed/feed_calls.h"
#include "client/records/record.h"
#include "map/recovered_names.h"

namespace picket {
namespace {

// A deletion usually follows that of the last object, whose event is still on its way.
constexpr Duration kMaxEventWait = std::chrono::seconds(3);
constexpr Duration kEventPollInterval = std::chrono::milliseconds(200);

bool has_versioning(const ClusterMap& map, BucketId id) {
  const auto bucket = map.buckets.find(id);
  return bucket != map.buckets.end() && bucket->second.versioning != Versioning::kOff;
}

}  // namespace

Status BucketDirectory::make_no_bucket(const std::string& name) const {
  return make_missing_bucket_error(dispatcher_.get_map(), name);
}

std::optional<BucketId> BucketDirectory::find_bucket(const std::string& name) const {
  const auto& ids = dispatcher_.get_map().bucket_ids;
  const auto found = ids.find(name);
  return found == ids.end() ? std::nullopt : std::optional(found->second);
}

void BucketDirectory::resolve_bucket(const std::string& name, TimePoint deadline,
                                     Callback<BucketId> done) {
  if (Status status = check_bucket_name(name); !status.ok()) {
    return dispatcher_.defer_result(std::move(done), std::move(status));
  }
  sync_map(deadline, [this, name, done = std::move(done)](const Status& status) {
    if (!status.ok()) return done(status);
    const std::optional<BucketId> id = find_bucket(name);
    id ? done(*id) : done(make_no_bucket(name));
  });
}

void BucketDirectory::sync_map(TimePoint deadline, StatusCallback done) {
  if (Status status = dispatcher_.admit_request(); !status.ok()) {
    return dispatcher_.defer_result(std::move(done), std::move(status));
  }
  waiters_.push_back({deadline, std::move(done)});
  send_sync();
}

// One command is in flight at most, so requests for missing buckets cannot flood the monitors.
void BucketDirectory::send_sync() {
  if (is_syncing_ || waiters_.empty()) return;
  is_syncing_ = true;
  const TimePoint deadline = std::ranges::min_element(waiters_, {}, &Waiter::deadline)->deadline;
  const Duration timeout =
      std::max<Duration>(deadline - dispatcher_.get_time(), std::chrono::milliseconds(1));
  auto on_result = [this, batch = std::exchange(waiters_, {})](Result<proto::AdminResult> result) {
    Status status = result.status();
    // The command changes nothing, so an unknown outcome is a plain timeout.
    if (status.code() == StatusCode::kOutcomeUnknown) {
      status = {StatusCode::kUnavailable, status.message()};
    }
    const TimePoint now = dispatcher_.get_time();
    for (const Waiter& waiter : batch) {
      if (status.code() == StatusCode::kUnavailable && now < waiter.deadline) {
        waiters_.push_back(waiter);
      } else {
        dispatcher_.release_request();
        waiter.done(status);
      }
    }
    is_syncing_ = false;
    send_sync();
  };
  proto::AdminRequest request;
  request.mutable_sync_map();
  dispatcher_.get_monitors().run_command(request, timeout, std::move(on_result));
}

void BucketDirectory::create_bucket(const std::string& name, uint32_t partition_depth,
                                    const CommandAuthor& author, StatusCallback done) {
  if (Status status = check_bucket_name(name); !status.ok()) {
    return dispatcher_.defer_result(std::move(done), std::move(status));
  }
  proto::AdminRequest request;
  request.set_author_key_id(author.access_key_id);
  request.mutable_create_bucket()->set_name(name);
  request.mutable_create_bucket()->set_partition_depth(partition_depth);
  const auto send_command = [this, request, author, done] {
    dispatcher_.run_command(
        request, [done](const auto& result) { done(result.status()); }, author.is_cancelled);
  };
  if (partition_depth == 0) return send_command();
  // A monitor of release 0.4.0 would ignore the depth.
  sync_map(dispatcher_.make_deadline(), [this, partition_depth, send_command,
                                         done = std::move(done)](Status status) {
    if (status.ok()) {
      status = check_partition_depth(partition_depth, dispatcher_.get_map().feature_version);
    }
    status.ok() ? send_command() : done(status);
  });
}

void BucketDirectory::list_buckets(Callback<std::vector<BucketInfo>> done) {
  sync_map(dispatcher_.make_deadline(), [this, done = std::move(done)](const Status& status) {
    if (!status.ok()) return done(status);
    if (Status error = check_bucket_list(dispatcher_.get_map()); !error.ok()) return done(error);
    std::vector<BucketInfo> buckets;
    for (const auto& [id, bucket] : dispatcher_.get_map().buckets) {
      buckets.push_back(
          {bucket.name, bucket.creation_time, bucket.versioning, get_partition_depth(id)});
    }
    std::ranges::sort(buckets, {}, &BucketInfo::name);
    done(std::move(buckets));
  });
}

void BucketDirectory::stat_bucket(const std::string& name, Callback<BucketInfo> done) {
  resolve_bucket(
      name, dispatcher_.make_deadline(),
      [this, name, done = std::move(done)](const Result<BucketId>& id) {
        if (!id.ok()) return done(id.status());
        const BucketRecord& bucket = dispatcher_.get_map().buckets.at(*id);
        done(BucketInfo{name, bucket.creation_time, bucket.versioning, get_partition_depth(*id)});
      });
}

void BucketDirectory::check_empty(const std::string& name, BucketId id, StatusCallback done) {
  const bool has_history =
      has_versioning(dispatcher_.get_map(), id) && !PICKET_WEAKENED("delete_bucket_with_history");
  const auto bucket = dispatcher_.get_map().buckets.find(id);
  if (bucket != dispatcher_.get_map().buckets.end() &&
      !PICKET_WEAKENED("delete_bucket_with_events")) {
    done = [this, name, subscriptions = bucket->second.subscriptions, done](const Status& status) {
      if (!status.ok()) return done(status);
      wait_for_events(name, subscriptions, dispatcher_.get_time() + kMaxEventWait, done);
    };
  }
  scan_records(
      dispatcher_,
      {.prefix = make_storage_key(has_history ? KeySpace::kHistory : KeySpace::kObject, id, {}),
       .expected_count = 1,
       .visit = [](const proto::ObjectRecord&) { return ScanStep{.stop = true}; }},
      dispatcher_.make_deadline(),
      [this, name, id, has_history, done = std::move(done)](const Result<ScanEnd>& end) {
        if (!end.ok()) return done(end.status());
        if (*end == ScanEnd::kExhausted) return check_zero_usage(name, id, done);
        done(
            {StatusCode::kNotEmpty,
             fmt::format("bucket {:?} is not empty{}", name,
                         has_history ? ": it has objects, older versions or delete markers" : "")});
      });
}

// S21: no checksum covers a listing's page. The usage comes from other index rows.
void BucketDirectory::check_zero_usage(const std::string& name, BucketId id, StatusCallback done) {
  const auto object_count = std::make_shared<uint64_t>(0);
  scan_records(
      dispatcher_,
      {.prefix = make_storage_key(KeySpace::kObject, id, {}),
       .expected_count = 1,
       .visit_usage =
           [object_count](const proto::BucketUsage& usage) {
             *object_count += usage.object_count();
             if (!PICKET_WEAKENED("delete_bucket_with_history"))
               *object_count += usage.history_count();
           }},
      dispatcher_.make_deadline(),
      [name, object_count, done = std::move(done)](const Result<ScanEnd>& end) {
        if (!end.ok() || *object_count == 0 || PICKET_WEAKENED("trust_empty_listing"))
          return done(end.status());
        done({StatusCode::kNotEmpty,
              fmt::format("bucket {:?} is not empty: its usage counts {} objects or versions. If a "
                          "listing shows none, run `picket scrub --wait`",
                          name, *object_count)});
      });
}

void BucketDirectory::wait_for_events(const std::string& name,
                                      const std::vector<Subscription>& subscriptions,
                                      TimePoint deadline, const StatusCallback& done) {
  if (subscriptions.empty()) return done({});
  const SubscriptionId id = subscriptions.back().id;
  read_backlog(dispatcher_, id, [=, this](const Result<proto::FeedBacklog>& backlog) {
    if (!backlog.ok()) return done(backlog.status());
    if (backlog->pending_count() == 0 && !backlog->has_gap()) {
      return wait_for_events(name, {subscriptions.begin(), subscriptions.end() - 1}, deadline,
                             done);
    }
    if (dispatcher_.get_time() >= deadline) {
      return done({StatusCode::kNotEmpty,
                   fmt::format("bucket {:?} has undelivered events for its subscription {:?}: wait "
                               "for them, or remove the subscription",
                               name, subscriptions.back().name)});
    }
    dispatcher_.get_runtime().start_timer(kEventPollInterval,
                                          [=, this, client = dispatcher_.get_lifetime()] {
                                            if (!client.expired())
                                              wait_for_events(name, subscriptions, deadline, done);
                                          });
  });
}

// The first listing keeps a mistaken delete of a bucket in use from interrupting its puts.
void BucketDirectory::delete_bucket(const std::string& name, const CommandAuthor& author,
                                    StatusCallback done) {
  // Unlike the lookup that found no bucket, a command fences a creation that has timed out.
  StatusCallback on_result = [this, name, author, done = std::move(done)](const Status& status) {
    status.code() == StatusCode::kNoBucket ? mark_and_remove(name, author, done) : done(status);
  };
  run_in_bucket(name, {}, std::move(on_result),
                [this, name, author](BucketId id, TimePoint, auto callback) {
                  check_empty(name, id, [this, name, author, callback](const Status& status) {
                    status.ok() ? mark_and_remove(name, author, callback) : callback(status);
                  });
                });
}

void BucketDirectory::mark_and_remove(const std::string& name, const CommandAuthor& author,
                                      StatusCallback done) {
  proto::AdminRequest request;
  request.set_author_key_id(author.access_key_id);
  request.mutable_mark_bucket()->set_name(name);
  dispatcher_.run_command(
      request,
      [this, name, author, done = std::move(done)](Result<proto::AdminResult> result) {
        result.ok() ? remove_marked(name, result->bucket(), author, done) : done(result.status());
      },
      author.is_cancelled);
}

void BucketDirectory::schedule_mark_renewal(const proto::BucketMark& mark,
                                            const std::shared_ptr<bool>& is_checking) {
  // Half of the lowest bucket_mark_timeout_ms.
  constexpr Duration kRenewalInterval = std::chrono::milliseconds(500);
  dispatcher_.get_runtime().start_timer(
      kRenewalInterval, [this, mark, is_checking, client = dispatcher_.get_lifetime()] {
        if (client.expired() || !*is_checking) return;
        proto::AdminRequest request;
        *request.mutable_renew_bucket_mark() = mark;
        // If renewals fail, remove_bucket reports the expired mark.
        dispatcher_.run_command(request, [](const Result<proto::AdminResult>&) {});
        schedule_mark_renewal(mark, is_checking);
      });
}

// The listing is stamped with a map that has the mark. Every primary that answers it refuses puts
// from then on, so a bucket that it shows empty stays empty while the mark is in force.
void BucketDirectory::remove_marked(const std::string& name, const proto::BucketMark& mark,
                                    const CommandAuthor& author, StatusCallback done) {
  const auto is_checking = std::make_shared<bool>(true);
  schedule_mark_renewal(mark, is_checking);
  auto on_checked = [this, name, mark, author, is_checking,
                     done = std::move(done)](const Status& check) {
    *is_checking = false;
    proto::AdminRequest request;
    *(check.ok() ? request.mutable_remove_bucket() : request.mutable_unmark_bucket()) = mark;
    if (check.ok()) {
      request.mutable_remove_bucket()->set_has_checked_history(true);
      request.set_author_key_id(author.access_key_id);
    }
    const BucketId id{mark.bucket_id()};
    dispatcher_.run_command(request, [this, name, id, check, done,
                                      has_record = has_versioning(dispatcher_.get_map(), id)](
                                         const Result<proto::AdminResult>& result) {
      if (!check.ok()) return done(check);
      if (result.ok() && has_record) {
        // A record that remains does no harm, because no id is used twice.
        return write_record(dispatcher_, {.key = make_versioning_record_key(id), .is_delete = true},
                            dispatcher_.make_deadline(),
                            [done](const Result<WriteInfo>&) { done({}); });
      }
      if (get_status_code(result) != StatusCode::kConditionFailed) return done(result.status());
      done({StatusCode::kUnavailable,
            fmt::format("the deletion of bucket {:?} was interrupted: try again", name)});
    });
  };
  check_empty(name, BucketId{mark.bucket_id()}, std::move(on_checked));
}

}  // namespace picket
