#include "store/key_groups.h"

#include "base/storage_key.h"
#include "base/test_hooks.h"

namespace picket {

bool is_key_in_group(GroupLayout layout, GroupId group, std::string_view storage_key) {
  return layout.initial_count == 0 || !is_valid_storage_key(storage_key) ||
         layout.get_range(group).contains(get_placement_hash(storage_key));
}

std::vector<GroupId> list_body_groups(GroupLayout layout, GroupId group,
                                      std::string_view storage_key) {
  std::vector<GroupId> groups{group};
  if (layout.initial_count == 0 || !is_valid_storage_key(storage_key) ||
      PICKET_WEAKENED("split_finds_body_by_id")) {
    return groups;
  }
  const uint64_t hash = get_placement_hash(storage_key);
  for (unsigned depth = 0; layout.count_groups_at(depth) <= 2 * kMaxGroupCount; ++depth) {
    const GroupId owner = layout.find_group_at(depth, hash);
    if (owner != group) groups.push_back(owner);
  }
  return groups;
}

}  // namespace picket
