#include "local/faults.h"

#include <algorithm>
#include <csignal>
#include <set>

#include "base/log.h"
#include "config/status_error.h"
#include "faults/fault_control.h"
#include "proto/admin.pb.h"

namespace picket {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr uint64_t kMaxDelayMs = 3'600'000;
constexpr uint64_t kMaxMegabytesPerS = 100'000;
constexpr double kMaxBandwidthMbit = 100'000;

struct Fault {
  LocalCluster& cluster;
  ServerSelection targets;
  bool is_whole_cluster = false;

  bool power_loss = false;
  bool graceful = false;
  std::string peers = "all";
  std::string direction = "both";
  uint64_t fsync_delay_ms = 0;
  uint64_t read_delay_ms = 0;
  double probability = 1;
  std::string device;  // Empty: the action's default.
  uint64_t seek_ms = 0;
  uint64_t megabytes_per_s = 0;
  uint64_t delay_ms = 0;
  double loss_percent = 0;
  double bandwidth_mbit = 0;
};

struct Action {
  std::string name;
  std::vector<std::string> parameters;
  std::string description;
  void (*apply)(Fault&);
  bool is_undo = false;
};

void set_parameters(Fault& fault, const Action& action, const SettingValues& parameters) {
  for (const auto& [name, value] : parameters) {
    if (std::ranges::count(action.parameters, name) > 0) continue;
    throw_error(
        StatusCode::kInvalidArgument, "{} has no parameter {:?}; it takes: {}", action.name, name,
        action.parameters.empty() ? "none" : fmt::to_string(fmt::join(action.parameters, ", ")));
  }
  SettingRegistry registry;
  registry.add("power_loss", fault.power_loss, "");
  registry.add("graceful", fault.graceful, "");
  registry.add("peers", fault.peers, {}, "");
  registry.add("direction", fault.direction, {"both", "inbound", "outbound"}, "");
  registry.add("fsync_delay_ms", fault.fsync_delay_ms, 0, kMaxDelayMs, "");
  registry.add("read_delay_ms", fault.read_delay_ms, 0, kMaxDelayMs, "");
  registry.add("probability", fault.probability, 0.0, 1.0, "");
  registry.add("device", fault.device, {"data", "body"}, "");
  registry.add("seek_ms", fault.seek_ms, 0, kMaxDelayMs, "");
  registry.add("megabytes_per_s", fault.megabytes_per_s, 0, kMaxMegabytesPerS, "");
  registry.add("delay_ms", fault.delay_ms, 0, kMaxDelayMs, "");
  registry.add("loss_percent", fault.loss_percent, 0.0, 100.0, "");
  registry.add("bandwidth_mbit", fault.bandwidth_mbit, 0.0, kMaxBandwidthMbit, "");
  throw_if_failed(apply_settings(parameters, registry));
}

std::unique_ptr<FaultControl> open_fault_control(const LocalCluster& cluster,
                                                 const LocalServer& server) {
  return get_or_throw(FaultControl::open(cluster.get_fault_path(server)));
}

Status update_packet_filter(const LocalCluster& cluster) {
  return install_packet_filter(fmt::format("{:x}", cluster.first_ip_address), cluster.partitions,
                               cluster.link_limits);
}

void install_partitions(LocalCluster& cluster) {
  // Saved first, so that `local down` finds a packet filter even if this command is interrupted.
  if (!cluster.partitions.empty()) cluster.save();
  const Status status = update_packet_filter(cluster);
  const bool has_packet_filter = status.code() != StatusCode::kPermissionDenied;
  if (has_packet_filter) {
    throw_if_failed(status);
  } else if (!cluster.partitions.empty()) {
    log(LogLevel::kWarning, "{}; the servers discard whole messages instead of packets",
        status.message());
  }
  if (!has_packet_filter || cluster.partitions.empty()) {
    for (const LocalServer& server : cluster.servers) {
      throw_if_failed(open_fault_control(cluster, server)
                          ->set_partitions(cluster.get_ip_address(server), cluster.partitions));
    }
  }
}

void kill_targets(Fault& fault) {
  fault.cluster.stop_servers(fault.targets, fault.graceful ? StopMode::kGraceful : StopMode::kKill);
  if (fault.power_loss) fault.cluster.cut_power(fault.targets);
}

void restart_targets(Fault& fault) {
  kill_targets(fault);
  fault.cluster.start_servers(fault.targets);
}

template <int kSignalNumber>
void signal_targets(Fault& fault) {
  for (const LocalServer* server : fault.targets) send_signal(server->process, kSignalNumber);
}

// The address of the one client or gateway that the parameter `peers` names.
std::string get_client_address(Fault& fault) {
  for (const LocalServer* gateway : fault.cluster.select_servers(kGatewayRole)) {
    if (fault.peers == fmt::format("{}:{}", kGatewayRole, gateway->id)) {
      return fault.cluster.get_ip_address(*gateway);
    }
  }
  if (!validate_local_addresses({fault.peers}).ok()) {
    throw_error(StatusCode::kInvalidArgument,
                "peers must be all, servers, gateway:N for an existing gateway, or a client's "
                "source_address in 127.0.0.0/8, not {:?}",
                fault.peers);
  }
  return fault.peers;
}

void partition_targets(Fault& fault) {
  Partition partition{.drop_inbound = fault.direction != "outbound",
                      .drop_outbound = fault.direction != "inbound"};
  const std::set<const LocalServer*> targets(fault.targets.begin(), fault.targets.end());
  for (const LocalServer& server : fault.cluster.servers) {
    const std::string address = fault.cluster.get_ip_address(server);
    const bool is_target = targets.contains(&server);
    const bool is_peer = fault.peers == "all" || server.role != kGatewayRole;
    if (is_target && (is_peer || !fault.is_whole_cluster)) partition.inside.push_back(address);
    // The target `all` cuts every server off from every other one.
    if (is_peer && (!is_target || fault.is_whole_cluster)) partition.outside.push_back(address);
  }
  if (fault.peers == "all") {
    partition.outside.emplace_back(kLocalClientAddress);
  } else if (fault.peers != "servers") {
    partition.outside = {get_client_address(fault)};
  }
  fault.cluster.partitions.push_back(std::move(partition));
  install_partitions(fault.cluster);
}

void heal_targets(Fault& fault) {
  std::vector<Partition>& partitions = fault.cluster.partitions;
  if (partitions.empty()) return;
  for (const LocalServer* server : fault.targets) {
    const std::string address = fault.cluster.get_ip_address(*server);
    for (Partition& partition : partitions) {
      // The healed server joins the side from which the others stay cut off, unless that is a
      // single client.
      if (std::erase(partition.inside, address) > 0 && partition.outside.size() > 1 &&
          std::ranges::count(partition.outside, address) == 0) {
        partition.outside.push_back(address);
      }
    }
  }
  std::erase_if(partitions, [](const Partition& partition) { return partition.inside.empty(); });
  install_partitions(fault.cluster);
}

// Replaces the targets' delay, loss and bandwidth with the parameters.
void set_link_faults(Fault& fault) {
  LocalCluster& cluster = fault.cluster;
  const std::vector<LinkLimit> previous_limits = cluster.link_limits;
  bool has_filter_change = false;
  for (const LocalServer* server : fault.targets) {
    const std::string address = cluster.get_ip_address(*server);
    const auto is_target = [&](const LinkLimit& limit) { return limit.address == address; };
    if (std::erase_if(cluster.link_limits, is_target) > 0) has_filter_change = true;
    if (fault.loss_percent > 0 || fault.bandwidth_mbit > 0) {
      cluster.link_limits.push_back({address, fault.loss_percent, fault.bandwidth_mbit});
      has_filter_change = true;
    }
  }
  if (has_filter_change) {
    if (!cluster.link_limits.empty()) cluster.save();  // As in install_partitions().
    if (const Status status = update_packet_filter(cluster); !status.ok()) {
      cluster.link_limits = previous_limits;
      cluster.save();
      throw_error(status.code(), "loss_percent and bandwidth_mbit need root and nftables: {}",
                  status.message());
    }
  }
  for (const LocalServer* server : fault.targets) {
    open_fault_control(cluster, *server)->set_send_delay(std::chrono::milliseconds(fault.delay_ms));
  }
}

void slow_links(Fault& fault) {
  if (fault.delay_ms == 0 && fault.loss_percent == 0 && fault.bandwidth_mbit == 0) {
    throw_error(StatusCode::kInvalidArgument,
                "slow_link needs --param delay_ms=N, loss_percent=N or bandwidth_mbit=N");
  }
  set_link_faults(fault);
}

void set_disk_faults(Fault& fault, const DiskFaults& disk_faults) {
  const DiskDevice device = fault.device == "body" ? DiskDevice::kBody : DiskDevice::kData;
  for (const LocalServer* server : fault.targets) {
    open_fault_control(fault.cluster, *server)->set_disk_faults(disk_faults, device);
  }
}

void slow_disks(Fault& fault) {
  if (fault.fsync_delay_ms == 0 && fault.read_delay_ms == 0 && fault.seek_ms == 0 &&
      fault.megabytes_per_s == 0) {
    throw_error(StatusCode::kInvalidArgument,
                "slow_disk needs --param fsync_delay_ms=N or --param read_delay_ms=N, or for a "
                "hard disk seek_ms=N or megabytes_per_s=N");
  }
  set_disk_faults(fault, {.fsync_delay_ms = static_cast<uint32_t>(fault.fsync_delay_ms),
                          .read_delay_ms = static_cast<uint32_t>(fault.read_delay_ms),
                          .probability = fault.probability,
                          .seek_ms = static_cast<uint32_t>(fault.seek_ms),
                          .megabytes_per_s = static_cast<uint32_t>(fault.megabytes_per_s)});
}

void fail_disks(Fault& fault) {
  set_disk_faults(fault, {.probability = fault.probability, .fail_syncs = true});
}

void restore_disks(Fault& fault) {
  for (const LocalServer* server : fault.targets) {
    const auto control = open_fault_control(fault.cluster, *server);
    if (fault.device != "body") control->set_disk_faults({}, DiskDevice::kData);
    if (fault.device != "data") control->set_disk_faults({}, DiskDevice::kBody);
  }
}

// The directory itself may be a mount point or a symbolic link.
void empty_directory(const fs::path& directory) {
  if (directory.empty()) return;
  fs::create_directories(directory);
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) fs::remove_all(entry);
}

