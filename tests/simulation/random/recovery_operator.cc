#include "simulation/random/recovery_operator.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <ranges>

#include "base/log.h"
#include "simulation/cluster/accepted_loss.h"
#include "simulation/cluster/rebuild.h"

namespace picket::sim {
namespace {

using namespace std::chrono_literals;

constexpr int kMaxRoundCount = 12;
constexpr Duration kRoundDuration = 12s;

bool run_command(Cluster& cluster, const proto::AdminRequest& request) {
  const Result<proto::AdminResult> result = cluster.get_admin().run_command(request);
  log(LogLevel::kInfo, "*** command {}: {}", request.ShortDebugString(),
      result.ok() ? result->message() : result.status().message());
  return result.ok();
}

// S17: a group continues from a copy that is at least as new as any on a node that is up, except
// that an intact copy is preferred to one whose index is marked as wrong.
void accept_losses(Cluster& cluster, std::vector<std::string>& violations) {
  std::map<GroupId, std::map<NodeId, ReplicaStatus>> copies;
  for (const NodeServer& node : cluster.get_nodes()) {
    if (node.is_running() && cluster.get_map().get_node(node.get_id()).up) {
      for (const ReplicaStatus& replica : node.get_node().get_replica_statuses()) {
        for (const GroupId group :
             cluster.get_map().get_layout().list_live_descendants(replica.group)) {
          copies[group][node.get_id()] = replica;
        }
      }
    }
  }
  const Epoch epoch = cluster.get_map().epoch;
  proto::AdminRequest request;
  request.mutable_accept_loss()->set_all(true);
  run_command(cluster, request);
  for (auto& [group, replicas] : copies) {
    const GroupRecord& record = cluster.get_map().get_group(group);
    const ReplicaStatus chosen = replicas[record.primary];
    const bool is_chosen_intact = chosen.last_version != Version{} && !chosen.needs_snapshot;
    for (const auto& [node, replica] : replicas) {
      if (record.loss_epoch > epoch && replica.last_version > chosen.last_version &&
          !(replica.needs_snapshot && is_chosen_intact)) {
        violations.push_back(
            fmt::format("S17: accept-loss ignored the newer copy of group {} on node {}",
                        to_number(group), to_number(node)));
      }
    }
  }
}

// These reads also show a wrong answer before an accepted loss could excuse it.
void overwrite_unreadable_objects(Cluster& cluster) {
  SimulatedClient& client = cluster.get_admin();
  std::set<GroupId> unwritable_groups;
  for (const std::string& key : cluster.get_history().get_keys()) {
    const GroupId group = cluster.find_group(key);
    if (!cluster.is_active(group) || unwritable_groups.contains(group)) {
      continue;
    }
    const Call& get = client.get(key);
    if (!get.is_ok() && get.code != StatusCode::kNotFound && !client.put(key).is_ok()) {
      unwritable_groups.insert(group);
    }
  }
}

bool has_group_without_survivor(const ClusterMap& map, const std::set<NodeId>& lost_nodes) {
  return std::ranges::any_of(map.groups, [&](const GroupRecord& group) {
    return std::ranges::all_of(group.members, [&](Member member) {
      return lost_nodes.contains(member.node) || map.is_retired(member);
    });
  });
}

// A cluster can be clean while a node that is out has kept copies. They block its return.
bool has_kept_copies(Cluster& cluster) {
  return has_problem(cluster, "kept copies may hold writes");
}

}  // namespace

std::vector<std::string> finish_rebuild(Cluster& cluster, const RecoveryTasks& tasks) {
  if (!tasks.has_lost_monitors) return {};
  Status status;
  for (int round = 0; tasks.rebuild_backup; ++round) {
    if (round == kMaxRoundCount) return {"S17: the rebuild was refused: " + status.message()};
    for (Server* server : cluster.get_servers()) server->start();
    // The power may have failed while an activation entry was on one disk.
    const bool force = round >= kMaxRoundCount / 2 &&
                       status.message().find("if all that still exist") != std::string::npos;
    const auto request = make_rebuild_command(tasks.rebuild_backup.value(), force);
    status = cluster.get_admin().run_command(request).status();
    if (is_rebuilt(status)) break;
    cluster.get_world().run_for(2s);
  }
  for (const NodeServer& node : cluster.get_nodes()) {
    run_command(cluster, make_node_command(node.get_id(), proto::NODE_MARK_IN));
  }
  // After a rebuild, the first split waits a day for old clients.
  const ClusterMap& map = cluster.get_map();
  if (map.split_count < map.split_target) {
    run_command(cluster, make_split_command(map.get_layout().initial_count + map.split_target,
                                            /*force=*/true));
  }
  return {};
}

std::vector<std::string> run_recovery_tasks(Cluster& cluster, const ConvergenceOptions& options,
                                            const RecoveryTasks& tasks) {
  if (tasks.lost_nodes.empty() && !tasks.may_discard_copies && !tasks.may_accept_loss) {
    return {};
  }
  std::vector<std::string> violations;
  std::set<NodeId> lost_nodes = tasks.lost_nodes;
  for (int round = 0; round < kMaxRoundCount; ++round) {
    if (cluster.wait_until([&] { return is_repaired(cluster, options); }, kRoundDuration, 100ms) &&
        lost_nodes.empty() && !has_kept_copies(cluster)) {
      break;
    }
    std::erase_if(lost_nodes, [&](NodeId node) {
      return run_command(cluster, make_node_command(node, proto::NODE_DECLARE_LOST));
    });
    // If every member of a group is lost, only one command for all of them is accepted.
    if (round >= kMaxRoundCount / 2 && lost_nodes.size() > 1 &&
        has_group_without_survivor(cluster.get_map(), lost_nodes)) {
      proto::AdminRequest declaration =
          make_node_command(*lost_nodes.begin(), proto::NODE_DECLARE_LOST);
      for (const NodeId node : lost_nodes | std::views::drop(1)) {
        declaration.mutable_change_nodes()->mutable_selector()->add_nodes(to_number(node));
      }
      if (run_command(cluster, declaration)) lost_nodes.clear();
    }
    if (tasks.may_accept_loss) {
      overwrite_unreadable_objects(cluster);
      accept_losses(cluster, violations);
    }
    if (!has_kept_copies(cluster)) continue;
    proto::AdminRequest request;
    request.mutable_discard_copies()->set_all(true);
    run_command(cluster, request);
  }
  return violations;
}

}  // namespace picket::sim
