#include "deploy/deployment.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "config/small_file.h"
#include "config/status_error.h"
#include "deploy/cluster_secrets.h"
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

  NLOHMANN_DEFINE_TYPE_INTRUSIVE(DeploymentState, format_version, initial_node_count, servers,
                                 data_dirs)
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
    DeploymentState state = nlohmann::json::parse(get_or_throw(read_small_file(path)));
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

PlannedServer plan_server(DeploymentState& state, const InventoryHost& host,
                          CredentialRole credential_role, const std::string& role,
                          const std::string& config_name, uint64_t port_offset) {
  const size_t known_count = state.servers[role].size();
  const size_t id = find_or_append(state.servers[role], host.name + "/" + config_name);
  const uint64_t port = role == "gateway" ? host.gateway_port : host.base_port + port_offset;
  const std::string any_host = host.address.starts_with('[') ? "[::]" : "0.0.0.0";
  const DeployedServer server{
      .role = role,
      .id = id,
      .host = host.name,
      .config_name = config_name,
      .address = fmt::format("{}:{}", host.address, port),
      .status_address =
          fmt::format("{}:{}", host.status_host, host.base_port + port_offset + kStatusPortOffset),
      .is_new = id >= known_count};
  return {server,
          credential_role,
          &host,
          {{"id", fmt::to_string(id)},
           {"listen_address",
            fmt::format("{}:{}", host.listen_host.empty() ? any_host : host.listen_host, port)},
           {"status_address", server.status_address}}};
}

void plan_host(DeploymentState& state, const InventoryHost& host,
               std::vector<PlannedServer>& plan) {
  if (host.is_monitor) {
    plan.push_back(plan_server(state, host, CredentialRole::kMonitor, "monitor", "monitor.toml",
                               kMonitorPortOffset));
    plan.back().values["data_dir"] = host.monitor_data_dir;
  }
  for (const std::string& data_dir : host.node_data_dirs) {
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
                        {"rack", fmt::to_string(host.rack)},
                        {"weight", fmt::to_string(host.weight)}});
    plan.push_back(std::move(node));
  }
  if (host.is_gateway) {
    plan.push_back(plan_server(state, host, CredentialRole::kAdmin, "gateway", "gateway.toml",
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
  if (state.initial_node_count == 0) state.initial_node_count = node_count;
  SettingValues shared = inventory.settings;
  shared.insert({{"monitors", fmt::to_string(fmt::join(monitor_addresses, ","))},
                 {"initial_node_count", fmt::to_string(state.initial_node_count)}});
  return shared;
}

void write_server(const ClusterSecrets& secrets, const fs::path& directory,
                  const PlannedServer& planned, const SettingValues& shared) {
  create_private_directory(directory);
  std::string address = planned.host->address;
  std::erase_if(address, [](char character) { return character == '[' || character == ']'; });
  SettingValues values = planned.values;
  values.insert(shared.begin(), shared.end());
  values.merge(secrets.write_credential(directory, planned.credential_role));
  values.merge(secrets.write_certificate(directory, {planned.host->name, address}));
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
  std::vector<PlannedServer> plan;
  for (const InventoryHost& host : inventory.hosts) plan_host(state, host, plan);
  const SettingValues shared = plan_cluster(state, inventory, plan);

  create_private_directory(output);
  const ClusterSecrets secrets(output / "secrets", is_new);
  throw_if_failed(
      write_small_file(output / "state.json", nlohmann::json(state).dump(2), kSecretFileMode));
  std::vector<DeployedServer> servers;
  for (const PlannedServer& planned : plan) {
    write_server(secrets, output / "hosts" / planned.host->name, planned, shared);
    servers.push_back(planned.server);
  }
  write_client(secrets, output / "client", CredentialRole::kClient, shared);
  write_client(secrets, output / "admin", CredentialRole::kAdmin, shared);
  remove_stale_files(state, plan, output / "hosts");
  return servers;
}

}  // namespace picket
