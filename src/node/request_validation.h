// Checks that a client's request is well-formed, before it reaches a group.
#pragma once

#include <span>
#include <string_view>

#include "picket/buffer.h"
#include "proto/client.pb.h"

namespace picket {

// Returns what is wrong with the request, or an empty string.
std::string_view find_request_error(const proto::ClientRequest& request,
                                    std::span<const Buffer> bodies);

}  // namespace picket
