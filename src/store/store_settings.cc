#include "store/store_settings.h"

#include "base/disk.h"

namespace picket {

void StoreSettings::register_settings(SettingRegistry& registry) {
  constexpr uint64_t kGibibyte = uint64_t{1} << 30;
  constexpr uint64_t kMaxEraseTimeMs = std::chrono::years(100) / std::chrono::milliseconds(1);
  constexpr uint64_t kMaxBytes = uint64_t{1} << 60;
  registry.add("store_capacity_bytes", capacity_bytes, 0, kMaxBytes,
               "Most disk space that the store uses; 0 allows the whole file system");
  registry.add("store_reserve_bytes", reserve_bytes, 0, kMaxBytes,
               "Space that puts leave free for deletes and entries in flight, besides the "
               "segments that compaction needs");
  registry.add("store_min_segment_bytes", min_segment_bytes, 4 * kDiskBlockBytes, kGibibyte,
               "Size of a segment file while the store is small");
  registry.add("store_max_segment_bytes", max_segment_bytes, 4 * kDiskBlockBytes, kGibibyte,
               "Size of a segment file once the store is large; those for large bodies grow to 16 "
               "times this");
  registry.add(
      "store_large_body_bytes", large_body_bytes, 1, kGibibyte,
      "Size from which a body is stored apart from the log, and read without the page cache");
  registry.add("store_body_dir_min_bytes", body_dir_min_bytes, 1, kGibibyte,
               "Replaces store_large_body_bytes on a node with a body_dir: the size from which a "
               "body is stored there");
  registry.add("store_max_write_bytes", max_write_bytes, 1, kGibibyte / 16,
               "Size at which a batch of log records is closed");
  registry.add("store_max_concurrent_writes", max_concurrent_writes, 1, 16,
               "Most log writes in flight, and most writes of large bodies");
  registry.add("store_checkpoint_bytes", checkpoint_bytes, 1, kMaxBytes,
               "Log bytes between checkpoints, which bounds the replay after a crash");
  registry.add("store_checkpoint_entries", checkpoint_entries, 1, kGibibyte,
               "Log records between checkpoints, which bounds the replay after a crash");
  registry.add("store_index_batch_entries", index_batch_entries, 1, 65536,
               "Number of applied entries that starts an index write");
  registry.add("store_index_batch_delay_ms", index_batch_delay, 0, 10'000,
               "Longest time that an applied entry waits for an index write");
  registry.add("store_cache_bytes", cache_bytes, 0, kMaxBytes,
               "Memory for recently used records and bodies");
  registry
      .add("store_index_cache_bytes", index_cache_bytes, 0, kMaxBytes,
           "Memory for recently used blocks of the index")
      .is_tunable = false;
  registry.add("store_page_bytes", page_bytes, 1, uint64_t{1} << 20,
               "Size at which a page of a scan ends, or of a snapshot if it is below 64 KiB");
  registry.add("store_max_space_amplification", max_space_amplification, 1.05, 10.0,
               "Ratio of disk space to live bytes above which compaction runs");
  registry.add("store_burst_garbage_bytes", burst_garbage_bytes, 0, kMaxBytes,
               "Dead bytes that a store may hold while it is busy, however few are live");
  registry.add("store_probe_interval_ms", probe_interval, 10, 60'000,
               "Time between probes of an idle disk");
  registry.add("store_erase_time_ms", erase_time, 10'000, kMaxEraseTimeMs,
               "Time within which a deleted or replaced body leaves the store's files");
  registry
      .add("store_read_error_timeout_ms", read_error_timeout, 0, kMaxEraseTimeMs,
           "Time for which a start repeats failed reads of its index, or of data with only one "
           "other copy")
      .is_tunable = false;
}

}  // namespace picket
