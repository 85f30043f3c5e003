// Tracks the live bytes of every segment, keeps spares ready for the log, and says how much space
// is left.
//
// Ids increase along the log: closed segments, then the head, which takes the writes, then spares,
// which are prepared ahead of them. A closed segment is dead once neither the index nor a pin
// refers to a body in it. It is recycled or removed only after a checkpoint that began later, so
// no recovery can need it.
//
// The head may skip one spare, which then takes compaction's copies. It is written only once the
// durable log has passed it, so no index that refers to it can recover with it as a spare.
//
// Extent segments are outside that order. ExtentAllocator opens and closes them. Those in a body
// directory are tracked here too, but count in none of the figures of space.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <set>
#include <vector>

#include "base/fill_limit.h"
#include "store/segments/segment_files.h"
#include "store/segments/segment_id_map.h"

namespace picket {

class SegmentPool {
 public:
  struct Listener {
    std::function<void()> on_space_change;  // A write that had no space may have some.
    std::function<void(Segment)> on_extent_segment_released;
  };

  SegmentPool(StoreContext& context, SegmentFiles& files, Listener listener)
      : context_(context), files_(files), listener_(std::move(listener)) {}

  // The SegmentFiles have loaded `segments`.
  void load(FoundSegments segments, const disk_format::LogTail& tail,
            const disk_format::Checkpoint& checkpoint,
            const std::map<uint64_t, disk_format::FileRow>& file_rows);
  // Until then no segment is closed, because the replay may still refer to it.
  void finish_recovery(uint64_t head_id);
  // S32: a file in the body directory that is longer than the index knows, or has an unknown end,
  // may hold the bodies of a newer data directory. It counts as open, and so loses nothing, until
  // close_longer_files().
  [[nodiscard]] bool has_longer_files() const { return !longer_ids_.empty(); }
  [[nodiscard]] const std::set<uint64_t>& get_longer_ids() const { return longer_ids_; }
  void close_longer_files();
  // S33: a file that may hold a missing body counts as open too. A closed one cannot become so.
  void set_unscanned(uint64_t id, bool is_unscanned);
  [[nodiscard]] const std::set<uint64_t>& get_unscanned_ids() const { return unscanned_ids_; }
  // Adds a former orphan of the body directory, as a longer and unscanned file.
  void adopt_extent_segment(Segment segment);
  void on_tick();
  // Adds the file rows that have changed.
  void collect_changes(std::vector<IndexChange>& changes);

  [[nodiscard]] const Segment* find_segment(uint64_t id) const;
  // Visits the segments above `id` in order, and then the others, until `visit` returns false.
  void visit_segments(uint64_t id, const std::function<bool(const Segment&)>& visit) const;
  [[nodiscard]] const Segment* find_readable(BodyLocation location, uint64_t size) const;
  [[nodiscard]] size_t get_segment_count() const { return segments_.size() + extents_.size(); }
  // Returns how many segments of its kind have been opened since this closed one.
  [[nodiscard]] uint64_t get_age(uint64_t id) const;
  [[nodiscard]] bool is_closed(uint64_t id) const;

  // Makes get_head_space() at least `bytes`. Fails if no spare is large enough yet.
  bool ensure_head_space(uint64_t bytes);
  // After that has failed: whether a file operation is running, which may provide the spare.
  [[nodiscard]] bool is_preparing_spare() const;
  // Whether a body in a frame of `bytes` would leave no allocated file without live bodies.
  [[nodiscard]] bool needs_last_recyclable_file(uint64_t bytes) const;
  void cancel_spare_request() { required_bytes_ = 0; }
  // Grows the reserve file ahead of the `queued_bytes` of bodies that have no space yet.
  void reserve_space(uint64_t queued_bytes);
  [[nodiscard]] uint64_t get_head_space() const;
  [[nodiscard]] const Segment& get_head() const { return segments_.at(head_id_); }
  [[nodiscard]] uint64_t get_head_offset() const { return head_offset_; }
  void advance_head(uint64_t bytes);
  // The head could not take a copy, so get_delete_reserve() includes the rest of it.
  void leave_head_to_deletes() { reserved_head_id_ = head_id_; }
  // If the head holds dead bodies that must be erased, the next frame goes to a new segment.
  bool retire_expired_head();
  // Likewise on a full file system, if the head holds no live body and compaction could use the
  // space that recycling it regains.
  bool retire_dead_head();
  // If the head is the last segment of a full file system and holds no live body, closes it, so
  // that it is recycled as the next head. Returns that head's id. No write may be in flight.
  // Up to `reserved_bytes` outside the head do not count as space.
  std::optional<uint64_t> close_dead_head(uint64_t reserved_bytes);
  // Every frame in the segments before `id` is durable, and its bodies are pinned or indexed.
  void close_segments_before(uint64_t id);

