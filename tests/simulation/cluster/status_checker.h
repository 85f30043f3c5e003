// Compares the status that each monitor would answer with the simulated state. A status lags, so
// only a difference that lasts for kStatusTimeout is a violation.
#pragma once

#include <string>
#include <vector>

#include "simulation/cluster/cluster.h"

namespace picket::sim {

inline constexpr Duration kStatusTimeout = std::chrono::seconds(15);

// For a cluster whose faults no longer change. Also writes to every group from a new client, and
// compares the groups that serve with those that the status calls blocked.
std::vector<std::string> check_status_during_faults(Cluster& cluster);

// For a cluster that has converged. Also compares the counts of objects and of coded bodies with
// the rows of the replicas.
std::vector<std::string> check_converged_status(Cluster& cluster);

}  // namespace picket::sim
