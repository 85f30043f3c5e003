#include "jobs/expiry/gateway_progress.h"

#include "base/checksum.h"
#include "base/storage_key.h"
#include "client/objects/upload.h"
#include "gateway/protocol/digest.h"
#include "gateway/protocol/text.h"
#include "monitor_client/command_kind.h"

namespace picket::expiry {
namespace {

constexpr std::string_view kProgressPrefix = "expiry/";

// A record has every group of the cluster in each checkpoint.
void keep_groups(proto::ExpiryProgress& record, const std::set<GroupId>& groups) {
  for (proto::VersionCheckpoint& checkpoint : *record.mutable_checkpoints()) {
    proto::VersionCheckpoint subset;
    subset.set_time_ms(checkpoint.time_ms());
    for (const GroupId group : groups) {
      const auto entry = checkpoint.versions().find(to_number(group));
      if (entry != checkpoint.versions().end()) subset.mutable_versions()->insert(*entry);
    }
    checkpoint.Swap(&subset);
  }
}

}  // namespace

Version PrefixProgress::find_expired_version(GroupId group, uint64_t age_ms) const {
  Version version;
  if (record == nullptr) return version;
  for (const proto::VersionCheckpoint& checkpoint : record->checkpoints()) {
    if (checkpoint.time_ms() + age_ms > record->elapsed_ms() + extra_ms) break;
    const auto entry = checkpoint.versions().find(to_number(group));
    if (entry != checkpoint.versions().end()) {
      version = std::max(version, get_version(entry->second));
    }
  }
  return version;
}

bool PrefixProgress::is_upload_expired(std::string_view upload_id, uint64_t age_ms) const {
  if (record == nullptr) return false;
  const auto entry = record->upload_times_ms().find(format_upload_id(upload_id));
  return entry != record->upload_times_ms().end() &&
         entry->second + age_ms <= record->elapsed_ms() + extra_ms;
}

GroupId find_initial_group(const ClusterMap& map, GroupId group) {
  const GroupLayout layout = map.get_layout();
  return layout.find_group_at(0, layout.get_range(group).first);
}

std::string make_progress_key(BucketId bucket, std::string_view prefix) {
  return fmt::format(
      "{}{}/{}", kProgressPrefix, to_number(bucket),
      gateway::encode_hex(gateway::compute_digest(gateway::Algorithm::kSha256, prefix)));
}

const proto::ExpiryProgress* GatewayProgress::find_record(BucketId bucket,
                                                          std::string_view prefix) const {
  if (records.empty()) return nullptr;
  const auto entry = records.find(make_progress_key(bucket, prefix));
  return entry == records.end() ? nullptr : &entry->second;
}

Task<GatewayProgress> load_gateway_progress(const ExpiryContext& context,
                                            const std::set<GroupId>& initial_groups) {
  GatewayProgress progress{.groups = initial_groups};
  const auto bucket = context.get_map().bucket_ids.find(kConfigurationBucket);
  if (bucket == context.get_map().bucket_ids.end()) co_return progress;
  const std::string bucket_name(kConfigurationBucket);
  ScanSpec spec{.prefix = make_storage_key(KeySpace::kObject, bucket->second, kProgressPrefix)};
  std::string versions;
  for (size_t row_count = kMaxListLimit; row_count == kMaxListLimit;) {
    const std::vector<proto::ObjectRecord> rows = co_await context.scan_page(spec, kMaxListLimit);
    row_count = rows.size();
    for (const proto::ObjectRecord& row : rows) {
      spec.start_after = row.key();
      const std::string key = row.key().substr(kStorageKeyPrefixBytes);
      // A large record has chunks.
      Completion<Result<Object>> read;
      context.client.get(bucket_name, key, {}, read.get_callback());
      Result<Object> result = co_await read;
      if (result.status().code() == StatusCode::kNotFound) continue;
      const Object object = gateway::take_value(std::move(result));
      proto::ExpiryProgress record;
      if (!record.ParseFromString(std::string(object.body.view()))) continue;
      if (record.group_count() != context.get_map().get_layout().initial_count) {
        record.clear_checkpoints();
      }
      keep_groups(record, initial_groups);
      progress.records.emplace(key, std::move(record));
      const Version version = object.info.version;
      versions += fmt::format("{} {}.{} ", key, to_number(version.epoch), version.sequence);
    }
  }
  progress.hash = compute_checksum(versions);
  co_return progress;
}

}  // namespace picket::expiry
