// Replica placement is a local search over copysets. Each step replaces one node in some groups of
// one copyset, and weighs the gain in balance against the peers that the step adds, and
// against their concentration in one rack.
#include <algorithm>
#include <cmath>
#include <map>
#include <optional>
#include <random>
#include <tuple>
#include <utility>

#include "map/move_chains.h"
#include "map/placement.h"

namespace picket {
namespace {

constexpr int kMaxRoundCount = 8;

class ReplicaPlacer : MoveChains {
 public:
  using MoveChains::MoveChains;

  int64_t place(const PlacementOptions& options) {
    if (receivers_.empty()) return 0;
    reuse_replicas(options.reusable_replicas);
    compute_receive_budgets();
    for (int round = 0; round < kMaxRoundCount; ++round) {
      const size_t previous_move_count = move_count_;
      replace_invalid_nodes();
      for (uint32_t node = 0; node < nodes_.size(); ++node) {
        while (graph_.get_peer_count(node) > kPeerLimit && drop_peer(node)) {
        }
      }
      for (const uint32_t node : receivers_) {
        while (get_load(node) < quotas_[node].minimum && apply_move(find_move_to(node))) {
        }
      }
      for (const uint32_t node : receivers_) {
        while (get_load(node) > quotas_[node].maximum && apply_move(find_move_from(node))) {
        }
      }
      apply_chains();
      // Swaps would compete with the re-copy.
      if (!has_lost_replicas_) spread_peers(options.max_spread_move_count);
      if (move_count_ == previous_move_count) break;
    }
    graph_.write_placements(groups_);
    return spread_move_count_;
  }

 private:
  // A node below its quota takes back all that it holds. Any other only cancels its moves. Each
  // return can make room for another.
  void reuse_replicas(std::span<const ReusableReplica> replicas) {
    std::vector<ReusableReplica> candidates;
    std::ranges::copy_if(replicas, std::back_inserter(candidates), [&](const auto& replica) {
      const uint32_t node = to_number(replica.node);
      return std::ranges::binary_search(receivers_, node) &&
             (replica.is_member || get_load(node) < quotas_[node].minimum);
    });
    for (int round = 0; round < kMaxRoundCount && return_replicas(candidates); ++round) {
    }
  }

  bool return_replicas(std::span<const ReusableReplica> replicas) {
    const size_t previous_move_count = move_count_;
    // The groups of a batch stay in one copyset. Those with a known replacement come first.
    std::map<std::tuple<NodeId, NodeId, uint32_t>, std::vector<uint32_t>> batches;
    for (const auto& [group, node, replacement, is_member] : replicas) {
      const uint32_t index = to_number(group);
      batches[{replacement, node, graph_.get_copyset_of(index)}].push_back(index);
    }
    for (auto& [key, groups] : batches) {
      const auto [replacement, receiver, copyset] = key;
      // Another node may have taken some of them back.
      std::erase_if(groups,
                    [&](uint32_t group) { return graph_.get_copyset_of(group) != copyset; });
      std::ranges::sort(groups);
      const std::optional<Move> move = find_return(
          {copyset, 0, to_number(receiver), std::ssize(groups)}, to_number(replacement));
      if (move) graph_.select_groups(groups);
      apply_move(move);
    }
    return move_count_ != previous_move_count;
  }

  // Chooses the slot for `proposal`, and lowers its count so that both nodes keep their quotas.
  [[nodiscard]] std::optional<Move> find_return(const Move& proposal, uint32_t replacement) const {
    const Nodes nodes = get_nodes(proposal.copyset);
    const uint32_t receiver = proposal.receiver;
    const std::vector<size_t> invalid_slots = find_invalid_slots(nodes);
    std::optional<Move> best;
    for (size_t slot = 0; slot < kReplicaCount; ++slot) {
      const uint32_t donor = nodes[slot];
      if (!can_replace(nodes, slot, receiver)) continue;
      Move move = proposal;
      move.slot = slot;
      move.count = std::min(move.count, quotas_[receiver].maximum - get_load(receiver));
      if (std::ranges::count(invalid_slots, slot) != 0) {
        move.score = 1000;
      } else if (replacement == kVacant ? nodes_[donor].can_receive : donor == replacement) {
        move.count = std::min(move.count, get_load(donor) - quotas_[donor].minimum);
        move.score = get_excess(donor);
      } else {
        continue;
      }
      if (move.count <= 0) continue;
      move.score += static_cast<double>(4 * move.count - get_spread_cost(nodes, move)) -
                    get_peer_change(nodes, move).cost;
      keep_better(best, move);
    }
    return best;
  }

