// Hard disks that get more reads than they can serve.
#pragma once

#include <string>
#include <vector>

#include "simulation/cluster/cluster.h"

namespace picket::sim {

// Overloads the body devices of a converged cluster, and requires that reads and writes succeed
// once its calls have ended, while the devices are as slow as before. Returns the violations.
std::vector<std::string> check_overload_recovery(Cluster& cluster);

}  // namespace picket::sim
