#include "simulation/cluster/settings.h"

#include <stdexcept>

namespace picket::sim {

void Settings::apply_values(const SettingValues& values) {
  SettingRegistry registry;
  monitor.register_settings(registry);
  node.register_settings(registry);
  store.register_settings(registry);
  client.register_settings(registry);
  for (const auto& [name, value] : values) {
    if (const Status status = registry.set(name, value); !status.ok()) {
      throw std::invalid_argument(status.message());
    }
  }
}

}  // namespace picket::sim
