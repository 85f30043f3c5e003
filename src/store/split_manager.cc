#include "store/split_manager.h"

#include <utility>

#include "base/log.h"
#include "base/test_hooks.h"

namespace picket {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(20);

}  // namespace

SplitManager::SplitPointer SplitManager::get_split(GroupId group) {
  SplitPointer& split = splits_[group];
  if (split == nullptr) split = std::make_shared<Split>(Split{.group = group});
  return split;
}

std::optional<IndexCheck> SplitManager::prepare_split(GroupId group) {
  const SplitPointer split = get_split(group);
  if (split->timer == TimerId{}) advance_split(split);
  if (!split->is_copied || split->is_busy || !split->tables) return std::nullopt;
  return check_copy(*split->tables);
}

void SplitManager::cancel_split(GroupId group) {
  if (const auto cancelled = splits_.extract(group)) discard_copy(*cancelled.mapped());
}

void SplitManager::split_group(GroupId group, std::vector<proto::RequestRecord> requests,
                               std::function<void(SplitResult)> done) {
  const SplitPointer split = get_split(group);
  split->requests = std::move(requests);
  split->done = std::move(done);
  snapshots_.reset_staging(group);
  disk_format::Record record;
  record.set_type(disk_format::RECORD_STOP_GROUP);
  record.set_group(to_number(group));
  log_.append_record(std::move(record), {});
  split->is_log_durable = PICKET_WEAKENED("split_before_log_sync");
  log_.wait_until_durable([this, split] {
    split->is_log_durable = true;
    advance_split(split);
  });
  schedule_advance(split, {});
}

void SplitManager::schedule_advance(const SplitPointer& split, Duration delay) {
  context_.runtime.cancel_timer(split->timer);
  split->timer = context_.runtime.start_timer(delay, [this, split] { advance_split(split); });
}

void SplitManager::advance_split(const SplitPointer& split) {
  context_.runtime.cancel_timer(std::exchange(split->timer, {}));
  const auto found = splits_.find(split->group);
  if (found == splits_.end() || found->second != split || split->is_busy) return;

  const TableId table = groups_.find_table(split->group);
  if (split->tables && split->tables->parent != table) {
    PICKET_COVER("store_split_copy_outdated");
    discard_copy(*split);
  }
  // The index's last space is for deletes.
  const bool lacks_space = !split->is_copied && context_.index->is_space_short();
  const GroupLayout layout = groups_.get_layout();
  if (lacks_space || layout.initial_count == 0 ||
      (snapshots_.is_installing(split->group) && !PICKET_WEAKENED("split_during_install"))) {
    return schedule_advance(split, kPollInterval);
  }

  if (!split->tables) {
    split->tables = {table,
                     {groups_.allocate_table(), groups_.allocate_table()},
                     layout.get_range(layout.get_children(split->group)[1]).first};
    split->is_copied = table == 0;
  }
  if (!split->is_copied) return copy_rows(split);
  if (split->is_log_durable) switch_tables(split, *split->tables);
}

void SplitManager::copy_rows(const SplitPointer& split) {
  split->is_busy = true;
  writer_.run_task(
      [tables = split->tables.value(), row_limit = context_.settings.index_batch_entries](
          IndexUpdater& updater) { return updater.copy_rows(tables, row_limit); },
      [this, split, start_time = context_.runtime.get_time()](const IndexUpdate& update) {
        split->is_busy = false;
        split->is_copied = !update.next_start_after;
        if (split->is_copied && split->tables && PICKET_WEAKENED("split_copy_misses_changes")) {
          end_copy(*split->tables);
        }
        if (split->done) return advance_split(split);
        // A copy in advance leaves half of the index queue's time to the other groups.
        if (!split->is_copied) {
          return schedule_advance(split, context_.runtime.get_time() - start_time);
        }
        // The checkpoint that the children wait for then has little to write.
        split->is_busy = true;
        writer_.request_checkpoint([this, split] {
          split->is_busy = false;
          advance_split(split);
        });
      });
}

// The changes that were made before this call are still repeated.
void SplitManager::end_copy(const TableSplit& tables) {
  writer_.run_task(
      [table = tables.parent](IndexUpdater& updater) {
        updater.end_copy(table);
        return IndexUpdate{};
      },
      [](const IndexUpdate&) {});
}

void SplitManager::discard_copy(Split& split) {
  if (!split.tables) return;
  end_copy(*split.tables);
  for (const TableId table : split.tables->children) writer_.drop_table(table);
  split.tables.reset();
  split.is_copied = false;
}

// One write changes the totals of all three tables, so they are always of the same instant.
IndexCheck SplitManager::check_copy(const TableSplit& tables) const {
  IndexCheck check;
  for (const TableId table : tables.children) {
    check.scanned.row_count += writer_.get_totals(table).object_count;
    check.scanned.hash_sum += writer_.get_totals(table).hash_sum;
  }
  const TableTotals totals = writer_.get_totals(tables.parent);
  check.stored = {totals.object_count,
                  totals.has_hash_sum ? totals.hash_sum : check.scanned.hash_sum};
  return check;
}

void SplitManager::switch_tables(const SplitPointer& split, const TableSplit& tables) {
  splits_.erase(split->group);
  end_copy(tables);
  const IndexCheck check = check_copy(tables);
  const SplitResult result =
      groups_.finish_split(split->group, tables.children, check, split->requests);
  if (!check.has_passed()) {
    PICKET_COVER("store_split_failed_check");
    log(LogLevel::kError,
        "group {}: the index failed its check during the split: the copy has {} rows with the hash "
        "sum {:x}, and the stored values are {} and {:x}",
        to_number(split->group), check.scanned.row_count, check.scanned.hash_sum,
        check.stored.row_count, check.stored.hash_sum);
  }
  auto on_durable = [split, result] { split->done(result); };
  if (PICKET_WEAKENED("split_without_checkpoint")) return writer_.wait_until_written(on_durable);
  // No record of a child may be replayed on an index that holds the parent.
  writer_.request_checkpoint(std::move(on_durable));
}

}  // namespace picket
