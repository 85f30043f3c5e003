#include "simulation/cluster/accepted_loss.h"

#include <stdexcept>

namespace picket::sim {
namespace {

using namespace std::chrono_literals;

void repeat_until_accepted(Cluster& cluster, const proto::AdminRequest& request) {
  if (!cluster.wait_until([&] { return cluster.get_admin().run_command(request).ok(); }, 1min,
                          1s)) {
    throw std::runtime_error("the monitors refuse " + request.ShortDebugString());
  }
}

}  // namespace

NodeServer& lose_writes(Cluster& cluster, GroupId group, const std::function<void()>& write) {
  std::vector<NodeServer*> members;
  for (const Member member : cluster.get_map().get_group(group).members) {
    members.push_back(&cluster.get_node(member.node));
  }
  cluster.get_world().run_for(2s);
  const ServerImage old_image = members[0]->save_image();
  write();
  cluster.get_world().run_for(2s);
  for (NodeServer* member : members) member->cut_power();
  members[0]->restore_image(old_image);
  members[1]->wipe_disk();
  members[0]->start();
  members[1]->start();
  cluster.get_world().run_for(15s);
  proto::AdminRequest request;
  request.mutable_accept_loss()->set_all(true);
  repeat_until_accepted(cluster, request);
  if (!cluster.wait_until([&] { return cluster.are_all_groups_active(); }, 1min)) {
    throw std::runtime_error("a group is inactive after the accepted loss");
  }
  return *members[2];
}

void declare_lost(Cluster& cluster, const NodeServer& node) {
  repeat_until_accepted(cluster, make_node_command(node.get_id(), proto::NODE_DECLARE_LOST));
}

Status discard_copies(Cluster& cluster, bool are_replaced_disks_lost) {
  proto::AdminRequest request;
  request.mutable_discard_copies()->set_all(true);
  request.mutable_discard_copies()->set_are_replaced_disks_lost(are_replaced_disks_lost);
  return cluster.get_admin().run_command(request).status();
}

bool has_problem(Cluster& cluster, std::string_view text) {
  MonitorServer* leader = cluster.find_leader();
  return leader != nullptr && std::ranges::any_of(leader->get_monitor().get_status().problems(),
                                                  [&](const std::string& problem) {
                                                    return problem.find(text) != std::string::npos;
                                                  });
}

}  // namespace picket::sim
