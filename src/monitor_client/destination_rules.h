// F5: the rules about destinations that the monitors, the gateways and the commands share.
#pragma once

#include <string_view>

#include "picket/result.h"
#include "proto/destination.pb.h"

namespace picket {

// Standard Webhooks writes a secret as this prefix and its bytes in base64.
inline constexpr std::string_view kWebhookSecretPrefix = "whsec_";

// Gateways below this feature version ignore protection_epoch and is_being_removed of a
// ReplicationState, and replicate an expiry that follows a loss.
inline constexpr uint32_t kProtectedSyncFeatureVersion = 6;
// F9: those gateways neither deliver nor sync unless `destination_checksum` matches their record of
// the destination. So the monitors XOR it with this in each state that they would misread.
inline constexpr uint64_t kChecksumFenceMask = 0x6666'6666'6666'6666;

bool permits_bucket(const proto::Destination& destination, std::string_view bucket_name);
// Fails unless `destination`, which is null if `name` does not exist, may get the bucket's events.
// The error does not tell a missing destination from one for other buckets.
Status check_destination_use(const proto::Destination* destination, std::string_view name,
                             std::string_view bucket_name);

}  // namespace picket
