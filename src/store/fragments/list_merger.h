// Executes a FragmentMerge on the index write queue, where no other change can come between the
// scan of a row and its write.
#pragma once

#include "store/fragments/fragment_rows.h"
#include "store/index/index_updater.h"

namespace picket {

class ListMerger {
 public:
  ListMerger(TableId table, FragmentMerge merge)
      : table_(table),
        merge_(std::move(merge)),
        remaining_rows_(make_fragment_range(RowKind::kObject, table, merge_.range)) {}

  // Compares at most `row_limit` keys, and writes their changes.
  Result<IndexUpdate> run_step(IndexReader& index, IndexUpdater& updater, size_t row_limit);
  [[nodiscard]] bool is_finished() const { return is_finished_; }
  FragmentMergeResult take_result() { return std::move(result_); }

 private:
  using Row = std::optional<disk_format::ObjectRow>;

  void merge_listed_row(const FragmentId& fragment, std::string row_key, Row row);
  void merge_unlisted_row(std::string row_key, disk_format::ObjectRow row);
  void add_operation(ObjectOperation::Type type, std::string row_key, disk_format::ObjectRow row);

  TableId table_;
  FragmentMerge merge_;
  RowRange remaining_rows_;
  size_t list_index_ = 0;
  std::vector<ObjectOperation> operations_;  // Of the current step.
  FragmentMergeResult result_;
  bool is_finished_ = false;
};

}  // namespace picket
