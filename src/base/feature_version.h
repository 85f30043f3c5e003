// The feature version lets a rolling upgrade change the protocol. The monitors raise the map's once
// every server runs a build that implements it, and refuse older servers from then on.
#pragma once

#include <algorithm>
#include <cstdint>

namespace picket {

inline constexpr uint32_t kFirstFeatureVersion = 1;
// The newest feature version that this build implements.
inline constexpr uint32_t kFeatureVersion = 3;

// A build with the first feature version does not set the field in its messages.
constexpr uint32_t decode_feature_version(uint32_t field) {
  return std::max(field, kFirstFeatureVersion);
}

}  // namespace picket
