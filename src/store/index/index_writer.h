// Collects index changes on the loop, writes them in batches, and takes checkpoints.
//
// Every batch carries the log's durable tail and all state that the log implies up to it. The index
// keeps a prefix of the batches after a crash, so it always matches one point of the log, and
// recovery replays exactly what follows. A checkpoint is a batch and then a flush.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "store/index/index_updater.h"
#include "store/read/object_cache.h"
#include "store/segments/segment_pool.h"
#include "store/store_context.h"

namespace picket {

class IndexWriter {
 public:
  struct Listener {
    // Appends the other rows of a batch, and returns the number of the last frame that they cover.
    std::function<uint64_t(std::vector<IndexChange>&)> collect_changes;
    std::function<void(TableId)> on_missing_count_change;
    std::function<void()> on_batch_written;
    std::function<void(uint64_t frame_number)> on_flushed;
  };
  using Task = std::function<Result<IndexUpdate>(IndexUpdater&)>;

  IndexWriter(StoreContext& context, SegmentPool& pool, ObjectCache& cache, Listener listener);

  void load(IndexTotals totals, ImageChecksum checksum);
  // For start-up: writes the open batch, and blocks.
  Status write_batch_blocking();

  // Pins the operation's body until it is written.
  void add_operation(ObjectOperation operation);
  void add_change(IndexChange change);
  // Makes sure that a batch follows within settings.index_batch_delay.
  void schedule_batch();
  // Starts the open batch now. Work that is then added to kIndexWriteQueue sees all changes.
  void submit_batch();
  // Runs `done`, never at once, when the index has all changes made so far.
  void wait_until_written(std::function<void()> done);
  // Runs `task` after all changes made so far, and passes its result to `done`.
  void run_task(Task task, std::function<void(IndexUpdate)> done);
  // Removes the table's rows in the background. If its scan omits some, they are looked up by the
  // keys of `successor`, unless that is 0.
  void drop_table(TableId table, TableId successor = 0);
  void continue_drops();
  // `done`, which may be empty, runs when all changes made so far are durable.
  void request_checkpoint(std::function<void()> done);
  // The table's count of missing bodies is not exact until all changes made so far are durable.
  void recount_after_checkpoint(TableId table);
  // Counts the log that a recovery would replay, and takes a checkpoint when that is too much.
  void count_replay(uint64_t bytes, uint64_t record_count);

  [[nodiscard]] TableTotals get_totals(TableId table) const;
  // These two are as in Store.
  [[nodiscard]] std::map<SubscriptionId, OutboxTotals> get_outbox_totals(TableId table) const;
  [[nodiscard]] const std::map<SubscriptionId, uint64_t>& get_outbox_bytes() const {
    return outbox_bytes_;
  }
  [[nodiscard]] bool is_missing_count_exact(TableId table) const {
    return !uncounted_puts_.contains(table);
  }
  // May return true for a row whose body has no unwritten change, but never the reverse.
  [[nodiscard]] bool is_body_changing(std::string_view row_key) const;
  [[nodiscard]] bool is_overloaded() const;
  [[nodiscard]] bool has_tables_to_drop() const { return !dropped_tables_.empty(); }
  // Dropped tables with remaining rows, which only a lookup finds.
  [[nodiscard]] const std::set<TableId>& get_unscannable_tables() const {
    return unscannable_tables_;
  }
  [[nodiscard]] bool is_checkpoint_running() const { return is_checkpoint_running_; }
  // Whether the running checkpoint waits for space.
  [[nodiscard]] bool has_failed_checkpoint() const { return lacks_space_; }
  // Whether further rows may keep the next checkpoint from fitting on a full file system.
  [[nodiscard]] bool is_journal_full() const {
    constexpr double kMaxJournalFill = 0.875;
    return lacks_space_ || context_.index->get_journal_fill() >= kMaxJournalFill;
  }
  [[nodiscard]] uint64_t get_checkpoint_count() const { return checkpoint_count_; }

 private:
  struct Batch {
    std::vector<ObjectOperation> operations;
    std::vector<IndexChange> changes;
    std::vector<std::function<void()>> callbacks;
    uint64_t frame_number = 0;
    uint64_t log_bytes = 0;
    bool has_uncounted_put = false;
  };

  struct Drop {
    TableId table = 0;
    TableId key_table = 0;
    TableId successor = 0;
  };

  void request_batch();
  std::shared_ptr<Batch> close_batch();
  void finish_batch(Batch& batch, const IndexUpdate& update);
  void finish_operation(const ObjectOperation& operation, std::vector<TableId>& changed_tables);
  void apply_totals(const IndexTotals& totals, std::vector<TableId>& changed_tables);
  Result<IndexUpdate> execute_task(const Task& task);
  bool check_update(const Result<IndexUpdate>& update);
  void remove_table_rows(std::string start_after);
  void finish_drop();
  void start_checkpoint();
  void flush_index(std::vector<Segment> dead_files, std::vector<std::function<void()>> callbacks);

  StoreContext& context_;
  SegmentPool& pool_;
  ObjectCache& cache_;
  Listener listener_;
  IndexUpdater updater_;
  Status task_status_;  // Used only on kIndexWriteQueue.
  Batch open_batch_;
  boost::unordered_flat_map<TableId, TableTotals> table_totals_;
  OutboxTotalsMap outbox_totals_;
  std::map<SubscriptionId, uint64_t> outbox_bytes_;
  // Unwritten operations on a body, by the hash of their key.
  boost::unordered_flat_map<uint64_t, uint32_t> body_change_counts_;
  std::map<TableId, uint64_t> uncounted_puts_;  // Puts without a body that are not yet written.
  std::deque<Drop> dropped_tables_;
  std::set<TableId> unscannable_tables_;
  std::vector<std::function<void()>> checkpoint_callbacks_;
  TimerId timer_{};
  uint64_t unwritten_operation_count_ = 0;
  uint64_t running_batch_count_ = 0;
  uint64_t written_frame_number_ = 0;
  uint64_t replay_bytes_ = 0;
  uint64_t replay_record_count_ = 0;
  uint64_t checkpoint_count_ = 0;
  bool is_batch_requested_ = false;
  bool is_dropping_ = false;
  bool is_checkpoint_running_ = false;
  bool is_checkpoint_requested_ = false;
  bool lacks_space_ = false;  // The last flush failed with kNoSpace.
};

}  // namespace picket
