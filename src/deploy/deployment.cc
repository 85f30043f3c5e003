#include "deploy/deployment.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <nlohmann/json.hpp>

#include "base/check.h"
#include "config/small_file.h"
#include "config/status_error.h"
#include "config/toml_table.h"
#include "deploy/cluster_secrets.h"
#include "deploy/domain_numbers.h"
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
  // By host, then by `body_dir`: the index in `data_dirs` of the node that last had it.
  std::map<std::string, std::map<std::string, size_t>> body_dirs;
  DomainNumbers rack_numbers;  // Of the named racks.
  DomainNumbers host_racks;    // Of each host that has had a node.
  DomainNumbers zone_numbers;
  DomainNumbers host_zones;
  // By host: the names in its certificate, if they go beyond the host's own.
  std::map<std::string, std::vector<std::string>> certificate_domains;

  NLOHMANN_DEFINE_TYPE_INTRUSIVE_WITH_DEFAULT(DeploymentState, format_version, initial_node_count,
                                              servers, data_dirs, body_dirs, rack_numbers,
                                              host_racks, zone_numbers, host_zones,
                                              certificate_domains)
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

// Up to release 0.3.0, only a node's configuration file records its rack.
void import_host_racks(DeploymentState& state, const fs::path& hosts_directory) {
  for (const std::string& name : state.servers["node"]) {
    const std::string host = fs::path(name).parent_path();
    if (state.host_racks.contains(host) || !fs::exists(hosts_directory / name)) continue;
    const toml::table config = get_or_throw(parse_toml_file(hosts_directory / name));
    if (const auto rack = config["rack"].value<uint64_t>()) state.host_racks[host] = *rack;
  }
}

// Another spelling would give the host's servers new ids, and make it a second failure domain.
void check_host_spellings(const DeploymentState& state, const Inventory& inventory) {
  std::map<std::string, std::vector<std::string>> spellings;
  for (const auto& [role, names] : state.servers) {
    for (const std::string& name : names) {
      const std::string host = fs::path(name).parent_path();
      find_or_append(spellings[boost::to_lower_copy(host)], host);
    }
  }
  for (const InventoryHost& host : inventory.hosts) {
    const std::vector<std::string>& known_names = spellings[boost::to_lower_copy(host.name)];
    if (known_names.empty() || std::ranges::count(known_names, host.name) > 0) continue;
    throw_error(StatusCode::kInvalidArgument, "host {} was deployed as {}: keep that spelling",
                host.name, known_names.back());
  }
}

std::string normalize_directory(const fs::path& directory) {
  return (directory / "").lexically_normal();
}

