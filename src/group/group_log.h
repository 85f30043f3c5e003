// The in-memory log of one group replica. It does no I/O.
//
//   base <= applied <= min(commit, durable),  commit <= last,  durable <= last
//
// Every put above the commit position has its body here, so whatever peering or a backup needs of
// an uncommitted entry never waits for a disk. Applying an entry releases its body.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <deque>
#include <optional>
#include <string_view>

#include "base/types.h"
#include "group/output.h"
#include "picket/buffer.h"
#include "proto/object.pb.h"

namespace picket {

// The bytes of the entry's variable fields.
size_t get_variable_bytes(const proto::LogEntry& entry);

struct LogSlot {
  proto::LogEntry entry;
  std::optional<Buffer> body;
  Ticket ticket{};               // Of the command that persists it.
  uint64_t key_hash = 0;         // These two are set by GroupLog::append().
  uint64_t metadata_offset = 0;  // The bytes of the keys and attributes of all earlier entries.

  // For a slot that GroupLog::find_newest() returned: whether it has the row of `key`.
  [[nodiscard]] bool stores_key(std::string_view key) const {
    return entry.type() == proto::ENTRY_PUT && entry.object().key() == key;
  }
};

class GroupLog {
 public:
  // Empties the log. `base` counts as committed, durable and applied.
  void reset(const proto::LogBase& base);

  [[nodiscard]] uint64_t get_base_sequence() const { return base_.sequence(); }
  [[nodiscard]] uint64_t get_applied_sequence() const { return applied_sequence_; }
  [[nodiscard]] uint64_t get_commit_sequence() const { return commit_sequence_; }
  [[nodiscard]] uint64_t get_durable_sequence() const { return durable_sequence_; }
  [[nodiscard]] uint64_t get_last_sequence() const { return base_.sequence() + slots_.size(); }
  [[nodiscard]] Version get_last_version() const { return get_version_at(get_last_sequence()); }
  // The latest that any entry gave an object.
  [[nodiscard]] int64_t get_modified_time_us() const {
    return slots_.empty() ? base_.modified_time_us() : slots_.back().entry.modified_time_us();
  }
  [[nodiscard]] uint64_t get_body_bytes() const { return body_bytes_; }

  // The sum of get_variable_bytes() over the entries that are not durable.
  [[nodiscard]] uint64_t get_undurable_variable_bytes() const;

  // These require a sequence from the base (for get_slot(), above it) to the last.
  [[nodiscard]] Version get_version_at(uint64_t sequence) const;
  [[nodiscard]] proto::LogBase describe_entry(uint64_t sequence) const;
  [[nodiscard]] const LogSlot& get_slot(uint64_t sequence) const;

  [[nodiscard]] bool contains(Version version) const;
  // Returns the newest entry in (after_sequence, last_sequence] that writes or removes `key`. For a
  // history key, that is any entry that changes a version of its object.
  [[nodiscard]] const LogSlot* find_newest(std::string_view key, uint64_t after_sequence,
                                           uint64_t last_sequence) const;

  // Returns the earliest sequence after which the applied entries but the last have at most
  // `max_bytes` of keys and attributes.
  [[nodiscard]] uint64_t find_base_within(uint64_t max_bytes) const;

  void append(LogSlot slot);
  // Removes the last entry, which must not be committed.
  void remove_last();
  void advance_commit(uint64_t sequence);
  void advance_durable(Ticket durable_ticket);
  // Marks the next entry as applied.
  void advance_applied();
  // Forgets the applied entries up to `sequence`.
  void trim(uint64_t sequence);

  void check_invariants() const;

 private:
  // Call when `slot` is applied or removed.
  void release_slot(LogSlot& slot);

  proto::LogBase base_;
  std::deque<LogSlot> slots_;
  // Counts the unapplied entries by the hash of each key that they touch. Most reads find none, and
  // so do not search the entries, however many a slow disk leaves.
  boost::unordered_flat_map<uint64_t, uint32_t> unapplied_key_counts_;
  uint64_t applied_sequence_ = 0;
  uint64_t commit_sequence_ = 0;
  uint64_t durable_sequence_ = 0;
  uint64_t body_bytes_ = 0;
};

}  // namespace picket
