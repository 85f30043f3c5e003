// Looks up the object or the version that a request names, within the sender's rights.
//
// Without the right history, a version id can name only the current object. Such a request reads
// that object and compares the id, so no outdated view of the bucket's versioning can reveal an
// older version.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "gateway/server/exchange.h"

namespace picket::gateway {

// Whether the cluster's feature version allows versions and tags.
bool supports_versions(const Exchange& exchange);
// Throws NotImplemented otherwise.
void require_version_support(const Exchange& exchange);
// As of the gateway's map.
Versioning get_versioning(const Exchange& exchange, std::string_view bucket);

struct ObjectTarget {
  // These throw S3Error if the version id is malformed.
  static ObjectTarget create(std::string_view bucket, std::string_view key,
                             std::optional<std::string_view> version_id);
  static ObjectTarget from_request(const Request& request);

  std::string bucket;
  std::string key;
  std::string version_id;  // Empty for the current object.
  bool is_copy_source = false;
};

// Whether `target` has a version id, and the sender may read noncurrent versions.
bool reads_history(const Exchange& exchange, const ObjectTarget& target);

using ReaderResult = Result<std::shared_ptr<ObjectReader>>;

// Both throw S3Error for every failure but kInvalidRange. Neither returns a delete marker.
Task<ObjectInfo> stat_target(Exchange& exchange, const ObjectTarget& target);
Task<ReaderResult> open_target(Exchange& exchange, const ObjectTarget& target,
                               const ReadOptions& options);

// Only refines the answer for a key that has no object, so it also returns nothing if it fails.
Task<std::optional<ObjectInfo>> find_latest_marker(Exchange& exchange, const ObjectTarget& target);

// Throws what a sender without `version_right` gets for a version that is not the current object.
[[noreturn]] void refuse_version(const Exchange& exchange, const ObjectTarget& target,
                                 Rights version_right);
// Throws what the sender gets if `target` is absent or is a delete marker.
Task<> refuse_absent_target(Exchange& exchange, const ObjectTarget& target);

// Whether responses name this version. Those of a bucket that never had versioning do not.
bool has_visible_version(const Exchange& exchange, std::string_view bucket,
                         std::string_view version_id);
// These name a version of the request's object, in the response and in the access log.
void report_read_version(Exchange& exchange, const std::string& version_id);
void report_written_version(Exchange& exchange, const std::string& version_id);

}  // namespace picket::gateway
