// One segment file, and what the store knows about its content.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "store/segments/segment_format.h"

namespace picket {

struct Segment {
  SegmentName name;
  std::string file_name;  // Empty if the file is lost.
  uint64_t size = 0;  // In a body directory, that of a file from before this start is its length.
  uint64_t indexed_bytes = 0;  // Bodies of object rows.
  uint64_t pinned_bytes = 0;   // Bodies of unapplied entries and of unwritten index operations.
  uint64_t unused_bytes = 0;   // The remainder that the next frame did not fit into.
  // Wall time. No byte in the file is older, because a recycled file keeps this time.
  int64_t creation_time_ms = 0;
  // Of all bodies that the file has ever held. Empty if that is unknown.
  std::optional<uint64_t> written_bytes;
  uint32_t compaction_count = 0;
  // These two are for a body directory, as in FileRow.
  uint64_t end_offset = 0;
  std::optional<uint64_t> allocated_bytes;
  // It was moved to a body directory while it may have been open, and had its full size already.
  bool has_unknown_end = false;

  [[nodiscard]] uint64_t get_allocated_bytes() const { return allocated_bytes.value_or(size); }
  [[nodiscard]] uint64_t get_live_bytes() const { return indexed_bytes + pinned_bytes; }
  [[nodiscard]] bool may_hold_dead_bodies() const { return written_bytes != get_live_bytes(); }
};

using SegmentMap = std::map<uint64_t, Segment>;

}  // namespace picket
