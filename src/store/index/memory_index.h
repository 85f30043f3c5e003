// A deterministic, single-threaded index for the simulator.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "store/index/index_journal.h"
#include "store/index/key_value_index.h"

namespace picket {

// What survives a crash. It belongs to the simulated disk: copy it with a disk image, and assign
// an empty one to lose the index.
struct MemoryIndexState {
  using Entries = std::map<std::string, std::string, std::less<>>;
  Entries entries;
  // Makes open() and every read fail with kCorruption, until the store resets the index.
  bool is_corrupt = false;
  // A snapshot's scan that reaches this key ends before it, with an OK status.
  std::string unscannable_key;
  bool shortens_every_scan = false;  // The scans outside snapshots end there too.
  bool is_space_short = false;       // The result of KeyValueIndex::is_space_short().
  bool is_journal_full = false;      // Makes flush() fail with kNoSpace.
  uint64_t disk_bytes = 0;           // The result of KeyValueIndex::get_disk_bytes().
  // Unless this is 0, the file system is full, and all later changes must fit in this many bytes.
  uint64_t journal_capacity_bytes = 0;
  JournalSize journal_size;  // Of the flushed ones.
};

// flush() updates `durable_state`, which must outlive the index. Other writes are lost with it.
std::unique_ptr<KeyValueIndex> create_memory_index(MemoryIndexState& durable_state);

}  // namespace picket
