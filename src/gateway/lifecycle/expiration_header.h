// Tells a client when a lifecycle rule expires an object.
#pragma once

#include "gateway/server/exchange.h"

namespace picket::gateway {

// Adds x-amz-expiration if a rule of the gateway's copy applies to the request's object, which is
// current and was written at `modified_time`. The date is the earliest at which it can expire.
void add_expiration_header(Exchange& exchange, WallTime modified_time, const Tags& tags,
                           uint64_t size);
// Adds x-picket-may-expire if a rule with `Days` has a prefix of the request's key. The rule may be
// disabled or have other filters, because enabling it or changing tags keeps an object's age.
void add_possible_expiry_header(Exchange& exchange);

}  // namespace picket::gateway
