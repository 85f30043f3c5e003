// An inventory: the hosts of a cluster with their racks and roles, in a TOML file.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "config/config_file.h"

namespace picket {

inline constexpr size_t kMaxInventoryHostCount = 10'000;
inline constexpr size_t kMaxDataDirCount = 90;

struct InventoryHost {
  std::string name;
  std::string address;  // Without a port.
  std::string rack;     // A number or a name. Empty on a host without nodes, if it was not given.
  std::string zone;     // A number or a name, or empty.
  bool is_monitor = false;
  bool is_gateway = false;
  std::vector<std::string> node_data_dirs;  // One node for each.
  std::vector<std::string> node_body_dirs;  // As long as `node_data_dirs`, or empty.
  std::vector<double> node_weights;         // As long as `node_data_dirs`, or empty.
  std::string monitor_data_dir;
  uint64_t base_port = 0;
  uint64_t gateway_port = 0;
  std::string listen_host;
  std::string status_host;
};

// A key of a host that names a failure domain.
struct DomainKey {
  std::string_view name;
  std::string InventoryHost::* field;
};
inline constexpr DomainKey kRackKey{"rack", &InventoryHost::rack};
inline constexpr DomainKey kZoneKey{"zone", &InventoryHost::zone};

struct Inventory {
  std::vector<InventoryHost> hosts;
  SettingValues settings;
};

// Throws StatusError, which names the file, the line and the key.
Inventory load_inventory(const std::string& path);

// Expands each numeric range: "store{08..10}" is store08, store09 and store10.
std::vector<std::string> expand_host_pattern(const std::string& pattern);

}  // namespace picket
