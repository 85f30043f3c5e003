// F6: converts between S3's NotificationConfiguration and a bucket's webhook subscriptions.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "map/subscription.h"

namespace picket::gateway {

inline constexpr size_t kMaxNotificationBytes = size_t{64} << 10;

// Throws S3Error. A configuration without an Id gets the name that it has among the bucket's
// `current` subscriptions, so that repeating a request keeps the pending events.
std::vector<Subscription> parse_notification_rules(std::string_view text,
                                                   std::span<const Subscription> current);
// Omits replications and retired webhooks.
std::string format_notification_rules(std::span<const Subscription> subscriptions);

}  // namespace picket::gateway
