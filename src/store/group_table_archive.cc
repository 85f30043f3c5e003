// The part of GroupTable that writes the archive. LogArchive reads and removes its rows.
#include "store/group_table.h"

namespace picket {
namespace {

constexpr int kMaxEntriesPerRow = 64;

}  // namespace

void GroupTable::start_archive(GroupId id, Version base, std::span<const proto::LogEntry> entries) {
  if (find_table(id) == 0) return;
  Group& group = get_group(id);
  clear_archive(group);
  group.row.set_archive_start(base.sequence);
  archive_starts_[id] = base.sequence;
  uint64_t previous_epoch = to_number(base.epoch);
  for (const proto::LogEntry& entry : entries) {
    archive_entry(group, std::exchange(previous_epoch, entry.object().epoch()), entry);
  }
  mark_dirty(group);
}

void GroupTable::stop_archive(GroupId id) {
  if (find_table(id) == 0) return;
  clear_archive(get_group(id));
  mark_dirty(get_group(id));
}

void GroupTable::clear_archive(Group& group) {
  if (!group.row.has_archive_start()) return;
  group.row.clear_archive_start();
  archive_starts_.erase(group.id);
  group.row.clear_inherited_archives();
  group.new_archive_row = {};
  ++archive_stop_count_;
}

std::optional<uint64_t> GroupTable::find_archive_start(GroupId id) const {
  const auto found = archive_starts_.find(id);
  if (found == archive_starts_.end() || find_table(id) == 0) return std::nullopt;
  return found->second;
}

// All groups that have inherited a table have inherited the same start.
std::map<TableId, uint64_t> GroupTable::list_archive_starts() const {
  std::map<TableId, uint64_t> starts;
  for (const auto& [id, start] : archive_starts_) {
    const disk_format::GroupRow& row = groups_.at(id).row;
    starts[row.table()] = start;
    for (const disk_format::InheritedArchive& archive : row.inherited_archives()) {
      starts[archive.table()] = start;
    }
  }
  return starts;
}

TableId GroupTable::get_archive_table(GroupId id, uint64_t sequence) const {
  const disk_format::GroupRow& row = groups_.at(id).row;
  for (const disk_format::InheritedArchive& archive : row.inherited_archives()) {
    if (sequence < archive.last_sequence()) return archive.table();
  }
  return row.table();
}

void GroupTable::archive_entry(Group& group, uint64_t previous_epoch,
                               const proto::LogEntry& entry) {
  disk_format::ArchiveRow& row = group.new_archive_row;
  if (row.entries().empty()) row.set_previous_epoch(previous_epoch);
  *row.add_entries() = entry;
  if (row.entries_size() == kMaxEntriesPerRow) write_archive_row(group);
}

void GroupTable::write_archive_row(Group& group) {
  disk_format::ArchiveRow& row = group.new_archive_row;
  if (row.entries().empty()) return;
  const uint64_t last_sequence = row.entries().rbegin()->object().sequence();
  writer_.add_change(
      make_put(make_row_key(RowKind::kArchive, group.row.table(), last_sequence), row));
  row.Clear();
}

}  // namespace picket
