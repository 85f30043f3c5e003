// The operator's steps for a rebuild of the monitors.
#pragma once

#include <string>

#include "simulation/cluster/cluster.h"

namespace picket::sim {

Result<std::string> fetch_monitor_backup(Cluster& cluster);
// Erases every monitor's disk, and starts the monitors as newly bootstrapped ones.
void replace_monitors(Cluster& cluster);
proto::AdminRequest make_rebuild_command(const std::string& backup, bool force);
// Whether this status of the command shows that it, or an earlier attempt, has succeeded.
bool is_rebuilt(const Status& status);

}  // namespace picket::sim
