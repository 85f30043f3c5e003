// The part of IndexUpdater that copies a table into the two tables of its group's children (S20d).
//
// The copy advances in key order. Each later change of a row that it has passed is repeated in the
// same atomic write, so the children's tables always equal the copied part of the parent's.
#include "base/storage_key.h"
#include "base/test_hooks.h"
#include "store/index/index_updater.h"

namespace picket {
namespace {

std::string make_child_row_key(const TableSplit& split, std::string_view storage_key) {
  const bool is_upper =
      is_valid_storage_key(storage_key) && get_placement_hash(storage_key) >= split.upper_hash;
  return make_row_key(RowKind::kObject, split.children.at(is_upper ? 1 : 0), storage_key);
}

}  // namespace

Result<IndexUpdate> IndexUpdater::copy_rows(const TableSplit& split, size_t row_limit) {
  Copy& copy = copies_.try_emplace(split.parent, Copy{split}).first->second;
  RowChanges source_rows;
  Result<IndexUpdate> update =
      read_rows({split.parent, split.parent, copy.last_key, row_limit}, source_rows);
  if (!update.ok()) return update;
  copy.is_complete = !update->next_start_after;
  copy.last_key = update->next_start_after.value_or("");
  RowChanges rows;
  for (auto& [row_key, change] : source_rows) {
    rows.emplace(make_child_row_key(split, get_row_suffix(row_key)),
                 RowChange{.after = std::move(change.before), .is_changed = true});
  }
  return write_rows(rows, {}, std::move(*update));
}

// A child's row is looked up, because the copy's scan may have omitted it (S20g).
Status IndexUpdater::repeat_changes(RowChanges& rows) {
  if (copies_.empty()) return {};
  RowChanges child_rows;
  std::vector<std::pair<RowChange*, const RowChange*>> pairs;
  for (const auto& [row_key, change] : rows) {
    const auto found = copies_.find(get_row_owner(row_key));
    if (found == copies_.end() || !change.is_changed) continue;
    const Copy& copy = found->second;
    const std::string_view key = get_row_suffix(row_key);
    if (copy.is_complete || key <= copy.last_key) {
      pairs.emplace_back(&child_rows[make_child_row_key(copy.split, key)], &change);
    }
  }
  if (pairs.empty()) return {};
  Status status = fetch_rows(child_rows);
  for (const auto& [child, parent] : pairs) {
    child->after = parent->after;
    child->is_changed = true;
  }
  rows.merge(child_rows);
  return status;
}

}  // namespace picket
