#include "deploy/layout_checks.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <filesystem>
#include <map>
#include <set>

#include "config/status_error.h"
#include "map/cluster_map.h"
#include "raft/replicated_log.h"

namespace picket {
namespace {

namespace fs = std::filesystem;

std::vector<std::string> list_data_dirs(const InventoryHost& host) {
  std::vector<std::string> directories = host.node_data_dirs;
  directories.insert(directories.end(), host.node_body_dirs.begin(), host.node_body_dirs.end());
  if (host.is_monitor) directories.push_back(host.monitor_data_dir);
  return directories;
}

bool contains_path(const fs::path& parent, const fs::path& path) {
  return (path / "").lexically_normal().string().starts_with(
      (parent / "").lexically_normal().string());
}

void check_data_dirs(const InventoryHost& host) {
  const std::vector<std::string> directories = list_data_dirs(host);
  for (const std::string& parent : directories) {
    if (parent.empty()) {
      throw_error(StatusCode::kInvalidArgument, "host {}: monitor_data_dir is empty", host.name);
    }
    if (parent.starts_with('~')) {
      throw_error(StatusCode::kInvalidArgument,
                  "host {}: no server expands the ~ in {:?}: use an absolute path", host.name,
                  parent);
    }
    for (const std::string& other : directories) {
      if (&other == &parent || !contains_path(parent, other)) continue;
      throw_error(StatusCode::kInvalidArgument,
                  "host {}: each server needs its own directory, but {:?} is or contains {:?}",
                  host.name, parent, other);
    }
  }
}

bool is_loopback(const std::string& address) {
  return address.starts_with("127.") || address == "localhost" || address == "[::1]";
}

void check_addresses(const Inventory& inventory) {
  const InventoryHost& first = inventory.hosts.front();
  for (const InventoryHost& host : inventory.hosts) {
    if (host.address == "0.0.0.0" || host.address == "[::]") {
      throw_error(StatusCode::kInvalidArgument,
                  "host {}: other hosts cannot connect to {}; only listen_host may be that",
                  host.name, host.address);
    }
    if (is_loopback(host.address) != is_loopback(first.address)) {
      throw_error(StatusCode::kInvalidArgument,
                  "hosts {} and {} cannot reach each other: only one of {} and {} is a loopback "
                  "address",
                  first.name, host.name, first.address, host.address);
    }
    if (is_loopback(host.listen_host) && !is_loopback(host.address) &&
        (host.is_monitor || !host.node_data_dirs.empty())) {
      throw_error(StatusCode::kInvalidArgument,
                  "host {}: with listen_host {}, its servers cannot be reached at {}", host.name,
                  host.listen_host, host.address);
    }
  }
}

void check_servers(std::span<const DeployedServer> servers) {
  std::map<std::string, std::string> users;  // By the host's address and the port.
  for (const DeployedServer& server : servers) {
    const size_t id_count = server.role == "monitor" ? kMaxMonitorId + 1 : kMaxNodeCount;
    if (server.role != "gateway" && server.id >= id_count) {
      throw_error(StatusCode::kInvalidArgument,
                  "host {} would get {} id {}, and a cluster has only {} such ids", server.host,
                  server.role, server.id, id_count);
    }
    const std::string name = fmt::format("{}/{}", server.host, server.config_name);
    for (const auto& [address, user] :
         {std::pair(server.address, name),
          std::pair(server.get_status_address_at_host(), "the status port of " + name)}) {
      if (const auto [found, is_new] = users.try_emplace(boost::to_lower_copy(address), user);
          !is_new) {
        throw_error(StatusCode::kInvalidArgument,
                    "{} and {} would both use {}: change base_port, gateway_port or address",
                    found->second, user, address);
      }
    }
  }
}

std::set<std::string> list_node_zones(const Inventory& inventory) {
  std::set<std::string> zones;
  for (const InventoryHost& host : inventory.hosts) {
    if (!host.node_data_dirs.empty() && !host.zone.empty()) zones.insert(host.zone);
  }
  return zones;
}

void check_zones(const Inventory& inventory) {
  const size_t zone_count = list_node_zones(inventory).size();
  if (zone_count == 0) return;
  std::map<std::string, const InventoryHost*> rack_hosts;
  std::map<std::string, size_t> monitor_counts;
  for (const InventoryHost& host : inventory.hosts) {
    if (host.node_data_dirs.empty() && !(host.is_monitor && zone_count >= kReplicaCount)) continue;
    if (host.zone.empty()) {
      throw_error(StatusCode::kInvalidArgument,
                  "host {} needs the key zone, because other hosts have it", host.name);
    }
    if (host.is_monitor) ++monitor_counts[host.zone];
    if (host.rack.empty()) continue;
    const InventoryHost& other = *rack_hosts.try_emplace(host.rack, &host).first->second;
    if (other.zone == host.zone) continue;
    throw_error(StatusCode::kInvalidArgument,
                "rack {} is in zone {} on host {}, and in zone {} on host {}: give each zone's "
                "racks their own names",
                host.rack, other.zone, other.name, host.zone, host.name);
  }
  const size_t monitor_count = std::ranges::count_if(inventory.hosts, &InventoryHost::is_monitor);
  for (const auto& [zone, count] : monitor_counts) {
    if (zone_count < kReplicaCount || 2 * count < monitor_count) continue;
    throw_error(StatusCode::kInvalidArgument,
                "zone {} has {} of {} monitors, so its loss would stop failover: put fewer than "
                "half of them in each zone",
                zone, count, monitor_count);
  }
}

void add_node_warnings(const Inventory& inventory, std::vector<std::string>& warnings) {
  const size_t zone_count = list_node_zones(inventory).size();
  if (zone_count > 0 && zone_count < kReplicaCount) {
    warnings.push_back(fmt::format(
        "the nodes are in {} of the 3 zones that are needed to survive the loss of a zone",
        zone_count));
  }
  const DomainKey key = zone_count >= kReplicaCount ? kZoneKey : kRackKey;
  std::map<std::string, double> domain_weights;
  double total_weight = 0;
  for (const InventoryHost& host : inventory.hosts) {
    for (size_t disk = 0; disk < host.node_data_dirs.size(); ++disk) {
      const double weight = host.node_weights.empty() ? 1 : host.node_weights[disk];
      domain_weights[host.*key.field] += weight;
      total_weight += weight;
    }
  }
  if (domain_weights.size() < kReplicaCount) {
    warnings.push_back(fmt::format(
        "the nodes are in {} of the 3 racks that are needed to survive the loss of a rack",
        domain_weights.size()));
    return;
  }
  constexpr double kMaxDomainShare = 0.4;
  for (const auto& [domain, weight] : domain_weights) {
    if (weight <= kMaxDomainShare * total_weight) continue;
    warnings.push_back(fmt::format(
        "{0} {1} has {2:.0f}% of the weight but holds at most a third of the data, so the other "
        "{0}s fill first",
        key.name, domain, 100 * weight / total_weight));
  }
}

void add_monitor_warnings(const Inventory& inventory, std::vector<std::string>& warnings) {
  std::map<std::string, size_t> rack_counts;
  size_t count = 0;
  for (const InventoryHost& host : inventory.hosts) {
    if (!host.is_monitor) continue;
    ++count;
    if (!host.rack.empty()) ++rack_counts[host.rack];
  }
  if (count < 3) {
    warnings.push_back(
        fmt::format("with {} of the usual 3 or 5 monitors, the loss of one stops failover", count));
    return;
  }
  for (const auto& [rack, rack_count] : rack_counts) {
    if (2 * rack_count < count) continue;
    warnings.push_back(fmt::format("rack {} has {} of {} monitors, so its loss stops failover",
                                   rack, rack_count, count));
  }
}

void add_directory_warning(const Inventory& inventory, std::vector<std::string>& warnings) {
  for (const InventoryHost& host : inventory.hosts) {
    for (const std::string& directory : list_data_dirs(host)) {
      const auto is_parent = [&](const char* parent) {
        return contains_path(parent, fs::path("/etc/picket") / directory);
      };
      if (std::ranges::any_of(std::array{"/home", "/root", "/usr", "/boot", "/etc"}, is_parent)) {
        warnings.push_back(
            fmt::format("the systemd units cannot write to {:?} on host {}", directory, host.name));
        return;
      }
    }
  }
}

}  // namespace

void check_layout(const Inventory& inventory, std::span<const DeployedServer> servers) {
  for (const InventoryHost& host : inventory.hosts) check_data_dirs(host);
  check_addresses(inventory);
  check_zones(inventory);
  check_servers(servers);
}

std::vector<std::string> list_layout_warnings(const Inventory& inventory) {
  std::vector<std::string> warnings;
  add_node_warnings(inventory, warnings);
  add_monitor_warnings(inventory, warnings);
  add_directory_warning(inventory, warnings);
  return warnings;
}

}  // namespace picket
