// `picket local up` and `picket local down`. Both throw for a failure.
#pragma once

#include <cstdint>
#include <optional>

#include "config/config_file.h"
#include "local/local_cluster.h"

namespace picket {

// An absent value is the default for a new cluster, and the current one for an existing cluster.
struct ClusterShape {
  std::optional<uint32_t> node_count;
  std::optional<uint32_t> rack_count;
  std::optional<uint32_t> zone_count;
  std::optional<uint32_t> monitor_count;
  std::optional<uint32_t> gateway_count;
  std::optional<uint32_t> group_count;
  std::optional<uint32_t> base_port;
  bool has_body_dirs = false;  // A cluster that has them keeps them.
  SettingValues settings;
};

// Call this before bring_up(), and before anything is created.
void check_shape(const ClusterShape& shape, const std::filesystem::path& directory);

// Creates the cluster or adds servers to it, ends every injected fault, starts the servers that do
// not run, and returns when every group is active. Running servers restart only if the settings
// change. If a server fails, those that it started are stopped. After a timeout they keep running,
// because the remedy may be a command such as `picket accept-loss`.
void bring_up(LocalCluster& cluster, const ClusterShape& shape, double timeout_s);

// Stops every server and ends every injected fault. The data stays.
void bring_down(LocalCluster& cluster);

}  // namespace picket
