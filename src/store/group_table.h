// The state that the durable log implies for each group: its table, its applied position, and the
// entries that are durable but not yet applied.
//
// A frame changes this state when it becomes durable, and recovery replays frames through the same
// function. Each index batch mirrors the state, unapplied entries included, so an entry that stays
// unapplied pins only its body, and never the log around it.
#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "base/group_layout.h"
#include "store/index/index_image.h"
#include "store/index/index_writer.h"
#include "store/startup/log_scanner.h"

namespace picket {

// A body, with the record that it belongs to.
struct BodyReference {
  GroupId group{};
  proto::ObjectRecord object;
  BodyLocation location;
  bool is_unreadable = false;  // As its row says.
};

// The id under which a retained table is read. No map has a group with that id.
inline GroupId get_alias(const disk_format::RetainedTable& retained) {
  return GroupId{static_cast<uint32_t>(retained.table()) | (uint32_t{1} << 31)};
}

struct InstallTables {
  TableId old_table = 0;
  TableId retained_table = 0;  // 0 unless the old table is wrong (S21).
};

// The tables of all groups at one instant, with the retained ones. Any thread may read it.
struct TableDirectory {
  std::map<TableId, GroupId> table_groups;
  std::map<GroupId, std::vector<TableId>> group_tables;
};

class GroupTable {
 public:
  GroupTable(SegmentPool& pool, ObjectCache& cache, IndexWriter& writer)
      : pool_(pool), cache_(cache), writer_(writer) {}

  // Recovery. load() moves everything but the requests out of `groups`.
  void load(const disk_format::Checkpoint& checkpoint, std::map<GroupId, GroupImage>& groups);
  void record_damage(const LogDamage& damage);
  // Ends the group's log before `sequence`, which is not committed, and marks it as rolled back.
  void truncate_damaged_log(GroupId id, uint64_t sequence);
  // Returns whether any damage was found.
  bool finish_replay();
  // Both keep a known initial group count if theirs is 0.
  void set_boot(const disk_format::Boot& boot);
  void set_initial_group_count(uint32_t count);
  // Returns all but the requests and the bodies.
  [[nodiscard]] std::vector<RecoveredGroup> describe_groups() const;

  // Returns false if a record does not fit the group's log. That counts as damage.
  bool replay_frame(LocatedFrame& located);
  // Returns false unless `entry` is the group's next durable entry.
  bool apply_entry(GroupId id, const proto::LogEntry& entry, const Buffer& body);
  void trim_requests(GroupId id, uint64_t sequence);
  // As in Store.
  void start_archive(GroupId id, Version base, std::span<const proto::LogEntry> entries);
  void stop_archive(GroupId id);
  [[nodiscard]] std::optional<uint64_t> find_archive_start(GroupId id) const;
  // The start of the archives that have rows in each table, which may be an ancestor's.
  [[nodiscard]] std::map<TableId, uint64_t> list_archive_starts() const;
  // The table whose archive holds the group's entry after `sequence`. The group must have a table.
  [[nodiscard]] TableId get_archive_table(GroupId id, uint64_t sequence) const;
  // The group must have a table.
  [[nodiscard]] uint64_t get_applied_sequence(GroupId id) const {
    return groups_.at(id).row.base().sequence();
  }
  [[nodiscard]] uint64_t get_archive_stop_count() const { return archive_stop_count_; }
  // The group reads as empty from now until its removal is durable.
  void hide_group(GroupId id) { ++removal_counts_[id]; }
  // Records that a read of the body failed, so that it counts as missing. It keeps its location,
  // unless no file of the data directory covers that. `done` learns whether an object row changed.
  void drop_body(const BodyReference& body, std::function<void(bool)> done);
  // Records that a read of the body succeeded.
  void mark_body_readable(const BodyReference& body);

  // `on_loss` learns the group and key of each body that drop_body() makes missing.
  void set_loss_listener(std::function<void(GroupId, std::string_view)> on_loss) {
    on_loss_ = std::move(on_loss);
  }

  // Creates the group if it is unknown. For a fragment table, which has no log.
  TableId open_table(GroupId id) { return get_group(id).row.table(); }
  // As drop_body(), for the body of an unapplied entry and no row.
  void mark_entry_unreadable(const BodyReference& body);
  [[nodiscard]] std::vector<BodyReference> list_unreadable_entries() const;
  // These two are as in Checkpoint.
  void set_body_tokens(uint64_t token, std::optional<uint64_t> previous_token);
  void set_needs_body_scan(bool needs_scan);

  void set_failed_check(GroupId id, bool has_failed_check);

