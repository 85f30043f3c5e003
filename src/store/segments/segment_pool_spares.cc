// The part of SegmentPool that creates, recycles and removes the spares and the reserve file.
#include <algorithm>
#include <bit>

#include "base/test_hooks.h"
#include "store/segments/segment_pool.h"

namespace picket {
namespace {

// The reserve file is this many times the longest queue so far, so it grows ahead of a burst.
constexpr uint64_t kReserveFileFactor = 4;
// Of the file system, in segments. Below one, puts are refused however many spares there are.
constexpr uint64_t kMinFreeSegmentCount = 4;

// Whether a store may add spares beyond those that deletes and compaction need. It keeps those
// that it has, because another program may be what takes the space.
bool can_afford_spares(const SegmentFiles& files, uint64_t segment_size) {
  return files.get_free_bytes() >=
         std::max(files.get_index_reserve(), kMinFreeSegmentCount * segment_size);
}

}  // namespace

bool SegmentPool::is_preparing_spare() const {
  return is_busy_ || !files_.has_queried_space() || files_.is_changing_reserve_file();
}

// The spares take a queue of a fraction of a segment.
void SegmentPool::reserve_space(uint64_t queued_bytes) {
  max_queued_bytes_ = std::max(max_queued_bytes_, queued_bytes);
  if (files_.is_changing_reserve_file() || !files_.has_queried_space()) return;
  const uint64_t needed_bytes = kReserveFileFactor * std::exchange(max_queued_bytes_, 0);
  if (needed_bytes <= std::max(files_.get_reserve_file_bytes(), get_segment_size()) ||
      PICKET_WEAKENED("store_no_reserve_file")) {
    return;
  }
  const uint64_t size =
      round_down_to_block(std::min({std::bit_ceil(needed_bytes), context_.settings.reserve_bytes,
                                    files_.get_capacity_bytes() / 4, kLargestSegmentBytes / 2}));
  // The factor keeps a capacity that changes slightly from replacing the file again and again.
  if (size <= std::max(files_.get_reserve_file_bytes() * 9 / 8, get_segment_size()) ||
      files_.get_unallocated_bytes(0) < size + (4 * get_segment_size())) {
    return;
  }
  files_.grow_reserve_file(size, [this] {
    reserve_space(0);
    maintain_files();
    listener_.on_space_change();
  });
}

// Two spares let deletes and compaction go on when another program fills the file system. An
// almost empty store has one, and a busy one has enough for about a second of writes.
uint64_t SegmentPool::get_spare_target() const {
  const uint64_t size = get_segment_size();
  const bool is_almost_empty = head_id_ == 1 && head_offset_ + live_bytes_ < size / 2;
  const uint64_t count = is_almost_empty ? 1 : 2;
  if (!can_afford_spares(files_, get_segment_size())) return count * size;
  return std::clamp(tick_write_bytes_ + previous_tick_write_bytes_, count * size, 4 * size);
}

// A checkpoint releases many files at once. Keeping them saves the creation of as many.
uint64_t SegmentPool::get_spare_limit() const {
  if (files_.get_free_bytes() < files_.get_index_reserve()) return get_spare_target();
  return std::max({get_spare_target(), std::min(recent_write_bytes_, 6 * get_segment_size()),
                   std::min(recent_write_bytes_ / 2, 3 * context_.settings.checkpoint_bytes)});
}

// Spares are removed from the last one on, so an expired one takes those after it along.
bool SegmentPool::has_surplus_spare() const {
  if (get_spare_bytes() == 0) return false;
  if (get_spare_bytes() - segments_.rbegin()->second.size >= get_spare_limit()) return true;
  return !may_be_file_system_full() && files_.get_unallocated_bytes(0) >= get_segment_size() &&
         std::any_of(segments_.upper_bound(head_id_), segments_.end(),
                     [this](const auto& item) { return files_.needs_erasure(item.second); });
}

void SegmentPool::maintain_files() {
  if (is_busy_ || !files_.has_queried_space() || context_.has_failed) return;
  if (!released_files_.empty()) {
    const Segment file = std::move(released_files_.front());
    released_files_.pop_front();
    dispose_of_file(file);
  } else if (files_.has_orphans() && files_.get_free_bytes() < files_.get_index_reserve()) {
    is_busy_ = files_.remove_orphan([this] { finish_operation({}); });
  } else if (required_bytes_ == 0 && may_remove_spares_ && has_surplus_spare()) {
    remove_file(take_segment(segments_.rbegin()->first));
  } else {
    may_remove_spares_ = false;
    if (required_bytes_ != 0 || get_spare_bytes() < get_spare_target()) create_spare();
  }
}

void SegmentPool::dispose_of_file(const Segment& file) {
  const uint64_t size = get_segment_size();
  // Another program could take the space of a file that is removed from a full file system.
  const bool is_disk_full = may_be_file_system_full();
  const bool has_useful_size =
      (file.size >= size / 2 && file.size <= size * 2) ||
      (is_disk_full && get_spare_bytes() == 0) ||
      (file.size >= size / 8 && (is_disk_full || recent_write_bytes_ > 4 * size));
  const uint64_t spare_limit =
      can_afford_spares(files_, size) ? get_spare_limit() : get_spare_target();
  if (!has_useful_size || file.size < required_bytes_ || get_spare_bytes() >= spare_limit ||
      (!files_.is_recyclable(file) && !is_disk_full)) {
    return remove_file(file);
  }
  is_busy_ = true;
  files_.recycle_file(file, next_id_, std::bind_front(&SegmentPool::finish_operation, this));
}

void SegmentPool::create_spare() {
  uint64_t size = std::max(get_segment_size(), required_bytes_);
  const uint64_t unallocated_bytes = files_.get_unallocated_bytes(0);
  // No group can be repaired without a log.
  const bool may_remove_orphan =
      files_.get_reclaimable_bytes() != 0 || files_.get_file_bytes() < 2 * get_segment_size();
  is_busy_ = unallocated_bytes < size && may_remove_orphan &&
             files_.remove_orphan([this] { finish_operation({}); });
  if (is_busy_ || (unallocated_bytes < size && use_reserve_file())) return;
  // Without a spare nothing could be deleted or compacted, so a store that is over its limits has
  // one.
  const uint64_t free_bytes = round_down_to_block(files_.get_free_bytes());
  const bool ignores_limits =
      get_spare_bytes() == 0 && files_.exceeds_limits() && free_bytes >= kSmallestSegmentBytes;
  size = std::min(size, std::max(unallocated_bytes,
                                 ignores_limits ? std::min(free_bytes, get_segment_size()) : 0));
  if (size == 0 || size < required_bytes_) {
    // The spares are all too small for the waiting frame, but their space may add up to enough.
    if (required_bytes_ != 0 && get_spare_bytes() != 0 &&
        files_.get_unallocated_bytes(get_spare_bytes()) >= required_bytes_) {
      remove_file(take_segment(segments_.rbegin()->first));
    }
    return;
  }
  is_busy_ = true;
  const bool is_urgent = required_bytes_ != 0 || get_spare_bytes() == 0;
  files_.create_file(is_urgent ? &Disk::create_file : &Disk::create_spare_file, next_id_, size,
                     std::bind_front(&SegmentPool::finish_operation, this));
}

// Returns whether a file operation is running. The file is removed if this store is what fills the
// disk, because segments of the usual size are easier to compact.
bool SegmentPool::use_reserve_file() {
  if (files_.is_changing_reserve_file()) return true;
  if (files_.get_reserve_file_bytes() == 0) return false;
  if (!may_be_file_system_full()) {
    is_busy_ = true;
    files_.remove_reserve_file([this] { finish_operation({}); });
  } else if (required_bytes_ != 0) {
    is_busy_ = true;
    files_.convert_reserve_file(next_id_, std::bind_front(&SegmentPool::finish_operation, this));
  }
  return is_busy_;
}

void SegmentPool::remove_file(const Segment& file) {
  is_busy_ = true;
  files_.remove_file(file, [this] { finish_operation({}); });
}

void SegmentPool::finish_operation(std::optional<Segment> spare) {
  is_busy_ = false;
  if (spare) {
    next_id_ = spare->name.id + 1;
    required_bytes_ = 0;
    may_remove_spares_ = false;  // A frame may be waiting for this one.
    add_segment(*std::move(spare));
  }
  maintain_files();
  listener_.on_space_change();
}

}  // namespace picket
