#include "jobs/group_jobs.h"

#include "base/log.h"
#include "base/storage_key.h"
#include "base/test_hooks.h"
#include "client/records/dispatcher.h"
#include "jobs/part_cleanup.h"
#include "jobs/reclaimer.h"
#include "map/losses.h"

namespace picket {
namespace {

constexpr int kChecksPerExpiry = 4;
// A new primary loses at most this much of an upload's age.
constexpr Duration kMaxAgeRecordInterval = std::chrono::hours(1);
constexpr int kMinAgeRecordsPerExpiry = 8;
// Each costs a pass one timeout, during which other groups wait for their turn.
constexpr size_t kMaxFailedGroupCount = 3;

}  // namespace

void GroupJobs::run_pass(size_t max_record_count, StatusCallback done) {
  done_ = std::move(done);
  found_tasks_.clear();
  found_counts_.clear();
  failed_groups_.clear();
  scan_page(Reclaimer::kWorkStartKey, max_record_count);
}

// The kinds of upload records are interleaved, so the scan continues beyond the limit of one. Each
// page has its own deadline.
void GroupJobs::scan_page(std::string start_after, size_t max_record_count) {
  const auto last_key = std::make_shared<std::string>();
  auto visit = [this, max_record_count, last_key,
                page_size = size_t{0}](const proto::ObjectRecord& record) mutable {
    const std::string& key = record.key();
    const bool is_reclaim = get_key_space(key) == KeySpace::kReclaim;
    if (found_counts_[is_reclaim ? key.front() : key.back()]++ < max_record_count) {
      add_found_task(record);
    } else if (is_reclaim) {
      return ScanStep{.skip_through = make_last_key(key.substr(0, 1))};
    }
    *last_key = key;
    return ScanStep{.stop = ++page_size == kMaxListLimit};
  };
  scan_records(
      dispatcher_, {.start_after = std::move(start_after), .groups = {{group_}}, .visit = visit},
      dispatcher_.make_deadline(), [this, max_record_count, last_key](const Result<ScanEnd>& end) {
        if (end.ok() && *end == ScanEnd::kStopped) {
          return scan_page(*last_key, max_record_count);
        }
        if (end.ok()) tasks_ = std::exchange(found_tasks_, {});
        end_task(end.status());
      });
}

void GroupJobs::add_found_task(const proto::ObjectRecord& record) {
  Result<proto::Attributes> attributes = decode_attributes(record.attributes());
  if (!attributes.ok()) {
    return log(LogLevel::kDebug, "group {} has a record that cannot be reclaimed: {}",
               to_number(group_), attributes.status().message());
  }
  // With an older map, a bucket that does not exist yet would pass for deleted.
  if (Epoch{attributes->upload().map_epoch()} > dispatcher_.get_map().epoch) return;
  attributes->clear_metadata();
  attributes->clear_etag();
  const TimePoint now = dispatcher_.get_time();
  Task task{.wait_start = now, .age_time = now};
  if (const auto known = tasks_.find(record.key()); known != tasks_.end()) task = known->second;
  task.attributes = *std::move(attributes);
  task.version = get_version(record);
  found_tasks_.emplace(record.key(), std::move(task));
}

void GroupJobs::run_next_task() {
  for (auto next = tasks_.upper_bound(last_task_key_); next != tasks_.end(); ++next) {
    if (!start_task(next->first, next->second)) continue;
    last_task_key_ = next->first;
    return;
  }
  last_task_key_.clear();
  std::exchange(done_, {})(Status());
}

bool GroupJobs::start_task(const std::string& key, Task& task) {
  const proto::UploadLink& link = task.attributes.upload();
  Upload upload{BucketId{link.bucket_id()}, link.object_key(), link.upload_id()};
  if (!task.attributes.has_upload()) {
    if (get_key_space(key) != KeySpace::kReclaim) return false;
    delete_record(key, &counters_.finished_count);
    return true;
  }
  if (get_key_space(key) == KeySpace::kReclaim) return start_cleanup(key, upload, task);
  const Upload named_upload = Upload::from_storage_key(key);
  upload.key = named_upload.key;
  if (named_upload.id == upload.id) return start_expiry(key, upload, task);
  if (tasks_.contains(upload.make_record_key())) return false;
  if (named_upload.get_kind() == UploadKind::kSweep) return start_cleanup(key, upload, task);
  delete_record(key, nullptr);  // An age record that has outlived its upload.
  return true;
}

bool GroupJobs::start_cleanup(const std::string& key, const Upload& upload, Task& task) {
  if (!task.has_ended && !upload.key.empty()) {
    confirm_upload_ended(key, upload, task);
    return true;
  }
  if (dispatcher_.get_time() - task.wait_start < kUploadLease + get_drift_margin(kUploadLease)) {
    return false;
  }
  delete_unused_parts(dispatcher_, upload, task.attributes, task.had_manifest, failed_groups_,
                      [this, &key, upload, &task](const Status& status) {
                        if (status.code() == StatusCode::kConditionFailed)
                          return confirm_upload_ended(key, upload, task);
                        if (status.ok()) return delete_record(key, &counters_.finished_count);
                        const bool can_continue = status.code() == StatusCode::kNotEmpty &&
                                                  failed_groups_.size() < kMaxFailedGroupCount;
                        end_task(can_continue ? Status() : status);
                      });
  return true;
}

void GroupJobs::confirm_upload_ended(const std::string& key, const Upload& upload, Task& task) {
  task.has_ended = false;
  auto start_wait = [this, &task](const Result<bool>& has_manifest) {
    if (!has_manifest.ok()) return end_task(has_manifest.status());
    task.has_ended = true;
    task.had_manifest = *has_manifest;
    task.wait_start = dispatcher_.get_time();
    end_task({});
  };
  read_upload_record(dispatcher_, upload,
                     [this, &key, upload, start_wait](const Result<Record>& record) {
                       const StatusCode code = record.status().code();
                       // An upload in a deleted bucket can no longer commit.
                       if (code != StatusCode::kNotFound && code != StatusCode::kNoBucket) {
                         return end_task(record.status());
                       }
                       if (get_key_space(key) == KeySpace::kReclaim) return start_wait(false);
                       check_manifest(dispatcher_, upload, start_wait);
                     });
}

// The age record carries what this process has measured over to the group's next primary. Each
// value is a lower bound whenever it is read, so concurrent writers need no condition.
Duration GroupJobs::get_recorded_age(const Upload& upload) const {
  const auto found = tasks_.find(upload.with_kind(UploadKind::kAge).make_record_key());
  if (found == tasks_.end() || PICKET_WEAKENED("no_age_record")) return {};
  const uint64_t expiry_ms = to_milliseconds(dispatcher_.get_settings().upload_expiry);
  return std::chrono::milliseconds(std::min(found->second.attributes.age_ms(), expiry_ms));
}

void GroupJobs::write_age_record(const Upload& upload, Duration age) {
  proto::Attributes attributes = make_upload_attributes(dispatcher_, upload, {}, {});
  attributes.set_age_ms(to_milliseconds(age));
  write_record(
      dispatcher_,
      {.key = upload.with_kind(UploadKind::kAge).make_record_key(),
       .attributes = attributes.SerializeAsString()},
      dispatcher_.make_deadline(), [this](const Result<Version>& version) {
        // The pass continues on full disks, because its other tasks free space.
        end_task(version.status().code() == StatusCode::kNoSpace ? Status() : version.status());
      });
}

// A multipart upload must reach upload_expiry first.
bool GroupJobs::start_expiry(const std::string& key, const Upload& upload, Task& task) {
  const ClientSettings& settings = dispatcher_.get_settings();
  if (!dispatcher_.get_map().buckets.contains(upload.bucket)) {
    PICKET_COVER("reclaim_upload_of_deleted_bucket");
    delete_record(key, &counters_.expired_count);
    return true;
  }
  if (!upload.is_multipart()) return check_progress(key, upload, task);
  const TimePoint now = dispatcher_.get_time();
  const Duration recorded_age = get_recorded_age(upload);
  task.age = std::max(task.age + (now - std::exchange(task.age_time, now)), recorded_age);
  if (PICKET_WEAKENED("upload_age_by_wall_clock")) {
    task.age = dispatcher_.get_runtime().get_wall_time() - get_modified_time(task.attributes);
  }
  if (task.age >= settings.upload_expiry) return check_progress(key, upload, task);
  if (task.age - recorded_age <
      std::min(settings.upload_expiry / kMinAgeRecordsPerExpiry, kMaxAgeRecordInterval)) {
    return false;
  }
  write_age_record(upload, task.age);
  return true;
}

// An upload is abandoned if two checks, stream_expiry apart, find the same records.
bool GroupJobs::check_progress(const std::string& key, const Upload& upload, Task& task) {
  const ClusterMap& map = dispatcher_.get_map();
  if (!map.is_live(group_) || precedes_undiscarded_loss(map.get_group(group_), task.version)) {
    return false;
  }
  const Duration check_interval = dispatcher_.get_settings().stream_expiry / kChecksPerExpiry;
  if (dispatcher_.get_time() - task.wait_start < check_interval) return false;
  compute_upload_fingerprint(dispatcher_, upload, [this, &key, &task](Result<uint64_t> result) {
    if (!result.ok()) return end_task(result.status());
    const TimePoint now = dispatcher_.get_time();
    task.wait_start = now;
    if (std::exchange(task.fingerprint, *result) != *result) task.progress_time = now;
    if (now - task.progress_time < dispatcher_.get_settings().stream_expiry) return end_task({});
    PICKET_COVER("reclaim_upload_expired");
    delete_record(key, &counters_.expired_count);
  });
  return true;
}

void GroupJobs::delete_record(const std::string& key, uint64_t* counter) {
  write_record(dispatcher_, {.key = key, .is_delete = true}, dispatcher_.make_deadline(),
               [this, counter](const Result<Version>& version) {
                 if (version.ok() && counter != nullptr) ++*counter;
                 end_task(version.status());
               });
}

void GroupJobs::end_task(const Status& status) {
  status.ok() ? run_next_task() : std::exchange(done_, {})(status);
}

}  // namespace picket
