// The server roles. Each runs until it is told to stop, and throws StatusError for a failure.
#pragma once

#include <string>

#include "server/server_config.h"

namespace picket {

void run_monitor(ServerConfig& config);
void run_node(ServerConfig& config);
void run_gateway(ServerConfig& config);

// S16: permits the empty monitor in `data_dir` to take part in creating a cluster. The permission
// is a file in that directory, so it is gone with the disk; the monitor removes it once the cluster
// exists.
void permit_bootstrap(const std::string& data_dir);

}  // namespace picket
