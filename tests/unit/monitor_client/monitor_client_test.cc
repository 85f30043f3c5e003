#include "monitor_client/monitor_client.h"

#include <gmock/gmock.h>

#include <deque>

#include "map/map_codec.h"
#include "map/map_store.h"
#include "monitor_client/server_report.h"
#include "proto/envelope.pb.h"
#include "support/world.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

void advance_map(MapStore& store) {
  ClusterMap map = store.get_map();
  const Epoch base_epoch = std::exchange(map.epoch, Epoch{to_number(map.epoch) + 1});
  ASSERT_TRUE(store.apply_delta(encode_map_delta(map, base_epoch, {})).ok());
}

// Answers pings and map requests, and pushes nothing.
struct FakeMonitor : MessageHandler {
  explicit FakeMonitor(sim::Process& process) : runtime(process) { runtime.set_handler(this); }

  void on_message(const Endpoint& sender, const proto::Envelope& envelope,
                  std::span<const Buffer> /*bodies*/) override {
    const proto::MonitorMessage& message = envelope.monitor();
    last_sender = sender;
    if (message.has_ping()) {
      ping_times.push_back(runtime.get_time());
      if (message.ping().subscribe()) subscribers.insert(sender.id);
      ping_wall_time_s = message.ping().wall_time_s();
      send_notice();
    }
    if (message.has_map_request()) {
      ++map_request_count;
      maps.send_update(runtime, sender, Epoch{message.map_request().known_epoch()});
    }
    report_count += message.has_node_report() ? 1 : 0;
  }
  void on_connection_lost(const Endpoint& /*peer*/, bool /*refused*/) override {}

  void send_notice() {
    proto::Envelope envelope;
    proto::MonitorNotice& notice = *envelope.mutable_monitor()->mutable_notice();
    notice.set_leader(leader);
    for (uint32_t id = 0; id <= std::max(leader, 2U); ++id) {
      proto::MonitorStatus& monitor = *notice.add_monitors();
      monitor.set_id(id);
      monitor.set_address("monitor" + std::to_string(id));
    }
    notice.set_term(term);
    notice.set_ping_wall_time_s(ping_wall_time_s);
    notice.set_wall_time_s(runtime.get_wall_time().time_since_epoch() / 1s);
    notice.set_epoch(to_number(maps.get_map().epoch));
    runtime.send(last_sender, Lane::kControl, envelope, {});
  }

  sim::Process& runtime;
  MapStore maps;
  uint32_t leader = 0;
  uint64_t term = 5;
  int64_t ping_wall_time_s = 0;
  Endpoint last_sender;
  std::vector<TimePoint> ping_times;
  std::set<uint64_t> subscribers;
  int report_count = 0;
  int map_request_count = 0;
};

struct Reader : MessageHandler {
  Reader(sim::Process& process, const std::vector<std::string>& addresses)
      : runtime(process),
        client(MonitorClient::create(process, {.role = process.get_identity().role,
                                               .monitor_addresses = addresses,
                                               .on_leader_change = [this] { ++change_count; }})) {
    runtime.set_handler(this);
  }
  void on_message(const Endpoint& sender, const proto::Envelope& envelope,
                  std::span<const Buffer> bodies) override {
    client->on_message(sender, envelope.monitor(), bodies);
  }
  void on_connection_lost(const Endpoint& peer, bool refused) override {
    client->on_connection_lost(peer, refused);
  }
  void send_report() const {
    proto::MonitorMessage message;
    message.mutable_node_report();
    client->send_to_leader(message);
  }

  sim::Process& runtime;
  int change_count = 0;
  std::unique_ptr<MonitorClient> client;
};

struct MonitorClientTest : testing::Test {
  MonitorClientTest() {
    for (uint32_t id = 0; id < addresses.size(); ++id) {
      monitors.emplace_back(world.add_host(addresses[id]).start_process({Role::kMonitor, id}));
      advance_map(monitors.back().maps);
    }
  }

