#include "gateway/lifecycle/expiry_step.h"

#include "base/log.h"
#include "base/storage_key.h"
#include "base/test_hooks.h"
#include "gateway/protocol/s3_error.h"

namespace picket::gateway {
namespace {

constexpr Duration kMillisecond = std::chrono::milliseconds(1);
constexpr size_t kDeleteConcurrency = 16;
// From the check of the rules to the last attempt of a delete.
constexpr Duration kMaxDeleteDelay = std::chrono::seconds(2);
// Further uploads wait until earlier ones have ended.
constexpr size_t kMaxTrackedUploadCount = 100'000;
constexpr std::string_view kObjectOperation = "ExpireObject";
constexpr std::string_view kUploadOperation = "ExpireUpload";

using DeleteStarter = std::function<void(std::function<bool()> is_cancelled, StatusCallback done)>;

class ExpiryStep {
 public:
  ExpiryStep(ExpiryContext& context, const ExpiryScope& scope, proto::ExpiryProgress& progress,
             TimePoint store_time)
      : context_(context), scope_(scope), progress_(progress), store_time_(store_time) {}

  Task<> run_step() {
    if (!scope_.keeps_object_ages) progress_.clear_checkpoints();
    if (!scope_.keeps_upload_ages) progress_.clear_upload_times_ms();
    try {
      if (scope_.ages.upload_days) co_await expire_uploads();
      if (scope_.ages.object_days) co_await expire_objects();
    } catch (const S3Error& error) {
      context_.count_failure(error.what());
    }
    progress_.set_elapsed_ms(get_time_ms());
    if (scope_.ages.object_days) {
      add_checkpoint(progress_, seen_versions_, get_age_ms(*scope_.ages.object_days),
                     get_age_ms(1));
    }
    for (const std::string& id : new_upload_ids_) {
      (*progress_.mutable_upload_times_ms())[id] = progress_.elapsed_ms();
    }
  }

 private:
  [[nodiscard]] uint64_t get_time_ms() const {
    const Duration duration = context_.runtime.get_time() - store_time_;
    return progress_.elapsed_ms() + (duration - get_drift_margin(duration)) / kMillisecond;
  }

  [[nodiscard]] uint64_t get_age_ms(uint32_t days) const {
    return days * (context_.settings.lifecycle_day / kMillisecond);
  }

  // Throws unless the name still stands for the bucket, and its rules are still the step's.
  Task<> check_scope() {
    const DocumentPointer document =
        co_await context_.configuration.get_document(scope_.bucket_id, proto::DOCUMENT_LIFECYCLE);
    const bool has_same_rules =
        find_expiry_ages(document->lifecycle_rules, scope_.prefix) == scope_.ages ||
        PICKET_WEAKENED("expiry_ignores_rule_changes");
    if (!has_same_rules || find_bucket_id(context_.client, scope_.bucket) != scope_.bucket_id) {
      throw_s3_error(kConditionConflict, "bucket {:?} or its rules have changed", scope_.bucket);
    }
  }

  // Runs `start_delete` under the current rules, and logs it as `operation` unless it certainly had
  // no effect. Returns false if the target has changed or is gone.
  //
  // This host may be frozen with its clock between any two steps, so the primary checks that the
  // access_key_version is still current. A change of any key or document thus repeats the delete.
  Task<bool> run_delete(std::string_view operation, std::string_view key,
                        const DeleteStarter& start_delete) {
    while (true) {
      const TimePoint deadline = context_.runtime.get_time() + kMaxDeleteDelay;
      co_await check_scope();
      const ClusterMap& map = context_.client.get_map();
      const uint64_t version = map.access_key_version;
      Completion<Status> removal;
      start_delete(
          [this, &map, version, deadline] {
            return map.access_key_version != version || context_.runtime.get_time() > deadline;
          },
          removal.get_callback());
      const Status status = co_await removal;
      const StatusCode code = status.code();
      if (status.ok() || code == StatusCode::kOutcomeUnknown) {
        context_.access_log.add_record({.time = context_.runtime.get_wall_time(),
                                        .operation = operation,
                                        .bucket = scope_.bucket,
                                        .key = key,
                                        .error = status.ok() ? "" : kInternalError.code,
                                        .status = status.ok() ? 204U : kInternalError.status});
      }
      if (status.ok()) co_return true;
      if (code == StatusCode::kConditionFailed || code == StatusCode::kNotFound) co_return false;
      if (map.access_key_version == version) check_status(status);
    }
  }

