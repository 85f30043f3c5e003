#include "client/hot_keys.h"

#include <algorithm>

namespace picket {

std::optional<Duration> HotKeys::add_read(uint64_t key_hash, TimePoint now, size_t node_count) {
  constexpr double kHotReadGap = 16;
  constexpr int kSmoothing = 8;
  Slot& slot = slots_[key_hash % slots_.size()];
  const auto read_gap = static_cast<double>(++read_count_ - slot.last_read_index);
  if (slot.key_hash != key_hash) {
    // A key that was read recently keeps its slot.
    if (slot.key_hash == 0 || read_gap > kColdReadGap) slot = {key_hash, read_count_, now};
    return std::nullopt;
  }
  const Duration time_gap = std::min<Duration>(now - slot.last_read_time, std::chrono::seconds(1));
  slot.read_gap += (std::min(read_gap, 4 * kColdReadGap) - slot.read_gap) / kSmoothing;
  slot.time_gap += (time_gap - slot.time_gap) / kSmoothing;
  slot.last_read_index = read_count_;
  slot.last_read_time = now;
  const auto nodes = static_cast<double>(node_count);
  if (slot.read_gap > std::min(kHotReadGap, nodes)) return std::nullopt;
  return std::chrono::duration_cast<Duration>(slot.time_gap * nodes / slot.read_gap);
}

}  // namespace picket
