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
// Throws NotImplemented otherwise, or ServiceUnavailable if the request's bucket has versioning.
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

// Returns the newest object or delete marker of the target's key, if there is one.
Task<std::optional<ObjectInfo>> find_newest_version(Exchange& exchange, const ObjectTarget& target);

// Throws what a sender without `version_right` gets for a version that is not the current object.
[[noreturn]] void refuse_version(const Exchange& exchange, const ObjectTarget& target,
                                 Rights version_right);
// For a call that has found no object for `target`. A second read tells a delete marker from an
// absent version, and this throws the matching error. It returns if that read finds an object: the
// caller must then repeat its call, so that no answer combines two states of the key.
Task<> refuse_absent_target(Exchange& exchange, const ObjectTarget& target);
// Throws SlowDown if `attempt`, counted from 0, exceeds the limit on such repetitions.
void check_attempt_count(int attempt);

// Whether responses name this version. Those of a bucket that never had versioning do not.
bool has_visible_version(const Exchange& exchange, std::string_view bucket,
                         std::string_view version_id);
// These name a version of the request's object, in the response and in the access log.
void report_read_version(Exchange& exchange, const std::string& version_id);
void report_written_version(Exchange& exchange, const std::string& version_id);

}  // namespace picket::gateway
