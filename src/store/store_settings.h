// The store's settings. register_settings() describes each one.
#pragma once

#include <chrono>
#include <cstdint>

#include "base/settings.h"
#include "base/types.h"

namespace picket {

struct StoreSettings {
  uint64_t capacity_bytes = 0;  // 0: the file system's.
  // The default of write_queue_bytes, and the bodies that arrive before the peers learn of it.
  uint64_t reserve_bytes = uint64_t{160} << 20;
  // Segment sizes are rounded up to 4 KiB. A larger record gets a segment of its own size.
  // The defaults leave room for the metadata of 2 and of 16 bodies of 4 MiB.
  uint64_t min_segment_bytes = uint64_t{8256} << 10;
  uint64_t max_segment_bytes = uint64_t{66048} << 10;
  uint64_t large_body_bytes = uint64_t{256} << 10;
  uint64_t body_dir_min_bytes = uint64_t{64} << 10;
  uint64_t max_write_bytes = uint64_t{1} << 20;
  uint64_t max_concurrent_writes = 4;
  uint64_t checkpoint_bytes = uint64_t{256} << 20;
  uint64_t checkpoint_entries = 100'000;
  uint64_t index_batch_entries = 2048;
  Duration index_batch_delay = std::chrono::seconds(1);
  uint64_t cache_bytes = uint64_t{384} << 20;
  uint64_t index_cache_bytes = uint64_t{32} << 20;
  uint64_t page_bytes = uint64_t{1} << 20;
  double max_space_amplification = 1.35;
  uint64_t burst_garbage_bytes = uint64_t{1} << 30;
  Duration probe_interval = std::chrono::milliseconds(500);
  Duration erase_time = std::chrono::days(30);
  Duration read_error_timeout = std::chrono::minutes(10);
  // Not registered. The most changes of the index that wait in memory for a full file system.
  uint64_t max_unflushed_index_bytes = uint64_t{512} << 20;
  // Not registered. A tool that only reads turns off expiry, erasure and compaction.
  bool runs_maintenance = true;
  // Not registered. If false, an unreadable block that may hold data fails open_store() with
  // kUnavailable. Otherwise it is damage.
  bool skips_unreadable_blocks = false;
  // Not registered. Likewise for an unreadable file of the index, which then counts as corrupt.
  bool replaces_unreadable_index = false;
  // Not registered. Reads every file of an index that has had an I/O error.
  bool verifies_index_after_error = false;
  // Not registered. If true, open_store() fails with kUnavailable while the body directory lacks
  // the file of an entry that is not known to be committed. Otherwise its group is rolled back.
  bool waits_for_lost_bodies = false;

  void register_settings(SettingRegistry& registry);
  [[nodiscard]] bool is_large_body(uint64_t size) const { return size >= large_body_bytes; }
};

}  // namespace picket
