#include "server/server_config.h"

#include <algorithm>
#include <array>

#include "base/log.h"
#include "config/status_error.h"
#include "io/descriptor_budget.h"
#include "server/logging.h"

namespace picket {
namespace {

// The keys that identify one server, or a file that only it may use.
constexpr std::array kIdentityKeys{
    "id",       "listen_address",  "advertise_address", "data_dir",
    "host",     "source_address",  "disk_marker_file",  "rack",
    "monitors", "credential_file", "status_address",    "fault_injection_file",
    "zone",     "body_dir"};

}  // namespace

ServerConfig::ServerConfig() {
  const auto add_text = [this](const std::string& name, std::string& field, const char* help) {
    registry_.add(name, field, {}, help).is_tunable = false;
  };
  auto& id_setting =
      registry_.add("id", id, 0, kMaxServerId, "Unique among the servers of this role.");
  id_setting.is_tunable = false;
  id_setting.format = [this] { return id == kUnsetId ? "" : fmt::to_string(id); };
  add_text("listen_address", listen_address, "The \"host:port\" that the server binds.");
  add_text("advertise_address", advertise_address,
           "The \"host:port\" at which others reach the node, if that is not listen_address.");
  add_text("status_address", status_address,
           "The \"host:port\" for metrics, health checks and the status page. Empty: off.");
  add_text("data_dir", data_dir, "The directory of the node's or monitor's data.");
  add_text("body_dir", body_dir,
           "A second directory, on a hard disk, for the node's large bodies. Empty: data_dir holds "
           "them.");
  add_text("fault_injection_file", fault_injection_file,
           "For tests: the file through which faults are injected. Empty disables them.");
  registry_
      .add("skip_unreadable_data", skip_unreadable_data,
           "For one start: discards unreadable blocks of the log, without asking other servers.")
      .is_tunable = false;
  add_text("host", host, "The name of the node's machine. Empty: the system's host name.");
  registry_.add("rack", rack, 0, kMaxServerId, "The node's failure domain.").is_tunable = false;
  auto& zone_setting =
      registry_.add("zone", zone, 0, kMaxServerId, "The failure domain above the node's rack.");
  zone_setting.is_tunable = false;
  zone_setting.format = [this] { return zone == kUnsetId ? "" : fmt::to_string(zone); };
  auto& weight_setting =
      registry_.add("weight", weight, 0.01, 1000.0,
                    "The node's share of the data. Unset: it follows the capacity.");
  weight_setting.is_tunable = false;
  weight_setting.format = [this] { return weight == 0 ? "" : fmt::to_string(weight); };
  registry_.add("log_level", log_level, {"debug", "info", "warning", "error"},
                "The least severe messages that are logged.");
  connection.register_settings(registry_);
  net.register_settings(registry_);
  disk.register_settings(registry_);
  store.register_settings(registry_);
  node.register_settings(registry_);
  monitor.register_settings(registry_);
  client.register_settings(registry_);
  gateway.register_settings(registry_);
}

ServerConfig::ServerConfig(std::string config_path, const SettingValues& overrides)
    : ServerConfig() {
  path = std::move(config_path);
  command_line_values = overrides;
  throw_if_failed(load_config_file(path, overrides, registry_));
  disk.max_open_files =
      std::min<uint64_t>(disk.max_open_files, get_descriptor_budget().cached_file_count);
  for (const char* key : {"listen_address", "advertise_address", "status_address"}) {
    const std::string address = registry_.get_settings().at(key).format();
    if (!address.empty() && !is_valid_address(address)) {
      throw_error(StatusCode::kInvalidArgument, "{}: {} must be \"host:port\", not {:?}", path, key,
                  address);
    }
  }
  if (const Status status = validate_file_values(); !status.ok()) {
    throw_error(status.code(), "{}: {}", path, status.message());
  }
}

Status ServerConfig::validate_file_values() const {
  if (monitor.erasure_code == "off") return node.timings.validate_timings();
  return {StatusCode::kInvalidArgument,
          fmt::format("erasure_code is not read from a configuration: run `picket settings set "
                      "erasure_code={}` on the running cluster",
                      monitor.erasure_code)};
}

void ServerConfig::require_keys(const std::vector<std::string>& keys) const {
  for (const std::string& key : keys) {
    const SettingRegistry::Setting& setting = registry_.get_settings().at(key);
    if (setting.format().empty()) {
      throw_error(StatusCode::kInvalidArgument, "{}: the key {} is required ({}). {}", path, key,
                  setting.allowed_values, setting.description);
    }
  }
}

void ServerConfig::apply_overrides(const SettingValues& overrides) {
  if (overrides == overrides_) return;
  overrides_ = overrides;
  for (const auto& [name, value] : std::exchange(overridden_values_, {})) {
    registry_.get_settings().at(name).parse(value);
  }
  for (const auto& [name, value] : overrides) {
    // A monitor of another version may have accepted a setting that this one does not.
    if (const Status status = validate_override(name, value); !status.ok()) {
      log(LogLevel::kWarning, "ignoring a setting of the cluster map: {}", status.message());
      continue;
    }
    const SettingRegistry::Setting& setting = registry_.get_settings().at(name);
    overridden_values_[name] = setting.format();
    setting.parse(value);
  }
  set_log_level(log_level);
  log(LogLevel::kInfo, "the cluster map overrides {} settings", overridden_values_.size());
}

std::optional<std::string> ServerConfig::find_base_value(const std::string& name) const {
  const auto found = overridden_values_.find(name);
  if (found == overridden_values_.end()) return std::nullopt;
  return found->second;
}

Status ServerConfig::validate_shared_setting(const std::string& name, const std::string& value) {
  if (std::ranges::count(kIdentityKeys, name) != 0) {
    return {StatusCode::kInvalidArgument,
            fmt::format("{} is generated for each server, and cannot be set for all", name)};
  }
  ServerConfig scratch;
  return apply_settings({{name, value}}, scratch.registry_);
}

Status ServerConfig::validate_shared_settings(const SettingValues& values) {
  for (const auto& [name, value] : values) {
    if (Status status = validate_shared_setting(name, value); !status.ok()) return status;
  }
  ServerConfig scratch;
  const Status status = apply_settings(values, scratch.registry_);
  return status.ok() ? scratch.validate_file_values() : status;
}

Status ServerConfig::validate_override(const std::string& name, const std::string& value) {
  ServerConfig scratch;
  Status status = apply_settings({{name, value}}, scratch.registry_);
  if (!status.ok() || scratch.registry_.get_settings().at(name).is_tunable) return status;
  return {StatusCode::kInvalidArgument,
          fmt::format("{} is read only at start-up; set it in the configuration file", name)};
}

SettingValues select_client_settings(const SettingValues& values) {
  SettingRegistry registry;
  NetSettings net;
  ClientSettings client;
  net.register_settings(registry);
  client.register_settings(registry);
  SettingValues selected = values;
  std::erase_if(selected,
                [&](const auto& entry) { return !registry.get_settings().contains(entry.first); });
  return selected;
}

}  // namespace picket
