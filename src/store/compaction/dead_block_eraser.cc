#include "store/compaction/dead_block_eraser.h"

#include <algorithm>
#include <memory>

#include "base/log.h"
#include "base/numbers.h"
#include "base/test_hooks.h"
#include "store/segments/extent_format.h"

namespace picket {
namespace {

// A client's request may wait for one write.
constexpr uint64_t kMaxWriteBytes = uint64_t{128} << 10;
constexpr uint64_t kPinnedBytes = 1;

std::vector<FileRange> list_dead_ranges(const Segment& segment, const BodySizes& live_bodies) {
  const uint64_t header_bytes = is_extent_segment(segment.name.id) ? kExtentHeaderBytes : 0;
  std::vector<FileRange> ranges;
  uint64_t offset = 0;
  const auto add_ranges = [&](uint64_t end_offset) {
    for (; offset < end_offset; offset += ranges.back().length) {
      ranges.push_back({offset, std::min(end_offset - offset, kMaxWriteBytes)});
    }
  };
  for (const auto& [body_offset, size] : live_bodies) {
    add_ranges(round_down_to_block(subtract_saturating(body_offset, header_bytes)));
    offset = std::max(offset, round_up_to_block(body_offset + size));
  }
  add_ranges(round_down_to_block(segment.size));
  return ranges;
}

struct Erasure : std::enable_shared_from_this<Erasure> {
  Erasure(StoreContext& store_context, const Segment& segment, const BodySizes& live_bodies)
      : context(store_context),
        file_name(segment.file_name),
        ranges(list_dead_ranges(segment, live_bodies)) {}

  // A failed write leaves only its own range.
  void write_next_range() {
    if (ranges.empty() || context.has_failed) return done(ranges.empty() && !has_failed);
    const FileRange range = ranges.back();
    ranges.pop_back();
    context.disk.write_extent(
        file_name, range.offset, {Buffer::from_string(std::string(range.length, '\0'))},
        [self = shared_from_this()](const Status& status) {
          if (!status.ok() && !std::exchange(self->has_failed, true)) {
            log(LogLevel::kError, "cannot erase deleted bodies: {}", status.message());
          }
          self->write_next_range();
        });
  }

  StoreContext& context;
  std::string file_name;
  std::vector<FileRange> ranges;
  bool has_failed = false;
  std::function<void(bool)> done;
};

}  // namespace

void erase_dead_blocks(StoreContext& context, SegmentPool& pool, IndexWriter& writer,
                       uint64_t segment_id, const BodySizes& live_bodies,
                       std::function<void(bool is_erased)> done) {
  PICKET_COVER("store_erased_beside_unreadable_body");
  const auto erasure =
      std::make_shared<Erasure>(context, *pool.find_segment(segment_id), live_bodies);
  // The last body may die meanwhile, and the file must not be recycled during a write.
  pool.pin_body({segment_id}, kPinnedBytes);
  erasure->done = [&pool, segment_id, done = std::move(done)](bool is_erased) {
    pool.unpin_body({segment_id}, kPinnedBytes);
    done(is_erased);
  };
  // As for the release of a dead file: no start needs a dead body or a frame of it afterwards.
  writer.request_checkpoint([erasure] { erasure->write_next_range(); });
}

}  // namespace picket
