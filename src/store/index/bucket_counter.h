// Maintains the index rows that total each bucket's objects and body bytes in each table.
//
// The rows are read on demand through a bounded cache, so memory does not grow with the number of
// buckets. An index write gets one more row for each (table, bucket) whose totals it changes.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "store/index/index_rows.h"

namespace picket {

class BucketCounter {
 public:
  static constexpr size_t kMaxCachedRowCount = 16'384;
  using Key = std::pair<TableId, BucketId>;
  using Deltas = std::map<Key, BucketTotals>;  // Modulo 2^64.

  explicit BucketCounter(IndexReader& index) : index_(index) {}

  // `before` and `after` are null where the object row does not exist.
  void count_change(std::string_view row_key, const disk_format::ObjectRow* before,
                    const disk_format::ObjectRow* after);
  // Counts the removal of all that the bucket rows of `table` hold. Blocks.
  Status subtract_stored_totals(TableId table);
  Deltas take_deltas() { return std::exchange(deltas_, {}); }
  void add_deltas(const Deltas& deltas);
  // Appends the rows for all changes counted since the last call. The caller must write them before
  // it calls this again. Blocks.
  Status collect_changes(std::vector<IndexChange>& changes);

 private:
  Status fill_cache();

  IndexReader& index_;
  Deltas deltas_;
  boost::unordered_flat_map<Key, BucketTotals> cache_;
};

// Sums the totals of `bucket` over `tables`, as of one instant. Blocks.
Result<BucketTotals> read_bucket_totals(IndexReader& index, std::span<const TableId> tables,
                                        BucketId bucket);

// Replaces all bucket rows with the totals of the object rows of `tables`. It may be interrupted
// and repeated. Blocks.
Status rebuild_bucket_rows(KeyValueIndex& index, std::span<const TableId> tables);

}  // namespace picket
