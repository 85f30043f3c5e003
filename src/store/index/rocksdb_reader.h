// Lookups and scans in the index's database.
#pragma once

#include <rocksdb/db.h>

#include <memory>

#include "store/index/key_value_index.h"

namespace picket {

// A lookup pins a block of 4 KiB for each key, beyond the cache's size. So a reader looks up more
// keys in several steps, which see one state only if it is a snapshot.
inline constexpr size_t kMaxKeysPerLookup = 4096;

// If `verifies_scans`, each scan is repeated in reverse, and fails if the keys differ.
std::shared_ptr<IndexReader> create_rocksdb_reader(std::shared_ptr<rocksdb::DB> database,
                                                   bool is_snapshot, bool verifies_scans);

}  // namespace picket
