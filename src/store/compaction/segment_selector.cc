#include "store/compaction/segment_selector.h"

#include <algorithm>
#include <cmath>

namespace picket {
namespace {

constexpr size_t kMaxVisitedSegments = 1024;

}  // namespace

uint64_t get_move_bytes(const Segment& segment) {
  if (segment.file_name.empty()) return 0;
  return segment.get_live_bytes() + (segment.get_live_bytes() / 8) + (2 * kDiskBlockBytes);
}

bool SegmentSelector::is_candidate(const Segment& segment, const Limits& limits) const {
  return !pool_.is_in_body_directory(segment.name.id) && segment.get_live_bytes() != 0 &&
         segment.compaction_count < kMaxCompactionAttempts &&
         (pool_.is_closed(segment.name.id) || segment.file_name.empty()) &&
         get_move_bytes(segment) + pool_.get_delete_reserve(segment.name.id) <=
             limits.max_move_bytes &&
         !limits.is_being_compacted(segment.name.id);
}

template <class Visit>
void SegmentSelector::visit_candidates(uint64_t& cursor, const Limits& limits, Visit visit) const {
  size_t count = 0;
  pool_.visit_segments(cursor, [&](const Segment& segment) {
    cursor = segment.name.id;
    return (!is_candidate(segment, limits) || visit(segment)) && ++count < kMaxVisitedSegments;
  });
}

std::optional<uint64_t> SegmentSelector::select_for_space(const Limits& limits, bool ignores_age) {
  for (const uint64_t id : pool_.get_lost_ids()) {
    if (is_candidate(*pool_.find_segment(id), limits)) return id;
  }
  if (const std::optional<uint64_t> id = take_best_segment(limits)) return id;
  continue_search(limits, ignores_age);
  return take_best_segment(limits);
}

std::optional<uint64_t> SegmentSelector::take_best_segment(const Limits& limits) {
  while (!is_searching() && !best_segments_.empty()) {
    const uint64_t id = best_segments_.extract(std::prev(best_segments_.end())).value().second;
    const Segment* segment = pool_.find_segment(id);
    if (segment != nullptr && is_candidate(*segment, limits)) return id;
  }
  return std::nullopt;
}

// It weighs the bytes freed for each byte moved by the segment's age, because a young segment's
// bodies are likely to die soon without being moved. A search keeps one segment for each call that
// it takes.
void SegmentSelector::continue_search(const Limits& limits, bool ignores_age) {
  const size_t max_count = 1 + (pool_.get_segment_count() / kMaxVisitedSegments);
  const double min_gain = pool_.get_available_bytes() == 0 ? 1.0 / 64 : 1.0 / 16;
  visit_candidates(space_cursor_, limits, [&](const Segment& segment) {
    const uint64_t kept_bytes = round_up_to_block(segment.get_live_bytes()) + segment.unused_bytes;
    const double gain = 1 - (static_cast<double>(kept_bytes) / static_cast<double>(segment.size));
    if (gain <= min_gain) return true;
    const uint64_t age = ignores_age ? 1 : pool_.get_age(segment.name.id);
    best_segments_.emplace(gain / (1 - gain) * std::sqrt(static_cast<double>(age)),
                           segment.name.id);
    if (best_segments_.size() > max_count) best_segments_.erase(best_segments_.begin());
    return true;
  });
  visited_count_ += kMaxVisitedSegments;
  if (visited_count_ >= pool_.get_segment_count()) visited_count_ = 0;
}

std::optional<uint64_t> SegmentSelector::select_for_erasure(const Limits& limits) {
  std::optional<uint64_t> id;
  const int64_t wall_time_ms = files_.get_wall_time_ms();
  visit_candidates(erasure_cursor_, limits, [&](const Segment& segment) {
    if (files_.needs_erasure(segment, wall_time_ms)) id = segment.name.id;
    return !id;
  });
  return id;
}

}  // namespace picket
