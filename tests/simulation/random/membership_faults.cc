// Operators' commands that move replicas and primaries.
#include <algorithm>

#include "base/log.h"
#include "simulation/random/fault_injector.h"

namespace picket::sim {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxNodeCount = 8;

bool is_named_by_any_group(const ClusterMap& map, NodeId node) {
  const auto contains_node = [node](const auto& members) {
    return std::ranges::count(members, node, &Member::node) > 0;
  };
  return std::ranges::any_of(map.groups, [&](const GroupRecord& group) {
    return contains_node(group.members) || contains_node(group.next_members) ||
           contains_node(group.learners) || contains_node(group.former_members);
  });
}

bool is_named_by_any_set(const ClusterMap& map, NodeId node) {
  return std::ranges::any_of(map.sets, [node](const SetRecord& set) {
    return std::ranges::count(set.holders, node, &Member::node) > 0 ||
           std::ranges::any_of(set.former_holders, [node](const FormerHolder& former) {
             return former.member.node == node;
           });
  });
}

}  // namespace

void FaultInjector::send_command(const proto::AdminRequest& request,
                                 std::function<void()> on_success) {
  log(LogLevel::kInfo, "*** command {}", request.ShortDebugString());
  cluster_.get_admin().get_core().run_command(
      request,
      [this, on_success = std::move(on_success)](const Result<proto::AdminResult>& result) {
        if (result.ok() && on_success) {
          schedule({}, on_success);
        }
      });
}

// Returns the target if it is a node without which enough others remain for a group and for a set.
NodeServer* FaultInjector::find_spare_node(const Target& target) {
  size_t needed_count = kReplicaCount;
  for (const ErasureCode code : plan_.erasure_codes) {
    needed_count = std::max<size_t>(needed_count, code.count_fragments());
  }
  const NodeId node = get_node_id(target.server);
  const bool is_spare = target.server.get_endpoint().role == Role::kNode &&
                        !out_nodes_.contains(node) &&
                        cluster_.get_nodes().size() - out_nodes_.size() > needed_count;
  return is_spare ? &cluster_.get_node(node) : nullptr;
}

bool FaultInjector::add_node(const Target& target) {
  // A node with an empty disk would make empty monitors create a cluster.
  if (cluster_.get_nodes().size() >= kMaxNodeCount || recovery_tasks_.rebuild_backup) {
    return false;
  }
  const uint32_t rack = random_.draw_bool(0.3)
                            ? static_cast<uint32_t>(cluster_.get_nodes().size())
                            : random_.draw_element(get_members(target.group))->get_rack();
  cluster_.add_node(rack).start();
  return true;
}

bool FaultInjector::mark_node_out(const Target& target) {
  const NodeServer* server = find_spare_node(target);
  if (server == nullptr) {
    return false;
  }
  const NodeId node = server->get_id();
  out_nodes_.insert(node);
  send_command(make_node_command(node, proto::NODE_MARK_OUT), [this, node] {
    schedule(draw_fault_duration(), [this, node] {
      send_command(make_node_command(node, proto::NODE_MARK_IN),
                   [this, node] { out_nodes_.erase(node); });
    });
  });
  return true;
}

bool FaultInjector::remove_node(const Target& target) {
  const NodeServer* server = find_spare_node(target);
  if (server == nullptr) {
    return false;
  }
  const NodeId node = server->get_id();
  out_nodes_.insert(node);
  send_command(make_node_command(node, proto::NODE_DRAIN),
               [this, node] { retire_drained_node(node); });
  return true;
}

void FaultInjector::retire_drained_node(NodeId node) {
  if (is_named_by_any_group(cluster_.get_map(), node) ||
      is_named_by_any_set(cluster_.get_map(), node)) {
    schedule(100ms, [this, node] { retire_drained_node(node); });
    return;
  }
  retire_server(cluster_.get_node(node));
  schedule(2s, [this, node] { send_command(make_node_command(node, proto::NODE_REMOVE)); });
}

// The primary, one member and a client miss the next maps of a change of members, and are then cut
// off from the other replicas.
bool FaultInjector::partition_moving_group(const Target& target) {
  const GroupRecord& record = cluster_.get_map().get_group(target.group);
  if (record.learners.empty() && record.next_members.empty()) {
    return false;
  }
  const Member other = *std::ranges::max_element(record.members, {}, [&](Member member) {
    return std::pair(member.node != record.primary, out_nodes_.contains(member.node));
  });
  const std::vector<Host*> side{&cluster_.get_node(record.primary).get_host(),
                                &cluster_.get_node(other.node).get_host(),
                                &draw_client().get_host()};
  const Duration delay = random_.draw_duration({0ms, 800ms});
  for (const Host* host : side) {
    interceptions_.push_back(
        {host->get_process() != nullptr ? host->get_process()->get_identity() : Endpoint(),
         kMapUpdateKind, Verdict::kDrop, cluster_.get_world().get_time() + delay});
  }
  schedule(delay, [this, side] { split_network(side, random_.draw_duration({2s, 6s})); });
  return true;
}

bool FaultInjector::replace_monitor(const Target& target) {
  if (target.server.get_endpoint().role != Role::kMonitor ||
      cluster_.get_monitors().size() > plan_.cluster.monitor_count) {
    return false;
  }
  MonitorServer& added = cluster_.add_monitor();
  added.start();
  send_command(make_monitor_command(added, added.get_name()), [this, &removed = target.server] {
    send_command(make_monitor_command(removed, ""), [this, &removed] { retire_server(removed); });
  });
  return true;
}

bool FaultInjector::change_weight(const Target& target) {
  const NodeServer* server = find_spare_node(target);
  if (server != nullptr) {
    send_command(make_node_command(server->get_id(), proto::NODE_SET_WEIGHT,
                                   random_.draw_choice({0.2, 1.0, 5.0})));
  }
  return server != nullptr;
}

bool FaultInjector::move_primaries(const Target& target) {
  const NodeId node = random_.draw_element(get_members(target.group))->get_id();
  const bool is_primary = node == cluster_.get_primary(target.group).get_id();
  send_command(make_node_command(node, proto::NODE_SET_PRIMARY_AFFINITY, is_primary ? 0 : 100));
  return true;
}

bool FaultInjector::start_scrub(const Target& /*target*/) {
  proto::AdminRequest request;
  request.mutable_start_scrub();
  send_command(request);
  return true;
}

}  // namespace picket::sim
