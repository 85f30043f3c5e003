// What a log entry does to the rows of its group's table. This is the only definition of that.
//
// An entry has two kinds of effects, and one index batch writes all of them atomically:
//
// - Its *row writes* follow from the entry alone. They pass through the cache, so reads see them at
//   once.
// - Its *derived rows* also depend on the row that a write replaces, which only the index batch
//   knows. Snapshots include them at once, and reads and scans once the batch is written.
//
// Every replica must get the same rows, so these functions depend on their arguments alone.
#pragma once

#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "proto/object.pb.h"
#include "proto/store.pb.h"

namespace picket {

// Which rows are derived from a write. It is a value, because the batch outlives the entry.
struct Derivation {
  // A replaced row with `needs_reclaim` leaves a reclaim record.
  bool creates_reclaim_record = false;
};

// Its views are valid as long as the entry.
struct RowWrite {
  std::string_view storage_key;
  const proto::ObjectRecord* record = nullptr;  // Has the entry's body. Null: removes the row.
  Derivation derivation;
};

struct DerivedRow {
  std::string storage_key;                    // Satisfies is_derived_key().
  std::optional<disk_format::ObjectRow> row;  // Empty: removes the row.
};

using RowWrites = boost::container::small_vector<RowWrite, 2>;
using DerivedRows = boost::container::small_vector<DerivedRow, 1>;

// The keys of the result are distinct.
RowWrites list_row_writes(const proto::LogEntry& entry);

// `replaced` is the row that `storage_key` had before the write, if any.
DerivedRows derive_rows(const Derivation& derivation, std::string_view storage_key,
                        const std::optional<disk_format::ObjectRow>& replaced);

// Whether the key is in a key space that derive_rows() writes. The cache must not keep its row.
bool is_derived_key(std::string_view storage_key);

}  // namespace picket
