// Makes RocksDB's MANIFEST safe against a power loss, and checks a block that RocksDB does not.
//
// RocksDB appends to that file and then syncs it, and takes a torn append for corruption. Here it
// reads only up to the first invalid record, which yields an earlier version of the index. The
// store then decides, from its state file, whether that version lacks anything that was synced.
//
// RocksDB parses a table's properties before it verifies their checksum. A build with assertions,
// such as Debian's, then aborts at every start. Here such a table fails to open as corrupt.
#pragma once

#include <rocksdb/file_system.h>

#include <filesystem>

#include "picket/result.h"

namespace picket {

// The default file system, with these rules.
std::shared_ptr<rocksdb::FileSystem> create_index_file_system();

// Makes the next reads of the synced bytes of the file at `path` go to the device.
Status evict_cached_pages(const std::filesystem::path& path);

// Verifies, on the device, the first `size_bytes` of the MANIFEST at `path`, and that CURRENT names
// a MANIFEST. Fails with kCorruption only for bytes that were read. Blocks.
Status verify_manifest(const std::filesystem::path& path, uint64_t size_bytes);

// Makes the content and the name of the file at `path` durable. Blocks.
Status sync_file_and_directory(const std::filesystem::path& path);

}  // namespace picket
