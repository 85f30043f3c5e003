// Properties of administrative commands that both the monitors and their clients rely on.
#pragma once

#include <chrono>
#include <string_view>

#include "proto/admin.pb.h"

namespace picket {

// Release 0.2.0 stored the buckets' documents in this bucket, and releases up to 0.4.0 the
// progress of lifecycle rules. No access key reaches it.
inline constexpr std::string_view kConfigurationBucket = "picket.gateway";

// A backup is no larger than a snapshot of the monitors' log, which has this limit too.
inline constexpr size_t kMaxBackupBytes = size_t{1} << 30;
// It fits in the envelope of a client's message.
inline constexpr size_t kBackupPageBytes = size_t{512} << 10;
// How long a gateway uses its keys and documents after the start of their confirmation.
inline constexpr std::chrono::seconds kConfigurationLeaseDuration{3};

// A query changes nothing, so it may run twice, and its timeout is a definite failure.
inline bool is_query(const proto::AdminRequest& request) {
  return request.has_sync_map() || request.has_get_status() || request.has_get_group() ||
         request.has_list_events() || request.has_get_scrub() || request.has_check_stop() ||
         request.has_list_access_keys() || request.has_get_backup() || request.has_preview_loss() ||
         request.has_preview_discard() || request.has_list_public_keys() ||
         request.has_upload_backup() || request.has_list_lifecycle_rules() ||
         request.has_list_destinations() || request.has_get_replication();
}

}  // namespace picket
