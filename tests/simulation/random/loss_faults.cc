// Nodes that are lost, several damaged disks at once, and the operators' commands for both.
#include <algorithm>

#include "base/log.h"
#include "map/members.h"
#include "map/placement.h"
#include "proto/peer.pb.h"
#include "simulation/random/fault_injector.h"

namespace picket::sim {

using namespace std::chrono_literals;

bool FaultInjector::lose_node(const Target& target) {
  NodeServer* node = find_spare_node(target);
  if (node == nullptr || !claim_disk_damage(*node)) {
    return false;
  }
  out_nodes_.insert(node->get_id());
  node->cut_power();
  retire_server(*node);
  recovery_tasks_.lost_nodes.insert(node->get_id());
  declare_lost_repeatedly(node->get_id());
  // If too few other nodes are up at the declaration, only the timer marks this one out.
  convergence_.timeout =
      ConvergenceOptions().timeout + cluster_.get_settings().monitor.mark_out_delay;
  return true;
}

// The monitors refuse the command until they have marked the node down.
void FaultInjector::declare_lost_repeatedly(NodeId node) {
  schedule(500ms + draw_fault_duration(), [this, node] {
    if (recovery_tasks_.lost_nodes.contains(node)) {
      recovery_tasks_.may_discard_copies = true;
      send_command(make_node_command(node, proto::NODE_DECLARE_LOST),
                   [this, node] { recovery_tasks_.lost_nodes.erase(node); });
      declare_lost_repeatedly(node);
    }
  });
}

// The operator is wrong: the node is only stopped, paused or cut off, and returns with its disk.
bool FaultInjector::declare_down_node_lost(const Target& target) {
  const std::vector<NodeServer*> members = get_members(target.group);
  const auto down = std::ranges::find_if(
      members, [&](NodeServer* node) { return !cluster_.get_map().get_node(node->get_id()).up; });
  if (down == members.end() || !claim_disk_damage(**down)) {
    return false;
  }
  // A running node stops when it learns that it is retired.
  server_states_[(*down)->get_endpoint()].has_disk_fault = true;
  recovery_tasks_.may_discard_copies = true;
  ++pending_declaration_count_;
  send_command(make_node_command((*down)->get_id(), proto::NODE_DECLARE_LOST),
               [this] { --pending_declaration_count_; });
  return true;
}

// Repeats the command although it has succeeded, as a script does.
void FaultInjector::declare_lost_until(NodeId node, std::function<bool()> is_done) {
  schedule(300ms, [this, node, is_done = std::move(is_done)] {
    if (is_done()) return;
    // A command in flight may retire the disk again after it has returned, and so stop the node.
    server_states_[make_endpoint(node)].has_disk_fault = true;
    recovery_tasks_.may_discard_copies = true;
    ++pending_declaration_count_;
    send_command(make_node_command(node, proto::NODE_DECLARE_LOST),
                 [this] { --pending_declaration_count_; });
    declare_lost_until(node, is_done);
  });
}

void FaultInjector::schedule_when(std::function<bool()> condition, std::function<void()> action) {
  schedule(50ms, [this, condition = std::move(condition), action = std::move(action)] {
    condition() ? action() : schedule_when(condition, action);
  });
}

// One member misses some bodies. A second is declared lost and replaced, and the third's disk is
// wiped before any body is copied. Only one disk is damaged, so every object must be readable once
// the second member's disk has returned.
bool FaultInjector::return_lost_node_with_last_bodies(const Target& target) {
  NodeServer* lost = find_spare_node(target);
  std::vector<NodeServer*> others = get_members(target.group);
  if (plan_.damage_model != DamageModel::kOneDisk || damaged_node_ || lost == nullptr ||
      std::erase(others, lost) == 0 || others.size() != 2) {
    return false;
  }
  // No server has this endpoint, so no other fault damages a node's disk meanwhile.
  damaged_node_ = make_endpoint(kNoNode);
  ++pending_declaration_count_;
  const Duration now = cluster_.get_world().get_time();
  for (const NodeServer* node : {lost, others[1]}) {
    interceptions_.push_back(
        {node->get_endpoint(), proto::GroupMessage::kBodyReply, Verdict::kDrop, now + 15s});
  }
  const Duration lag = random_.draw_duration({300ms, 1500ms});
  split_network({&others[0]->get_host()}, lag);
  const auto is_replaced = [this, lost, group = target.group] {
    return !contains_node(list_voters(cluster_.get_map().get_group(group)), lost->get_id());
  };
  const auto restart_lost_node = [this, lost] {
    --server_states_[lost->get_endpoint()].outage_count;
    --pending_declaration_count_;
  };
  schedule(lag + 300ms, [=, this] {
    lost->cut_power();
    ++server_states_[lost->get_endpoint()].outage_count;
    declare_lost_until(lost->get_id(), is_replaced);
    schedule_when(is_replaced, [=, this] {
      stop_server(*others[1], /*cut_power=*/true, 0ms);
      others[1]->wipe_disk();
      schedule(draw_fault_duration(), restart_lost_node);
    });
  });
  return true;
}

// With the lag, the two damaged disks were the only ones with the newest writes.
bool FaultInjector::damage_several_disks(const Target& target) {
  std::vector<NodeServer*> members = get_members(target.group);
  Duration lag{};
  if (members.size() > 2 && random_.draw_bool(0.8)) {
    const auto spared =
        members.begin() + static_cast<ptrdiff_t>(random_.draw_index(members.size()));
    lag = random_.draw_choice<Duration>({0ms, 300ms, 2s});
    split_network({&(*spared)->get_host()}, lag);
    members.erase(spared);
  }
  for (NodeServer* node : members) {
    const Duration delay =
        lag + random_.draw_duration({0ms, random_.draw_choice<Duration>({0ms, 1s})});
    schedule(delay, [this, member = Target{target.group, *node}] {
      constexpr int kMaxAttempts = 4;
      for (int attempt = 0; attempt < kMaxAttempts; ++attempt) {
        if (random_.draw_bool(0.15) ? wipe_disk(member) : roll_back_disk(member)) {
          return;
        }
      }
    });
  }
  return true;
}

// The operator does not wait for members that are down to return.
bool FaultInjector::accept_loss(const Target& target) {
  if (plan_.damage_model != DamageModel::kEvidentDamage || cluster_.is_active(target.group)) {
    return false;
  }
  recovery_tasks_.may_accept_loss = true;
  proto::AdminRequest request;
  request.mutable_accept_loss()->set_group(to_number(target.group));
  send_command(request);
  return true;
}

}  // namespace picket::sim
