// A monitor whose log and configuration file name no other, after a reboot or damage (S16).
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "command_fixture.h"
#include "map/losses.h"
#include "monitor/draft.h"

namespace picket::test {
namespace {

using testing::HasSubstr;

class SoleMonitorTest : public CommandTest {
 protected:
  SoleMonitorTest() { monitor_addresses.resize(1); }

  sim::Host& get_host() { return *monitor_hosts.at(0); }

  void reboot_monitor(const std::optional<sim::DiskImage>& image = {}) {
    get_host().cut_power();
    if (image) get_host().get_disk().restore_image(*image);
    start_monitor(0);
  }

  void reboot_all_hosts(const sim::DiskImage& monitor_image) {
    get_host().cut_power();
    for (ScriptedNode& node : nodes) {
      node.host.cut_power();
      node.start();
    }
    world.run_for(1s);
    reboot_monitor(monitor_image);
  }

  bool leads_within(Duration timeout) {
    return wait_until([this] { return monitors.at(0)->is_leader(); }, timeout);
  }

  // Every host loses its power right after a reply, and the monitor's disk lacks only that change.
  bool leads_without_last_change() {
    const sim::DiskImage image = get_host().get_disk().get_image();
    EXPECT_TRUE(create_bucket("photos").ok());
    reboot_all_hosts(image);
    return leads_within(1min);
  }

  // Only `outdated_nodes` miss a change, and only they reach the monitor after its return.
  bool leads_on_previous_directory(const std::set<size_t>& outdated_nodes) {
    get_host().kill_process();
    const sim::DiskImage image = get_host().get_disk().get_image();
    const std::span<char> marker = get_host().get_disk().get_marker();
    const std::vector<char> previous_marker(marker.begin(), marker.end());
    start_monitor(0);
    EXPECT_TRUE(leads_within(3s));
    for (const size_t index : outdated_nodes)
      world.get_network().block(get_host(), nodes[index].host);
    EXPECT_TRUE(create_bucket("photos").ok());
    get_host().kill_process();
    world.get_network().heal();
    for (size_t index = 0; index < nodes.size(); ++index) {
      if (!outdated_nodes.contains(index)) world.get_network().isolate(nodes[index].host);
    }
    get_host().get_disk().restore_image(image);
    std::ranges::copy(previous_marker, get_host().get_disk().get_marker().begin());
    start_monitor(0);
    return leads_within(1min);
  }

  bool leads_without_replication_gap() {
    proto::AdminRequest request;
    proto::ReplicationState& state = *request.mutable_change_replication() = add_replication();
    const sim::DiskImage image = get_host().get_disk().get_image();
    state.set_phase(proto::SYNC_NONE);
    EXPECT_TRUE(run_command(request).ok());
    reboot_all_hosts(image);
    return leads_within(1min);
  }

  void receive_client_ping(const proto::MonitorPing& ping) {
    get_host().get_process()->defer([this, ping] {
      proto::Envelope envelope;
      *envelope.mutable_monitor()->mutable_ping() = ping;
      monitors.at(0)->on_message({.role = Role::kClient, .is_gateway = true}, envelope, {});
    });
    world.run_for(3s);
  }

  void add_six_nodes() {
    for (uint32_t index = 0; index < 6; ++index) add_node(index % 3).start();
    world.run_for(5s);
  }

  Status declare_others_lost() {
    proto::AdminRequest request;
    request.mutable_declare_monitors_lost();
    return run_command(request).status();
  }