  // The slowest receiver sets the time of a re-copy. Half a batch is what each source serves.
  void compute_receive_budgets() {
    constexpr double kMaxRatio = 1.3;
    std::vector<double> domain_shares(nodes_.size());
    for (uint32_t node = 0; node < nodes_.size(); ++node) {
      domain_shares[get_domain(node)] += quotas_[node].share;
    }
    // A domain with a replica of every group replaces its own losses. All others are one pool.
    const auto get_pool = [&](uint32_t node) {
      const bool is_full =
          domain_shares[get_domain(node)] + 0.5 > static_cast<double>(groups_.size());
      return is_full ? get_domain(node) : nodes_.size();
    };
    std::vector<double> deficits(nodes_.size() + 1);
    std::vector<double> shares(nodes_.size() + 1);
    for (const uint32_t node : receivers_) {
      deficits[get_pool(node)] -= get_excess(node);
      shares[get_pool(node)] += quotas_[node].share;
    }
    receive_budgets_.resize(nodes_.size());
    for (const uint32_t node : receivers_) {
      const double mean = deficits[get_pool(node)] * quotas_[node].share / shares[get_pool(node)];
      receive_budgets_[node] =
          std::max({(max_batch_size_ + 1) / 2, static_cast<int64_t>(kMaxRatio * mean),
                    quotas_[node].minimum - get_load(node)});
    }
  }

  // Gives the groups of the all-vacant `copyset` their first nodes.
  void create_copysets(uint32_t copyset) {
    std::vector<double> tie_breakers(nodes_.size());
    const auto draw_tie_breaker = [&] { return static_cast<double>(random_() % 1024) / 32768; };
    for (double& tie_breaker : tie_breakers) tie_breaker = draw_tie_breaker();
    while (get_size(copyset) > 0) {
      Nodes nodes{kVacant, kVacant, kVacant};
      int64_t count = std::min(get_size(copyset), max_batch_size_);
      for (size_t slot = 0; slot < kReplicaCount; ++slot) {
        nodes[slot] = choose_initial_node(nodes, slot, tie_breakers);
        if (nodes[slot] == kVacant) break;
        tie_breakers[nodes[slot]] = draw_tie_breaker();
        const int64_t room = quotas_[nodes[slot]].maximum - get_load(nodes[slot]);
        count = std::min(count, std::max<int64_t>(room, 1));
      }
      graph_.move_groups(copyset, count, nodes);
    }
  }

  // Prefers empty nodes; new peers below kTypicalPeerCount, and existing peers from there on.
  [[nodiscard]] uint32_t choose_initial_node(const Nodes& nodes, size_t slot,
                                             std::span<const double> tie_breakers) const {
    uint32_t best = kVacant;
    double best_cost = std::numeric_limits<double>::infinity();
    for (const uint32_t node : receivers_) {
      double cost =
          quotas_[node].get_fill(static_cast<double>(get_load(node))) + tie_breakers[node];
      if (cost >= best_cost || !can_replace(nodes, slot, node)) continue;
      for (size_t index = 0; index < slot; ++index) {
        if (get_pair_overflow(node, nodes[index], max_batch_size_) > 0) cost += 0.1;
        const size_t peer_count =
            std::max(graph_.get_peer_count(node), graph_.get_peer_count(nodes[index]));
        if (graph_.get_shared_count(nodes[index], node) > 0) {
          cost += peer_count < kTypicalPeerCount ? 0.05 : 0;
        } else if (peer_count >= kTypicalPeerCount) {
          cost += 0.02 * static_cast<double>(peer_count + 1 - kTypicalPeerCount);
        }
      }
      if (cost < best_cost) std::tie(best, best_cost) = std::pair(node, cost);
    }
    return best;
  }

  [[nodiscard]] bool is_lost(uint32_t node) const {
    return node == kVacant || quotas_[node].share <= 0;
  }

