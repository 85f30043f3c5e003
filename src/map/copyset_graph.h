// An assignment of groups to nodes, indexed for placement. A copyset is a set of nodes together
// with all the groups that are on exactly those nodes; two nodes are peers if they share one.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "map/placement.h"

namespace picket {

class CopysetGraph {
 public:
  static constexpr uint32_t kVacant = to_number(kNoNode);
  using Nodes = std::array<uint32_t, kReplicaCount>;  // Sorted, so vacancies come last.

  struct Copyset {
    Nodes nodes;
    std::vector<uint32_t> groups;  // May be empty.
  };

  // `racks` has the index of each node's rack, which is below `rack_count`.
  CopysetGraph(std::span<const uint32_t> racks, size_t rack_count,
               std::span<const GroupPlacement> groups);

  // Copysets are only ever appended, so an index stays valid. A reference does not.
  [[nodiscard]] const std::vector<Copyset>& get_copysets() const { return copysets_; }
  [[nodiscard]] const std::vector<uint32_t>& get_copysets_of(uint32_t node) const {
    return node_copysets_[node];
  }
  [[nodiscard]] int64_t get_replica_count(uint32_t node) const { return replica_counts_[node]; }
  [[nodiscard]] size_t get_peer_count(uint32_t node) const { return peer_counts_[node]; }
  [[nodiscard]] int64_t get_shared_count(uint32_t node, uint32_t peer) const {
    return shared_counts_[node * replica_counts_.size() + peer];
  }
  // The number of groups that `node` shares with the other nodes of `rack`.
  [[nodiscard]] int64_t get_rack_shared_count(uint32_t node, uint32_t rack) const {
    return rack_shared_counts_[node * rack_count_ + rack];
  }
  [[nodiscard]] uint32_t get_copyset_of(uint32_t group) const { return group_copysets_[group]; }

  // Makes `groups`, which are sorted and in one copyset, the last of it.
  void select_groups(std::span<const uint32_t> groups);
  // Moves the last `count` groups of `copyset` to `nodes`, which need not be sorted.
  void move_groups(uint32_t copyset, int64_t count, Nodes nodes);
  // Stores the nodes of each group whose set has changed.
  void write_placements(std::span<GroupPlacement> groups) const;

 private:
  uint32_t find_or_add_copyset(Nodes nodes);
  void add_to_counts(const Nodes& nodes, int64_t count);

  std::span<const uint32_t> racks_;
  size_t rack_count_;
  std::vector<Copyset> copysets_;
  std::vector<uint32_t> group_copysets_;
  std::map<Nodes, uint32_t> copyset_indexes_;
  std::vector<std::vector<uint32_t>> node_copysets_;
  std::vector<int64_t> replica_counts_;
  std::vector<size_t> peer_counts_;
  std::vector<int32_t> shared_counts_;  // Groups that each pair of nodes shares.
  std::vector<int32_t> rack_shared_counts_;
};

}  // namespace picket
