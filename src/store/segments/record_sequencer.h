// Passes records to the log, each after its large body, if it has one, is durable in an extent.
//
// While an entry waits for that, so do the later entries of its group, but those of other groups
// overtake it. Any other record is a barrier: it overtakes nothing, and nothing overtakes it.
//
// A group is *stalled* while the log has no space for the body of its next entry. Its records then
// wait here, and all others overtake them, barriers included. So they delay no other group's
// deletes, which free the space.
//
// A record's position counts the calls, and the log's position counts the durable records. The two
// agree whenever nothing waits.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <set>

#include "store/segments/extent_writer.h"
#include "store/segments/segment_log.h"
#include "store/store.h"

namespace picket {

class RecordSequencer {
 public:
  RecordSequencer(StoreContext& context, SegmentLog& log, ExtentAllocator& allocator,
                  ExtentWriter& extents)
      : context_(context), log_(log), allocator_(allocator), extents_(extents) {}

  // Without `listener.allows_reordering`, entries are barriers too, and no group is stalled.
  void start(const Store::Listener& listener);
  // Returns the record's position.
  uint64_t append_record(disk_format::Record record, Buffer body);
  // Writes another copy of a body. `done`, which may be empty, runs when that is durable.
  void append_body(SegmentLog::Queue queue, uint32_t group, const proto::ObjectRecord& object,
                   Buffer body, std::function<void()> done);
  // Runs `done` once all records that have a position by now are durable, except those of groups
  // that are then stalled.
  void wait_until_durable(std::function<void()> done);
  // Call when the log's position has advanced.
  void on_position_durable();
  // Takes the group's records back from the log, if that is allowed.
  bool stall_group(uint32_t group);
  // Call when space may have been freed, or entries committed.
  void resume_groups();

  // Every record of the group up to the result is durable.
  [[nodiscard]] uint64_t get_durable_position(uint32_t group) const;
  [[nodiscard]] uint64_t get_highest_durable_position() const { return highest_durable_position_; }
  // Of the bodies that have no space yet.
  [[nodiscard]] uint64_t get_queued_bytes() const {
    return log_.get_queued_bytes() + extents_.get_queued_bytes();
  }
  // Of all records with a position so far.
  [[nodiscard]] uint64_t get_entry_bytes() const {
    return log_.get_entry_bytes() + extent_entry_bytes_;
  }

 private:
  struct WaitingRecord {
    uint64_t position = 0;  // 0: it is no record, and `done` waits for the earlier ones.
    disk_format::Record record;
    Buffer body;
    std::function<void()> done;
    bool is_ready = true;  // It waits for no extent.
  };
  using RecordPointer = std::shared_ptr<WaitingRecord>;
  // Exists while the group has a record that others may overtake and that is not durable.
  struct DelayedGroup {
    std::deque<RecordPointer> waiting_records;
    std::deque<uint64_t> positions;
  };
  struct LoggedRecord {
    uint64_t position = 0;
    uint32_t group = 0;
  };

  void write_extent(ExtentStream stream, const RecordPointer& waiting,
                    std::function<void()> on_ready);
  [[nodiscard]] bool is_barrier(const WaitingRecord& waiting) const;
  void advance_ordered_records();
  void delay_record(uint32_t group, const RecordPointer& waiting);
  void advance_group(uint32_t group);
  // These two return whether the first record of a stalled group has lost its body.
  static bool omit_replaced_entries(const std::deque<RecordPointer>& records);
  [[nodiscard]] bool omit_committed_bodies(const std::deque<RecordPointer>& records) const;
  void try_resume_group(uint32_t group, bool has_space);
  // Moves the content out of `waiting`.
  void log_record(WaitingRecord& waiting);

  StoreContext& context_;
  SegmentLog& log_;
  ExtentAllocator& allocator_;
  ExtentWriter& extents_;
  std::deque<RecordPointer> ordered_records_;  // From the first barrier that waits.
  std::map<uint32_t, DelayedGroup> delayed_groups_;
  std::deque<LoggedRecord> logged_records_;  // In the log's order, and not yet durable.
  std::set<uint32_t> stalled_groups_;
  std::function<bool(GroupId, Version)> is_committed_;
  uint64_t waiting_record_count_ = 0;  // In the delayed groups that are not stalled.
  uint64_t resumption_count_ = 0;
  uint64_t last_position_ = 0;
  uint64_t log_position_ = 0;
  uint64_t highest_durable_position_ = 0;
  uint64_t extent_entry_bytes_ = 0;
  bool allows_reordering_ = false;
};

}  // namespace picket
