#include "store/segments/extent_allocator.h"

#include <algorithm>

#include "base/numbers.h"
#include "base/test_hooks.h"

namespace picket {
namespace {

// Each file costs a hard disk one operation, so those of a body directory grow early.
constexpr uint64_t kMinBodySegmentCount = 4;
constexpr uint64_t kMaxBodySizeFactor = 16;
// The share of the unallocated space that one of them may take.
constexpr uint64_t kUnallocatedSpaceDivisor = 8;

}  // namespace

Result<Extent> ExtentAllocator::allocate_extent(ExtentStream stream, uint64_t length) {
  uint64_t& head_id = head_ids_.at(to_number(stream));
  if (head_id != 0) {
    const OpenSegment& head = open_segments_.at(head_id);
    if (head.offset + length > head.name.size) retire_head(head_id, true);
  }
  if (head_id == 0) {
    const auto spare = std::ranges::find_if(
        spares_, [length](const Segment& segment) { return segment.size >= length; });
    if (spare == spares_.end()) {
      if ((length > get_segment_size() && !context_.body_queue) ||
          (files_.has_queried_space() && !has_space(length))) {
        if (context_.body_queue) awaited_bytes_ = 0;
        return Status(StatusCode::kNoSpace, "no extent segment can be created");
      }
      PICKET_COVER("store_waited_for_extent_segment");
      awaited_bytes_ = std::max(awaited_bytes_, length);
      maintain_files();
      return Status(StatusCode::kUnavailable, "an extent segment is being created");
    }
    head_id = spare->name.id;
    open_segments_[head_id] = {spare->name};
    pool_.open_extent_segment(std::move(*spare));
    spares_.erase(spare);
  }
  OpenSegment& head = open_segments_.at(head_id);
  ++head.unfinished_count;
  recent_bytes_ += length;
  const Extent extent{head.name, std::exchange(head.offset, head.offset + length), length};
  maintain_files();
  return extent;
}

void ExtentAllocator::finish_extent(const Extent& extent) {
  pool_.count_extent(extent.segment.id, extent.length);
  --open_segments_.at(extent.segment.id).unfinished_count;
  close_if_finished(extent.segment.id);
}

void ExtentAllocator::retire_head(uint64_t& head_id, bool is_full) {
  OpenSegment& head = open_segments_.at(head_id);
  head.is_retired = true;
  head.is_full = is_full;
  close_if_finished(std::exchange(head_id, 0));
}

void ExtentAllocator::close_if_finished(uint64_t id) {
  const OpenSegment& segment = open_segments_.at(id);
  if (!segment.is_retired || segment.unfinished_count != 0) return;
  pool_.close_extent_segment(id, segment.is_full);
  open_segments_.erase(id);
}

void ExtentAllocator::release_file(Segment dead) {
  released_files_.push_back(std::move(dead));
  maintain_files();
}

// Removals are slow where the file system discards blocks, so no creation waits for them.
void ExtentAllocator::remove_file(Segment segment) {
  removed_files_.push_back(std::move(segment));
  if (removed_files_.size() == 1) continue_removals();
}

void ExtentAllocator::continue_removals() {
  files_.remove_file(removed_files_.front(), [this] {
    removed_files_.pop_front();
    if (!removed_files_.empty()) continue_removals();
    on_change_();
  });
}

void ExtentAllocator::on_tick() {
  recent_bytes_ = recent_bytes_ * 19 / 20;
  for (uint64_t& id : head_ids_) {
    if (id != 0 && should_retire_head(*pool_.find_segment(id))) retire_head(id, false);
  }
  const auto is_surplus = [this](const Segment& spare) {
    return get_spare_bytes() - spare.size >= get_spare_limit() || files_.needs_erasure(spare);
  };
  while (!spares_.empty() && is_surplus(spares_.front())) {
    remove_file(std::move(spares_.front()));
    spares_.pop_front();
  }
  maintain_files();
}

// The unwritten part and the dead bodies can be regained only once the segment is closed.
bool ExtentAllocator::should_retire_head(const Segment& head) const {
  return files_.needs_erasure(head) || (get_available_bytes() < get_segment_size() &&
                                        (!context_.body_queue || head.may_hold_dead_bodies() ||
                                         get_available_bytes() < kMaxBodyBytes));
}

uint64_t ExtentAllocator::get_available_bytes() const {
  if (!context_.body_queue) return pool_.get_available_bytes();
  return subtract_saturating(
      files_.get_unallocated_bytes(files_.get_reclaimable_bytes()),
      std::min(context_.settings.reserve_bytes, files_.get_capacity_bytes() / 8));
}

uint64_t ExtentAllocator::get_segment_size() const {
  if (!context_.body_queue) return pool_.get_extent_segment_size();
  const uint64_t size = context_.settings.max_segment_bytes;
  const uint64_t factor = std::clamp<uint64_t>(
      std::bit_floor(pool_.get_body_directory_live_bytes() / kMinBodySegmentCount / size), 1,
      kMaxBodySizeFactor);
  return std::max(round_down_to_block(std::min(
                      {size * factor, kLargestSegmentBytes, files_.get_capacity_bytes() / 32})),
                  kSmallestSegmentBytes);
}

bool ExtentAllocator::has_space(uint64_t length) const {
  if (context_.body_queue) {
    return files_.get_unallocated_bytes(files_.get_reclaimable_bytes()) >= length;
  }
  const uint64_t size = pool_.get_extent_segment_size();
  return pool_.get_available_bytes() >= 3 * size &&
         files_.get_unallocated_bytes(files_.get_reclaimable_bytes()) >= 2 * size;
}

uint64_t ExtentAllocator::get_spare_bytes() const {
  uint64_t bytes = 0;
  for (const Segment& spare : spares_) bytes += spare.size;
  return bytes;
}

// Enough for about 200 ms of writes, because a file without zeros is created in a few.
uint64_t ExtentAllocator::get_spare_target() const {
  return recent_bytes_ < pool_.get_extent_segment_size() / 16 ? 0 : recent_bytes_ / 50;
}

// A checkpoint releases many files at once, and overwriting is faster than a first write.
uint64_t ExtentAllocator::get_spare_limit() const {
  if (context_.body_queue || pool_.get_available_bytes() < pool_.get_extent_segment_size())
    return 0;
  const uint64_t max_bytes =
      std::min(3 * pool_.get_extent_release_threshold(), pool_.get_available_bytes() / 8);
  return std::max(get_spare_target(), std::min(recent_bytes_ / 2, max_bytes));
}

void ExtentAllocator::maintain_files() {
  if (is_busy_ || !files_.has_queried_space() || context_.has_failed) return;
  const uint64_t size = pool_.get_extent_segment_size();
  const auto on_spare = std::bind_front(&ExtentAllocator::finish_operation, this);
  while (!released_files_.empty()) {
    Segment file = std::move(released_files_.front());
    released_files_.pop_front();
    is_busy_ = file.size >= size / 8 && file.size <= size * 2 && files_.is_recyclable(file) &&
               get_spare_bytes() < get_spare_limit();
    if (is_busy_) return files_.recycle_file(file, pool_.allocate_extent_segment_id(), on_spare);
    remove_file(std::move(file));
  }
  if (context_.body_queue) return create_body_segment();
  is_busy_ = (awaited_bytes_ != 0 || get_spare_bytes() < get_spare_target()) && has_space(size);
  if (!is_busy_) return;
  if (files_.get_unallocated_bytes(0) >= 2 * size ||
      !files_.remove_orphan([this] { finish_operation({}); })) {
    files_.create_file(&Disk::create_extent_file, pool_.allocate_extent_segment_id(), size,
                       on_spare);
  }
}

void ExtentAllocator::create_body_segment() {
  is_busy_ = awaited_bytes_ != 0 && has_space(awaited_bytes_);
  if (!is_busy_) return;
  const uint64_t free_bytes = files_.get_unallocated_bytes(files_.get_reclaimable_bytes());
  const uint64_t size = std::max(
      std::min(get_segment_size(), round_down_to_block(free_bytes / kUnallocatedSpaceDivisor)),
      awaited_bytes_);
  if (files_.get_unallocated_bytes(0) >= size || files_.get_reclaimable_bytes() == 0 ||
      !files_.remove_orphan([this] { finish_operation({}); })) {
    files_.create_file(&Disk::create_append_file, pool_.allocate_extent_segment_id(), size,
                       std::bind_front(&ExtentAllocator::finish_operation, this));
  }
}

void ExtentAllocator::finish_operation(std::optional<Segment> spare) {
  is_busy_ = false;
  if (spare) {
    spares_.push_back(*std::move(spare));
    awaited_bytes_ = 0;
  }
  on_change_();
  maintain_files();
}

}  // namespace picket
