#include "deploy/inventory.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <regex>
#include <set>

#include "config/connection_config.h"
#include "config/status_error.h"
#include "config/toml_table.h"
#include "server/server_config.h"

namespace picket {
namespace {

constexpr size_t kMaxHostNameBytes = 253;

// The keys of one [[hosts]] table. The top level of the file sets their defaults.
struct HostKeys {
  std::string names;
  std::string address;
  std::string rack;
  std::string zone;
  std::string weight;
  std::string roles = "node";
  std::string data_dirs = "/var/lib/picket/node-0";
  std::string body_dirs;
  std::string monitor_data_dir = "/var/lib/picket/monitor";
  uint64_t base_port = 7400;
  uint64_t gateway_port = 9000;
  std::string listen_host;
  std::string status_host = "127.0.0.1";
};

void read_host_keys(const toml::table& table, const std::string& path, HostKeys& keys) {
  SettingRegistry registry;
  registry.add("names", keys.names, {}, "");
  registry.add("address", keys.address, {}, "");
  registry.add("rack", keys.rack, {}, "");
  registry.add("zone", keys.zone, {}, "");
  registry.add("weight", keys.weight, {}, "");
  registry.add("roles", keys.roles, {}, "");
  registry.add("data_dirs", keys.data_dirs, {}, "");
  registry.add("body_dirs", keys.body_dirs, {}, "");
  registry.add("monitor_data_dir", keys.monitor_data_dir, {}, "");
  registry.add("base_port", keys.base_port, 1, 65000, "");
  registry.add("gateway_port", keys.gateway_port, 1, 65535, "");
  registry.add("listen_host", keys.listen_host, {}, "");
  registry.add("status_host", keys.status_host, {}, "");
  for (const auto& [key, node] : table) {
    std::vector<std::string> items;
    if (const toml::array* weights = key == "weight" ? node.as_array() : nullptr) {
      for (const toml::node& item : *weights) {
        items.push_back(get_or_throw(convert_to_text(key, item, path)));
      }
    } else {
      items.push_back(get_or_throw(convert_to_text(key, node, path)));
    }
    const std::string value = fmt::to_string(fmt::join(items, ","));
    throw_if_failed(add_location(apply_settings({{std::string(key), value}}, registry), key, path));
  }
}

SettingValues read_settings(const toml::table& table, const std::string& path) {
  SettingValues settings;
  for (const auto& [key, node] : table) {
    const std::string name(key);
    const std::string value = get_or_throw(convert_to_text(key, node, path));
    throw_if_failed(add_location(ServerConfig::validate_shared_setting(name, value), key, path));
    settings[name] = value;
  }
  if (const Status status = ServerConfig::validate_shared_settings(settings); !status.ok()) {
    throw_error(status.code(), "{}: {}", path, status.message());
  }
  return settings;
}

// `text` has one weight for all `count` directories, or one for each. It may be empty.
std::vector<double> parse_weights(const std::string& text, size_t count) {
  std::vector<double> weights;
  if (text.empty()) return weights;
  for (const std::string& item : split_list(text)) {
    SettingRegistry registry;
    registry.add("weight", weights.emplace_back(1), 0.01, 1000.0, "");
    throw_if_failed(apply_settings({{"weight", item}}, registry));
  }
  if (weights.size() != 1 && weights.size() != count) {
    throw_error(StatusCode::kInvalidArgument,
                "weight must be one number, or a list as long as data_dirs ({}), not {:?}", count,
                text);
  }
  weights.resize(count, weights.front());
  return weights;
}

// Returns a number in its shortest form, so that "07" and 7 are one rack or zone.
std::string parse_domain(std::string_view key, const std::string& text) {
  static const std::regex kDomainName("([A-Za-z][A-Za-z0-9_.-]{0,62})?");
  if (const auto number = parse_unsigned<uint16_t>(text)) return fmt::to_string(*number);
  if (text.size() <= kMaxHostNameBytes && std::regex_match(text, kDomainName)) return text;
  throw_error(StatusCode::kInvalidArgument,
              "{} must be a number up to {}, or a name of up to 63 letters, digits, '_', '.' and "
              "'-' that starts with a letter, not {:?}",
              key, kMaxServerId, text);
}

void check_bind_host(std::string_view key, const std::string& host) {
  if (is_valid_address(host + ":1")) return;
  throw_error(StatusCode::kInvalidArgument,
              "{} must be a host without a port, and with IPv6 in brackets, not {:?}", key, host);
}

std::vector<std::string> parse_body_dirs(const std::string& text, size_t count) {
  if (text.empty()) return {};
  std::vector<std::string> directories = split_list(text);
  if (directories.size() != count || std::ranges::count(directories, "") != 0) {
    throw_error(StatusCode::kInvalidArgument,
                "body_dirs must list one directory for each of data_dirs ({}), not {:?}", count,
                text);
  }
  return directories;
}

// Returns a host that has everything but its name and address.
InventoryHost make_host(const HostKeys& keys) {
  check_bind_host("status_host", keys.status_host);
  if (!keys.listen_host.empty()) check_bind_host("listen_host", keys.listen_host);
  InventoryHost host{.rack = parse_domain("rack", keys.rack),
                     .zone = parse_domain("zone", keys.zone),
                     .monitor_data_dir = keys.monitor_data_dir,
                     .base_port = keys.base_port,
                     .gateway_port = keys.gateway_port,
                     .listen_host = keys.listen_host,
                     .status_host = keys.status_host};
  for (const std::string& role : split_list(keys.roles)) {
    if (role == "monitor") {
      host.is_monitor = true;
    } else if (role == "gateway") {
      host.is_gateway = true;
    } else if (role == "node") {
      host.node_data_dirs = split_list(keys.data_dirs);
      std::set<std::string> distinct(host.node_data_dirs.begin(), host.node_data_dirs.end());
      distinct.erase("");
      if (distinct.empty() || distinct.size() != host.node_data_dirs.size() ||
          distinct.size() > kMaxDataDirCount) {
        throw_error(StatusCode::kInvalidArgument,
                    "data_dirs must list 1 to {} different directories, not {:?}", kMaxDataDirCount,
                    keys.data_dirs);
      }
      host.node_body_dirs = parse_body_dirs(keys.body_dirs, host.node_data_dirs.size());
      host.node_weights = parse_weights(keys.weight, host.node_data_dirs.size());
      if (keys.rack.empty()) {
        throw_error(StatusCode::kInvalidArgument, "a host with the role node needs the key rack");
      }
    } else {
      throw_error(StatusCode::kInvalidArgument,
                  "roles may list monitor, node and gateway, not {:?}", role);
    }
  }
  return host;
}

// Two spellings of one rack or zone would be two failure domains, each with its own copy.
void check_spelling(const DomainKey& key, const InventoryHost& host, const Inventory& inventory) {
  const std::string& name = host.*key.field;
  for (const InventoryHost& other : inventory.hosts) {
    if (other.*key.field == name || !boost::iequals(other.*key.field, name)) continue;
    throw_error(StatusCode::kInvalidArgument,
                "{0} {1:?} and {0} {2:?} of host {3} differ only in case: use one spelling for one "
                "{0}, and different names for two",
                key.name, name, other.*key.field, other.name);
  }
}

void add_hosts(const HostKeys& keys, std::set<std::string>& names, Inventory& inventory) {
  static const std::regex kHostName("[A-Za-z0-9_][A-Za-z0-9_.-]*");
  InventoryHost host = make_host(keys);
  for (const DomainKey& key : {kRackKey, kZoneKey}) check_spelling(key, host, inventory);
  const size_t previous_count = names.size();
  for (const std::string& pattern : split_list(keys.names)) {
    for (const std::string& name : expand_host_pattern(pattern)) {
      if (!std::regex_match(name, kHostName)) {
        throw_error(StatusCode::kInvalidArgument,
                    "names must be host names or IPv4 addresses, without a port, not {:?}", name);
      }
      if (!names.insert(boost::to_lower_copy(name)).second) {
        throw_error(StatusCode::kInvalidArgument,
                    "host {} is listed twice; give it all of its roles in one table", name);
      }
      host.name = name;
      host.address = keys.address.empty() ? name : keys.address;
      inventory.hosts.push_back(host);
    }
    if (names.size() > kMaxInventoryHostCount) {
      throw_error(StatusCode::kInvalidArgument, "more than {} hosts", kMaxInventoryHostCount);
    }
  }
  if (names.size() == previous_count) {
    throw_error(StatusCode::kInvalidArgument, "the key names must list at least one host");
  }
  if (!keys.address.empty() &&
      (names.size() > previous_count + 1 || !is_valid_address(keys.address + ":1"))) {
    throw_error(StatusCode::kInvalidArgument,
                "address must be that of a single host, without a port and with IPv6 in brackets, "
                "not {:?}",
                keys.address);
  }
}

}  // namespace

std::vector<std::string> expand_host_pattern(const std::string& pattern) {
  static const std::regex kRange(R"(\{([0-9]{1,9})\.\.([0-9]{1,9})\})");
  if (pattern.size() > kMaxHostNameBytes) {
    throw_error(StatusCode::kInvalidArgument, "a host name is longer than {} bytes",
                kMaxHostNameBytes);
  }
  std::smatch match;
  if (!std::regex_search(pattern, match, kRange)) return {pattern};
  const uint64_t first = std::stoul(match[1]);
  const uint64_t last = std::stoul(match[2]);
  const std::vector<std::string> suffixes = expand_host_pattern(match.suffix());
  if (last < first || (last - first + 1) * suffixes.size() > kMaxInventoryHostCount) {
    throw_error(StatusCode::kInvalidArgument, "{:?} must expand to 1 to {} hosts", pattern,
                kMaxInventoryHostCount);
  }
  std::vector<std::string> names;
  for (uint64_t number = first; number <= last; ++number) {
    for (const std::string& suffix : suffixes) {
      names.push_back(
          fmt::format("{}{:0{}}{}", match.prefix().str(), number, match.length(1), suffix));
    }
  }
  return names;
}

Inventory load_inventory(const std::string& path) {
  toml::table file = get_or_throw(parse_toml_file(path));
  if (!file["hosts"].is_array_of_tables()) {
    throw_error(StatusCode::kInvalidArgument, "{}: expected one or more [[hosts]] tables", path);
  }
  const toml::array host_tables = std::move(*file["hosts"].as_array());
  file.erase("hosts");
  Inventory inventory;
  if (const toml::table* settings = file["settings"].as_table()) {
    inventory.settings = read_settings(*settings, path);
    file.erase("settings");
  }
  HostKeys defaults;
  read_host_keys(file, path, defaults);
  std::set<std::string> names;
  for (const toml::node& table : host_tables) {
    HostKeys keys = defaults;
    read_host_keys(*table.as_table(), path, keys);
    try {
      add_hosts(keys, names, inventory);
    } catch (const StatusError& error) {
      throw_error(error.get_code(), "{}:{}: {}", path, table.source().begin.line, error.what());
    }
  }
  return inventory;
}

}  // namespace picket
