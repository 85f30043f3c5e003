// Which nodes lose their primary roles: faulty ones, and not those with load or a shortage of CPU.
#include <gtest/gtest-spi.h>

#include "simulation/scenarios/scenario.h"

namespace picket::sim {
namespace {

constexpr size_t kPhotoBytes = 300'000;

class HealthyNodes : public Scenario {
 protected:
  void start_nodes(const std::vector<uint32_t>& racks, const SettingValues& settings = {}) {
    start_cluster({.node_racks = racks, .settings = settings});
    cluster->on_new_epoch = [this](const ClusterMap& map) {
      has_slow_node |= std::ranges::any_of(map.nodes, &NodeRecord::slow);
    };
  }

  bool has_slow_node = false;
};

// The disks are equal, but only those under load have enough syncs for a median.
TEST_F(HealthyNodes, LoadOnOneGroupDemotesNoDisk) {
  start_nodes({0, 0, 0, 1, 1, 1, 2, 2, 2});
  for (NodeServer& node : cluster->get_nodes()) {
    node.get_disk().conditions.write_latency = {25ms, 25ms};
  }
  run_for(30s);
  put_objects("key", 1000);
  EXPECT_FALSE(has_slow_node);
}

TEST_F(HealthyNodes, LoadedDiskIsComparedWithTheOtherLoadedDisks) {
  start_nodes({0, 0, 0, 1, 1, 1, 2, 2, 2});
  run_for(30s);
  for (NodeServer* node : {p, b, c}) node->get_disk().conditions.write_latency = {25ms, 25ms};
  put_objects("key", 1000);
  EXPECT_FALSE(has_slow_node);
  p->get_disk().conditions.write_latency = {300ms, 300ms};
  put_objects("key", 1000);
  EXPECT_TRUE(cluster->get_map().get_node(p->get_id()).slow);
}

// The links are equal, but the primary sends each body twice, so only it has a backlog.
TEST_F(HealthyNodes, LoadOnOneGroupDemotesNoLink) {
  start_nodes({0, 1, 2});
  for (NodeServer& node : cluster->get_nodes()) {
    get_network().set_link_conditions(node.get_host(), {.bytes_per_s = 5'000'000});
  }
  run_for(30s);
  for (int index = 0; index < 100; ++index) {
    client->start_put(std::to_string(index), {.size = kPhotoBytes});
    wait_until([&] { return client->get_pending_count() < 8; });
  }
  EXPECT_FALSE(has_slow_node);
}

// Both backups get no CPU for 200 ms while each body is on its way.
TEST_F(HealthyNodes, StalledLoopsDemoteNobody) {
  // Without fast handovers, P stays the primary.
  start_nodes({0, 1, 2, 3, 4, 5, 6}, {{"probe_timeout_ms", "60000"}});
  get_network().conditions.latency = {1ms, 1ms};
  run_for(30s);
  const std::vector<NodeServer*> stalled_nodes{b, c};
  for (int index = 0; index < 6; ++index) {
    put_object("photo", kMinBulkBodyBytes);
    client->start_put("photo", {.size = kMinBulkBodyBytes});
    run_for(1500us);
    std::ranges::for_each(stalled_nodes, &NodeServer::pause);
    run_for(200ms);
    for (NodeServer* node : stalled_nodes) node->resume();
    run_for(index % 2 == 0 ? 300ms : 5s);
  }
  EXPECT_FALSE(has_slow_node);
}

TEST_F(HealthyNodes, MtuBlackHoleOfAClientDemotesNobody) {
  start_nodes({0, 1, 2});
  run_for(30s);
  drop_messages({.to = p, .condition = [](const MessageView& message) {
                   return message.lane == Lane::kBulk && message.envelope.has_client_request();
                 }});
  EXPECT_FALSE(client->put("photo", {.size = kPhotoBytes}).is_ok());
  EXPECT_FALSE(has_slow_node);
}

// The round trips of the third rack grow from 2 to 20 ms.
TEST_F(HealthyNodes, DistantRackIsNeitherSlowNorQueued) {
  start_nodes({0, 0, 1, 1, 2, 2});
  run_for(15s);
  for (NodeServer& from : cluster->get_nodes()) {
    for (NodeServer& to : cluster->get_nodes()) {
      const bool is_distant = (to_number(from.get_id()) >= 4) != (to_number(to.get_id()) >= 4);
      get_network().set_delay(from.get_host(), to.get_host(), is_distant ? 10ms : 1ms);
    }
  }
  put_objects("key", 200);
  run_for(3s);
  const size_t& queue_count = count_messages({.condition = [](const MessageView& message) {
    const proto::LoadReport& load = message.envelope.monitor().node_report().load();
    return load.has_new_queue() || load.queue_delay_us() > 2000;
  }});
  put_objects("photo", 50, kPhotoBytes);
  run_for(20s);
  EXPECT_EQ(queue_count, 0);
  EXPECT_FALSE(has_slow_node);
}

bool is_bulk(const MessageView& message) { return message.lane == Lane::kBulk; }

class FaultyNode : public Scenario {
 protected:
  // Returns whether a put succeeds within a minute.
  bool repeat_large_put() {
    for (const Duration end_time = get_time() + 1min; get_time() < end_time;) {
      if (client->put("photo", {.size = kPhotoBytes}).is_ok()) return true;
    }
    return false;
  }
};

TEST_F(FaultyNode, NodeThatReceivesNothingIsMarkedDown) {
  start_cluster({.node_racks = {0, 1, 2, 3}, .group_count = 8});
  run_for(1min);
  for (const Host* host : cluster->get_hosts()) {
    if (host != &p->get_host()) get_network().block(*host, p->get_host());
  }
  wait_for_failover(*p);
  put_objects("key", 20);
  const bool is_down = cluster->wait_until([&] { return !is_up(*p); }, 2min);
  EXPECT_TRUE(is_down);
  EXPECT_FALSE(cluster->wait_until([&] { return is_up(*p); }, 1min));
  get_network().heal();
  wait_until([&] { return is_up(*p); });
}

// As behind a policer, its round trips stay short. It sends no body, and none arrives.
TEST_F(FaultyNode, NodeThatReceivesNoBodyIsDemotedByItsPeersReports) {
  start_cluster({.group_count = 16});
  run_for(15s);
  drop_messages({.to = p, .condition = is_bulk});
  for (int index = 0; index < 12; ++index) {
    client->start_put(std::to_string(index), {.size = kPhotoBytes});
  }
  run_for(400ms);
  EXPECT_TRUE(cluster->get_map().get_node(p->get_id()).slow);
}

// An MTU black hole stalls the bulk lane, and lets heartbeats and probes pass.
TEST_F(FaultyNode, PrimaryBehindAnMtuBlackHoleIsReplaced) {
  start_cluster();
  put_object("photo", kPhotoBytes);
  drop_messages({.from = p, .condition = is_bulk});
  drop_messages({.to = p, .condition = is_bulk});
  EXPECT_TRUE(repeat_large_put());
}

// The first put is logged before the demotion, so neither backup is caught up then.
TEST_F(FaultyNode, ImpairedPrimaryWhoseEntriesDoNotCommitIsReplaced) {
  start_cluster();
  put_object("photo");
  for (NodeServer* backup : {b, c})
    drop_messages({.from = p, .to = backup, .kind = GroupMessage::kAppend});
  ASSERT_FALSE(client->put("photo").is_ok());
  drop_messages({.from = p, .condition = is_bulk});
  EXPECT_TRUE(repeat_large_put());
}

TEST_F(FaultyNode, SlowPrimaryWhoseBackupsAreFullKeepsServingReads) {
  start_cluster();
  const Value value = put_object("old");
  run_for(3s);
  for (NodeServer* backup : {b, c}) {
    backup->get_disk().conditions.capacity_bytes = backup->get_disk().get_used_bytes();
  }
  ASSERT_FALSE(client->put("large", {.size = kMaxBodyBytes}).is_ok());
  get_network().set_link_conditions(p->get_host(), {.delay = 40ms});
  wait_until([&] { return cluster->get_map().get_node(p->get_id()).slow; });
  run_for(5s);
  EXPECT_EQ(read_value("old"), value);
}

TEST_F(FaultyNode, PrimaryBehindAnInboundMtuBlackHoleIsReplacedUntilItsRepair) {
  start_cluster();
  drop_messages({.to = p, .condition = is_bulk});
  ASSERT_TRUE(repeat_large_put());
  const auto is_restored = [&] { return !cluster->get_map().get_node(p->get_id()).slow; };
  EXPECT_FALSE(cluster->wait_until(is_restored, 20min, 100ms));
  clear_message_rules();
  EXPECT_TRUE(cluster->wait_until(is_restored, 20min, 100ms));
}

// The parameter is the seed.
using FaultyRack = ScenarioWith<uint64_t>;
INSTANTIATE_TEST_SUITE_P(Seed, FaultyRack, testing::Range<uint64_t>(1, 4));

// Two of six nodes are over a third of each other node's peers.
TEST_P(FaultyRack, NarrowLinksDemoteExactlyItsNodes) {
  start_cluster({.seed = GetParam(), .node_racks = {0, 0, 1, 1, 2, 2}, .group_count = 16});
  run_for(30s);
  const std::vector<NodeId> rack_nodes{NodeId{0}, NodeId{1}};
  for (const NodeId id : rack_nodes) {
    get_network().set_link_conditions(cluster->get_node(id).get_host(), {.bytes_per_s = 625'000});
  }
  const size_t size_bytes = GetParam() == 1 ? kPhotoBytes : 1'200'000;
  std::vector<NodeId> slow_nodes;
  for (uint64_t index = 0; index < 50; ++index) {
    client->start_put(std::to_string((50 * (GetParam() - 1)) + index), {.size = size_bytes});
    run_for(400ms);
    slow_nodes.clear();
    for (NodeServer& node : cluster->get_nodes()) {
      if (cluster->get_map().get_node(node.get_id()).slow) slow_nodes.push_back(node.get_id());
    }
    ASSERT_THAT(slow_nodes, testing::IsSubsetOf(rack_nodes));
  }
  EXPECT_EQ(slow_nodes, rack_nodes);
}

// At four puts a second, the late syncs are 25 s apart.
TEST_F(FaultyNode, DiskWithOnePercentOfLateSyncsIsDemotedUnderLightLoad) {
  start_cluster();
  bool is_demoted = false;
  for (int index = 1; index <= 1000 && !is_demoted; ++index) {
    const bool is_late = index % 100 == 0;
    p->get_disk().set_hung(is_late);
    put_object("key");
    run_for(is_late ? 300ms : 250ms);
    is_demoted = cluster->get_map().get_node(p->get_id()).slow;
  }
  EXPECT_TRUE(is_demoted);
}

}  // namespace
}  // namespace picket::sim
