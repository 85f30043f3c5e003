#include "cli/restore.h"

#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <optional>
#include <vector>

#include "cli/failover_point.h"
#include "cli/removal_traces.h"
#include "client/objects/gateway_metadata.h"

namespace picket {
namespace {

using gateway::Completion;
using gateway::Task;
using ReaderResult = Result<std::shared_ptr<ObjectReader>>;

struct Marker {
  std::string version_id;
  Version change_version;
};

// What a restore needs from one key's versions.
struct KeyHistory {
  ObjectInfo latest;
  std::optional<ObjectInfo> target;  // The newest version at the time, which may be a marker.
  Version next_version;              // Of the oldest object or marker after the time.
  bool has_newer_object = false;
  bool has_newer_null_version = false;
  std::vector<Marker> newer_markers;  // Newest first. Incomplete if `has_newer_object`.
  // The progress of the key's job, which outlasts its attempts.
  bool has_removed_markers = false;
  bool has_unknown_outcome = false;  // Of the write that restores the key.

  void add_version(ObjectInfo& version, std::chrono::system_clock::time_point time) {
    if (target) return;
    if (version.modified_time <= time) {
      target = std::move(version);
      return;
    }
    next_version = version.version;
    has_newer_null_version = has_newer_null_version || version.version_id == kNullVersionId;
    if (!version.is_delete_marker) {
      has_newer_object = true;
    } else if (!has_newer_object) {
      newer_markers.push_back({version.version_id, version.change_version});
    }
  }
};

// What has happened to a key since it was listed.
struct KeyChange {
  bool is_changed = true;
  std::optional<ObjectInfo> first_added_version;
};

Task<Result<KeyChange>> read_change(ClientCore& core, const std::string& bucket,
                                    const ObjectInfo& latest) {
  KeyChange change;
  VersionListOptions options{.prefix = latest.key, .is_whole_key = true};
  while (true) {
    Completion<Result<VersionPage>> listing;
    core.list_versions(bucket, options, listing.get_callback());
    const Result<VersionPage> page = co_await listing;
    if (!page.ok()) co_return page.status();
    for (const ObjectInfo& version : page->versions) {
      if (version.version <= latest.version) {
        change.is_changed =
            change.first_added_version || version.change_version != latest.change_version;
        co_return change;
      }
      change.first_added_version = version;
    }
    if (!page->truncated) co_return change;
    options.start_after_key = page->next_key;
    options.start_after_version_id = page->next_version_id;
  }
}

Status make_removed_error(const ObjectInfo& info) {
  return {StatusCode::kNotFound,
          fmt::format("version {} cannot be read, or was removed", info.version_id)};
}

// Fails with kNotFound if another version has taken the id "null".
Task<ReaderResult> open_version(ClientCore& core, const std::string& bucket,
                                const ObjectInfo& info) {
  Completion<ReaderResult> opening;
  core.open_reader(bucket, info.key, {.version_id = info.version_id}, opening.get_callback());
  ReaderResult reader = co_await opening;
  if (reader.ok() ? (*reader)->get_info().version == info.version
                  : reader.status().code() != StatusCode::kNotFound) {
    co_return reader;
  }
  co_return make_removed_error(info);
}

Task<Result<Buffer>> read_piece(ObjectReader& reader) {
  Completion<Result<Buffer>> read;
  reader.read(read.get_callback());
  Result<Buffer> piece = co_await read;
  co_return piece;
}

WriteOptions make_copy_options(const ObjectInfo& info) {
  WriteOptions options{.etag = info.etag, .metadata = info.metadata, .tags = info.tags};
  options.metadata.erase(kUploadIdName);
  return options;
}

bool has_equal_attributes(const ObjectInfo& first, const ObjectInfo& second) {
  return first.size == second.size && first.etag == second.etag && first.tags == second.tags &&
         make_copy_options(first).metadata == make_copy_options(second).metadata;
}

// The readers have the same size. An etag does not prove this: the native API does not check it.
Task<Result<bool>> compare_bodies(ObjectReader& first, ObjectReader& second) {
  Result<Buffer> second_piece = Buffer();
  std::string_view second_bytes;
  while (true) {
    const Result<Buffer> first_piece = co_await read_piece(first);
    if (!first_piece.ok()) co_return first_piece.status();
    if (first_piece->empty()) co_return true;
    for (std::string_view first_bytes = first_piece->view(); !first_bytes.empty();) {
      if (second_bytes.empty()) {
        second_piece = co_await read_piece(second);
        if (!second_piece.ok()) co_return second_piece.status();
        second_bytes = second_piece->view();
      }
      const size_t size = std::min(first_bytes.size(), second_bytes.size());
      if (size == 0 || !first_bytes.starts_with(second_bytes.substr(0, size))) co_return false;
      first_bytes.remove_prefix(size);
      second_bytes.remove_prefix(size);
    }
  }
}

// Thread-safe.
class Restorer {
 public:
  Restorer(KeyJobPool& pool, BucketId bucket, const RestoreOptions& options)
      : pool_(pool), bucket_(bucket), options_(options) {}
  Restorer(const Restorer&) = delete;
  Restorer& operator=(const Restorer&) = delete;
  ~Restorer() { pool_.wait_for_jobs(); }

