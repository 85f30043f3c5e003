// Keeps a BucketReplication for each replication in the map.
#pragma once

#include "gateway/feed/delivery_handler.h"

namespace picket::gateway {

std::unique_ptr<DeliveryHandler> create_replication_handler(const FeedServices& services);

}  // namespace picket::gateway
