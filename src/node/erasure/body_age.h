// The age of a body, which decides whether it is due for coding.
#pragma once

#include <cstdint>
#include <optional>

#include "proto/object.pb.h"

namespace picket {

// Returns when the body was written, in microseconds since 1970. Returns nothing unless it belongs
// to an object or is a chunk: no other body is coded.
std::optional<int64_t> find_write_time_us(const proto::ObjectRecord& record);

}  // namespace picket
