// The parts of one store, connected to each other.
#pragma once

#include <memory>

#include "store/body_device/body_eraser.h"
#include "store/body_device/body_relinker.h"
#include "store/compaction/compactor.h"
#include "store/fragments/fragment_tables.h"
#include "store/group_table.h"
#include "store/log_archive.h"
#include "store/read/cached_object_reader.h"
#include "store/read/table_scanner.h"
#include "store/segments/record_sequencer.h"
#include "store/snapshot_manager.h"
#include "store/split_manager.h"
#include "store/startup/state_file.h"
#include "store/store.h"

namespace picket {

struct StoreParts {
  StoreParts(Runtime& runtime, Disk& disk, Disk* body_disk, std::shared_ptr<KeyValueIndex> index,
             const StoreSettings& settings);

  // Begins the background work, after recovery.
  void start(Store::Listener store_listener);
  // Passes a durable frame to the groups. Returns false if it does not fit their logs.
  bool replay_frame(LocatedFrame& located);
  // Updates the state file's content, and returns the file.
  StateFile& update_state_file();
  // The log soon records that `object` is committed, if its body is in the body directory.
  void note_commit(GroupId group, const proto::ObjectRecord& object);
  void set_orphan_release(proto::OrphanRelease release);
  [[nodiscard]] proto::SpaceLevel get_space_level() const;

  Store::Listener listener;
  StoreContext context;
  StateFile state_file;
  SegmentFiles files;
  std::unique_ptr<BodyDirectory> body_directory;  // Null without one, as are the last two parts.
  SegmentPool pool;
  ObjectCache cache;
  SegmentLog log;
  ExtentAllocator allocator;
  ExtentWriter extents;
  RecordSequencer sequencer;
  IndexWriter writer;
  GroupTable groups;
  LogArchive archive{context, pool, writer, groups};
  TableScanner scanner;
  CachedObjectReader reader;
  FragmentTables fragments{context, pool, sequencer, writer, groups, reader};
  SnapshotManager snapshots;
  SplitManager splits{context, sequencer, writer, groups, snapshots};
  CopyWriter copies;
  Compactor compactor;
  std::unique_ptr<BodyEraser> body_eraser;
  std::unique_ptr<BodyRelinker> body_relinker;

 private:
  void on_tick();
  void maintain_body_directory();
  void resume_writes();
  // Whether the log ends with the space that it has now, unless the file system gets some.
  [[nodiscard]] bool is_recycling_blocked() const;
  [[nodiscard]] bool has_rolled_back_group() const;
  [[nodiscard]] bool has_every_body() const;
  void update_orphan_protection();
  // Of the body directory, whose orphans must be released.
  [[nodiscard]] bool exceeds_fill_limit_with_orphans() const;
  void erase_orphans(uint64_t elapsed_ms);
  void on_frame_durable(LocatedFrame& located);
  void on_batch_written();
  void on_index_corruption(const Status& status);
  void on_index_io_error(const Status& status);
  void stop_on_index_failure(const std::string& operation, const Status& status);
  void report_missing_bodies(GroupId group) const;

  std::map<GroupId, Version> unrecorded_commits_;
  bool had_lost_segments_ = false;
  std::optional<TimePoint> first_index_error_time_;
  TimePoint last_index_error_time_;
  bool is_erasing_orphan_ = false;
  proto::OrphanRelease orphan_release_ = proto::ORPHANS_KEEP;  // Of the body directory.
};

// Frame numbers and positions jump by this much when the index is lost, beyond all earlier ones.
inline constexpr uint64_t kLostIndexGap = uint64_t{1} << 32;

}  // namespace picket
