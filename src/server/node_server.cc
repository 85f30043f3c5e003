// Runs a Node, its store and its reclaimer on the real network and disk.
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <filesystem>
#include <system_error>

#include "base/checksum.h"
#include "config/status_error.h"
#include "node/node.h"
#include "server/guarded_start.h"
#include "server/reclaimer_supervisor.h"
#include "server/server_process.h"
#include "server/servers.h"
#include "store/body_device/body_directory.h"
#include "store/index/rocksdb_index.h"
#include "store/startup/open_store.h"

namespace picket {
namespace {

std::string get_host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  gethostname(name.data(), HOST_NAME_MAX);
  return name.data();
}

// This uses the system's host name, because `host` may be set to anything.
uint64_t get_file_system_id(const std::string& directory) {
  struct stat info{};
  if (stat(directory.c_str(), &info) != 0) {
    throw std::system_error(errno, std::generic_category(), directory);
  }
  return compute_checksum(fmt::format("{}/{}", get_host_name(), info.st_dev));
}

NodeIdentity make_identity(const ServerConfig& config, const ServerProcess& process) {
  const std::string& address =
      config.advertise_address.empty() ? config.listen_address : config.advertise_address;
  if (address.starts_with("0.0.0.0:") || address.starts_with("[::]:") || address.ends_with(":0")) {
    throw_error(
        StatusCode::kInvalidArgument,
        "{}: advertise_address must be a \"host:port\" that other hosts can reach, not {:?}",
        config.path, address);
  }
  return {.id = NodeId{static_cast<uint32_t>(config.id)},
          .address = address,
          .host = config.host.empty() ? get_host_name() : config.host,
          .rack = static_cast<uint32_t>(config.rack),
          .zone = config.zone == ServerConfig::kUnsetId ? std::nullopt
                                                        : std::optional<uint32_t>(config.zone),
          .weight = config.weight == 0 ? std::nullopt : std::optional(config.weight),
          .monitor_addresses = process.get_monitor_addresses()};
}

// Returns null without a body_dir.
std::unique_ptr<FileDisk> open_body_disk(IoLoop& loop, const ServerConfig& config,
                                         const DiskSettings& data_settings) {
  if (config.body_dir.empty()) return nullptr;
  const DiskSettings settings{.use_io_uring = data_settings.use_io_uring,
                              .max_open_files = data_settings.max_open_files,
                              .device = DiskDevice::kBody};
  if (std::error_code error; std::filesystem::equivalent(config.body_dir, config.data_dir, error)) {
    throw_error(StatusCode::kInvalidArgument, "{}: body_dir and data_dir are both {}", config.path,
                config.data_dir);
  }
  // The store sees only regular files.
  if (std::error_code error; std::filesystem::exists(config.body_dir + "/index", error)) {
    throw_if_failed(make_unfinished_move_error("index/"));
  }
  return get_or_throw(FileDisk::open(loop, config.body_dir, settings));
}

// The store learns its capacity only after it has opened, which may be after the boot request.
void set_capacity(const ServerConfig& config, NodeIdentity& identity) {
  const std::string& directory = config.body_dir.empty() ? config.data_dir : config.body_dir;
  identity.capacity_bytes = std::filesystem::space(directory).capacity;
  if (config.store.capacity_bytes == 0) {
    identity.file_system_id = get_file_system_id(directory);
  } else {
    identity.capacity_bytes = std::min(identity.capacity_bytes, config.store.capacity_bytes);
  }
}

}  // namespace

void run_node(ServerConfig& config) {
  config.require_keys({"id", "listen_address", "data_dir"});
  const ServerProcess process(config, CredentialRole::kNode);
  NodeIdentity identity = make_identity(config, process);
  const auto loop = process.create_loop(config.listen_address);
  DiskSettings disk_settings = config.disk;
  disk_settings.marker_owner = fmt::format("node-{}", config.id);
  if (!config.body_dir.empty()) disk_settings.max_open_files = (config.disk.max_open_files + 1) / 2;
  const auto disk = get_or_throw(FileDisk::open(*loop, config.data_dir, disk_settings));
  const auto body_disk = open_body_disk(*loop, config, disk_settings);
  set_capacity(config, identity);
  std::unique_ptr<Store> store;
  std::unique_ptr<Node> node;
  std::optional<ReclaimerSupervisor> reclaimer;
  const TimePoint deadline = loop->get_time() + config.store.read_error_timeout;
  const auto start_node = [&](bool may_skip_data, bool expects_other_copies) -> Status {
    config.store.skips_unreadable_blocks = may_skip_data;
    config.store.waits_for_lost_bodies = !may_skip_data;
    config.store.replaces_unreadable_index =
        may_skip_data && expects_other_copies && loop->get_time() >= deadline;
    // Without intact peers, an index that is mostly readable is better than none.
    config.store.verifies_index_after_error = expects_other_copies;
    auto opened = open_store(*loop, *disk, create_rocksdb_index(config.data_dir, config.store),
                             config.store, {body_disk.get(), identity.id});
    if (!opened.ok()) return opened.status();
    store = std::move(*opened);
    if (Status status = disk->watch_file(kIndexLockFileName); !status.ok()) return status;
    node = Node::start(*loop, *store, disk->get_marker(), config.node, identity,
                       [&](const ClusterMap& map) { config.apply_overrides(map.settings); });
    reclaimer.emplace(process, *loop, *node, *store, identity.id, config);
    return {};
  };
  const auto read_epochs = [&] {
    return read_stored_epochs(*disk, *create_rocksdb_index(config.data_dir, config.store));
  };
  GuardedStart start(*loop, {make_endpoint(identity.id), identity.monitor_addresses, start_node,
                             config.skip_unreadable_data, deadline, read_epochs});
  throw_if_failed(start.start_server());
  const auto collect_metrics = [&](MetricSink& sink) {
    if (node) node->collect_metrics(sink);
    if (reclaimer) reclaimer->collect_metrics(sink);
    disk->collect_metrics(sink);
    if (body_disk) body_disk->collect_metrics(sink);
  };
  const auto get_unready_reason = [&]() -> std::string {
    if (!node) return start.get_wait_reason();
    if (!node->is_booted()) return "the node waits for the monitors";
    const ClusterMap& map = node->get_map();
    return config.id < map.nodes.size() && map.get_node(identity.id).up ? ""
                                                                        : "the node is marked down";
  };
  process.run_loop(*loop, {collect_metrics, get_unready_reason},
                   [&] { node ? node->shut_down() : loop->stop(""); });
}

}  // namespace picket
