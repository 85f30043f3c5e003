#include "deploy/deployment.h"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <nlohmann/json.hpp>
#include <set>

#include "config/small_file.h"
#include "config/status_error.h"
#include "deploy/cluster_secrets.h"
#include "deploy/layout_checks.h"
#include "server/server_config.h"

namespace picket {
namespace {

namespace fs = std::filesystem;

constexpr const char* kGenerator = "picket deploy";
constexpr int kFormatVersion = 1;
// Offsets from a host's base_port. A server's status port is its own plus kStatusPortOffset.
constexpr uint64_t kMonitorPortOffset = 0;
constexpr uint64_t kNodePortOffset = 1;
constexpr uint64_t kGatewayPortOffset = 99;
constexpr uint64_t kStatusPortOffset = 100;

// What must not change between runs. The index of a name in its list is the server's id.
struct DeploymentState {
  int format_version = kFormatVersion;
  uint64_t initial_node_count = 0;
  std::map<std::string, std::vector<std::string>> servers;  // By role.
  // By host. The index of a directory selects the node's port and the name of its file.
  std::map<std::string, std::vector<std::string>> data_dirs;
  std::map<std::string, uint64_t> rack_numbers;  // Of the named racks.
  // By host: the names in its certificate, if they go beyond the host's own.
  std::map<std::string, std::vector<std::string>> certificate_domains;

