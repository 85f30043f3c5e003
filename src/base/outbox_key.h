// F1: the storage key of an outbox row. A subscription's rows sort by the version of their entries.
// An event has the placement hash of its object, so a split keeps a key's events together. A gap
// row has version 0 in its key, so each group has one.
#pragma once

#include <compare>
#include <string>
#include <string_view>

#include "base/numbers.h"
#include "base/storage_key.h"

namespace picket {

inline constexpr size_t kOutboxKeyBytes = kStorageKeyPrefixBytes + 3 * sizeof(uint64_t);

struct OutboxKey {
  SubscriptionId subscription{};
  Version version;
  uint64_t placement_hash = 0;

  auto operator<=>(const OutboxKey&) const = default;
  [[nodiscard]] bool is_gap() const { return version == Version{}; }
};

inline std::string make_outbox_prefix(SubscriptionId subscription) {
  std::string prefix(1, to_number(KeySpace::kOutbox));
  append_number(prefix, to_number(subscription));
  return prefix;
}

inline std::string make_outbox_key(const OutboxKey& parts) {
  std::string key = make_outbox_prefix(parts.subscription);
  append_number(key, to_number(parts.version.epoch));
  append_number(key, parts.version.sequence);
  append_number(key, parts.placement_hash);
  return key;
}

inline bool is_outbox_prefix(std::string_view prefix) {
  return prefix.size() >= kStorageKeyPrefixBytes && prefix.front() == to_number(KeySpace::kOutbox);
}

inline bool is_outbox_key(std::string_view storage_key) {
  return storage_key.size() == kOutboxKeyBytes && is_outbox_prefix(storage_key);
}

// Requires is_outbox_prefix().
inline SubscriptionId get_subscription_id(std::string_view prefix) {
  return SubscriptionId{read_number(prefix.substr(1))};
}

// Requires is_outbox_key().
inline OutboxKey parse_outbox_key(std::string_view storage_key) {
  const auto read_field = [&](size_t index) {
    return read_number(storage_key.substr(kStorageKeyPrefixBytes + index * sizeof(uint64_t)));
  };
  return {get_subscription_id(storage_key), {Epoch{read_field(0)}, read_field(1)}, read_field(2)};
}

}  // namespace picket
