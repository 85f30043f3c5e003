// Finds the hot keys among the reads that this node serves as a primary, and sizes their relays.
// See journal/hot-objects.md.
//
// A key is hot if many clients read it, more often than `hot_object_reads_per_s` and than the
// background load of this node. The second bound makes the rule scale with the hardware. The
// background is the reads of keys with few clients, and the large bodies of other keys. Relays
// report their clients' requests, so the rate stays known once the clients have left.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "client/records/hot_key_table.h"
#include "node/delay_tracker.h"
#include "node/node_context.h"
#include "node/node_settings.h"

namespace picket {

class HotKeyDetector {
 public:
  static constexpr size_t kSlotCount = 64;

  HotKeyDetector(NodeContext& context, const NodeSettings& settings, const DelayTracker& delays,
                 HotKeyTable& hot_keys)
      : context_(context), settings_(settings), delays_(delays), hot_keys_(hot_keys) {}

  // Returns the key's hash.
  uint64_t count_read(const ClientCall& call, const proto::ReadRequest& request);
  // Counts the body of a read as `weight` more reads.
  void add_body_weight(uint64_t key_hash, uint32_t weight);

 private:
  // The reads of one key since `start_time`. Other keys of the slot decrease `read_count`, and take
  // the slot at 0.
  struct Slot {
    uint64_t key_hash = 0;
    TimePoint start_time;
    uint64_t read_count = 0;   // With those that relays have answered.
    uint64_t client_bits = 0;  // A bit for each reader's hash.
    // The part of `background_count_` that is from before `start_time`, or for this key.
    uint64_t excluded_count = 0;
    uint32_t relay_count = 0;
    bool follows_surge = false;

    [[nodiscard]] bool is_current(TimePoint now) const;
  };

  // Returns the slot that has the key, or else the least read of its slots that no hot key holds.
  Slot& find_slot(uint64_t key_hash, TimePoint now);
  // The reads a second that one node should take. `duration` is the age of the slot's window.
  [[nodiscard]] double compute_threshold(const Slot& slot, Duration duration) const;
  [[nodiscard]] bool has_many_clients(const Slot& slot) const;
  [[nodiscard]] bool has_surge(const Slot& slot, TimePoint now) const;
  void end_window(Slot& slot, std::string_view key, TimePoint now, bool is_surge);

  NodeContext& context_;
  const NodeSettings& settings_;
  const DelayTracker& delays_;
  HotKeyTable& hot_keys_;
  uint64_t background_count_ = 0;
  std::array<Slot, kSlotCount> slots_{};
};

}  // namespace picket
