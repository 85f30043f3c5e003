// The configuration of a server. Every role accepts every key and ignores those of other roles, so
// that one set of tuning values can be given to a whole cluster.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/settings.h"
#include "client/client_settings.h"
#include "config/config_file.h"
#include "config/connection_config.h"
#include "disk/file_disk.h"
#include "gateway/gateway_settings.h"
#include "monitor/monitor_settings.h"
#include "net/net_settings.h"
#include "node/node_settings.h"
#include "store/store_settings.h"

namespace picket {

inline constexpr uint64_t kMaxServerId = 65535;

class ServerConfig {
 public:
  static constexpr uint64_t kUnsetId = UINT64_MAX;

  // Holds the defaults.
  ServerConfig();
  // Throws StatusError.
  ServerConfig(std::string config_path, const SettingValues& overrides);
  ServerConfig(const ServerConfig&) = delete;
  ServerConfig& operator=(const ServerConfig&) = delete;

  [[nodiscard]] const SettingRegistry& get_registry() const { return registry_; }
  // Throws StatusError unless the configuration sets each of `keys`.
  void require_keys(const std::vector<std::string>& keys) const;
  // Makes the cluster map's overrides current. A key that they no longer name returns to the value
  // of the file. Cheap if they did not change.
  void apply_overrides(const SettingValues& overrides);
  // Returns the value that the override of `name` has replaced, if there is one.
  [[nodiscard]] std::optional<std::string> find_base_value(const std::string& name) const;

  // Checks a tuning value that is meant for every server of a cluster.
  static Status validate_shared_setting(const std::string& name, const std::string& value);
  // Also checks `values` against each other, and against the defaults of the others.
  static Status validate_shared_settings(const SettingValues& values);
  // Checks a value for a running cluster.
  static Status validate_override(const std::string& name, const std::string& value);

  std::string path;
  SettingValues command_line_values;  // They take precedence over the file at `path`.
  uint64_t id = kUnsetId;
  std::string listen_address;
  std::string advertise_address;
  std::string status_address;
  std::string data_dir;
  std::string body_dir;
  std::string host;
  uint64_t rack = 0;
  uint64_t zone = kUnsetId;
  double weight = 0;  // 0 if unset.
  std::string log_level = "info";
  // Off if empty. It lets whoever can write the file slow the disk and drop messages, so only test
  // clusters set it (journal/disk-io.md).
  std::string fault_injection_file;
  bool skip_unreadable_data = false;

  ConnectionConfig connection;
  NetSettings net;
  DiskSettings disk;
  StoreSettings store;
  NodeSettings node;
  MonitorSettings monitor;
  ClientSettings client;
  GatewaySettings gateway;

 private:
  [[nodiscard]] Status validate_file_values() const;

  SettingRegistry registry_;
  SettingValues overrides_;
  SettingValues overridden_values_;
};

// Returns those of `values` that client.toml accepts.
SettingValues select_client_settings(const SettingValues& values);

}  // namespace picket
