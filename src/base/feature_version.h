// The feature version lets a rolling upgrade change the protocol. The monitors raise the map's once
// every server runs a build that implements it, and refuse older servers from then on.
#pragma once

#include <cstdint>
#include <string_view>

namespace picket {

// Of release 0.1.0. Only stored maps and monitor logs have it: a leader's first change raises it.
inline constexpr uint32_t kFirstFeatureVersion = 1;
// The oldest and the newest feature version at which this build serves.
inline constexpr uint32_t kMinFeatureVersion = 4;
inline constexpr uint32_t kFeatureVersion = 6;
inline constexpr uint32_t kVersioningFeatureVersion = 5;  // Also for tags.
inline constexpr uint32_t kErasureFeatureVersion = 5;
inline constexpr uint32_t kFeedFeatureVersion = 5;
inline constexpr uint32_t kRevocationFenceFeatureVersion = 6;
inline constexpr uint32_t kRestoreConditionFeatureVersion = 6;
inline constexpr uint32_t kRemovalTraceFeatureVersion = 6;
inline constexpr uint32_t kRetiredWebhookFeatureVersion = 6;
// For the error message about a running server whose build is below kMinFeatureVersion.
inline constexpr std::string_view kUpgradeInstructions =
    "upgrade the cluster to release 0.4.0 first, or stop every server before the upgrade";

}  // namespace picket
