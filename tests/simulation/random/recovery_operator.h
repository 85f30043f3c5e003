// What an operator does after a seed's faults, where the documentation requires one.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "simulation/cluster/convergence.h"

namespace picket::sim {

// Without any of these, the cluster must repair itself.
struct RecoveryTasks {
  std::set<NodeId> lost_nodes;  // Gone for good, and perhaps not declared lost yet.
  bool may_discard_copies = false;
  bool may_accept_loss = false;
  bool has_lost_monitors = false;
  std::optional<std::string> rebuild_backup;  // While the monitors wait for their rebuild.
};

// Rebuilds the monitors if they still wait for that, marks the nodes in that their backup had out,
// and resumes their splits. Every node must be running. Returns a violation if the rebuild is
// refused.
std::vector<std::string> finish_rebuild(Cluster& cluster, const RecoveryTasks& tasks);

// Runs `node lost`, `accept-loss` and `discard-copies` until the cluster is clean, and overwrites
// the objects whose bodies are lost. Returns a violation for each copy that `accept-loss` should
// have chosen. check_convergence() reports a cluster that stays unclean.
std::vector<std::string> run_recovery_tasks(Cluster& cluster, const ConvergenceOptions& options,
                                            const RecoveryTasks& tasks);

}  // namespace picket::sim
