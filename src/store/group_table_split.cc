// The part of GroupTable that replaces a group by its children, and keeps the groups of one disk
// from overlapping (S20d to S20g).
#include <algorithm>

#include "base/test_hooks.h"
#include "store/fragment_store.h"
#include "store/group_table.h"

namespace picket {

void GroupTable::set_boot(const disk_format::Boot& boot) {
  const uint32_t initial_count = get_layout().initial_count;
  *checkpoint_.mutable_boot() = boot;
  set_initial_group_count(initial_count);
}

void GroupTable::set_initial_group_count(uint32_t count) {
  if (count != 0) checkpoint_.mutable_boot()->set_initial_group_count(count);
}

std::vector<GroupId> GroupTable::list_descendants(GroupId id) const {
  std::vector<GroupId> descendants;
  if (get_layout().initial_count == 0) return descendants;
  for (const auto& [other_id, group] : groups_) {
    if (!is_fragment_group(other_id) && get_layout().is_ancestor(id, other_id))
      descendants.push_back(other_id);
  }
  return descendants;
}

std::vector<TableId> GroupTable::list_ancestor_tables(GroupId id) const {
  std::vector<TableId> tables;
  if (get_layout().initial_count == 0) return tables;
  for (const disk_format::RetainedTable& retained : checkpoint_.retained_tables()) {
    if (get_layout().is_ancestor(GroupId{retained.group()}, id)) tables.push_back(retained.table());
  }
  return tables;
}

SplitResult GroupTable::finish_split(GroupId id, const std::array<TableId, 2>& tables,
                                     const IndexCheck& check,
                                     const std::vector<proto::RequestRecord>& requests) {
  Group& parent = get_group(id);
  const bool is_checked = !PICKET_WEAKENED("split_without_check");
  SplitResult result{.lacks_rows = is_checked && check.scanned.row_count < check.stored.row_count};
  result.has_failed_check = parent.row.has_failed_check() || (is_checked && !check.has_passed());
  for (const UnappliedEntry& entry : parent.entries) {
    result.log_versions.push_back(get_version(entry.row.entry().object()));
  }

  disk_format::GroupRow row = parent.row;
  row.set_has_failed_check(result.has_failed_check);
  row.set_needs_snapshot(row.needs_snapshot() || result.lacks_rows);
  row.set_rolled_back((row.rolled_back() && !PICKET_WEAKENED("split_forgets_rollback")) ||
                      result.lacks_rows);
  if (row.has_archive_start()) {
    write_archive_row(parent);
    disk_format::InheritedArchive& archive = *row.add_inherited_archives();
    archive.set_table(row.table());
    archive.set_last_sequence(row.base().sequence());
  }
  for (size_t index = 0; index < tables.size(); ++index) {
    const GroupId child_id = get_layout().get_children(id).at(index);
    erase_group(child_id);
    Group& child = groups_[child_id];
    child.id = child_id;
    child.row = row;
    child.row.set_table(tables.at(index));
    register_table(child);
    for (const UnappliedEntry& entry : parent.entries) add_entry(child, entry.row, false);
    if (!PICKET_WEAKENED("split_forgets_requests")) add_requests(child, requests);
    mark_dirty(child);
  }
  if (result.lacks_rows) {
    // A lookup may still find the omitted rows, and their bodies.
    disk_format::RetainedTable& retained = *checkpoint_.add_retained_tables();
    retained.set_table(parent.row.table());
    retained.set_group(to_number(id));
    table_groups_.erase(parent.row.table());
    register_retained_table(retained);
    parent.row.set_table(0);
  }
  erase_group(id);
  return result;
}

// The replay has created a group beside a relative: the index predates a split that the log
// follows, or a lost frame names a group that has split since. The older table holds the data.
void GroupTable::erase_overlapping_groups() {
  const GroupLayout layout = get_layout();
  if (layout.initial_count == 0 || PICKET_WEAKENED("split_ignores_overlap")) return;
  std::vector<Group*> kept_groups;
  for (const auto& [table, id] : std::map(table_groups_)) {
    if (is_fragment_group(id) || !groups_.contains(id) || groups_.at(id).row.table() != table)
      continue;
    bool has_overlap = false;
    for (Group* kept : kept_groups) {
      if (layout.overlaps(kept->id, id)) kept->is_damaged = has_overlap = true;
    }
    if (has_overlap) {
      PICKET_COVER("store_replayed_overlapping_group");
      erase_group(id);
    } else {
      kept_groups.push_back(&groups_.at(id));
    }
  }
}

}  // namespace picket
