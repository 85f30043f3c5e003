#include "map/move_chains.h"

namespace picket {

void MoveChains::apply_chains() {
  // The shares count on the nodes that are down, and direct moves may do once those have returned.
  for (uint32_t node = 0; node < nodes_.size(); ++node) {
    if (quotas_[node].share > 0 && !nodes_[node].can_receive) return;
  }
  for (const Direction direction : {Direction::kInward, Direction::kOutward}) {
    std::vector<bool> dead_ends(nodes_.size());
    for (const uint32_t node : receivers_) {
      const Quota promise = make_quota(quotas_[node].share, kPromisedTolerance);
      const auto get_violation = [&] {
        return direction == Direction::kInward ? promise.minimum - get_load(node)
                                               : get_load(node) - promise.maximum;
      };
      while (get_violation() > 0 && !dead_ends[node] &&
             shift_replicas(node, direction, get_violation(), dead_ends)) {
      }
    }
  }
}

int64_t MoveChains::get_slack(uint32_t node, Direction direction) const {
  return direction == Direction::kInward ? get_load(node) - quotas_[node].minimum
                                         : quotas_[node].maximum - get_load(node);
}

std::optional<MoveChains::Move> MoveChains::find_move_between(
    uint32_t donor, uint32_t receiver, int64_t count,
    std::span<const uint32_t> used_copysets) const {
  std::optional<Move> best;
  count = std::min(count, get_room(receiver));
  for (const uint32_t copyset : graph_.get_copysets_of(donor)) {
    if (count <= 0 || get_size(copyset) == 0) continue;
    const Nodes nodes = get_nodes(copyset);
    Move move{copyset, find_slot(copyset, donor), receiver,
              std::min(count, get_batch_size(copyset))};
    if (!can_replace(nodes, move.slot, receiver) ||
        std::ranges::count(used_copysets, copyset) != 0) {
      continue;
    }
    const PeerChange change = get_peer_change(nodes, move);
    if (change.exceeds_limit) continue;
    move.score =
        -(change.cost + 0.5 + kSpreadWeight * static_cast<double>(get_spread_cost(nodes, move))) /
        static_cast<double>(move.count);
    keep_better(best, move);
  }
  return best;
}

bool MoveChains::shift_replicas(uint32_t start, Direction direction, int64_t count,
                                std::vector<bool>& dead_ends) {
  // The rotation spreads successive chains over the nodes. The possible ends are tried first.
  std::vector<uint32_t> candidates = receivers_;
  std::ranges::rotate(candidates,
                      candidates.begin() + static_cast<ptrdiff_t>(move_count_ % candidates.size()));
  std::erase_if(candidates, [&](uint32_t node) { return node == start || dead_ends[node]; });
  std::ranges::stable_partition(candidates,
                                [&](uint32_t node) { return get_slack(node, direction) > 0; });
  std::vector<Link> links(nodes_.size());
  std::vector<uint32_t> queue{start};
  for (size_t index = 0; index < queue.size(); ++index) {
    const uint32_t node = queue[index];
    std::vector<uint32_t> used_copysets;
    for (uint32_t other = node; other != start; other = links[other].previous_node) {
      used_copysets.push_back(links[other].move.copyset);
    }
    for (const uint32_t next : candidates) {
      if (links[next].previous_node != kVacant) continue;
      const std::optional<Move> move = direction == Direction::kInward
                                           ? find_move_between(next, node, count, used_copysets)
                                           : find_move_between(node, next, count, used_copysets);
      if (!move) continue;
      links[next] = {node, *move};
      queue.push_back(next);
      if (get_slack(next, direction) <= 0) continue;
      count = get_slack(next, direction);
      for (uint32_t other = next; other != start; other = links[other].previous_node) {
        count = std::min(count, links[other].move.count);
      }
      for (uint32_t other = next; other != start; other = links[other].previous_node) {
        links[other].move.count = count;
        apply_move(links[other].move);
      }
      return true;
    }
  }
  for (const uint32_t node : queue) dead_ends[node] = true;
  return false;
}

}  // namespace picket
