// Converts RocksDB's errors to the store's status codes.
#pragma once

#include <rocksdb/status.h>

#include "picket/result.h"

namespace picket {

Status convert_status(const rocksdb::Status& status);

}  // namespace picket
