// Where a body is stored.
#pragma once

#include <compare>
#include <cstdint>

namespace picket {

struct BodyLocation {
  uint64_t segment = 0;  // 0: there is no body.
  uint32_t offset = 0;

  auto operator<=>(const BodyLocation&) const = default;
};

}  // namespace picket
