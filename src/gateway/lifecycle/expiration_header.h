// Tells a client when a lifecycle rule expires an object.
#pragma once

#include "gateway/server/exchange.h"

namespace picket::gateway {

// Adds x-amz-expiration if a rule of the gateway's copy applies to the request's object, which is
// current and was written at `modified_time`. The date is the earliest at which it can expire.
void add_expiration_header(Exchange& exchange, WallTime modified_time, const Tags& tags,
                           uint64_t size);

}  // namespace picket::gateway
