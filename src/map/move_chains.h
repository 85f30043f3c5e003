// Where separation forbids every direct move that would bring a node to its share, a chain of moves
// does it: each node in between gives up as many replicas as it receives.
#pragma once

#include "map/placement_state.h"

namespace picket {

class MoveChains : protected PlacementState {
 public:
  using PlacementState::PlacementState;

 protected:
  // A chain copies more than it shifts, so only a node outside kPromisedTolerance gets one.
  void apply_chains();

 private:
  enum class Direction : uint8_t { kInward, kOutward };
  // Between a node and the one from which the search has reached it.
  struct Link {
    uint32_t previous_node = kVacant;
    Move move;
  };

  // How many replicas `node` can give (kInward) or take (kOutward) as the far end of a chain.
  [[nodiscard]] int64_t get_slack(uint32_t node, Direction direction) const;
  // Returns the best move of at most `count` groups from `donor` to `receiver`.
  [[nodiscard]] std::optional<Move> find_move_between(
      uint32_t donor, uint32_t receiver, int64_t count,
      std::span<const uint32_t> used_copysets) const;
  // Searches breadth-first, and shifts at most `count` replicas to (or from) `start`. A failure
  // adds the nodes that it has reached to `dead_ends`.
  bool shift_replicas(uint32_t start, Direction direction, int64_t count,
                      std::vector<bool>& dead_ends);
};

}  // namespace picket
