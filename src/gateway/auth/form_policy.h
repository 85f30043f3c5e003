// The policy of a browser upload, which says what the holder of the form may store.
#pragma once

#include <cstdint>
#include <string_view>

#include "gateway/protocol/request.h"
#include "gateway/protocol/text.h"

namespace picket::gateway {

struct SizeLimits {
  uint64_t minimum = 0;
  uint64_t maximum = UINT64_MAX;
};

// Throws S3Error if `policy` (JSON) is malformed or has expired, if one of its conditions does not
// hold for `bucket` and `fields`, or if it does not cover each field. Returns the file's limits.
SizeLimits check_form_policy(std::string_view policy, std::string_view bucket,
                             const FieldList& fields, WallSeconds now);

}  // namespace picket::gateway
