// The one limit on the space that moves, coding, conversions and log archives may take of a device.
// The rest is for puts, repairs and work that frees space.
#pragma once

#include <cstdint>

namespace picket {

inline constexpr double kMaxFill = 0.85;

struct DeviceSpace {
  uint64_t used_bytes = 0;     // Live bodies, and the index with its reserve.
  uint64_t garbage_bytes = 0;  // What compaction can add to `free_bytes`.
  uint64_t free_bytes = 0;     // What puts may take.

  // `user_count` nodes share the file system, and each gets an equal part of its free space.
  [[nodiscard]] double get_usable_bytes(double user_count = 1) const;
  // Returns the bytes up to kMaxFill. They are negative beyond it.
  [[nodiscard]] double get_bytes_to_limit(double user_count = 1) const;
  // Returns the part of those bytes that can be written before the next compaction.
  [[nodiscard]] uint64_t get_headroom_bytes() const;
};

}  // namespace picket