  Task<> expire_objects() {
    const TimePoint deadline = context_.runtime.get_time() + context_.settings.lifecycle_interval;
    expired_versions_ =
        find_expired_versions(progress_, get_time_ms(), get_age_ms(*scope_.ages.object_days));
    do {
      Completion<Result<ListPage>> listing;
      context_.client.list(scope_.bucket,
                           {.prefix = scope_.prefix, .start_after = progress_.start_after()},
                           listing.get_callback());
      Result<ListPage> result = co_await listing;
      const ListPage page = take_value(std::move(result));
      co_await check_scope();
      std::vector<const ObjectInfo*> expired_objects = select_expired_objects(page);
      std::vector<Task<>> tasks;
      while (tasks.size() < kDeleteConcurrency && !expired_objects.empty()) {
        tasks.push_back(delete_objects(expired_objects));
      }
      co_await wait_for_all(tasks);
      progress_.set_start_after(page.next_start_after.value_or(""));
    } while (!progress_.start_after().empty() && context_.runtime.get_time() < deadline);
  }

  std::vector<const ObjectInfo*> select_expired_objects(const ListPage& page) {
    const ClusterMap& map = context_.client.get_map();
    if (progress_.group_count() != map.groups.size()) {
      progress_.set_group_count(static_cast<uint32_t>(map.groups.size()));
      progress_.clear_checkpoints();
      expired_versions_.clear();
      seen_versions_.clear();
    }
    std::vector<const ObjectInfo*> objects;
    for (const ObjectInfo& object : page.objects) {
      const GroupId group = map.find_group(
          get_placement_hash(make_storage_key(KeySpace::kObject, scope_.bucket_id, object.key)));
      raise_version(seen_versions_, group, object.version);
      const bool is_expired = PICKET_WEAKENED("expiry_by_wall_clock")
                                  ? context_.runtime.get_wall_time() - object.modified_time >
                                        *scope_.ages.object_days * context_.settings.lifecycle_day
                                  : object.version <= expired_versions_[group];
      if (is_expired) objects.push_back(&object);
    }
    return objects;
  }

  // Several of these share `objects`.
  Task<> delete_objects(std::vector<const ObjectInfo*>& objects) {
    try {
      while (!objects.empty()) {
        const ObjectInfo& object = *objects.back();
        objects.pop_back();
        co_await delete_object(object);
      }
    } catch (const S3Error& error) {
      context_.count_failure(error.what());
    }
  }

  Task<> delete_object(const ObjectInfo& object) {
    const DeleteStarter start_delete = [&](std::function<bool()> is_cancelled,
                                           StatusCallback done) {
      WriteOptions options{.is_cancelled = std::move(is_cancelled)};
      if (!PICKET_WEAKENED("unconditional_expiry")) options.if_version = object.version;
      context_.client.remove(scope_.bucket, object.key, options, std::move(done));
    };
    const bool is_deleted = co_await run_delete(kObjectOperation, object.key, start_delete);
    if (is_deleted) ++context_.counters.object_count;
  }

  Task<> expire_uploads() {
    google::protobuf::Map<std::string, uint64_t> open_uploads;
    UploadListOptions options{.prefix = scope_.prefix};
    for (size_t upload_count = 0; upload_count < kMaxTrackedUploadCount;) {
      Completion<Result<UploadPage>> listing;
      context_.client.list_uploads(scope_.bucket, options, listing.get_callback());
      Result<UploadPage> result = co_await listing;
      const UploadPage page = take_value(std::move(result));
      for (const UploadInfo& upload : page.uploads) {
        const auto entry = progress_.upload_times_ms().find(upload.upload_id);
        if (entry == progress_.upload_times_ms().end()) {
          new_upload_ids_.push_back(upload.upload_id);
        } else if (entry->second + get_age_ms(*scope_.ages.upload_days) > get_time_ms()) {
          open_uploads.insert(*entry);
        } else {
          co_await abort_upload(upload);
        }
      }
      if (!page.truncated) break;
      upload_count += page.uploads.size();
      options.start_after_key = page.next_key;
      options.start_after_upload_id = page.next_upload_id;
    }
    progress_.mutable_upload_times_ms()->swap(open_uploads);
  }

  Task<> abort_upload(const UploadInfo& upload) {
    const DeleteStarter start_delete = [&](std::function<bool()> is_cancelled,
                                           StatusCallback done) {
      context_.client.abort_upload_unless({scope_.bucket, upload.key, upload.upload_id},
                                          std::move(is_cancelled), std::move(done));
    };
    const bool is_aborted = co_await run_delete(kUploadOperation, upload.key, start_delete);
    if (is_aborted) ++context_.counters.upload_count;
  }

  ExpiryContext& context_;
  const ExpiryScope& scope_;
  proto::ExpiryProgress& progress_;
  TimePoint store_time_;
  GroupVersions expired_versions_;
  GroupVersions seen_versions_;
  std::vector<std::string> new_upload_ids_;
};

}  // namespace

void ExpiryContext::count_failure(std::string_view message) {
  ++counters.failure_count;
  log(LogLevel::kInfo, "a step of the lifecycle rules will be repeated: {}", message);
}

Task<> run_expiry_step(ExpiryContext& context, const ExpiryScope& scope,
                       proto::ExpiryProgress& progress, TimePoint store_time) {
  ExpiryStep step(context, scope, progress, store_time);
  co_await step.run_step();
}

}  // namespace picket::gateway