  // While this is set and there is no copy segment, the head's next move sets a spare aside.
  void set_copy_segment_needed(bool is_needed) { is_copy_segment_needed_ = is_needed; }
  // Returns null unless there is one that may be written.
  [[nodiscard]] const Segment* find_copy_segment() const;
  [[nodiscard]] uint64_t get_copy_offset() const { return copy_offset_; }
  [[nodiscard]] uint64_t get_copy_space() const;
  void advance_copy_offset(uint64_t bytes);
  // No write to it may be in flight. Unless it `is_full`, compaction may regain its free space.
  void close_copy_segment(bool is_full);

  uint64_t allocate_extent_segment_id() { return next_extent_id_++; }
  void open_extent_segment(Segment segment);
  // The body in these `bytes` of the segment is now pinned or indexed, or is dead.
  void count_extent(uint64_t id, uint64_t bytes);
  // Every extent in it has been counted.
  void close_extent_segment(uint64_t id, bool is_full);

  // Call once for each body that becomes durable.
  void count_written_body(BodyLocation location, uint64_t size, uint64_t live_bytes);
  // Since `time_ms`, the segment has held only bodies of `live_bytes`, in `allocated_bytes`.
  void record_erasure(uint64_t id, int64_t time_ms, uint64_t live_bytes, uint64_t allocated_bytes);
  void rewrite_extent_rows();
  [[nodiscard]] bool is_in_body_directory(uint64_t id) const {
    return context_.is_in_body_directory(id);
  }
  [[nodiscard]] const SegmentMap& get_extent_segments() const { return extents_; }
  // Of the files that the body directory has.
  [[nodiscard]] uint64_t get_body_directory_live_bytes() const { return body_live_bytes_; }
  void pin_body(BodyLocation location, uint64_t live_bytes);
  void unpin_body(BodyLocation location, uint64_t live_bytes);
  void set_indexed_bytes(uint64_t id, uint64_t bytes);
  uint32_t count_compaction(uint64_t id) { return ++get_segment(id).compaction_count; }
  // Forgets the dead segments. Pass the result to release_files() after a new checkpoint.
  std::vector<Segment> take_dead_files();
  void release_files(std::vector<Segment> files);
  // Segments that hold live bodies, and whose file is gone or truncated.
  [[nodiscard]] const std::set<uint64_t>& get_lost_ids() const { return lost_ids_; }

  // All that the log can still write, reserves included.
  [[nodiscard]] uint64_t get_writable_bytes() const;
  // The part of the writable bytes that only deletes and compaction may use.
  [[nodiscard]] uint64_t get_compaction_reserve() const {
    return get_extent_segment_size() * 5 / 4;
  }
  // The writable bytes that a compaction of segment `id` leaves for deletes to reuse.
  [[nodiscard]] uint64_t get_delete_reserve(uint64_t id) const;
  // Whether the log has, or after a checkpoint gets, a file that deletes can reuse without end.
  [[nodiscard]] bool has_recyclable_segment() const;
  [[nodiscard]] uint64_t get_available_bytes() const;
  [[nodiscard]] DeviceSpace get_device_space() const;
  [[nodiscard]] bool is_file_system_full() const;
  [[nodiscard]] bool may_be_file_system_full() const;
  [[nodiscard]] bool is_space_short() const;
  [[nodiscard]] uint64_t get_segment_size() const;
  // Of the head, the spares and a new segment.
  [[nodiscard]] uint64_t get_smallest_writable_size() const;
  // At least get_segment_size().
  [[nodiscard]] uint64_t get_extent_segment_size() const;
  [[nodiscard]] uint64_t get_live_bytes() const { return live_bytes_; }
  [[nodiscard]] uint64_t get_dead_bytes() const { return dead_bytes_; }
  [[nodiscard]] bool has_dead_segments() const { return !dead_ids_.empty(); }
  // The dead bytes that start a checkpoint, which releases their files.
  [[nodiscard]] uint64_t get_release_threshold() const;
  [[nodiscard]] uint64_t get_extent_release_threshold() const;
  // What compaction could gain.
  [[nodiscard]] uint64_t get_garbage_bytes() const;
  // About the bytes written in the last 10 s.
  [[nodiscard]] uint64_t get_recent_write_bytes() const { return recent_write_bytes_; }

