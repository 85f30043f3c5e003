// The assignment that replica placement searches from, and the cost of one step away from it.
#pragma once

#include <algorithm>
#include <optional>

#include "map/copyset_graph.h"
#include "map/placement.h"
#include "map/quota.h"

namespace picket {

class PlacementState {
 public:
  PlacementState(std::span<const PlacementNode> nodes, std::span<GroupPlacement> groups)
      : nodes_(nodes),
        groups_(groups),
        domains_(assign_domains(nodes)),
        quotas_(compute_replica_quotas(nodes, domains_.indexes, groups.size())),
        receivers_(list_receivers(nodes, quotas_)),
        max_batch_size_(compute_batch_size(groups.size(), receivers_.size())),
        rack_limits_(nodes, domains_, quotas_, groups.size(), max_batch_size_),
        graph_(rack_limits_.get_racks(), rack_limits_.get_rack_count(), groups) {}

 protected:
  static constexpr uint32_t kVacant = CopysetGraph::kVacant;
  using Nodes = CopysetGraph::Nodes;

  static constexpr size_t kTypicalPeerCount = 32;
  // Balancing adds peers up to this count. The rest of kMaxPeerCount is left for the peers that a
  // node has only while its groups move.
  static constexpr size_t kPeerLimit = 56;
  // The cost of a group above the limit of a rack, in the unit of get_peer_cost().
  static constexpr double kSpreadWeight = 2;
  // Few peers concentrate a failed node's load; many cost heartbeats and add fatal triples.
  static double get_peer_cost(size_t peer_count) {
    const double excess = static_cast<double>(peer_count) - kTypicalPeerCount;
    return excess * excess * (excess > 0 ? 0.06 : 0.03);
  }

  // A tiny weight can round to no share, and such a node is an invalid holder.
  static std::vector<uint32_t> list_receivers(std::span<const PlacementNode> nodes,
                                              std::span<const Quota> quotas) {
    std::vector<uint32_t> receivers;
    for (uint32_t node = 0; node < nodes.size(); ++node) {
      if (quotas[node].share > 0 && nodes[node].can_receive) receivers.push_back(node);
    }
    return receivers;
  }

  // Moving this many groups at a time gives an average node kTypicalPeerCount / 2 copysets.
  static int64_t compute_batch_size(size_t group_count, size_t receiver_count) {
    const size_t copyset_count = std::max<size_t>(receiver_count, 1) * kTypicalPeerCount / 2;
    return static_cast<int64_t>((group_count * kReplicaCount + copyset_count - 1) / copyset_count);
  }

  // Replaces the node at `slot` with `receiver` in `count` groups of `copyset`.
  struct Move {
    uint32_t copyset = 0;
    size_t slot = 0;
    uint32_t receiver = 0;
    int64_t count = 0;
    double score = 0;
  };

  [[nodiscard]] Nodes get_nodes(uint32_t copyset) const {
    return graph_.get_copysets()[copyset].nodes;
  }
  [[nodiscard]] int64_t get_size(uint32_t copyset) const {
    return std::ssize(graph_.get_copysets()[copyset].groups);
  }
  [[nodiscard]] int64_t get_batch_size(uint32_t copyset) const {
    // A small remainder would add as many peers as a whole batch.
    return 2 * get_size(copyset) <= 3 * max_batch_size_ ? get_size(copyset) : max_batch_size_;
  }
  [[nodiscard]] int64_t get_load(uint32_t node) const { return graph_.get_replica_count(node); }
  [[nodiscard]] double get_excess(uint32_t node) const {
    return static_cast<double>(get_load(node)) - quotas_[node].share;
  }
  [[nodiscard]] int64_t get_room(uint32_t node) const {
    return nodes_[node].max_replica_count - get_load(node);
  }
  [[nodiscard]] uint32_t get_domain(uint32_t node) const { return domains_.indexes[node]; }
  [[nodiscard]] uint32_t get_rack(uint32_t node) const { return rack_limits_.get_racks()[node]; }

  static void keep_better(std::optional<Move>& best, const std::optional<Move>& move) {
    if (move && (!best || move->score > best->score)) best = move;
  }

