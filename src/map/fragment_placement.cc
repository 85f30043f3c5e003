#include "map/fragment_placement.h"

#include <algorithm>
#include <array>
#include <map>
#include <ranges>
#include <set>
#include <tuple>

#include "base/checksum.h"
#include "base/test_hooks.h"

namespace picket {
namespace {

constexpr double kBalanceTolerance = 1.05;
// A set uses fewer racks if its most even spread would fill some of them this far above the mean.
constexpr double kMaxRackOverload = 1.15;
// The nodes of a rack that are examined for one on a host without a holder of the set.
constexpr size_t kMaxHostSearchCount = 16;

uint32_t get_max_rack_count(ErasureCode code) {
  return PICKET_WEAKENED("fragments_ignore_racks") ? code.count_fragments() : code.parity_count - 1;
}

uint32_t get_max_zone_count(ErasureCode code) {
  return PICKET_WEAKENED("fragments_ignore_zones") ? code.count_fragments() : code.parity_count;
}

// The holders that one node would share its domains with.
struct Neighbors {
  uint32_t zone_count = 0;
  uint32_t rack_count = 0;

  // How many of the two domains would have too many holders with that node.
  [[nodiscard]] int count_violations(ErasureCode code) const {
    return (zone_count >= get_max_zone_count(code) ? 1 : 0) +
           (rack_count >= get_max_rack_count(code) ? 1 : 0);
  }
};

// Ignores the holder at `index`, and vacancies.
Neighbors count_neighbors(std::span<const FragmentNode> nodes, std::span<const NodeId> holders,
                          size_t index, const FragmentNode& node) {
  Neighbors neighbors;
  for (size_t other = 0; other < holders.size(); ++other) {
    if (other == index || holders[other] == kNoNode) continue;
    const FragmentNode& holder = nodes[to_number(holders[other])];
    neighbors.zone_count += node.zone && holder.zone == node.zone ? 1 : 0;
    neighbors.rack_count += holder.rack == node.rack ? 1 : 0;
  }
  return neighbors;
}

// Returns the fewest holders per rack with which the racks fill about evenly.
uint32_t choose_rack_limit(std::span<const FragmentNode> nodes, ErasureCode code) {
  std::map<uint32_t, double> weights;
  double total_weight = 0;
  for (const FragmentNode& node : nodes) {
    weights[node.rack] += node.weight;
    total_weight += node.weight;
  }
  uint32_t limit = 1;
  for (; limit < get_max_rack_count(code) && total_weight > 0; ++limit) {
    double holder_count = 0;
    for (const double weight : weights | std::views::values) {
      holder_count += std::min<double>(
          limit, kMaxRackOverload * code.count_fragments() * weight / total_weight);
    }
    if (holder_count >= code.count_fragments()) break;
  }
  return limit;
}

class FragmentPlacer {
 public:
  FragmentPlacer(std::span<const FragmentNode> nodes, ErasureCode code, uint32_t max_move_count,
                 std::span<const SetPlacement> sets);

  // Gives `set` all of its holders, or none.
  void place_set(SetPlacement& set);
  void replace_lost_holders(SetPlacement& set);
  // Each of these moves at most one holder, and returns whether it has.
  bool return_to_source(SetPlacement& set);
  bool drain_holder(SetPlacement& set);
  bool improve_set(SetPlacement& set);

 private:
  // The receivers of one rack and zone, the least loaded first.
  using Cell = std::set<std::pair<double, NodeId>>;
  // Lower is better. E10's violations, and then the holders in the rack beyond `rack_limit_`.
  using Crowding = std::pair<int, uint32_t>;
  struct Receiver {
    Crowding crowding;
    double key = 0;
    NodeId node{};

    auto operator<=>(const Receiver&) const = default;
  };

