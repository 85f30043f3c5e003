#include "config/connection_config.h"

#include <fmt/format.h>

#include <algorithm>

#include "config/config_file.h"
#include "config/small_file.h"

namespace picket {

void ConnectionConfig::register_settings(SettingRegistry& registry) {
  registry
      .add("monitors", monitors, {},
           "The monitors' addresses (\"host:port\"), in order of id. \"\" skips an id.")
      .is_tunable = false;
  registry.add("credential_file", credential_file, {}, "The file that holds the credential.")
      .is_tunable = false;
}

Result<std::vector<std::string>> ConnectionConfig::get_monitor_addresses(
    const std::string& config_path) const {
  std::vector<std::string> addresses = split_list(monitors);
  const auto is_allowed = [](const std::string& address) {
    return address.empty() || is_valid_address(address);
  };
  if (std::ranges::all_of(addresses, is_allowed) &&
      std::ranges::any_of(addresses, is_valid_address)) {
    return addresses;
  }
  return Status(StatusCode::kInvalidArgument,
                fmt::format("{}: monitors must be a list of \"host:port\" addresses, not {:?}",
                            config_path, monitors));
}

Result<std::string> ConnectionConfig::read_credential(const std::string& config_path) const {
  if (credential_file.empty()) {
    return Status(StatusCode::kInvalidArgument,
                  fmt::format("{}: credential_file must name a file from `picket deploy` or "
                              "`picket local up`",
                              config_path));
  }
  Result<std::string> credential = read_secret_file(credential_file);
  if (credential.ok()) return credential;
  return Status(credential.status().code(),
                fmt::format("{}: credential_file: {}", config_path, credential.status().message()));
}

bool is_valid_address(const std::string& address) {
  const size_t separator = address.rfind(':');
  if (separator == 0 || separator == std::string::npos) return false;
  const std::string host = address.substr(0, separator);
  const bool is_bracketed = host.starts_with('[') && host.ends_with(']');
  return host.find_first_of(is_bracketed ? " /," : " /,:") == std::string::npos &&
         parse_unsigned<uint16_t>(address.substr(separator + 1)).has_value();
}

}  // namespace picket
