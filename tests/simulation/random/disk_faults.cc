// Slow, hung, full, failing, empty, old and corrupt disks.
#include <algorithm>
#include <ranges>

#include "base/log.h"
#include "simulation/cluster/erasure.h"
#include "simulation/random/fault_injector.h"
#include "store/index/index_rows.h"

namespace picket::sim {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxImageCount = 4;
constexpr size_t kRecentPutCount = 5;

// The fault ends when the row is deleted, or a snapshot replaces its table.
void shorten_scans(MemoryIndexState& index, Random& random) {
  std::vector<std::string> keys;
  for (const auto& [key, value] : index.entries) {
    if (key.starts_with(to_number(RowKind::kObject))) keys.push_back(key);
  }
  if (!keys.empty()) index.unscannable_key = random.draw_element(keys);
}

}  // namespace

SimulatedDisk& FaultInjector::draw_disk(Server& server) {
  const bool has_two_disks = server.get_endpoint().role == Role::kNode &&
                             cluster_.get_node(get_node_id(server)).has_body_directory();
  return has_two_disks && random_.draw_bool(0.5) ? server.get_body_disk() : server.get_disk();
}

void FaultInjector::change_disk(SimulatedDisk& disk,
                                const std::function<void(DiskConditions&)>& change) {
  change(disk.conditions);
  schedule(draw_fault_duration(), [&disk] { disk.conditions = {}; });
}

bool FaultInjector::slow_disk(const Target& target) {
  change_disk(draw_disk(target.server), [this](DiskConditions& conditions) {
    conditions.slow_probability = random_.draw_choice({0.1, 1.0});
    conditions.slow_latency = {2ms, random_.draw_choice<Duration>({20ms, 400ms})};
  });
  return true;
}

// Lookups, index writes and checkpoints then overlap with snapshots, compaction and crashes.
bool FaultInjector::slow_index(const Target& target) {
  if (!target.server.is_running()) {
    return false;
  }
  Process& process = *target.server.get_host().get_process();
  process.background_latency.maximum = random_.draw_choice<Duration>({10ms, 100ms, 500ms});
  schedule(2 * draw_fault_duration(),
           [&process] { process.background_latency = kDefaultBackgroundLatency; });
  return true;
}

bool FaultInjector::hang_disk(const Target& target) {
  SimulatedDisk& disk = draw_disk(target.server);
  disk.set_hung(true);
  schedule(draw_fault_duration(), [&disk] { disk.set_hung(false); });
  return true;
}

