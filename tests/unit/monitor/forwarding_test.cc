// Nodes and clients that reach the leader only through a follower.
#include "command_fixture.h"

namespace picket::test {
namespace {

class LeaderLinkTest : public CommandTest {
 protected:
  sim::Host& get_leader_host() { return *monitor_hosts.at(*find_leader()); }

  void cut_leader_link(sim::Host& host) {
    world.get_network().partition({&get_leader_host()}, {&host});
  }

  ClientProcess& add_cut_off_client(const Endpoint& identity) {
    sim::Host& host = world.add_host("client" + std::to_string(world.allocate_process_id()));
    cut_leader_link(host);
    sim::Process& process = host.start_process(identity);
    return process.adopt(std::make_unique<ClientProcess>(
        process, MonitorClient::Options{Role::kClient, monitor_addresses}));
  }

  // Returns the results of listing the keys and of changing a node, for a client with `identity`.
  std::pair<StatusCode, StatusCode> run_privileged_commands(const Endpoint& identity) {
    ClientProcess& client = add_cut_off_client(identity);
    proto::AdminRequest request;
    request.set_set_recovery_paused(false);
    return {list_access_keys(&client).status().code(),
            run_command(request, &client).status().code()};
  }

  // Returns how many replies a follower passes on that its earlier process had asked for.
  size_t count_replies_after_follower_restart() {
    ClientProcess& client = add_cut_off_client({.is_admin = true});
    std::optional<Endpoint> follower;
    size_t reply_count = 0;
    world.get_network().set_filter([&](const sim::MessageView& message) {
      reply_count += message.envelope.monitor().has_command_reply() ? 1 : 0;
      if (!message.envelope.monitor().has_forwarded_reply()) return sim::Verdict::kDeliver;
      follower = message.receiver;
      return sim::Verdict::kHold;
    });
    EXPECT_FALSE(list_access_keys(&client).ok());
    monitor_hosts.at(follower.value().id)->kill_process();
    start_monitor(follower->id);
    world.run_for(6s);
    world.get_network().release_held_messages();
    world.run_for(1s);
    world.get_network().set_filter({});
    return reply_count;
  }

  // The link between the leader and a client loses the large packets that one of them sends. Each
  // blocks its connection until a new one replaces it. Returns the commands that are delayed.
  size_t count_delayed_commands(bool loses_replies) {
    constexpr size_t kMaxPacketBytes = 1500;
    const Endpoint leader = make_monitor_endpoint(*find_leader());
    Duration block_end_time{};
    world.get_network().set_filter([&](const sim::MessageView& message) {
      if ((message.sender != leader || message.receiver.role != Role::kClient) &&
          (message.receiver != leader || message.sender.role != Role::kClient)) {
        return sim::Verdict::kDeliver;
      }
      // The commands and their replies count as large.
      const proto::MonitorMessage& content = message.envelope.monitor();
      const bool is_large = content.has_command_request() || content.has_command_reply() ||
                            (!message.bodies.empty() && message.bodies[0].size() > kMaxPacketBytes);
      if (is_large && (message.sender == leader) == loses_replies &&
          world.get_time() >= block_end_time) {
        block_end_time = world.get_time() + 3s;
      }
      return world.get_time() < block_end_time ? sim::Verdict::kDrop : sim::Verdict::kDeliver;
    });
    size_t delayed_count = 0;
    for (int index = 0; index < 120; ++index) {
      const Duration start_time = world.get_time();
      std::ignore = get_status();
      delayed_count += world.get_time() - start_time > 500ms ? 1 : 0;
      world.run_for(1s);
    }
    world.get_network().set_filter({});
    return delayed_count;
  }

