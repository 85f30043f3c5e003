// Reads, stages and installs snapshots (S12).
//
// Records are staged in a table that no group uses. An install first gives that table the bodies
// that the group holds, in steps. One index batch then switches the group's table, log and requests
// together, so a crash leaves the old state or the new one. The old table is removed afterwards.
//
// A snapshot that is read to its end is checked against the table's stored totals (S21).
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "store/group_table.h"
#include "store/index/index_check.h"
#include "store/segments/record_sequencer.h"

namespace picket {

class SnapshotManager {
 public:
  SnapshotManager(StoreContext& context, RecordSequencer& log, IndexWriter& writer,
                  GroupTable& groups, std::function<void(GroupId)> on_group_replaced)
      : context_(context),
        log_(log),
        writer_(writer),
        groups_(groups),
        on_group_replaced_(std::move(on_group_replaced)) {}

  SnapshotId open_snapshot(GroupId group);
  void read_snapshot(SnapshotId id, const std::string& start_after, Store::Done<RecordPage> done);
  void compute_digest(SnapshotId id, Store::Done<GroupDigest> done);
  void accept_scan(GroupId group);
  void close_snapshot(SnapshotId id) { snapshots_.erase(id); }

  void reset_staging(GroupId group);
  void stage_records(GroupId group, const std::vector<proto::ObjectRecord>& records,
                     std::function<void()> done);
  void install_snapshot(GroupId group, const proto::LogBase& base,
                        std::vector<proto::RequestRecord> requests, std::function<void()> done);
  [[nodiscard]] bool is_installing(GroupId group) const {
    return installing_groups_.contains(group);
  }

 private:
  struct Snapshot {
    GroupId group{};
    TableId table = 0;
    std::shared_ptr<IndexReader> reader;  // Set on the index write queue.
    bool is_ready = false;
    bool predates_correction = false;
    // For the last key of each page that was read, the checksum of the rows up to it.
    std::map<std::string, IndexChecksum> page_checksums{{"", {}}};
    std::vector<std::function<void()>> waiting_jobs;
  };
  struct Install;

  // Runs `work(reader, table)` in the background once the snapshot is ready.
  template <class T, class Work>
  void query_snapshot(SnapshotId id, Work work, Store::Done<T> done);
  void finish_scan(SnapshotId id, CheckedScan scan);
  void correct_totals(GroupId group, TotalsCorrection correction);
  TableId get_staging_table(GroupId group);
  void wait_for_journal_space(GroupId group, TableId table, std::function<void()> done);
  void link_bodies(const std::shared_ptr<Install>& install, TableId table, TableId key_table,
                   std::string start_after);
  void switch_table(const std::shared_ptr<Install>& install);

  StoreContext& context_;
  RecordSequencer& log_;
  IndexWriter& writer_;
  GroupTable& groups_;
  std::function<void(GroupId)> on_group_replaced_;
  std::map<SnapshotId, std::shared_ptr<Snapshot>> snapshots_;
  std::map<GroupId, TableId> staging_tables_;
  std::set<GroupId> installing_groups_;
  std::map<GroupId, TotalsCorrection> pending_corrections_;  // For accept_scan().
  uint64_t last_snapshot_number_ = 0;
};

}  // namespace picket
