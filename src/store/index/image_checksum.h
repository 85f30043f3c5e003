// A checksum of the index rows that a start loads, which shows whether its scans were complete.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "store/index/index_rows.h"

namespace picket {

class ImageChecksum {
 public:
  // Ignores a row that no start loads.
  void set_row(std::string_view row_key, std::string_view value);
  // Applies `changes`, and appends the row that stores the checksum.
  void collect_changes(std::vector<IndexChange>& changes);
  // Fails with kCorruption if `index` stores another checksum. Blocks.
  Status verify_rows(IndexReader& index) const;

 private:
  boost::unordered_flat_map<uint64_t, uint64_t> row_hashes_;  // By the hash of the key.
  uint64_t hash_sum_ = 0;
  uint64_t checkpoint_hash_ = 0;
};

}  // namespace picket
