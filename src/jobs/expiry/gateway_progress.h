// The ages that the gateways of releases up to 0.4.0 have recorded, which remain lower bounds.
//
// Such gateways may still run, and go on with their records. Nodes never change them.
#pragma once

#include <map>
#include <set>
#include <string>

#include "jobs/expiry/expiry_context.h"
#include "proto/lifecycle.pb.h"

namespace picket::expiry {

// One prefix's record, `extra_ms` or more after it was written.
struct PrefixProgress {
  // Returns the highest version of an initial group that is `age_ms` old.
  [[nodiscard]] Version find_expired_version(GroupId group, uint64_t age_ms) const;
  [[nodiscard]] bool is_upload_expired(std::string_view upload_id, uint64_t age_ms) const;

  const proto::ExpiryProgress* record = nullptr;
  uint64_t extra_ms = 0;
};

struct GatewayProgress {
  // Null if the prefix has no record.
  [[nodiscard]] const proto::ExpiryProgress* find_record(BucketId bucket,
                                                         std::string_view prefix) const;

  std::set<GroupId> groups;  // The initial groups whose versions `records` contain.
  std::map<std::string, proto::ExpiryProgress> records;  // By key.
  uint64_t hash = 0;                                     // Of their keys and versions.
};

// Returns `group` or its ancestor, as the records number it.
GroupId find_initial_group(const ClusterMap& map, GroupId group);
// Returns the key in kConfigurationBucket of a prefix's record.
std::string make_progress_key(BucketId bucket, std::string_view prefix);

Task<GatewayProgress> load_gateway_progress(const ExpiryContext& context,
                                            const std::set<GroupId>& initial_groups);

}  // namespace picket::expiry
