#include "store/startup/log_scanner.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "base/log.h"
#include "base/test_hooks.h"

namespace picket {
namespace {

struct FoundFrame {
  LocatedFrame located;
  bool is_whole = true;
};

using Summaries = std::map<uint64_t, disk_format::FrameSummary>;

// The frames of a copy segment are not part of the log.
bool is_copy_frame(const FoundFrame& found) { return found.located.frame.number() == 0; }

// `bytes` start at `first_offset` of the segment.
bool verify_bodies(LocatedFrame& located, std::string_view bytes, uint64_t first_offset) {
  bool is_whole = located.end_offset <= first_offset + bytes.size();
  auto location = located.locations.begin();
  for (const disk_format::Record& record : located.frame.records()) {
    if (record.body_bytes() != 0) {
      const proto::ObjectRecord& object = record.entry().object();
      const size_t start = std::min(location->offset - first_offset, bytes.size());
      if (!is_body_intact(bytes.substr(start, record.body_bytes()), object.size(),
                          object.checksum())) {
        *location = {};
        is_whole = false;
      }
    }
    ++location;
  }
  return is_whole;
}

// Frames have no gaps, so an unreadable block after the first block without a frame holds none,
// unless that one is damaged. Such blocks are appended to `unused_blocks`.
Status find_frames(RecoveryReader& reader, const Segment& segment, uint64_t first_offset,
                   std::vector<FoundFrame>& frames, std::vector<UnreadableBlock>& unused_blocks) {
  if (first_offset >= segment.size) return {};
  std::vector<UnreadableBlock> blocks;
  const Result<Buffer> content = reader.read_with_zero_fill(segment.file_name, first_offset,
                                                            segment.size - first_offset, blocks);
  if (!content.ok()) return content.status();
  uint64_t frames_end = first_offset;
  for (uint64_t offset = first_offset; offset < first_offset + content->size();) {
    const std::string_view bytes = content->view().substr(offset - first_offset);
    uint64_t next_offset = offset + kDiskBlockBytes;
    if (get_sealed_length(bytes) != 0) {
      Result<LocatedFrame> located = decode_frame(bytes, segment.name, offset);
      if (located.status().code() == StatusCode::kInvalidArgument) {
        return {StatusCode::kInvalidArgument, segment.file_name + " " + located.status().message()};
      }
      if (located.ok()) {
        // A later process may have written frames over the bodies of a torn one.
        const bool is_whole = verify_bodies(*located, bytes, offset);
        if (is_whole) next_offset = located->end_offset;
        frames_end = std::max(frames_end, located->end_offset);
        frames.push_back({std::move(*located), is_whole});
      }
    }
    offset = next_offset;
  }
  const size_t next_header_bytes = std::max(
      kDiskBlockBytes, get_sealed_length(content->slice(frames_end - first_offset).view()));
  for (const UnreadableBlock& block : blocks) {
    if (block.offset >= frames_end + next_header_bytes) {
      unused_blocks.push_back(block);
    } else if (Status status = reader.skip_block(block); !status.ok()) {
      return status;
    }
  }
  return {};
}

// Returns the highest generation.
uint64_t remove_stale_frames(std::vector<FoundFrame>& frames, uint64_t first_generation) {
  std::map<uint64_t, uint64_t> starts;
  for (const FoundFrame& found : frames) {
    starts[found.located.frame.generation()] = found.located.frame.generation_start();
  }
  std::erase_if(frames, [&](const FoundFrame& found) {
    const disk_format::Frame& frame = found.located.frame;
    const bool is_stale = frame.generation() < first_generation ||
                          std::any_of(
                              starts.upper_bound(frame.generation()), starts.end(),
                              [&](const auto& start) { return start.second <= frame.number(); });
    if (is_stale) PICKET_COVER("store_ignored_stale_frame");
    return is_stale;
  });
  return std::max(first_generation, starts.empty() ? 0 : starts.rbegin()->first);
}

LogDamage describe_loss(uint64_t first_number, uint64_t last_number, const Summaries& summaries) {
  LogDamage damage;
  for (uint64_t number = first_number; number <= last_number; ++number) {
    const auto summary = summaries.find(number);
    if (summary == summaries.end()) {
      PICKET_COVER("store_damage_to_unknown_groups");
      return {.affects_all_groups = true};
    }
    damage.groups.insert(summary->second.groups().begin(), summary->second.groups().end());
  }
  PICKET_COVER("store_damage_to_known_groups");
  return damage;
}

void select_frames(std::vector<FoundFrame>& frames, const disk_format::State& state,
                   ScannedLog& log) {
  uint64_t synced_number = state.durable_number();
  Summaries summaries;
  if (state.has_durable_summary()) summaries[synced_number] = state.durable_summary();
  for (const FoundFrame& found : frames) {
    const disk_format::Frame& frame = found.located.frame;
    synced_number = std::max(synced_number, frame.durable_number());
    if (frame.has_previous_summary()) summaries[frame.number() - 1] = frame.previous_summary();
  }
  disk_format::LogTail& tail = log.tail;
  const auto skip_lost_frames = [&](uint64_t last_number) {
    if (last_number <= tail.frame_number()) return;
    log.items.push_back({.damage = describe_loss(tail.frame_number() + 1, last_number, summaries)});
    tail.set_frame_number(last_number);
  };
  for (FoundFrame& found : frames) {
    const uint64_t number = found.located.frame.number();
    if (number <= tail.frame_number()) continue;
    skip_lost_frames(std::min(number - 1, synced_number));
    if (number != tail.frame_number() + 1 || (!found.is_whole && number > synced_number)) {
      PICKET_COVER("store_torn_tail");
      break;
    }
    tail.set_frame_number(number);
    tail.set_position(found.located.frame.position());
    tail.set_segment(found.located.segment);
    tail.set_offset(found.located.end_offset);
    log.items.push_back({std::move(found.located)});
  }
  skip_lost_frames(synced_number);
  tail.set_position(std::max(tail.position(), state.durable_position()));
}

}  // namespace

Result<ScannedLog> scan_log(RecoveryReader& reader, const SegmentMap& segments,
                            const disk_format::LogTail& start, const disk_format::State& state) {
  std::vector<FoundFrame> frames;
  std::vector<UnreadableBlock> unused_blocks;
  for (auto item = segments.lower_bound(start.segment()); item != segments.end(); ++item) {
    const uint64_t offset = item->first == start.segment() ? start.offset() : 0;
    const Status status = find_frames(reader, item->second, offset, frames, unused_blocks);
    if (!status.ok()) return status;
  }
  std::erase_if(frames, is_copy_frame);
  ScannedLog log{.tail = start};
  log.tail.set_generation(remove_stale_frames(frames, start.generation()) + 1);
  select_frames(frames, state, log);
  for (const UnreadableBlock& block : unused_blocks) {
    if (!log.has_damage()) {
      picket::log(LogLevel::kWarning, "the unused block at offset {} is unreadable ({})",
                  block.offset, block.error.message());
    } else if (Status status = reader.skip_block(block); !status.ok()) {
      return status;
    }
  }

  std::optional<uint64_t> truncated_id;
  const auto last = segments.find(log.tail.segment());
  if (log.tail.offset() > (last == segments.end() ? 0 : last->second.size)) {
    truncated_id = log.tail.segment();
  }
  for (auto item = segments.lower_bound(log.tail.segment()); item != segments.end(); ++item) {
    if (item->second.size < item->second.name.size) truncated_id = item->first;
  }
  if (truncated_id) {
    // A file was cut off or removed, with any frames that followed.
    PICKET_COVER("store_truncated_head");
    log.items.push_back({.damage = LogDamage{.affects_all_groups = true}});
    log.tail.set_segment(*truncated_id + 1);
    log.tail.set_offset(0);
  }
  return log;
}

Result<std::vector<ScannedItem>> scan_copy_segments(RecoveryReader& reader,
                                                    const SegmentMap& segments, uint64_t start_id) {
  std::vector<const Segment*> copy_segments;
  for (const auto& [id, segment] : std::views::reverse(segments)) {
    Result<Buffer> bytes = reader.read_range(segment.file_name, 0, kSealBytes);
    if (bytes.ok()) {
      bytes = reader.read_range(segment.file_name, 0, get_sealed_length(bytes->view()));
    }
    if (!bytes.ok()) return bytes.status();
    Result<LocatedFrame> first = decode_frame(bytes->view(), segment.name, 0);
    if (!first.ok() || !is_copy_frame({std::move(*first)})) continue;
    copy_segments.push_back(&segment);
    if (id < start_id) break;  // Only one is open at a time.
  }
  std::vector<ScannedItem> items;
  for (const Segment* segment : std::views::reverse(copy_segments)) {
    std::vector<FoundFrame> frames;
    std::vector<UnreadableBlock> unused_blocks;
    const Status status = find_frames(reader, *segment, 0, frames, unused_blocks);
    if (!status.ok()) return status;
    for (FoundFrame& found : frames) items.push_back({std::move(found.located)});
  }
  return items;
}

}  // namespace picket