void wipe_disks(Fault& fault) {
  kill_targets(fault);
  for (const LocalServer* server : fault.targets) {
    empty_directory(fault.device == "body" ? fault.cluster.get_body_dir(*server)
                                           : fault.cluster.get_data_dir(*server));
  }
}

void remove_targets(Fault& fault) {
  if (fault.is_whole_cluster) {
    throw_error(StatusCode::kInvalidArgument, "to remove a cluster, stop it and delete its --dir");
  }
  fault.power_loss = true;
  wipe_disks(fault);
  for (const LocalServer* server : fault.targets) {
    empty_directory(fault.cluster.get_body_dir(*server));
  }
  heal_targets(fault);
  set_link_faults(fault);
  restore_disks(fault);
  std::set<std::string> names;
  for (const LocalServer* server : std::exchange(fault.targets, {})) {
    names.insert(server->get_name());
  }
  std::erase_if(fault.cluster.servers,
                [&](const LocalServer& server) { return names.contains(server.get_name()); });
}

const std::vector<Action>& get_actions() {
  static const std::vector<Action> actions{
      {"kill", {"power_loss", "graceful"}, "SIGKILL, or with graceful=true SIGTERM", kill_targets},
      {"restart", {"power_loss", "graceful"}, "kill if it runs, then start", restart_targets, true},
      {"pause", {}, "SIGSTOP", signal_targets<SIGSTOP>},
      {"resume", {}, "SIGCONT", signal_targets<SIGCONT>, true},
      {"partition", {"peers", "direction"}, "drop packets silently", partition_targets},
      {"heal", {}, "end the partitions", heal_targets, true},
      {"slow_link", {"delay_ms", "loss_percent", "bandwidth_mbit"}, "degrade the link", slow_links},
      {"restore_link", {}, "end slow_link", set_link_faults, true},
      {"slow_disk",
       {"fsync_delay_ms", "read_delay_ms", "probability", "device", "seek_ms", "megabytes_per_s"},
       "delay I/O",
       slow_disks},
      {"fail_disk", {"probability", "device"}, "fail syncs with EIO", fail_disks},
      {"restore_disk", {"device"}, "end slow_disk and fail_disk", restore_disks, true},
      {"wipe_disk", {"power_loss", "device"}, "kill, and empty data_dir or body_dir", wipe_disks},
      {"remove", {}, "wipe_disk, and drop the server from cluster.json", remove_targets}};
  return actions;
}

