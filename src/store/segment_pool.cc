#include "store/segment_pool.h"

#include <algorithm>

#include "base/log.h"
#include "base/numbers.h"
#include "base/test_hooks.h"

namespace picket {
namespace {

constexpr uint64_t kSmallestSegmentBytes = 4 * kDiskBlockBytes;
constexpr uint64_t kLargestSegmentBytes = uint64_t{2} << 30;

uint64_t round_down_to_block(uint64_t bytes) { return bytes - (bytes % kDiskBlockBytes); }

}  // namespace

SegmentMap find_segments(const std::vector<FileInfo>& files) {
  SegmentMap segments;
  for (const FileInfo& file : files) {
    if (const std::optional<SegmentName> name = parse_segment_name(file.name)) {
      segments[name->id] = {*name, file.name, std::min(file.size, kLargestSegmentBytes)};
    }
  }
  return segments;
}

void SegmentPool::load(SegmentMap segments, const disk_format::LogTail& tail,
                       uint64_t first_segment) {
  segments_ = std::move(segments);
  head_id_ = tail.segment();
  head_offset_ = tail.offset();
  next_id_ = std::max(head_id_, segments_.empty() ? 1 : segments_.rbegin()->first + 1);
  while (!segments_.empty() && segments_.begin()->first < first_segment) {
    const Segment& orphan = segments_.begin()->second;
    orphaned_files_.push_back({orphan.file_name, orphan.size});
    orphaned_bytes_ += orphan.size;
    segments_.erase(segments_.begin());
  }
  for (const auto& [id, segment] : segments_) segment_bytes_ += segment.size;
  file_bytes_ = segment_bytes_;
}

void SegmentPool::on_tick() {
  previous_tick_write_bytes_ = std::exchange(tick_write_bytes_, 0);
  recent_write_bytes_ = recent_write_bytes_ * 19 / 20;
  may_remove_spares_ = true;
  query_space();
  maintain_files();
}

const Segment* SegmentPool::find_readable(BodyLocation location, uint64_t size) const {
  const auto found = segments_.find(location.segment);
  if (found == segments_.end() || location.offset + size > found->second.size) return nullptr;
  return &found->second;
}

uint64_t SegmentPool::get_head_space() const {
  const auto head = segments_.find(head_id_);
  if (head == segments_.end()) return 0;
  return subtract_saturating(round_down_to_block(head->second.size), head_offset_);
}

SegmentMap::const_iterator SegmentPool::find_spare(uint64_t previous_id, uint64_t bytes) const {
  return std::find_if(segments_.upper_bound(previous_id), segments_.end(),
                      [bytes](const auto& item) { return item.second.size >= bytes; });
}

bool SegmentPool::ensure_head_space(uint64_t bytes) {
  if (get_head_space() >= bytes) return true;
  auto spare = find_spare(head_id_, bytes);
  if (spare == segments_.end()) {
    PICKET_COVER("store_waited_for_segment");
    required_bytes_ = std::max(required_bytes_, bytes);
    maintain_files();
    return false;
  }
  if (is_copy_segment_needed_ && copy_id_ == 0 && !is_space_short()) {
    if (const auto next = find_spare(spare->first, bytes); next != segments_.end()) {
      copy_id_ = std::exchange(spare, next)->first;
      copy_offset_ = 0;
    }
  }
  if (segments_.contains(head_id_)) segments_[head_id_].unused_bytes = get_head_space();
  head_id_ = spare->first;
  head_offset_ = 0;
  return true;
}

void SegmentPool::advance_head(uint64_t bytes) {
  head_offset_ += bytes;
  count_write(bytes);
}

const Segment* SegmentPool::find_copy_segment() const {
  return copy_id_ != 0 && copy_id_ < first_open_id_ ? &segments_.at(copy_id_) : nullptr;
}

uint64_t SegmentPool::get_copy_space() const {
  return copy_id_ == 0 ? 0 : round_down_to_block(segments_.at(copy_id_).size) - copy_offset_;
}

void SegmentPool::advance_copy_offset(uint64_t bytes) {
  copy_offset_ += bytes;
  count_write(bytes);
}

void SegmentPool::close_copy_segment(bool is_full) {
  if (copy_id_ == 0) return;
  Segment& segment = segments_.at(copy_id_);
  if (is_full) segment.unused_bytes = get_copy_space();
  copy_id_ = 0;
  update_liveness(segment);
}

void SegmentPool::count_write(uint64_t bytes) {
  tick_write_bytes_ += bytes;
  recent_write_bytes_ += bytes;
  maintain_files();
}

void SegmentPool::close_segments_before(uint64_t id) {
  const uint64_t first_id = std::exchange(first_open_id_, id);
  for (auto item = segments_.lower_bound(first_id); item != segments_.end() && item->first < id;
       ++item) {
    update_liveness(item->second);
  }
}

Segment& SegmentPool::get_segment(uint64_t id) {
  const auto [item, is_new] = segments_.try_emplace(id);
  if (is_new) {
    PICKET_COVER("store_lost_segment");
    log(LogLevel::kError, "segment {} holds live bodies, but its file is gone", id);
    item->second.name.id = id;
    lost_ids_.insert(id);
    next_id_ = std::max(next_id_, id + 1);
  }
  return item->second;
}

void SegmentPool::update_liveness(const Segment& segment) {
  const uint64_t id = segment.name.id;
  if (segment.get_live_bytes() != 0) return;
  lost_ids_.erase(id);
  if (is_closed(id) && dead_ids_.insert(id).second) dead_bytes_ += segment.size;
}

void SegmentPool::pin_body(BodyLocation location, uint64_t live_bytes) {
  if (location.segment == 0) return;
  get_segment(location.segment).pinned_bytes += live_bytes;
  live_bytes_ += live_bytes;
}

void SegmentPool::unpin_body(BodyLocation location, uint64_t live_bytes) {
  if (location.segment == 0) return;
  Segment& segment = get_segment(location.segment);
  segment.pinned_bytes -= live_bytes;
  live_bytes_ -= live_bytes;
  update_liveness(segment);
}

void SegmentPool::set_indexed_bytes(uint64_t id, uint64_t bytes) {
  Segment& segment = get_segment(id);
  live_bytes_ += bytes - std::exchange(segment.indexed_bytes, bytes);
  update_liveness(segment);
}

std::vector<FileInfo> SegmentPool::take_dead_files() {
  std::vector<FileInfo> files;
  for (const uint64_t id : std::exchange(dead_ids_, {})) {
    const Segment& segment = segments_.at(id);
    if (segment.get_live_bytes() != 0) continue;
    if (!segment.file_name.empty()) files.push_back({segment.file_name, segment.size});
    segment_bytes_ -= segment.size;
    segments_.erase(id);
  }
  dead_bytes_ = 0;
  return files;
}

void SegmentPool::release_files(std::vector<FileInfo> files) {
  std::ranges::move(files, std::back_inserter(released_files_));
  maintain_files();
}

uint64_t SegmentPool::get_capacity_bytes() const {
  const uint64_t limit = context_.settings.capacity_bytes;
  return limit == 0 ? disk_space_.capacity_bytes : std::min(limit, disk_space_.capacity_bytes);
}

uint64_t SegmentPool::get_segment_size() const {
  const StoreSettings& settings = context_.settings;
  uint64_t size = settings.min_segment_bytes;
  while (size < settings.max_segment_bytes &&
         size * 32 <= std::max(live_bytes_, recent_write_bytes_)) {
    size *= 2;
  }
  size = std::min({size, settings.max_segment_bytes, get_capacity_bytes() / 32});
  return std::max(round_up_to_block(size), kSmallestSegmentBytes);
}

uint64_t SegmentPool::get_spare_bytes() const {
  uint64_t bytes = 0;
  for (auto item = segments_.rbegin(); item != segments_.rend() && item->first > head_id_; ++item) {
    bytes += item->second.size;
  }
  return bytes;
}

// Two spares let deletes and compaction go on when another program fills the file system. An
// almost empty store has one, and a busy one has enough for about a second of writes.
uint64_t SegmentPool::get_spare_target() const {
  const uint64_t size = get_segment_size();
  const uint64_t count = head_id_ == 1 && head_offset_ < size / 2 ? 1 : 2;
  if (disk_space_.free_bytes < get_index_reserve()) return count * size;
  return std::clamp(tick_write_bytes_ + previous_tick_write_bytes_, count * size, 4 * size);
}

// A checkpoint releases many files at once. Keeping them saves the creation of as many.
uint64_t SegmentPool::get_spare_limit() const {
  if (disk_space_.free_bytes < get_index_reserve()) return get_spare_target();
  return std::max({get_spare_target(), std::min(recent_write_bytes_, 6 * get_segment_size()),
                   std::min(recent_write_bytes_ / 2, 3 * context_.settings.checkpoint_bytes)});
}

// The index needs free space in the file system to flush and to rewrite its files.
uint64_t SegmentPool::get_index_reserve() const {
  const uint64_t index_bytes = context_.index->get_disk_bytes();
  return std::min(3 * index_bytes, (uint64_t{256} << 20) + (index_bytes / 4));
}

uint64_t SegmentPool::get_unallocated_bytes(uint64_t reclaimed_bytes) const {
  const uint64_t index_bytes = context_.index->get_disk_bytes();
  uint64_t bytes =
      subtract_saturating(disk_space_.free_bytes + reclaimed_bytes, get_index_reserve());
  if (const uint64_t limit = context_.settings.capacity_bytes; limit != 0) {
    bytes = std::min(bytes, subtract_saturating(limit + reclaimed_bytes,
                                                file_bytes_ + orphaned_bytes_ + index_bytes));
  }
  return bytes < kSmallestSegmentBytes ? 0 : round_down_to_block(bytes);
}

uint64_t SegmentPool::get_writable_bytes() const {
  return get_head_space() + get_spare_bytes() + get_unallocated_bytes(orphaned_bytes_);
}

uint64_t SegmentPool::get_available_bytes() const {
  const uint64_t reserve = std::min(context_.settings.reserve_bytes, get_capacity_bytes() / 8);
  return subtract_saturating(get_writable_bytes(), reserve + (2 * get_compaction_reserve()));
}

bool SegmentPool::is_space_short() const {
  return get_available_bytes() < std::max(2 * get_segment_size(), live_bytes_ / 16);
}

uint64_t SegmentPool::get_garbage_bytes() const {
  return subtract_saturating(segment_bytes_, get_spare_bytes() + get_head_space() +
                                                 get_copy_space() + dead_bytes_ + live_bytes_);
}

void SegmentPool::query_space() {
  if (std::exchange(is_querying_, true)) return;
  context_.disk.query_space([this](const Result<DiskSpace>& space) {
    is_querying_ = false;
    has_queried_space_ = true;
    if (space.ok()) disk_space_ = *space;
    maintain_files();
    on_space_change_();
  });
}

void SegmentPool::maintain_files() {
  if (is_busy_ || !has_queried_space_ || context_.has_failed) return;
  if (!released_files_.empty()) {
    const FileInfo file = std::move(released_files_.front());
    released_files_.pop_front();
    dispose_of_file(file);
  } else if (required_bytes_ != 0 || get_spare_bytes() < get_spare_target()) {
    create_spare();
  } else if (may_remove_spares_ &&
             get_spare_bytes() - segments_.rbegin()->second.size >= get_spare_limit()) {
    remove_last_spare();
  }
}

void SegmentPool::dispose_of_file(const FileInfo& file) {
  const uint64_t size = get_segment_size();
  // Another program could take the space of a file that is removed from a full file system.
  const bool has_useful_size =
      (file.size >= size / 2 && file.size <= size * 2) ||
      (file.size >= size / 8 && (disk_space_.free_bytes < size || recent_write_bytes_ > 4 * size));
  if (!has_useful_size || file.size < required_bytes_ || get_spare_bytes() >= get_spare_limit()) {
    file_bytes_ -= file.size;
    return remove_file(file);
  }
  PICKET_COVER("store_recycled_segment");
  is_busy_ = true;
  const SegmentName name{next_id_, context_.runtime.get_random(), file.size};
  context_.disk.rename_file(file.name, format_segment_name(name),
                            [this, name](const Status& status) {
                              if (status.ok()) add_spare(name);
                              finish_operation("rename a segment", status);
                            });
}

void SegmentPool::create_spare() {
  uint64_t size = std::max(get_segment_size(), required_bytes_);
  const uint64_t unallocated_bytes = get_unallocated_bytes(0);
  if (unallocated_bytes < size && !orphaned_files_.empty()) {
    const FileInfo file = std::move(orphaned_files_.front());
    orphaned_files_.pop_front();
    orphaned_bytes_ -= file.size;
    return remove_file(file);
  }
  size = std::min(size, unallocated_bytes);
  if (size == 0 || size < required_bytes_) {
    // The spares are all too small for the waiting frame, but their space may add up to enough.
    if (required_bytes_ != 0 && get_spare_bytes() != 0 &&
        get_unallocated_bytes(get_spare_bytes()) >= required_bytes_) {
      remove_last_spare();
    }
    return;
  }
  is_busy_ = true;
  const SegmentName name{next_id_, context_.runtime.get_random(), size};
  const bool is_urgent = required_bytes_ != 0 || get_spare_bytes() == 0;
  const auto create_file = is_urgent ? &Disk::create_file : &Disk::create_spare_file;
  (context_.disk.*create_file)(format_segment_name(name), size, [=, this](const Status& status) {
    if (status.code() == StatusCode::kNoSpace) {
      PICKET_COVER("store_segment_creation_found_no_space");
      disk_space_.free_bytes = 0;
      // The id is used again, so no partial file may keep it.
      return remove_file({format_segment_name(name), 0});
    }
    if (status.ok()) {
      file_bytes_ += size;
      disk_space_.free_bytes = subtract_saturating(disk_space_.free_bytes, size);
      add_spare(name);
    }
    finish_operation("create a segment", status);
  });
}

void SegmentPool::remove_last_spare() {
  const Segment spare = std::move(segments_.rbegin()->second);
  segments_.erase(spare.name.id);
  segment_bytes_ -= spare.size;
  file_bytes_ -= spare.size;
  remove_file({spare.file_name, spare.size});
}

void SegmentPool::remove_file(const FileInfo& file) {
  is_busy_ = true;
  // A file that could not be removed is dead or a spare at the next start.
  context_.disk.remove_file(file.name, [this, size = file.size](const Status& status) {
    if (status.ok()) disk_space_.free_bytes += size;
    finish_operation("remove a segment", {});
  });
}

void SegmentPool::add_spare(SegmentName name) {
  segments_[name.id] = {name, format_segment_name(name), name.size};
  segment_bytes_ += name.size;
  next_id_ = name.id + 1;
  required_bytes_ = 0;
  may_remove_spares_ = false;  // A frame may be waiting for this one.
}

void SegmentPool::finish_operation(const char* operation, const Status& status) {
  is_busy_ = false;
  if (!status.ok()) return context_.stop_on_failure(operation, status);
  maintain_files();
  on_space_change_();
}

}  // namespace picket
