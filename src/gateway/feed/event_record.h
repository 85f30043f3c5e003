// S3's names for events, and its JSON record of one.
#pragma once

#include <string>
#include <string_view>

#include "client/feed/feed_consumer.h"
#include "gateway/gateway_settings.h"

namespace picket::gateway {

// Returns the Subscription::event_mask for a name such as "s3:ObjectCreated:*". Throws S3Error for
// an event that Picket never sends.
uint32_t parse_event_name(std::string_view name);

// Returns a document with one entry in `Records`. It is the same for each delivery of the event.
std::string format_event_record(const FeedDelivery& delivery, const GatewaySettings& settings);

}  // namespace picket::gateway
