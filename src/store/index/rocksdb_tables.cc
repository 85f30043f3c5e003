#include "store/index/rocksdb_tables.h"

#include <rocksdb/convenience.h>

#include "store/index/rocksdb_files.h"
#include "store/index/rocksdb_options.h"
#include "store/index/rocksdb_status.h"

namespace picket {

Result<LiveFiles> list_live_files(rocksdb::DB& database) {
  LiveFiles files;
  std::vector<std::string> paths;
  const rocksdb::Status status =
      database.GetLiveFiles(paths, &files.manifest_bytes, /*flush_memtable=*/false);
  if (!status.ok()) return convert_status(status);
  for (const std::string& path : paths) {
    const std::string name = std::filesystem::path(path).filename();
    if (name.starts_with("MANIFEST-") || name.ends_with(".sst")) files.names.insert(name);
  }
  return files;
}

// DB::VerifyChecksum() would use the footer and the block index that the database has in memory.
Status verify_table(rocksdb::Env& environment, const std::filesystem::path& path) {
  Status evicted = evict_cached_pages(path);
  if (!evicted.ok()) return evicted;
  const rocksdb::Status status =
      rocksdb::VerifySstFileChecksum(make_rocksdb_options(environment, 0), {}, path);
  // That function takes a failed stat() for a size of 0.
  const bool is_inaccessible =
      status.IsPathNotFound() || status.ToString().find("too short (0 bytes)") != std::string::npos;
  return convert_status(is_inaccessible ? rocksdb::Status::IOError(status.ToString()) : status);
}

}  // namespace picket
