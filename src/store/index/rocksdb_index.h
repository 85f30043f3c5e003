// The production index: RocksDB without its own write-ahead log.
#pragma once

#include <memory>
#include <string>

#include "store/index/key_value_index.h"
#include "store/store_settings.h"

namespace picket {

// It keeps its inode while the index is open. The name is relative to the data directory.
inline constexpr const char* kIndexLockFileName = "index/LOCK";

// The index lives in the subdirectory `index` of `data_directory`. This call does no I/O.
std::unique_ptr<KeyValueIndex> create_rocksdb_index(const std::string& data_directory,
                                                    const StoreSettings& settings);

}  // namespace picket