bool FaultInjector::fill_disk(const Target& target) {
  server_states_[target.server.get_endpoint()].has_disk_fault |=
      target.server.get_endpoint().role == Role::kMonitor;
  SimulatedDisk& disk = draw_disk(target.server);
  change_disk(disk, [&](DiskConditions& conditions) {
    conditions.capacity_bytes =
        disk.get_used_bytes() + random_.draw_choice({0, 100'000, 1'000'000});
  });
  return true;
}

bool FaultInjector::fail_disk_operations(const Target& target) {
  server_states_[target.server.get_endpoint()].has_disk_fault = true;
  change_disk(draw_disk(target.server), [this](DiskConditions& conditions) {
    conditions.write_failure_probability = random_.draw_choice({0.05, 1.0});
  });
  return true;
}

// Returns whether the plan allows damage to the disk of `server` now, and records it.
bool FaultInjector::claim_disk_damage(Server& server) {
  const Endpoint& endpoint = server.get_endpoint();
  if (endpoint.role == Role::kNode && plan_.damage_model == DamageModel::kEvidentDamage) {
    recovery_tasks_.may_accept_loss |= damaged_node_.value_or(endpoint) != endpoint;
    damaged_node_ = endpoint;
    return true;
  }
  std::optional<Endpoint>& damaged =
      endpoint.role == Role::kMonitor ? damaged_monitor_ : damaged_node_;
  if (damaged.value_or(endpoint) != endpoint) {
    return false;
  }
  damaged = endpoint;
  server_states_[endpoint].unmounted_image.reset();
  return true;
}

void FaultInjector::release_repaired_disk() {
  if (damaged_node_ && !has_latent_damage_ && pending_declaration_count_ == 0 &&
      cluster_.is_clean() && are_fragments_complete(cluster_)) {
    damaged_node_.reset();
  }
}

void FaultInjector::save_image(Server& server) {
  // An image with corruption would bring it back after the disk counts as repaired.
  if (has_latent_damage_ && damaged_node_ == server.get_endpoint()) {
    return;
  }
  std::vector<ServerImage>& images = server_states_[server.get_endpoint()].images;
  if (images.size() == kMaxImageCount) {
    images.erase(images.begin() + static_cast<ptrdiff_t>(random_.draw_index(images.size())));
  }
  images.push_back(server.save_image());
}

bool FaultInjector::wipe_disk(const Target& target) {
  if (!claim_disk_damage(target.server)) {
    return false;
  }
  stop_server(target.server, random_.draw_bool(0.5), draw_fault_duration() / 4);
  target.server.wipe_disk();
  has_latent_damage_ &= damaged_node_ != target.server.get_endpoint();
  return true;
}

bool FaultInjector::roll_back_disk(const Target& target) {
  Server& server = target.server;
  std::vector<ServerImage>& images = server_states_[server.get_endpoint()].images;
  const bool is_node = server.get_endpoint().role == Role::kNode;
  if (images.empty() || (is_node && plan_.damage_model == DamageModel::kOneEmptyDisk)) {
    return false;
  }
  ServerImage image = random_.draw_bool(0.5) ? images.back() : random_.draw_element(images);
  const bool needs_evidence = is_node && plan_.damage_model == DamageModel::kEvidentDamage;
  if ((needs_evidence && !evidence_.is_evidently_old(get_node_id(server), image)) ||
      !claim_disk_damage(server)) {
    return false;
  }
  stop_server(server, random_.draw_bool(0.6), draw_fault_duration() / 4);
  // The present, longer content may return in a later rollback.
  if (!has_latent_damage_ || !is_node) {
    images.front() = server.save_image();
  }
  server.restore_image(std::move(image));
  has_latent_damage_ &= !is_node;
  return true;
}

// One directory of a node becomes empty or old by itself. A node with only one gets its second.
bool FaultInjector::damage_one_device(const Target& target) {
  Server& server = target.server;
  if (server.get_endpoint().role != Role::kNode) return false;
  NodeServer& node = cluster_.get_node(get_node_id(server));
  if (!node.has_body_directory()) {
    stop_server(server, random_.draw_bool(0.5), draw_fault_duration() / 4);
    node.add_body_directory();
    return true;
  }
  if (plan_.damage_model != DamageModel::kOneDisk || !claim_disk_damage(server)) return false;
  stop_server(server, random_.draw_bool(0.5), draw_fault_duration() / 4);
  std::vector<ServerImage>& images = server_states_[server.get_endpoint()].images;
  ServerImage image =
      images.empty() || random_.draw_bool(0.25) ? ServerImage() : random_.draw_element(images);
  ServerImage present = server.save_image();
  save_image(server);
  if (random_.draw_bool(0.5)) {
    image.body_files = std::move(present.body_files);
  } else {
    present.body_files = std::move(image.body_files);
    image = std::move(present);
  }
  server.restore_image(std::move(image));
  return true;
}

bool FaultInjector::claim_corruption(Server& server) {
  const bool is_node = server.get_endpoint().role == Role::kNode;
  if ((is_node && plan_.damage_model != DamageModel::kOneDisk) || !claim_disk_damage(server)) {
    return false;
  }
  server_states_[server.get_endpoint()].has_disk_fault = true;
  has_latent_damage_ |= is_node;
  convergence_.scrub |= is_node;
  return true;
}

// Later records and the host's marker stay intact, so only the store can notice the damage.
bool FaultInjector::corrupt_recent_entry(const Target& target) {
  std::vector<Value> values;
  for (const Call& call : cluster_.get_history().get_calls() | std::views::reverse) {
    if (call.type == CallType::kPut && call.is_ok() && values.size() < kRecentPutCount &&
        cluster_.get_map().get_layout().overlaps(cluster_.find_group(call.key), target.group)) {
      values.push_back(call.value);
    }
  }
  if (values.empty() || !claim_corruption(target.server)) {
    return false;
  }
  stop_server(target.server, /*cut_power=*/false, draw_fault_duration() / 4);
  target.server.get_disk().corrupt_occurrences(make_etag(random_.draw_element(values)));
  return true;
}

bool FaultInjector::corrupt_disk(const Target& target) {
  Server& server = target.server;
  if (!claim_corruption(server)) {
    return false;
  }
  if (random_.draw_bool(0.6)) {
    stop_server(server, random_.draw_bool(0.5), draw_fault_duration() / 4);
  }
  corrupt_files(server);
  return true;
}

void FaultInjector::corrupt_files(Server& server) {
  SimulatedDisk& disk = draw_disk(server);
  const bool is_node = server.get_endpoint().role == Role::kNode;
  const uint64_t kind = random_.draw_index(14);
  log(LogLevel::kInfo, "*** {}: corruption of kind {}", server.get_name(), kind);
  if (kind == 0 && is_node) {
    server.corrupt_index();
  } else if (kind == 1 && !server.is_running() && !disk.get_image().empty()) {
    const auto [name, file] = random_.draw_element(disk.get_image());
    disk.truncate_file(name, random_.draw_index(file.size));
  } else if (kind == 2 && !server.is_running() && !disk.get_image().empty()) {
    DiskImage image = disk.get_image();
    image.erase(random_.draw_element(image).first);
    disk.restore_image(std::move(image));
  } else if (kind == 3 && is_node) {
    change_disk(disk,
                [](DiskConditions& conditions) { conditions.read_failure_probability = 0.5; });
  } else if (kind >= 10 && is_node) {
    shorten_scans(server.get_index(), random_);
    start_scrub({GroupId{}, server});
  } else if (kind < 6 && is_node) {
    const auto& calls = cluster_.get_history().get_calls();
    for (size_t index = calls.size() - std::min<size_t>(calls.size(), 30); index < calls.size();
         ++index) {
      disk.corrupt_occurrences(make_body_token(calls[index].value));
    }
  } else {
    for (uint64_t count = random_.draw_integer(1, 5); count > 0; --count) {
      disk.flip_random_bit();
    }
  }
}

// One replica (or monitor) misses some writes. Then one of the two that have them becomes silent,
// and the other loses them or restarts, just as the first returns.
bool FaultInjector::fail_quorum_while_one_lags(const Target& target) {
  const std::vector<NodeServer*> members = get_members(target.group);
  std::vector<Server*> servers(members.begin(), members.end());
  if (target.server.get_endpoint().role == Role::kMonitor) {
    servers = cluster_.get_servers();
    servers.resize(cluster_.get_monitors().size());
  }
  if (servers.size() < kReplicaCount) {
    return false;
  }
  for (size_t index = 1; index < servers.size(); ++index) {
    std::swap(servers[index], servers[random_.draw_index(index + 1)]);
  }
  const Duration lag = random_.draw_duration({200ms, random_.draw_choice<Duration>({700ms, 2s})});
  split_network({&servers[0]->get_host()}, lag);
  // Without its reports, the monitors cannot tell a rollback to this image.
  if (random_.draw_bool(0.5)) {
    save_image(*servers[2]);
    block_links({&servers[2]->get_host()}, get_monitor_hosts(), lag);
  }
  schedule(lag, [this, servers, group = target.group] {
    // With a delay, the third may have begun to catch up from the second.
    schedule(random_.draw_bool(0.5) ? 0ms : random_.draw_duration({0ms, 300ms}), [this, servers] {
      split_network({&servers[1]->get_host()}, random_.draw_duration({2s, 5s}));
    });
    const auto inject = random_.draw_choice(
        {&FaultInjector::roll_back_disk, &FaultInjector::roll_back_disk, &FaultInjector::wipe_disk,
         &FaultInjector::corrupt_disk, &FaultInjector::corrupt_recent_entry,
         &FaultInjector::corrupt_recent_entry, &FaultInjector::cut_server_power,
         &FaultInjector::pause_server});
    (this->*inject)({group, *servers[2]});
  });
  return true;
}

}  // namespace picket::sim
