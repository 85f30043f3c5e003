#include "local/life_cycle.h"

#include <arpa/inet.h>
#include <sys/socket.h>

#include <algorithm>
#include <csignal>
#include <random>
#include <thread>

#include "config/status_error.h"
#include "deploy/access_key.h"
#include "deploy/cluster_secrets.h"
#include "io/descriptor.h"
#include "local/faults.h"
#include "proto/admin.pb.h"
#include "server/servers.h"

namespace picket {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr uint32_t kDefaultNodeCount = 6;
constexpr uint32_t kDefaultRackCount = 3;
constexpr uint32_t kDefaultMonitorCount = 3;
constexpr uint32_t kDefaultGatewayCount = 1;
constexpr uint32_t kDefaultBasePort = 9000;
constexpr uint32_t kMaxBasePort = 65535 - kMaxLocalGatewayCount;
constexpr uint32_t kAddressBlockSize = 2048;
static_assert(kMaxLocalMonitorCount + kMaxLocalGatewayCount + kMaxLocalNodeCount <
              kAddressBlockSize);
constexpr const char* kGenerator = "picket local up";

void check_range(const char* option, std::optional<uint32_t> value, uint32_t minimum,
                 uint32_t maximum) {
  if (value && (*value < minimum || *value > maximum)) {
    throw_error(StatusCode::kInvalidArgument, "{} must be from {} to {}, not {}", option, minimum,
                maximum, *value);
  }
}

bool is_port_in_use(uint32_t ip_address, uint32_t port) {
  const Descriptor listener(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int enabled = 1;
  setsockopt(listener.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  const sockaddr_in address{AF_INET, htons(port), {htonl(ip_address)}};
  return bind(listener.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0 &&
         errno == EADDRINUSE;
}

uint32_t find_free_base_port(uint32_t gateway_count) {
  uint32_t base_port = kDefaultBasePort;
  for (uint32_t port = base_port; port < base_port + std::max(gateway_count, 2U); ++port) {
    if (port < kMaxBasePort && is_port_in_use(INADDR_LOOPBACK, port)) base_port = port + 1;
  }
  return base_port;
}

// Returns the first address of a random block in 127.1.0.0 to 127.254.255.255.
uint32_t choose_address_block(uint32_t base_port) {
  constexpr int kAttemptCount = 8;
  std::random_device random;
  std::uniform_int_distribution<uint32_t> block(0x7f010000 / kAddressBlockSize,
                                                0x7ffeffff / kAddressBlockSize);
  for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
    const uint32_t address = block(random) * kAddressBlockSize + 1;
    if (!is_port_in_use(address, base_port)) return address;
  }
  throw_error(StatusCode::kIoError, "port {} is in use; choose another --base-port", base_port);
}

void add_servers(LocalCluster& cluster, const char* role, uint32_t count) {
  std::vector<bool> is_present(count);
  for (const LocalServer* server : cluster.select_servers(role)) {
    if (server->id < count) is_present[server->id] = true;
  }
  for (uint32_t id = 0; id < count; ++id) {
    if (is_present[id]) continue;
    LocalServer& server =
        cluster.servers.emplace_back(LocalServer{role, id, id % cluster.rack_count});
    fs::create_directories(cluster.get_data_dir(server));
    // A deleted cluster in the same directory may have left its marker.
    cluster.cut_power({&server});
  }
}

void check_zone_count(const ClusterShape& shape, uint32_t rack_count) {
  if (!shape.zone_count || (*shape.zone_count >= 1 && *shape.zone_count <= rack_count)) return;
  throw_error(StatusCode::kInvalidArgument,
              "--zones must be from 1 to the number of racks ({}), not {}", rack_count,
              *shape.zone_count);
}

void create_cluster(LocalCluster& cluster, const ClusterShape& shape) {
  const fs::path data_directory = cluster.get_directory() / "data";
  if (fs::exists(data_directory) && !fs::is_empty(data_directory)) {
    throw_error(StatusCode::kAlreadyExists,
                "{} holds files of no known cluster; choose another --dir",
                data_directory.string());
  }
  const uint32_t node_count = shape.node_count.value_or(kDefaultNodeCount);
  const uint32_t gateway_count = shape.gateway_count.value_or(kDefaultGatewayCount);
  cluster.base_port = shape.base_port ? *shape.base_port : find_free_base_port(gateway_count);
  cluster.first_ip_address = choose_address_block(cluster.base_port);
  cluster.rack_count =
      shape.rack_count.value_or(std::max(kDefaultRackCount, shape.zone_count.value_or(0)));
  check_zone_count(shape, cluster.rack_count);
  cluster.zone_count = shape.zone_count.value_or(0);
  cluster.has_body_dirs = shape.has_body_dirs;
  cluster.settings = {{"initial_node_count", fmt::to_string(node_count)}};
  if (shape.group_count) cluster.settings["group_count"] = fmt::to_string(*shape.group_count);
  for (const auto& [key, value] : shape.settings) cluster.settings[key] = value;
  const proto::AccessKey key = generate_access_key();
  cluster.access_key = key.id();
  cluster.secret_key = key.secret();
  add_servers(cluster, kMonitorRole, shape.monitor_count.value_or(kDefaultMonitorCount));
  add_servers(cluster, kNodeRole, node_count);
  add_servers(cluster, kGatewayRole, gateway_count);
  for (const LocalServer* monitor : cluster.select_servers(kMonitorRole)) {
    permit_bootstrap(cluster.get_data_dir(*monitor));
  }
}

// The procedure of docs/hardware.md. It may be repeated.
void move_extents_to_body_dirs(LocalCluster& cluster) {
  for (const LocalServer* node : cluster.select_servers(kNodeRole)) {
    const fs::path body_dir = cluster.get_body_dir(*node);
    fs::create_directories(body_dir);
    fs::create_directories(cluster.get_data_dir(*node));
    for (const fs::path& path : fs::directory_iterator(cluster.get_data_dir(*node))) {
      const std::string name = path.filename();
      if (name.starts_with("extents-")) fs::rename(path, body_dir / name);
    }
  }
}

void update_cluster(LocalCluster& cluster, const ClusterShape& shape) {
  if (shape.group_count &&
      (!cluster.settings.contains("group_count") ||
       cluster.settings["group_count"] != fmt::to_string(*shape.group_count))) {
    throw_error(StatusCode::kInvalidArgument,
                "--groups cannot change: the cluster in {} was created with another value",
                cluster.get_directory().string());
  }
  SettingValues settings = shape.settings;
  settings.insert(cluster.settings.begin(), cluster.settings.end());
  throw_if_failed(ServerConfig::validate_shared_settings(settings));
  if (shape.base_port && *shape.base_port != cluster.base_port) {
    throw_error(StatusCode::kInvalidArgument,
                "--base-port cannot change: the cluster in {} was created with {}",
                cluster.get_directory().string(), cluster.base_port);
  }
  check_zone_count(shape, shape.rack_count.value_or(cluster.rack_count));
  const uint32_t zone_count = shape.zone_count.value_or(cluster.zone_count);
  const bool adds_body_dirs = shape.has_body_dirs && !cluster.has_body_dirs;
  if (settings != cluster.settings || zone_count != cluster.zone_count || adds_body_dirs) {
    cluster.stop_servers(cluster.select_servers(), StopMode::kImmediate);
  }
  if (adds_body_dirs) {
    cluster.has_body_dirs = true;
    move_extents_to_body_dirs(cluster);
  }
  cluster.settings = settings;
  cluster.zone_count = zone_count;
  cluster.rack_count = shape.rack_count.value_or(cluster.rack_count);
  add_servers(cluster, kMonitorRole, shape.monitor_count.value_or(0));
  add_servers(cluster, kNodeRole, shape.node_count.value_or(0));
  add_servers(cluster, kGatewayRole, shape.gateway_count.value_or(0));
}

std::string join_monitor_addresses(LocalCluster& cluster) {
  std::vector<std::string> addresses;
  for (const LocalServer* monitor : cluster.select_servers(kMonitorRole)) {
    addresses.resize(std::max<size_t>(addresses.size(), monitor->id + 1));
    addresses[monitor->id] = cluster.get_listen_address(*monitor);
  }
  return fmt::to_string(fmt::join(addresses, ","));
}

SettingValues make_server_settings(const LocalCluster& cluster, const LocalServer& server) {
  SettingValues values{{"id", fmt::to_string(server.id)},
                       {"listen_address", cluster.get_listen_address(server)},
                       {"status_address", cluster.get_status_address(server)},
                       {"source_address", cluster.get_ip_address(server)},
                       {"fault_injection_file", cluster.get_fault_path(server)}};
  if (server.role != kGatewayRole) values["data_dir"] = cluster.get_data_dir(server);
  if (server.role == kNodeRole) {
    values["rack"] = fmt::to_string(server.rack);
    if (const auto zone = cluster.get_zone(server)) values["zone"] = fmt::to_string(*zone);
    values["host"] = server.get_name();
    if (cluster.has_body_dirs) values["body_dir"] = cluster.get_body_dir(server);
  }
  return values;
}

void write_config_files(LocalCluster& cluster, bool is_new) {
  const fs::path config_directory = cluster.get_directory() / "config";
  for (const char* name : {"config", "logs", "faults"}) {
    fs::create_directories(cluster.get_directory() / name);
  }
  const ClusterSecrets secrets(cluster.get_directory() / "secrets", is_new);
  SettingValues shared = cluster.settings;
  shared["monitors"] = join_monitor_addresses(cluster);
  if (shared.contains("tls") && shared["tls"] == "on") {
    shared.merge(secrets.write_certificate(config_directory, {"localhost", kLocalClientAddress}));
  }
  const std::map<std::string, SettingValues> credentials{
      {kMonitorRole, secrets.write_credential(config_directory, CredentialRole::kMonitor)},
      {kNodeRole, secrets.write_credential(config_directory, CredentialRole::kNode)},
      {kGatewayRole, secrets.write_credential(config_directory, CredentialRole::kGateway)}};
  for (const LocalServer& server : cluster.servers) {
    SettingValues values = make_server_settings(cluster, server);
    values.insert(shared.begin(), shared.end());
    values.merge(SettingValues(credentials.at(server.role)));
    write_config_file(cluster.get_config_path(server), values, kGenerator);
  }

  SettingValues client = select_client_settings(shared);
  client.erase("tls_certificate_file");
  client.erase("tls_key_file");
  client["monitors"] = shared["monitors"];
  client.merge(secrets.write_credential(config_directory, CredentialRole::kAdmin));
  for (auto& [key, value] : client) {
    if (key.ends_with("_file")) value = config_directory / value;
  }
  write_config_file(cluster.get_client_config_path(), client, kGenerator);
}

// Returns the first status in which every group is active and every node up. It allows a little
// more time for the groups to become clean, which they do soon unless data must be copied.
proto::ClusterStatus wait_until_active(LocalCluster& cluster, ThreadedClient& client,
                                       double timeout_s) {
  constexpr std::chrono::seconds kCleanTimeout = 3s;
  const auto deadline = Clock::now() + std::chrono::duration<double>(timeout_s);
  std::optional<Clock::time_point> active_time;
  const ServerSelection nodes = cluster.select_servers(kNodeRole);
  proto::AdminRequest request;
  request.mutable_get_status();
  while (true) {
    cluster.check_running(cluster.select_servers(kMonitorRole));
    cluster.check_running(nodes);
    const Result<proto::AdminResult> result = client.run_command(request);
    const proto::ClusterStatus status = result.ok() ? result->status() : proto::ClusterStatus();
    const proto::GroupCounts& groups = status.groups();
    const size_t up_count = std::ranges::count_if(status.nodes(), &proto::NodeStatus::up);
    if (groups.total() > 0 && groups.active() == groups.total() && up_count >= nodes.size()) {
      if (!active_time) active_time = Clock::now();
      if (groups.clean() == groups.total() || Clock::now() >= *active_time + kCleanTimeout) {
        return status;
      }
    } else if (Clock::now() >= deadline) {
      throw_error(StatusCode::kUnavailable,
                  "after {} s, {} of {} nodes are up and {} of {} groups are active; the servers "
                  "keep running. {}{}",
                  timeout_s, up_count, nodes.size(), groups.active(), groups.total(),
                  result.status().message(), fmt::join(status.problems(), "\n"));
    }
    std::this_thread::sleep_for(20ms + nodes.size() * 200us);
  }
}

bool is_ready(const LocalCluster& cluster, const LocalServer& server) {
  constexpr std::string_view kRequest = "GET /readyz HTTP/1.1\r\nHost: localhost\r\n\r\n";
  constexpr std::string_view kSuccess = "HTTP/1.1 200";
  const Descriptor connection(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const timeval timeout{.tv_sec = 1};
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO}) {
    setsockopt(connection.get(), SOL_SOCKET, option, &timeout, sizeof(timeout));
  }
  const sockaddr_in address{AF_INET,
                            htons(cluster.get_status_port()),
                            {inet_addr(cluster.get_ip_address(server).c_str())}};
  std::string reply(kSuccess.size(), ' ');
  return connect(connection.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) ==
             0 &&
         send(connection.get(), kRequest.data(), kRequest.size(), MSG_NOSIGNAL) > 0 &&
         recv(connection.get(), reply.data(), reply.size(), MSG_WAITALL) > 0 && reply == kSuccess;
}

void start_gateways(LocalCluster& cluster, double timeout_s) {
  const auto deadline = Clock::now() + std::chrono::duration<double>(timeout_s);
  const ServerSelection gateways = cluster.select_servers(kGatewayRole);
  cluster.start_servers(gateways);
  for (const LocalServer* gateway : gateways) {
    while (!is_ready(cluster, *gateway)) {
      cluster.check_running(gateways);
      if (Clock::now() >= deadline) {
        throw_error(StatusCode::kUnavailable, "gateway {} is not ready after {} s; see {}",
                    gateway->id, timeout_s, cluster.get_log_path(*gateway).string());
      }
      std::this_thread::sleep_for(10ms);
    }
  }
}

void register_with_monitors(LocalCluster& cluster, const proto::ClusterStatus& status) {
  const auto client = cluster.connect(30s);
  proto::AdminRequest request;
  for (const LocalServer* monitor : cluster.select_servers(kMonitorRole)) {
    if (std::ranges::count(status.monitors(), monitor->id, &proto::MonitorStatus::id) > 0) continue;
    request.mutable_change_monitor()->set_id(monitor->id);
    request.mutable_change_monitor()->set_address(cluster.get_listen_address(*monitor));
    // A change is refused while the previous monitor's promotion to a voter has not committed.
    const auto deadline = Clock::now() + 30s;
    Result<proto::AdminResult> result = client->run_command(request);
    while (result.status().code() == StatusCode::kUnavailable && Clock::now() < deadline) {
      std::this_thread::sleep_for(50ms);
      result = client->run_command(request);
    }
    throw_if_failed(result.status());
  }
  if (!cluster.key_cluster_id || cluster.key_cluster_id == status.cluster_id()) return;
  proto::AccessKey& key = *request.mutable_put_access_key();
  key.set_id(cluster.access_key);
  key.set_secret(cluster.secret_key);
  key.set_description(kGenerator);
  proto::BucketPermission& permission = *key.add_permissions();
  permission.set_bucket("*");
  permission.set_read(true);
  permission.set_write(true);
  for (const proto::Right right :
       {proto::RIGHT_PUBLISH, proto::RIGHT_HISTORY, proto::RIGHT_PURGE}) {
    proto::Grant& grant = *key.add_grants();
    grant.set_right(right);
    grant.set_bucket("*");
  }
  get_or_throw(client->run_command(request));
  cluster.key_cluster_id = status.cluster_id();
  cluster.save();
}

}  // namespace

void check_shape(const ClusterShape& shape, const std::filesystem::path& directory) {
  check_range("--nodes", shape.node_count, kReplicaCount, kMaxLocalNodeCount);
  check_range("--racks", shape.rack_count, 1, kMaxLocalNodeCount);
  check_range("--monitors", shape.monitor_count, 1, kMaxLocalMonitorCount);
  check_range("--gateways", shape.gateway_count, 0, kMaxLocalGatewayCount);
  check_range("--base-port", shape.base_port, 1, kMaxBasePort);
  SettingValues settings = shape.settings;
  if (shape.group_count) settings["group_count"] = fmt::to_string(*shape.group_count);
  for (const auto& [name, value] : settings)
    throw_if_failed(ServerConfig::validate_shared_setting(name, value));
  // update_cluster() checks the settings of an existing cluster, together with the stored ones.
  std::error_code error;
  if (!std::filesystem::exists(directory / kRecordFileName, error))
    throw_if_failed(ServerConfig::validate_shared_settings(settings));
}

void bring_up(LocalCluster& cluster, const ClusterShape& shape, double timeout_s) {
  const bool is_new = !cluster.exists();
  if (is_new) {
    create_cluster(cluster, shape);
  } else {
    update_cluster(cluster, shape);
  }
  write_config_files(cluster, is_new);
  clear_faults(cluster);

  ServerSelection stopped_servers = cluster.select_servers();
  std::erase_if(stopped_servers, [](auto* server) { return is_running(server->process); });
  try {
    cluster.start_servers(cluster.select_servers(kMonitorRole));
    cluster.start_servers(cluster.select_servers(kNodeRole));
    register_with_monitors(cluster, wait_until_active(cluster, *cluster.connect(2s), timeout_s));
    // Last, so that the gateways know the access key from their start.
    start_gateways(cluster, timeout_s);
  } catch (const StatusError& error) {
    if (error.get_code() != StatusCode::kUnavailable) {
      cluster.stop_servers(stopped_servers, StopMode::kKill);
    }
    throw;
  }
}

void bring_down(LocalCluster& cluster) {
  cluster.stop_servers(cluster.select_servers(), StopMode::kImmediate);
  // Nothing of the cluster stays in the host's memory, where its markers are.
  cluster.cut_power(cluster.select_servers());
  clear_faults(cluster);
}

}  // namespace picket
