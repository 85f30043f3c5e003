// Changes object rows, on the index write queue.
//
// Each call is one atomic write that includes the totals derived from the rows: objects, missing
// bodies and the hash sum for each table, objects and bytes for each bucket of a table, and live
// bytes for each segment. So the totals are exact after any crash.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "store/entry_effects.h"
#include "store/index/bucket_counter.h"
#include "store/index/image_checksum.h"
#include "store/index/index_rows.h"
#include "store/index/outbox_counter.h"

namespace picket {

struct CacheEntry;

struct ObjectOperation {
  enum class Type : uint8_t {
    kPut,
    kRemove,
    kInsert,         // Puts `row`, unless the key has a row with a location.
    kChangeVersion,  // Of `derivation.entry`.
    kChangeCoding,   // Of `coding_row`.
    // If the key has a row for the same body as `row`, current or not, it takes that location,
    // unless it is coded.
    kSetBody,
    // The others apply only if it also has that location.
    kDropBody,        // Its body becomes missing, and loses the location.
    kMarkUnreadable,  // Its body becomes missing, and keeps the location.
    kMarkReadable,
  };
  Type type = Type::kPut;
  std::string row_key;
  disk_format::ObjectRow row;
  Derivation derivation;
  const proto::CodingChange::Row* coding_row = nullptr;  // In `derivation.entry`.
  // The row that the operation replaces, if the cache had it. That saves a lookup.
  bool is_previous_row_known = false;
  std::optional<disk_format::ObjectRow> previous_row;
  std::optional<Version> removed_version;  // If set, kRemove keeps a row with any other version.

  // Results of the operations on a body.
  std::optional<BodyLocation> final_location;  // Empty if the row is for another body.
  bool is_unreadable = false;
  bool has_changed_row = false;

  // Used only on the loop.
  CacheEntry* pinned_entry = nullptr;
  std::function<void(bool has_changed_row)> done;
};

struct TableTotals {
  uint64_t object_count = 0;
  uint64_t missing_count = 0;
  uint64_t hash_sum = 0;
  bool has_hash_sum = true;  // If false, `hash_sum` covers only the changes since an upgrade.
  uint64_t trace_count = 0;  // V9: the trace rows among `object_count`.

  // The rows that are reported as objects.
  [[nodiscard]] uint64_t count_without_traces() const {
    return object_count - std::min(trace_count, object_count);
  }
};

inline TableTotals decode_table_totals(const disk_format::TableRow& row) {
  return {row.object_count(), row.missing_count(), row.hash_sum(), row.has_hash_sum(),
          row.trace_count()};
}

// The differences between a scan of a table and its stored totals, modulo 2^64. They stay valid
// while rows change.
struct TotalsCorrection {
  TableId table = 0;
  uint64_t object_count_delta = 0;
  uint64_t missing_count_delta = 0;
  uint64_t hash_sum_delta = 0;
  BucketCounter::Deltas bucket_deltas;
  bool is_first_sum = false;  // It then applies only to a table that has no hash sum.
  OutboxTotalsMap outbox_deltas;
  uint64_t trace_count_delta = 0;
};

struct IndexTotals {
  std::map<TableId, TableTotals> tables;
  std::map<uint64_t, uint64_t> segment_bytes;
  OutboxTotalsMap outboxes;
};

// One step through the rows of `table`.
struct TableStep {
  TableId table = 0;
  // The table whose keys are scanned. If it is another one, each key is looked up in `table`, which
  // finds the rows that a scan of a damaged table omits (S21).
  TableId key_table = 0;
  std::string start_after;
  size_t row_limit = 0;
};

// The tables of a group and of its children.
struct TableSplit {
  TableId parent = 0;
  std::array<TableId, 2> children{};
  uint64_t upper_hash = 0;  // The lowest placement hash of the second child.
};

struct IndexUpdate {
  IndexTotals changed_totals;
  std::optional<std::string> next_start_after;  // Where a step through a table continues.
  uint64_t read_row_count = 0;                  // In that step.
};

class IndexUpdater {
 public:
  explicit IndexUpdater(KeyValueIndex& index) : index_(index) {}

  void load(IndexTotals totals, ImageChecksum checksum) {
    totals_ = std::move(totals);
    image_checksum_ = std::move(checksum);
  }
  Result<IndexUpdate> write_batch(std::span<ObjectOperation> operations,
                                  std::vector<IndexChange> changes);
  // Gives the rows of `target` the bodies that `source` has for them, whether current or not. The
  // other rows of `source` are copied to `retained`, unless that is 0.
  Result<IndexUpdate> link_bodies(const TableStep& source, TableId target, TableId retained,
                                  bool copies_absent_rows);
  Result<IndexUpdate> correct_totals(const TotalsCorrection& correction);
  Result<IndexUpdate> remove_rows(const TableStep& step);
  // Copies the parent's next rows. Until end_copy(), batches repeat their changes in the children.
  Result<IndexUpdate> copy_rows(const TableSplit& split, size_t row_limit);
  void end_copy(TableId parent) { copies_.erase(parent); }

 private:
  using Row = std::optional<disk_format::ObjectRow>;
  struct RowChange {
    Row before;
    Row after;
    bool is_changed = false;
    bool is_known = false;
  };
  using RowChanges = std::map<std::string, RowChange, std::less<>>;
  struct Copy {
    TableSplit split;
    std::string last_key;  // The rows up to this storage key have been copied.
    bool is_complete = false;
  };

  class Editor;

  Status fetch_rows(RowChanges& rows);
  Status repeat_changes(RowChanges& rows);
  Status execute_operation(ObjectOperation& operation, RowChange& change, RowChanges& rows);
  Result<IndexUpdate> read_rows(const TableStep& step, RowChanges& rows);
  void count_row(std::string_view row_key, const Row& row, bool is_added, IndexTotals& changed);
  Result<IndexUpdate> write_rows(const RowChanges& rows, std::vector<IndexChange> changes,
                                 IndexUpdate update);

  KeyValueIndex& index_;
  IndexTotals totals_;
  ImageChecksum image_checksum_;
  BucketCounter buckets_{index_};
  std::map<TableId, Copy> copies_;  // By the parent's table.
};

}  // namespace picket