  [[nodiscard]] const FragmentNode& get_node(NodeId id) const { return nodes_[to_number(id)]; }
  [[nodiscard]] bool is_receiver(NodeId id) const {
    return get_node(id).can_receive && get_node(id).weight > 0;
  }
  [[nodiscard]] bool has_free_slot(NodeId id) const {
    return max_move_count_ == 0 || get_node(id).move_count < max_move_count_;
  }
  [[nodiscard]] double get_key(NodeId id) const;
  [[nodiscard]] Crowding get_crowding(const SetPlacement& set, size_t index, NodeId id) const;
  [[nodiscard]] bool improves_balance(const SetPlacement& set, NodeId source, NodeId id) const;
  [[nodiscard]] std::optional<NodeId> find_in_cell(const Cell& cell, const SetPlacement& set) const;
  [[nodiscard]] std::optional<Receiver> find_receiver(const SetPlacement& set, size_t index) const;
  [[nodiscard]] std::optional<Receiver> find_reusable(const SetPlacement& set, size_t index) const;
  // Returns whether no vacancy remains.
  bool fill_vacancies(SetPlacement& set);
  void add_load(NodeId id, double size);
  void set_holder(SetPlacement& set, size_t index, NodeId id);
  bool start_move(SetPlacement& set, size_t index, NodeId id);

