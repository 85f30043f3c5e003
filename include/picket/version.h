// The version of an object: the position of its write in its placement group's log.
#pragma once

#include <compare>
#include <cstdint>

namespace picket {

// The number of a cluster map. The first map has epoch 1.
enum class Epoch : uint64_t {};

// Later writes of one key have higher versions. Version{} precedes every write.
struct Version {
  Epoch epoch{};
  uint64_t sequence = 0;

  auto operator<=>(const Version&) const = default;
};

}  // namespace picket
