// The steps of the tests of `picket monitor rebuild`.
#pragma once

#include "command_fixture.h"

namespace picket::test {

class RebuildTest : public CommandTest {
 protected:
  std::string get_backup() {
    proto::AdminRequest request;
    request.mutable_get_backup();
    return run_command(request)->backup();
  }

  void replace_monitors() {
    for (const auto& [id, host] : monitor_hosts) {
      host->cut_power();
      host->get_disk().wipe();
    }
    start_monitors();
    world.run_for(10s);
  }

  void replace_monitors_with_unreachable_leader() {
    for (ScriptedNode& node : nodes) node.host.get_process()->pause();
    replace_monitors();
    for (ScriptedNode& node : nodes) {
      world.get_network().block(node.host, *monitor_hosts.at(*find_leader()));
      node.host.get_process()->resume();
    }
    world.run_for(5s);
  }

  Status rebuild(const std::string& backup, bool force = false) {
    proto::AdminRequest request;
    request.mutable_rebuild()->set_backup(backup);
    request.mutable_rebuild()->set_force(force);
    return run_command(request).status();
  }

  // Each disk then holds its groups of `map`.
  void store_replicas_on_disks() {
    for (ScriptedNode& node : nodes) node.boot_request.clear_replicas();
    for (uint32_t group = 0; group < map.groups.size(); ++group) {
      for (const Member& member : map.groups[group].members) {
        auto& replica = *nodes[to_number(member.node)].boot_request.add_replicas();
        replica.set_group(group);
        replica.set_epoch(to_number(map.groups[group].interval_epoch));
      }
    }
  }

  ClusterMap lose_power_and_monitors() {
    for (ScriptedNode& node : nodes) node.host.cut_power();
    store_replicas_on_disks();
    replace_monitors();
    return map;
  }

  void start_nodes(uint32_t first_id, uint32_t end_id) {
    for (uint32_t id = first_id; id < end_id; ++id) nodes[id].start();
    world.run_for(2s);
  }

  // Takes a backup, adds nodes 6 to 8, loses everything, and starts the nodes of the backup.
  std::string grow_after_backup() {
    const std::string backup = get_backup();
    for (uint32_t rack = 0; rack < 3; ++rack) add_node(rack).start();
    world.run_for(2s);
    EXPECT_TRUE(wait_until_clean());
    lost_map = lose_power_and_monitors();
    start_nodes(0, 6);
    return backup;
  }

  // Takes a backup while node 0 is down. It returns, everything is lost, and the others start.
  std::string miss_node_that_was_down() {
    nodes[0].host.cut_power();
    EXPECT_TRUE(change_node(0, proto::NODE_MARK_OUT).ok());
    EXPECT_TRUE(wait_until_clean());
    const std::string backup = get_backup();
    lose_power_and_monitors();
    start_nodes(1, 6);
    return backup;
  }

  void drop_maps_of_nodes() {
    world.get_network().set_filter([](const sim::MessageView& message) {
      return message.sender.role == Role::kNode && message.envelope.monitor().has_map_update()
                 ? sim::Verdict::kDrop
                 : sim::Verdict::kDeliver;
    });
  }

  void expect_members_of(const ClusterMap& expected) {
    for (size_t group = 0; group < map.groups.size(); ++group) {
      EXPECT_THAT(map.groups[group].members,
                  testing::UnorderedElementsAreArray(expected.groups[group].members));
    }
  }

  Status restore_bucket_name(const std::string& name) {
    proto::AdminRequest request;
    request.mutable_restore_bucket_name()->set_name(name);
    return run_command(request).status();
  }

  ClusterMap lost_map;
};

}  // namespace picket::test
