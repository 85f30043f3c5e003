// Frees and erases the dead bodies of a body directory in place, without reading that device (S31).
//
// A *sweep* takes some closed segments. It lists what the unapplied entries and one snapshot of all
// the index's tables name in them. No other body of a closed segment is ever named again. After a
// checkpoint that began later, no recovery names one either, and the sweep punches holes in the
// rest. Each hole is queued behind the reads in flight, and an open snapshot reads no body.
//
// The listed rows must add up to the segment's live bytes in that snapshot, so a scan that omits
// rows (S21) erases nothing. The sweep then moves the bodies out of a file that is mostly holes.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "store/body_device/body_directory.h"
#include "store/compaction/copy_writer.h"

namespace picket {

class BodyEraser {
 public:
  BodyEraser(StoreContext& context, BodyDirectory& directory, SegmentPool& pool,
             const ExtentAllocator& allocator, CopyWriter& copies, IndexWriter& writer,
             GroupTable& groups)
      : context_(context),
        directory_(directory),
        pool_(pool),
        allocator_(allocator),
        copies_(copies),
        writer_(writer),
        groups_(groups) {}

  void on_tick();
  // The garbage is what sweeps could free, as of a few seconds ago.
  [[nodiscard]] DeviceSpace get_device_space() const {
    return {.used_bytes = pool_.get_body_directory_live_bytes(),
            .garbage_bytes = garbage_bytes_,
            .free_bytes = allocator_.get_available_bytes()};
  }
  [[nodiscard]] uint64_t get_freed_bytes() const { return freed_bytes_; }

 private:
  struct LiveExtent {
    uint32_t offset = 0;  // Of the body.
    uint32_t size = 0;
    uint32_t live_bytes = 0;

    auto operator<=>(const LiveExtent&) const = default;
  };
  struct Target {
    uint64_t file_size = 0;
    bool is_moved = false;
    bool uses_reserve = false;  // The move is the only way to free space.
    std::vector<LiveExtent> extents;
    uint64_t row_bytes = 0;
    std::vector<BodyReference> bodies;  // If `is_moved`.
    // The results of the scan.
    bool is_consistent = false;
    std::vector<FileRange> holes;
    uint64_t live_bytes = 0;
    uint64_t allocated_bytes = 0;
  };
  // While a background job runs, only that job uses it.
  struct Sweep {
    std::map<uint64_t, Target> targets;
    std::shared_ptr<IndexReader> snapshot;
    std::shared_ptr<const TableDirectory> directory;
    std::string next_row_key;
    int64_t start_time_ms = 0;
  };
  using SweepPointer = std::shared_ptr<Sweep>;

  [[nodiscard]] bool is_space_short() const;
  [[nodiscard]] bool can_move_into_reserve(const Segment& segment) const;
  std::map<uint64_t, Target> select_targets();
  void start_sweep(std::map<uint64_t, Target> targets);
  void continue_scan(const SweepPointer& sweep);
  // Returns whether rows remain.
  static Result<bool> scan_step(Sweep& sweep);
  static Status plan_holes(Sweep& sweep);
  void erase_next(const SweepPointer& sweep);
  void move_next(const SweepPointer& sweep);
  void skip_target(const SweepPointer& sweep);

  StoreContext& context_;
  BodyDirectory& directory_;
  SegmentPool& pool_;
  const ExtentAllocator& allocator_;
  CopyWriter& copies_;
  IndexWriter& writer_;
  GroupTable& groups_;
  std::set<uint64_t> postponed_ids_;
  std::set<uint64_t> unerasable_ids_;  // Their file system has refused a hole.
  uint64_t garbage_bytes_ = 0;
  uint64_t freed_bytes_ = 0;
  TimePoint start_time_;  // Of the last selection.
  Duration scan_time_{};  // Of the last sweep.
  bool is_sweeping_ = false;
};

}  // namespace picket
