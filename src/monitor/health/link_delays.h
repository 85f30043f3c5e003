// Attributes the delays that nodes report about their links to one end of each link.
#pragma once

#include <span>
#include <vector>

#include "monitor/cluster_view.h"

namespace picket {

struct LinkDelays {
  // The round trip that 15% of the node's peers report, less its shortest one.
  Duration late_round_trip{};
  // How long large bodies wait on its links to two racks, in either direction.
  Duration body_wait{};
  // The same, of the links whose other end has no more links with a long wait, and is not slow.
  Duration own_body_wait{};
};

// Uses the reports of `reporters`. The result is indexed by node id.
std::vector<LinkDelays> attribute_link_delays(const ClusterView& view,
                                              std::span<const NodeId> reporters);

}  // namespace picket
