// Lists the files of the index's database, and verifies a table on the device.
#pragma once

#include <rocksdb/db.h>

#include <filesystem>
#include <set>
#include <string>

#include "picket/result.h"

namespace picket {

struct LiveFiles {
  // The MANIFEST and the tables. The order is descending, so that new tables extend no iteration.
  std::set<std::string, std::greater<>> names;
  uint64_t manifest_bytes = 0;
};

Result<LiveFiles> list_live_files(rocksdb::DB& database);
// Blocks.
Status verify_table(rocksdb::Env& environment, const std::filesystem::path& path);

}  // namespace picket
