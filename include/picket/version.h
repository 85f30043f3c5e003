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

// A bucket's state.
enum class Versioning : uint8_t {
  kOff,        // A write destroys the object that it replaces. No bucket returns to this state.
  kEnabled,    // A write keeps all earlier versions, and a delete adds a delete marker.
  kSuspended,  // The same, but the new object or marker replaces the key's null version.
};

}  // namespace picket
