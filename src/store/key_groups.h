// Which groups a stored key belongs to, once groups split (S20e, S20h). These functions may run on
// any thread. Only the `initial_count` of a layout is used, and 0 means that no group has split.
#pragma once

#include <string_view>
#include <vector>

#include "base/group_layout.h"

namespace picket {

// Whether `storage_key` lies in the range of `group`. A log may hold the keys of its ancestors.
bool is_key_in_group(GroupLayout layout, GroupId group, std::string_view storage_key);

// Returns the groups that may refer to a body which was stored under `group`: that group first,
// and then the others whose range contains `storage_key`.
std::vector<GroupId> list_body_groups(GroupLayout layout, GroupId group,
                                      std::string_view storage_key);

}  // namespace picket