  Reader& add_reader(Role role) {
    sim::Host& host = world.add_host("reader" + std::to_string(readers.size()));
    return readers.emplace_back(host.start_process({role, readers.size()}), addresses);
  }

  const std::vector<std::string> addresses{"monitor0", "monitor1", "monitor2"};
  sim::World world{1};
  std::deque<FakeMonitor> monitors;
  std::deque<Reader> readers;
};

TEST_F(MonitorClientTest, ContactsEveryMonitorAtLeastEveryTenSeconds) {
  add_reader(Role::kClient);
  world.run_for(2min);
  for (const FakeMonitor& monitor : monitors) {
    ASSERT_GE(monitor.ping_times.size(), 12);
    EXPECT_LE(monitor.ping_times.size(), 130);
    for (size_t index = 1; index < monitor.ping_times.size(); ++index) {
      EXPECT_LE(monitor.ping_times[index] - monitor.ping_times[index - 1], 10s);
    }
  }
}

// The two readers stand for two threads of one gateway, which share its published offset.
TEST_F(MonitorClientTest, ClockOffsetDoesNotReturnToAnOlderMeasurement) {
  proto::ServerReport report;
  report.set_kind(proto::ServerReport::KIND_GATEWAY);
  publish_server_report(report);
  std::vector<sim::Host*> hosts;
  for (uint64_t id = 0; id < 2; ++id) {
    hosts.push_back(&world.add_host("thread" + std::to_string(id)));
    readers.emplace_back(hosts.back()->start_process({Role::kClient, id}), addresses);
    world.run_for(1500ms);
  }
  for (sim::Host* host : hosts) host->wall_clock_offset = 20min;
  std::vector<bool> states{false};
  for (int step = 0; step < 300'000; ++step) {
    world.run_for(10us);
    if ((get_clock_offset() > 15min) != states.back()) states.push_back(!states.back());
  }
  publish_server_report(std::nullopt);
  EXPECT_THAT(states, testing::ElementsAre(false, true));
}

TEST_F(MonitorClientTest, IgnoresAReloadThatPrecedesItsCreation) {
  publish_reloaded_monitor_addresses({"former0", "former1", "former2"});
  add_reader(Role::kClient);
  world.run_for(1s);
  for (const FakeMonitor& monitor : monitors) EXPECT_FALSE(monitor.ping_times.empty());
}

TEST_F(MonitorClientTest, AppliesAReloadThatFollowsASilentFailureAtOnce) {
  add_reader(Role::kNode);
  world.run_for(1s);
  for (FakeMonitor& monitor : monitors) monitor.runtime.pause();
  const FakeMonitor& moved =
      monitors.emplace_back(world.add_host("moved0").start_process({Role::kMonitor, 0}));
  publish_reloaded_monitor_addresses({"moved0"});
  world.run_for(20s);
  EXPECT_FALSE(moved.ping_times.empty());
}

TEST_F(MonitorClientTest, AddsARemovedMonitorOfAReloadOnlyOnce) {
  add_reader(Role::kNode);
  world.run_for(1s);
  const FakeMonitor& removed =
      monitors.emplace_back(world.add_host("removed").start_process({Role::kMonitor, 3}));
  publish_reloaded_monitor_addresses({"", "", "", "removed"});
  world.run_for(6s);
  const size_t ping_count = removed.ping_times.size();
  ASSERT_NE(ping_count, 0);
  world.run_for(20s);
  EXPECT_EQ(removed.ping_times.size(), ping_count);
}

TEST_F(MonitorClientTest, SpreadsSubscribersAndMovesThemOffASilentMonitor) {
  for (int index = 0; index < 90; ++index) add_reader(Role::kClient);
  world.run_for(2s);
  for (const FakeMonitor& monitor : monitors) EXPECT_NEAR(monitor.subscribers.size(), 30, 15);
  monitors[2].runtime.pause();
  world.run_for(2500ms);
  EXPECT_EQ(monitors[0].subscribers.size() + monitors[1].subscribers.size(), 90);
}