const Action& find_action(const std::string& name) {
  const auto action = std::ranges::find(get_actions(), name, &Action::name);
  if (action == get_actions().end()) {
    throw_error(StatusCode::kInvalidArgument, "unknown action {:?}; the actions are:\n{}", name,
                describe_fault_actions());
  }
  return *action;
}

// A fault deposes the leader, so the action that undoes it selects the same monitor again.
uint32_t select_leader(LocalCluster& cluster, const Action& action) {
  const std::optional<uint32_t> previous = std::exchange(cluster.targeted_leader, std::nullopt);
  if (action.is_undo && previous) {
    const bool is_dead = std::ranges::any_of(
        cluster.select_servers(kMonitorRole),
        [&](auto* server) { return server->id == *previous && !is_running(server->process); });
    if (is_dead || action.name != "restart") return *previous;
  }
  proto::AdminRequest request;
  request.mutable_get_status();
  const uint32_t leader =
      get_or_throw(cluster.connect(20s)->run_command(request)).status().monitor_leader();
  if (!action.is_undo) cluster.targeted_leader = leader;
  return leader;
}

ServerSelection select_targets(LocalCluster& cluster, const Action& action,
                               const std::string& target) {
  if (target == "all") return cluster.select_servers();
  const size_t separator = target.find(':');
  const std::string kind = target.substr(0, separator);
  const std::optional<uint32_t> id = target == "monitor:leader"
                                         ? select_leader(cluster, action)
                                         : parse_unsigned<uint32_t>(target.substr(separator + 1));
  const bool is_rack = kind == "rack";
  const bool is_zone = kind == "zone";
  if (!id ||
      (!is_rack && !is_zone && kind != kNodeRole && kind != kMonitorRole && kind != kGatewayRole)) {
    throw_error(
        StatusCode::kInvalidArgument,
        "TARGET must be node:N, rack:N, zone:N, monitor:N, monitor:leader, gateway:N or all, not "
        "{:?}",
        target);
  }
  ServerSelection selection = cluster.select_servers(is_rack || is_zone ? kNodeRole : kind);
  std::erase_if(selection, [&](auto* server) {
    if (is_zone) return cluster.get_zone(*server) != id;
    return (is_rack ? server->rack : server->id) != id;
  });
  if (selection.empty()) throw_error(StatusCode::kNotFound, "the cluster has no {} {}", kind, *id);
  return selection;
}

}  // namespace

