// The feature version lets a rolling upgrade change the protocol. The monitors raise the map's once
// every server runs a build that implements it, and refuse older servers from then on.
#pragma once

#include <cstdint>

namespace picket {

// Of release 0.1.0. Only stored maps and monitor logs have it: a leader's first change raises it.
inline constexpr uint32_t kFirstFeatureVersion = 1;
// The oldest and the newest feature version at which this build serves.
inline constexpr uint32_t kMinFeatureVersion = 4;
inline constexpr uint32_t kFeatureVersion = 5;
// From here on the monitors know BootRequest.start_token and MonitorMessage.stop_notice.
inline constexpr uint32_t kStartTokenFeatureVersion = 4;
inline constexpr uint32_t kStopNoticeFeatureVersion = 4;

}  // namespace picket
