// S20a: which placement groups exist, and the range of the placement hash that each id stands for.
//
// The n initial groups divide the hash equally. Group g has the children n + 2g and n + 2g + 1,
// which halve its range. Groups split in the order of their ids, so the live ids run from
// `split_count` to n + 2 * split_count - 1. An id's range and relatives depend only on n.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <optional>
#include <ranges>
#include <vector>

#include "base/types.h"

namespace picket {

inline constexpr size_t kMaxGroupCount = size_t{1} << 18;       // Of live groups.
inline constexpr size_t kMaxGroupIdCount = 2 * kMaxGroupCount;  // Group ids are below this.

struct HashRange {
  uint64_t first = 0;
  uint64_t last = UINT64_MAX;  // Inclusive.

  [[nodiscard]] bool contains(uint64_t hash) const { return first <= hash && hash <= last; }
  bool operator==(const HashRange&) const = default;
};

// Until the groups are created, `initial_count` is 0, and only the queries of live ids are valid.
struct GroupLayout {
  uint32_t initial_count = 0;
  uint32_t split_count = 0;

  bool operator==(const GroupLayout&) const = default;

  // The queries that ignore `split_count`.

  // 0 for an initial group, 1 for its children, and so on.
  [[nodiscard]] unsigned get_depth(GroupId group) const {
    return std::bit_width(uint64_t{to_number(group)} / initial_count + 1) - 1;
  }
  // The number of groups of one depth. The first of them has this id, minus `initial_count`.
  [[nodiscard]] uint64_t count_groups_at(unsigned depth) const {
    return uint64_t{initial_count} << depth;
  }
  [[nodiscard]] HashRange get_range(GroupId group) const {
    const uint64_t count = count_groups_at(get_depth(group));
    const uint64_t position = to_number(group) - (count - initial_count);
    const auto get_boundary = [count](uint64_t index) {
      return ((__uint128_t{index} << 64) + count - 1) / count;
    };
    return {static_cast<uint64_t>(get_boundary(position)),
            static_cast<uint64_t>(get_boundary(position + 1) - 1)};
  }
  [[nodiscard]] std::optional<GroupId> find_parent(GroupId group) const {
    if (to_number(group) < initial_count) return std::nullopt;
    return GroupId{(to_number(group) - initial_count) / 2};
  }
  // The first child has the lower half of the range.
  [[nodiscard]] std::array<GroupId, 2> get_children(GroupId group) const {
    const uint32_t first = initial_count + 2 * to_number(group);
    return {GroupId{first}, GroupId{first + 1}};
  }
  // The parent first, and an initial group last.
  [[nodiscard]] std::vector<GroupId> list_ancestors(GroupId group) const {
    std::vector<GroupId> ancestors;
    for (auto parent = find_parent(group); parent; parent = find_parent(*parent)) {
      ancestors.push_back(*parent);
    }
    return ancestors;
  }
  // Whether the groups are equal, or one is an ancestor of the other.
  [[nodiscard]] bool overlaps(GroupId first, GroupId second) const {
    return first == second || is_ancestor(first, second) || is_ancestor(second, first);
  }
  [[nodiscard]] bool is_ancestor(GroupId ancestor, GroupId group) const {
    return ancestor < group && get_range(ancestor).contains(get_range(group).first);
  }
  [[nodiscard]] GroupId find_group_at(unsigned depth, uint64_t placement_hash) const {
    const uint64_t count = count_groups_at(depth);
    const auto position = static_cast<uint64_t>((__uint128_t{placement_hash} * count) >> 64);
    return GroupId{static_cast<uint32_t>(count - initial_count + position)};
  }

  // The queries of live ids.

  [[nodiscard]] uint32_t count_live_groups() const { return initial_count + split_count; }
  // No group has, or has had, this id or a higher one.
  [[nodiscard]] uint32_t get_end_id() const { return initial_count + 2 * split_count; }
  [[nodiscard]] bool has_split(GroupId group) const { return to_number(group) < split_count; }
  [[nodiscard]] bool is_live(GroupId group) const {
    return !has_split(group) && to_number(group) < get_end_id();
  }
  // In increasing order.
  [[nodiscard]] auto get_live_ids() const {
    return std::views::iota(split_count, get_end_id()) |
           std::views::transform([](uint32_t id) { return GroupId{id}; });
  }
  // Returns the live group whose range contains the hash.
  [[nodiscard]] GroupId find_group(uint64_t placement_hash) const {
    if (split_count == 0) return find_group_at(0, placement_hash);
    const unsigned depth = get_depth(GroupId{split_count});
    const GroupId group = find_group_at(depth, placement_hash);
    return has_split(group) ? find_group_at(depth + 1, placement_hash) : group;
  }
  // In the order of their ranges. It is `group` itself if that is live, and empty if `group` does
  // not exist yet.
  [[nodiscard]] std::vector<GroupId> list_live_descendants(GroupId group) const {
    std::vector<GroupId> descendants;
    for (std::vector<GroupId> stack{group}; !stack.empty();) {
      const GroupId id = stack.back();
      stack.pop_back();
      if (is_live(id)) descendants.push_back(id);
      if (!has_split(id)) continue;
      const auto [lower, upper] = get_children(id);
      stack.insert(stack.end(), {upper, lower});
    }
    return descendants;
  }
  // The lowest split_count with which `group` is live or has split.
  [[nodiscard]] uint32_t get_min_split_count(GroupId group) const {
    const std::optional<GroupId> parent = find_parent(group);
    return parent ? to_number(*parent) + 1 : 0;
  }

  // Each live group has an index below count_live_groups(), for dense tables. A first child takes
  // over its parent's index, and a second child gets the next unused one, so a split only appends.
  // An id that is not live has the index of the live group in which its range begins.
  [[nodiscard]] uint32_t get_index(GroupId group) const {
    uint32_t id = to_number(group);
    while (id >= initial_count) {
      const uint32_t parent = (id - initial_count) / 2;
      if ((id - initial_count) % 2 == 1 && parent < split_count) return initial_count + parent;
      id = parent;
    }
    return id;
  }
  // The inverse of get_index() for live groups.
  [[nodiscard]] GroupId get_id(uint32_t index) const {
    GroupId group{index < initial_count ? index : 2 * index - initial_count + 1};
    while (has_split(group)) group = get_children(group)[0];
    return group;
  }
};

}  // namespace picket
