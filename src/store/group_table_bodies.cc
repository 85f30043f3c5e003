// The part of GroupTable that only a store with a body directory needs (S30).
#include <algorithm>

#include "base/test_hooks.h"
#include "store/group_table.h"

namespace picket {

void GroupTable::set_body_tokens(uint64_t token, std::optional<uint64_t> previous_token) {
  checkpoint_.set_body_token(token);
  checkpoint_.clear_previous_body_token();
  if (previous_token) checkpoint_.set_previous_body_token(*previous_token);
  writer_.schedule_batch();
}

void GroupTable::set_needs_body_scan(bool needs_scan) {
  checkpoint_.set_needs_body_scan(needs_scan);
  writer_.schedule_batch();
}

std::vector<BodyReference> GroupTable::list_unreadable_entries() const {
  std::vector<BodyReference> bodies;
  for (const auto& [id, group] : groups_) {
    for (const UnappliedEntry& entry : group.entries) {
      if (entry.row.is_unreadable()) bodies.push_back({id, entry.row.entry().object()});
    }
  }
  return bodies;
}

void GroupTable::mark_entry_unreadable(const BodyReference& body) {
  Group& group = groups_.at(body.group);
  UnappliedEntry& entry =
      group.entries.at(body.object.sequence() - group.row.base().sequence() - 1);
  entry.row.set_is_unreadable(true);
  entry.is_row_current = false;
  mark_dirty(group);
}

// Outside a start, the entry has been applied, and so is not found.
void GroupTable::replay_commit(GroupId id, Version version) {
  const auto found = groups_.find(id);
  if (found == groups_.end()) return;
  Group& group = found->second;
  const uint64_t index = version.sequence - group.row.base().sequence() - 1;
  if (index >= group.entries.size() ||
      get_version(group.entries[index].row.entry().object()) != version) {
    return;
  }
  PICKET_COVER("store_replayed_commit");
  group.row.set_commit_sequence(std::max(group.row.commit_sequence(), version.sequence));
  mark_dirty(group);
}

}  // namespace picket