  bool apply_move(const std::optional<Move>& move) {
    if (!move) return false;
    Nodes nodes = get_nodes(move->copyset);
    nodes[move->slot] = move->receiver;
    graph_.move_groups(move->copyset, move->count, nodes);
    ++move_count_;
    return true;
  }

  [[nodiscard]] bool can_replace(const Nodes& nodes, size_t slot, uint32_t receiver) const {
    for (size_t index = 0; index < kReplicaCount; ++index) {
      const uint32_t node = nodes[index];
      if (node == receiver) return false;
      if (index != slot && node != kVacant && quotas_[node].share > 0 &&
          get_domain(node) == get_domain(receiver)) {
        return false;
      }
    }
    return true;
  }

  struct PeerChange {
    double cost = 0;  // Negative if the move takes peer counts closer to kTypicalPeerCount.
    bool exceeds_limit = false;
  };

  [[nodiscard]] PeerChange get_peer_change(const Nodes& nodes, const Move& move) const {
    PeerChange change;
    const auto add_peers = [&](uint32_t node, int count) {
      if (count == 0 || node == kVacant || quotas_[node].share <= 0) return;
      const size_t old_count = graph_.get_peer_count(node);
      change.cost += get_peer_cost(old_count + count) - get_peer_cost(old_count);
      change.exceeds_limit |= count > 0 && old_count + count > kPeerLimit;
    };
    const uint32_t donor = nodes[move.slot];
    int gained_count = 0;
    int lost_count = 0;
    for (const uint32_t node : nodes) {
      if (node == donor || node == kVacant) continue;
      const int gained = graph_.get_shared_count(node, move.receiver) == 0 ? 1 : 0;
      const int lost =
          donor != kVacant && graph_.get_shared_count(node, donor) == move.count ? 1 : 0;
      add_peers(node, gained - lost);
      gained_count += gained;
      lost_count += lost;
    }
    add_peers(move.receiver, gained_count);
    add_peers(donor, -lost_count);
    return change;
  }

  // Returns how many more groups are above the limit if `node` shares `count` more with `rack`.
  [[nodiscard]] int64_t get_overflow(uint32_t node, uint32_t rack, int64_t count) const {
    const int64_t excess =
        graph_.get_rack_shared_count(node, rack) - rack_limits_.get_limit(node, rack);
    return std::max<int64_t>(excess + count, 0) - std::max<int64_t>(excess, 0);
  }

  [[nodiscard]] int64_t get_pair_overflow(uint32_t node, uint32_t peer, int64_t count) const {
    return get_overflow(node, get_rack(peer), count) + get_overflow(peer, get_rack(node), count);
  }

  // Returns an upper bound for the change in the number of groups above the racks' limits.
  [[nodiscard]] int64_t get_spread_cost(const Nodes& nodes, const Move& move) const {
    const uint32_t donor = nodes[move.slot];
    int64_t cost = 0;
    for (const uint32_t node : nodes) {
      if (node == donor || node == kVacant) continue;
      cost += get_overflow(move.receiver, get_rack(node), move.count);
      if (donor != kVacant) cost += get_overflow(donor, get_rack(node), -move.count);
      if (donor != kVacant && get_rack(donor) == get_rack(move.receiver)) continue;
      cost += get_overflow(node, get_rack(move.receiver), move.count);
      if (donor != kVacant) cost += get_overflow(node, get_rack(donor), -move.count);
    }
    return cost;
  }

  [[nodiscard]] size_t find_slot(uint32_t copyset, uint32_t node) const {
    const Nodes nodes = get_nodes(copyset);
    return std::ranges::find(nodes, node) - nodes.begin();
  }

  std::span<const PlacementNode> nodes_;
  std::span<GroupPlacement> groups_;
  PlacementDomains domains_;
  std::vector<Quota> quotas_;
  std::vector<uint32_t> receivers_;  // Sorted.
  int64_t max_batch_size_;
  RackLimits rack_limits_;
  CopysetGraph graph_;
  size_t move_count_ = 0;
};

}  // namespace picket
