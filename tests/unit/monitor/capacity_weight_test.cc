#include "map/members.h"
#include "monitor_harness.h"

namespace picket::test {
namespace {

constexpr uint64_t kReplicaBytes = 1000;

// Each node's disk report follows the replicas that the map gives it.
class CapacityWeightTest : public Harness {
 protected:
  ScriptedNode& add_disk(uint32_t rack, uint64_t replica_capacity, uint64_t file_system_id = 0) {
    ScriptedNode& node = add_node(rack);
    proto::NodeAttributes& attributes = *node.boot_request.mutable_attributes();
    attributes.set_has_default_weight(true);
    attributes.set_capacity_bytes(replica_capacity * kReplicaBytes);
    attributes.set_file_system_id(file_system_id);
    node.edit_report = [this, &node](proto::NodeReport& report) {
      const uint64_t capacity_bytes = node.boot_request.attributes().capacity_bytes();
      const uint64_t live_bytes = count_replicas(report.node()) * kReplicaBytes;
      report.mutable_disk()->set_capacity_bytes(capacity_bytes);
      report.mutable_disk()->set_live_bytes(live_bytes);
      report.mutable_disk()->set_free_bytes(capacity_bytes - std::min(capacity_bytes, live_bytes));
    };
    return node;
  }

  void start_disks(const std::vector<uint64_t>& replica_capacities, uint64_t group_count,
                   uint64_t file_system_id = 0) {
    settings.group_count = group_count;
    settings.initial_node_count = replica_capacities.size();
    start_monitors();
    for (const uint64_t capacity : replica_capacities)
      add_disk(nodes.size() % 3, capacity, file_system_id).start();
    ASSERT_TRUE(wait_until_clean());
  }

  [[nodiscard]] uint64_t count_replicas(uint32_t id) const {
    return std::ranges::count_if(map.groups, [&](const GroupRecord& group) {
      return contains_member(list_holders(group), {NodeId{id}, map.nodes[id].incarnation});
    });
  }

  void restart_node(uint32_t id) {
    nodes[id].host.kill_process();
    nodes[id].start();
    wait_until_settled();
  }

  void replace_disk(uint32_t id, uint64_t replica_capacity) {
    nodes[id].boot_request.set_incarnation(0);
    nodes[id].boot_request.mutable_attributes()->set_capacity_bytes(replica_capacity *
                                                                    kReplicaBytes);
    restart_node(id);
  }

