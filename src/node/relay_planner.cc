#include "node/relay_planner.h"

#include <algorithm>
#include <cmath>

namespace picket {
namespace {

constexpr double kMinRelayCount = 2;
// Moving a smaller share of a node's reads would not relieve it.
constexpr double kMinReadShare = 0.25;
constexpr double kSmoothingSeconds = 0.8;

}  // namespace

void RelayPlanner::Rate::update_average(double elapsed_s) {
  average = (average * kSmoothingSeconds + static_cast<double>(std::exchange(count, 0))) /
            (kSmoothingSeconds + elapsed_s);
}

void RelayPlanner::add_reads(uint64_t key_hash, uint32_t count) {
  all_reads_.count += count;
  Slot& slot = slots_[key_hash % slots_.size()];
  if (slot.key_hash != key_hash) {
    if (!slot.relays.empty()) return;
    if (slot.majority_count > 0) {
      --slot.majority_count;
      return;
    }
    slot = {.key_hash = key_hash};
  }
  slot.majority_count += count;
  slot.reads.count += count;
}

void RelayPlanner::add_write(uint64_t key_hash) {
  Slot& slot = slots_[key_hash % slots_.size()];
  if (slot.key_hash == key_hash) ++slot.writes.count;
}

// Every write costs the primary three messages for each relay, so the writes limit their number.
size_t RelayPlanner::compute_relay_count(const Slot& slot) const {
  if (settings_.relay_reads_per_s == 0 || !settings_.uses_leases()) return 0;
  const double read_rate = slot.reads.average;
  const auto relay_rate = static_cast<double>(settings_.relay_reads_per_s);
  const double threshold =
      std::max(kMinRelayCount * relay_rate, all_reads_.average * kMinReadShare);
  if (read_rate < (slot.relays.empty() ? threshold : threshold / 2)) return 0;
  const double write_cost =
      slot.writes.average * static_cast<double>(settings_.relay_reads_per_write);
  if (read_rate < write_cost) return 0;
  const double count = std::ceil(read_rate / std::max(relay_rate, write_cost));
  return static_cast<size_t>(std::clamp<double>(count, kMinRelayCount, kMaxRelayCount));
}

void RelayPlanner::update_relays(TimePoint now, std::span<const NodeId> peers) {
  const double elapsed_s =
      std::chrono::duration<double>(now - std::exchange(update_time_, now)).count();
  all_reads_.update_average(elapsed_s);
  for (Slot& slot : slots_) {
    slot.reads.update_average(elapsed_s);
    slot.writes.update_average(elapsed_s);
    slot.majority_count /= 2;
    const size_t count = std::min(compute_relay_count(slot), peers.size());
    slot.relays.clear();
    const uint64_t first_index = slot.key_hash / slots_.size();
    for (size_t index = 0; index < count; ++index) {
      slot.relays.push_back(peers[(first_index + index) % peers.size()]);
    }
  }
}

std::span<const NodeId> RelayPlanner::get_relays(uint64_t key_hash) const {
  const Slot& slot = slots_[key_hash % slots_.size()];
  return slot.key_hash == key_hash ? slot.relays : std::span<const NodeId>();
}

size_t RelayPlanner::count_hot_keys() const {
  return std::ranges::count_if(slots_, [](const Slot& slot) { return !slot.relays.empty(); });
}

}  // namespace picket
