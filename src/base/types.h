// Identifiers, time and the limits that every part shares.
#pragma once

#include <chrono>
#include <cstdint>
#include <type_traits>

#include "picket/version.h"

namespace picket {

enum class NodeId : uint32_t {};
enum class GroupId : uint32_t {};
enum class BucketId : uint64_t {};
enum class SubscriptionId : uint64_t {};
// Identifies one process of a node: the epoch of the first map that contains it.
enum class BootId : uint64_t {};

template <class Id>
  requires std::is_enum_v<Id>
constexpr std::underlying_type_t<Id> to_number(Id id) {
  return static_cast<std::underlying_type_t<Id>>(id);
}

// Reads the version of any protobuf message that has `epoch` and `sequence`.
template <class Message>
Version get_version(const Message& message) {
  return {Epoch{message.epoch()}, message.sequence()};
}

template <class Message>
void set_version(Message& message, Version version) {
  message.set_epoch(to_number(version.epoch));
  message.set_sequence(version.sequence);
}

using Duration = std::chrono::nanoseconds;
// A host's monotonic clock. It has no now(): time comes from the Runtime.
struct MonotonicClock {};
using TimePoint = std::chrono::time_point<MonotonicClock, Duration>;

inline constexpr size_t kReplicaCount = 3;
inline constexpr size_t kMaxKeyBytes = 1024;
inline constexpr size_t kMaxStorageKeyBytes = kMaxKeyBytes + 64;
inline constexpr size_t kMaxAttributeBytes = size_t{16} << 10;
inline constexpr size_t kMaxBodyBytes = size_t{4} << 20;  // Larger objects are chunked.
inline constexpr uint32_t kMaxListLimit = 1000;
inline constexpr Duration kMaxRequestTimeout = std::chrono::seconds(30);

// Deadlines are safe while the rates of any two monotonic clocks differ by at most 2%.
// Returns the margin that covers that difference over `duration`.
constexpr Duration get_drift_margin(Duration duration) { return duration / 40; }
// No write deadline is further than this after the clock sample from which it was computed.
inline constexpr Duration kMaxClockSampleSpan = std::chrono::minutes(10);

}  // namespace picket
