#include "monitor/recovered_buckets.h"

#include <fmt/format.h>

#include "base/storage_key.h"
#include "base/test_hooks.h"

namespace picket {
namespace {

constexpr std::string_view kNamePrefix = "recovered-";

std::string make_recovered_name(BucketId id) {
  return fmt::format("{}{:016x}", kNamePrefix, to_number(id));
}

// Oldest first.
std::vector<BucketId> list_recovered_buckets(const ClusterMap& map) {
  std::vector<BucketId> ids;
  for (auto item = map.bucket_ids.lower_bound(kNamePrefix);
       item != map.bucket_ids.end() && item->first.starts_with(kNamePrefix); ++item) {
    if (item->first == make_recovered_name(item->second)) ids.push_back(item->second);
  }
  return ids;
}

// Whether `id` is one that a bucket called `name` can get.
bool matches_name(BucketId id, std::string_view name) {
  return make_bucket_id(name, id, /*step=*/0) == id;
}

std::string describe_recovered_buckets(const std::vector<BucketId>& ids) {
  return fmt::format(
      "{} buckets were found on the nodes without their names (such as {}): run `picket monitor "
      "restore-bucket NAME` for each",
      ids.size(), make_recovered_name(ids.front()));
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
  if (omitted_count != 0) {
    text += fmt::format("; {} further buckets were omitted, because a map holds at most {}",
                        omitted_count, kMaxBucketCount);
  }
  return text;
}

// If the name was used several times since the backup, the newest bucket had it last.
CommandResult restore_bucket_name(ClusterView& view, const std::string& name) {
  if (Status status = check_bucket_name(name); !status.ok()) return status;
  std::vector<BucketId> ids = list_recovered_buckets(view.get_map());
  std::erase_if(ids, [&](BucketId id) { return !matches_name(id, name); });
  if (ids.empty()) {
    return Status(StatusCode::kNotFound,
                  fmt::format("no recovered bucket had the name {:?}", name));
  }
  const BucketId id = ids.back();
  const std::string old_name = make_recovered_name(id);
  if (view.get_map().bucket_ids.contains(name)) {
    return Status(
        StatusCode::kAlreadyExists,
        fmt::format("bucket {:?} exists: delete it, so that {} can have its name", name, old_name));
  }
  ClusterMap& map = view.get_draft().edit_bucket(id);
  map.bucket_ids.erase(old_name);
  map.bucket_ids[name] = id;
  map.buckets.at(id).name = name;
  const std::string text = fmt::format("bucket {} has its name {:?} again", old_name, name);
  view.get_draft().add_event(text);
  return make_message_result(text);
}

void add_recovered_bucket_problem(const ClusterMap& map, proto::ClusterStatus& status) {
  const std::vector<BucketId> ids = list_recovered_buckets(map);
  if (!ids.empty()) status.add_problems(describe_recovered_buckets(ids));
}

}  // namespace picket
