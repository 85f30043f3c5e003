#include "gateway/lifecycle/version_history.h"

#include <algorithm>

namespace picket::gateway {
namespace {

constexpr uint64_t kCheckpointsPerAge = 16;

Version decode_version(const proto::GroupVersion& version) {
  return {Epoch{version.epoch()}, version.sequence()};
}

}  // namespace

void raise_version(GroupVersions& versions, GroupId group, Version version) {
  Version& highest = versions[group];
  highest = std::max(highest, version);
}

GroupVersions find_expired_versions(const proto::ExpiryProgress& progress, uint64_t now_ms,
                                    uint64_t age_ms) {
  GroupVersions versions;
  for (const proto::VersionCheckpoint& checkpoint : progress.checkpoints()) {
    if (checkpoint.time_ms() + age_ms > now_ms) break;
    for (const auto& [group, version] : checkpoint.versions()) {
      raise_version(versions, GroupId{group}, decode_version(version));
    }
  }
  return versions;
}

void add_checkpoint(proto::ExpiryProgress& progress, const GroupVersions& versions, uint64_t age_ms,
                    uint64_t min_age_ms) {
  const uint64_t now_ms = progress.elapsed_ms();
  auto& checkpoints = *progress.mutable_checkpoints();
  for (int index = checkpoints.size() - 1; index > 0; --index) {
    const proto::VersionCheckpoint& earlier = checkpoints[index - 1];
    proto::VersionCheckpoint& later = checkpoints[index];
    const uint64_t later_age_ms = now_ms - later.time_ms();
    const uint64_t span_ms = later.time_ms() - earlier.first_time_ms();
    if (later_age_ms < age_ms && span_ms > later_age_ms / kCheckpointsPerAge) continue;
    // `later` has the higher version of each of its groups, and insert() keeps that.
    later.mutable_versions()->insert(earlier.versions().begin(), earlier.versions().end());
    later.set_first_time_ms(earlier.first_time_ms());
    checkpoints.DeleteSubrange(index - 1, 1);
  }
  GroupVersions known_versions = find_expired_versions(progress, now_ms, 0);
  for (const auto& [group, version] : versions) {
    if (version <= known_versions[group]) continue;
    if (checkpoints.empty() ||
        checkpoints.rbegin()->first_time_ms() + min_age_ms / kCheckpointsPerAge < now_ms) {
      checkpoints.Add()->set_first_time_ms(now_ms);
    }
    proto::VersionCheckpoint& checkpoint = *checkpoints.rbegin();
    checkpoint.set_time_ms(now_ms);
    proto::GroupVersion& stored_version = (*checkpoint.mutable_versions())[to_number(group)];
    stored_version.set_epoch(to_number(version.epoch));
    stored_version.set_sequence(version.sequence);
  }
}

}  // namespace picket::gateway
