#include "simulation/cluster/cluster.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/storage_key.h"

namespace picket::sim {

using namespace std::chrono_literals;

Cluster::Cluster(const ClusterOptions& options)
    : world_(std::make_unique<World>(options.seed)),
      transcript_(*world_, options.transcript_level),
      partition_depth_(options.partition_depth) {
  context_.zone_count = options.zone_count;
  body_directory_mask_ = options.body_directory_mask;
  Settings& settings = context_.settings;
  settings.monitor.group_count = options.group_count;
  settings.monitor.initial_node_count = options.node_racks.size();
  // The simulated groups stand for large ones.
  settings.monitor.split_small_group_entries = 0;
  // Small segments keep start-up cheap.
  settings.store.min_segment_bytes = settings.store.max_segment_bytes = uint64_t{256} << 10;
  settings.apply_values(options.settings);
  context_.on_map = [this, check_node_maps = options.check_node_maps](Role role,
                                                                      const ClusterMap& map) {
    if ((role == Role::kMonitor || check_node_maps) && invariants_.on_map(map)) {
      transcript_.print_map(map);
      for (const GroupId group : map.get_group_ids()) {
        if (map.get_group(group).loss_epoch != Epoch{}) {
          loss_times_.emplace(group, world_->get_time());
        }
      }
      if (on_new_epoch) {
        on_new_epoch(map);
      }
    }
  };
  context_.on_index_write = [this](std::span<const IndexChange> changes) {
    if (!get_map().sets.empty()) fragment_checker_.on_index_write(changes);
    write_recorder_.on_index_write(changes, get_map().get_layout(), world_->get_time());
  };
  get_network().set_observer(
      [this, check_writes = options.check_writes](const MessageView& message) {
        transcript_.print_message(message);
        write_recorder_.on_message(message, world_->get_time());
        fragment_checker_.on_message(message);
        if (check_writes) {
          invariants_.on_message(message);
        }
        if (on_message) {
          on_message(message);
        }
      });
  for (uint32_t id = 0; id < options.monitor_count; ++id) {
    add_monitor(/*bootstrap=*/true);
  }
  for (const uint32_t rack : options.node_racks) {
    add_node(rack);
  }
  add_client({{"client_request_timeout_ms", "10000"}});
}

// The processes refer to the other members, so they end first.
Cluster::~Cluster() { world_.reset(); }

Status Cluster::start() {
  for (Server* server : get_servers()) {
    server->start();
  }
  if (!wait_until_clean()) {
    return {StatusCode::kUnavailable, "the new cluster did not become clean"};
  }
  proto::AdminRequest request;
  request.mutable_create_bucket()->set_name(kBucket);
  request.mutable_create_bucket()->set_partition_depth(partition_depth_);
  return get_admin().run_command(request).status();
}

MonitorServer& Cluster::add_monitor(bool bootstrap) {
  const auto id = static_cast<uint32_t>(monitors_.size());
  Host& host = world_->add_host(fmt::format("monitor{}:1", id));
  context_.monitor_addresses.push_back(host.get_address());
  return monitors_.emplace_back(context_, host, id, bootstrap);
}

NodeServer& Cluster::add_node(uint32_t rack) {
  const NodeId id{static_cast<uint32_t>(nodes_.size())};
  Host& host = world_->add_host(fmt::format("node{}:1", to_number(id)));
  host.get_disk().on_written = [this, id](std::string_view bytes) {
    invariants_.on_disk_written(id, bytes);
    fragment_checker_.on_disk_written(id, bytes);
  };
  host.get_body_disk().on_written = host.get_disk().on_written;
  NodeServer& node = nodes_.emplace_back(context_, host, id, rack);
  if ((body_directory_mask_ >> (to_number(id) % 64) & 1) != 0) node.add_body_directory();
  return node;
}

SimulatedClient& Cluster::add_client(const SettingValues& settings) {
  Settings client_settings = context_.settings;
  client_settings.apply_values(settings);
  const auto index = static_cast<uint32_t>(clients_.size());
  return clients_.emplace_back(world_->add_host(fmt::format("client{}", index)), index, history_,
                               client_settings.client, context_.monitor_addresses);
}

std::vector<Server*> Cluster::get_servers() {
  std::vector<Server*> servers;
  servers.reserve(monitors_.size() + nodes_.size());
  for (MonitorServer& monitor : monitors_) {
    servers.push_back(&monitor);
  }
  for (NodeServer& node : nodes_) {
    servers.push_back(&node);
  }
  return servers;
}

std::vector<Host*> Cluster::get_hosts() {
  std::vector<Host*> hosts;
  for (Server* server : get_servers()) {
    hosts.push_back(&server->get_host());
  }
  for (SimulatedClient& client : get_clients()) {
    hosts.push_back(&client.get_host());
  }
  return hosts;
}

MonitorServer* Cluster::find_leader() {
  MonitorServer* leader = nullptr;
  for (MonitorServer& server : monitors_) {
    if (server.is_running() && !server.is_paused() && server.get_monitor().is_leader() &&
        (leader == nullptr ||
         server.get_monitor().get_map().epoch > leader->get_monitor().get_map().epoch)) {
      leader = &server;
    }
  }
  return leader;
}

GroupId Cluster::find_group(const std::string& key) const {
  const BucketId bucket = get_map().bucket_ids.at(kBucket);
  return get_map().find_group(get_placement_hash(make_storage_key(KeySpace::kObject, bucket, key)));
}

bool Cluster::is_active(GroupId group) {
  const std::optional<ReplicaStatus> replica = get_primary(group).find_replica(group);
  return replica && replica->is_active_primary &&
         replica->interval_epoch == get_map().get_group(group).interval_epoch;
}

bool Cluster::are_all_groups_active() {
  size_t active_count = 0;
  for (const NodeServer& server : nodes_) {
    if (server.is_running()) {
      active_count += std::ranges::count_if(
          server.get_node().get_replica_statuses(), [this](const ReplicaStatus& replica) {
            return replica.is_active_primary &&
                   replica.interval_epoch == get_map().get_group(replica.group).interval_epoch;
          });
    }
  }
  return active_count == get_map().groups.size();
}

bool Cluster::is_clean() {
  MonitorServer* leader = find_leader();
  if (leader == nullptr || leader->get_monitor().get_map().epoch != get_map().epoch) {
    return false;
  }
  for (const NodeServer& server : nodes_) {
    const bool is_up = to_number(server.get_id()) < get_map().nodes.size() &&
                       get_map().get_node(server.get_id()).up;
    if (is_up != server.is_running() || (is_up && !server.get_node().is_booted())) {
      return false;
    }
  }
  const proto::ClusterStatus status = leader->get_monitor().get_status();
  const proto::GroupCounts& counts = status.groups();
  return counts.total() > 0 && counts.clean() == counts.total() &&
         status.splits().split_count() >= get_map().split_target &&
         status.splits().unsplit_replica_count() == 0;
}

bool Cluster::wait_until(const std::function<bool()>& condition, Duration timeout,
                         Duration poll_interval) {
  const Duration deadline = world_->get_time() + timeout;
  while (!condition()) {
    if (world_->get_time() >= deadline) {
      return false;
    }
    world_->run_for(poll_interval);
  }
  return true;
}

bool Cluster::wait_until_clean(Duration timeout) {
  return wait_until([this] { return is_clean(); }, timeout, 100ms);
}

std::optional<Duration> Cluster::find_loss_time(GroupId group) const {
  const auto found = std::ranges::find_if(loss_times_, [&](const auto& loss) {
    return get_map().get_layout().overlaps(loss.first, group);
  });
  return found == loss_times_.end() ? std::nullopt : std::optional(found->second);
}

std::vector<std::string> Cluster::find_violations() const {
  std::vector<std::string> violations = invariants_.get_violations();
  std::ranges::copy(fragment_checker_.get_violations(), std::back_inserter(violations));
  std::ranges::move(history_.find_violations(), std::back_inserter(violations));
  return violations;
}

proto::AdminRequest make_split_command(uint32_t group_count, bool force) {
  proto::AdminRequest request;
  request.mutable_split_groups()->set_group_count(group_count);
  request.mutable_split_groups()->set_force(force);
  return request;
}

proto::AdminRequest make_node_command(NodeId node, proto::NodeAction action, double value) {
  proto::AdminRequest request;
  proto::NodeChange& change = *request.mutable_change_nodes();
  change.mutable_selector()->add_nodes(to_number(node));
  change.set_action(action);
  change.set_value(value);
  return request;
}

proto::AdminRequest make_monitor_command(const Server& monitor, const std::string& address) {
  proto::AdminRequest request;
  request.mutable_change_monitor()->set_id(monitor.get_endpoint().id);
  request.mutable_change_monitor()->set_address(address);
  return request;
}

}  // namespace picket::sim