  void wait_until_settled() {
    world.run_for(10s);
    ASSERT_TRUE(wait_until_clean());
  }
};

TEST_F(CapacityWeightTest, DisksThatDifferFourfoldEndEquallyFull) {
  start_disks({1000, 1000, 1000, 4000, 4000, 4000}, 500);
  EXPECT_NEAR(count_replicas(0), 100, 5);
  for (uint32_t rack = 0; rack < 3; ++rack) add_disk(rack, 5000).start();
  wait_until_settled();
  EXPECT_NEAR(count_replicas(0), 50, 2);
  EXPECT_NEAR(count_replicas(3), 200, 10);
  EXPECT_NEAR(count_replicas(6), 250, 12);
}

TEST_F(CapacityWeightTest, NodesOfOneFileSystemDivideItsCapacity) {
  start_disks({1000, 1000, 1000}, 30);
  add_disk(0, 1000, 7).start();
  wait_until_settled();
  EXPECT_EQ(map.nodes[3].weight, 1);
  add_disk(0, 1000, 7).start();
  wait_until_settled();
  EXPECT_EQ(map.nodes[3].weight, 0.5);
  EXPECT_EQ(map.nodes[4].weight, 0.5);
  EXPECT_EQ(get_status().space().capacity_bytes(), 4000 * kReplicaBytes);
}

TEST_F(CapacityWeightTest, AnotherNodeOnTheOnlyFileSystemChangesNoWeight) {
  start_disks({1000, 1000, 1000, 1000}, 30, 7);
  ASSERT_TRUE(change_node(0, proto::NODE_SET_WEIGHT, 3).ok());
  add_disk(0, 1000, 7).start();
  wait_until_settled();
  for (uint32_t id = 1; id < 5; ++id) EXPECT_EQ(map.nodes[id].weight, 1);
}

TEST_F(CapacityWeightTest, WeightsThatOperatorsHaveSetStay) {
  start_disks({1000, 1000, 1000, 1000, 1000, 1000}, 30);
  ASSERT_TRUE(change_node(0, proto::NODE_SET_WEIGHT, 1).ok());
  nodes[1].boot_request.mutable_attributes()->set_has_default_weight(false);
  for (const uint32_t id : {0, 1, 2}) replace_disk(id, 2000);
  EXPECT_EQ(map.nodes[0].weight, 1);
  EXPECT_EQ(map.nodes[1].weight, 1);
  EXPECT_EQ(map.nodes[2].weight, 2);
  ASSERT_TRUE(change_node(0, proto::NODE_SET_CAPACITY_WEIGHT).ok());
  wait_until_settled();
  EXPECT_EQ(map.nodes[0].weight, 2);
}

TEST_F(CapacityWeightTest, AnUpgradeMovesNothing) {
  settings.max_feature_version = kMinFeatureVersion;
  start_disks({1000, 1000, 1000, 4000, 4000, 4000}, 100);
  EXPECT_EQ(change_node(3, proto::NODE_SET_CAPACITY_WEIGHT).code(), StatusCode::kConditionFailed);
  const std::vector<GroupRecord> groups = map.groups;
  settings.max_feature_version = kFeatureVersion;
  for (const auto& [id, host] : monitor_hosts) {
    host->kill_process();
    start_monitor(id);
    world.run_for(3s);
  }
  ASSERT_EQ(map.feature_version, kFeatureVersion);
  restart_node(3);
  EXPECT_TRUE(
      std::ranges::equal(map.groups, groups, {}, &GroupRecord::members, &GroupRecord::members));
  replace_disk(4, 8000);
  EXPECT_GE(map.nodes[4].weight, 8);
}

TEST_F(CapacityWeightTest, NoWeightTakesAReceiverAbove85Percent) {
  start_disks({100, 200, 200, 100, 200, 200}, 100);
  on_map = [&] { EXPECT_LE(count_replicas(3), 85); };
  ASSERT_TRUE(change_node(0, proto::NODE_SET_WEIGHT, 0.01).ok());
  wait_until_settled();
  EXPECT_GE(count_replicas(3), 80);
  EXPECT_EQ(count_replicas(0) + count_replicas(3), 100);
  // The rest moves once there is space.
  on_map = nullptr;
  nodes[3].boot_request.mutable_attributes()->set_capacity_bytes(200 * kReplicaBytes);
  wait_until_settled();
  EXPECT_LE(count_replicas(0), 2);
}

TEST_F(CapacityWeightTest, ASmallNodeWithALargeWeightIsNotFilledAndPreventsNoMarkOut) {
  settings.mark_out_delay = 3s;
  start_disks({200, 200, 200, 200, 200, 200}, 100);
  ScriptedNode& small = add_disk(0, 20);
  small.boot_request.mutable_attributes()->set_has_default_weight(false);
  small.start();
  ASSERT_TRUE(wait_until([&] { return map.nodes.size() == 7; }, 5s));
  on_map = [&] { EXPECT_LE(count_replicas(6), 17); };
  wait_until_settled();
  EXPECT_GE(count_replicas(6), 15);
  nodes[0].host.cut_power();
  EXPECT_TRUE(wait_until([&] { return count_memberships(0) == 0; }, 30s));
}

TEST_F(CapacityWeightTest, ASmallerReplacementDiskGetsOnlyWhatFits) {
  start_disks({200, 200, 200, 200, 200, 200}, 100);
  ASSERT_TRUE(change_node(0, proto::NODE_SET_WEIGHT, 1).ok());
  replace_disk(0, 20);
  EXPECT_LE(count_replicas(0), 17);
  EXPECT_EQ(count_memberships(0) + count_memberships(3), 100);
}

TEST_F(CapacityWeightTest, ALostNodeIsReplacedOnceTheOthersHaveSpace) {
  const auto set_capacities = [&](uint64_t replica_capacity) {
    for (ScriptedNode& node : nodes) {
      node.boot_request.mutable_attributes()->set_capacity_bytes(replica_capacity * kReplicaBytes);
    }
    world.run_for(10s);
  };
  const auto set_recovery_paused = [&](bool is_paused) {
    proto::AdminRequest request;
    request.set_set_recovery_paused(is_paused);
    ASSERT_TRUE(run_command(request).ok());
    world.run_for(10s);
  };
  start_disks({200, 200, 200, 200}, 100);
  nodes[1].host.cut_power();
  set_recovery_paused(true);
  ASSERT_TRUE(change_node(1, proto::NODE_DECLARE_LOST).ok());
  set_capacities(100);
  set_recovery_paused(false);
  ASSERT_GT(count_memberships(1), 0);
  EXPECT_THAT(get_status().problems(),
              testing::Contains(testing::HasSubstr("no node can replace it")));
  set_capacities(200);
  EXPECT_EQ(count_memberships(1), 0);
}

TEST_F(CapacityWeightTest, AFullDiskTakesBackTheReplicasThatItHolds) {
  settings.mark_out_delay = 3s;
  start_disks({60, 200, 200, 200, 200, 200}, 100);
  ASSERT_TRUE(change_node(0, proto::NODE_SET_WEIGHT, 1).ok());
  wait_until_settled();
  const size_t count = count_memberships(0);
  ASSERT_GE(count, 48);
  std::vector<uint32_t> groups;
  for (uint32_t group = 0; group < map.groups.size(); ++group) {
    if (contains_node(map.groups[group].members, NodeId{0})) groups.push_back(group);
  }
  nodes[0].host.cut_power();
  ASSERT_TRUE(wait_until([&] { return count_replicas(0) == 0; }, 30s));
  nodes[0].edit_report = [&](proto::NodeReport& report) {
    report.mutable_disk()->set_capacity_bytes(60 * kReplicaBytes);
    report.mutable_disk()->set_live_bytes(count * kReplicaBytes);
    report.mutable_disk()->set_free_bytes((60 - count) * kReplicaBytes);
    for (const uint32_t group : groups) {
      proto::ReplicaPosition& replica = *report.add_idle_replicas();
      replica.set_group(group);
      replica.set_sequence(1);
    }
  };
  nodes[0].start();
  wait_until_settled();
  EXPECT_EQ(count_memberships(0), count);
}

}  // namespace
}  // namespace picket::test