std::string describe_fault_actions() {
  std::string text;
  for (const Action& action : get_actions()) {
    text += fmt::format("  {:<14}{}", action.name, action.description);
    if (!action.parameters.empty())
      text += fmt::format(" [{}]", fmt::join(action.parameters, ", "));
    if (&action != &get_actions().back()) text += '\n';
  }
  return text;
}

std::vector<std::string> inject_fault(LocalCluster& cluster, const std::string& action_name,
                                      const std::string& target, const SettingValues& parameters) {
  const Action& action = find_action(action_name);
  Fault fault{.cluster = cluster, .is_whole_cluster = target == "all"};
  set_parameters(fault, action, parameters);
  fault.targets = select_targets(cluster, action, target);
  if (fault.device == "body") {
    std::erase_if(fault.targets,
                  [&](auto* server) { return cluster.get_body_dir(*server).empty(); });
    if (fault.targets.empty()) {
      throw_error(StatusCode::kInvalidArgument,
                  "device=body needs a node of a cluster with --body-dirs, and {} has none",
                  target);
    }
  }
  std::vector<std::string> names;
  names.reserve(fault.targets.size());
  for (const LocalServer* server : fault.targets) names.push_back(server->get_name());
  action.apply(fault);
  cluster.save();
  return names;
}

void clear_faults(LocalCluster& cluster) {
  Fault fault{.cluster = cluster, .targets = cluster.select_servers()};
  signal_targets<SIGCONT>(fault);
  heal_targets(fault);
  set_link_faults(fault);
  restore_disks(fault);
  cluster.targeted_leader.reset();
  cluster.save();
}

}  // namespace picket