  void add_monitor(uint32_t id) {
    start_monitor(id);
    proto::AdminRequest request;
    request.mutable_change_monitor()->set_id(id);
    request.mutable_change_monitor()->set_address(monitor_addresses.at(id));
    ASSERT_TRUE(run_command(request).ok());
    world.run_for(10s);
  }
};

TEST_F(SoleMonitorTest, LeadsAfterARebootThatFollowsANewMap) {
  ASSERT_TRUE(create_bucket("photos").ok());
  world.run_for(100ms);
  reboot_monitor();
  EXPECT_TRUE(leads_within(3s));
}

TEST_F(SoleMonitorTest, WaitsForAMajorityOfTheNodesOrADeclaration) {
  for (size_t index = 3; index < nodes.size(); ++index) nodes[index].host.cut_power();
  reboot_monitor();
  EXPECT_FALSE(leads_within(1min));
  EXPECT_THAT(create_bucket("photos").message(), HasSubstr("`picket monitor lost`"));
  nodes[3].start();
  EXPECT_FALSE(leads_within(1min));
  EXPECT_THAT(create_bucket("photos").message(), HasSubstr("may have old disks"));
  nodes[4].start();
  EXPECT_TRUE(leads_within(3s));
  nodes[4].host.cut_power();
  world.run_for(1s);
  reboot_monitor();
  EXPECT_TRUE(leads_within(3s));
  nodes[3].host.cut_power();
  reboot_monitor();
  EXPECT_FALSE(leads_within(1min));
  EXPECT_TRUE(declare_others_lost().ok());
  EXPECT_TRUE(create_bucket("photos").ok());
}

// A rebuild by release 0.5.0 stored such a map.
TEST_F(SoleMonitorTest, StartsAnIntervalForAStoredLossThatHasNone) {
  propose_stored_change([](const MonitorState& state, Runtime& runtime) {
    Draft draft(runtime, state.get_map(), state.get_tables());
    draft.edit_group(GroupId{0}).losses.push_back({.epoch = draft.get_next_epoch()});
    return draft.take_change();
  });
  start_monitor(0);
  ASSERT_TRUE(wait_until([this] { return !map.groups[0].losses.empty(); }, 10s));
  EXPECT_TRUE(wait_until([this] { return !has_loss_after_interval(map.groups[0]); }, 10s));
}

TEST_F(SoleMonitorTest, DoesNotLeadWithAnOlderMapThanANodeHas) {
  const sim::DiskImage image = get_host().get_disk().get_image();
  for (const char* name : {"photos", "videos", "avatars"}) ASSERT_TRUE(create_bucket(name).ok());
  world.run_for(1s);
  reboot_monitor(image);
  EXPECT_FALSE(leads_within(1min));
  EXPECT_THAT(declare_others_lost().message(), HasSubstr("`picket monitor rebuild`"));
}

TEST_F(SoleMonitorTest, DoesNotLeadWithALogThatItKnowsToBeIncomplete) {
  const sim::DiskImage image = get_host().get_disk().get_image();
  ASSERT_TRUE(create_bucket("photos").ok());
  for (ScriptedNode& node : nodes) node.host.cut_power();
  get_host().kill_process();
  get_host().get_disk().restore_image(image);
  start_monitor(0);
  for (ScriptedNode& node : nodes) node.start();
  EXPECT_FALSE(leads_within(1min));
  EXPECT_THAT(create_bucket("videos").message(), HasSubstr("`picket monitor rebuild`"));
}

TEST_F(SoleMonitorTest, DoesNotLeadOnAPreviousDirectoryThatStillHasItsMarker) {
  get_host().kill_process();
  const sim::DiskImage image = get_host().get_disk().get_image();
  const std::span<char> marker = get_host().get_disk().get_marker();
  const std::vector<char> previous_marker(marker.begin(), marker.end());
  start_monitor(0);
  for (const char* name : {"photos", "videos", "avatars"}) ASSERT_TRUE(create_bucket(name).ok());
  world.run_for(1s);
  get_host().kill_process();
  get_host().get_disk().restore_image(image);
  std::ranges::copy(previous_marker, get_host().get_disk().get_marker().begin());
  start_monitor(0);
  EXPECT_FALSE(leads_within(1min));
  EXPECT_THAT(create_bucket("logs").message(), HasSubstr("has seen the map of epoch"));
}

TEST_F(SoleMonitorTest, DoesNotLeadWithALogThatLacksAnEpochOnARestartedNodesDisk) {
  const sim::DiskImage image = get_host().get_disk().get_image();
  for (const char* name : {"photos", "videos", "avatars"}) ASSERT_TRUE(create_bucket(name).ok());
  const uint64_t epoch = to_number(monitors.at(0)->get_map().epoch);
  proto::BootRequest& request = nodes[0].boot_request;
  request.set_last_boot_id(epoch);
  reboot_all_hosts(image);
  EXPECT_FALSE(leads_within(1min));
  request.clear_last_boot_id();
  request.add_replicas()->set_epoch(epoch);
  reboot_all_hosts(image);
  EXPECT_FALSE(leads_within(1min));
  EXPECT_THAT(declare_others_lost().message(), HasSubstr("`picket monitor rebuild`"));
}

TEST_F(SoleMonitorTest, DoesNotLeadWithoutTheLastChangeIfEveryNodeRestartsToo) {
  EXPECT_FALSE(leads_without_last_change());
}

TEST_F(SoleMonitorTest, DoesNotLeadWithoutTheLastCommandAboutANode) {
  const sim::DiskImage image = get_host().get_disk().get_image();
  ASSERT_TRUE(change_node(5, proto::NODE_MARK_OUT).ok());
  reboot_all_hosts(image);
  EXPECT_FALSE(leads_within(1min));
}

TEST_F(SoleMonitorTest, DoesNotLeadWithoutTheLastGateway) {
  const sim::DiskImage image = get_host().get_disk().get_image();
  proto::MonitorPing ping;
  ping.set_feature_version(kFeatureVersion);
  ping.mutable_server()->set_kind(proto::ServerReport::KIND_GATEWAY);
  receive_client_ping(ping);
  reboot_all_hosts(image);
  EXPECT_FALSE(leads_within(1min));
}

TEST_F(SoleMonitorTest, DoesNotLeadWithoutTheLastOldClient) {
  const sim::DiskImage image = get_host().get_disk().get_image();
  proto::MonitorPing ping;
  ping.set_feature_version(kMinFeatureVersion);
  receive_client_ping(ping);
  reboot_all_hosts(image);
  EXPECT_FALSE(leads_within(1min));
}

TEST_F(SoleMonitorTest, DoesNotLeadWithoutTheGapOfAReplication) {
  EXPECT_FALSE(leads_without_replication_gap());
}

TEST_F(SoleMonitorTest, DetectsAGapThatIssuesNoEpoch) {
  test_hooks.weakened_rule = "replication_state_without_epoch";
  EXPECT_TRUE(leads_without_replication_gap());
}

TEST_F(SoleMonitorTest, DetectsAReplyBeforeTheNodesHaveTheEpoch) {
  test_hooks.weakened_rule = "sole_monitor_replies_at_once";
  EXPECT_TRUE(leads_without_last_change());
}

TEST_F(SoleMonitorTest, DoesNotLeadOnAPreviousDirectoryWithNodesThatMissedAChange) {
  EXPECT_FALSE(leads_on_previous_directory({0, 1, 2}));
  EXPECT_THAT(create_bucket("logs").message(), HasSubstr("waits for 4 of its 6 nodes"));
}

TEST_F(SoleMonitorTest, DoesNotLeadOnAPreviousDirectoryWithoutAnyNode) {
  EXPECT_FALSE(leads_on_previous_directory({}));
}

TEST_F(SoleMonitorTest, DetectsALeaderWithoutAMajorityOfTheNodes) {
  test_hooks.weakened_rule = "sole_monitor_without_majority";
  EXPECT_TRUE(leads_on_previous_directory({0, 1, 2}));
}

TEST_F(SoleMonitorTest, DoesNotCountNodesWithEmptyDisks) {
  const sim::DiskImage image = get_host().get_disk().get_image();
  ASSERT_TRUE(create_bucket("photos").ok());
  for (ScriptedNode& node : nodes) {
    node.boot_request.clear_cluster_id();
    node.boot_request.clear_last_map_epoch();
  }
  reboot_all_hosts(image);
  EXPECT_FALSE(leads_within(1min));
}

TEST_F(SoleMonitorTest, ConfirmsNoBucketWithoutMostNodesButRunsRecoveryCommands) {
  for (size_t index = 2; index < nodes.size(); ++index) nodes[index].host.cut_power();
  for (int attempt = 0; attempt < 2; ++attempt) {
    const Status status = create_bucket("photos");
    EXPECT_EQ(status.code(), StatusCode::kOutcomeUnknown);
    EXPECT_THAT(status.message(), HasSubstr("most nodes have not confirmed it"));
  }
  EXPECT_TRUE(change_node(5, proto::NODE_MARK_OUT).ok());
  proto::AdminRequest request;
  request.set_set_recovery_paused(true);
  EXPECT_THAT(run_command(request)->message(), HasSubstr("could undo it"));
  nodes[2].start();
  EXPECT_EQ(create_bucket("photos").code(), StatusCode::kAlreadyExists);
}

// Only the node that was up knows of the command, and it is down afterwards.
TEST_F(SoleMonitorTest, KnownIssueOldDiskUndoesNoCommandThatRanWithoutMostNodes) {
  world.run_for(5s);
  for (size_t index = 1; index < nodes.size(); ++index) nodes[index].host.cut_power();
  const sim::DiskImage image = get_host().get_disk().get_image();
  ASSERT_TRUE(change_node(5, proto::NODE_MARK_OUT).ok());
  nodes[0].host.cut_power();
  reboot_monitor(image);
  for (size_t index = 1; index < nodes.size(); ++index) nodes[index].start();
  const bool is_undone = leads_within(1min) && monitors.at(0)->get_map().get_node(NodeId{5}).in;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_undone), "is_undone");
}