  // Returns the slots that are vacant, hold a node that is out, or repeat a domain.
  [[nodiscard]] std::vector<size_t> find_invalid_slots(const Nodes& nodes) const {
    std::vector<size_t> slots;
    for (size_t slot = kReplicaCount; slot-- > 0;) {
      if (is_lost(nodes[slot])) slots.push_back(slot);
    }
    if (!slots.empty()) return slots;
    const auto get_fill = [&](size_t slot) {
      return quotas_[nodes[slot]].get_fill(static_cast<double>(get_load(nodes[slot])));
    };
    for (size_t slot = 0; slot < kReplicaCount; ++slot) {
      const size_t next = (slot + 1) % kReplicaCount;
      if (get_domain(nodes[slot]) != get_domain(nodes[next])) continue;
      slots.push_back(get_fill(slot) > get_fill(next) ? slot : next);
    }
    return slots;
  }

  // Groups with two invalid slots can move to a copyset that this pass has already visited.
  void replace_invalid_nodes() {
    for (bool has_moved = true; has_moved;) {
      has_moved = false;
      for (uint32_t copyset = 0; copyset < graph_.get_copysets().size(); ++copyset) {
        if (get_nodes(copyset)[0] == kVacant) create_copysets(copyset);
        while (get_size(copyset) > 0 && replace_invalid_node(copyset)) has_moved = true;
      }
    }
  }

  bool replace_invalid_node(uint32_t copyset) {
    return std::ranges::any_of(find_invalid_slots(get_nodes(copyset)), [&](size_t slot) {
      const std::optional<Move> move = find_replacement(copyset, slot);
      if (!move) return false;
      receive_budgets_[move->receiver] -= move->count;
      has_lost_replicas_ |= is_lost(get_nodes(copyset)[slot]);
      return apply_move(move);
    });
  }

  // Chooses a receiver for a replica that has to move, even if that exceeds its quota.
  [[nodiscard]] std::optional<Move> find_replacement(uint32_t copyset, size_t slot) const {
    const Nodes nodes = get_nodes(copyset);
    std::optional<Move> best;
    for (const uint32_t receiver : receivers_) {
      // A group with a vacancy may be unable to write, so it gets a node that has no room, too.
      const bool has_room = get_room(receiver) > 0;
      if (!can_replace(nodes, slot, receiver) || (!has_room && nodes[slot] != kVacant)) continue;
      const Quota& quota = quotas_[receiver];
      const int64_t load = get_load(receiver);
      const int64_t budget = is_lost(nodes[slot]) ? receive_budgets_[receiver] : kUnlimitedCount;
      const int64_t count =
          std::clamp<int64_t>(std::min(quota.maximum - load, budget), 1, get_batch_size(copyset));
      Move move{copyset, slot, receiver, count};
      const PeerChange change = get_peer_change(nodes, move);
      const int64_t gain = quota.get_violation(load) - quota.get_violation(load + count);
      const double cost =
          (change.cost + 0.2 + kSpreadWeight * static_cast<double>(get_spread_cost(nodes, move))) /
          static_cast<double>(count);
      move.score = (gain > 0 ? 1 : 0) - (budget < count ? 20 : 0) - (gain < 0 ? 100 : 0) -
                   (change.exceeds_limit ? 1000 : 0) - (has_room ? 0 : 10000) - cost -
                   4 * quota.get_fill(static_cast<double>(load));
      keep_better(best, move);
    }
    return best;
  }