TEST_F(MonitorClientTest, FollowsTheHighestTermAtOnceAndALowerOneAfterARebuild) {
  Reader& reader = add_reader(Role::kNode);
  for (FakeMonitor& monitor : monitors) monitor.runtime.set_address({Role::kNode, 0}, "reader0");
  world.run_for(1s);
  monitors[1].leader = 1;
  monitors[1].term = 6;
  monitors[1].send_notice();
  monitors[0].send_notice();
  world.run_for(5ms);
  EXPECT_EQ(reader.change_count, 2);
  reader.send_report();
  world.run_for(5ms);
  EXPECT_EQ(monitors[1].report_count, 1);

  monitors[1].runtime.pause();
  for (FakeMonitor& monitor : monitors) std::tie(monitor.leader, monitor.term) = std::pair(2, 1);
  world.run_for(10s);
  reader.send_report();
  world.run_for(5ms);
  EXPECT_EQ(monitors[2].report_count, 1);
}

TEST_F(MonitorClientTest, LearnsTheAddressOfAnAddedLeaderFromAFollower) {
  monitors.emplace_back(world.add_host("monitor3").start_process({Role::kMonitor, 3}));
  for (FakeMonitor& monitor : monitors) monitor.leader = 3;
  Reader& reader = add_reader(Role::kClient);
  world.run_for(10ms);
  reader.send_report();
  world.run_for(5ms);
  EXPECT_EQ(monitors[3].report_count, 1);
}

TEST_F(MonitorClientTest, GetsAMapFromANodeWhileTheMonitorsAreAway) {
  Reader& node = add_reader(Role::kNode);
  for (FakeMonitor& monitor : monitors) monitor.runtime.set_address({Role::kNode, 0}, "reader0");
  world.run_for(1s);
  for (FakeMonitor& monitor : monitors) monitor.runtime.pause();
  Reader& client = add_reader(Role::kClient);
  client.runtime.set_address(node.runtime.get_identity(), "reader0");
  client.client->note_epoch(Epoch{1}, node.runtime.get_identity());
  world.run_for(500ms);
  EXPECT_EQ(client.client->get_map().epoch, Epoch{1});
}

TEST_F(MonitorClientTest, AsksTheLeaderEarlyOnlyForAMapThatAMonitorAnnounced) {
  Reader& client = add_reader(Role::kClient);
  world.run_for(1100ms);
  const Endpoint silent_node{Role::kNode, 7};
  const int request_count = monitors[0].map_request_count;
  advance_map(monitors[0].maps);
  client.client->note_epoch(Epoch{2}, silent_node);
  world.run_for(250ms);
  EXPECT_EQ(monitors[0].map_request_count, request_count);
  world.run_for(100ms);
  EXPECT_EQ(client.client->get_map().epoch, Epoch{2});

  advance_map(monitors[0].maps);
  client.client->note_epoch(Epoch{3}, monitors[0].runtime.get_identity());
  client.client->note_epoch(Epoch{3}, silent_node);
  world.run_for(100ms);
  EXPECT_EQ(client.client->get_map().epoch, Epoch{3});
}

TEST_F(MonitorClientTest, BelievesNeitherTheMapNorTheEpochOfAClient) {
  Reader& node = add_reader(Role::kNode);
  for (FakeMonitor& monitor : monitors) monitor.runtime.set_address({Role::kNode, 0}, "reader0");
  world.run_for(1s);
  Reader& client = add_reader(Role::kClient);
  MapStore forged = monitors[0].maps;
  advance_map(forged);
  client.runtime.set_address(node.runtime.get_identity(), "reader0");
  forged.send_update(client.runtime, node.runtime.get_identity(), Epoch{});
  node.client->note_epoch(Epoch{1000}, client.runtime.get_identity());
  world.run_for(1min);
  EXPECT_EQ(node.client->get_map().epoch, Epoch{1});
  EXPECT_LE(monitors[0].map_request_count, 10);
}

}  // namespace
}  // namespace picket
