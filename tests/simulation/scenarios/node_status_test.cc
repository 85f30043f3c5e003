// What the status says about nodes that are slow or silent, and what their heartbeats cost.
#include "simulation/scenarios/scenario.h"

namespace picket::sim {
namespace {

using testing::HasSubstr;

class NodeCondition : public Scenario {
 protected:
  void start_nodes(const SettingValues& settings = {}) {
    start_cluster({.node_racks = {0, 0, 1, 1, 2, 2}, .group_count = 16, .settings = settings});
    run_for(15s);
  }

  proto::ClusterStatus get_status() {
    proto::AdminRequest request;
    request.mutable_get_status();
    return cluster->get_admin().run_command(request)->status();
  }

  proto::NodeStatus get_node_status() {
    return get_status().nodes(static_cast<int>(to_number(p->get_id())));
  }
};

TEST_F(NodeCondition, ReasonFollowsTheCurrentCause) {
  start_nodes();
  const auto conditions = p->get_disk().conditions;
  p->get_disk().conditions.write_latency = {300ms, 300ms};
  put_objects("key", 200);
  run_for(10s);
  EXPECT_THAT(get_node_status().slow_reason(), HasSubstr("sync"));
  p->get_disk().conditions = conditions;
  run_for(8s);
  EXPECT_THAT(get_node_status().slow_reason(), testing::StartsWith("it has not been slow for"));
  get_network().set_link_conditions(p->get_host(), {.delay = 100ms});
  run_for(6s);
  EXPECT_THAT(get_node_status().slow_reason(), testing::StartsWith("its link"));
}

TEST_F(NodeCondition, NewLeaderReportsThatTheCauseHasEnded) {
  start_nodes({{"flap_backoff_ms", "60000"}});
  get_network().set_link_conditions(p->get_host(), {.delay = 100ms});
  run_for(6s);
  get_network().heal();
  MonitorServer* leader = cluster->find_leader();
  leader->kill();
  leader->start();
  run_for(12s);
  ASSERT_TRUE(get_node_status().slow());
  EXPECT_THAT(get_node_status().slow_reason(), testing::StartsWith("it has not been slow for"));
}

TEST_F(NodeCondition, ReasonFollowsTheCurrentSignal) {
  start_nodes();
  put_objects("key", 200);
  start_load();
  const auto conditions = p->get_disk().conditions;
  p->get_disk().conditions.write_latency = {300ms, 300ms};
  run_for(10s);
  EXPECT_THAT(get_node_status().slow_reason(), HasSubstr("sync"));
  p->get_disk().conditions = conditions;
  p->get_disk().conditions.read_latency = {300ms, 300ms};
  run_for(10s);
  EXPECT_THAT(get_node_status().slow_reason(), testing::ContainsRegex("^its .* read took"));
  p->get_disk().conditions = conditions;
}

TEST_F(NodeCondition, ReasonFollowsTheCurrentDelay) {
  start_nodes();
  get_network().set_link_conditions(p->get_host(), {.delay = 40ms});
  run_for(6s);
  EXPECT_THAT(get_node_status().slow_reason(), testing::ContainsRegex("^its link .* by 4. ms"));
  get_network().set_link_conditions(p->get_host(), {.delay = 200ms});
  run_for(15s);
  EXPECT_THAT(get_node_status().slow_reason(), testing::ContainsRegex("^its link .* by 20. ms"));
}

TEST_F(NodeCondition, StallsAreNotBlamedOnTheLink) {
  start_nodes();
  for (int index = 0; index < 60; ++index) {
    p->pause();
    run_for(230ms);
    p->resume();
    run_for(20ms);
  }
  EXPECT_THAT(get_node_status().slow_reason(), HasSubstr("stalls of its process"));
}

// Each stall is shorter than the probe timeout, and most messages are on time.
TEST_F(NodeCondition, FrequentShortStallsDemoteANode) {
  start_nodes();
  for (int index = 0; index < 100; ++index) {
    p->pause();
    run_for(50ms);
    p->resume();
    run_for(79ms);
  }
  EXPECT_TRUE(get_node_status().slow());
  EXPECT_EQ(get_node_status().primary_count(), 0);
  EXPECT_THAT(get_node_status().slow_reason(), HasSubstr("stalls of its process"));
  run_for(60s);
  EXPECT_FALSE(get_node_status().slow());
}

TEST_F(NodeCondition, TwoLongStallsDemoteNoNode) {
  start_nodes();
  for (int index = 0; index < 2; ++index) {
    p->pause();
    run_for(500ms);
    p->resume();
    run_for(1500ms);
  }
  EXPECT_FALSE(
      cluster->wait_until([&] { return cluster->get_map().get_node(p->get_id()).slow; }, 10s));
}

TEST_F(NodeCondition, SlowNodeThatIsNotDemotedHasAReason) {
  start_nodes({{"demote_slow_disks", "false"}});
  get_network().set_link_conditions(p->get_host(), {.delay = 40ms});
  run_for(3s);
  EXPECT_FALSE(get_node_status().slow());
  EXPECT_THAT(get_node_status().slow_reason(), testing::StartsWith("its link"));
  EXPECT_EQ(get_status().health(), "warning");
  get_network().heal();
  run_for(15s);
  EXPECT_EQ(get_status().health(), "ok");
}

TEST_F(NodeCondition, NodesThatAllDiedAreDownWithoutLatencies) {
  start_nodes();
  put_objects("key", 50);
  std::ranges::for_each(cluster->get_nodes(), &NodeServer::cut_power);
  run_for(3s);
  const proto::ClusterStatus status = get_status();
  EXPECT_EQ(status.health(), "error");
  for (const proto::NodeStatus& node : status.nodes()) {
    EXPECT_FALSE(node.up());
    EXPECT_GE(node.silence_s(), 3);
    EXPECT_EQ(node.disk().sync_max_us(), 0);
  }
  std::ranges::for_each(cluster->get_nodes(), &NodeServer::start);
}

TEST_F(NodeCondition, NodeThatOnlyTheMonitorsMissIsUpAndSilent) {
  start_nodes();
  for (MonitorServer& monitor : cluster->get_monitors()) {
    get_network().block(p->get_host(), monitor.get_host());
  }
  run_for(3s);
  EXPECT_TRUE(get_node_status().up());
  EXPECT_GT(get_node_status().silence_s(), 0);
}

// The parameters are max_feature_version, and the messages from P to B in 10 s.
using IdleNodes = ScenarioWith<std::pair<int, size_t>>;
INSTANTIATE_TEST_SUITE_P(Version, IdleNodes, testing::Values(std::pair(4, 50), std::pair(5, 25)));

TEST_P(IdleNodes, SendHeartbeatsAtTheRateOfTheirFeatureVersion) {
  start_cluster({.settings = {{"max_feature_version", std::to_string(GetParam().first)}}});
  run_for(5s);
  const size_t& message_count = count_messages({.from = p, .to = b});
  run_for(10s);
  EXPECT_EQ(message_count, GetParam().second);
}

using Heartbeats = Scenario;

// The messages of the writes replace heartbeats, and none of them arrives.
TEST_F(Heartbeats, BlockedDataLaneMakesNoSuspect) {
  start_cluster();
  run_for(15s);
  drop_messages({.from = p, .to = b, .condition = [](const MessageView& message) {
                   return message.lane == Lane::kData;
                 }});
  const size_t& report_count = count_messages({.condition = [](const MessageView& message) {
    return !message.envelope.monitor().node_report().suspects().empty();
  }});
  for (int index = 0; index < 100; ++index) {
    put_object("key");
    run_for(50ms);
  }
  EXPECT_EQ(report_count, 0);
}

TEST_F(Heartbeats, StallOfHalfASecondMakesNoSuspectInAnyPhase) {
  start_cluster();
  run_for(15s);
  const size_t& report_count = count_messages({.condition = [](const MessageView& message) {
    return !message.envelope.monitor().node_report().suspects().empty();
  }});
  for (int index = 0; index < 20; ++index) {
    p->pause();
    run_for(550ms);
    p->resume();
    run_for(2s + index * 20ms);
  }
  EXPECT_EQ(report_count, 0);
}

TEST_F(Heartbeats, StalledPrimaryIsReplacedUnderReadsAlone) {
  start_cluster();
  put_object("key");
  for (int index = 0; index < 1500; ++index) {
    client->start_get("key");
    run_for(10ms);
  }
  p->pause();
  for (int index = 0; index < 25; ++index) {
    client->start_get("key");
    run_for(10ms);
  }
  EXPECT_NE(&cluster->get_primary(cluster->find_group("key")), p);
  p->resume();
}

}  // namespace
}  // namespace picket::sim
