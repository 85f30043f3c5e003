// Owns the segment files, and accounts for the store's space.
//
// Ids increase along the log: closed segments, then the head, which takes the writes, then spares,
// which are prepared ahead of them. A closed segment is dead once neither the index nor a pin
// refers to a body in it. It is recycled or removed only after a checkpoint that began later, so
// no recovery can need it.
//
// The head may skip one spare, which then takes compaction's copies. It is written only once the
// durable log has passed it, so no index that refers to it can recover with it as a spare.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <set>
#include <vector>

#include "store/segment_format.h"
#include "store/store_context.h"

namespace picket {

struct Segment {
  SegmentName name;
  std::string file_name;  // Empty if the file is lost.
  uint64_t size = 0;
  uint64_t indexed_bytes = 0;  // Bodies of object rows.
  uint64_t pinned_bytes = 0;   // Bodies of unapplied entries and of unwritten index operations.
  uint64_t unused_bytes = 0;   // The remainder that the next frame did not fit into.
  uint32_t compaction_count = 0;

  [[nodiscard]] uint64_t get_live_bytes() const { return indexed_bytes + pinned_bytes; }
};

using SegmentMap = std::map<uint64_t, Segment>;

SegmentMap find_segments(const std::vector<FileInfo>& files);

class SegmentPool {
 public:
  // `on_space_change` runs when a write that had no space may have some.
  SegmentPool(StoreContext& context, std::function<void()> on_space_change)
      : context_(context), on_space_change_(std::move(on_space_change)) {}

  // Segments before `first_segment` belong to a lost index. They stay until space is needed.
  void load(SegmentMap segments, const disk_format::LogTail& tail, uint64_t first_segment);
  void on_tick();
  [[nodiscard]] const SegmentMap& get_segments() const { return segments_; }
  [[nodiscard]] const Segment* find_readable(BodyLocation location, uint64_t size) const;

  // Makes get_head_space() at least `bytes`. Fails if no spare is large enough yet.
  bool ensure_head_space(uint64_t bytes);
  [[nodiscard]] uint64_t get_head_space() const;
  [[nodiscard]] const Segment& get_head() const { return segments_.at(head_id_); }
  [[nodiscard]] uint64_t get_head_offset() const { return head_offset_; }
  void advance_head(uint64_t bytes);
  // Every frame in the segments before `id` is durable, and its bodies are pinned or indexed.
  void close_segments_before(uint64_t id);
  [[nodiscard]] bool is_closed(uint64_t id) const { return id < first_open_id_ && id != copy_id_; }

  // While this is set and there is no copy segment, the head's next move sets a spare aside.
  void set_copy_segment_needed(bool is_needed) { is_copy_segment_needed_ = is_needed; }
  // Returns null unless there is one that may be written.
  [[nodiscard]] const Segment* find_copy_segment() const;
  [[nodiscard]] uint64_t get_copy_offset() const { return copy_offset_; }
  [[nodiscard]] uint64_t get_copy_space() const;
  void advance_copy_offset(uint64_t bytes);
  // No write to it may be in flight. Unless it `is_full`, compaction may regain its free space.
  void close_copy_segment(bool is_full);

  void pin_body(BodyLocation location, uint64_t live_bytes);
  void unpin_body(BodyLocation location, uint64_t live_bytes);
  void set_indexed_bytes(uint64_t id, uint64_t bytes);
  uint32_t count_compaction(uint64_t id) { return ++segments_.at(id).compaction_count; }
  // Forgets the dead segments. Pass the result to release_files() after a new checkpoint.
  std::vector<FileInfo> take_dead_files();
  void release_files(std::vector<FileInfo> files);
  // Segments that hold live bodies and have no file.
  [[nodiscard]] const std::set<uint64_t>& get_lost_ids() const { return lost_ids_; }

  [[nodiscard]] uint64_t get_capacity_bytes() const;
  // All that the log can still write, reserves included.
  [[nodiscard]] uint64_t get_writable_bytes() const;
  // The part of the writable bytes that only deletes and compaction may use.
  [[nodiscard]] uint64_t get_compaction_reserve() const { return get_segment_size() * 5 / 4; }
  [[nodiscard]] uint64_t get_available_bytes() const;
  [[nodiscard]] bool is_space_short() const;
  [[nodiscard]] uint64_t get_segment_size() const;
  [[nodiscard]] uint64_t get_live_bytes() const { return live_bytes_; }
  [[nodiscard]] uint64_t get_dead_bytes() const { return dead_bytes_; }
  [[nodiscard]] bool has_dead_segments() const { return !dead_ids_.empty(); }
  // What compaction could gain.
  [[nodiscard]] uint64_t get_garbage_bytes() const;
  [[nodiscard]] uint64_t get_file_bytes() const { return file_bytes_; }
  // About the bytes written in the last 10 s.
  [[nodiscard]] uint64_t get_recent_write_bytes() const { return recent_write_bytes_; }

 private:
  Segment& get_segment(uint64_t id);
  [[nodiscard]] SegmentMap::const_iterator find_spare(uint64_t previous_id, uint64_t bytes) const;
  void count_write(uint64_t bytes);
  void update_liveness(const Segment& segment);
  [[nodiscard]] uint64_t get_spare_bytes() const;
  [[nodiscard]] uint64_t get_spare_target() const;
  [[nodiscard]] uint64_t get_spare_limit() const;
  [[nodiscard]] uint64_t get_index_reserve() const;
  [[nodiscard]] uint64_t get_unallocated_bytes(uint64_t reclaimed_bytes) const;
  void query_space();
  // Starts the next file operation. One runs at a time, so spares appear in the order of their ids.
  void maintain_files();
  void dispose_of_file(const FileInfo& file);
  void create_spare();
  void remove_last_spare();
  void remove_file(const FileInfo& file);
  void add_spare(SegmentName name);
  void finish_operation(const char* operation, const Status& status);

  StoreContext& context_;
  std::function<void()> on_space_change_;
  SegmentMap segments_;
  std::set<uint64_t> dead_ids_;
  std::set<uint64_t> lost_ids_;
  std::deque<FileInfo> released_files_;
  std::deque<FileInfo> orphaned_files_;
  uint64_t head_id_ = 1;
  uint64_t head_offset_ = 0;
  uint64_t copy_id_ = 0;  // 0: there is no copy segment.
  uint64_t copy_offset_ = 0;
  uint64_t first_open_id_ = 0;
  uint64_t next_id_ = 1;
  uint64_t required_bytes_ = 0;  // A frame of this size waits for a spare.

  uint64_t file_bytes_ = 0;  // Every file but the orphaned ones.
  uint64_t orphaned_bytes_ = 0;
  uint64_t segment_bytes_ = 0;  // The files in segments_.
  uint64_t live_bytes_ = 0;
  uint64_t dead_bytes_ = 0;
  uint64_t tick_write_bytes_ = 0;
  uint64_t previous_tick_write_bytes_ = 0;
  uint64_t recent_write_bytes_ = 0;
  // An assumption until the first query returns. A creation that fails corrects it too.
  DiskSpace disk_space_{uint64_t{1} << 30, uint64_t{1} << 30};
  bool is_copy_segment_needed_ = false;
  bool is_busy_ = false;
  bool may_remove_spares_ = false;
  bool is_querying_ = false;
  bool has_queried_space_ = false;
};

}  // namespace picket
