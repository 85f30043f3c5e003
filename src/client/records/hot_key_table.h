// The hot keys that a node or client has heard of. A key's primary publishes a hint several times a
// second. Nodes attach the hints to their heartbeats and replies, so every client learns of a key
// without a request to its primary. A hint that is not renewed expires.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "client/records/relay_tier.h"
#include "proto/envelope.pb.h"

namespace picket {

class HotKeyTable {
 public:
  static constexpr size_t kMaxKeyCount = 64;

  // `key_hash` is the checksum of the storage key.
  void publish_hint(uint64_t key_hash, RelayTier tier, TimePoint now);
  void merge_hints(const proto::Envelope& envelope, TimePoint now);
  // For a client. The key's hint counts as new, and any other replaces it, because its primary may
  // have forgotten the sequence.
  void renew_hint(uint64_t key_hash, TimePoint now);
  // Replaces the hints of `envelope` with a few recent ones. Each key has its turn.
  void attach_hints(proto::Envelope& envelope, TimePoint now);

  [[nodiscard]] bool is_empty() const { return entries_.empty(); }
  // Returns the tier that clients should ask, unless the key is not hot.
  [[nodiscard]] std::optional<RelayTier> find_tier(uint64_t key_hash, TimePoint now) const;
  [[nodiscard]] size_t count_hot_keys(TimePoint now) const;

 private:
  struct Entry {
    uint64_t key_hash = 0;
    uint64_t sequence = 0;
    RelayTier tier;
    TimePoint arrival_time;  // Of the first hint with this sequence.
  };

  void store_entry(const Entry& entry);
  void erase_old_entries(TimePoint now);

  std::vector<Entry> entries_;
  size_t next_index_ = 0;  // Of the entry that is attached next.
};

}  // namespace picket
