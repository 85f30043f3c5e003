// The settings of every part of a simulated cluster.
#pragma once

#include <map>
#include <string>

#include "client/client_settings.h"
#include "monitor/monitor_settings.h"
#include "node/node_settings.h"
#include "store/store_settings.h"

namespace picket::sim {

// Names and values as in a configuration file.
using SettingValues = std::map<std::string, std::string>;

struct Settings {
  MonitorSettings monitor;
  NodeSettings node;
  StoreSettings store;
  ClientSettings client;

  // Throws std::invalid_argument for an unknown name or a value that is not allowed.
  void apply_values(const SettingValues& values);
};

}  // namespace picket::sim
