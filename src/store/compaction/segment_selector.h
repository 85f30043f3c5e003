// Selects the segments to compact. A call looks at a bounded number of them, and the next one
// continues there, so its time on the loop does not grow with the store.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <set>

#include "store/segments/segment_pool.h"

namespace picket {

// Of passes that leave live bytes in a segment. Only the first reads frames.
inline constexpr uint32_t kMaxCompactionAttempts = 4;

// What moving the segment's bodies writes at most.
uint64_t get_move_bytes(const Segment& segment);

class SegmentSelector {
 public:
  struct Limits {
    std::function<bool(uint64_t id)> is_being_compacted;
    uint64_t max_move_bytes = 0;
  };

  SegmentSelector(const SegmentFiles& files, const SegmentPool& pool)
      : files_(files), pool_(pool) {}

  // Returns a lost segment, or else one of the best of the last search through all segments.
  std::optional<uint64_t> select_for_space(const Limits& limits, bool ignores_age);
  // True if select_for_space() needs further calls to finish its search.
  [[nodiscard]] bool is_searching() const { return visited_count_ != 0; }
  // Returns the next segment whose dead bodies must be erased.
  std::optional<uint64_t> select_for_erasure(const Limits& limits);

 private:
  [[nodiscard]] bool is_candidate(const Segment& segment, const Limits& limits) const;
  void continue_search(const Limits& limits, bool ignores_age);
  std::optional<uint64_t> take_best_segment(const Limits& limits);
  // Calls `visit` for the candidates after `cursor` until it returns false.
  template <class Visit>
  void visit_candidates(uint64_t& cursor, const Limits& limits, Visit visit) const;

  const SegmentFiles& files_;
  const SegmentPool& pool_;
  uint64_t space_cursor_ = 0;
  uint64_t erasure_cursor_ = 0;
  size_t visited_count_ = 0;                             // By the search in progress.
  std::set<std::pair<double, uint64_t>> best_segments_;  // Scores and ids.
};

}  // namespace picket
