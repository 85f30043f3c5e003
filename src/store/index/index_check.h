// Compares a complete scan of a table with the totals that the table stores (S21). These functions
// block, and `reader` is an index snapshot.
#pragma once

#include <optional>

#include "store/index/index_updater.h"

namespace picket {

struct CheckedScan {
  IndexCheck check;
  // Makes the stored totals those of the scan. Empty if they are.
  std::optional<TotalsCorrection> correction;
  uint64_t trace_count = 0;  // V9: the trace rows that digest_table() has scanned.
};

// `scanned` covers every row that a scan of `table` returned. The correction only adds a hash sum.
Result<CheckedScan> check_scan(IndexReader& reader, TableId table, IndexChecksum scanned);

Result<CheckedScan> digest_table(IndexReader& reader, TableId table);

}  // namespace picket