// The four outdated nodes would be a majority for a disk from before the growth.
TEST_F(SoleMonitorTest, ConfirmsNoBucketWhileMostNodesOfAnEarlierMapKnowNoLaterOne) {
  ASSERT_TRUE(create_bucket("photos").ok());
  for (size_t index = 0; index < 4; ++index) nodes[index].syncs_epochs = false;
  add_six_nodes();
  EXPECT_EQ(create_bucket("videos").code(), StatusCode::kOutcomeUnknown);
}

// The same for a disk from before the first bucket, which would answer that none exists.
TEST_F(SoleMonitorTest, ConfirmsNoFirstBucketWhileMostNodesOfAnEarlierMapKnowNoLaterOne) {
  for (size_t index = 0; index < 4; ++index) nodes[index].syncs_epochs = false;
  add_six_nodes();
  EXPECT_EQ(create_bucket("photos").code(), StatusCode::kOutcomeUnknown);
}

TEST_F(SoleMonitorTest, ConfirmsABucketWithoutTheFirstNodesOfAGrownCluster) {
  ASSERT_TRUE(create_bucket("photos").ok());
  add_six_nodes();
  for (size_t index = 0; index < 4; ++index) nodes[index].host.cut_power();
  reboot_monitor();
  EXPECT_TRUE(create_bucket("videos").ok());
}

