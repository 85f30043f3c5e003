#include "monitor/recovery/late_disks.h"

#include <fmt/format.h>

#include "base/bucket_id.h"
#include "base/test_hooks.h"
#include "monitor/commands/public_access.h"
#include "monitor/recovery/disk_layout.h"
#include "monitor/recovery/recovered_buckets.h"

namespace picket {
namespace {

// A node whose index cannot be scanned must boot, so that its peers can replace it.
constexpr Duration kListingTimeout = std::chrono::seconds(60);

}  // namespace

bool LateDisks::is_late(const proto::BootRequest& request) const {
  const std::optional<proto::ForcedRebuild>& rebuild =
      view_.get_draft().get_tables().forced_rebuild;
  return rebuild && request.cluster_id() == view_.get_map().cluster_id &&
         request.last_boot_id() < rebuild->epoch() && !PICKET_WEAKENED("ignore_late_disks");
}

bool LateDisks::awaits_buckets(const proto::BootRequest& request) {
  if (!is_late(request) || !request.is_listing_buckets()) return false;
  const TimePoint now = view_.get_time();
  const auto start = listing_start_times_.try_emplace(NodeId{request.node()}, now).first;
  return now - start->second < kListingTimeout;
}

void LateDisks::follow_disk(const proto::BootRequest& request) {
  if (!is_late(request)) return;
  listing_start_times_.erase(NodeId{request.node()});
  Draft& draft = view_.get_draft();
  const ClusterMap& map = view_.get_map();
  const proto::ForcedRebuild& rebuild = *draft.get_tables().forced_rebuild;
  std::string text;
  const uint32_t version = std::min(get_min_feature_version(request), kFeatureVersion);
  if (version > map.feature_version) {
    draft.edit_globals().feature_version = version;
    text += fmt::format("; the feature version is {}", version);
  }
  std::set<BucketId> ids;
  for (const uint64_t number : request.bucket_ids()) {
    const BucketId id{number};
    if (number > rebuild.last_bucket_id() && !map.buckets.contains(id) &&
        get_serial_number(id) <= rebuild.last_skipped_serial_number()) {
      ids.insert(id);
    }
  }
  for (const BucketId id : ids) draft.edit_bucket(id);
  if (!ids.empty()) {
    text += add_recovered_buckets(ids, view_.get_runtime().get_wall_time(), draft.edit_globals());
    text += release_reused_names(ids, draft);
  }
  for (const BucketId id : ids) {
    if (!map.buckets.contains(id)) continue;
    draft.put_document(make_suspended_block(draft.get_tables(), id, draft.get_next_epoch()));
  }
  for (const uint64_t number : request.versioned_bucket_ids()) {
    const auto bucket = map.buckets.find(BucketId{number});
    if (bucket == map.buckets.end() || bucket->second.versioning != Versioning::kOff) continue;
    draft.edit_bucket(bucket->first).buckets.at(bucket->first).versioning = Versioning::kEnabled;
    text += fmt::format("; enabled the versioning of bucket {:?}", bucket->second.name);
  }
  if (text.empty()) return;
  draft.add_event(
      fmt::format("the disk of node {} is newer than the rebuild's map{}", request.node(), text));
}

}  // namespace picket
