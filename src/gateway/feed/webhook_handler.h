// F6: posts each event as an S3 event record, signed as Standard Webhooks specifies.
#pragma once

#include "gateway/feed/delivery_handler.h"

namespace picket::gateway {

std::unique_ptr<DeliveryHandler> create_webhook_handler(const FeedServices& services);

// Returns the value of the header webhook-signature. A secret of the form whsec_BASE64 is decoded.
std::string sign_webhook(std::string_view secret, std::string_view id, std::string_view timestamp,
                         std::string_view body);

}  // namespace picket::gateway
