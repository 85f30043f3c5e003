// Hashing or copying a large body on the client's loop would delay every other request.
#pragma once

#include "base/runtime.h"

namespace picket {

// Below this size, the work takes less time than a handoff to another thread.
inline constexpr size_t kMinBackgroundBodyBytes = size_t{256} << 10;
// The gateway's digests, which are much slower, use queue 1.
inline constexpr uint32_t kBodyWorkQueue = 2;

}  // namespace picket
