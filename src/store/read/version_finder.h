// Finds one version of a key in a table. These functions block, and `snapshot` must not change,
// because a row can move between two lookups.
#pragma once

#include <optional>
#include <string_view>

#include "store/index/index_rows.h"

namespace picket {

struct VersionRow {
  std::string row_key;
  disk_format::ObjectRow row;
};

// Returns the row, current or not, that `history_key` names.
Result<std::optional<VersionRow>> find_version_row(IndexReader& snapshot, TableId table,
                                                   std::string_view history_key);
// As Store::find_version(). Without a current object, kCurrentVersionSelector finds the latest
// marker.
Result<std::optional<VersionPosition>> find_version_position(IndexReader& snapshot, TableId table,
                                                             std::string_view history_key,
                                                             uint32_t max_newer_count);

// Whether `history_key` names a key's current row.
bool names_current_row(std::string_view history_key, const disk_format::ObjectRow& current);

// Like make_object_record(), and sets `is_current`.
proto::ObjectRecord make_version_record(std::string_view row_key,
                                        const disk_format::ObjectRow& row);

}  // namespace picket
