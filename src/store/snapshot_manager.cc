#include "store/snapshot_manager.h"

#include "base/test_hooks.h"
#include "store/read/page_reader.h"

namespace picket {
namespace {

// Leaves room for the pages in flight, and for deletes.
constexpr double kMaxStagingJournalFill = 0.625;

struct SnapshotPage {
  RecordPage page;
  IndexChecksum checksum;  // Of the rows up to the page's end.
  std::optional<CheckedScan> scan;
};

Result<SnapshotPage> read_snapshot_page(IndexReader& reader, TableId table,
                                        const std::string& start_after, IndexChecksum checksum,
                                        uint64_t byte_limit) {
  Result<RecordPage> page =
      read_page(reader, RowKind::kObject, {table}, {.start_after = start_after}, byte_limit);
  if (!page.ok()) return page.status();
  for (const proto::ObjectRecord& record : page->records) checksum.add_row(record.key(), record);
  if (page->truncated) return SnapshotPage{std::move(*page), checksum};
  Result<CheckedScan> scan = check_scan(reader, table, checksum);
  if (!scan.ok()) return scan.status();
  page->check = scan->check;
  return SnapshotPage{std::move(*page), checksum, std::move(*scan)};
}

}  // namespace

struct SnapshotManager::Install {
  GroupId group{};
  InstallTables tables;
  TableId new_table = 0;
  proto::LogBase base;
  std::vector<proto::RequestRecord> requests;
  std::function<void()> done;
  uint64_t read_row_count = 0;           // Of the old table.
  std::vector<TableId> ancestor_tables;  // Retained by splits, and yet to be searched.
};

SnapshotId SnapshotManager::open_snapshot(GroupId group) {
  const SnapshotId id{++last_snapshot_number_};
  const auto snapshot = std::make_shared<Snapshot>(Snapshot{group, groups_.find_table(group)});
  snapshots_[id] = snapshot;
  writer_.submit_batch();
  context_.runtime.run_in_background(
      kIndexWriteQueue, [this, snapshot] { snapshot->reader = context_.index->create_snapshot(); },
      [this, snapshot] {
        // After a failure, the index may lack entries that were applied.
        if (context_.has_failed) return;
        snapshot->is_ready = true;
        for (const auto& job : std::exchange(snapshot->waiting_jobs, {})) job();
      });
  return id;
}

template <class T, class Work>
void SnapshotManager::query_snapshot(SnapshotId id, Work work, Store::Done<T> done) {
  const auto found = snapshots_.find(id);
  if (found == snapshots_.end()) {
    return context_.runtime.defer([done = std::move(done)] {
      done(Status(StatusCode::kInvalidArgument, "the snapshot is closed"));
    });
  }
  Snapshot& snapshot = *found->second;
  const auto start_job = [this, &snapshot, work = std::move(work), done = std::move(done)] {
    context_.run_index_job(
        kMaintenanceQueue,
        [work, reader = snapshot.reader, table = snapshot.table] { return work(*reader, table); },
        done);
  };
  if (snapshot.is_ready) return start_job();
  snapshot.waiting_jobs.emplace_back(start_job);
}

void SnapshotManager::read_snapshot(SnapshotId id, const std::string& start_after,
                                    Store::Done<RecordPage> done) {
  std::optional<IndexChecksum> checksum;
  if (snapshots_.contains(id) && snapshots_[id]->page_checksums.contains(start_after)) {
    checksum = snapshots_[id]->page_checksums[start_after];
  }
  query_snapshot<SnapshotPage>(
      id,
      [start_after, checksum,
       byte_limit = std::min(context_.settings.page_bytes, kMaxSnapshotPageBytes)](
          IndexReader& reader, TableId table) -> Result<SnapshotPage> {
        if (!checksum) return Status(StatusCode::kInvalidArgument, "no page ends at start_after");
        return read_snapshot_page(reader, table, start_after, *checksum, byte_limit);
      },
      [this, id, done = std::move(done)](Result<SnapshotPage> result) {
        if (!result.ok()) return done(result.status());
        if (result->scan) {
          finish_scan(id, std::move(*result->scan));
        } else if (snapshots_.contains(id)) {
          snapshots_[id]->page_checksums[result->page.records.back().key()] = result->checksum;
        }
        done(std::move(result->page));
      });
}

void SnapshotManager::compute_digest(SnapshotId id, Store::Done<GroupDigest> done) {
  query_snapshot<CheckedScan>(
      id, &digest_table, [this, id, done = std::move(done)](Result<CheckedScan> result) {
        if (!result.ok()) return done(result.status());
        GroupDigest digest{.check = result->check, .trace_count = result->trace_count};
        if (snapshots_.contains(id)) {
          pending_corrections_.erase(snapshots_[id]->group);
          digest.retains_rows = groups_.retains_rows(snapshots_[id]->group);
        }
        finish_scan(id, *std::move(result));
        done(digest);
      });
}

void SnapshotManager::finish_scan(SnapshotId id, CheckedScan scan) {
  const auto found = snapshots_.find(id);
  if (found == snapshots_.end()) return;
  if (!scan.check.has_passed() &&
      groups_.find_table(found->second->group) == found->second->table) {
    groups_.set_failed_check(found->second->group, true);
  }
  if (found->second->predates_correction || !scan.correction) return;
  if (scan.correction->is_first_sum) {
    PICKET_COVER("store_added_hash_sum");
    correct_totals(found->second->group, std::move(*scan.correction));
  } else {
    pending_corrections_[found->second->group] = std::move(*scan.correction);
  }
}

void SnapshotManager::accept_scan(GroupId group) {
  groups_.set_failed_check(group, false);
  if (auto pending = pending_corrections_.extract(group)) {
    correct_totals(group, std::move(pending.mapped()));
  }
}

// A correction is relative to the totals that its scan saw, so it voids those of earlier snapshots.
void SnapshotManager::correct_totals(GroupId group, TotalsCorrection correction) {
  if (groups_.find_table(group) != correction.table) return;
  pending_corrections_.erase(group);
  for (const auto& [id, snapshot] : snapshots_) {
    if (snapshot->table == correction.table) snapshot->predates_correction = true;
  }
  writer_.run_task([correction = std::move(correction)](
                       IndexUpdater& updater) { return updater.correct_totals(correction); },
                   [this, group](const IndexUpdate&) {
                     // The log has no record of this.
                     writer_.request_checkpoint({});
                     on_group_replaced_(group);
                   });
}

void SnapshotManager::reset_staging(GroupId group) {
  if (const auto staged = staging_tables_.extract(group)) writer_.drop_table(staged.mapped());
}

TableId SnapshotManager::get_staging_table(GroupId group) {
  TableId& table = staging_tables_[group];
  if (table == 0) table = groups_.allocate_table();
  return table;
}

void SnapshotManager::stage_records(GroupId group, const std::vector<proto::ObjectRecord>& records,
                                    std::function<void()> done) {
  const TableId table = get_staging_table(group);
  for (const proto::ObjectRecord& record : records) {
    writer_.add_operation({.row_key = make_row_key(RowKind::kObject, table, record.key()),
                           .row = make_object_row(record, {})});
  }
  writer_.wait_until_written(
      [this, group, table, done = std::move(done)] { wait_for_journal_space(group, table, done); });
}

// Further rows would end the checkpoints that the node's other groups need, and then its memory.
void SnapshotManager::wait_for_journal_space(GroupId group, TableId table,
                                             std::function<void()> done) {
  const auto staged = staging_tables_.find(group);
  const bool has_space = !writer_.has_failed_checkpoint() &&
                         context_.index->get_journal_fill() < kMaxStagingJournalFill;
  if (has_space || staged == staging_tables_.end() || staged->second != table) {
    return done();
  }
  context_.runtime.start_timer(
      context_.settings.probe_interval,
      [this, group, table, done = std::move(done)] { wait_for_journal_space(group, table, done); });
}

void SnapshotManager::install_snapshot(GroupId group, const proto::LogBase& base,
                                       std::vector<proto::RequestRecord> requests,
                                       std::function<void()> done) {
  const auto install = std::make_shared<Install>(
      Install{group, {}, get_staging_table(group), base, std::move(requests), std::move(done)});
  staging_tables_.erase(group);
  installing_groups_.insert(group);
  // No earlier record of the group may be replayed on top of the snapshot.
  log_.wait_until_durable([this, install] {
    install->tables = groups_.begin_install(install->group, install->new_table);
    if (install->tables.retained_table != 0 && !PICKET_WEAKENED("split_loses_omitted_bodies")) {
      install->ancestor_tables = groups_.list_ancestor_tables(install->group);
    }
    link_bodies(install, install->tables.old_table, install->tables.old_table, {});
  });
}

// The old table may hold the last copy of a body in a row that its scan omits. A second pass then
// looks up each key of the new table (S21). So do further passes in the tables of ancestors, whose
// omitted rows a split has not copied (S20g).
void SnapshotManager::link_bodies(const std::shared_ptr<Install>& install, TableId table,
                                  TableId key_table, std::string start_after) {
  const TableStep step{table, key_table, std::move(start_after),
                       context_.settings.index_batch_entries};
  writer_.run_task(
      [step, target = install->new_table,
       retained = table == install->tables.old_table ? install->tables.retained_table : 0,
       copies_absent_rows =
           PICKET_WEAKENED("store_snapshot_keeps_absent_keys")](IndexUpdater& updater) {
        return updater.link_bodies(step, target, retained, copies_absent_rows);
      },
      [this, install, table, key_table](IndexUpdate update) {
        install->read_row_count += update.read_row_count;
        if (update.next_start_after) {
          return link_bodies(install, table, key_table, std::move(*update.next_start_after));
        }
        if (key_table == install->tables.old_table &&
            install->read_row_count != writer_.get_totals(key_table).object_count &&
            !PICKET_WEAKENED("store_link_by_scan_only")) {
          PICKET_COVER("store_linked_bodies_by_lookup");
          return link_bodies(install, table, install->new_table, {});
        }
        if (install->ancestor_tables.empty()) return switch_table(install);
        const TableId ancestor_table = install->ancestor_tables.back();
        install->ancestor_tables.pop_back();
        link_bodies(install, ancestor_table, install->new_table, {});
      });
}

void SnapshotManager::switch_table(const std::shared_ptr<Install>& install) {
  groups_.finish_install(install->group, install->new_table, install->base, install->requests);
  writer_.request_checkpoint([this, install] {
    // This advances the position, so a disk that returns without the snapshot is seen to be old.
    disk_format::Record record;
    record.set_type(disk_format::RECORD_SNAPSHOT_INSTALLED);
    record.set_group(to_number(install->group));
    set_version(*record.mutable_entry()->mutable_object(), get_version(install->base));
    log_.append_record(std::move(record), {});
    log_.wait_until_durable([this, install] {
      installing_groups_.erase(install->group);
      install->done();
    });
  });
  on_group_replaced_(install->group);
}

}  // namespace picket
