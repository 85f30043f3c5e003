// F11: divides the writes of a replication's destination into those before and after a failover.
#pragma once

#include <chrono>
#include <string>
#include <variant>
#include <vector>

#include "cli/session.h"

namespace picket {

// Where the log of each group ended. Later writes have higher versions, also after a split.
struct FailoverPoint {
  uint64_t cluster_id = 0;
  BucketId bucket{};
  Epoch map_epoch{};
  uint32_t feature_version = 0;
  bool is_versioned = false;  // Each later delete of a key adds a marker.
  GroupLayout layout;
  std::vector<Version> last_versions;  // By GroupLayout::get_index().
};

// These throw StatusError.
BucketId require_bucket_id(const ClusterMap& map, const std::string& bucket);
// Waits for every group to have an active primary.
FailoverPoint fetch_failover_point(Session& session, const std::string& bucket);
// Refuses to replace a file, because a later point would count the application's writes as copies.
void save_failover_point(const FailoverPoint& point, const std::string& path);
FailoverPoint load_failover_point(const std::string& path);

// A time stands in for a point that was not recorded.
using Failover = std::variant<FailoverPoint, std::chrono::system_clock::time_point>;

// The clocks of a cluster and of its S3 clients may differ by this much.
inline constexpr std::chrono::minutes kMaxFailoverTimeError{15};

enum class WriteOrder : uint8_t { kBefore, kAfter, kUnknown };

// Relates the write of `key` with `version` and `time` to the failover.
WriteOrder get_write_order(const Failover& failover, const std::string& key, Version version,
                           std::chrono::system_clock::time_point time);

}  // namespace picket