  TableId allocate_table();
  // Until finish_install(), changes to the group's bodies reach `table` and the retained table too.
  InstallTables begin_install(GroupId id, TableId table);
  void finish_install(GroupId id, TableId table, const proto::LogBase& base,
                      const std::vector<proto::RequestRecord>& requests);
  // Replaces the group by its children, whose rows are in `tables`. `check` is that of the copy.
  SplitResult finish_split(GroupId id, const std::array<TableId, 2>& tables,
                           const IndexCheck& check,
                           const std::vector<proto::RequestRecord>& requests);
  // Without a split count. The initial count is 0 until the cluster's groups begin to split.
  [[nodiscard]] GroupLayout get_layout() const {
    return {checkpoint_.boot().initial_group_count()};
  }
  [[nodiscard]] std::vector<GroupId> list_descendants(GroupId id) const;
  // The retained tables of the group's ancestors.
  [[nodiscard]] std::vector<TableId> list_ancestor_tables(GroupId id) const;
  [[nodiscard]] bool retains_rows(GroupId id) const;
  // Adds `elapsed_ms` to the age of each retained table, and removes the empty and expired ones.
  void age_retained_tables(uint64_t elapsed_ms, uint64_t max_age_ms);
  [[nodiscard]] uint64_t count_retained_objects() const;

  void collect_changes(const disk_format::LogTail& tail, std::vector<IndexChange>& changes);

  [[nodiscard]] uint64_t get_commit_sequence(GroupId id) const {
    return groups_.at(id).row.commit_sequence();
  }
  // Returns 0 if the group is empty because it is unknown or being removed.
  [[nodiscard]] TableId find_table(GroupId id) const;
  // Includes the retained tables, whose groups may have been removed.
  [[nodiscard]] const std::map<TableId, GroupId>& get_table_groups() const { return table_groups_; }
  // The result is shared until a table changes.
  std::shared_ptr<const TableDirectory> get_directory();
  [[nodiscard]] const disk_format::Checkpoint& get_checkpoint() const { return checkpoint_; }
  // Changes whenever bodies start or stop being shared between two tables.
  [[nodiscard]] uint64_t get_table_change_count() const { return table_change_count_; }
  [[nodiscard]] bool is_installing() const { return install_count_ != 0; }
  // Visits the puts that are not yet applied.
  void visit_unapplied_puts(
      const std::function<void(GroupId, const proto::ObjectRecord&, BodyLocation)>& visit) const;

 private:
  struct UnappliedEntry {
    disk_format::EntryRow row;
    bool has_row = false;
    bool is_row_current = false;
  };
  struct Group {
    GroupId id{};
    disk_format::GroupRow row;
    TableId installing_table = 0;
    TableId retaining_table = 0;
    std::deque<UnappliedEntry> entries;
    disk_format::RequestRow new_requests;
    std::deque<RequestRowInfo> request_rows;
    disk_format::ArchiveRow new_archive_row;
    bool is_dirty = false;
    bool is_damaged = false;  // Found by the replay in progress.
  };

  Group& get_group(GroupId id);
  void register_table(const Group& group);
  void register_retained_table(const disk_format::RetainedTable& retained);
  void mark_dirty(Group& group);
  bool replay_record(disk_format::Record& record, BodyLocation location);
  bool replay_entry(Group& group, disk_format::Record& record, BodyLocation location);
  void replay_flag(Group& group, disk_format::RecordType type);
  void replay_commit(GroupId id, Version version);
  void replay_removal(GroupId id);
  void erase_group(GroupId id);
  void erase_overlapping_groups();
  void add_entry(Group& group, disk_format::EntryRow row, bool has_row);
  void release_entry(const Group& group, const UnappliedEntry& entry);
  void truncate_log(Group& group, uint64_t sequence);
  void clear_group(Group& group, TableId successor = 0);
  void update_body(GroupId id, ObjectOperation::Type type, const proto::ObjectRecord& object,
                   BodyLocation location, std::function<void(bool)> done);
  void update_entry_body(Group& group, ObjectOperation::Type type,
                         const proto::ObjectRecord& object, BodyLocation location);
  void write_row(TableId table, const RowWrite& write, const disk_format::EntryRow& stored,
                 const Buffer& body);
  void add_requests(Group& group, const std::vector<proto::RequestRecord>& requests);
  void change_version(TableId table, const proto::LogEntry& entry);
  void change_codings(const Group& group, const proto::LogEntry& entry);
  void write_outbox_rows(const Group& group, const proto::LogEntry& entry);
  void write_requests(Group& group);
  void archive_entry(Group& group, uint64_t previous_epoch, const proto::LogEntry& entry);
  void write_archive_row(Group& group);
  void clear_archive(Group& group);

  SegmentPool& pool_;
  ObjectCache& cache_;
  IndexWriter& writer_;
  disk_format::Checkpoint checkpoint_;
  std::map<GroupId, Group> groups_;
  std::map<TableId, GroupId> table_groups_;
  boost::unordered_flat_map<GroupId, TableId> group_tables_;     // Each read looks here.
  boost::unordered_flat_map<GroupId, uint64_t> archive_starts_;  // Each tick of a group looks here.
  std::shared_ptr<const TableDirectory> directory_;  // Null if `table_groups_` has changed since.
  std::map<GroupId, uint32_t> removal_counts_;
  std::vector<GroupId> dirty_groups_;
  std::function<void(GroupId, std::string_view)> on_loss_;
  uint64_t table_change_count_ = 0;
  uint64_t install_count_ = 0;
  uint64_t archive_stop_count_ = 0;
  bool are_all_groups_damaged_ = false;  // Found by the replay in progress.
};

}  // namespace picket
