#pragma once

#include "base/types.h"

namespace picket {

// The longest estimate in ClientReply.body_delay_us. It tells a client that the queue is long.
inline constexpr Duration kMaxBodyDelay = std::chrono::milliseconds(500);
// Replaces any estimate while the node refuses reads, and serves the newest first.
inline constexpr Duration kOverloadedBodyDelay = std::chrono::milliseconds(600);

}  // namespace picket
