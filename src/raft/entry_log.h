// The log in memory: the latest snapshot, the entries around it, and how much of both is durable.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <string>
#include <vector>

#include "picket/buffer.h"
#include "raft/configuration.h"

namespace picket::raft {

struct Snapshot {
  proto::RaftSnapshotHeader header;  // Its index is 0 if there is no snapshot.
  Buffer data;
};

class EntryLog {
 public:
  // Entries exist in (base index, last index]. The base index is at most the snapshot's.
  [[nodiscard]] uint64_t get_base_index() const { return base_index_; }
  [[nodiscard]] uint64_t get_last_index() const { return base_index_ + entries_.size(); }
  [[nodiscard]] uint64_t get_last_term() const { return get_term(get_last_index()); }
  // Also accepts the base index.
  [[nodiscard]] uint64_t get_term(uint64_t index) const;
  [[nodiscard]] const proto::RaftEntry& get_entry(uint64_t index) const;
  // Assumes that the entries below the base index, which are committed, match.
  [[nodiscard]] bool contains(uint64_t index, uint64_t term) const;
  [[nodiscard]] const Snapshot& get_snapshot() const { return snapshot_; }

  // The latest configuration, committed or not, is the one in force.
  [[nodiscard]] const proto::RaftConfiguration& get_configuration() const;
  [[nodiscard]] uint64_t get_configuration_index() const;
  // Returns the members of the configuration in force at `index`, and of every later one, each
  // with its latest address.
  [[nodiscard]] std::map<uint32_t, std::string> get_members_since(uint64_t index) const;

  void append(proto::RaftEntry entry);
  // Requires `index` to be at least the snapshot's.
  void truncate_after(uint64_t index);
  // Replaces the whole log.
  void install_snapshot(Snapshot snapshot);
  // Records the state at `index`. The entries since the previous snapshot stay in memory, so that
  // a follower that lags a little needs no snapshot.
  void compact(uint64_t index, Buffer data);

  [[nodiscard]] uint64_t get_durable_index() const { return durable_index_; }
  [[nodiscard]] bool has_unwritten_entries() const { return written_index_ < get_last_index(); }
  // Copies the unwritten entries, or for a checkpoint the snapshot and all entries after it.
  void begin_write(bool is_checkpoint, proto::RaftRecord& record);
  void finish_write() { durable_index_ = written_index_; }

 private:
  [[nodiscard]] const proto::RaftConfiguration& get_configuration_at(uint64_t index) const;

  Snapshot snapshot_;
  uint64_t base_index_ = 0;
  uint64_t base_term_ = 0;
  std::deque<proto::RaftEntry> entries_;
  std::vector<uint64_t> configuration_indexes_;  // Above the snapshot's index, ascending.
  uint64_t written_index_ = 0;                   // Durable once the write in flight finishes.
  uint64_t durable_index_ = 0;
};

}  // namespace picket::raft
