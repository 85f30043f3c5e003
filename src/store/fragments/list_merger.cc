#include "store/fragments/list_merger.h"

#include <deque>

#include "base/test_hooks.h"

namespace picket {

using Type = ObjectOperation::Type;

Result<IndexUpdate> ListMerger::run_step(IndexReader& index, IndexUpdater& updater,
                                         size_t row_limit) {
  // Each iteration below takes at most one row, so these suffice.
  std::deque<std::pair<std::string, disk_format::ObjectRow>> rows;
  const Status status = scan_rows<disk_format::ObjectRow>(
      index, remaining_rows_, [&](std::string_view row_key, const disk_format::ObjectRow& row) {
        rows.emplace_back(row_key, row);
        return rows.size() < row_limit;
      });
  if (!status.ok()) return status;
  for (size_t count = 0; count < row_limit; ++count) {
    const bool has_listed = list_index_ < merge_.list.size();
    is_finished_ = !has_listed && rows.empty();
    if (is_finished_) break;
    std::string row_key = has_listed ? make_row_key(RowKind::kObject, table_,
                                                    make_fragment_key(merge_.list[list_index_]))
                                     : remaining_rows_.end;
    const bool is_listed = rows.empty() || row_key <= rows.front().first;
    Row row;
    if (!rows.empty() && rows.front().first <= row_key) {
      std::tie(row_key, row) = std::move(rows.front());
      rows.pop_front();
    }
    remaining_rows_.begin = row_key + '\0';
    if (is_listed) {
      merge_listed_row(merge_.list[list_index_++], std::move(row_key), std::move(row));
    } else {
      merge_unlisted_row(std::move(row_key), std::move(row).value());
    }
  }
  if (operations_.empty()) return IndexUpdate{};
  std::vector<ObjectOperation> operations = std::exchange(operations_, {});
  return updater.write_batch(operations, {});
}

void ListMerger::merge_listed_row(const FragmentId& fragment, std::string row_key, Row row) {
  if (!row || is_body_missing(*row)) {
    result_.missing_fragments.push_back(fragment);
  } else {
    result_.stored_bytes += row->size();
  }
  if (!row) {
    if (!merge_.adds_rows) return;
    // The scan of a damaged index may have omitted a row that has its fragment.
    add_operation(Type::kInsert, std::move(row_key),
                  make_object_row(make_fragment_record(fragment), {}));
  } else if (find_mark(*row)) {
    row->clear_attributes();
    add_operation(Type::kPut, std::move(row_key), std::move(*row));
  }
}

void ListMerger::merge_unlisted_row(std::string row_key, disk_format::ObjectRow row) {
  const std::optional<Version> stored_mark = find_mark(row);
  if (merge_.discarded_mark && !stored_mark) {
    result_.stored_bytes += is_body_missing(row) ? 0 : row.size();
    return;
  }
  Version mark = stored_mark.value_or(merge_.previous_base);
  if (mark <= merge_.discarded_mark) mark = {};
  const bool is_kept = merge_.is_kept(mark);
  if (row.segment() == 0 || (merge_.may_erase && !is_kept)) {
    return add_operation(Type::kRemove, std::move(row_key), {});
  }
  result_.stored_bytes += row.size();
  result_.damaged_marked_count += is_body_missing(row) ? 1 : 0;
  if (is_kept) {
    ++result_.kept_count;
    result_.kept_base = std::max(result_.kept_base, mark);
  }
  if (stored_mark == mark || PICKET_WEAKENED("holder_omits_marks")) return;
  set_mark(row, mark);
  add_operation(Type::kPut, std::move(row_key), std::move(row));
}

void ListMerger::add_operation(Type type, std::string row_key, disk_format::ObjectRow row) {
  operations_.push_back({.type = type, .row_key = std::move(row_key), .row = std::move(row)});
}

}  // namespace picket
