// Chooses the holders of the sets. The result is a pure function of the input:
//
//   - E10: a rack has at most m - 1 holders of a set, and a zone at most m;
//   - a set uses as many racks as the racks' weights allow;
//   - each node's ranges are within 5% or one range of its weighted share, as far as those allow;
//   - a lost holder is replaced at once, against E10 if need be. Other moves change one holder of
//     a set at a time.
//
// See journal/fragment-sets.md.
#pragma once

#include <limits>
#include <optional>
#include <span>
#include <vector>

#include "base/erasure_code.h"
#include "map/placement.h"

namespace picket {

// The domains are indexes below the number of nodes.
struct FragmentNode {
  double weight = 0;  // 0 for a node that is out, and for an unused id.
  uint32_t rack = 0;  // In a cluster of one rack, the host. On one host, the node.
  uint32_t host = 0;
  std::optional<uint32_t> zone = std::nullopt;  // Unset for all nodes unless zones are in force.
  bool can_receive = true;
  double free_bytes = std::numeric_limits<double>::infinity();
  uint32_t move_count = 0;  // The running moves of which it is the source or the receiver.
};

// The further moves that a set's state allows, apart from the replacement of lost holders.
enum class SetMobility : uint8_t {
  kMoving,      // Only the return of a running move to its source.
  kIncomplete,  // Also a move from a node of weight 0.
  kComplete,    // Also one for separation or balance.
};

struct SetPlacement {
  std::vector<NodeId> holders = {};  // By fragment index, or empty.
  // By fragment index, a node that still has fragments of it, or kNoNode. It may be empty.
  std::vector<NodeId> reusable_nodes = {};
  uint32_t lost_indexes = 0;  // A bit for each holder that is gone, or too full to repair.
  double size = 1;            // Of its range, relative to the other sets.
  double range_bytes = 0;     // Of the fragments of one index.
  SetMobility mobility = SetMobility::kComplete;
  bool needs_holders = true;   // If `holders` is empty.
  bool has_fragments = false;  // It then gets holders against E10 too.
};

// Whether `holders` satisfy E10.
bool is_separated(std::span<const FragmentNode> nodes, ErasureCode code,
                  std::span<const NodeId> holders);
// Returns how many holders of one set the nodes with a weight can have under E10, up to k + m.
uint32_t count_separated_holders(std::span<const FragmentNode> nodes, ErasureCode code);

// Updates the holders of `sets`. `nodes` is indexed by NodeId. Except to replace a lost holder, a
// node takes part in at most `max_move_count` moves. 0 is unlimited.
void place_fragments(std::span<const FragmentNode> nodes, ErasureCode code, uint32_t max_move_count,
                     std::span<SetPlacement> sets);

}  // namespace picket
