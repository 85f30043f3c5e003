#include "client/records/hot_key_table.h"

#include <algorithm>

namespace picket {
namespace {

using namespace std::chrono_literals;

// A hint is passed on for the first of these times, and used for the second, which outlasts most
// outages. Its sequence is kept for the third, so that it cannot return from another node.
constexpr Duration kForwardingTime = 1s;
constexpr Duration kLifetime = 10s;
constexpr Duration kRetentionTime = 15s;
constexpr int kMaxHintsPerMessage = 4;

}  // namespace

void HotKeyTable::publish_hint(uint64_t key_hash, RelayTier tier, TimePoint now) {
  const auto found = std::ranges::find(entries_, key_hash, &Entry::key_hash);
  store_entry({key_hash, found == entries_.end() ? 1 : found->sequence + 1, tier, now});
}

void HotKeyTable::merge_hints(const proto::Envelope& envelope, TimePoint now) {
  erase_old_entries(now);
  for (const proto::HotKey& hint : envelope.hot_keys()) {
    store_entry({hint.key_hash(), hint.sequence(), RelayTier::decode(hint.tier()), now});
  }
}

void HotKeyTable::renew_hint(uint64_t key_hash, TimePoint now) {
  const auto found = std::ranges::find(entries_, key_hash, &Entry::key_hash);
  if (found != entries_.end()) *found = {key_hash, 0, found->tier, now};
}

// A full table keeps the keys with the most relays.
void HotKeyTable::store_entry(const Entry& entry) {
  const auto found = std::ranges::find(entries_, entry.key_hash, &Entry::key_hash);
  if (found != entries_.end()) {
    if (entry.sequence > found->sequence) *found = entry;
    return;
  }
  if (entries_.size() < kMaxKeyCount) return entries_.push_back(entry);
  const auto get_rank = [&](const Entry& other) {
    return other.arrival_time + kLifetime < entry.arrival_time ? 0 : other.tier.relay_count;
  };
  Entry& lowest = *std::ranges::min_element(entries_, {}, get_rank);
  if (get_rank(lowest) < get_rank(entry)) lowest = entry;
}

void HotKeyTable::erase_old_entries(TimePoint now) {
  std::erase_if(entries_,
                [now](const Entry& entry) { return entry.arrival_time + kRetentionTime < now; });
}

void HotKeyTable::attach_hints(proto::Envelope& envelope, TimePoint now) {
  envelope.clear_hot_keys();
  if (entries_.empty()) return;
  erase_old_entries(now);
  for (size_t step = 0; step < entries_.size() && envelope.hot_keys_size() < kMaxHintsPerMessage;
       ++step) {
    const Entry& entry = entries_[next_index_++ % entries_.size()];
    if (entry.arrival_time + kForwardingTime < now) continue;
    proto::HotKey& hint = *envelope.add_hot_keys();
    hint.set_key_hash(entry.key_hash);
    hint.set_sequence(entry.sequence);
    entry.tier.encode(*hint.mutable_tier());
  }
}

std::optional<RelayTier> HotKeyTable::find_tier(uint64_t key_hash, TimePoint now) const {
  const auto found = std::ranges::find(entries_, key_hash, &Entry::key_hash);
  if (found == entries_.end() || found->arrival_time + kLifetime < now) return std::nullopt;
  return found->tier;
}

size_t HotKeyTable::count_hot_keys(TimePoint now) const {
  return std::ranges::count_if(
      entries_, [now](const Entry& entry) { return entry.arrival_time + kLifetime >= now; });
}

}  // namespace picket
