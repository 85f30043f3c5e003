// The options of the index's database, and the listener that reports its flushes and errors.
#pragma once

#include <rocksdb/db.h>

#include <atomic>
#include <memory>

#include "store/index/rocksdb_progress.h"

namespace picket {

inline constexpr uint64_t kMemtableBytes = uint64_t{32} << 20;

// What RocksDB's listener and file system write to.
struct BackgroundState {
  RocksDbProgress progress;
  std::atomic<uint64_t> table_bytes = 0;
  std::atomic<bool> compacts_early = false;
};

rocksdb::Options make_rocksdb_options(rocksdb::Env& environment, uint64_t cache_bytes);
// `state` must outlive the database.
std::shared_ptr<rocksdb::EventListener> create_progress_listener(BackgroundState& state);
uint64_t get_table_bytes(rocksdb::DB& database);

}  // namespace picket