 private:
  Segment& get_segment(uint64_t id);
  SegmentMap& get_map(uint64_t id) { return is_extent_segment(id) ? extents_ : segments_; }
  void add_segment(Segment segment);
  Segment take_segment(uint64_t id);
  void on_closed(const Segment& segment);
  [[nodiscard]] SegmentMap::const_iterator find_spare(uint64_t previous_id, uint64_t bytes) const;
  [[nodiscard]] bool has_dead_head() const;
  void count_write(uint64_t bytes);
  void add_live_bytes(const Segment& segment, uint64_t delta);
  // What the segment takes of the data directory.
  [[nodiscard]] uint64_t get_counted_bytes(const Segment& segment) const;
  void update_liveness(const Segment& segment);
  [[nodiscard]] uint64_t get_spare_bytes() const;
  [[nodiscard]] uint64_t get_spare_target() const;
  [[nodiscard]] uint64_t get_spare_limit() const;
  [[nodiscard]] bool has_surplus_spare() const;
  // Starts the next file operation. One runs at a time, so spares appear in the order of their ids.
  void maintain_files();
  void dispose_of_file(const Segment& file);
  void create_spare();
  bool use_reserve_file();
  void remove_file(const Segment& file);
  void finish_operation(std::optional<Segment> spare);

  StoreContext& context_;
  SegmentFiles& files_;
  Listener listener_;
  SegmentMap segments_;  // Of the log, copy segments included.
  SegmentMap extents_;
  SegmentIdMap<Segment*> segments_by_id_;  // Of both. A search of the trees misses the CPU's cache.
  std::map<uint64_t, uint64_t> open_extent_space_;  // By segment: the bytes not yet counted.
  std::set<uint64_t> dead_ids_;
  std::set<uint64_t> lost_ids_;
  std::set<uint64_t> longer_ids_;
  std::set<uint64_t> unscanned_ids_;
  std::set<uint64_t> changed_ids_;  // Their file rows are out of date.
  std::deque<Segment> released_files_;
  uint64_t head_id_ = 1;
  uint64_t head_offset_ = 0;
  uint64_t reserved_head_id_ = 0;
  uint64_t copy_id_ = 0;  // 0: there is no copy segment.
  uint64_t copy_offset_ = 0;
  uint64_t first_open_id_ = 0;  // 0 during recovery.
  uint64_t next_id_ = 1;
  uint64_t next_extent_id_ = kFirstExtentSegmentId;
  uint64_t required_bytes_ = 0;    // A frame of this size waits for a spare.
  uint64_t max_queued_bytes_ = 0;  // While the reserve file cannot grow.

  uint64_t segment_bytes_ = 0;  // The files in segments_ and extents_.
  uint64_t live_bytes_ = 0;
  uint64_t body_live_bytes_ = 0;
  uint64_t dead_bytes_ = 0;
  uint64_t tick_write_bytes_ = 0;
  uint64_t previous_tick_write_bytes_ = 0;
  uint64_t recent_write_bytes_ = 0;
  bool is_copy_segment_needed_ = false;
  bool is_busy_ = false;
  bool may_remove_spares_ = false;
};

}  // namespace picket
