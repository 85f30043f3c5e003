// The rows of a fragment table (docs/formats/store.md). These functions may run on any thread.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "store/fragment_store.h"
#include "store/index/index_rows.h"

namespace picket {

// Neither is a KeySpace, so no key of a fragment table is a valid storage key.
inline constexpr char kBaseKeyPrefix = 'B';
inline constexpr char kFragmentKeyPrefix = 'F';

std::optional<FragmentTableId> find_fragment_table(GroupId group);

std::string make_fragment_key(const FragmentId& fragment);
inline bool is_fragment_key(std::string_view key) { return key.starts_with(kFragmentKeyPrefix); }
// Returns 0 for a key that is too short.
uint64_t get_fragment_hash(std::string_view key);
RowRange make_fragment_range(RowKind kind, TableId table, HashRange range);
proto::ObjectRecord make_fragment_record(const FragmentId& fragment);

// E5: the base of the last list that had the fragment, if a later one has omitted it.
std::optional<Version> find_mark(const disk_format::ObjectRow& row);
void set_mark(disk_format::ObjectRow& row, Version base);

std::string make_base_row_key(TableId table, GroupId group);
disk_format::ObjectRow make_base_row(const FragmentBase& base);
Result<std::map<GroupId, FragmentBase>> read_bases(IndexReader& index, TableId table);

}  // namespace picket
