// Which sets exist, and their groups. A set is the hash range of some neighboring groups, whose
// fragments have the same holders.
//
// Each initial set has 16 initial groups, and the last one has the rest. A set splits together with
// the last of its groups, into halves that have as many groups each. Its ids follow S20a.
#pragma once

#include <algorithm>
#include <optional>
#include <ranges>
#include <vector>

#include "base/group_layout.h"

namespace picket {

enum class SetId : uint32_t {};

class SetLayout {
 public:
  static constexpr uint32_t kWidth = 16;

  explicit SetLayout(GroupLayout groups)
      : groups_(groups), tree_{(groups.initial_count + kWidth - 1) / kWidth, 0} {
    if (groups.split_count != 0) tree_.split_count = find_own_set(GroupId{groups.split_count});
  }

  // No set has, or has had, this id or a higher one.
  [[nodiscard]] uint32_t get_end_id() const { return tree_.get_end_id(); }
  [[nodiscard]] uint32_t count_live_sets() const { return tree_.count_live_groups(); }
  [[nodiscard]] bool is_live(SetId set) const { return tree_.is_live(to_tree_id(set)); }
  // In increasing order.
  [[nodiscard]] auto get_live_ids() const {
    return tree_.get_live_ids() | std::views::transform(to_set_id);
  }
  // As GroupLayout::get_index().
  [[nodiscard]] uint32_t get_index(SetId set) const { return tree_.get_index(to_tree_id(set)); }
  [[nodiscard]] std::optional<SetId> find_parent(SetId set) const {
    const std::optional<GroupId> parent = tree_.find_parent(to_tree_id(set));
    return parent ? std::optional(to_set_id(*parent)) : std::nullopt;
  }
  // The live sets in the range of `set`, which may have split. Empty if it does not exist yet.
  [[nodiscard]] std::vector<SetId> list_live_descendants(SetId set) const {
    const std::vector<GroupId> ids = tree_.list_live_descendants(to_tree_id(set));
    std::vector<SetId> sets(ids.size());
    std::ranges::transform(ids, sets.begin(), to_set_id);
    return sets;
  }

  // Returns the live set in which the range of `group` begins. A live group lies wholly in it.
  [[nodiscard]] SetId find_set(GroupId group) const {
    const GroupId id{find_own_set(groups_.get_id(groups_.get_index(group)))};
    return to_set_id(tree_.is_live(id) ? id : tree_.find_parent(id).value_or(id));
  }
  // The live groups of `set`, in the order of their ranges.
  [[nodiscard]] std::vector<GroupId> list_groups(SetId set) const {
    std::vector<GroupId> groups;
    const auto [first, count] = get_own_groups(set);
    for (uint32_t id = first; id < first + count; ++id) {
      if (!groups_.has_split(GroupId{id})) {
        groups.push_back(GroupId{id});
        continue;
      }
      for (const GroupId group : groups_.list_live_descendants(GroupId{id}))
        groups.push_back(group);
    }
    return groups;
  }
  [[nodiscard]] HashRange get_range(SetId set) const {
    const auto [first, count] = get_own_groups(set);
    return {groups_.get_range(GroupId{first}).first,
            groups_.get_range(GroupId{first + count - 1}).last};
  }
  // Of the range of a live set. 1 is kWidth of the largest live groups.
  [[nodiscard]] double get_size(SetId set) const {
    const bool is_half =
        tree_.get_depth(to_tree_id(set)) > tree_.get_depth(GroupId{tree_.split_count});
    return get_own_groups(set).second / (is_half ? 2.0 * kWidth : 1.0 * kWidth);
  }

 private:
  static GroupId to_tree_id(SetId set) { return GroupId{to_number(set)}; }
  static SetId to_set_id(GroupId id) { return SetId{to_number(id)}; }
  static uint32_t get_first_id(GroupLayout layout, unsigned depth) {
    return layout.count_groups_at(depth) - layout.initial_count;
  }
  [[nodiscard]] uint32_t get_width(uint32_t initial_set) const {
    return std::min(kWidth, groups_.initial_count - initial_set * kWidth);
  }
  // The id of the set that has `group` and its depth.
  [[nodiscard]] uint32_t find_own_set(GroupId group) const {
    const unsigned depth = groups_.get_depth(group);
    const uint32_t position = to_number(group) - get_first_id(groups_, depth);
    const uint32_t initial_set = (position >> depth) / kWidth;
    const uint32_t start = initial_set << depth;
    return get_first_id(tree_, depth) + start +
           (position - start * kWidth) / get_width(initial_set);
  }
  // The first id and the number of the groups that have the depth of `set`.
  [[nodiscard]] std::pair<uint32_t, uint32_t> get_own_groups(SetId set) const {
    const unsigned depth = tree_.get_depth(to_tree_id(set));
    const uint32_t position = to_number(set) - get_first_id(tree_, depth);
    const uint32_t start = position >> depth << depth;
    const uint32_t width = get_width(position >> depth);
    return {get_first_id(groups_, depth) + start * kWidth + (position - start) * width, width};
  }

  GroupLayout groups_;
  GroupLayout tree_;  // Only for its ids: the initial sets' ranges need not be equal.
};

}  // namespace picket
