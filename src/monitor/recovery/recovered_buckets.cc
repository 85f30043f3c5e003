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

bool has_successor(const ClusterMap& map, BucketId id, const std::set<BucketId>& stored_buckets) {
  return std::ranges::any_of(stored_buckets, [&](BucketId other) {
    return get_serial_number(other) > get_serial_number(id) && map.buckets.contains(other) &&
           matches_name(other, map.buckets.at(id).name);
  });
}

std::string mark_as_replaced(ClusterMap& map, BucketId id,
                             std::string_view prefix = kReplacedPrefix) {
  const std::string new_name = make_recovered_name(id, prefix);
  if (map.bucket_ids.contains(new_name)) return "";
  const std::string name = map.buckets.at(id).name;
  rename_bucket(map, id, new_name);
  return fmt::format("; {:?} was an earlier bucket with the same name, and is now {}", name,
                     new_name);
}

}  // namespace

std::string add_recovered_buckets(const std::set<BucketId>& stored_buckets,
                                  std::chrono::system_clock::time_point time, ClusterMap& map) {
  if (PICKET_WEAKENED("rebuild_without_stored_buckets")) return {};
  std::vector<BucketId> ids;
  size_t omitted_count = 0;
  for (const BucketId id : stored_buckets) {
    map.last_bucket_id = std::max(map.last_bucket_id, id);
    const std::string name = make_recovered_name(id);
    if (map.buckets.size() < kMaxBucketCount && map.bucket_ids.emplace(name, id).second) {
      map.buckets[id] = {.name = name, .creation_time = time};
      ids.push_back(id);
    } else {
      ++omitted_count;
    }
  }
  std::string text = ids.empty() ? "" : "; " + describe_recovered_buckets(ids);
  if (omitted_count != 0) {
    text += fmt::format("; {} further buckets were omitted, because a map holds at most {}",
                        omitted_count, kMaxBucketCount);
  }
  return text;
}

// A hash can collide, so only an operator assigns the name.
std::string release_reused_names(const std::set<BucketId>& stored_buckets, ClusterMap& map) {
  std::string text;
  for (const auto& [id, bucket] : map.buckets) {
    if (has_successor(map, id, stored_buckets)) text += mark_as_replaced(map, id);
  }
  return text;
}

std::string release_reused_names(const std::set<BucketId>& stored_buckets, Draft& draft) {
  std::string text;
  for (const auto& [id, bucket] : draft.get_map().buckets) {
    if (!has_successor(draft.get_map(), id, stored_buckets)) continue;
    text += mark_as_replaced(draft.edit_bucket(id), id, kRecoveredPrefix);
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
  Draft& draft = view.get_draft();
  const ClusterMap& map = view.get_map();
  const auto list_candidates = [&](std::string_view prefix) {
    std::vector<BucketId> ids = list_recovered_buckets(map, prefix);
    std::erase_if(ids, [&](BucketId id) { return !matches_name(id, name); });
    return ids;
  };
  const bool is_name_used = map.bucket_ids.contains(name);
  std::vector<BucketId> ids = list_candidates(kRecoveredPrefix);
  // An earlier bucket may have got objects before a late disk brought its successor.
  const std::optional<proto::ForcedRebuild>& rebuild = draft.get_tables().forced_rebuild;
  const auto is_late = [&](BucketId id) {
    return rebuild && to_number(id) > rebuild->last_bucket_id();
  };
  if (ids.size() > 1 && is_late(ids.back())) {
    return Status(
        StatusCode::kAlreadyExists,
        fmt::format("{} may have had the name {:?} since the rebuild, and {} had it before: save "
                    "the objects of one elsewhere and delete it, then repeat the command",
                    map.buckets.at(ids.front()).name, name, map.buckets.at(ids.back()).name));
  }
  if (ids.empty() && !is_name_used) ids = list_candidates(kReplacedPrefix);
  if (ids.empty()) {
    return Status(StatusCode::kNotFound,
                  fmt::format("no recovered bucket had the name {:?}", name));
  }
  if (is_name_used && map.bucket_ids.at(name) < ids.back()) {
    return Status(StatusCode::kAlreadyExists,
                  fmt::format("an earlier bucket has the name {:?}: save its objects elsewhere and "
                              "delete it, so that {} can have the name",
                              name, map.buckets.at(ids.back()).name));
  }
  std::string text = fmt::format("bucket {:?} exists, and keeps its name", name);
  if (!is_name_used) {
    text = fmt::format("bucket {} has its name {:?} again", map.buckets.at(ids.back()).name, name);
    rename_bucket(draft.edit_bucket(ids.back()), ids.back(), name);
    ids.pop_back();
  }
  for (const BucketId id : ids) text += mark_as_replaced(draft.edit_bucket(id), id);
  draft.add_event(text);
  return make_message_result(text);
}

void add_recovered_bucket_problem(const ClusterMap& map, proto::ClusterStatus& status) {
  const std::vector<BucketId> ids = list_recovered_buckets(map);
  if (!ids.empty()) status.add_problems(describe_recovered_buckets(ids));
}

}  // namespace picket
