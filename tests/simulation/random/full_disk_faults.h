// Disks that stay full while the cluster must serve.
#pragma once

#include <string>
#include <vector>

#include "simulation/cluster/convergence.h"

namespace picket::sim {

// Another program takes all free space of the node's data directory, also what is freed later.
void fill_file_system(NodeServer& node, uint64_t journal_bytes);

// Fills the disks of a converged cluster, first with puts and then from another program. Requires
// that reads and deletes continue, also after a restart, and that puts succeed again after deletes.
// Returns the violations.
std::vector<std::string> check_full_disk_recovery(Cluster& cluster,
                                                  const ConvergenceOptions& options);

}  // namespace picket::sim
