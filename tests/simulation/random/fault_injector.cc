// When faults happen, and to whom.
#include "simulation/random/fault_injector.h"

#include <algorithm>

#include "base/log.h"
#include "proto/envelope.pb.h"

namespace picket::sim {
namespace {

using namespace std::chrono_literals;
using proto::GroupMessage;

// Faults that attract further faults must leave the cluster some time to make progress.
constexpr size_t kMaxFaultCount = 40;
constexpr Duration kMinPeeringFaultInterval = 50ms;
constexpr Duration kSupervisionInterval = 300ms;

}  // namespace

FaultInjector::FaultInjector(Cluster& cluster, const SeedPlan& plan)
    : cluster_(cluster),
      plan_(plan),
      random_(cluster.get_world().get_random()),
      evidence_(cluster) {
  draw_fault_kinds();
  for (Host* host : cluster_.get_hosts()) {
    host->set_clock_drift(random_.draw_choice({-10'000, 0, 10'000}));
    host->freezes_wall_clock = random_.draw_bool(0.5);
  }
  for (NodeServer& node : cluster.get_nodes()) {
    if (plan.has_small_disks) {
      node.get_disk().conditions.capacity_bytes = random_.draw_integer(256 << 10, 1 << 20);
      node.get_body_disk().conditions.capacity_bytes = node.get_disk().conditions.capacity_bytes;
    }
  }
  cluster.on_new_epoch = [this](const ClusterMap& map) { on_new_epoch(map); };
  cluster.on_message = [this](const MessageView& message) { on_message(message); };
  cluster.get_network().set_filter(
      [this](const MessageView& message) { return filter_message(message); });
  start_coding();
  if (plan.rebuilds_monitors) take_monitor_backups();
  schedule_next_fault();
  supervise_servers();
}

void FaultInjector::draw_fault_kinds() {
  using Self = FaultInjector;
  const std::vector<FaultKind> all_kinds{
      {"kill", &Self::kill_server, 3},
      {"power loss", &Self::cut_server_power, 3},
      {"pause", &Self::pause_server, 3},
      {"shutdown", &Self::shut_down_server, 1},
      {"correlated stop", &Self::stop_several_servers, 2},
      {"client pause", &Self::pause_client, 1},
      {"freeze", &Self::freeze_server, 4},
      {"client freeze", &Self::freeze_client, 1},
      {"clock drift", &Self::change_clock_drift, 1},
      {"isolation", &Self::isolate_server, 2},
      {"primary isolation", &Self::isolate_primary_with_clients, 3},
      {"random partition", &Self::partition_randomly, 2},
      {"one-way partition", &Self::block_one_direction, 2},
      {"group link cut", &Self::cut_group_link, 2},
      {"monitor link cut", &Self::cut_monitor_links, 2},
      {"link delay", &Self::delay_links, 2},
      {"degraded link", &Self::degrade_link, 3},
      {"client link cut", &Self::cut_client_link, 2},
      {"lossy network", &Self::degrade_network, 2},
      {"reply loss", &Self::lose_client_replies, 2},
      {"interception", &Self::intercept_messages, 4},
      {"replies across a failover", &Self::delay_replies_across_failover, 4},
      {"slow index", &Self::slow_index, 2},
      {"slow disk", &Self::slow_disk, 2},
      {"hung disk", &Self::hang_disk, 2},
      {"full disk", &Self::fill_disk, 1},
      {"disk errors", &Self::fail_disk_operations, 1},
      {"wipe", &Self::wipe_disk, 2},
      {"rollback", &Self::roll_back_disk, 3},
      {"corruption", &Self::corrupt_disk, 2},
      {"corrupt entry", &Self::corrupt_recent_entry, 1},
      {"node loss", &Self::lose_node, 2},
      {"node lost", &Self::declare_down_node_lost, 4},
      {"lost node with the last bodies", &Self::return_lost_node_with_last_bodies, 4},
      {"accept loss", &Self::accept_loss, 1},
      {"quorum failure while one lags", &Self::fail_quorum_while_one_lags, 3},
      {"add node", &Self::add_node, 2},
      {"mark out", &Self::mark_node_out, 3},
      {"remove node", &Self::remove_node, 1},
      {"partition during a move", &Self::partition_moving_group, 6},
      {"replace monitor", &Self::replace_monitor, 4},
      {"weight", &Self::change_weight, 1},
      {"primary affinity", &Self::move_primaries, 2},
      {"scrub", &Self::start_scrub, 1},
  };
  // The first kinds always apply, so that every seed reaches kMinFaultCount.
  fault_kinds_.push_back(all_kinds[random_.draw_index(3)]);
  // Some seeds repeat the fault that tests the trust in disks, with little else in its way.
  const bool fails_quorums_often = random_.draw_bool(0.12);
  const double probability = fails_quorums_often ? 0.05 : random_.draw_choice({0.15, 0.4, 0.9});
  for (const FaultKind& kind : all_kinds) {
    const bool moves_replicas =
        kind.inject == &Self::mark_node_out || kind.inject == &Self::partition_moving_group;
    if (random_.draw_bool(probability) || (moves_replicas && plan_.moves_replicas_often) ||
        (kind.inject == &Self::fail_quorum_while_one_lags && fails_quorums_often)) {
      fault_kinds_.insert(fault_kinds_.end(), kind.weight, kind);
    }
  }
  if (plan_.damage_model == DamageModel::kEvidentDamage) {
    fault_kinds_.insert(fault_kinds_.end(), fault_kinds_.size() / 6 + 1,
                        {"several damaged disks", &Self::damage_several_disks});
  }
  if (plan_.cluster.body_directory_mask != 0) {
    fault_kinds_.insert(fault_kinds_.end(), fault_kinds_.size() / 6 + 1,
                        {"one device of two", &Self::damage_one_device});
    fault_kinds_.insert(fault_kinds_.end(), fault_kinds_.size() / 10 + 1,
                        {"unmounted body directories", &Self::unmount_body_directories});
  }
  if (plan_.overloads_body_devices) {
    fault_kinds_.insert(fault_kinds_.end(), fault_kinds_.size() / 4 + 1,
                        {"overloaded body devices", &Self::overload_body_devices});
  }
  if (plan_.rebuilds_monitors) {
    // After these, a backup would name servers that are gone, and the rebuild would need --force.
    std::erase_if(fault_kinds_, [](const FaultKind& kind) {
      return kind.inject == &Self::lose_node || kind.inject == &Self::remove_node ||
             kind.inject == &Self::replace_monitor;
    });
    fault_kinds_.insert(fault_kinds_.end(), fault_kinds_.size() / 4 + 1,
                        {"loss of the monitors", &Self::lose_monitors});
  }
  if (plan_.splits_groups) {
    fault_kinds_.insert(fault_kinds_.end(), fault_kinds_.size() / 6 + 1,
                        {"group split", &Self::split_groups});
  }
  if (!plan_.erasure_codes.empty()) {
    fault_kinds_.insert(fault_kinds_.end(), fault_kinds_.size() / 8,
                        {"holder fault", &Self::inject_holder_fault});
    if (random_.draw_bool(0.5)) {
      fault_kinds_.insert(fault_kinds_.end(), fault_kinds_.size() / 8 + 1,
                          {"change of erasure_code", &Self::change_erasure_code});
    }
  }
}

ConvergenceOptions FaultInjector::stop() {
  is_stopped_ = true;
  cluster_.on_new_epoch = nullptr;
  cluster_.on_message = nullptr;
  cluster_.get_settings().monitor.min_replicas_per_node = 0;
  cluster_.get_network().set_filter({});
  // The recovery must not need the link between the leader and any node or client.
  MonitorServer* const leader = cluster_.find_leader();
  if (leader != nullptr && random_.draw_bool(0.3)) {
    convergence_.cut_off_monitor = &leader->get_host();
    const std::vector<Host*> monitors = get_monitor_hosts();
    const double probability = random_.draw_choice({0.3, 1.0});
    for (Host* host : cluster_.get_hosts()) {
      if (std::ranges::count(monitors, host) == 0 && random_.draw_bool(probability)) {
        log(LogLevel::kInfo, "*** {} stays cut off from {}", host->get_address(),
            leader->get_name());
        convergence_.cut_off_hosts.push_back(host);
      }
    }
  }
  return convergence_;
}

void FaultInjector::schedule(Duration delay, std::function<void()> action) {
  cluster_.get_world().schedule(delay, [this, action = std::move(action)] {
    if (!is_stopped_) {
      action();
    }
  });
}

void FaultInjector::schedule_next_fault() {
  schedule(random_.draw_duration({0ms, 2 * plan_.mean_fault_interval}), [this] {
    const GroupId group = draw_group();
    inject_fault({group, draw_server(group)});
    if (random_.draw_bool(0.4)) {
      awaited_message_kind_ = random_.draw_choice(
          {GroupMessage::kQuery, GroupMessage::kQueryReply, GroupMessage::kCopyRequest,
           GroupMessage::kAppend, GroupMessage::kProgress, GroupMessage::kAppendRejected,
           GroupMessage::kSnapshotPage, GroupMessage::kBodyReply});
    }
    schedule_next_fault();
  });
}

void FaultInjector::on_new_epoch(const ClusterMap& map) {
  const Duration now = cluster_.get_world().get_time();
  on_split(map);
  const auto first_index = random_.draw_index(map.groups.size());
  for (size_t offset = 0; offset < map.groups.size(); ++offset) {
    const GroupId group = map.get_layout().get_id((first_index + offset) % map.groups.size());
    const GroupRecord& record = map.get_group(group);
    if (!record.learners.empty() && plan_.moves_replicas_often && random_.draw_bool(0.3)) {
      schedule({}, [this, group] {
        apply_fault({"partition during a move", &FaultInjector::partition_moving_group},
                    {group, cluster_.get_primary(group)});
      });
    }
    const double probability =
        plan_.peering_fault_probability * (record.next_members.empty() ? 1 : 2);
    if (record.interval_epoch == map.epoch &&
        now >= last_peering_fault_time_ + kMinPeeringFaultInterval &&
        random_.draw_bool(probability)) {
      last_peering_fault_time_ = now;
      schedule(random_.draw_duration({0ms, random_.draw_choice<Duration>({1ms, 6ms, 1s})}),
               [this, group] { inject_fault({group, draw_server(group)}); });
    }
  }
}

void FaultInjector::on_message(const MessageView& message) {
  duplicate_write(message);
  aim_at_round(message);
  for (const GroupMessage& group_message : message.envelope.peer().messages()) {
    if (group_message.kind_case() == awaited_message_kind_) {
      awaited_message_kind_.reset();
      const NodeId node{
          static_cast<uint32_t>(random_.draw_choice({message.sender.id, message.receiver.id}))};
      schedule(random_.draw_duration({0ms, 1500us}),
               [this, node, group = GroupId{group_message.group()}] {
                 inject_fault({group, cluster_.get_node(node)});
               });
    }
  }
}

void FaultInjector::inject_fault(const Target& target) {
  constexpr int kMaxAttempts = 5;
  for (int attempt = 0; attempt < kMaxAttempts; ++attempt) {
    if (apply_fault(random_.draw_element(fault_kinds_), target)) {
      return;
    }
  }
}

bool FaultInjector::apply_fault(const FaultKind& kind, const Target& target) {
  if (fault_count_ >= kMaxFaultCount || !(this->*kind.inject)(target)) {
    return false;
  }
  log(LogLevel::kInfo, "*** injected {}, aimed at {} and group {}", kind.name,
      target.server.get_name(), to_number(target.group));
  ++fault_count_;
  schedule_split(target);
  return true;
}

// Restarts the servers that have stopped by themselves, as a service manager does.
void FaultInjector::supervise_servers() {
  for (Server* server : cluster_.get_servers()) {
    const ServerState& state = server_states_[server->get_endpoint()];
    if (!server->get_error().empty() && !state.has_disk_fault && violations_.empty()) {
      violations_.push_back(server->get_name() + " stopped: " + server->get_error());
    }
    if (state.outage_count == 0) {
      server->start();
    }
  }
  release_repaired_disk();
  for (Server* server : cluster_.get_servers()) {
    if (server_states_[server->get_endpoint()].images.empty() || random_.draw_bool(0.3)) {
      save_image(*server);
    }
  }
  if (plan_.damage_model == DamageModel::kEvidentDamage) {
    evidence_.request_backup();
  }
  schedule(kSupervisionInterval, [this] { supervise_servers(); });
}

// The ranges lie below, around and above the failure timeouts.
Duration FaultInjector::draw_fault_duration() {
  return random_.draw_duration(random_.draw_choice<DurationRange>(
      {{0ms, 100ms}, {100ms, 1200ms}, {800ms, 2500ms}, {1500ms, 5s}}));
}

GroupId FaultInjector::draw_group() {
  const GroupLayout layout = cluster_.get_map().get_layout();
  return layout.get_id(random_.draw_index(layout.count_live_groups()));
}

// Never returns the administrator's.
SimulatedClient& FaultInjector::draw_client() {
  auto& clients = cluster_.get_clients();
  return clients[random_.draw_integer(1, clients.size() - 1)];
}

Server& FaultInjector::draw_server(GroupId group) {
  if (random_.draw_bool(0.2)) {
    MonitorServer* leader = cluster_.find_leader();
    return leader != nullptr && random_.draw_bool(0.6)
               ? *leader
               : cluster_.get_monitors()[random_.draw_index(cluster_.get_monitors().size())];
  }
  if (random_.draw_bool(0.45)) {
    return cluster_.get_primary(group);
  }
  return random_.draw_bool(0.9)
             ? *random_.draw_element(get_members(group))
             : cluster_.get_nodes()[random_.draw_index(cluster_.get_nodes().size())];
}

std::vector<Host*> FaultInjector::get_monitor_hosts() {
  std::vector<Host*> hosts = cluster_.get_hosts();
  hosts.resize(cluster_.get_monitors().size());
  return hosts;
}

// Includes next members and learners.
std::vector<NodeServer*> FaultInjector::get_members(GroupId group) {
  const GroupRecord& record = cluster_.get_map().get_group(group);
  std::vector<NodeServer*> nodes;
  const auto add_members = [&](const auto& members) {
    for (const Member& member : members) {
      if (std::ranges::count(nodes, &cluster_.get_node(member.node)) == 0) {
        nodes.push_back(&cluster_.get_node(member.node));
      }
    }
  };
  add_members(record.members);
  add_members(record.next_members);
  add_members(record.learners);
  return nodes;
}

}  // namespace picket::sim
