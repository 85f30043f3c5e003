#include "store/compaction/live_body_finder.h"

#include "store/key_groups.h"

namespace picket {
namespace {

constexpr size_t kMaxScannedRows = 16384;
constexpr uint64_t kMaxScannedBodyBytes = uint64_t{4} << 20;

// Lists every body of the window's whole frames, live or not.
WindowBodies list_bodies(const SegmentWindow& window) {
  WindowBodies found{.next_offset = window.offset};
  const uint64_t end_offset = window.offset + window.bytes.size();
  while (found.next_offset < end_offset) {
    const uint64_t offset = found.next_offset;
    const std::string_view bytes = window.bytes.view().substr(offset - window.offset);
    Result<LocatedFrame> located = decode_frame(bytes, window.name, offset);
    const uint64_t frame_end =
        located.ok() ? located->end_offset : offset + round_up_to_block(get_sealed_length(bytes));
    found.ends_with_extent = located.ok() && is_extent_segment(window.name.id);
    const bool is_cut_off = frame_end > end_offset && !found.ends_with_extent;
    if (is_cut_off && frame_end <= window.segment_size) {
      found.next_length = frame_end - offset;
      break;
    }
    if (!located.ok() || is_cut_off) {
      found.next_offset += kDiskBlockBytes;
      continue;
    }
    auto location = located->locations.begin();
    for (disk_format::Record& record : *located->frame.mutable_records()) {
      if (record.body_bytes() != 0) {
        found.bodies.push_back({{GroupId{record.group()},
                                 std::move(*record.mutable_entry()->mutable_object()), *location}});
      }
      ++location;
    }
    found.next_offset = frame_end;
  }
  found.remainder = window.bytes.slice(found.next_offset - window.offset);
  return found;
}

}  // namespace

Result<WindowBodies> find_bodies_in_window(IndexReader& index, const SegmentWindow& window,
                                           const TableDirectory& directory,
                                           const std::set<TableId>& dropped_tables,
                                           GroupLayout layout) {
  WindowBodies found = list_bodies(window);
  std::vector<std::string> row_keys;
  row_keys.reserve(found.bodies.size());
  std::vector<size_t> key_counts;  // For each body.
  for (const LiveBody& body : found.bodies) {
    const std::string& key = body.reference.object.key();
    const auto add_row_keys = [&](TableId table, std::vector<std::string>& keys) {
      std::ranges::move(list_body_row_keys(table, key, get_version(body.reference.object)),
                        std::back_inserter(keys));
    };
    const size_t first_index = row_keys.size();
    for (const GroupId group : list_body_groups(layout, body.reference.group, key)) {
      const auto tables = directory.group_tables.find(group);
      if (tables == directory.group_tables.end()) continue;
      for (const TableId table : tables->second) add_row_keys(table, row_keys);
    }
    key_counts.push_back(row_keys.size() - first_index);
    for (const TableId table : dropped_tables) add_row_keys(table, found.dropped_row_keys);
  }
  const Result<IndexReader::Values> values =
      index.get_values(std::vector<std::string_view>(row_keys.begin(), row_keys.end()));
  if (!values.ok()) return values.status();
  auto value = values->begin();
  auto key_count = key_counts.begin();
  disk_format::ObjectRow row;
  for (LiveBody& body : std::exchange(found.bodies, {})) {
    bool is_live = false;
    for (size_t count = *key_count++; count > 0; --count) {
      const std::optional<std::string>& row_bytes = *value++;
      if (is_live || !row_bytes) continue;
      const Status status = parse_row(*row_bytes, row);
      if (!status.ok()) return status;
      is_live = get_location(row) == body.reference.location;
    }
    if (!is_live) continue;
    body.reference.object.set_attributes(row.attributes());  // A copy's record has none.
    const Buffer bytes = window.bytes.slice(row.offset() - window.offset, row.size());
    if (is_body_intact(bytes.view(), row.size(), row.checksum())) body.bytes = bytes;
    found.bodies.push_back(std::move(body));
  }
  return found;
}

Result<ScannedBodies> find_bodies_in_index(IndexReader& index, const std::string& first_row_key,
                                           const std::set<uint64_t>& segments,
                                           const TableDirectory& directory) {
  RowRange range = make_row_range(RowKind::kObject);
  range.begin = std::max(range.begin, first_row_key);
  ScannedBodies found;
  size_t row_count = 0;
  uint64_t body_bytes = 0;
  const Status status = scan_rows<disk_format::ObjectRow>(
      index, range, [&](std::string_view row_key, const disk_format::ObjectRow& row) {
        if (row_count++ == kMaxScannedRows || body_bytes >= kMaxScannedBodyBytes) {
          found.next_row_key = row_key;
          return false;
        }
        const auto group = directory.table_groups.find(get_row_owner(row_key));
        if (segments.contains(row.segment()) && group != directory.table_groups.end()) {
          found.bodies.push_back(
              {{group->second, make_object_record(row_key, row), get_location(row)}});
          body_bytes += row.size();
        }
        return true;
      });
  if (!status.ok()) return status;
  return found;
}

}  // namespace picket
