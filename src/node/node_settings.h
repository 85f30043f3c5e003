// The tuning settings of a storage node.
#pragma once

#include "base/settings.h"

namespace picket {

struct NodeSettings {
  void register_settings(SettingRegistry& registry);
};

}  // namespace picket
