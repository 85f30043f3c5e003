// A cluster on this machine: its directory, its record in cluster.json, and its processes.
//
//   DIR/cluster.json   DIR/client.toml   DIR/secrets/   DIR/config/   DIR/logs/   DIR/data/
//   DIR/bodies/, with --body-dirs
//
// Each server has an address of its own in 127.0.0.0/8, so that packet filters can tell the servers
// apart, all of them can use the same ports, and clusters can run side by side.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/threaded_client.h"
#include "config/config_file.h"
#include "config/small_file.h"
#include "faults/packet_filter.h"
#include "io/descriptor.h"
#include "local/process.h"

namespace picket {

inline constexpr const char* kRecordFileName = "cluster.json";

inline constexpr const char* kMonitorRole = "monitor";
inline constexpr const char* kNodeRole = "node";
inline constexpr const char* kGatewayRole = "gateway";

inline constexpr uint32_t kMaxLocalMonitorCount = 9;
inline constexpr uint32_t kMaxLocalGatewayCount = 32;
inline constexpr uint32_t kMaxLocalNodeCount = 2000;

struct LocalServer {
  std::string role;
  uint32_t id = 0;
  uint32_t rack = 0;  // Of a node.
  ProcessIdentity process;

  [[nodiscard]] std::string get_name() const;
};

using ServerSelection = std::vector<LocalServer*>;

enum class StopMode : uint8_t {
  kGraceful,   // Hands over primaries and leadership first.
  kImmediate,  // Closes the files without a handover.
  kKill,
};

// Every call throws StatusError or std::filesystem::filesystem_error for a failure.
class LocalCluster {
 public:
  // Locks the directory against other commands, and loads cluster.json. Without that file, it fails
  // unless `may_create`.
  LocalCluster(const std::string& directory, bool may_create);

  [[nodiscard]] bool exists() const { return !servers.empty(); }
  void save() const;

  [[nodiscard]] const std::filesystem::path& get_directory() const { return directory_; }
  [[nodiscard]] std::filesystem::path get_client_config_path() const;
  [[nodiscard]] std::filesystem::path get_config_path(const LocalServer& server) const;
  [[nodiscard]] std::filesystem::path get_log_path(const LocalServer& server) const;
  [[nodiscard]] std::optional<uint32_t> get_zone(const LocalServer& server) const;
  [[nodiscard]] std::filesystem::path get_data_dir(const LocalServer& server) const;
  // Empty unless `server` is a node with a body directory.
  [[nodiscard]] std::filesystem::path get_body_dir(const LocalServer& server) const;
  [[nodiscard]] std::filesystem::path get_fault_path(const LocalServer& server) const;
  [[nodiscard]] std::string get_ip_address(const LocalServer& server) const;
  [[nodiscard]] std::string get_listen_address(const LocalServer& server) const;
  [[nodiscard]] uint32_t get_status_port() const { return base_port + 1; }
  [[nodiscard]] std::string get_s3_endpoint(const LocalServer& gateway) const;
  [[nodiscard]] std::string get_status_address(const LocalServer& server) const;

  // An empty `role` selects every server.
  ServerSelection select_servers(const std::string& role = "");
  // Starts those that do not run, and returns when they have opened their sockets and data.
  void start_servers(const ServerSelection& selection);
  void stop_servers(const ServerSelection& selection, StopMode mode);
  // Discards what a power loss would. The servers must not run.
  void cut_power(const ServerSelection& selection) const;
  // Fails, quoting its log, if one of the servers does not run.
  void check_running(const ServerSelection& selection) const;

  [[nodiscard]] std::unique_ptr<ThreadedClient> connect(std::chrono::seconds timeout) const;

  uint32_t first_ip_address = 0;  // In host byte order.
  uint32_t base_port = 0;
  uint32_t rack_count = 0;
  uint32_t zone_count = 0;  // 0: the nodes have no zone.
  bool has_body_dirs = false;
  SettingValues settings;
  std::string access_key;
  std::string secret_key;
  // The cluster in which the key was stored, or 0. That is done only once, so that the key can be
  // revoked. Earlier releases stored it without this record.
  std::optional<uint64_t> key_cluster_id = 0;
  std::vector<LocalServer> servers;
  std::vector<Partition> partitions;
  std::vector<LinkLimit> link_limits;
  // The monitor that `monitor:leader` selected last, for the action that undoes that fault.
  std::optional<uint32_t> targeted_leader;

 private:
  void load();
  [[noreturn]] void report_failed_server(const LocalServer& server, const char* failure) const;

  std::filesystem::path directory_;
  std::optional<Descriptor> lock_;
};

}  // namespace picket
