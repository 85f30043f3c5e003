// E10: the failure domains of fragments, and whether they can hold a code.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "map/fragment_placement.h"
#include "monitor/cluster_view.h"

namespace picket {

// Nodes that are out count for the kind of domain, so that a failure does not weaken E10.
struct FragmentDomains {
  explicit FragmentDomains(const ClusterView& view);

  // Fails, with the cause, unless the nodes with a weight can hold a set under E10.
  [[nodiscard]] Status check_code(ErasureCode code) const;

  std::vector<FragmentNode> nodes;  // Indexed by NodeId. Their space and moves are not filled in.
  std::string_view rack_kind;       // What FragmentNode::rack stands for.
};

// Fails if the sets could not satisfy E10 any more once `leaving` hold no fragments.
Status check_fragment_separation(const ClusterView& view, std::span<const NodeId> leaving);
// Fails if fewer nodes than a set has holders would be left.
Status check_holder_count(const ClusterView& view, std::span<const NodeId> leaving);

}  // namespace picket
