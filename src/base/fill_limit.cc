#include "base/fill_limit.h"

#include <algorithm>

namespace picket {
namespace {

// Garbage counts as free, but compaction takes time and skips segments that hold little of it.
constexpr double kMinFreeShare = 0.1;

}  // namespace

double DeviceSpace::get_usable_bytes(double user_count) const {
  return static_cast<double>(used_bytes + garbage_bytes) +
         (static_cast<double>(free_bytes) / user_count);
}

double DeviceSpace::get_bytes_to_limit(double user_count) const {
  return (kMaxFill * get_usable_bytes(user_count)) - static_cast<double>(used_bytes);
}

uint64_t DeviceSpace::get_headroom_bytes() const {
  const double spare_bytes = static_cast<double>(free_bytes) - (kMinFreeShare * get_usable_bytes());
  return static_cast<uint64_t>(std::max(std::min(get_bytes_to_limit(), spare_bytes), 0.0));
}

}  // namespace picket
