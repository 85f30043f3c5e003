// The keys and values of the index (docs/formats/store.md).
//
// A table is one version of one group's objects. A snapshot is staged in a new table, and installed
// by pointing the group at it. These functions may run on any thread.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "base/coding_state.h"
#include "base/storage_key.h"
#include "proto/store.pb.h"
#include "store/index/key_value_index.h"
#include "store/segments/segment_format.h"
#include "store/store.h"

namespace picket {

using TableId = uint64_t;  // 0: none.

// The first byte of a key. An 8-byte, big-endian owner follows, and then a suffix.
enum class RowKind : char {
  kArchive = 'a',        // table, the sequence of its last entry: ArchiveRow
  kBucket = 'b',         // table, bucket id: BucketRow
  kCheckpoint = 'c',     // 0: Checkpoint
  kEntry = 'e',          // group, sequence: EntryRow
  kFile = 'f',           // segment: FileRow
  kGroup = 'g',          // group: GroupRow
  kImageChecksum = 'i',  // 0: ImageChecksumRow
  kMissing = 'm',        // table, storage key: a copy of an ObjectRow whose body is missing
  kObject = 'o',         // table, storage key: ObjectRow
  kRequests = 'q',       // group, row number: RequestRow
  kSegment = 's',        // segment: SegmentRow
  kTable = 't',          // table: TableRow
  kOutbox = 'u',         // table, subscription id: OutboxRow
};

inline constexpr size_t kRowPrefixBytes = 9;

void assign_row_key(std::string& row_key, RowKind kind, uint64_t owner, std::string_view suffix);
std::string make_row_key(RowKind kind, uint64_t owner, std::string_view suffix = {});
std::string make_row_key(RowKind kind, uint64_t owner, uint64_t number);
// These require a key of at least kRowPrefixBytes.
uint64_t get_row_owner(std::string_view row_key);
inline std::string_view get_row_suffix(std::string_view row_key) {
  return row_key.substr(kRowPrefixBytes);
}
// Returns 0 unless the suffix is a number.
uint64_t get_row_number(std::string_view row_key);

// Keys from `begin` up to, and without, `end`.
struct RowRange {
  std::string begin;
  std::string end;
};

// Returns the first key after all that start with `prefix`, whose first byte is a RowKind.
std::string make_prefix_end(std::string prefix);
RowRange make_row_range(RowKind kind);
RowRange make_row_range(RowKind kind, TableId table, std::string_view start_after = {},
                        std::string_view prefix = {});

// V5: an object's body belongs to its current row or to a history row. Returns the storage key of
// the one that `storage_key` is not, or nothing in any other key space.
std::optional<std::string> make_other_body_key(std::string_view storage_key, Version version);
// Returns the row keys in `table` for `storage_key` and that other key.
std::vector<std::string> list_body_row_keys(TableId table, std::string_view storage_key,
                                            Version version);

Status parse_row(std::string_view value, google::protobuf::MessageLite& row);
IndexChange make_put(std::string row_key, const google::protobuf::MessageLite& row);
IndexChange make_removal(std::string row_key);

// Calls `visit(row_key, row)` for each row of the range until it returns false.
template <class Row, class Visit>
Status scan_rows(IndexReader& reader, const RowRange& range, Visit visit,
                 decltype(&IndexReader::scan_range) scan = &IndexReader::scan_range) {
  Row row;
  Status row_status;
  const Status status =
      (reader.*scan)(range.begin, range.end, [&](std::string_view key, std::string_view value) {
        row_status = key.size() < kRowPrefixBytes
                         ? Status(StatusCode::kCorruption, "an index key is too short")
                         : parse_row(value, row);
        return row_status.ok() && visit(key, row);
      });
  return status.ok() ? row_status : status;
}

disk_format::ObjectRow make_object_row(const proto::ObjectRecord& record, BodyLocation location);
proto::ObjectRecord make_object_record(std::string_view row_key, const disk_format::ObjectRow& row);

template <class Row>
BodyLocation get_location(const Row& row) {
  return {row.segment(), row.offset()};
}

template <class Row>
void set_location(Row& row, BodyLocation location) {
  row.set_segment(location.segment);
  row.set_offset(location.offset);
}

inline bool is_body_missing(const disk_format::ObjectRow& row) {
  return row.size() != 0 && (row.segment() == 0 || row.is_unreadable()) && !is_coded(row);
}

// The same for a current row and its history row, because the segment has the key of the first.
inline uint64_t get_live_bytes(std::string_view row_key, const disk_format::ObjectRow& row) {
  const std::string_view key = get_row_suffix(row_key);
  return get_live_bytes(key.size() - (is_history_key(key) ? kHistorySuffixBytes : 0), row.size());
}

// Compares any two messages that describe a body.
template <class Left, class Right>
bool is_same_body(const Left& left, const Right& right) {
  return get_version(left) == get_version(right) && left.size() == right.size() &&
         left.checksum() == right.checksum();
}

}  // namespace picket
