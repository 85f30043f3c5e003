// Merges tables of the index into one page of records.
#pragma once

#include <cstdint>
#include <vector>

#include "store/index/index_rows.h"

namespace picket {

// Blocks. It ignores request.groups, and takes a request.limit of 0 as no limit.
Result<RecordPage> read_page(IndexReader& reader, RowKind kind, const std::vector<TableId>& tables,
                             const ScanRequest& request, uint64_t byte_limit);
// The same for request.includes_current. `snapshot` must not change.
Result<RecordPage> read_version_page(IndexReader& snapshot, const std::vector<TableId>& tables,
                                     const ScanRequest& request, uint64_t byte_limit);

}  // namespace picket
