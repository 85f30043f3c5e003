// Creates, recycles and removes segment files, and accounts for the space that they take.
//
// A failure other than a full disk stops the store, and its callback does not run.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "store/segments/segment.h"
#include "store/store_context.h"

namespace picket {

inline constexpr uint64_t kSmallestSegmentBytes = 4 * kDiskBlockBytes;
inline constexpr uint64_t kLargestSegmentBytes = uint64_t{2} << 30;

struct FoundSegments {
  SegmentMap log;
  SegmentMap extents;
  uint64_t reserve_file_bytes = 0;
  std::vector<FileInfo> body_orphans;  // Files of the body directory that no record names.
};

// Fails if two files have the same id.
Result<FoundSegments> find_segments(const std::vector<FileInfo>& files);

class SegmentFiles {
 public:
  using CreateMethod = void (Disk::*)(const std::string&, uint64_t, Disk::Done);
  // Receives the new segment, or nothing if the disk had no space.
  using Done = std::function<void(std::optional<Segment>)>;

  // `body_queue` selects the body directory, and null the data directory.
  SegmentFiles(StoreContext& context, BodyQueue* body_queue)
      : context_(context), body_queue_(body_queue) {}

  // Counts `segments`, and takes out those before the checkpoint's first ones. These orphans belong
  // to a lost index, and stay on the disk until remove_orphan().
  void load(FoundSegments& segments, const disk_format::Checkpoint& checkpoint);
  // Counts the file of a body directory's `segment` as it is after an erasure in place.
  void count_erasure(const Segment& segment, uint64_t allocated_bytes);
  void query_space(std::function<void()> done);

  void create_file(CreateMethod method, uint64_t id, uint64_t size, Done done);
  void recycle_file(const Segment& dead, uint64_t id, Done done);
  void remove_file(const Segment& segment, std::function<void()> done);
  [[nodiscard]] bool has_orphans() const { return !orphans_.empty(); }
  [[nodiscard]] const std::deque<FileInfo>& get_orphans() const { return orphans_; }
  // Makes the orphan `name` a segment with `id`. Fails if it has been removed, or cannot be
  // renamed.
  void adopt_orphan(SegmentName name, uint64_t id, Done done);
  // No body takes the space of protected orphans.
  void set_orphan_protection(bool is_enabled) { protects_orphans_ = is_enabled; }
  // Returns false if there is none.
  bool remove_orphan(std::function<void()> done);

  // The reserve file is allocated and never written. It holds space for the bodies in flight, in
  // case another program fills the file system. One of these three runs at a time.
  void grow_reserve_file(uint64_t size, std::function<void()> done);
  void remove_reserve_file(std::function<void()> done);
  // Renames it to a segment, so its space is never free for that program to take.
  void convert_reserve_file(uint64_t id, Done done);
  [[nodiscard]] uint64_t get_reserve_file_bytes() const { return reserve_file_bytes_; }
  [[nodiscard]] bool is_changing_reserve_file() const { return is_changing_reserve_file_; }

  [[nodiscard]] bool has_queried_space() const { return has_queried_space_; }
  [[nodiscard]] uint64_t get_capacity_bytes() const;
  // What new files may take, once files of `reclaimed_bytes` have been removed.
  [[nodiscard]] uint64_t get_unallocated_bytes(uint64_t reclaimed_bytes) const;
  // Whether the files exceed settings.capacity_bytes, or the index lacks its reserve.
  [[nodiscard]] bool exceeds_limits() const;
  [[nodiscard]] uint64_t get_free_bytes() const { return disk_space_.free_bytes; }
  // The same, without the files that were created or removed since the last query.
  [[nodiscard]] uint64_t get_queried_free_bytes() const { return queried_free_bytes_; }
  // The index needs free space in the file system to flush and to rewrite its files.
  [[nodiscard]] uint64_t get_index_reserve() const;
  // Without the orphans and the reserve file.
  [[nodiscard]] uint64_t get_file_bytes() const { return file_bytes_; }
  // The orphans' space, unless they are protected.
  [[nodiscard]] uint64_t get_reclaimable_bytes() const {
    return protects_orphans_ ? 0 : orphaned_bytes_;
  }

  // Of settings.erase_time, a file may be recycled for an eighth, and keep dead bodies for half. A
  // quarter is for compaction to reach it, and the rest is slack.
  [[nodiscard]] bool is_recyclable(const Segment& segment) const;
  [[nodiscard]] bool needs_erasure(const Segment& segment, int64_t wall_time_ms) const;
  [[nodiscard]] bool needs_erasure(const Segment& segment) const {
    return needs_erasure(segment, get_wall_time_ms());
  }
  [[nodiscard]] double get_erasure_bytes_per_s() const;
  [[nodiscard]] int64_t get_wall_time_ms() const;

 private:
  void load_segments(SegmentMap& segments, uint64_t first_id);
  Segment take_reserve_file();
  [[nodiscard]] uint64_t get_used_bytes() const;
  [[nodiscard]] uint64_t get_index_bytes() const;
  // settings.capacity_bytes limits the directory that holds the large bodies. 0: no limit.
  [[nodiscard]] uint64_t get_capacity_limit() const;
  void change_file(DiskPriority priority, const BodyQueue::Change& change, Disk::Done done);
  [[nodiscard]] int64_t get_erase_time_ms() const;
  void unlink_file(const std::string& name, uint64_t size, std::function<void()> done);

  StoreContext& context_;
  BodyQueue* body_queue_;
  std::deque<FileInfo> orphans_;
  uint64_t file_bytes_ = 0;
  uint64_t orphaned_bytes_ = 0;
  uint64_t reserve_file_bytes_ = 0;
  // An assumption until the first query returns. A creation that fails corrects it too.
  DiskSpace disk_space_{uint64_t{1} << 30, uint64_t{1} << 30};
  uint64_t queried_free_bytes_ = disk_space_.free_bytes;
  bool is_changing_reserve_file_ = false;
  bool protects_orphans_ = true;
  bool is_querying_ = false;
  bool has_queried_space_ = false;
};

}  // namespace picket
