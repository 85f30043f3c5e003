// Placement counts replicas, so it needs parts of equal size. During a doubling, it therefore
// places two siblings as one: a unit is a group of the smallest depth that is still live.
#pragma once

#include "base/group_layout.h"

namespace picket {

class PlacementUnits {
 public:
  PlacementUnits() = default;
  explicit PlacementUnits(GroupLayout layout)
      : layout_(layout),
        depth_(layout.split_count == 0 ? 0 : layout.get_depth(GroupId{layout.split_count})) {}

  [[nodiscard]] uint32_t get_count() const { return layout_.count_groups_at(depth_); }
  // Returns the group of the unit at `index`. It may have split.
  [[nodiscard]] GroupId get_group(uint32_t index) const { return GroupId{get_first_id() + index}; }
  // Returns the index of the unit that is `group`, or one of its ancestors.
  [[nodiscard]] uint32_t find_index(GroupId group) const {
    while (to_number(group) >= get_first_id() + get_count()) group = *layout_.find_parent(group);
    return to_number(group) - get_first_id();
  }
  // Returns the size of a live group, in units.
  [[nodiscard]] double get_size(GroupId group) const {
    return to_number(group) < get_first_id() + get_count() ? 1 : 0.5;
  }

 private:
  [[nodiscard]] uint32_t get_first_id() const { return get_count() - layout_.initial_count; }

  GroupLayout layout_;
  unsigned depth_ = 0;
};

}  // namespace picket
