// Everything but the object rows that a store reads from its index when it starts.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "store/index/index_updater.h"

namespace picket {

struct RequestRowInfo {
  uint64_t number = 0;
  uint64_t last_sequence = 0;
};

struct GroupImage {
  disk_format::GroupRow row;
  std::vector<disk_format::EntryRow> entries;  // Gapless from row.base.
  std::vector<proto::RequestRecord> requests;
  std::deque<RequestRowInfo> request_rows;
};

struct IndexImage {
  std::optional<disk_format::Checkpoint> checkpoint;  // Empty in a new index.
  std::map<GroupId, GroupImage> groups;
  IndexTotals totals;
  std::map<uint64_t, disk_format::FileRow> file_rows;  // By segment.
  ImageChecksum checksum;
};

// Blocks. Fails with kCorruption if the rows are inconsistent, and with kInvalidArgument for an
// unknown format version.
Result<IndexImage> load_index_image(IndexReader& index);

}  // namespace picket
