// The check of P5: once the faults end, the cluster repairs itself.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "simulation/cluster/cluster.h"

namespace picket::sim {

struct ConvergenceOptions {
  Duration timeout = std::chrono::minutes(3);
  bool scrub = false;                 // Needed to find damage that no read has met.
  std::set<Endpoint> absent_servers;  // These stay off.
  // This monitor stays without a link to any of `cut_off_hosts`.
  Host* cut_off_monitor = nullptr;
  std::vector<Host*> cut_off_hosts;
};

// Heals the network and the disks, and starts or resumes every process.
void end_faults(Cluster& cluster, const ConvergenceOptions& options = {});

// Restarts the servers that have stopped. Returns whether all run, every group is clean, and no
// call is pending.
bool is_repaired(Cluster& cluster, const ConvergenceOptions& options);

// Ends the faults, then requires that every
// group becomes clean, that its members hold the same records and intact bodies, that the holders
// have exactly their fragments, and that every key can be read and listed. Returns the violations
// of P1 to P5, earlier ones included.
std::vector<std::string> check_convergence(Cluster& cluster,
                                           const ConvergenceOptions& options = {});

}  // namespace picket::sim
