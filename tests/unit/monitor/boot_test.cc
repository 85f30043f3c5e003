#include "monitor_harness.h"

namespace picket::test {
namespace {

using BootTest = Harness;
using testing::HasSubstr;

TEST_F(BootTest, CreatesTheGroupsOnceEnoughNodesHaveBooted) {
  settings.initial_node_count = 4;
  start_monitors();
  for (uint32_t rack = 0; rack < 3; ++rack) add_node(rack).start();
  world.run_for(5s);
  EXPECT_TRUE(map.groups.empty());
  EXPECT_EQ(get_status().health(), "error");
  EXPECT_THAT(get_status().problems(0), HasSubstr("3 nodes are up and 4 are needed"));
  proto::AdminRequest request;
  request.mutable_create_bucket()->set_name("photos");
  EXPECT_EQ(run_command(request).status().code(), StatusCode::kUnavailable);
  // A single monitor on a disk from before its first node has such a map too.
  request.mutable_mark_bucket()->set_name("photos");
  EXPECT_EQ(run_command(request).status().code(), StatusCode::kUnavailable);

  add_node(3).start();
  ASSERT_TRUE(wait_until_clean());
  EXPECT_EQ(map.groups.size(), 4 * 200 / 3);
  EXPECT_EQ(get_status().health(), "ok");
}

TEST_F(BootTest, ARestartKeepsTheIncarnationAndReportsThePreviousBoot) {
  start_cluster(make_racks(3, 1), 6);
  const uint64_t first_boot_id = nodes[0].boot->boot_id();
  nodes[0].report_template.set_store_position(4096);
  const Epoch epoch = map.epoch;
  world.run_for(settings.store_position_interval + 1s);
  EXPECT_EQ(map.epoch, epoch);

  monitor_hosts[*find_leader()]->cut_power();
  nodes[0].host.cut_power();
  nodes[0].start();
  ASSERT_TRUE(wait_until([&] { return nodes[0].is_running(); }, 5s));
  EXPECT_EQ(nodes[0].boot->incarnation(), 1);
  EXPECT_GT(nodes[0].boot->boot_id(), to_number(epoch));
  EXPECT_EQ(nodes[0].boot->previous_boot_id(), first_boot_id);
  EXPECT_EQ(nodes[0].boot->known_position().store_position(), 4096);
  EXPECT_TRUE(map.nodes[0].up);
}

TEST_F(BootTest, AnEmptyOrUnknownDiskGetsANewIncarnationAndARetiredOneItsOwn) {
  start_cluster(make_racks(3, 1), 6);
  const auto restart_with_incarnation = [&](uint32_t incarnation) {
    nodes[0].host.cut_power();
    nodes[0].boot_request.set_cluster_id(incarnation == 0 ? 0 : map.cluster_id);
    nodes[0].boot_request.set_incarnation(incarnation);
    nodes[0].start();
    EXPECT_TRUE(wait_until([&] { return nodes[0].is_running(); }, 5s));
    EXPECT_EQ(count_primaries(0), 0);
    EXPECT_EQ(get_status().groups().clean(), 0);
    EXPECT_TRUE(wait_until_clean());
    return nodes[0].boot->incarnation();
  };
  EXPECT_EQ(restart_with_incarnation(0), 2);
  EXPECT_EQ(restart_with_incarnation(1), 1);
  EXPECT_EQ(restart_with_incarnation(0), 3);
  EXPECT_EQ(restart_with_incarnation(7), 8);
  for (const GroupRecord& group : map.groups) {
    EXPECT_THAT(group.members, testing::Contains(Member{NodeId{0}, 8}));
  }
}

TEST_F(BootTest, ANewClusterStartsAtTheNewestFeatureVersion) {
  start_monitors();
  add_node(0).start();
  ASSERT_TRUE(wait_until([&] { return map.epoch != Epoch{}; }, 5s));
  EXPECT_EQ(map.feature_version, kFeatureVersion);
}

TEST_F(BootTest, FeatureVersionRisesWithTheLastNodeAndThenExcludesOlderOnes) {
  settings.max_feature_version = kMinFeatureVersion;
  start_cluster(make_racks(3, 1), 6);
  const auto restart_with_version = [&](uint32_t version) {
    nodes[0].host.cut_power();
    nodes[0].boot_request.set_feature_version(version);
    nodes[0].report_template.set_feature_version(version);
    nodes[0].start();
    world.run_for(3s);
  };
  restart_with_version(kMinFeatureVersion);
  settings.max_feature_version = kFeatureVersion;
  world.run_for(3s);
  EXPECT_EQ(map.feature_version, kMinFeatureVersion);
  // Its process may only be cut off.
  nodes[0].host.cut_power();
  world.run_for(10s);
  EXPECT_EQ(map.feature_version, kMinFeatureVersion);

  restart_with_version(kFeatureVersion);
  EXPECT_EQ(map.feature_version, kFeatureVersion);
  restart_with_version(kMinFeatureVersion);
  EXPECT_FALSE(nodes[0].is_running());
  ASSERT_FALSE(nodes[0].process->boot_replies.empty());
  EXPECT_THAT(nodes[0].process->boot_replies.back().error(),
              HasSubstr("requires feature version " + std::to_string(kFeatureVersion)));
}

class HighNodeId : public Harness {
 protected:
  // Returns the error of the boot of a new node.
  std::string boot_node(uint32_t id) {
    ScriptedNode& node = add_node(0);
    node.boot_request.set_node(id);
    node.boot_request.set_weight(0);
    node.start();
    EXPECT_TRUE(wait_until([&] { return !node.process->boot_replies.empty(); }, 5s));
    const std::string error = node.process->boot_replies.at(0).error();
    node.host.cut_power();
    return error;
  }
};

TEST_F(HighNodeId, BootsInANewCluster) {
  start_cluster(make_racks(3, 1), 6);
  EXPECT_EQ(boot_node(16'383), "");
  EXPECT_THAT(boot_node(16'384), HasSubstr("must be below 16384"));
}

TEST_F(HighNodeId, IsRefusedWhileTheOldReleaseMayBeInUse) {
  settings.max_feature_version = 4;
  start_cluster(make_racks(3, 1), 6);
  EXPECT_THAT(boot_node(4096), HasSubstr("upgrade every server first"));
  settings.max_feature_version = kFeatureVersion;
  for (const auto& [id, host] : monitor_hosts) {
    host->kill_process();
    start_monitor(id);
  }
  ASSERT_TRUE(wait_until([&] { return map.feature_version == kFeatureVersion; }, 30s));
  EXPECT_THAT(boot_node(4097), HasSubstr("clients of release 0.4.0"));
  EXPECT_EQ(boot_node(4095), "");
}

TEST_F(BootTest, ADelayedRequestOfADeadProcessDoesNotReplaceItsSuccessor) {
  start_cluster(make_racks(3, 1), 6);
  nodes[0].host.kill_process();
  nodes[0].boot_request.set_cluster_id(0);
  nodes[0].boot_request.set_incarnation(0);
  world.get_network().set_filter([](const sim::MessageView& message) {
    return message.envelope.monitor().boot_token() != 0 ? sim::Verdict::kHold
                                                        : sim::Verdict::kDeliver;
  });
  nodes[0].start();
  world.run_for(1s);
  ASSERT_GT(world.get_network().get_held_count(), 0);
  world.get_network().set_filter({});
  nodes[0].host.kill_process();
  nodes[0].start();
  ASSERT_TRUE(wait_until([&] { return nodes[0].is_running(); }, 5s));

  world.get_network().release_held_messages();
  world.run_for(2s);
  EXPECT_EQ(map.nodes[0].incarnation, 2);
  EXPECT_EQ(to_number(map.nodes[0].boot_id), nodes[0].boot->boot_id());
}

TEST_F(BootTest, RefusesADiskOfAnotherClusterAndAnInvalidWeight) {
  start_cluster(make_racks(3, 1), 6);
  add_node(0).boot_request.set_cluster_id(map.cluster_id + 1);
  add_node(0).boot_request.set_weight(-1);
  nodes[3].start();
  nodes[4].start();
  world.run_for(1s);
  EXPECT_THAT(nodes[3].process->boot_replies.at(0).error(), HasSubstr("belongs to cluster"));
  EXPECT_THAT(nodes[4].process->boot_replies.at(0).error(), HasSubstr("weight must be"));
  EXPECT_EQ(map.nodes.size(), 3);
}

TEST_F(BootTest, IgnoresBootsAndReportsFromClientsAndForOtherNodes) {
  start_cluster(make_racks(3, 1), 6);
  const Epoch epoch = map.epoch;
  proto::MonitorMessage boot;
  *boot.mutable_boot_request() = nodes[0].boot_request;
  boot.mutable_boot_request()->set_nonce(1);
  proto::MonitorMessage stop;
  stop.mutable_node_report()->set_boot_id(nodes[0].boot->boot_id());
  stop.mutable_node_report()->set_report_sequence(1000000);
  stop.mutable_node_report()->set_stopping(true);
  for (ClientProcess* sender : {admin, nodes[1].process}) {
    sender->monitors->send_to_leader(boot);
    sender->monitors->send_to_leader(stop);
  }
  world.run_for(2s);
  EXPECT_EQ(map.epoch, epoch);
}

}  // namespace
}  // namespace picket::test
