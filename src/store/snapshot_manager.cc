#include "store/snapshot_manager.h"

#include <fmt/format.h>

#include "base/checksum.h"
#include "base/test_hooks.h"
#include "store/page_reader.h"

namespace picket {
namespace {

// Replicas that run different builds compare digests, so this encoding must not change.
Result<GroupDigest> digest_table(IndexReader& reader, TableId table) {
  GroupDigest digest;
  std::string text;
  const Status status = scan_rows<disk_format::ObjectRow>(
      reader, make_row_range(RowKind::kObject, table),
      [&](std::string_view row_key, const disk_format::ObjectRow& row) {
        text.clear();
        fmt::format_to(std::back_inserter(text), "{} {} {} {} {} {} ", digest.digest, row.epoch(),
                       row.sequence(), row.size(), row.checksum(), row.attributes().size());
        text.append(row.attributes()).append(get_row_suffix(row_key));
        digest = {digest.object_count + 1, compute_checksum(text)};
        return true;
      });
  if (!status.ok()) return status;
  return digest;
}

}  // namespace

struct SnapshotManager::Install {
  GroupId group{};
  TableId old_table = 0;
  TableId new_table = 0;
  proto::LogBase base;
  std::vector<proto::RequestRecord> requests;
  std::function<void()> done;
};

SnapshotId SnapshotManager::open_snapshot(GroupId group) {
  const SnapshotId id{++last_snapshot_number_};
  const auto snapshot = std::make_shared<Snapshot>(Snapshot{groups_.find_table(group)});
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
  query_snapshot<RecordPage>(
      id,
      [start_after, byte_limit = context_.settings.page_bytes](IndexReader& reader, TableId table) {
        return read_page(reader, RowKind::kObject, {table}, {.start_after = start_after},
                         byte_limit);
      },
      std::move(done));
}

void SnapshotManager::compute_digest(SnapshotId id, Store::Done<GroupDigest> done) {
  query_snapshot<GroupDigest>(id, &digest_table, std::move(done));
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
  writer_.wait_until_written(std::move(done));
}

void SnapshotManager::install_snapshot(GroupId group, const proto::LogBase& base,
                                       std::vector<proto::RequestRecord> requests,
                                       std::function<void()> done) {
  const auto install = std::make_shared<Install>(
      Install{group, 0, get_staging_table(group), base, std::move(requests), std::move(done)});
  staging_tables_.erase(group);
  // No earlier record of the group may be replayed on top of the snapshot.
  log_.wait_until_durable([this, install] {
    install->old_table = groups_.begin_install(install->group, install->new_table);
    link_bodies(install, {});
  });
}

void SnapshotManager::link_bodies(const std::shared_ptr<Install>& install,
                                  std::string start_after) {
  writer_.run_task(
      [source = install->old_table, target = install->new_table,
       start_after = std::move(start_after), row_limit = context_.settings.index_batch_entries,
       copies_absent_rows =
           PICKET_WEAKENED("store_snapshot_keeps_absent_keys")](IndexUpdater& updater) {
        return updater.link_bodies(source, target, start_after, row_limit, copies_absent_rows);
      },
      [this, install](std::optional<std::string> next_start_after) {
        if (next_start_after) return link_bodies(install, std::move(*next_start_after));
        switch_table(install);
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
    log_.wait_until_durable(std::move(install->done));
  });
  on_group_replaced_(install->group);
}

}  // namespace picket
