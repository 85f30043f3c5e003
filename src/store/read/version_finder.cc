#include "store/read/version_finder.h"

#include <utility>

namespace picket {
namespace {

using disk_format::ObjectRow;

Result<std::optional<VersionRow>> read_row(IndexReader& snapshot, TableId table,
                                           std::string_view storage_key) {
  VersionRow found{make_row_key(RowKind::kObject, table, storage_key)};
  const std::string_view row_key = found.row_key;
  const Result<IndexReader::Values> values = snapshot.get_values({&row_key, 1});
  if (!values.ok()) return values.status();
  const std::optional<std::string>& value = values->front();
  if (!value) return std::optional<VersionRow>();
  if (Status status = parse_row(*value, found.row); !status.ok()) return status;
  return std::optional(std::move(found));
}

Result<std::optional<VersionRow>> find_history_row(IndexReader& snapshot, TableId table,
                                                   std::string_view history_key) {
  if (get_history_version(history_key) != kNullVersionSelector) {
    return read_row(snapshot, table, history_key);
  }
  const auto pointer = read_row(snapshot, table, make_null_pointer_key(history_key));
  if (!pointer.ok()) return pointer.status();
  const std::optional<VersionRow>& found = *pointer;
  if (!found) return found;
  return read_row(snapshot, table, make_history_key(history_key, get_version(found->row)));
}

Result<std::optional<VersionRow>> find_latest_history_row(IndexReader& snapshot, TableId table,
                                                          std::string_view history_key) {
  history_key.remove_suffix(kHistorySuffixBytes - 1);
  std::optional<VersionRow> latest;
  Status status = scan_rows<ObjectRow>(
      snapshot, make_row_range(RowKind::kObject, table, {}, history_key),
      [&](std::string_view row_key, const ObjectRow& row) {
        latest = VersionRow{std::string(row_key), row};
        return false;
      },
      &IndexReader::scan_verified_range);
  if (!status.ok()) return status;
  return latest;
}

// The result has no record. `current` is the current row of `history_key`.
Result<VersionPosition> scan_history(IndexReader& snapshot, TableId table,
                                     std::string_view history_key,
                                     const std::optional<VersionRow>& current,
                                     const proto::ObjectRecord& record, uint32_t max_newer_count) {
  const Version version = get_version(record);
  VersionPosition position{.is_newest = record.is_current() || !current,
                           .is_only_version = record.is_current() || !current};
  if (current && !record.is_current()) position.newest_attributes = current->row.attributes();
  RowRange range =
      make_row_range(RowKind::kObject, table, {},
                     history_key.substr(0, history_key.size() - (kHistorySuffixBytes - 1)));
  // No row is newer than the current one, but each removed version has left a tombstone there.
  if (current) {
    range.begin = make_row_key(RowKind::kObject, table,
                               make_history_key(history_key, get_version(current->row)));
  }
  Status status = scan_rows<ObjectRow>(
      snapshot, range,
      [&](std::string_view, const ObjectRow& row) {
        const bool is_object = !row.version_state().is_delete_marker();
        if (get_version(row) == version) return position.is_newest;
        position.is_only_version = false;
        if (get_version(row) > version) {
          if (std::exchange(position.is_newest, false))
            position.newest_attributes = row.attributes();
          position.newer_count += is_object ? 1 : 0;
          return position.newer_count < max_newer_count;
        }
        if (is_object && position.is_newest) position.previous_object = get_version(row);
        return false;
      },
      &IndexReader::scan_verified_range);
  if (!status.ok()) return status;
  return position;
}

}  // namespace

bool names_current_row(std::string_view history_key, const ObjectRow& current) {
  const Version version = get_history_version(history_key);
  return version == kCurrentVersionSelector || version == get_version(current) ||
         (version == kNullVersionSelector && !current.version_state().is_versioned());
}

proto::ObjectRecord make_version_record(std::string_view row_key, const ObjectRow& row) {
  proto::ObjectRecord record = make_object_record(row_key, row);
  record.set_is_current(!is_history_key(record.key()));
  return record;
}

Result<std::optional<VersionRow>> find_version_row(IndexReader& snapshot, TableId table,
                                                   std::string_view history_key) {
  auto current = read_row(snapshot, table, make_current_key(history_key));
  if (!current.ok()) return current;
  const std::optional<VersionRow>& found = *current;
  if (found && names_current_row(history_key, found->row)) return current;
  return find_history_row(snapshot, table, history_key);
}

Result<std::optional<VersionPosition>> find_version_position(IndexReader& snapshot, TableId table,
                                                             std::string_view history_key,
                                                             uint32_t max_newer_count) {
  auto target = find_version_row(snapshot, table, history_key);
  if (target.ok() && !*target && get_history_version(history_key) == kCurrentVersionSelector) {
    target = find_latest_history_row(snapshot, table, history_key);
  }
  if (!target.ok()) return target.status();
  const std::optional<VersionRow>& found = *target;
  if (!found) return std::optional<VersionPosition>();
  const auto current = read_row(snapshot, table, make_current_key(history_key));
  if (!current.ok()) return current.status();
  proto::ObjectRecord record = make_version_record(found->row_key, found->row);
  Result<VersionPosition> position =
      scan_history(snapshot, table, history_key, *current, record, max_newer_count);
  if (!position.ok()) return position.status();
  position->record = std::move(record);
  return std::optional(*std::move(position));
}

}  // namespace picket
