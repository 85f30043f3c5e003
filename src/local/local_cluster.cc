#include "local/local_cluster.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>

#include "config/status_error.h"
#include "disk/file_disk.h"

namespace picket {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using Json = nlohmann::ordered_json;

constexpr int kFormatVersion = 1;
constexpr std::chrono::seconds kStartTimeout = 300s;
constexpr std::chrono::seconds kStopTimeout = 60s;

std::string read_log_tail(const fs::path& path) {
  constexpr std::streamoff kTailBytes = 600;
  std::ifstream file(path, std::ios::ate);
  const std::streamoff start = std::max<std::streamoff>(0, file.tellg() - kTailBytes);
  file.seekg(start);
  const std::string tail(std::istreambuf_iterator<char>(file), {});
  return tail.substr(start == 0 ? 0 : tail.find('\n') + 1);
}

}  // namespace

std::string LocalServer::get_name() const { return fmt::format("{}-{}", role, id); }

LocalCluster::LocalCluster(const std::string& directory, bool may_create) {
  if (directory.empty()) throw_error(StatusCode::kInvalidArgument, "--dir must not be empty");
  if (may_create) {
    fs::create_directories(directory);
  } else if (!fs::exists(fs::path(directory) / kRecordFileName)) {
    throw_error(StatusCode::kNotFound, "{} has no {}; `picket local up` creates a cluster",
                directory, kRecordFileName);
  }
  directory_ = fs::canonical(directory);
  lock_.emplace(open(directory_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock_->is_open() || flock(lock_->get(), LOCK_EX) != 0) {
    throw StatusError(make_file_error("lock", directory_));
  }
  if (!fs::exists(directory_ / kRecordFileName)) return;
  try {
    load();
  } catch (const Json::exception& error) {
    throw_error(StatusCode::kCorruption, "{}/{}: {}", directory, kRecordFileName, error.what());
  }
}

void LocalCluster::load() {
  const Json record = Json::parse(get_or_throw(read_small_file(directory_ / kRecordFileName)));
  if (record.at("format_version") != kFormatVersion) {
    throw_error(StatusCode::kCorruption, "{}/{} has format version {}, and this program reads {}",
                directory_.string(), kRecordFileName, record["format_version"].dump(),
                kFormatVersion);
  }
  // The processes and packet filters in the record of a copied directory are the original's.
  const fs::path recorded_directory = record.at("directory").get<std::string>();
  const bool is_copy =
      recorded_directory != directory_ && fs::exists(recorded_directory / kRecordFileName);
  record.at("first_ip_address").get_to(first_ip_address);
  record.at("base_port").get_to(base_port);
  record.at("rack_count").get_to(rack_count);
  zone_count = record.value("zone_count", 0U);
  has_body_dirs = record.value("has_body_dirs", false);
  record.at("settings").get_to(settings);
  record.at("s3").at("access_key").get_to(access_key);
  record.at("s3").at("secret_key").get_to(secret_key);
  const Json id = record.value("key_cluster_id", Json());
  key_cluster_id = id.is_null() ? std::nullopt : std::optional(id.get<uint64_t>());
  for (const Json& entry : record.at("processes")) {
    LocalServer& server = servers.emplace_back(LocalServer{entry.at("role"), entry.at("id")});
    if (server.role != kNodeRole && server.role != kMonitorRole && server.role != kGatewayRole) {
      throw_error(StatusCode::kCorruption, "{}/{} has the unknown role {:?}", directory_.string(),
                  kRecordFileName, server.role);
    }
    if (server.role == kNodeRole) server.rack = entry.at("rack");
    if (!is_copy && !entry.at("pid").is_null()) {
      server.process = {entry.at("pid"), entry.at("start_id")};
    }
  }
  if (is_copy) return;
  for (const Json& entry : record.at("partitions")) {
    partitions.push_back({entry.at("inside"), entry.at("outside"), entry.at("drop_inbound"),
                          entry.at("drop_outbound")});
  }
  for (const Json& entry : record.value("link_limits", Json::array())) {
    link_limits.push_back(
        {entry.at("address"), entry.at("loss_percent"), entry.at("bandwidth_mbit")});
  }
  if (record.contains("targeted_leader")) targeted_leader = record["targeted_leader"];
}

void LocalCluster::save() const {
  Json processes = Json::array();
  Json endpoints = Json::array();
  for (const LocalServer& server : servers) {
    processes.push_back({{"role", server.role},
                         {"id", server.id},
                         {"rack", server.role == kNodeRole ? Json(server.rack) : Json()},
                         {"zone", get_zone(server) ? Json(get_zone(server).value_or(0)) : Json()},
                         {"pid", server.process.pid == 0 ? Json() : Json(server.process.pid)},
                         {"running", is_running(server.process)},
                         {"data_dir", get_data_dir(server)},
                         {"config", get_config_path(server)},
                         {"log", get_log_path(server)},
                         {"address", get_listen_address(server)},
                         {"status_address", get_status_address(server)},
                         {"start_id", server.process.start_id}});
    if (!get_body_dir(server).empty()) processes.back()["body_dir"] = get_body_dir(server);
    if (server.role == kGatewayRole) endpoints.push_back(get_s3_endpoint(server));
  }
  Json record{{"format_version", kFormatVersion},
              {"directory", directory_},
              {"processes", processes},
              {"s3",
               {{"endpoints", endpoints},
                {"region", "us-east-1"},
                {"access_key", access_key},
                {"secret_key", secret_key}}},
              {"key_cluster_id", key_cluster_id ? Json(*key_cluster_id) : Json()},
              {"first_ip_address", first_ip_address},
              {"base_port", base_port},
              {"rack_count", rack_count},
              {"zone_count", zone_count},
              {"has_body_dirs", has_body_dirs},
              {"settings", settings},
              {"partitions", Json::array()}};
  for (const Partition& partition : partitions) {
    record["partitions"].push_back({{"inside", partition.inside},
                                    {"outside", partition.outside},
                                    {"drop_inbound", partition.drop_inbound},
                                    {"drop_outbound", partition.drop_outbound}});
  }
  for (const LinkLimit& limit : link_limits) {
    record["link_limits"].push_back({{"address", limit.address},
                                     {"loss_percent", limit.loss_percent},
                                     {"bandwidth_mbit", limit.bandwidth_mbit}});
  }
  if (targeted_leader) record["targeted_leader"] = *targeted_leader;
  throw_if_failed(
      write_small_file(directory_ / kRecordFileName, record.dump(2) + "\n", kSecretFileMode));
}

fs::path LocalCluster::get_client_config_path() const { return directory_ / "client.toml"; }

fs::path LocalCluster::get_config_path(const LocalServer& server) const {
  return directory_ / "config" / (server.get_name() + ".toml");
}

fs::path LocalCluster::get_log_path(const LocalServer& server) const {
  return directory_ / "logs" / (server.get_name() + ".log");
}

fs::path LocalCluster::get_data_dir(const LocalServer& server) const {
  return directory_ / "data" / server.get_name();
}

fs::path LocalCluster::get_body_dir(const LocalServer& server) const {
  if (!has_body_dirs || server.role != kNodeRole) return {};
  return directory_ / "bodies" / server.get_name();
}

fs::path LocalCluster::get_fault_path(const LocalServer& server) const {
  return directory_ / "faults" / server.get_name();
}

std::string LocalCluster::get_ip_address(const LocalServer& server) const {
  uint32_t address = first_ip_address + server.id;
  if (server.role != kMonitorRole) address += kMaxLocalMonitorCount;
  if (server.role == kNodeRole) address += kMaxLocalGatewayCount;
  return fmt::format("127.{}.{}.{}", address >> 16 & 255, address >> 8 & 255, address & 255);
}

std::string LocalCluster::get_listen_address(const LocalServer& server) const {
  return server.role == kGatewayRole
             ? fmt::format("{}:{}", kLocalClientAddress, base_port + server.id)
             : fmt::format("{}:{}", get_ip_address(server), base_port);
}

std::string LocalCluster::get_s3_endpoint(const LocalServer& gateway) const {
  const bool needs_https = settings.contains("gateway_tls") && settings.at("gateway_tls") == "on";
  return (needs_https ? "https://" : "http://") + get_listen_address(gateway);
}

std::string LocalCluster::get_status_address(const LocalServer& server) const {
  return fmt::format("{}:{}", get_ip_address(server), get_status_port());
}

ServerSelection LocalCluster::select_servers(const std::string& role) {
  ServerSelection selection;
  for (LocalServer& server : servers) {
    if (role.empty() || server.role == role) selection.push_back(&server);
  }
  return selection;
}

void LocalCluster::start_servers(const ServerSelection& selection) {
  ServerLauncher launcher;
  ServerSelection launched;
  try {
    for (LocalServer* server : selection) {
      if (is_running(server->process)) continue;
      server->process = launcher.start_server({server->role, "--config", get_config_path(*server)},
                                              get_log_path(*server));
      launched.push_back(server);
    }
    save();
  } catch (const std::exception&) {
    // No later command could find processes that the record lacks.
    for (const LocalServer* server : launched) send_signal(server->process, SIGKILL);
    throw;
  }
  const std::vector<pid_t> started_pids = launcher.wait_for_start(kStartTimeout);
  for (const LocalServer* server : launched) {
    if (std::ranges::find(started_pids, server->process.pid) != started_pids.end()) continue;
    wait_for_exit({server->process}, 1s);
    save();
    report_failed_server(*server, "did not start");
  }
}

void LocalCluster::stop_servers(const ServerSelection& selection, StopMode mode) {
  std::vector<ProcessIdentity> processes;
  for (const LocalServer* server : selection) processes.push_back(server->process);
  const auto signal_all = [&](int signal_number) {
    for (const ProcessIdentity& process : processes) send_signal(process, signal_number);
  };
  if (mode != StopMode::kKill) {
    signal_all(SIGTERM);
    // A second SIGTERM could merge with the first.
    if (mode == StopMode::kImmediate) signal_all(SIGINT);
    signal_all(SIGCONT);
    wait_for_exit(processes, kStopTimeout);
  }
  signal_all(SIGKILL);
  if (!wait_for_exit(processes, kStopTimeout)) {
    throw_error(StatusCode::kIoError, "a server still runs {} s after SIGKILL",
                kStopTimeout.count());
  }
  save();
}

void LocalCluster::cut_power(const ServerSelection& selection) const {
  for (const LocalServer* server : selection) {
    throw_if_failed(discard_volatile_state(get_data_dir(*server), DiskSettings()));
  }
}

void LocalCluster::check_running(const ServerSelection& selection) const {
  for (const LocalServer* server : selection) {
    if (!is_running(server->process)) report_failed_server(*server, "exited");
  }
}

void LocalCluster::report_failed_server(const LocalServer& server, const char* failure) const {
  const fs::path log_path = get_log_path(server);
  throw_error(StatusCode::kIoError, "{} {} {}. The end of {}:\n{}", server.role, server.id, failure,
              log_path.string(), read_log_tail(log_path));
}

std::unique_ptr<ThreadedClient> LocalCluster::connect(std::chrono::seconds timeout) const {
  const SettingValues overrides{{"client_request_timeout_ms", fmt::to_string(timeout / 1ms)},
                                {"client_warm_connections", "false"}};
  return get_or_throw(
      ThreadedClient::start({get_client_config_path(), overrides}, /*wait_for_map=*/false));
}

std::optional<uint32_t> LocalCluster::get_zone(const LocalServer& server) const {
  if (server.role != kNodeRole || zone_count == 0) return std::nullopt;
  return server.rack % zone_count;
}

}  // namespace picket
