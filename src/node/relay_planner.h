// Finds the keys whose reads would overload this primary, and chooses their relays among its peers.
// Safety does not depend on it: any node may ask for a lease.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "group/group_settings.h"

namespace picket {

class RelayPlanner {
 public:
  RelayPlanner(const GroupSettings& settings, TimePoint now)
      : settings_(settings), update_time_(now) {}

  // Counts the reads that this primary, or one of its relays, has received.
  void add_reads(uint64_t key_hash, uint32_t count);
  void add_write(uint64_t key_hash);
  // Call periodically. `peers` are the nodes that are fit to be relays, in a stable order.
  void update_relays(TimePoint now, std::span<const NodeId> peers);

  // Empty unless the key is hot.
  [[nodiscard]] std::span<const NodeId> get_relays(uint64_t key_hash) const;
  [[nodiscard]] size_t count_hot_keys() const;

 private:
  // Events per second, as a moving average.
  struct Rate {
    uint64_t count = 0;  // Since the last update.
    double average = 0;

    void update_average(double elapsed_s);
  };
  // A key keeps its slot while it has relays, or the majority of the slot's reads.
  struct Slot {
    uint64_t key_hash = 0;
    uint64_t majority_count = 0;
    Rate reads;
    Rate writes;
    std::vector<NodeId> relays;
  };

  [[nodiscard]] size_t compute_relay_count(const Slot& slot) const;

  const GroupSettings& settings_;
  std::array<Slot, 64> slots_;
  Rate all_reads_;
  TimePoint update_time_;
};

}  // namespace picket
