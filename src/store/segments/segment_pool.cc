#include "store/segments/segment_pool.h"

#include <algorithm>

#include "base/check.h"
#include "base/log.h"
#include "base/numbers.h"
#include "base/test_hooks.h"
#include "store/index/index_rows.h"

namespace picket {

void SegmentPool::load(FoundSegments segments, const disk_format::LogTail& tail,
                       const disk_format::Checkpoint& checkpoint,
                       const std::map<uint64_t, disk_format::FileRow>& file_rows) {
  segments_ = std::move(segments.log);
  extents_ = std::move(segments.extents);
  head_id_ = tail.segment();
  head_offset_ = tail.offset();
  next_id_ = std::max(head_id_, segments_.empty() ? 1 : segments_.rbegin()->first + 1);
  next_extent_id_ = std::max({next_extent_id_, checkpoint.first_extent_segment(),
                              extents_.empty() ? 0 : extents_.rbegin()->first + 1});
  for (const FileInfo& orphan : segments.body_orphans) {
    const uint64_t id = parse_segment_name(orphan.name).value_or(SegmentName()).id;
    next_extent_id_ = std::max(next_extent_id_, id + 1);
  }
  segment_bytes_ = files_.get_file_bytes();
  for (SegmentMap* map : {&segments_, &extents_}) {
    for (auto& [id, segment] : *map) {
      segments_by_id_[id] = &segment;
      const auto row = file_rows.find(id);
      if (row == file_rows.end() || row->second.salt() != segment.name.salt) {
        changed_ids_.insert(changed_ids_.end(), id);
        continue;
      }
      segment.creation_time_ms = row->second.creation_time_ms();
      if (row->second.has_unknown_bodies()) longer_ids_.insert(id);
      if (row->second.written_bytes() != 0) segment.written_bytes = row->second.written_bytes();
    }
  }
  for (const auto& [id, row] : file_rows) {
    if (find_segment(id) == nullptr) changed_ids_.insert(id);
  }
}

void SegmentPool::finish_recovery(uint64_t head_id) {
  first_open_id_ = head_id;
  for (const SegmentMap* map : {&segments_, &extents_}) {
    for (const auto& [id, segment] : *map) {
      if (segment.size < segment.name.size && !is_in_body_directory(id)) lost_ids_.insert(id);
      if (is_in_body_directory(id) &&
          (segment.size > segment.end_offset || segment.has_unknown_end) &&
          !PICKET_WEAKENED("store_erase_unknown_tail")) {
        longer_ids_.insert(id);
      }
      update_liveness(segment);
    }
  }
}

void SegmentPool::close_longer_files() {
  for (const uint64_t id : std::exchange(longer_ids_, {})) {
    Segment& segment = get_segment(id);
    segment.has_unknown_end = false;
    on_closed(segment);
  }
}

void SegmentPool::set_unscanned(uint64_t id, bool is_unscanned) {
  PICKET_CHECK(!is_closed(id));
  is_unscanned ? void(unscanned_ids_.insert(id)) : void(unscanned_ids_.erase(id));
  changed_ids_.insert(id);
  if (!is_unscanned) update_liveness(get_segment(id));
}

void SegmentPool::adopt_extent_segment(Segment segment) {
  longer_ids_.insert(segment.name.id);
  unscanned_ids_.insert(segment.name.id);
  add_segment(std::move(segment));
}

void SegmentPool::on_tick() {
  previous_tick_write_bytes_ = std::exchange(tick_write_bytes_, 0);
  recent_write_bytes_ = recent_write_bytes_ * 19 / 20;
  may_remove_spares_ = true;
  files_.query_space([this] {
    maintain_files();
    listener_.on_space_change();
  });
  maintain_files();
}

void SegmentPool::collect_changes(std::vector<IndexChange>& changes) {
  for (const uint64_t id : std::exchange(changed_ids_, {})) {
    const Segment* segment = find_segment(id);
    if (segment == nullptr) {
      changes.push_back(make_removal(make_row_key(RowKind::kFile, id)));
      continue;
    }
    disk_format::FileRow row;
    row.set_salt(segment->name.salt);
    row.set_creation_time_ms(segment->creation_time_ms);
    if (is_closed(id)) row.set_written_bytes(segment->written_bytes.value_or(0));
    if (is_in_body_directory(id)) {
      if (!segment->has_unknown_end) row.set_end_offset(segment->end_offset);
      row.set_has_unknown_bodies(longer_ids_.contains(id));
      if (segment->allocated_bytes) row.set_allocated_bytes(*segment->allocated_bytes);
    }
    changes.push_back(make_put(make_row_key(RowKind::kFile, id), row));
  }
}

const Segment* SegmentPool::find_segment(uint64_t id) const {
  const auto* found = segments_by_id_.find_value(id);
  return found == nullptr ? nullptr : *found;
}

void SegmentPool::visit_segments(uint64_t id,
                                 const std::function<bool(const Segment&)>& visit) const {
  const auto visit_item = [&](const auto& item) { return visit(item.second); };
  for (const SegmentMap* map : {&segments_, &extents_}) {
    if (!std::all_of(map->upper_bound(id), map->end(), visit_item)) return;
  }
  for (const SegmentMap* map : {&segments_, &extents_}) {
    if (!std::all_of(map->begin(), map->upper_bound(id), visit_item)) return;
  }
}

const Segment* SegmentPool::find_readable(BodyLocation location, uint64_t size) const {
  const Segment* segment = find_segment(location.segment);
  return segment == nullptr || location.offset + size > segment->size ? nullptr : segment;
}

uint64_t SegmentPool::get_age(uint64_t id) const {
  return (is_extent_segment(id) ? next_extent_id_ : first_open_id_) - id;
}

bool SegmentPool::is_closed(uint64_t id) const {
  if (is_extent_segment(id)) {
    return first_open_id_ != 0 && !open_extent_space_.contains(id) && !longer_ids_.contains(id) &&
           !unscanned_ids_.contains(id);
  }
  return id < first_open_id_ && id != copy_id_;
}

uint64_t SegmentPool::get_head_space() const {
  const Segment* head = find_segment(head_id_);
  return head == nullptr ? 0 : subtract_saturating(round_down_to_block(head->size), head_offset_);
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

bool SegmentPool::retire_expired_head() {
  const Segment* head = find_segment(head_id_);
  if (head == nullptr || !files_.needs_erasure(*head) || !files_.has_queried_space() ||
      may_be_file_system_full() ||
      get_writable_bytes() < get_head_space() + (2 * get_compaction_reserve())) {
    return false;
  }
  head_offset_ += get_head_space();
  return true;
}

bool SegmentPool::retire_dead_head() {
  constexpr uint64_t kMinUsedDivisor = 32;
  if (!is_file_system_full() || !has_dead_head() || get_spare_bytes() == 0 ||
      get_garbage_bytes() < get_head().size ||
      head_offset_ <= std::max<uint64_t>(get_head().size / kMinUsedDivisor, kDiskBlockBytes)) {
    return false;
  }
  head_offset_ += get_head_space();
  return true;
}

std::optional<uint64_t> SegmentPool::close_dead_head(uint64_t reserved_bytes) {
  const Segment* head = find_segment(head_id_);
  if (head == nullptr || head->get_live_bytes() != 0 ||
      get_writable_bytes() > get_head_space() + reserved_bytes || head_offset_ == 0 ||
      is_preparing_spare()) {
    return std::nullopt;
  }
  head_id_ = next_id_;
  head_offset_ = 0;
  close_segments_before(head_id_);
  return head_id_;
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
  on_closed(segment);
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
    on_closed(item->second);
  }
}

void SegmentPool::open_extent_segment(Segment segment) {
  open_extent_space_[segment.name.id] = segment.size;
  add_segment(std::move(segment));
}

void SegmentPool::count_extent(uint64_t id, uint64_t bytes) {
  open_extent_space_.at(id) -= bytes;
  if (!is_in_body_directory(id)) recent_write_bytes_ += bytes;
}

void SegmentPool::close_extent_segment(uint64_t id, bool is_full) {
  Segment& segment = extents_.at(id);
  if (is_full) segment.unused_bytes = open_extent_space_.at(id);
  open_extent_space_.erase(id);
  if (is_in_body_directory(id)) {
    segment.allocated_bytes = std::exchange(segment.size, segment.end_offset);
  }
  on_closed(segment);
}

void SegmentPool::on_closed(const Segment& segment) {
  changed_ids_.insert(segment.name.id);
  update_liveness(segment);
}

void SegmentPool::add_segment(Segment segment) {
  const uint64_t id = segment.name.id;
  segment_bytes_ += get_counted_bytes(segment);
  changed_ids_.insert(id);
  segments_by_id_[id] = &(get_map(id)[id] = std::move(segment));
}

Segment SegmentPool::take_segment(uint64_t id) {
  Segment segment = std::move(get_map(id).extract(id).mapped());
  segments_by_id_.erase(id);
  segment_bytes_ -= get_counted_bytes(segment);
  changed_ids_.insert(id);
  return segment;
}

Segment& SegmentPool::get_segment(uint64_t id) {
  Segment*& segment = segments_by_id_[id];
  if (segment == nullptr) {
    PICKET_COVER("store_lost_segment");
    log(LogLevel::kError, "segment {} holds live bodies, but its file is gone", id);
    segment = &get_map(id)[id];
    segment->name.id = id;
    if (!is_in_body_directory(id)) lost_ids_.insert(id);
    uint64_t& next_id = is_extent_segment(id) ? next_extent_id_ : next_id_;
    next_id = std::max(next_id, id + 1);
  }
  return *segment;
}

void SegmentPool::update_liveness(const Segment& segment) {
  const uint64_t id = segment.name.id;
  if (segment.get_live_bytes() != 0) return;
  lost_ids_.erase(id);
  if (is_closed(id) && dead_ids_.insert(id).second) dead_bytes_ += get_counted_bytes(segment);
}

uint64_t SegmentPool::get_counted_bytes(const Segment& segment) const {
  return is_in_body_directory(segment.name.id) ? 0 : segment.size;
}

void SegmentPool::add_live_bytes(const Segment& segment, uint64_t delta) {
  if (!is_in_body_directory(segment.name.id)) {
    live_bytes_ += delta;
  } else if (!segment.file_name.empty()) {
    body_live_bytes_ += delta;
  }
}

void SegmentPool::rewrite_extent_rows() {
  for (const auto& [id, segment] : extents_) changed_ids_.insert(id);
}

void SegmentPool::record_erasure(uint64_t id, int64_t time_ms, uint64_t live_bytes,
                                 uint64_t allocated_bytes) {
  Segment& segment = get_segment(id);
  segment.creation_time_ms = time_ms;
  segment.written_bytes = live_bytes;
  segment.allocated_bytes = allocated_bytes;
  changed_ids_.insert(id);
}

void SegmentPool::count_written_body(BodyLocation location, uint64_t size, uint64_t live_bytes) {
  if (location.segment == 0) return;
  Segment& segment = get_segment(location.segment);
  if (segment.written_bytes) *segment.written_bytes += live_bytes;
  if (!is_in_body_directory(location.segment)) return;
  segment.end_offset = std::max(segment.end_offset, round_up_to_block(location.offset + size));
  changed_ids_.insert(location.segment);
}

void SegmentPool::pin_body(BodyLocation location, uint64_t live_bytes) {
  if (location.segment == 0) return;
  Segment& segment = get_segment(location.segment);
  segment.pinned_bytes += live_bytes;
  add_live_bytes(segment, live_bytes);
}

void SegmentPool::unpin_body(BodyLocation location, uint64_t live_bytes) {
  if (location.segment == 0) return;
  Segment& segment = get_segment(location.segment);
  segment.pinned_bytes -= live_bytes;
  add_live_bytes(segment, 0 - live_bytes);
  update_liveness(segment);
}

void SegmentPool::set_indexed_bytes(uint64_t id, uint64_t bytes) {
  Segment& segment = get_segment(id);
  add_live_bytes(segment, bytes - std::exchange(segment.indexed_bytes, bytes));
  update_liveness(segment);
}

std::vector<Segment> SegmentPool::take_dead_files() {
  std::vector<Segment> files;
  for (const uint64_t id : std::exchange(dead_ids_, {})) {
    if (get_segment(id).get_live_bytes() != 0) continue;
    Segment segment = take_segment(id);
    if (!segment.file_name.empty()) files.push_back(std::move(segment));
  }
  dead_bytes_ = 0;
  return files;
}

void SegmentPool::release_files(std::vector<Segment> files) {
  for (Segment& file : files) {
    if (is_extent_segment(file.name.id)) {
      listener_.on_extent_segment_released(std::move(file));
    } else {
      released_files_.push_back(std::move(file));
    }
  }
  maintain_files();
}

}  // namespace picket
