#include "store/index/index_writer.h"

#include "base/checksum.h"
#include "base/log.h"
#include "base/test_hooks.h"

namespace picket {
namespace {

// The log pauses while the index is this many batches behind.
constexpr uint64_t kMaxBacklogBatches = 32;
// Recovery waits for the count of missing bodies.
constexpr Duration kMaxUncountedTime = std::chrono::milliseconds(50);
// Of a segment: the most log that one batch covers on a full file system.
constexpr uint64_t kFullDiskBatchDivisor = 8;
constexpr Duration kFlushRetryDelay = std::chrono::seconds(1);

bool is_uncounted_put(const ObjectOperation& operation) {
  return operation.type == ObjectOperation::Type::kPut && is_body_missing(operation.row);
}

// Only the batch can compute the row that results.
bool is_row_edit(const ObjectOperation& operation) {
  return operation.type == ObjectOperation::Type::kChangeVersion ||
         operation.type == ObjectOperation::Type::kChangeCoding;
}

bool is_body_change(const ObjectOperation& operation) {
  return operation.type != ObjectOperation::Type::kPut &&
         operation.type != ObjectOperation::Type::kRemove && !is_row_edit(operation);
}

BodyLocation get_pinned_location(const ObjectOperation& operation) {
  const bool sets_location = operation.type == ObjectOperation::Type::kPut ||
                             operation.type == ObjectOperation::Type::kSetBody;
  return sets_location ? get_location(operation.row) : BodyLocation{};
}

}  // namespace

IndexWriter::IndexWriter(StoreContext& context, SegmentPool& pool, ObjectCache& cache,
                         Listener listener)
    : context_(context),
      pool_(pool),
      cache_(cache),
      listener_(std::move(listener)),
      updater_(*context.index) {}

void IndexWriter::load(IndexTotals totals, ImageChecksum checksum) {
  std::vector<TableId> changed_tables;
  apply_totals(totals, changed_tables);
  updater_.load(std::move(totals), std::move(checksum));
}

Status IndexWriter::write_batch_blocking() {
  const std::shared_ptr<Batch> batch = close_batch();
  const Result<IndexUpdate> update =
      updater_.write_batch(batch->operations, std::move(batch->changes));
  if (update.ok()) finish_batch(*batch, *update);
  return update.status();
}

void IndexWriter::add_operation(ObjectOperation operation) {
  pool_.pin_body(get_pinned_location(operation), get_live_bytes(operation.row_key, operation.row));
  const bool is_uncounted = is_uncounted_put(operation);
  if (is_uncounted) ++uncounted_puts_[get_row_owner(operation.row_key)];
  if (is_body_change(operation)) ++body_change_counts_[compute_checksum(operation.row_key)];
  ++unwritten_operation_count_;
  const bool is_awaited = static_cast<bool>(operation.done);
  open_batch_.operations.push_back(std::move(operation));
  if (is_awaited || open_batch_.operations.size() >= context_.settings.index_batch_entries) {
    return request_batch();
  }
  if (is_uncounted && !std::exchange(open_batch_.has_uncounted_put, true)) {
    context_.runtime.cancel_timer(std::exchange(timer_, {}));
  }
  schedule_batch();
}

void IndexWriter::add_change(IndexChange change) {
  open_batch_.changes.push_back(std::move(change));
  schedule_batch();
}

void IndexWriter::schedule_batch() {
  if (timer_ != TimerId{} || is_batch_requested_ || !context_.is_started) return;
  Duration delay = context_.settings.index_batch_delay;
  if (open_batch_.has_uncounted_put) delay = std::min(delay, kMaxUncountedTime);
  timer_ = context_.runtime.start_timer(delay, [this] {
    timer_ = {};
    request_batch();
  });
}

// The batch starts between two events, where the state is consistent, or after the running ones.
void IndexWriter::request_batch() {
  if (!context_.is_started || std::exchange(is_batch_requested_, true)) return;
  context_.runtime.defer([this] {
    if (is_batch_requested_ && running_batch_count_ == 0) submit_batch();
  });
}

std::shared_ptr<IndexWriter::Batch> IndexWriter::close_batch() {
  open_batch_.frame_number = listener_.collect_changes(open_batch_.changes);
  context_.runtime.cancel_timer(std::exchange(timer_, {}));
  is_batch_requested_ = false;
  return std::make_shared<Batch>(std::exchange(open_batch_, {}));
}

void IndexWriter::submit_batch() {
  if (context_.has_failed) return;
  const std::shared_ptr<Batch> batch = close_batch();
  ++running_batch_count_;
  context_.run_index_job(
      kIndexWriteQueue,
      [this, batch] {
        return execute_task([&](IndexUpdater& updater) {
          return updater.write_batch(batch->operations, std::move(batch->changes));
        });
      },
      [this, batch](const Result<IndexUpdate>& update) {
        if (!check_update(update)) return;
        --running_batch_count_;
        finish_batch(*batch, *update);
        listener_.on_batch_written();
        if (is_batch_requested_ && running_batch_count_ == 0) submit_batch();
      });
}

// A write after a failed one would claim a point of the log whose changes the index lacks.
Result<IndexUpdate> IndexWriter::execute_task(const Task& task) {
  if (!task_status_.ok()) return task_status_;
  Result<IndexUpdate> update = task(updater_);
  task_status_ = update.status();
  return update;
}

bool IndexWriter::check_update(const Result<IndexUpdate>& update) {
  if (!update.ok()) context_.stop_on_index_failure("write its index", update.status());
  return !context_.has_failed;
}

void IndexWriter::finish_batch(Batch& batch, const IndexUpdate& update) {
  written_frame_number_ = batch.frame_number;
  unwritten_operation_count_ -= batch.operations.size();
  std::vector<TableId> changed_tables;
  // The totals come first, so that no body is uncounted between its pin and its row.
  apply_totals(update.changed_totals, changed_tables);
  for (const ObjectOperation& operation : batch.operations) {
    finish_operation(operation, changed_tables);
  }
  for (const TableId table : changed_tables) listener_.on_missing_count_change(table);
  for (const ObjectOperation& operation : std::exchange(batch.operations, {})) {
    if (operation.done) operation.done(operation.has_changed_row);
  }
  for (const auto& callback : std::exchange(batch.callbacks, {})) callback();
}

void IndexWriter::finish_operation(const ObjectOperation& operation,
                                   std::vector<TableId>& changed_tables) {
  pool_.unpin_body(get_pinned_location(operation),
                   get_live_bytes(operation.row_key, operation.row));
  if (operation.pinned_entry != nullptr) {
    if (is_row_edit(operation)) cache_.finish_change(*operation.pinned_entry);
    cache_.unpin_entry(*operation.pinned_entry);
  }
  if (is_body_change(operation)) {
    const auto count = body_change_counts_.find(compute_checksum(operation.row_key));
    if (--count->second == 0) body_change_counts_.erase(count);
  }
  if (operation.final_location) {
    cache_.update_location(operation.row_key, operation.row, *operation.final_location,
                           operation.is_unreadable);
  }
  if (is_uncounted_put(operation)) {
    const TableId table = get_row_owner(operation.row_key);
    if (--uncounted_puts_[table] == 0) {
      uncounted_puts_.erase(table);
      changed_tables.push_back(table);
    }
  }
}

void IndexWriter::apply_totals(const IndexTotals& totals, std::vector<TableId>& changed_tables) {
  for (const auto& [segment, bytes] : totals.segment_bytes) pool_.set_indexed_bytes(segment, bytes);
  for (const auto& [table, table_totals] : totals.tables) {
    const TableTotals old_totals = std::exchange(table_totals_[table], table_totals);
    context_.object_row_count += table_totals.object_count - old_totals.object_count;
    context_.missing_row_count += table_totals.missing_count - old_totals.missing_count;
    if (old_totals.missing_count != table_totals.missing_count) changed_tables.push_back(table);
    if (table_totals.object_count != 0) continue;
    table_totals_.erase(table);
    unscannable_tables_.erase(table);
  }
  for (const auto& [key, outbox] : totals.outboxes) {
    uint64_t& bytes = outbox_bytes_[key.second];
    bytes += outbox.size_bytes - std::exchange(outbox_totals_[key], outbox).size_bytes;
    if (bytes == 0) outbox_bytes_.erase(key.second);
    if (outbox.row_count == 0) outbox_totals_.erase(key);
  }
}

void IndexWriter::wait_until_written(std::function<void()> done) {
  if (unwritten_operation_count_ == 0) return context_.runtime.defer(std::move(done));
  open_batch_.callbacks.push_back(std::move(done));
  request_batch();
}

void IndexWriter::run_task(Task task, std::function<void(IndexUpdate)> done) {
  submit_batch();
  if (context_.has_failed) return;
  context_.run_index_job(
      kIndexWriteQueue, [this, task = std::move(task)] { return execute_task(task); },
      [this, done = std::move(done)](Result<IndexUpdate> update) {
        if (!check_update(update)) return;
        std::vector<TableId> changed_tables;  // No group reads the tables that tasks change.
        apply_totals(update->changed_totals, changed_tables);
        done(std::move(*update));
      });
}

void IndexWriter::drop_table(TableId table, TableId successor) {
  dropped_tables_.push_back({table, table, successor});
  continue_drops();
}

void IndexWriter::continue_drops() {
  if (dropped_tables_.empty() || !context_.is_started || std::exchange(is_dropping_, true)) return;
  context_.runtime.defer([this] { remove_table_rows({}); });
}

void IndexWriter::remove_table_rows(std::string start_after) {
  const Drop& drop = dropped_tables_.front();
  const TableStep step{drop.table, drop.key_table, std::move(start_after),
                       context_.settings.index_batch_entries};
  run_task([step](IndexUpdater& updater) { return updater.remove_rows(step); },
           [this](IndexUpdate update) {
             if (update.next_start_after)
               return remove_table_rows(std::move(*update.next_start_after));
             finish_drop();
           });
}

void IndexWriter::finish_drop() {
  const Drop drop = dropped_tables_.front();
  dropped_tables_.pop_front();
  is_dropping_ = false;
  if (const uint64_t remaining_count = get_totals(drop.table).object_count) {
    if (drop.successor != 0) {
      PICKET_COVER("store_dropped_rows_by_lookup");
      dropped_tables_.push_back({drop.table, drop.successor});
    } else if (drop.key_table != drop.table) {
      dropped_tables_.push_back({drop.table, drop.table});
    } else {
      log(LogLevel::kError,
          "table {} of the index still counts {} rows that no scan returns: compaction removes "
          "them",
          drop.table, remaining_count);
      unscannable_tables_.insert(drop.table);
    }
  }
  continue_drops();
}

void IndexWriter::recount_after_checkpoint(TableId table) {
  ++uncounted_puts_[table];
  request_checkpoint([this, table] {
    if (--uncounted_puts_[table] == 0) uncounted_puts_.erase(table);
    listener_.on_missing_count_change(table);
  });
}

void IndexWriter::count_replay(uint64_t bytes, uint64_t record_count) {
  replay_bytes_ += bytes;
  replay_record_count_ += record_count;
  open_batch_.log_bytes += bytes;
  // Only a batch shows that the journal is full, which must happen before the log is.
  if (pool_.is_file_system_full() &&
      open_batch_.log_bytes >= pool_.get_segment_size() / kFullDiskBatchDivisor) {
    request_batch();
  }
  if (context_.is_started && (replay_bytes_ >= context_.settings.checkpoint_bytes ||
                              replay_record_count_ >= context_.settings.checkpoint_entries)) {
    request_checkpoint({});
  }
}

void IndexWriter::request_checkpoint(std::function<void()> done) {
  if (done) checkpoint_callbacks_.push_back(std::move(done));
  is_checkpoint_requested_ = true;
  if (!is_checkpoint_running_) start_checkpoint();
}

void IndexWriter::start_checkpoint() {
  is_checkpoint_running_ = true;
  is_checkpoint_requested_ = false;
  replay_bytes_ = replay_record_count_ = 0;
  std::vector<Segment> dead_files = pool_.take_dead_files();
  if (PICKET_WEAKENED("store_release_before_checkpoint")) {
    pool_.release_files(std::exchange(dead_files, {}));
  }
  open_batch_.callbacks.emplace_back([this, dead_files = std::move(dead_files),
                                      callbacks = std::exchange(checkpoint_callbacks_, {})] {
    flush_index(dead_files, callbacks);
  });
  request_batch();
}

void IndexWriter::flush_index(std::vector<Segment> dead_files,
                              std::vector<std::function<void()>> callbacks) {
  context_.run_index_job(
      kIndexFlushQueue,
      [this]() -> Result<IndexUpdate> {
        const Status status = context_.index->flush();
        if (!status.ok()) return status;
        return IndexUpdate{};
      },
      [this, frame_number = written_frame_number_, dead_files = std::move(dead_files),
       callbacks = std::move(callbacks)](const Result<IndexUpdate>& update) {
        const bool lacked_space =
            std::exchange(lacks_space_, update.status().code() == StatusCode::kNoSpace);
        if (lacks_space_) {
          if (!lacked_space) {
            log(LogLevel::kError, "no checkpoint is possible until space is freed: {}",
                update.status().message());
          }
          context_.runtime.start_timer(kFlushRetryDelay,
                                       [=, this] { flush_index(dead_files, callbacks); });
          return;
        }
        if (!check_update(update)) return;
        ++checkpoint_count_;
        is_checkpoint_running_ = false;
        listener_.on_flushed(frame_number);
        pool_.release_files(dead_files);
        for (const auto& callback : callbacks) callback();
        if (is_checkpoint_requested_ && !is_checkpoint_running_) start_checkpoint();
      });
}

TableTotals IndexWriter::get_totals(TableId table) const {
  const auto found = table_totals_.find(table);
  return found == table_totals_.end() ? TableTotals{} : found->second;
}

std::map<SubscriptionId, OutboxTotals> IndexWriter::get_outbox_totals(TableId table) const {
  std::map<SubscriptionId, OutboxTotals> result;
  for (const auto& [key, totals] : get_table_outboxes(outbox_totals_, table)) {
    result.emplace_hint(result.end(), key.second, totals);
  }
  return result;
}

bool IndexWriter::is_body_changing(std::string_view row_key) const {
  return !body_change_counts_.empty() && body_change_counts_.contains(compute_checksum(row_key));
}

bool IndexWriter::is_overloaded() const {
  return unwritten_operation_count_ > kMaxBacklogBatches * context_.settings.index_batch_entries;
}

}  // namespace picket
