// The keys that every configuration file has: where the monitors are, and how to authenticate.
#pragma once

#include <string>
#include <vector>

#include "base/settings.h"
#include "picket/result.h"

namespace picket {

struct ConnectionConfig {
  std::string monitors;
  std::string credential_file;

  void register_settings(SettingRegistry& registry);

  // A failure of these names `config_path` and the key.

  // Indexed by monitor id. The address of a removed monitor is empty.
  [[nodiscard]] Result<std::vector<std::string>> get_monitor_addresses(
      const std::string& config_path) const;
  [[nodiscard]] Result<std::string> read_credential(const std::string& config_path) const;
};

// True for "host:port", with an IPv6 host in brackets.
bool is_valid_address(const std::string& address);

}  // namespace picket