  // Returns the move only if it brings a node closer to its quota and takes none away from it.
  [[nodiscard]] std::optional<Move> evaluate_move(uint32_t copyset, size_t slot,
                                                  uint32_t receiver) const {
    const Nodes nodes = get_nodes(copyset);
    const uint32_t donor = nodes[slot];
    if (donor == kVacant || !nodes_[donor].can_receive) return std::nullopt;
    const Quota& from = quotas_[donor];
    const Quota& to = quotas_[receiver];
    const int64_t from_load = get_load(donor);
    const int64_t to_load = get_load(receiver);
    const double excess = get_excess(donor);
    const double deficit = -get_excess(receiver);
    const int64_t count =
        std::min({get_batch_size(copyset), from_load - from.minimum, to.maximum - to_load,
                  static_cast<int64_t>(std::ceil(std::max(excess, deficit)))});
    if (count <= 0 || !can_replace(nodes, slot, receiver)) return std::nullopt;
    const int64_t gain = from.get_violation(from_load) - from.get_violation(from_load - count) +
                         to.get_violation(to_load) - to.get_violation(to_load + count);
    Move move{copyset, slot, receiver, count};
    const PeerChange change = get_peer_change(nodes, move);
    if (gain <= 0 || change.exceeds_limit) return std::nullopt;
    // A move that helps both of its nodes saves a second move, which outweighs any peer cost.
    const auto size = static_cast<double>(count);
    const double overshoot = std::max(size - excess, 0.0) + std::max(size - deficit, 0.0);
    const double cost =
        change.cost + 0.5 + kSpreadWeight * static_cast<double>(get_spread_cost(nodes, move));
    move.score = 4 * static_cast<double>(gain) / size - 0.5 * overshoot / size - cost / size +
                 from.get_fill(excess) + to.get_fill(deficit);
    return move;
  }

  [[nodiscard]] std::optional<Move> find_move_to(uint32_t receiver) const {
    std::optional<Move> best;
    for (uint32_t copyset = 0; copyset < graph_.get_copysets().size(); ++copyset) {
      for (size_t slot = 0; slot < kReplicaCount && get_size(copyset) > 0; ++slot) {
        keep_better(best, evaluate_move(copyset, slot, receiver));
      }
    }
    return best;
  }

  [[nodiscard]] std::optional<Move> find_move_from(uint32_t donor) const {
    std::optional<Move> best;
    for (const uint32_t copyset : graph_.get_copysets_of(donor)) {
      if (get_size(copyset) == 0) continue;
      const size_t slot = find_slot(copyset, donor);
      for (const uint32_t receiver : receivers_) {
        keep_better(best, evaluate_move(copyset, slot, receiver));
      }
    }
    return best;
  }

  // Separates `node` from the peer with which it shares the fewest groups.
  bool drop_peer(uint32_t node) {
    std::vector<uint32_t> peers;
    for (uint32_t peer = 0; peer < nodes_.size(); ++peer) {
      if (graph_.get_shared_count(node, peer) > 0) peers.push_back(peer);
    }
    std::ranges::stable_sort(peers, {},
                             [&](uint32_t peer) { return graph_.get_shared_count(node, peer); });
    return std::ranges::any_of(peers, [&](uint32_t peer) { return separate_nodes(node, peer); });
  }

  bool separate_nodes(uint32_t node, uint32_t peer) {
    for (const uint32_t copyset : std::vector(graph_.get_copysets_of(node))) {
      const Nodes nodes = get_nodes(copyset);
      if (get_size(copyset) == 0 || find_slot(copyset, peer) == kReplicaCount) continue;
      std::optional<Move> best;
      for (const size_t slot : {find_slot(copyset, node), find_slot(copyset, peer)}) {
        const int64_t donor_load = get_load(nodes[slot]) - get_size(copyset);
        for (const uint32_t receiver : receivers_) {
          if (!can_replace(nodes, slot, receiver) || get_room(receiver) < get_size(copyset))
            continue;
          Move move{copyset, slot, receiver, get_size(copyset)};
          const bool gives_node_a_peer =
              nodes[slot] == peer && graph_.get_shared_count(node, receiver) == 0;
          const PeerChange change = get_peer_change(nodes, move);
          if (gives_node_a_peer || change.exceeds_limit) continue;
          const int64_t violation =
              quotas_[nodes[slot]].get_violation(donor_load) +
              quotas_[receiver].get_violation(get_load(receiver) + move.count);
          move.score = -change.cost - static_cast<double>(violation);
          keep_better(best, move);
        }
      }
      if (!apply_move(best)) return false;
    }
    return true;
  }

  void spread_peers(int64_t max_move_count) {
    for (const uint32_t node : receivers_) {
      for (uint32_t rack = 0; rack < rack_limits_.get_rack_count(); ++rack) {
        while (spread_move_count_ < max_move_count && get_overflow(node, rack, -1) < 0 &&
               swap_replicas(node, rack)) {
        }
      }
    }
  }

