// A hung or full disk, or a node without links to the monitors, beside a second fault in its group.
#include <gtest/gtest-spi.h>

#include "simulation/scenarios/scenario.h"

namespace picket::sim {
namespace {

class CombinedFaults : public Scenario {
 protected:
  void SetUp() override {
    start_cluster();
    put_object("old");
    run_for(30s);
  }

  void cut_link(Server& first, Server& second) {
    get_network().partition({&first.get_host()}, {&second.get_host()});
  }
  void cut_monitor_links(NodeServer& node) {
    for (MonitorServer& monitor : cluster->get_monitors()) cut_link(node, monitor);
  }
  bool wait_for_other_primary() {
    return cluster->wait_until([&] { return &get_primary() != p; }, 15s);
  }
  // More than a primary with a hung disk can queue.
  void put_large_objects() { put_objects("large", 20, kMaxBodyBytes); }
};

TEST_F(CombinedFaults, HungPrimaryYieldsToImpairedBackups) {
  for (const NodeServer* backup : {b, c}) {
    proto::AdminRequest request =
        make_node_command(backup->get_id(), proto::NODE_START_MAINTENANCE);
    request.mutable_change_nodes()->set_duration_ms(60'000);
    ASSERT_TRUE(cluster->get_admin().run_command(request).ok());
  }
  p->get_disk().set_hung(true);
  ASSERT_TRUE(wait_for_other_primary());
  put_large_objects();
}

TEST_F(CombinedFaults, HungPrimaryYieldsWhileOnlyTwoNodesReport) {
  cut_monitor_links(*b);
  run_for(5s);
  p->get_disk().set_hung(true);
  ASSERT_TRUE(wait_for_other_primary());
  put_large_objects();
}

TEST_F(CombinedFaults, HungPrimaryServesReadsUntilASuccessorCanActivate) {
  c->kill();
  wait_until([&] { return !is_up(*c); });
  put_object("new");
  p->get_disk().set_hung(true);
  run_for(30s);
  EXPECT_TRUE(client->get("old").is_ok());
  c->start();
  ASSERT_TRUE(wait_for_other_primary());
  put_large_objects();
}

TEST_F(CombinedFaults, HungPrimaryServesReadsBesideAHungBackup) {
  for (NodeServer* node : {p, c}) node->get_disk().set_hung(true);
  run_for(30s);
  EXPECT_TRUE(client->get("old").is_ok());
  c->get_disk().set_hung(false);
  ASSERT_TRUE(wait_for_other_primary());
  put_large_objects();
}

TEST_F(CombinedFaults, PrimaryIsNotOkToStopAfterAPutThatACutOffBackupMissed) {
  proto::AdminRequest request;
  request.mutable_check_stop()->add_nodes(to_number(p->get_id()));
  ASSERT_TRUE(cluster->get_admin().run_command(request)->stop_check().ok());
  cut_link(*p, *b);
  run_for(6s);
  put_object("new");
  EXPECT_FALSE(cluster->get_admin().run_command(request)->stop_check().ok());
}

TEST_F(CombinedFaults, UnheardMemberThatResumesIsMarkedUpWhenItsGroupNeedsIt) {
  cut_monitor_links(*b);
  b->pause();
  wait_until([&] { return !is_up(*b); });
  b->resume();
  run_for(10s);
  EXPECT_FALSE(is_up(*b));
  c->kill();
  ASSERT_TRUE(cluster->wait_until([&] { return is_up(*b); }, 5s));
  put_object("new");
}

TEST_F(CombinedFaults, MemberBehindARejectingFirewallIsMarkedUpWhenItsGroupNeedsIt) {
  for (MonitorServer& monitor : cluster->get_monitors())
    get_network().reject(b->get_host(), monitor.get_host());
  get_network().reject(b->get_host(), c->get_host());
  wait_until([&] { return !is_up(*b); });
  c->kill();
  ASSERT_TRUE(cluster->wait_until([&] { return is_up(*b); }, 15s));
  put_object("new");
  EXPECT_FALSE(cluster->wait_until([&] { return !is_up(*b); }, 30s));
  b->kill();
  EXPECT_TRUE(cluster->wait_until([&] { return !is_up(*b); }, 2s));
}

TEST_F(CombinedFaults, NodeStartsWithoutALinkToTheLeader) {
  MonitorServer* const leader = cluster->find_leader();
  cut_link(*b, *leader);
  b->kill();
  wait_until([&] { return !is_up(*b); });
  run_for(30s);
  ASSERT_EQ(cluster->find_leader(), leader);
  b->start();
  ASSERT_TRUE(cluster->wait_until([&] { return is_up(*b); }, 3s));
  EXPECT_FALSE(
      cluster->wait_until([&] { return cluster->find_leader() != leader || !is_up(*b); }, 1min));
}

TEST_F(CombinedFaults, NodeStartsWhileEachMonitorLacksALink) {
  const MonitorServer* const leader = cluster->find_leader();
  for (MonitorServer& monitor : cluster->get_monitors())
    cut_link(&monitor == leader ? *b : *c, monitor);
  b->kill();
  wait_until([&] { return !is_up(*b); });
  b->start();
  EXPECT_TRUE(cluster->wait_until([&] { return is_up(*b); }, 3s));
}

// After each boot, P accuses nobody for first_contact_timeout.
TEST_F(CombinedFaults, SilentMemberStaysDownWhileItsLastPeerRestarts) {
  for (NodeServer* node : {b, c}) node->cut_power();
  wait_until([&] { return !is_up(*b) && !is_up(*c); });
  for (const Duration duration : {3s, 3s, 3s, 3s, 3s, 30s}) {
    p->kill();
    p->start();
    ASSERT_FALSE(cluster->wait_until([&] { return is_up(*b) || is_up(*c); }, duration));
  }
}

TEST_F(CombinedFaults, PutsResumeWhenABackupGetsSpaceBehindACutLink) {
  auto& capacity_bytes = b->get_disk().conditions.capacity_bytes;
  const auto initial_bytes = std::exchange(capacity_bytes, b->get_disk().get_used_bytes());
  wait_until([&] { return b->get_store().get_available_bytes() == 0; });
  run_for(1s);
  ASSERT_EQ(client->put("new").code, StatusCode::kNoSpace);
  cut_link(*p, *b);
  capacity_bytes = initial_bytes;
  run_for(15s);
  EXPECT_TRUE(client->put("new").is_ok());
}

TEST_F(CombinedFaults, HungPrimaryWithoutMonitorLinksYields) {
  cut_monitor_links(*p);
  run_for(5s);
  p->get_disk().set_hung(true);
  ASSERT_TRUE(wait_for_other_primary());
  put_large_objects();
  run_for(60s);
  EXPECT_NE(&get_primary(), p);
}

TEST_F(CombinedFaults, HungPrimaryYieldsUnderALeaderThatHasNeverHeardIt) {
  cut_monitor_links(*p);
  MonitorServer* const leader = cluster->find_leader();
  leader->kill();
  run_for(5s);
  leader->start();
  run_for(15s);
  ASSERT_EQ(&get_primary(), p);
  p->get_disk().set_hung(true);
  ASSERT_TRUE(wait_for_other_primary());
  put_large_objects();
}

TEST_F(CombinedFaults, HungPrimaryWithoutMonitorLinksServesReadsBesideAHungBackup) {
  cut_monitor_links(*p);
  for (NodeServer* node : {p, c}) node->get_disk().set_hung(true);
  run_for(30s);
  EXPECT_TRUE(client->get("old").is_ok());
  c->get_disk().set_hung(false);
  ASSERT_TRUE(wait_for_other_primary());
  put_large_objects();
}

TEST_F(CombinedFaults, PutCommitsBesideACutLinkAndAHungBackup) {
  cut_link(*p, *b);
  c->get_disk().set_hung(true);
  run_for(15s);
  EXPECT_TRUE(client->put("first").is_ok());
  put_large_objects();
  run_for(1min);
  expect_values(put_objects("later", 100));
}

TEST_F(CombinedFaults, HungPrimaryYieldsToBackupsWithoutALink) {
  cut_link(*b, *c);
  p->get_disk().set_hung(true);
  ASSERT_TRUE(wait_for_other_primary());
  put_large_objects();
  expect_values(put_objects("later", 100));
}

TEST_F(CombinedFaults, DetourEndsWhenTheLinkReturns) {
  cut_link(*p, *b);
  c->get_disk().set_hung(true);
  run_for(15s);
  get_network().heal();
  run_for(2s);
  const size_t& detour_count = count_messages({.condition = [](const MessageView& message) {
    return message.envelope.peer().has_detour();
  }});
  put_large_objects();
  EXPECT_EQ(detour_count, 0);
}

class ConnectedPair : public CombinedFaults {
 protected:
  // Only the clients still reach both.
  void isolate_pair(NodeServer& first, NodeServer& second) {
    for (NodeServer* node : {&first, &second}) {
      cut_monitor_links(*node);
      for (NodeServer& other : cluster->get_nodes()) {
        if (&other != &first && &other != &second) cut_link(*node, other);
      }
    }
    wait_until([&] { return !is_up(first) && !is_up(second); });
    run_for(10s);
  }
};

TEST_F(ConnectedPair, ServesWithThePrimaryAlthoughBothAreMarkedDown) {
  isolate_pair(*p, *b);
  expect_values(put_objects("new", 10));
  EXPECT_TRUE(cluster->add_client().put("other").is_ok());
}

// A failover needs the monitors, and neither backup can get their map.
TEST_F(ConnectedPair, KnownIssueServesWithoutThePrimary) {
  isolate_pair(*b, *c);
  const bool is_stored = client->put("new").is_ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_stored), "is_stored");
}

}  // namespace
}  // namespace picket::sim
