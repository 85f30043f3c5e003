#include "monitor/recovery/recovered_buckets.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/storage_key.h"
#include "base/test_hooks.h"
#include "map/recovered_names.h"
#include "monitor_client/command_kind.h"

namespace picket {
namespace {

// For a bucket whose name a recovered one may have had after it.
constexpr std::string_view kReplacedPrefix = "replaced-";

std::string describe_recovered_buckets(const std::vector<BucketId>& ids) {
  const bool has_internal_bucket =
      std::ranges::any_of(ids, [](BucketId id) { return matches_name(id, kConfigurationBucket); });
  const std::string hint =
      has_internal_bucket
          ? fmt::format(", and `picket monitor restore-bucket {}` for that of the gateways",
                        kConfigurationBucket)
          : "";
  return fmt::format(
      "{} buckets were found on the nodes without their names (such as {}): run `picket monitor "
      "restore-bucket NAME` for each{}",
      ids.size(), make_recovered_name(ids.front()), hint);
}

void rename_bucket(ClusterMap& map, BucketId id, const std::string& name) {
  map.bucket_ids.erase(std::exchange(map.buckets.at(id).name, name));
  map.bucket_ids[name] = id;
}

// Renames each bucket that one of `recovered_ids` may have replaced, so that it does not answer for
// its successor. A hash can collide, so only an operator assigns the name. Returns a clause for
// each.
std::string release_reused_names(const std::vector<BucketId>& recovered_ids, ClusterMap& map) {
  std::string text;
  for (const auto& [id, bucket] : map.buckets) {
    const std::string name = bucket.name;
    const std::string new_name = make_recovered_name(id, kReplacedPrefix);
    if (recovered_ids.empty() || id >= recovered_ids.front()) break;
    if (map.bucket_ids.contains(new_name) ||
        std::ranges::none_of(recovered_ids,
                             [&](BucketId other) { return matches_name(other, name); })) {
      continue;
    }
    rename_bucket(map, id, new_name);
    text += fmt::format("; the name {:?} was used again, and its earlier bucket is now {}", name,
                        new_name);
  }
  return text;
}

}  // namespace

std::string add_recovered_buckets(const std::set<BucketId>& stored_buckets,
                                  std::chrono::system_clock::time_point time, ClusterMap& map) {
  if (PICKET_WEAKENED("rebuild_without_stored_buckets")) return {};
  std::vector<BucketId> ids;
  size_t omitted_count = 0;
  // A lower id that the map lacks belongs to a deleted bucket, in an outdated copy.
  for (const BucketId id : std::ranges::subrange(stored_buckets.upper_bound(map.last_bucket_id),
                                                 stored_buckets.end())) {
    map.last_bucket_id = id;
    const std::string name = make_recovered_name(id);
    if (map.buckets.size() < kMaxBucketCount && map.bucket_ids.emplace(name, id).second) {
      map.buckets[id] = {.name = name, .creation_time = time};
      ids.push_back(id);
    } else {
      ++omitted_count;
    }
  }
  std::string text = ids.empty() ? "" : "; " + describe_recovered_buckets(ids);
  text += release_reused_names(ids, map);
  if (omitted_count != 0) {
    text += fmt::format("; {} further buckets were omitted, because a map holds at most {}",
                        omitted_count, kMaxBucketCount);
  }
  return text;
}

std::string restore_versioning(const std::set<BucketId>& versioned_buckets, ClusterMap& map) {
  std::vector<std::string> names;
  for (auto& [id, bucket] : map.buckets) {
    if (bucket.versioning == Versioning::kSuspended ||
        (bucket.versioning == Versioning::kOff && versioned_buckets.contains(id))) {
      bucket.versioning = Versioning::kEnabled;
      names.push_back(bucket.name);
    }
  }
  if (names.empty()) return {};
  return fmt::format(
      "; enabled the versioning of {} buckets (such as {:?}), because it may have been enabled "
      "after that map",
      names.size(), names.front());
}

// If the name was used several times since the backup, the newest bucket had it last.
CommandResult restore_bucket_name(ClusterView& view, const std::string& name) {
  if (Status status = check_bucket_name(name); !status.ok()) return status;
  std::vector<BucketId> ids = list_recovered_buckets(view.get_map());
  if (!view.get_map().bucket_ids.contains(name)) {
    const std::vector<BucketId> replaced_ids =
        list_recovered_buckets(view.get_map(), kReplacedPrefix);
    ids.insert(ids.begin(), replaced_ids.begin(), replaced_ids.end());
  }
  std::erase_if(ids, [&](BucketId id) { return !matches_name(id, name); });
  if (ids.empty()) {
    return Status(StatusCode::kNotFound,
                  fmt::format("no recovered bucket had the name {:?}", name));
  }
  const BucketId id = ids.back();
  const std::string old_name = view.get_map().buckets.at(id).name;
  if (view.get_map().bucket_ids.contains(name)) {
    return Status(
        StatusCode::kAlreadyExists,
        fmt::format("bucket {:?} exists: delete it, so that {} can have its name", name, old_name));
  }
  rename_bucket(view.get_draft().edit_bucket(id), id, name);
  const std::string text = fmt::format("bucket {} has its name {:?} again", old_name, name);
  view.get_draft().add_event(text);
  return make_message_result(text);
}

void add_recovered_bucket_problem(const ClusterMap& map, proto::ClusterStatus& status) {
  const std::vector<BucketId> ids = list_recovered_buckets(map);
  if (!ids.empty()) status.add_problems(describe_recovered_buckets(ids));
}

}  // namespace picket