  // Separates `node` from one of its peers in `rack`. One of the two changes places with a node of
  // another copyset, so that each keeps its load and its number of peers.
  bool swap_replicas(uint32_t node, uint32_t rack) {
    // Taking the best of many swaps moves fewer replicas: see journal/placement.md.
    constexpr int kCandidateCount = 256;
    std::optional<std::pair<Move, Move>> best;
    int candidate_count = 0;
    const size_t first_index = random_() % receivers_.size();
    for (size_t index = 0; index < receivers_.size() && candidate_count < kCandidateCount;
         ++index) {
      const uint32_t receiver = receivers_[(first_index + index) % receivers_.size()];
      for (const uint32_t copyset : graph_.get_copysets_of(node)) {
        const Nodes nodes = get_nodes(copyset);
        const auto* peer = std::ranges::find_if(nodes, [&](uint32_t other) {
          return other != node && other != kVacant && get_rack(other) == rack;
        });
        if (get_size(copyset) == 0 || peer == nodes.end()) continue;
        for (const size_t slot : {find_slot(copyset, node), find_slot(copyset, *peer)}) {
          Move move{copyset, slot, receiver, get_batch_size(copyset)};
          if (!can_swap(move) || get_spread_cost(nodes, move) >= 0) continue;
          const std::optional<Move> reverse = find_reverse_move(move);
          if (!reverse) continue;
          ++candidate_count;
          if (!best || reverse->score > best->second.score) best = {move, *reverse};
        }
      }
    }
    if (!best) return false;
    spread_move_count_ += best->first.count + best->second.count;
    return apply_move(best->first) && apply_move(best->second);
  }

  [[nodiscard]] bool can_swap(const Move& move) const {
    const Nodes nodes = get_nodes(move.copyset);
    return move.count > 0 && get_room(move.receiver) >= move.count &&
           can_replace(nodes, move.slot, move.receiver) &&
           std::ranges::all_of(
               nodes, [this](uint32_t node) { return !is_lost(node) && nodes_[node].can_receive; });
  }

  // Returns a move from the receiver of `move` to its donor. The score is that of both moves.
  [[nodiscard]] std::optional<Move> find_reverse_move(const Move& move) const {
    const Nodes nodes = get_nodes(move.copyset);
    const uint32_t donor = nodes[move.slot];
    const int64_t spread_cost = get_spread_cost(nodes, move);
    const PeerChange change = get_peer_change(nodes, move);
    const auto keeps_quota = [this](uint32_t node, int64_t count) {
      return quotas_[node].get_violation(get_load(node) + count) <=
             quotas_[node].get_violation(get_load(node));
    };
    std::optional<Move> best;
    for (const uint32_t copyset : graph_.get_copysets_of(move.receiver)) {
      Move reverse{copyset, find_slot(copyset, move.receiver), donor, get_batch_size(copyset)};
      const Nodes other_nodes = get_nodes(copyset);
      if (!keeps_quota(donor, reverse.count - move.count) ||
          !keeps_quota(move.receiver, move.count - reverse.count) || !can_swap(reverse)) {
        continue;
      }
      const int64_t gain = -spread_cost - get_spread_cost(other_nodes, reverse);
      if (gain <= 0) continue;
      const PeerChange reverse_change = get_peer_change(other_nodes, reverse);
      if (change.exceeds_limit || reverse_change.exceeds_limit) continue;
      reverse.score =
          (kSpreadWeight * static_cast<double>(gain) - change.cost - reverse_change.cost) /
          static_cast<double>(move.count + reverse.count);
      keep_better(best, reverse);
    }
    return best;
  }

  std::vector<int64_t> receive_budgets_;  // How many more lost replicas each node should take.
  std::mt19937 random_;                   // With the default seed: placement is a pure function.
  int64_t spread_move_count_ = 0;
  bool has_lost_replicas_ = false;
};

}  // namespace

int64_t place_replicas(std::span<const PlacementNode> nodes, std::span<GroupPlacement> groups,
                       const PlacementOptions& options) {
  return nodes.empty() || groups.empty() ? 0 : ReplicaPlacer(nodes, groups).place(options);
}

}  // namespace picket