  NLOHMANN_DEFINE_TYPE_INTRUSIVE_WITH_DEFAULT(DeploymentState, format_version, initial_node_count,
                                              servers, data_dirs, rack_numbers, certificate_domains)
};

struct PlannedServer {
  DeployedServer server;
  CredentialRole credential_role;
  const InventoryHost* host;
  SettingValues values;
};

DeploymentState load_state(const fs::path& path) {
  if (!fs::exists(path)) return {};
  try {
    const auto document = nlohmann::json::parse(get_or_throw(read_small_file(path)));
    DeploymentState state = document;
    // Only keys of later versions may be missing: without these, ids would be issued again.
    document.at("format_version").get_to(state.format_version);
    document.at("servers").get_to(state.servers);
    document.at("data_dirs").get_to(state.data_dirs);
    if (state.format_version == kFormatVersion) return state;
    throw_error(StatusCode::kCorruption, "{} has format version {}, and this program reads {}",
                path.string(), state.format_version, kFormatVersion);
  } catch (const nlohmann::json::exception& error) {
    throw_error(StatusCode::kCorruption, "{}: {}", path.string(), error.what());
  }
}

size_t find_or_append(std::vector<std::string>& names, const std::string& name) {
  const size_t index = std::ranges::find(names, name) - names.begin();
  if (index == names.size()) names.push_back(name);
  return index;
}

// Hosts with the old files and hosts with the new ones must agree on the number of their rack.
void update_rack_spellings(DeploymentState& state, const Inventory& inventory) {
  for (const InventoryHost& host : inventory.hosts) {
    if (host.rack.empty() || state.rack_numbers.contains(host.rack)) continue;
    const auto old = std::ranges::find_if(state.rack_numbers, [&](const auto& item) {
      return boost::iequals(item.first, host.rack);
    });
    if (old == state.rack_numbers.end()) continue;
    const uint64_t number = state.rack_numbers.extract(old).mapped();
    state.rack_numbers[host.rack] = number;
  }
}

// A named rack gets the lowest number that is free, and keeps it.
void number_racks(DeploymentState& state, const Inventory& inventory) {
  update_rack_spellings(state, inventory);
  std::set<uint64_t> numbers;
  for (const InventoryHost& host : inventory.hosts) {
    if (const auto number = parse_unsigned<uint16_t>(host.rack)) numbers.insert(*number);
  }
  for (const auto& [name, number] : state.rack_numbers) {
    if (numbers.insert(number).second) continue;
    if (std::ranges::count(inventory.hosts, name, &InventoryHost::rack) == 0) continue;
    throw_error(StatusCode::kInvalidArgument, "rack {} is the number that rack {} has been given",
                number, name);
  }
  uint64_t number = 0;
  for (const InventoryHost& host : inventory.hosts) {
    if (host.node_data_dirs.empty() || parse_unsigned<uint16_t>(host.rack) ||
        state.rack_numbers.contains(host.rack)) {
      continue;
    }
    while (!numbers.insert(number).second) ++number;
    state.rack_numbers[host.rack] = number;
  }
}

PlannedServer plan_server(DeploymentState& state, const InventoryHost& host,
                          CredentialRole credential_role, const std::string& role,
                          const std::string& config_name, uint64_t port_offset) {
  const size_t known_count = state.servers[role].size();
  const size_t id = find_or_append(state.servers[role], host.name + "/" + config_name);
  const uint64_t port = role == "gateway" ? host.gateway_port : host.base_port + port_offset;
  const DeployedServer server{
      .role = role,
      .id = id,
      .host = host.name,
      .config_name = config_name,
      .address = fmt::format("{}:{}", host.address, port),
      .status_address =
          fmt::format("{}:{}", host.status_host, host.base_port + port_offset + kStatusPortOffset),
      .rack_name = host.rack,
      .is_new = id >= known_count};
  return {server,
          credential_role,
          &host,
          {{"id", fmt::to_string(id)},
           {"listen_address",
            fmt::format("{}:{}", host.listen_host.empty() ? "[::]" : host.listen_host, port)},
           {"status_address", server.status_address}}};
}

void plan_host(DeploymentState& state, const InventoryHost& host,
               std::vector<PlannedServer>& plan) {
  if (host.is_monitor) {
    plan.push_back(plan_server(state, host, CredentialRole::kMonitor, "monitor", "monitor.toml",
                               kMonitorPortOffset));
    plan.back().values["data_dir"] = host.monitor_data_dir;
  }
  for (size_t disk = 0; disk < host.node_data_dirs.size(); ++disk) {
    const std::string& data_dir = host.node_data_dirs[disk];
    const auto number = parse_unsigned<uint16_t>(host.rack);
    const uint64_t rack = number ? *number : state.rack_numbers.at(host.rack);
    const size_t index = find_or_append(state.data_dirs[host.name], data_dir);
    if (index >= kMaxDataDirCount) {
      throw_error(StatusCode::kInvalidArgument, "host {} has had more than {} data directories",
                  host.name, kMaxDataDirCount);
    }
    PlannedServer node = plan_server(state, host, CredentialRole::kNode, "node",
                                     fmt::format("node-{}.toml", index), kNodePortOffset + index);
    node.values.insert({{"advertise_address", node.server.address},
                        {"data_dir", data_dir},
                        {"host", host.name},
                        {"rack", fmt::to_string(rack)},
                        {"weight", fmt::to_string(host.node_weights[disk])}});
    node.server.rack = rack;
    plan.push_back(std::move(node));
  }
  if (host.is_gateway) {
    plan.push_back(plan_server(state, host, CredentialRole::kGateway, "gateway", "gateway.toml",
                               kGatewayPortOffset));
  }
}

// Returns the settings that every server gets.
SettingValues plan_cluster(DeploymentState& state, const Inventory& inventory,
                           const std::vector<PlannedServer>& plan) {
  std::vector<std::string> monitor_addresses;
  size_t node_count = 0;
  for (const PlannedServer& planned : plan) {
    const DeployedServer& server = planned.server;
    if (server.role == "node") ++node_count;
    if (server.role != "monitor") continue;
    monitor_addresses.resize(std::max(monitor_addresses.size(), server.id + 1));
    monitor_addresses[server.id] = server.address;
  }
  if (monitor_addresses.empty() || node_count < kReplicaCount) {
    throw_error(StatusCode::kInvalidArgument,
                "a cluster needs 1 monitor and {} nodes, and the inventory has {} and {}",
                kReplicaCount, monitor_addresses.size(), node_count);
  }
  // The inventory may have shrunk before the cluster was first started.
  if (state.initial_node_count == 0 || state.initial_node_count > node_count) {
    state.initial_node_count = node_count;
  }
  SettingValues shared = inventory.settings;
  shared.insert({{"monitors", fmt::to_string(fmt::join(monitor_addresses, ","))},
                 {"initial_node_count", fmt::to_string(state.initial_node_count)}});
  if (parse_unsigned<uint64_t>(shared.at("initial_node_count")) > node_count) {
    throw_error(StatusCode::kInvalidArgument,
                "initial_node_count is {}, but the inventory has only {} nodes",
                shared.at("initial_node_count"), node_count);
  }
  return shared;
}

// Returns what a certificate needs for virtual-hosted S3 requests to `host`.
std::vector<std::string> list_domains(const InventoryHost& host, const SettingValues& shared) {
  std::vector<std::string> domains;
  if (!host.is_gateway || !shared.contains("gateway_domains")) return domains;
  for (const std::string& domain : split_list(shared.at("gateway_domains"))) {
    if (!domain.empty()) domains.insert(domains.end(), {domain, "*." + domain});
  }
  return domains;
}

// Removes each certificate whose domains have changed, so that it is issued again.
void update_certificate_domains(DeploymentState& state, const Inventory& inventory,
                                const SettingValues& shared, const fs::path& hosts_directory) {
  for (const InventoryHost& host : inventory.hosts) {
    const std::vector<std::string> domains = list_domains(host, shared);
    if (std::exchange(state.certificate_domains[host.name], domains) != domains) {
      fs::remove(hosts_directory / host.name / kCertificateFileName);
    }
    if (domains.empty()) state.certificate_domains.erase(host.name);
  }
}

void write_prometheus_targets(const fs::path& path, const std::vector<DeployedServer>& servers) {
  nlohmann::json targets = nlohmann::json::array();
  for (const DeployedServer& server : servers) {
    const bool is_wildcard =
        server.status_address.starts_with("0.0.0.0:") || server.status_address.starts_with("[::]:");
    const std::string address =
        is_wildcard ? server.get_status_address_at_host() : server.status_address;
    targets.push_back({{"targets", nlohmann::json::array({address})},
                       {"labels",
                        {{"role", server.role},
                         {"server_id", fmt::to_string(server.id)},
                         {"host", server.host},
                         {"rack", server.rack_name}}}});
  }
  throw_if_failed(write_small_file(path, targets.dump(2) + "\n", kPublicFileMode));
}

void write_server(const ClusterSecrets& secrets, const fs::path& directory,
                  const PlannedServer& planned, const SettingValues& shared) {
  create_private_directory(directory);
  std::string address = planned.host->address;
  std::erase_if(address, [](char character) { return character == '[' || character == ']'; });
  SettingValues values = planned.values;
  values.insert(shared.begin(), shared.end());
  values.merge(secrets.write_credential(directory, planned.credential_role));
  fs::remove(directory / "admin.credential");  // Version 0.2 gave one to each gateway.
  std::vector<std::string> names = list_domains(*planned.host, shared);
  names.insert(names.begin(), {planned.host->name, address});
  values.merge(secrets.write_certificate(directory, names));
  write_config_file(directory / planned.server.config_name, values, kGenerator);
}

void write_client(const ClusterSecrets& secrets, const fs::path& directory, CredentialRole role,
                  const SettingValues& shared) {
  create_private_directory(directory);
  SettingValues values = select_client_settings(shared);
  values["monitors"] = shared.at("monitors");
  values.merge(secrets.write_credential(directory, role));
  values.merge(secrets.write_authority(directory));
  write_config_file(directory / "client.toml", values, kGenerator);
}

// Removes the configuration files of the servers that the inventory no longer has.
void remove_stale_files(const DeploymentState& state, const std::vector<PlannedServer>& plan,
                        const fs::path& hosts_directory) {
  auto stale_servers = state.servers;
  for (const PlannedServer& planned : plan) {
    stale_servers[planned.server.role][planned.server.id].clear();
  }
  for (const auto& [role, names] : stale_servers) {
    for (const std::string& name : names) {
      if (!name.empty()) fs::remove(hosts_directory / name);
    }
  }
}

}  // namespace

std::vector<DeployedServer> write_deployment(const Inventory& inventory,
                                             const std::string& output_directory) {
  const fs::path output = output_directory;
  DeploymentState state = load_state(output / "state.json");
  const bool is_new = state.servers.empty();
  number_racks(state, inventory);
  std::vector<PlannedServer> plan;
  for (const InventoryHost& host : inventory.hosts) plan_host(state, host, plan);
  const SettingValues shared = plan_cluster(state, inventory, plan);
  std::vector<DeployedServer> servers;
  std::ranges::transform(plan, std::back_inserter(servers), &PlannedServer::server);
  check_layout(inventory, servers);

  create_private_directory(output);
  const ClusterSecrets secrets(output / "secrets", is_new);
  update_certificate_domains(state, inventory, shared, output / "hosts");
  throw_if_failed(
      write_small_file(output / "state.json", nlohmann::json(state).dump(2), kSecretFileMode));
  for (const PlannedServer& planned : plan) {
    write_server(secrets, output / "hosts" / planned.host->name, planned, shared);
  }
  write_client(secrets, output / "client", CredentialRole::kClient, shared);
  write_client(secrets, output / "admin", CredentialRole::kAdmin, shared);
  write_prometheus_targets(output / "prometheus-targets.json", servers);
  remove_stale_files(state, plan, output / "hosts");
  return servers;
}

}  // namespace picket