  void restore_key(KeyHistory history);
  RestoreCounts finish_restore();

 private:
  using Step = Task<Status> (Restorer::*)(ClientCore&, KeyHistory&);

  void count_key(uint64_t RestoreCounts::* count);
  [[nodiscard]] Status check_gap(const KeyHistory& history) const;
  Task<Status> count_new_version(ClientCore& core, KeyHistory& history, const Status& status);
  Task<Status> count_failed_undelete(ClientCore& core, const KeyHistory& history);
  void start_step(Step step, uint64_t transfer_bytes, KeyHistory history);
  Task<Status> remove_markers(ClientCore& core, KeyHistory& history);
  Task<Result<bool>> is_restored(ClientCore& core, const KeyHistory& history);
  Task<Status> write_copy(ClientCore& core, const KeyHistory& history);
  Task<Status> copy_target(ClientCore& core, KeyHistory& history);
  Task<Status> check_absence(ClientCore& core, const KeyHistory& history);
  Task<Status> delete_latest(ClientCore& core, KeyHistory& history);

  KeyJobPool& pool_;
  BucketId bucket_;
  const RestoreOptions& options_;
  std::mutex mutex_;
  RestoreCounts counts_;
};

void Restorer::restore_key(KeyHistory history) {
  const ObjectInfo& latest = history.latest;
  const bool is_late = std::max(latest.modified_time, latest.change_time) > options_.until;
  if (!history.target || history.target->is_delete_marker) {
    if (latest.is_delete_marker) {
      count_key(&RestoreCounts::unchanged_count);
    } else if (is_late || !options_.deletes_newer) {
      count_key(&RestoreCounts::newer_count);
    } else {
      start_step(&Restorer::delete_latest, 0, std::move(history));
    }
  } else if (history.target->version == latest.version) {
    count_key(&RestoreCounts::unchanged_count);
  } else if (is_late) {
    count_key(&RestoreCounts::skipped_count);
  } else if (history.has_newer_object) {
    const uint64_t size = history.target->size;
    start_step(&Restorer::copy_target, size, std::move(history));
  } else {
    start_step(&Restorer::remove_markers, 0, std::move(history));
  }
}

void Restorer::start_step(Step step, uint64_t transfer_bytes, KeyHistory history) {
  std::string key = history.latest.key;
  pool_.start_job(std::move(key), transfer_bytes,
                  [this, step, history = std::move(history)](ClientCore& core) mutable {
                    return (this->*step)(core, history);
                  });
}

// The time of a write is lost with its version. So if the write that replaced the target is gone,
// the target may have been replaced or deleted before the restore's time.
Status Restorer::check_gap(const KeyHistory& history) const {
  if (options_.allows_gaps) return {};
  // A promotion has removed an earlier successor. The row has one time for that and for its tags.
  if (history.target->change_time > options_.time) {
    return {StatusCode::kConditionFailed,
            fmt::format("version {} may not have been current at --time, because it was made "
                        "current again or tagged later; --allow-gaps restores it anyway",
                        history.target->version_id)};
  }
  if (history.target->move_version == history.next_version) return {};
  return {StatusCode::kConditionFailed,
          fmt::format("version {} may not have been current at --time, because the version that "
                      "replaced it was removed; --allow-gaps restores it anyway",
                      history.target->version_id)};
}

// The oldest marker goes last, so the key stays deleted and without a gap until the one removal
// that promotes the target. The change version protects an object that has taken the id "null".
Task<Status> Restorer::remove_markers(ClientCore& core, KeyHistory& history) {
  if (Status status = check_gap(history); !status.ok()) co_return status;
  if (options_.is_dry_run) {
    count_key(&RestoreCounts::undeleted_count);
    co_return Status();
  }
  const std::string& bucket = options_.scope.bucket;
  std::vector<Marker>& markers = history.newer_markers;
  if (markers.size() > 1 && !history.has_removed_markers) {
    const Result<KeyChange> change = co_await read_change(core, bucket, history.latest);
    if (!change.ok()) co_return change.status();
    if (change->is_changed) co_return co_await count_failed_undelete(core, history);
    history.has_removed_markers = true;
  }
  while (true) {
    const bool is_last = markers.size() == 1;
    const auto marker = is_last ? markers.begin() : markers.end() - 2;
    VersionCondition condition{.change_version = marker->change_version};
    if (is_last) condition.promoted_version = history.target->version;
    Completion<Result<WriteInfo>> removal;
    core.remove_version(bucket, history.latest.key, marker->version_id, {.condition = condition},
                        removal.get_callback());
    const Result<WriteInfo> write = co_await removal;
    const StatusCode code = write.status().code();
    if (is_last && code == StatusCode::kOutcomeUnknown) history.has_unknown_outcome = true;
    if (!write.ok() && code != StatusCode::kConditionFailed) co_return write.status();
    if (is_last && !write.ok()) co_return co_await count_failed_undelete(core, history);
    if (is_last) break;
    markers.erase(marker);
  }
  count_key(&RestoreCounts::undeleted_count);
  co_return Status();
}

// Either the target is gone, an earlier attempt has promoted it, or another write came first.
Task<Status> Restorer::count_failed_undelete(ClientCore& core, const KeyHistory& history) {
  const ObjectInfo& target = *history.target;
  Completion<Result<ObjectInfo>> lookup;
  core.stat_version(options_.scope.bucket, target.key, target.version_id, lookup.get_callback());
  const Result<ObjectInfo> info = co_await lookup;
  if (!info.ok() && info.status().code() != StatusCode::kNotFound) co_return info.status();
  if (!info.ok() || info->version != target.version) co_return make_removed_error(target);
  const bool is_own_write =
      history.has_unknown_outcome && info->move_version != target.move_version;
  count_key(is_own_write ? &RestoreCounts::undeleted_count : &RestoreCounts::skipped_count);
  co_return Status();
}

// `status` is the outcome of a write that adds a copy of the target, or else a marker.
Task<Status> Restorer::count_new_version(ClientCore& core, KeyHistory& history,
                                         const Status& status) {
  const bool is_copy = history.target && !history.target->is_delete_marker;
  bool is_written = status.ok();
  if (status.code() == StatusCode::kOutcomeUnknown) history.has_unknown_outcome = true;
  if (!is_written) {
    if (status.code() != StatusCode::kConditionFailed) co_return status;
    const Result<KeyChange> change =
        co_await read_change(core, options_.scope.bucket, history.latest);
    if (!change.ok()) co_return change.status();
    if (!change->is_changed) {
      co_return Status(StatusCode::kConditionFailed,
                       "the bucket's versioning was suspended during the restore");
    }
    // The condition may have failed because of an earlier attempt's own write.
    const std::optional<ObjectInfo>& added = change->first_added_version;
    is_written = history.has_unknown_outcome && added && added->is_delete_marker != is_copy &&
                 (!is_copy || has_equal_attributes(*added, *history.target));
  }
  if (is_copy) {
    count_key(is_written ? &RestoreCounts::copied_count : &RestoreCounts::skipped_count);
  } else {
    count_key(is_written ? &RestoreCounts::deleted_count : &RestoreCounts::newer_count);
  }
  co_return Status();
}

// Whether the latest version equals the target, as it does after an earlier restore.
Task<Result<bool>> Restorer::is_restored(ClientCore& core, const KeyHistory& history) {
  if (history.latest.is_delete_marker || !has_equal_attributes(history.latest, *history.target)) {
    co_return false;
  }
  const ReaderResult target = co_await open_version(core, options_.scope.bucket, *history.target);
  if (!target.ok()) co_return target.status();
  const ReaderResult latest = co_await open_version(core, options_.scope.bucket, history.latest);
  if (latest.status().code() == StatusCode::kNotFound) co_return false;
  if (!latest.ok()) co_return latest.status();
  Result<bool> is_equal = co_await compare_bodies(**target, **latest);
  co_return is_equal;
}

Task<Status> Restorer::write_copy(ClientCore& core, const KeyHistory& history) {
  const ReaderResult reader = co_await open_version(core, options_.scope.bucket, *history.target);
  if (!reader.ok()) co_return reader.status();
  const std::shared_ptr<ObjectWriter> writer =
      core.open_writer(options_.scope.bucket, history.latest.key);
  while (true) {
    Result<Buffer> piece = co_await read_piece(**reader);
    if (!piece.ok()) co_return piece.status();
    if (piece->empty()) break;
    Completion<Status> write;
    writer->write(*std::move(piece), write.get_callback());
    const Status status = co_await write;
    if (!status.ok()) co_return status;
  }
  WriteOptions options = make_copy_options((*reader)->get_info());
  options.if_change_version = history.latest.change_version;
  options.if_versioning_enabled = true;
  Completion<Result<WriteInfo>> commit;
  writer->commit(std::move(options), commit.get_callback());
  const Result<WriteInfo> write = co_await commit;
  co_return write.status();
}

Task<Status> Restorer::copy_target(ClientCore& core, KeyHistory& history) {
  const Result<bool> is_equal = co_await is_restored(core, history);
  if (!is_equal.ok()) co_return is_equal.status();
  if (*is_equal) {
    count_key(&RestoreCounts::unchanged_count);
    co_return Status();
  }
  Status status = check_gap(history);
  if (!status.ok()) co_return status;
  if (!options_.is_dry_run) status = co_await write_copy(core, history);
  co_return co_await count_new_version(core, history, status);
}

// The remaining versions show no object at the restore's time. Fails if a destroyed one may have
// been current then. A write with the id "null" destroys its predecessor without a trace.
Task<Status> Restorer::check_absence(ClientCore& core, const KeyHistory& history) {
  if (options_.allows_gaps) co_return Status();
  Completion<Result<KeyRemovals>> read;
  read_key_removals(core, bucket_, history.latest.key, read.get_callback());
  const Result<KeyRemovals> removals = co_await read;
  if (!removals.ok()) co_return removals.status();
  if (removals->current_until <= options_.time && !history.has_newer_null_version) {
    co_return Status();
  }
  co_return Status(StatusCode::kConditionFailed,
                   "it may have had an object at --time, which was destroyed; --allow-gaps "
                   "deletes the newer one anyway");
}

Task<Status> Restorer::delete_latest(ClientCore& core, KeyHistory& history) {
  Status status = co_await check_absence(core, history);
  if (!status.ok()) co_return status;
  if (!options_.is_dry_run) {
    Completion<Status> removal;
    core.remove(options_.scope.bucket, history.latest.key,
                {.if_change_version = history.latest.change_version, .if_versioning_enabled = true},
                removal.get_callback());
    status = co_await removal;
  }
  co_return co_await count_new_version(core, history, status);
}

RestoreCounts Restorer::finish_restore() {
  pool_.wait_for_jobs();
  return counts_;
}

void Restorer::count_key(uint64_t RestoreCounts::* count) {
  const std::lock_guard lock(mutex_);
  ++(counts_.*count);
}

}  // namespace

RestoreCounts restore_objects(Session& session, KeyJobPool& pool, const RestoreOptions& options) {
  Restorer restorer(pool, require_bucket_id(session.fetch_map(), options.scope.bucket), options);
  scan_groups(session, options.scope, options.jobs, [&](const GroupScan& scan_versions) {
    std::optional<KeyHistory> history;
    scan_versions([&](ObjectInfo& version) {
      if (!history || history->latest.key != version.key) {
        if (history) restorer.restore_key(*std::move(history));
        history = KeyHistory{.latest = version};
      }
      history->add_version(version, options.time);
    });
    if (history) restorer.restore_key(*std::move(history));
  });
  return restorer.finish_restore();
}

}  // namespace picket
