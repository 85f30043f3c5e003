// Splits a group into its two children (S20c, S20d, S20g).
//
// The group's rows are copied into two tables that no group uses, in steps. The copy follows every
// change of the group, so it can be made in advance, while the group serves. Once the group has
// stopped and its log is durable, one index batch replaces it by both children. A crash before that
// leaves the parent, and the next start removes the two tables.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "store/snapshot_manager.h"

namespace picket {

class SplitManager {
 public:
  SplitManager(StoreContext& context, RecordSequencer& log, IndexWriter& writer, GroupTable& groups,
               SnapshotManager& snapshots)
      : context_(context), log_(log), writer_(writer), groups_(groups), snapshots_(snapshots) {}

  // As in Store.
  std::optional<IndexCheck> prepare_split(GroupId group);
  void cancel_split(GroupId group);
  void split_group(GroupId group, std::vector<proto::RequestRecord> requests,
                   std::function<void(SplitResult)> done);

 private:
  struct Split {
    GroupId group{};
    std::optional<TableSplit> tables;  // Set once the copy has begun.
    bool is_copied = false;
    bool is_busy = false;  // It waits for a step, for a checkpoint or for the log.
    TimerId timer{};
    std::vector<proto::RequestRecord> requests;
    std::function<void(SplitResult)> done;  // Set once the group has stopped.
    bool is_log_durable = false;
  };
  using SplitPointer = std::shared_ptr<Split>;

  SplitPointer get_split(GroupId group);
  void advance_split(const SplitPointer& split);
  void schedule_advance(const SplitPointer& split, Duration delay);
  void copy_rows(const SplitPointer& split);
  void end_copy(const TableSplit& tables);
  void discard_copy(Split& split);
  [[nodiscard]] IndexCheck check_copy(const TableSplit& tables) const;
  void switch_tables(const SplitPointer& split, const TableSplit& tables);

  StoreContext& context_;
  RecordSequencer& log_;
  IndexWriter& writer_;
  GroupTable& groups_;
  SnapshotManager& snapshots_;
  std::map<GroupId, SplitPointer> splits_;
};

}  // namespace picket
