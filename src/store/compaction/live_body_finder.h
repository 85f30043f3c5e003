// Finds the bodies of a segment that the index still refers to. These functions block.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "store/group_table.h"

namespace picket {

struct LiveBody {
  BodyReference reference;
  Buffer bytes;  // Verified, or empty if the body has to be read.
};

struct SegmentWindow {
  SegmentName name;
  uint64_t segment_size = 0;
  uint64_t offset = 0;
  Buffer bytes;
};

struct WindowBodies {
  std::vector<LiveBody> bodies;
  uint64_t next_offset = 0;
  uint64_t next_length = 0;                   // The next window must be at least this long.
  Buffer remainder;                           // The window's bytes from next_offset on.
  bool ends_with_extent = false;              // Its body need not lie within the window.
  std::vector<std::string> dropped_row_keys;  // The key of each body in each of `dropped_tables`.
};

// Looks up the bodies of the frames that lie wholly within `window`.
Result<WindowBodies> find_bodies_in_window(IndexReader& index, const SegmentWindow& window,
                                           const TableDirectory& directory,
                                           const std::set<TableId>& dropped_tables,
                                           GroupLayout layout);

struct ScannedBodies {
  std::vector<LiveBody> bodies;
  std::optional<std::string> next_row_key;
};

// Takes one step of a scan of all object rows. It finds bodies whose frame or file is unreadable.
Result<ScannedBodies> find_bodies_in_index(IndexReader& index, const std::string& first_row_key,
                                           const std::set<uint64_t>& segments,
                                           const TableDirectory& directory);

}  // namespace picket
