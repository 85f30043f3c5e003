// Lookups and scans in the index's database.
#pragma once

#include <rocksdb/db.h>

#include <memory>

#include "store/index/key_value_index.h"

namespace picket {

// If `verifies_scans`, each scan is repeated in reverse, and fails if the keys differ.
std::shared_ptr<IndexReader> create_rocksdb_reader(std::shared_ptr<rocksdb::DB> database,
                                                   bool is_snapshot, bool verifies_scans);

}  // namespace picket
