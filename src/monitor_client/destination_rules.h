// F5: the rules about destinations that the monitors, the gateways and the commands share.
#pragma once

#include <string_view>

#include "picket/result.h"
#include "proto/destination.pb.h"

namespace picket {

// Standard Webhooks writes a secret as this prefix and its bytes in base64.
inline constexpr std::string_view kWebhookSecretPrefix = "whsec_";

bool permits_bucket(const proto::Destination& destination, std::string_view bucket_name);
// Fails unless `destination`, which is null if `name` does not exist, may get the bucket's events.
// The error does not tell a missing destination from one for other buckets.
Status check_destination_use(const proto::Destination* destination, std::string_view name,
                             std::string_view bucket_name);

}  // namespace picket