  std::vector<FragmentNode> nodes_;
  ErasureCode code_;
  uint32_t max_move_count_;
  uint32_t rack_limit_;
  bool can_separate_;
  std::vector<double> loads_;  // The sizes of each node's sets.
  std::vector<Cell> cells_;
  std::vector<size_t> cell_indexes_;
};

FragmentPlacer::FragmentPlacer(std::span<const FragmentNode> nodes, ErasureCode code,
                               uint32_t max_move_count, std::span<const SetPlacement> sets)
    : nodes_(nodes.begin(), nodes.end()),
      code_(code),
      max_move_count_(max_move_count),
      rack_limit_(choose_rack_limit(nodes, code)),
      can_separate_(count_separated_holders(nodes, code) == code.count_fragments()),
      loads_(nodes.size()),
      cell_indexes_(nodes.size()) {
  for (const SetPlacement& set : sets) {
    for (const NodeId id : set.holders) loads_[to_number(id)] += set.size;
  }
  std::map<std::pair<std::optional<uint32_t>, uint32_t>, size_t> indexes;
  for (uint32_t id = 0; id < nodes.size(); ++id) {
    if (!is_receiver(NodeId{id})) continue;
    cell_indexes_[id] =
        indexes.emplace(std::pair(nodes[id].zone, nodes[id].rack), indexes.size()).first->second;
    cells_.resize(indexes.size());
    cells_[cell_indexes_[id]].emplace(get_key(NodeId{id}), NodeId{id});
  }
}

// The random fraction of a range gives a node other partners in each of its sets, so that many
// disks share its repair.
double FragmentPlacer::get_key(NodeId id) const {
  const std::array<double, 2> seed{static_cast<double>(to_number(id)), loads_[to_number(id)]};
  const uint64_t hash = compute_checksum({reinterpret_cast<const char*>(&seed), sizeof(seed)});
  return (seed[1] + static_cast<double>(hash >> 11) * 0x1p-53) / get_node(id).weight;
}

FragmentPlacer::Crowding FragmentPlacer::get_crowding(const SetPlacement& set, size_t index,
                                                      NodeId id) const {
  const Neighbors neighbors = count_neighbors(nodes_, set.holders, index, get_node(id));
  return {neighbors.count_violations(code_),
          std::max(neighbors.rack_count + 1, rack_limit_) - rack_limit_};
}

// Such a move lowers the sum of load * load / weight, so the moves end.
bool FragmentPlacer::improves_balance(const SetPlacement& set, NodeId source, NodeId id) const {
  return kBalanceTolerance * (loads_[to_number(id)] + set.size / 2) * get_node(source).weight <
         (loads_[to_number(source)] - set.size / 2) * get_node(id).weight;
}

std::optional<NodeId> FragmentPlacer::find_in_cell(const Cell& cell,
                                                   const SetPlacement& set) const {
  std::optional<NodeId> first;
  size_t examined_count = 0;
  for (const auto& [key, id] : cell) {
    if (get_node(id).free_bytes < set.range_bytes || std::ranges::count(set.holders, id) != 0) {
      continue;
    }
    first = first.value_or(id);
    // Another host must not cost more than one range of balance.
    if (++examined_count > kMaxHostSearchCount ||
        loads_[to_number(id)] / get_node(id).weight > get_key(*first)) {
      break;
    }
    const auto shares_host = [&](NodeId holder) {
      return holder != kNoNode && get_node(holder).host == get_node(id).host;
    };
    if (std::ranges::none_of(set.holders, shares_host)) return id;
  }
  return first;
}

std::optional<FragmentPlacer::Receiver> FragmentPlacer::find_receiver(const SetPlacement& set,
                                                                      size_t index) const {
  std::optional<Receiver> best;
  for (const Cell& cell : cells_) {
    const auto& [min_key, first_id] = *cell.begin();
    if (best && best->crowding == Crowding() && best->key < min_key) continue;
    const Crowding crowding = get_crowding(set, index, first_id);
    if (best && *best < Receiver{crowding, min_key, first_id}) continue;
    if (const std::optional<NodeId> id = find_in_cell(cell, set)) {
      const Receiver receiver{crowding, get_key(*id), *id};
      best = std::min(best.value_or(receiver), receiver);
    }
  }
  return best;
}

std::optional<FragmentPlacer::Receiver> FragmentPlacer::find_reusable(const SetPlacement& set,
                                                                      size_t index) const {
  const NodeId id = index < set.reusable_nodes.size() ? set.reusable_nodes[index] : kNoNode;
  if (id == kNoNode || !is_receiver(id) || std::ranges::count(set.holders, id) != 0) return {};
  const Crowding crowding = get_crowding(set, index, id);
  return crowding.first == 0 ? std::optional(Receiver{crowding, get_key(id), id}) : std::nullopt;
}

void FragmentPlacer::add_load(NodeId id, double size) {
  if (is_receiver(id)) cells_[cell_indexes_[to_number(id)]].erase({get_key(id), id});
  loads_[to_number(id)] += size;
  if (is_receiver(id)) cells_[cell_indexes_[to_number(id)]].emplace(get_key(id), id);
}

// The former holder's space is not free until its release.
void FragmentPlacer::set_holder(SetPlacement& set, size_t index, NodeId id) {
  const NodeId old_id = std::exchange(set.holders[index], id);
  if (old_id != kNoNode) add_load(old_id, -set.size);
  if (id == kNoNode) return;
  add_load(id, set.size);
  nodes_[to_number(id)].free_bytes -= set.range_bytes;
}

bool FragmentPlacer::start_move(SetPlacement& set, size_t index, NodeId id) {
  if (!has_free_slot(id) || !has_free_slot(set.holders[index])) return false;
  ++nodes_[to_number(id)].move_count;
  ++nodes_[to_number(set.holders[index])].move_count;
  set_holder(set, index, id);
  return true;
}

bool FragmentPlacer::fill_vacancies(SetPlacement& set) {
  for (const auto find : {&FragmentPlacer::find_reusable, &FragmentPlacer::find_receiver}) {
    for (size_t index = 0; index < set.holders.size(); ++index) {
      if (set.holders[index] != kNoNode) continue;
      if (const auto receiver = (this->*find)(set, index)) set_holder(set, index, receiver->node);
    }
  }
  return std::ranges::count(set.holders, kNoNode) == 0;
}

void FragmentPlacer::place_set(SetPlacement& set) {
  // If racks span zones, the choice by load can reach a dead end that the widest spread avoids.
  for (const uint32_t rack_limit : {rack_limit_, 1U}) {
    set.holders.assign(code_.count_fragments(), kNoNode);
    const uint32_t usual_limit = std::exchange(rack_limit_, rack_limit);
    const bool is_filled = fill_vacancies(set);
    rack_limit_ = usual_limit;
    if (is_filled && (set.has_fragments || is_separated(nodes_, code_, set.holders))) return;
    for (size_t index = 0; index < set.holders.size(); ++index) set_holder(set, index, kNoNode);
  }
  set.holders.clear();
}

void FragmentPlacer::replace_lost_holders(SetPlacement& set) {
  const std::vector<NodeId> old_holders = set.holders;
  for (size_t index = 0; index < old_holders.size(); ++index) {
    if ((set.lost_indexes >> index & 1) != 0) set_holder(set, index, kNoNode);
  }
  fill_vacancies(set);
  for (size_t index = 0; index < old_holders.size(); ++index) {
    if (set.holders[index] == kNoNode) set_holder(set, index, old_holders[index]);
  }
}

bool FragmentPlacer::return_to_source(SetPlacement& set) {
  for (size_t index = 0; index < set.holders.size(); ++index) {
    const NodeId holder = set.holders[index];
    const std::optional<Receiver> source = find_reusable(set, index);
    if (!source) continue;
    const Crowding crowding = get_crowding(set, index, holder);
    if (get_node(holder).weight == 0 || crowding.first != 0 ||
        (source->crowding <= crowding && improves_balance(set, holder, source->node))) {
      set_holder(set, index, source->node);
      return true;
    }
  }
  return false;
}

bool FragmentPlacer::drain_holder(SetPlacement& set) {
  for (size_t index = 0; index < set.holders.size(); ++index) {
    const NodeId holder = set.holders[index];
    if (get_node(holder).weight != 0 || !has_free_slot(holder)) continue;
    const std::optional<Receiver> receiver = find_receiver(set, index);
    // While E10 can hold, the move waits for a node that is down or full.
    if (receiver &&
        (!can_separate_ || receiver->crowding.first <= get_crowding(set, index, holder).first) &&
        start_move(set, index, receiver->node)) {
      return true;
    }
  }
  return false;
}

bool FragmentPlacer::improve_set(SetPlacement& set) {
  // The most crowded holder first, and then the most loaded.
  std::vector<std::tuple<Crowding, double, size_t>> candidates;
  for (size_t index = 0; index < set.holders.size(); ++index) {
    const NodeId holder = set.holders[index];
    if (!is_receiver(holder) || !has_free_slot(holder)) continue;
    candidates.emplace_back(get_crowding(set, index, holder), get_key(holder), index);
  }
  std::ranges::sort(candidates, std::greater());
  return std::ranges::any_of(candidates, [&](const auto& candidate) {
    const auto& [crowding, key, index] = candidate;
    const std::optional<Receiver> receiver = find_receiver(set, index);
    if (!receiver || receiver->crowding > crowding) return false;
    return ((can_separate_ && receiver->crowding < crowding) ||
            (receiver->crowding == crowding &&
             improves_balance(set, set.holders[index], receiver->node))) &&
           start_move(set, index, receiver->node);
  });
}

}  // namespace

bool is_separated(std::span<const FragmentNode> nodes, ErasureCode code,
                  std::span<const NodeId> holders) {
  return !holders.empty() &&
         std::ranges::all_of(std::views::iota(size_t{0}, holders.size()), [&](size_t index) {
           const FragmentNode& node = nodes[to_number(holders[index])];
           return count_neighbors(nodes, holders, index, node).count_violations(code) == 0;
         });
}

// The choice is optimal if each rack lies in one zone. Otherwise the emptiest rack is a good guess.
uint32_t count_separated_holders(std::span<const FragmentNode> nodes, ErasureCode code) {
  std::vector<NodeId> holders;
  while (holders.size() < code.count_fragments()) {
    std::optional<std::tuple<uint32_t, uint32_t, NodeId>> best;
    for (uint32_t id = 0; id < nodes.size(); ++id) {
      if (nodes[id].weight == 0 || std::ranges::count(holders, NodeId{id}) != 0) continue;
      const Neighbors neighbors = count_neighbors(nodes, holders, holders.size(), nodes[id]);
      if (neighbors.count_violations(code) != 0) continue;
      const std::tuple candidate(neighbors.rack_count, neighbors.zone_count, NodeId{id});
      best = std::min(best.value_or(candidate), candidate);
    }
    if (!best) break;
    holders.push_back(std::get<NodeId>(*best));
  }
  return holders.size();
}

void place_fragments(std::span<const FragmentNode> nodes, ErasureCode code, uint32_t max_move_count,
                     std::span<SetPlacement> sets) {
  FragmentPlacer placer(nodes, code, max_move_count, sets);
  std::vector<SetPlacement*> unchanged_sets;
  for (SetPlacement& set : sets) {
    const std::vector<NodeId> old_holders = set.holders;
    if (set.lost_indexes != 0) placer.replace_lost_holders(set);
    if (set.holders.empty() && set.needs_holders) placer.place_set(set);
    if (!old_holders.empty() && set.holders == old_holders) unchanged_sets.push_back(&set);
  }
  std::erase_if(unchanged_sets, [&](SetPlacement* set) {
    return placer.return_to_source(*set) || set->mobility == SetMobility::kMoving ||
           placer.drain_holder(*set);
  });
  for (SetPlacement* set : unchanged_sets) {
    if (set->mobility == SetMobility::kComplete) placer.improve_set(*set);
  }
}

}  // namespace picket