// The state may have two spellings of `data_dir` from release 0.3.0, so the exact one is first.
// A node keeps its index when its data directory becomes its `body_dir`, and the reverse.
size_t assign_data_dir_index(DeploymentState& state, const InventoryHost& host,
                             const std::string& data_dir, const std::string& body_dir) {
  std::vector<std::string>& known_dirs = state.data_dirs[host.name];
  const auto find_directory = [&](const fs::path& directory) {
    return std::ranges::find(known_dirs, normalize_directory(directory), normalize_directory);
  };
  if (find_directory(data_dir) == known_dirs.end()) {
    const auto& body_dirs = state.body_dirs[host.name];
    const auto former = body_dirs.find(normalize_directory(data_dir));
    if (!body_dir.empty()) {
      if (const auto moved = find_directory(body_dir); moved != known_dirs.end()) *moved = data_dir;
    } else if (former != body_dirs.end() && former->second < known_dirs.size() &&
               std::ranges::count(host.node_data_dirs,
                                  normalize_directory(known_dirs[former->second]),
                                  normalize_directory) == 0) {
      known_dirs[former->second] = data_dir;
    }
  }
  const auto equivalent = find_directory(data_dir);
  if (equivalent == known_dirs.end() || std::ranges::count(known_dirs, data_dir) > 0) {
    return find_or_append(known_dirs, data_dir);
  }
  return equivalent - known_dirs.begin();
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
      .zone_name = host.zone,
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
    const std::optional<uint64_t> rack = find_domain_number(state.rack_numbers, host.rack);
    PICKET_CHECK(rack.has_value());
    const std::string body_dir = host.node_body_dirs.empty() ? "" : host.node_body_dirs[disk];
    const size_t index = assign_data_dir_index(state, host, data_dir, body_dir);
    if (index >= kMaxDataDirCount) {
      throw_error(StatusCode::kInvalidArgument, "host {} has had more than {} data directories",
                  host.name, kMaxDataDirCount);
    }
    PlannedServer node = plan_server(state, host, CredentialRole::kNode, "node",
                                     fmt::format("node-{}.toml", index), kNodePortOffset + index);
    node.values.insert({{"advertise_address", node.server.address},
                        {"data_dir", data_dir},
                        {"host", host.name},
                        {"rack", fmt::to_string(*rack)}});
    if (!body_dir.empty()) {
      node.values["body_dir"] = body_dir;
      state.body_dirs[host.name][normalize_directory(body_dir)] = index;
    }
    if (!host.node_weights.empty()) node.values["weight"] = fmt::to_string(host.node_weights[disk]);
    node.server.rack = rack;
    if (const auto zone = find_domain_number(state.zone_numbers, host.zone)) {
      node.values["zone"] = fmt::to_string(*zone);
      node.server.zone = state.host_zones[host.name] = *zone;
    }
    uint64_t& recorded_rack = state.host_racks.try_emplace(host.name, *rack).first->second;
    if (recorded_rack != *rack) node.server.previous_rack = std::exchange(recorded_rack, *rack);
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

std::string get_certificate_address(const InventoryHost& host) {
  std::string address = host.address;
  std::erase_if(address, [](char character) { return character == '[' || character == ']'; });
  return address;
}

std::vector<std::string> list_certificate_names(const InventoryHost& host,
                                                const SettingValues& shared) {
  std::vector<std::string> names = list_domains(host, shared);
  names.insert(names.begin(), {host.name, get_certificate_address(host)});
  return names;
}

void check_certificate_names(const Inventory& inventory, const SettingValues& shared) {
  for (const InventoryHost& host : inventory.hosts) {
    for (const std::string& name : list_certificate_names(host, shared)) {
      if (const Status status = check_certificate_host(name); !status.ok()) {
        throw_error(status.code(), "the address of host {}, or gateway_domains: {}", host.name,
                    status.message());
      }
    }
  }
}

// Returns the paths of the certificates that are missing, or whose domains or address have changed.
std::vector<fs::path> plan_certificates(DeploymentState& state, const Inventory& inventory,
                                        const SettingValues& shared,
                                        const fs::path& hosts_directory) {
  std::vector<fs::path> paths;
  for (const InventoryHost& host : inventory.hosts) {
    const std::vector<std::string> domains = list_domains(host, shared);
    const fs::path path = hosts_directory / host.name / kCertificateFileName;
    if (std::exchange(state.certificate_domains[host.name], domains) != domains ||
        !has_certificate(hosts_directory / host.name) ||
        was_issued_without_host(get_or_throw(read_small_file(path)),
                                get_certificate_address(host))) {
      paths.push_back(path);
    }
    if (domains.empty()) state.certificate_domains.erase(host.name);
  }
  return paths;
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
    if (!server.zone_name.empty()) targets.back()["labels"]["zone"] = server.zone_name;
  }
  throw_if_failed(write_small_file(path, targets.dump(2) + "\n", kPublicFileMode));
}

void write_server(const ClusterSecrets& secrets, const fs::path& directory,
                  const PlannedServer& planned, const SettingValues& shared) {
  create_private_directory(directory);
  SettingValues values = planned.values;
  values.insert(shared.begin(), shared.end());
  values.merge(secrets.write_credential(directory, planned.credential_role));
  fs::remove(directory / "admin.credential");  // Version 0.2 gave one to each gateway.
  values.merge(secrets.write_certificate(directory, list_certificate_names(*planned.host, shared)));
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
  check_host_spellings(state, inventory);
  import_host_racks(state, output / "hosts");
  number_domains(kRackKey, state.rack_numbers, state.host_racks, inventory);
  number_domains(kZoneKey, state.zone_numbers, state.host_zones, inventory);
  std::vector<PlannedServer> plan;
  for (const InventoryHost& host : inventory.hosts) plan_host(state, host, plan);
  const SettingValues shared = plan_cluster(state, inventory, plan);
  std::vector<DeployedServer> servers;
  std::ranges::transform(plan, std::back_inserter(servers), &PlannedServer::server);
  check_layout(inventory, servers);
  check_certificate_names(inventory, shared);
  const std::vector<fs::path> due_certificates =
      plan_certificates(state, inventory, shared, output / "hosts");

  create_private_directory(output);
  ClusterSecrets secrets(output / "secrets", is_new);
  if (!due_certificates.empty()) secrets.renew_authority();
  for (const fs::path& path : due_certificates) fs::remove(path);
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
