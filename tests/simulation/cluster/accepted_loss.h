// The steps of a loss and of its end, for tests of what the cluster keeps in between (S17).
#pragma once

#include <functional>

#include "simulation/cluster/cluster.h"

namespace picket::sim {

// Makes `group` continue without the entries of `write`, from an older image of one member. Returns
// the node that has them, which is down. Throws if a step fails.
NodeServer& lose_writes(Cluster& cluster, GroupId group, const std::function<void()>& write);
// `picket node lost`, which throws if it is refused.
void declare_lost(Cluster& cluster, const NodeServer& node);
// `picket discard-copies --all`. A wiped disk is lost, unless the test has saved its image.
Status discard_copies(Cluster& cluster, bool are_replaced_disks_lost = true);
// Whether the monitors have a leader, and one of the problems in its status contains `text`.
bool has_problem(Cluster& cluster, std::string_view text);

}  // namespace picket::sim
