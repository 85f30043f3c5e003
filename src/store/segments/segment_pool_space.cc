// The part of SegmentPool that computes segment sizes, and the space that is left.
#include <algorithm>
#include <bit>

#include "base/numbers.h"
#include "store/segments/segment_pool.h"

namespace picket {
namespace {

// Extent segments grow until a store has about this many, or they have the largest size.
constexpr uint64_t kTargetExtentSegmentCount = 2048;
constexpr uint64_t kMaxExtentSizeFactor = 16;
// Large bodies change few rows, so their checkpoints are cheap and can be this much more frequent.
constexpr uint64_t kExtentReleaseDivisor = 4;

}  // namespace

uint64_t SegmentPool::get_segment_size() const {
  const StoreSettings& settings = context_.settings;
  uint64_t size = settings.min_segment_bytes;
  while (size < settings.max_segment_bytes &&
         size * 32 <= std::max(live_bytes_, recent_write_bytes_)) {
    size *= 2;
  }
  size = std::min({size, settings.max_segment_bytes, files_.get_capacity_bytes() / 32});
  return std::max(round_up_to_block(size), kSmallestSegmentBytes);
}

uint64_t SegmentPool::get_smallest_writable_size() const {
  uint64_t size = get_segment_size();
  for (auto item = segments_.lower_bound(head_id_); item != segments_.end(); ++item) {
    size = std::min(size, item->second.size);
  }
  return size;
}

uint64_t SegmentPool::get_extent_segment_size() const {
  const uint64_t size = get_segment_size();
  const uint64_t factor = std::min({live_bytes_ / kTargetExtentSegmentCount / size,
                                    kMaxExtentSizeFactor, (kLargestSegmentBytes - 1) / size});
  return size * std::max<uint64_t>(std::bit_floor(factor), 1);
}

uint64_t SegmentPool::get_spare_bytes() const {
  uint64_t bytes = 0;
  for (auto item = segments_.rbegin(); item != segments_.rend() && item->first > head_id_; ++item) {
    bytes += item->second.size;
  }
  return bytes;
}

uint64_t SegmentPool::get_writable_bytes() const {
  return get_head_space() + get_spare_bytes() + files_.get_reserve_file_bytes() +
         files_.get_unallocated_bytes(files_.get_reclaimable_bytes());
}

bool SegmentPool::is_file_system_full() const {
  return files_.get_free_bytes() < get_segment_size();
}

// Another program may take the space of a removed file before the next query.
bool SegmentPool::may_be_file_system_full() const {
  return is_file_system_full() || files_.get_queried_free_bytes() < get_segment_size();
}

bool SegmentPool::has_dead_head() const {
  const Segment* head = find_segment(head_id_);
  return head != nullptr && head->get_live_bytes() == 0;
}

bool SegmentPool::needs_last_recyclable_file(uint64_t bytes) const {
  const bool has_reserve_file = files_.get_reserve_file_bytes() != 0;
  if (bytes <= get_head_space())
    return !has_reserve_file && get_spare_bytes() == 0 && has_dead_head();
  const auto spare = find_spare(head_id_, bytes);
  return spare == segments_.end() || (!has_reserve_file && std::next(spare) == segments_.end());
}

// That is the last file that the log can move to, or else the rest of the head.
uint64_t SegmentPool::get_delete_reserve(uint64_t id) const {
  if (lost_ids_.contains(id) || !may_be_file_system_full()) return 0;
  const uint64_t unconfirmed_bytes = is_file_system_full() ? 0 : files_.get_unallocated_bytes(0);
  uint64_t last_file_bytes = files_.get_reserve_file_bytes();
  if (last_file_bytes == 0 && get_spare_bytes() != 0) {
    last_file_bytes = segments_.rbegin()->second.size;
  }
  // A head with live bodies is never recycled, but the log segment that is copied into it is.
  const bool keeps_head = reserved_head_id_ == head_id_ ||
                          (last_file_bytes == 0 && (is_extent_segment(id) || has_dead_head()));
  return unconfirmed_bytes + last_file_bytes + (keeps_head ? get_head_space() : 0);
}

bool SegmentPool::has_recyclable_segment() const {
  return has_dead_head() || get_writable_bytes() > get_head_space() || has_dead_segments() ||
         !released_files_.empty() || is_preparing_spare();
}

uint64_t SegmentPool::get_available_bytes() const {
  // The allocated files are then all needed, for the bodies in flight and for deletes.
  if (is_file_system_full() && files_.get_reclaimable_bytes() == 0) return 0;
  const uint64_t reserve =
      std::min(context_.settings.reserve_bytes, files_.get_capacity_bytes() / 8);
  return subtract_saturating(get_writable_bytes(), reserve + (2 * get_compaction_reserve()));
}

DeviceSpace SegmentPool::get_device_space() const {
  return {.used_bytes = live_bytes_ + context_.index->get_disk_bytes() + files_.get_index_reserve(),
          .garbage_bytes = get_garbage_bytes(),
          .free_bytes = get_available_bytes()};
}

bool SegmentPool::is_space_short() const {
  return get_available_bytes() < std::max(2 * get_segment_size(), live_bytes_ / 16);
}

uint64_t SegmentPool::get_release_threshold() const {
  const bool has_dead_extents = !dead_ids_.empty() && is_extent_segment(*dead_ids_.rbegin());
  return has_dead_extents ? get_extent_release_threshold() : context_.settings.checkpoint_bytes;
}

uint64_t SegmentPool::get_extent_release_threshold() const {
  return context_.settings.checkpoint_bytes / kExtentReleaseDivisor;
}

uint64_t SegmentPool::get_garbage_bytes() const {
  uint64_t unwritten_bytes = get_spare_bytes() + get_head_space() + get_copy_space();
  for (const auto& [id, bytes] : open_extent_space_) {
    if (!is_in_body_directory(id)) unwritten_bytes += bytes;
  }
  return subtract_saturating(segment_bytes_, unwritten_bytes + dead_bytes_ + live_bytes_);
}

}  // namespace picket
