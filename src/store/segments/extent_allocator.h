// Hands out space in extent segments, and keeps spare ones ready while large bodies arrive.
//
// No extent segment is written again after a restart, so recovery needs to know nothing about them.
// They are created only while space is plentiful; the log can take any body, and owns the reserves.
// In a body directory they instead become smaller as space runs out, and none is made in advance.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>

#include "store/segments/segment_pool.h"

namespace picket {

// Each has its own segments, so bodies that have outlived one segment are not mixed with new ones.
enum class ExtentStream : uint8_t { kEntries, kCopies };
inline constexpr size_t kExtentStreamCount = 2;

struct Extent {
  SegmentName segment;
  uint64_t offset = 0;
  uint64_t length = 0;
};

class ExtentAllocator {
 public:
  // `files` are those of the body directory, if there is one.
  // `on_change` runs when allocate_extent() may have another result, or space was freed.
  ExtentAllocator(StoreContext& context, SegmentFiles& files, SegmentPool& pool,
                  std::function<void()> on_change)
      : context_(context), files_(files), pool_(pool), on_change_(std::move(on_change)) {}

  // Fails with kUnavailable while a segment is being prepared, and with kNoSpace if none will be.
  Result<Extent> allocate_extent(ExtentStream stream, uint64_t length);
  // Call once the record that refers to the extent is durable and has been replayed.
  void finish_extent(const Extent& extent);
  void release_file(Segment dead);
  void on_tick();
  // The bytes that new bodies may take in the directory of the extents.
  [[nodiscard]] uint64_t get_available_bytes() const;
  [[nodiscard]] uint64_t get_segment_size() const;

 private:
  struct OpenSegment {
    SegmentName name;
    uint64_t offset = 0;
    uint32_t unfinished_count = 0;
    bool is_retired = false;  // It takes no more extents.
    bool is_full = false;
  };

  [[nodiscard]] bool has_space(uint64_t length) const;
  [[nodiscard]] bool should_retire_head(const Segment& head) const;
  void create_body_segment();
  [[nodiscard]] uint64_t get_spare_bytes() const;
  [[nodiscard]] uint64_t get_spare_target() const;
  [[nodiscard]] uint64_t get_spare_limit() const;
  void retire_head(uint64_t& head_id, bool is_full);
  void close_if_finished(uint64_t id);
  void remove_file(Segment segment);
  void continue_removals();
  void maintain_files();
  void finish_operation(std::optional<Segment> spare);

  StoreContext& context_;
  SegmentFiles& files_;
  SegmentPool& pool_;
  std::function<void()> on_change_;
  std::array<uint64_t, kExtentStreamCount> head_ids_{};  // 0: none.
  std::map<uint64_t, OpenSegment> open_segments_;
  std::deque<Segment> spares_;
  std::deque<Segment> released_files_;
  std::deque<Segment> removed_files_;  // The first is being removed.
  uint64_t recent_bytes_ = 0;          // Allocated in about the last 10 s.
  uint64_t awaited_bytes_ = 0;         // An extent of this length waits for a spare.
  bool is_busy_ = false;
};

}  // namespace picket
