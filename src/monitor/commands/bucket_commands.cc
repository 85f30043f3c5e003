#include <fmt/format.h>

#include "base/storage_key.h"
#include "base/test_hooks.h"
#include "map/recovered_names.h"
#include "monitor/commands/admin_commands.h"
#include "monitor/commands/gateway_versions.h"

namespace picket {
namespace {

proto::AdminResult make_bucket_result(BucketId id, Epoch mark_epoch) {
  proto::AdminResult result;
  result.mutable_bucket()->set_bucket_id(to_number(id));
  result.mutable_bucket()->set_mark_epoch(to_number(mark_epoch));
  return result;
}

void erase_documents(Draft& draft, BucketId id) {
  for (int number = 0; number < proto::DocumentKind_ARRAYSIZE; ++number) {
    const auto kind = static_cast<proto::DocumentKind>(number);
    if (!draft.get_tables().documents.contains({id, kind})) continue;
    proto::BucketDocument erasure;
    erasure.set_bucket_id(to_number(id));
    erasure.set_kind(kind);
    draft.put_document(erasure);
  }
}

}  // namespace

CommandResult BucketCommands::create_bucket(const std::string& name, uint32_t partition_depth) {
  if (Status status = check_bucket_name(name); !status.ok()) return status;
  if (Status status = check_partition_depth(partition_depth, view_.get_map().feature_version);
      !status.ok())
    return status;
  if (view_.get_map().groups.empty()) {
    return Status(StatusCode::kUnavailable,
                  fmt::format("cannot create a bucket before the groups exist, which takes {} "
                              "nodes (initial_node_count)",
                              view_.get_settings().initial_node_count));
  }
  if (view_.get_map().bucket_ids.contains(name)) {
    // The caller will use the bucket, so an unfinished deletion must not remove it.
    const BucketId existing_id = view_.get_map().bucket_ids.at(name);
    if (view_.get_map().buckets.at(existing_id).deleting) clear_mark(existing_id);
    return Status(StatusCode::kAlreadyExists, fmt::format("bucket {:?} already exists", name));
  }
  // A new bucket would hide the objects of a recovered one with its name.
  if (Status status = make_missing_bucket_error(view_.get_map(), name);
      status.code() != StatusCode::kNoBucket) {
    return status;
  }
  if (view_.get_map().buckets.size() >= kMaxBucketCount) {
    return Status(StatusCode::kNoSpace,
                  fmt::format("the cluster has {} buckets, which is the limit", kMaxBucketCount));
  }
  const std::optional<BucketId> next_id =
      make_bucket_id(name, view_.get_map().last_bucket_id, /*step=*/1, partition_depth);
  if (!next_id) return Status(StatusCode::kNoSpace, "the cluster has used every bucket id");
  const BucketId id = *next_id;
  const bool has_deleted_buckets =
      get_serial_number(view_.get_map().last_bucket_id) != view_.get_map().buckets.size();
  if (partition_depth != 0 && has_deleted_buckets) restart_intervals();
  Draft& draft = view_.get_draft();
  ClusterMap& map = draft.edit_bucket(id);
  // No earlier release can have stored an object without a bucket.
  if (map.last_bucket_id == BucketId{}) map.has_only_ordered_times = true;
  map.last_bucket_id = id;
  map.buckets[id] = {.name = name, .creation_time = view_.get_runtime().get_wall_time()};
  map.bucket_ids[name] = id;
  draft.add_event(fmt::format("created bucket {:?}", name));
  return make_bucket_result(id, Epoch{});
}

CommandResult BucketCommands::mark_bucket(const std::string& name) {
  if (Status status = check_bucket_name(name); !status.ok()) return status;
  const auto found = view_.get_map().bucket_ids.find(name);
  if (found == view_.get_map().bucket_ids.end()) {
    return make_missing_bucket_error(view_.get_map(), name);
  }
  const BucketId id = found->second;
  if (!view_.get_map().buckets.at(id).deleting) {
    BucketRecord& bucket = view_.get_draft().edit_bucket(id).buckets.at(id);
    bucket.deleting = true;
    bucket.mark_epoch = view_.get_draft().get_next_epoch();
  }
  mark_times_[id] = view_.get_time();
  return make_bucket_result(id, view_.get_map().buckets.at(id).mark_epoch);
}

bool BucketCommands::is_in_force(const proto::BucketMark& mark) const {
  const auto found = view_.get_map().buckets.find(BucketId{mark.bucket_id()});
  return found != view_.get_map().buckets.end() && found->second.deleting &&
         found->second.mark_epoch == Epoch{mark.mark_epoch()};
}

CommandResult BucketCommands::remove_bucket(const proto::BucketMark& mark) {
  const BucketId id{mark.bucket_id()};
  if (!view_.get_map().buckets.contains(id)) {
    return Status(StatusCode::kNoBucket, "the bucket has already been deleted");
  }
  if (!is_in_force(mark)) {
    return Status(StatusCode::kConditionFailed,
                  "the bucket has accepted puts since it was found empty; delete it again");
  }
  if (view_.get_map().buckets.at(id).versioning != Versioning::kOff &&
      !mark.has_checked_history()) {
    clear_mark(id);
    return Status(StatusCode::kNotEmpty,
                  "the bucket may hold versions, which this client cannot see: upgrade the client");
  }
  if (!view_.get_map().buckets.at(id).subscriptions.empty() && !mark.has_checked_history()) {
    clear_mark(id);
    return Status(
        StatusCode::kNotEmpty,
        "the bucket may have pending events, which this client cannot see: upgrade the client");
  }
  ClusterMap& map = view_.get_draft().edit_bucket(id);
  const std::string name = map.buckets.at(id).name;
  map.buckets.erase(id);
  map.bucket_ids.erase(name);
  mark_times_.erase(id);
  if (get_partition_depth(id) != 0) restart_intervals();
  erase_documents(view_.get_draft(), id);
  view_.get_draft().add_event(fmt::format("deleted bucket {:?}", name));
  return proto::AdminResult();
}

CommandResult BucketCommands::unmark_bucket(const proto::BucketMark& mark) {
  if (is_in_force(mark)) clear_mark(BucketId{mark.bucket_id()});
  return proto::AdminResult();
}

CommandResult BucketCommands::renew_mark(const proto::BucketMark& mark) {
  if (is_in_force(mark)) mark_times_[BucketId{mark.bucket_id()}] = view_.get_time();
  return proto::AdminResult();
}

CommandResult BucketCommands::set_versioning(const proto::VersioningChange& change) {
  const std::string& name = change.name();
  if (Status status = check_bucket_name(name); !status.ok()) return status;
  if (change.versioning() != proto::VERSIONING_ENABLED &&
      change.versioning() != proto::VERSIONING_SUSPENDED) {
    return Status(StatusCode::kInvalidArgument,
                  "versioning can be enabled or suspended, but not turned off");
  }
  const auto found = view_.get_map().bucket_ids.find(name);
  if (found == view_.get_map().bucket_ids.end())
    return make_missing_bucket_error(view_.get_map(), name);
  if (Status status = check_version_support(view_.get_map()); !status.ok()) return status;
  const BucketId id = found->second;
  const auto versioning = static_cast<Versioning>(change.versioning());
  if (view_.get_map().buckets.at(id).versioning == versioning) return proto::AdminResult();
  if (view_.get_map().buckets.at(id).versioning == Versioning::kOff) {
    Status status = check_gateway_versions(view_.get_draft(), kVersioningFeatureVersion);
    if (!status.ok()) return status;
  }
  view_.get_draft().edit_bucket(id).buckets.at(id).versioning = versioning;
  view_.get_draft().add_event(
      fmt::format("{} the versioning of bucket {:?}",
                  versioning == Versioning::kEnabled ? "enabled" : "suspended", name));
  return proto::AdminResult();
}

// A bucket that reuses a name with another partition depth has its keys in other groups. Their
// versions still increase, because a version begins with the epoch of its group's interval.
void BucketCommands::restart_intervals() {
  if (PICKET_WEAKENED("keep_intervals_across_partition_depths")) return;
  for (const GroupId group : view_.get_map().get_group_ids()) {
    view_.update_group(group, view_.get_map().get_group(group), /*restarts_interval=*/true);
  }
}

void BucketCommands::clear_mark(BucketId id) {
  BucketRecord& bucket = view_.get_draft().edit_bucket(id).buckets.at(id);
  bucket.deleting = false;
  bucket.mark_epoch = {};
  mark_times_.erase(id);
}

void BucketCommands::cancel_deletion(const proto::AdminRequest& request) {
  const ClusterMap& map = view_.get_map();
  BucketId id{request.change_document().document().bucket_id()};
  const std::string& name = request.change_subscriptions().puts().empty()
                                ? request.set_versioning().name()
                                : request.change_subscriptions().bucket();
  if (const auto named = map.bucket_ids.find(name); named != map.bucket_ids.end())
    id = named->second;
  const auto bucket = map.buckets.find(id);
  if (bucket != map.buckets.end() && bucket->second.deleting) clear_mark(id);
}

void BucketCommands::expire_marks() {
  for (const auto& [id, bucket] : view_.get_map().buckets) {
    if (!bucket.deleting) continue;
    const TimePoint mark_time = mark_times_.try_emplace(id, view_.get_time()).first->second;
    if (view_.get_time() - mark_time < view_.get_settings().bucket_mark_timeout) continue;
    PICKET_COVER("bucket_mark_expired");
    clear_mark(id);
    view_.get_draft().add_event(
        fmt::format("the deletion of bucket {:?} was abandoned by its client", bucket.name));
  }
}

}  // namespace picket
