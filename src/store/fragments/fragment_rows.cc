#include "store/fragments/fragment_rows.h"

#include "base/numbers.h"

namespace picket {
namespace {

// The ids of groups are far lower, and those of retained copies have the next bit.
constexpr uint32_t kFragmentGroupBit = uint32_t{1} << 30;
constexpr size_t kBaseNumberCount = 5;

std::string encode_numbers(std::string bytes, std::initializer_list<uint64_t> numbers) {
  for (const uint64_t number : numbers) append_number(bytes, number);
  return bytes;
}

uint64_t get_number(std::string_view bytes, size_t index) {
  return read_number(bytes.substr(index * sizeof(uint64_t)));
}

}  // namespace

GroupId get_store_group(FragmentTableId table) {
  return GroupId{kFragmentGroupBit | table.code.data_count << 16 | table.code.parity_count << 8 |
                 table.index};
}

std::optional<FragmentTableId> find_fragment_table(GroupId group) {
  const uint32_t id = to_number(group);
  const FragmentTableId table{{id >> 16 & 0xff, id >> 8 & 0xff}, id & 0xff};
  if (get_store_group(table) != group) return std::nullopt;
  return table;
}

bool is_fragment_group(GroupId group) { return find_fragment_table(group).has_value(); }

std::string make_fragment_key(const FragmentId& fragment) {
  return encode_numbers({kFragmentKeyPrefix},
                        {fragment.placement_hash, to_number(fragment.version.epoch),
                         fragment.version.sequence, fragment.checksum});
}

uint64_t get_fragment_hash(std::string_view key) {
  return key.size() > sizeof(uint64_t) ? read_number(key.substr(1)) : 0;
}

RowRange make_fragment_range(RowKind kind, TableId table, HashRange range) {
  const std::string prefix = make_row_key(kind, table, {&kFragmentKeyPrefix, 1});
  return {encode_numbers(prefix, {range.first}),
          make_prefix_end(encode_numbers(prefix, {range.last}))};
}

proto::ObjectRecord make_fragment_record(const FragmentId& fragment) {
  proto::ObjectRecord record;
  record.set_key(make_fragment_key(fragment));
  set_version(record, fragment.version);
  record.set_size(fragment.size);
  record.set_checksum(fragment.checksum);
  return record;
}

std::optional<Version> find_mark(const disk_format::ObjectRow& row) {
  if (row.attributes().size() < 2 * sizeof(uint64_t)) return std::nullopt;
  return Version{Epoch{get_number(row.attributes(), 0)}, get_number(row.attributes(), 1)};
}

void set_mark(disk_format::ObjectRow& row, Version base) {
  row.set_attributes(encode_numbers({}, {to_number(base.epoch), base.sequence}));
}

std::string make_base_row_key(TableId table, GroupId group) {
  return make_row_key(RowKind::kObject, table,
                      encode_numbers({kBaseKeyPrefix}, {to_number(group)}));
}

disk_format::ObjectRow make_base_row(const FragmentBase& base) {
  disk_format::ObjectRow row;
  set_version(row, base.version);
  row.set_checksum(base.list_checksum);
  row.set_attributes(
      encode_numbers({}, {base.is_released, base.stored_bytes, base.kept_count,
                          to_number(base.kept_base.epoch), base.kept_base.sequence}));
  return row;
}

Result<std::map<GroupId, FragmentBase>> read_bases(IndexReader& index, TableId table) {
  std::map<GroupId, FragmentBase> bases;
  bool is_malformed = false;
  const Status status = scan_rows<disk_format::ObjectRow>(
      index, make_row_range(RowKind::kObject, table, {}, {&kBaseKeyPrefix, 1}),
      [&](std::string_view row_key, const disk_format::ObjectRow& row) {
        const std::string_view name = get_row_suffix(row_key).substr(1);
        const std::string_view numbers = row.attributes();
        is_malformed =
            name.size() != sizeof(uint64_t) || numbers.size() < kBaseNumberCount * sizeof(uint64_t);
        if (is_malformed) return false;
        bases[GroupId{static_cast<uint32_t>(read_number(name))}] = {
            .version = get_version(row),
            .list_checksum = row.checksum(),
            .is_released = get_number(numbers, 0) != 0,
            .stored_bytes = get_number(numbers, 1),
            .kept_count = get_number(numbers, 2),
            .kept_base = {Epoch{get_number(numbers, 3)}, get_number(numbers, 4)}};
        return true;
      },
      &IndexReader::scan_verified_range);
  if (!status.ok()) return status;
  if (is_malformed) return Status(StatusCode::kCorruption, "the index holds a malformed base");
  return bases;
}

}  // namespace picket
