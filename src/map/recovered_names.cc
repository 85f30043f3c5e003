#include "map/recovered_names.h"

#include <fmt/format.h>

namespace picket {

std::string make_recovered_name(BucketId id, std::string_view prefix) {
  return fmt::format("{}{:016x}", prefix, to_number(id));
}

std::vector<BucketId> list_recovered_buckets(const ClusterMap& map, std::string_view prefix) {
  std::vector<BucketId> ids;
  for (auto item = map.bucket_ids.lower_bound(prefix);
       item != map.bucket_ids.end() && item->first.starts_with(prefix); ++item) {
    if (item->first == make_recovered_name(item->second, prefix)) ids.push_back(item->second);
  }
  return ids;
}

Status check_bucket_list(const ClusterMap& map) {
  if (!map.groups.empty()) return {};
  return {StatusCode::kUnavailable, "the cluster has no placement groups yet"};
}

Status make_missing_bucket_error(const ClusterMap& map, std::string_view name) {
  if (Status status = check_bucket_list(map); !status.ok()) return status;
  for (const BucketId id : list_recovered_buckets(map)) {
    if (!matches_name(id, name)) continue;
    return {StatusCode::kUnavailable,
            fmt::format("bucket {:?} was recovered as {}: run `picket monitor restore-bucket {}`",
                        name, make_recovered_name(id), name)};
  }
  return {StatusCode::kNoBucket, fmt::format("bucket {:?} does not exist", name)};
}

}  // namespace picket
