// What a log entry does to the rows of its group's table. This is the only definition of that.
//
// An entry has two kinds of effects, and one index batch writes all of them atomically:
//
// - Its *row writes* follow from the entry alone. They pass through the cache, so reads see them at
//   once.
// - Its *derived rows* also depend on rows that only the index batch knows. Snapshots include them
//   at once, and reads and scans once the batch is written.
//
// A key's versions are its current row, if it has one, and its older history rows. The newest
// version is current unless it is a delete marker. A row that moves keeps its body's location.
//
// outbox_rows.h defines the entry's outbox rows, which are in the same batch.
//
// Every replica must get the same rows, so these functions depend on their arguments alone.
#pragma once

#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/types.h"
#include "proto/object.pb.h"
#include "proto/store.pb.h"

namespace picket {

// Which rows are derived from a write. It is a value, because the batch outlives the entry.
struct Derivation {
  // A removed row with `needs_reclaim` leaves a reclaim record.
  bool creates_reclaim_record = false;
  Versioning versioning = Versioning::kOff;
  Version version;  // Of the entry.
  bool omits_reclaim_metadata = false;
  // Only for a delete that adds a marker, and for a change of a version or of a coding.
  std::shared_ptr<const proto::LogEntry> entry;
};

// Its views are valid as long as the entry.
struct RowWrite {
  std::string_view storage_key;
  const proto::ObjectRecord* record = nullptr;  // Has the entry's body. Null: removes the row.
  Derivation derivation;
};

using RowWrites = boost::container::small_vector<RowWrite, 2>;

// One table's rows in an index batch, by storage key.
class RowEditor {
 public:
  using Row = std::optional<disk_format::ObjectRow>;

  virtual ~RowEditor() = default;
  // The result is valid until the batch is written.
  virtual const Row& get_row(std::string_view storage_key) = 0;
  virtual void set_row(std::string_view storage_key, Row row) = 0;
};

// The keys of the result are distinct. A change of a version has no row write.
RowWrites list_row_writes(const proto::LogEntry& entry);

// `replaced` is the row that `storage_key` had before the write. Every row that this sets satisfies
// is_derived_key().
void derive_rows(const Derivation& derivation, std::string_view storage_key,
                 RowEditor::Row replaced, RowEditor& rows);

// Requires is_version_change(entry). It may set the key's current row too.
void change_version(const proto::LogEntry& entry, RowEditor& rows);

// Applies `change` to `target`, which is one of its rows. A coded row gives up its body's location.
void change_coding(const proto::CodingChange& change, const proto::CodingChange::Row& target,
                   RowEditor& rows);

// Whether the key is in a key space that is written without the cache, which must not keep its row.
bool is_derived_key(std::string_view storage_key);

}  // namespace picket