  size_t count_forwarded_requests(Duration duration) {
    size_t count = 0;
    world.get_network().set_observer([&](const sim::MessageView& message) {
      count += message.envelope.monitor().has_forwarded_request() ? 1 : 0;
    });
    world.run_for(duration);
    world.get_network().set_observer({});
    return count;
  }
};

TEST_F(LeaderLinkTest, ClientStartsAndRunsACommandWithinTwoSeconds) {
  const Duration start_time = world.get_time();
  admin = &add_cut_off_client({.is_admin = true});
  ASSERT_TRUE(create_bucket("photos").ok());
  EXPECT_TRUE(admin->monitors->get_map().bucket_ids.contains("photos"));
  EXPECT_LT(world.get_time() - start_time, 2s);
}

TEST_F(LeaderLinkTest, DetectsFollowersThatDoNotForward) {
  test_hooks.weakened_rule = "no_forwarding_to_leader";
  admin = &add_cut_off_client({.is_admin = true});
  EXPECT_FALSE(create_bucket("photos").ok());
}

TEST_F(LeaderLinkTest, CallerKeepsTheRightsOfItsCredential) {
  constexpr StatusCode kDenied = StatusCode::kPermissionDenied;
  EXPECT_EQ(run_privileged_commands({}), std::pair(kDenied, kDenied));
  EXPECT_EQ(run_privileged_commands({.is_gateway = true}), std::pair(StatusCode::kOk, kDenied));
  EXPECT_EQ(run_privileged_commands({.is_admin = true}),
            std::pair(StatusCode::kOk, StatusCode::kOk));
}

TEST_F(LeaderLinkTest, DetectsACallerThatGainsRights) {
  test_hooks.weakened_rule = "forward_as_administrator";
  ClientProcess& client = add_cut_off_client({});
  proto::AdminRequest request;
  request.set_set_recovery_paused(true);
  static_cast<void>(run_command(request, &client));
  EXPECT_TRUE(get_status().recovery().paused());
}

TEST_F(LeaderLinkTest, OnlyAMonitorOfTheClusterCanNameTheCaller) {
  proto::Envelope envelope;
  proto::ForwardedMessage& request = *envelope.mutable_monitor()->mutable_forwarded_request();
  request.mutable_caller()->set_is_admin(true);
  proto::CommandRequest& command = *request.mutable_message()->mutable_command_request();
  command.set_fencing_token(0);
  command.mutable_request()->mutable_list_access_keys();
  size_t reply_count = 0;
  world.get_network().set_observer([&](const sim::MessageView& message) {
    reply_count += message.envelope.monitor().has_forwarded_reply() ? 1 : 0;
  });
  const uint32_t leader = *find_leader();
  const auto count_replies = [&](const Endpoint& sender, uint32_t receiver, uint64_t cluster_id) {
    request.set_cluster_id(cluster_id);
    monitor_hosts[receiver]->get_process()->defer(
        [&, receiver] { monitors[receiver]->on_message(sender, envelope, {}); });
    world.run_for(1s);
    return std::exchange(reply_count, 0);
  };
  const uint32_t follower = (leader + 1) % 3;
  for (const uint32_t receiver : {leader, follower}) {
    EXPECT_EQ(count_replies({Role::kClient, 1}, receiver, map.cluster_id), 0);
    EXPECT_EQ(count_replies({Role::kNode, 1}, receiver, map.cluster_id), 0);
  }
  EXPECT_EQ(count_replies(make_monitor_endpoint(follower), leader, 0), 0);
  EXPECT_EQ(count_replies(make_monitor_endpoint(follower), leader, map.cluster_id), 1);
  world.get_network().set_observer({});
}

// Its new process may have given the same id to a client with fewer rights.
TEST_F(LeaderLinkTest, RestartedFollowerDropsTheRepliesForItsEarlierClients) {
  EXPECT_EQ(count_replies_after_follower_restart(), 0);
}

TEST_F(LeaderLinkTest, DetectsAReplyForTheClientOfAnEarlierProcess) {
  test_hooks.weakened_rule = "forward_reply_of_earlier_process";
  EXPECT_GT(count_replies_after_follower_restart(), 0);
}

TEST_F(LeaderLinkTest, CallerUsesWhicheverFollowerWorks) {
  admin = &add_cut_off_client({.is_admin = true});
  const uint32_t leader = *find_leader();
  for (const uint32_t follower : {(leader + 1) % 3, (leader + 2) % 3}) {
    monitor_hosts[follower]->get_process()->pause();
    const Duration start_time = world.get_time();
    EXPECT_TRUE(create_bucket("photos" + std::to_string(follower)).ok());
    EXPECT_LT(world.get_time() - start_time, 4s);
    monitor_hosts[follower]->get_process()->resume();
    world.run_for(2s);
  }
  EXPECT_EQ(find_leader(), leader);
}

TEST_F(LeaderLinkTest, NodeStaysUpAndBootsWhicheverWayItsLinkFails) {
  sim::Network& network = world.get_network();
  network.block(nodes[0].host, get_leader_host());
  network.block(get_leader_host(), nodes[1].host);
  network.reject(nodes[2].host, get_leader_host());
  EXPECT_FALSE(wait_until([&] { return count_up_nodes() < nodes.size(); }, 30s));
  for (uint32_t id = 0; id < 3; ++id) {
    nodes[id].host.cut_power();
    ASSERT_TRUE(wait_until([&] { return !map.nodes[id].up; }, 2s)) << id;
    nodes[id].start();
    EXPECT_TRUE(wait_until([&] { return nodes[id].is_running(); }, 2s)) << id;
    EXPECT_TRUE(wait_until_clean()) << id;
    world.run_for(settings.start_grace);
  }
}

TEST_F(LeaderLinkTest, FollowerReportsTheRefusalsOfACrashedNode) {
  cut_leader_link(nodes[0].host);
  world.run_for(5s);
  nodes[0].host.kill_process();
  EXPECT_TRUE(wait_until([&] { return !map.nodes[0].up; }, settings.report_timeout / 2));
}

TEST_F(LeaderLinkTest, NodeReturnsToARestoredLink) {
  EXPECT_EQ(count_forwarded_requests(5s), 0);
  cut_leader_link(nodes[0].host);
  EXPECT_GT(count_forwarded_requests(5s), 0);
  world.get_network().heal();
  world.run_for(12s);
  EXPECT_EQ(count_forwarded_requests(5s), 0);
}

TEST_F(LeaderLinkTest, CallerKeepsItsFollowerWhileTheLinkLosesLargePackets) {
  for (const bool loses_replies : {false, true}) {
    EXPECT_EQ(count_delayed_commands(loses_replies), 1) << loses_replies;
    world.run_for(30s);
  }
}

TEST_F(LeaderLinkTest, DetectsSmallPingsOnALinkThatLosesLargePackets) {
  test_hooks.weakened_rule = "small_pings_while_forwarding";
  EXPECT_GT(count_delayed_commands(false), 1);
}

}  // namespace
}  // namespace picket::test
