#include "store/index/index_rows.h"

#include <algorithm>

#include "base/numbers.h"
#include "base/test_hooks.h"

namespace picket {

std::string make_prefix_end(std::string prefix) {
  while (prefix.back() == '\xff') prefix.pop_back();
  prefix.back() = static_cast<char>(static_cast<unsigned char>(prefix.back()) + 1);
  return prefix;
}

void assign_row_key(std::string& row_key, RowKind kind, uint64_t owner, std::string_view suffix) {
  row_key.reserve(kRowPrefixBytes + suffix.size());
  row_key.assign(1, to_number(kind));
  append_number(row_key, owner);
  row_key.append(suffix);
}

std::string make_row_key(RowKind kind, uint64_t owner, std::string_view suffix) {
  std::string row_key;
  assign_row_key(row_key, kind, owner, suffix);
  return row_key;
}

std::string make_row_key(RowKind kind, uint64_t owner, uint64_t number) {
  std::string row_key = make_row_key(kind, owner);
  append_number(row_key, number);
  return row_key;
}

uint64_t get_row_owner(std::string_view row_key) { return read_number(row_key.substr(1)); }

uint64_t get_row_number(std::string_view row_key) {
  const std::string_view suffix = get_row_suffix(row_key);
  return suffix.size() == sizeof(uint64_t) ? read_number(suffix) : 0;
}

RowRange make_row_range(RowKind kind) {
  const std::string prefix(1, to_number(kind));
  return {prefix, make_prefix_end(prefix)};
}

RowRange make_row_range(RowKind kind, TableId table, std::string_view start_after,
                        std::string_view prefix) {
  const std::string first = make_row_key(kind, table, prefix);
  RowRange range{first, make_prefix_end(first)};
  if (!start_after.empty()) {
    range.begin = std::clamp(make_row_key(kind, table, start_after) + '\0', first, range.end);
  }
  return range;
}

std::optional<std::string> make_other_body_key(std::string_view storage_key, Version version) {
  if (PICKET_WEAKENED("find_body_by_key_alone")) return std::nullopt;
  if (is_history_key(storage_key)) return make_current_key(storage_key);
  if (!is_valid_storage_key(storage_key) || get_key_space(storage_key) != KeySpace::kObject) {
    return std::nullopt;
  }
  return make_history_key(storage_key, version);
}

std::vector<std::string> list_body_row_keys(TableId table, std::string_view storage_key,
                                            Version version) {
  std::vector<std::string> row_keys{make_row_key(RowKind::kObject, table, storage_key)};
  if (const std::optional<std::string> other_key = make_other_body_key(storage_key, version)) {
    row_keys.push_back(make_row_key(RowKind::kObject, table, *other_key));
  }
  return row_keys;
}

Status parse_row(std::string_view value, google::protobuf::MessageLite& row) {
  if (row.ParseFromArray(value.data(), static_cast<int>(value.size()))) return {};
  return {StatusCode::kCorruption, "the index holds a malformed " + row.GetTypeName()};
}

IndexChange make_put(std::string row_key, const google::protobuf::MessageLite& row) {
  return {IndexChange::Type::kPut, std::move(row_key), row.SerializeAsString()};
}

IndexChange make_removal(std::string row_key) {
  return {IndexChange::Type::kRemove, std::move(row_key)};
}

disk_format::ObjectRow make_object_row(const proto::ObjectRecord& record, BodyLocation location) {
  disk_format::ObjectRow row;
  set_version(row, get_version(record));
  row.set_size(record.size());
  row.set_checksum(record.checksum());
  if (!record.attributes().empty()) row.set_attributes(record.attributes());
  row.set_needs_reclaim(record.needs_reclaim());
  if (record.has_version_state()) *row.mutable_version_state() = record.version_state();
  if (record.has_coding()) *row.mutable_coding() = record.coding();
  set_location(row, location);
  return row;
}

proto::ObjectRecord make_object_record(std::string_view row_key,
                                       const disk_format::ObjectRow& row) {
  proto::ObjectRecord record;
  const std::string_view key = get_row_suffix(row_key);
  record.set_key(key.data(), key.size());
  set_version(record, get_version(row));
  record.set_size(row.size());
  record.set_checksum(row.checksum());
  if (!row.attributes().empty()) record.set_attributes(row.attributes());
  record.set_needs_reclaim(row.needs_reclaim());
  if (row.has_version_state()) *record.mutable_version_state() = row.version_state();
  if (row.has_coding()) *record.mutable_coding() = row.coding();
  return record;
}

}  // namespace picket
