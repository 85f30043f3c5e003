// Decides when to compact and how fast: to reclaim space, and to erase dead bodies in time.
#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "store/compaction/compaction_pass.h"
#include "store/compaction/segment_selector.h"

namespace picket {

class Compactor {
 public:
  Compactor(StoreContext& context, const SegmentFiles& files, SegmentPool& pool, SegmentLog& log,
            RecordSequencer& sequencer, CopyWriter& copies, IndexWriter& writer, GroupTable& groups,
            ObjectCache& cache)
      : context_(context),
        files_(files),
        pool_(pool),
        log_(log),
        sequencer_(sequencer),
        copies_(copies),
        writer_(writer),
        groups_(groups),
        cache_(cache),
        selector_(files, pool) {}

  void set_rate(uint64_t bytes_per_s) { rate_bytes_per_s_ = bytes_per_s; }
  void on_tick();
  // Starts the passes that are needed, and a checkpoint if enough dead segments wait for one.
  void update();
  [[nodiscard]] bool is_running() const { return !passes_.empty(); }
  void abandon_passes();
  // See Store.
  [[nodiscard]] bool can_release_segment(uint64_t id) const;
  void replace_unreadable_body(uint64_t id, GroupId group, const proto::ObjectRecord& record,
                               Buffer body, std::function<void()> done);

 private:
  // The garbage that the free space allows.
  [[nodiscard]] uint64_t get_free_space_allowance() const;
  [[nodiscard]] double get_garbage_ratio() const;
  [[nodiscard]] bool has_index_space() const;
  [[nodiscard]] bool is_urgent() const;
  [[nodiscard]] bool is_behind() const;
  [[nodiscard]] double get_rate() const;
  [[nodiscard]] uint64_t get_reserved_bytes() const;
  [[nodiscard]] bool needs_another_pass() const;
  [[nodiscard]] double get_pass_rate(uint64_t id) const;
  [[nodiscard]] SegmentSelector::Limits get_limits() const;
  void announce_needs();
  void start_space_passes();
  void continue_erasure();
  void close_head();
  void shrink_index();
  void start_pass(uint64_t id);
  void erase_remainder(uint64_t id, bool is_conclusive);
  void finish_pass(uint64_t id, bool is_conclusive);

  StoreContext& context_;
  const SegmentFiles& files_;
  SegmentPool& pool_;
  SegmentLog& log_;
  RecordSequencer& sequencer_;
  CopyWriter& copies_;
  IndexWriter& writer_;
  GroupTable& groups_;
  ObjectCache& cache_;
  SegmentSelector selector_;
  std::map<uint64_t, CompactionPass> passes_;       // By segment.
  std::set<uint64_t> postponed_ids_;                // Segments that keep an unreadable body.
  std::map<uint64_t, uint64_t> erased_live_bytes_;  // Of such segments, at their last erasure.
  uint64_t replacement_bytes_ = 0;  // Of such bodies' copies that are being written.
  uint64_t erased_id_ = 0;          // The segment of the pass that erases, or 0.
  TimePoint checkpoint_time_ = context_.runtime.get_time();
  uint64_t rate_bytes_per_s_ = uint64_t{32} << 20;
  double client_bytes_per_s_ =
      0;  // Without compaction's own writes, which must not raise its rate.
  double logged_bytes_per_s_ = 0;  // The part of that outside extents.
  uint64_t tick_entry_bytes_ = 0;
  uint64_t tick_logged_bytes_ = 0;
  uint64_t tick_count_ = 0;
  uint64_t tick_position_ = 0;
  uint64_t lowest_garbage_bytes_ = 0;  // Since the last entry.
  uint32_t futile_pass_count_ = 0;     // Passes in a row that set no new low.
  uint32_t full_tick_count_ = 0;
  uint32_t dead_tick_count_ = 0;
  uint64_t idle_tick_count_ = 0;  // Until the next pass for space may start.
  bool is_search_scheduled_ = false;
  bool is_log_ending_ = false;
};

}  // namespace picket