// The first `GetParam()` of its nodes share a host, which is restored together with the monitor.
class RestoredHostTest : public SoleMonitorTest, public testing::WithParamInterface<size_t> {
 protected:
  void SetUp() override {
    settings.group_count = 4;
    settings.initial_node_count = GetParam() + 2;
    start_monitors();
    for (uint32_t id = 0; id < settings.initial_node_count; ++id) {
      ScriptedNode& node = add_node(id);
      if (id < GetParam()) node.boot_request.set_host("shared");
      node.start();
    }
    ASSERT_TRUE(wait_until_clean());
    ASSERT_TRUE(create_bucket("first").ok());
  }

  // The last `down_count` nodes miss the change. Only they and the restored ones start again.
  bool forgets_confirmed_change(size_t down_count) {
    const size_t first_down_id = nodes.size() - down_count;
    for (size_t id = first_down_id; id < nodes.size(); ++id) nodes[id].host.cut_power();
    world.run_for(5s);
    const sim::DiskImage image = get_host().get_disk().get_image();
    const uint64_t image_epoch = nodes[0].boot_request.last_map_epoch();
    if (!create_bucket("photos").ok()) return false;
    get_host().cut_power();
    for (size_t id = 0; id < nodes.size(); ++id) {
      nodes[id].host.cut_power();
      if (id < GetParam()) nodes[id].boot_request.set_last_map_epoch(image_epoch);
      if (id < GetParam() || id >= first_down_id) nodes[id].start();
    }
    reboot_monitor(image);
    return leads_within(1min);
  }
};

TEST_P(RestoredHostTest, ForgetsNoChangeThatOneOtherNodeHas) {
  EXPECT_FALSE(forgets_confirmed_change(1));
}

TEST_P(RestoredHostTest, ForgetsNoChangeThatNoOtherHostHas) {
  EXPECT_FALSE(forgets_confirmed_change(2));
}

TEST_P(RestoredHostTest, CrashOfItsProcessesDoesNotWaitForANodeThatIsDown) {
  nodes.back().host.cut_power();
  get_host().kill_process();
  for (size_t id = 0; id < GetParam(); ++id) {
    nodes[id].host.kill_process();
    nodes[id].start();
  }
  start_monitor(0);
  EXPECT_TRUE(leads_within(3s));
}

TEST_P(RestoredHostTest, DetectsALeaderThatTrustsStartingNodes) {
  test_hooks.weakened_rule = "sole_monitor_trusts_starting_nodes";
  EXPECT_TRUE(forgets_confirmed_change(1));
}

TEST_P(RestoredHostTest, DetectsAChangeThatOnlyOneHostConfirms) {
  test_hooks.weakened_rule = "sole_monitor_syncs_one_host";
  // A single node is no majority.
  EXPECT_EQ(forgets_confirmed_change(2), GetParam() > 1);
}

INSTANTIATE_TEST_SUITE_P(NodesOnTheHost, RestoredHostTest, testing::Values(1, 3));

TEST_F(SoleMonitorTest, HostImageFromBeforeTheOtherMonitorsWaitsForThem) {
  const sim::DiskImage image = get_host().get_disk().get_image();
  const std::vector<std::string> all_addresses{"monitor0:1", "monitor1:1", "monitor2:1"};
  monitor_addresses = all_addresses;
  for (const uint32_t id : {1, 2}) add_monitor(id);
  ASSERT_TRUE(create_bucket("photos").ok());
  EXPECT_EQ(declare_others_lost().code(), StatusCode::kInvalidArgument);
  for (const auto& [id, host] : monitor_hosts) host->cut_power();
  for (ScriptedNode& node : nodes) node.host.cut_power();

  monitor_addresses.resize(1);
  reboot_monitor(image);
  nodes[0].start();
  ASSERT_FALSE(leads_within(1min));
  monitor_addresses = all_addresses;
  for (size_t index = 1; index < nodes.size(); ++index) nodes[index].start();
  ASSERT_FALSE(leads_within(1min));

  reboot_monitor();
  for (const uint32_t id : {1, 2}) start_monitor(id);
  EXPECT_TRUE(
      wait_until([this] { return monitors.at(0)->get_map().bucket_ids.contains("photos"); }, 10s));
}

}  // namespace
}  // namespace picket::test
