// Finds the frames that follow a checkpoint, and tells a torn tail from damage.
//
// A frame is known to have been synced if a later frame, or the state file, says so. Such a frame
// that is unreadable is damage. Otherwise the log ends before the first frame that is not whole.
// Frames that an earlier process wrote beyond that end may stay on the disk, so a frame is ignored
// if a later generation started at or before its number.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <set>
#include <vector>

#include "base/recovery_reader.h"
#include "store/segments/segment.h"

namespace picket {

struct LogDamage {
  bool affects_all_groups = false;
  std::set<uint32_t> groups;
};

// A frame, or the synced frames that were lost at this point of the log. The location of a damaged
// body is empty.
struct ScannedItem {
  LocatedFrame located;
  std::optional<LogDamage> damage;
};

struct ScannedLog {
  std::vector<ScannedItem> items;
  disk_format::LogTail tail;  // With a generation that no frame has.

  [[nodiscard]] bool has_damage() const {
    return std::ranges::any_of(items, [](const auto& item) { return item.damage.has_value(); });
  }
};

// Blocks. Fails as `reader` does, or for an unknown format version.
Result<ScannedLog> scan_log(RecoveryReader& reader, const SegmentMap& segments,
                            const disk_format::LogTail& start, const disk_format::State& state);

// Returns the frames of every copy segment that compaction may have written to since the log was in
// segment `start_id`, oldest first. Blocks, and fails as scan_log() does.
Result<std::vector<ScannedItem>> scan_copy_segments(RecoveryReader& reader,
                                                    const SegmentMap& segments, uint64_t start_id);

}  // namespace picket
