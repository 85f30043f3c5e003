// Runs a Monitor on the real network and disk.
#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "config/small_file.h"
#include "config/status_error.h"
#include "monitor/monitor.h"
#include "server/guarded_start.h"
#include "server/server_process.h"
#include "server/servers.h"

namespace picket {
namespace {

// FileDisk does not list names that start with a dot.
std::string get_bootstrap_path(const std::string& data_dir) { return data_dir + "/.bootstrap"; }

}  // namespace

void permit_bootstrap(const std::string& data_dir) {
  std::filesystem::create_directories(data_dir);
  throw_if_failed(write_small_file(get_bootstrap_path(data_dir), "", kPublicFileMode));
}

void run_monitor(ServerConfig& config) {
  config.require_keys({"id", "listen_address", "data_dir"});
  const ServerProcess process(config, CredentialRole::kMonitor);
  const std::vector<std::string>& addresses = process.get_monitor_addresses();
  if (config.id >= addresses.size() || addresses[config.id].empty()) {
    throw_error(StatusCode::kInvalidArgument, "{}: monitors has no address at the index of id {}",
                config.path, config.id);
  }
  const auto loop = process.create_loop(config.listen_address);
  DiskSettings disk_settings = config.disk;
  disk_settings.marker_owner = fmt::format("monitor-{}", config.id);
  const auto disk = get_or_throw(FileDisk::open(*loop, config.data_dir, disk_settings));

  const std::string bootstrap_path = get_bootstrap_path(config.data_dir);
  bool may_bootstrap = std::filesystem::exists(bootstrap_path);
  const auto on_map = [&](const ClusterMap& map) {
    config.apply_overrides(map.settings);
    if (std::exchange(may_bootstrap, false)) {
      loop->run_in_background(
          Runtime::kUnorderedQueue, [bootstrap_path] { unlink(bootstrap_path.c_str()); }, [] {});
    }
  };
  std::unique_ptr<Monitor> monitor;
  const auto start_monitor = [&](bool may_skip_data, bool /*expects_other_copies*/) {
    config.monitor.raft.skips_unreadable_blocks = may_skip_data;
    auto started = Monitor::start(
        *loop, *disk, config.monitor,
        {.id = static_cast<uint32_t>(config.id),
         .monitor_addresses = addresses,
         .bootstrap = may_bootstrap,
         .on_map = on_map,
         .validate_setting = ServerConfig::validate_override,
         .find_base_value = [&](const std::string& name) { return config.find_base_value(name); }});
    if (started.ok()) monitor = std::move(*started);
    return started.status();
  };
  GuardedStart start(
      *loop, {{Role::kMonitor, config.id}, addresses, start_monitor, config.skip_unreadable_data});
  throw_if_failed(start.start_server());
  const auto collect_metrics = [&](MetricSink& sink) {
    if (monitor) monitor->collect_metrics(sink);
    disk->collect_metrics(sink);
  };
  const auto get_status = [&] {
    if (monitor) return monitor->get_status();
    proto::ClusterStatus status;
    status.set_health("unknown");
    status.set_is_from_map(true);
    status.add_problems("this monitor has not started, because a block of its log is unreadable");
    return status;
  };
  const auto get_unready_reason = [&]() -> std::string {
    if (!monitor) return start.get_wait_reason();
    return monitor->has_leader() ? "" : "the monitors have no leader";
  };
  process.run_loop(*loop, {collect_metrics, get_unready_reason, get_status, config.id},
                   [&] { monitor ? monitor->shut_down() : loop->stop(""); });
}

}  // namespace picket
