// Delivery, reconnection and limits, between event loops on real sockets.
#include <gmock/gmock.h>
#include <sys/eventfd.h>

#include "faults/fault_control.h"
#include "io/reactor.h"
#include "unit/net/test_process.h"

namespace picket {
namespace {

using namespace std::chrono_literals;
using enum CredentialRole;
using testing::HasSubstr;

constexpr Identity kNodeZero{kNode, 0};

TEST(Transport, DeliversRequestAndReplyWithBodiesOfAllSizes) {
  TestProcess node(make_options(kNode, 7));
  TestProcess client(make_options(kClient));
  std::vector<Buffer> bodies;
  for (const size_t size : {0UL, 1UL, 512UL, 513UL, 200'000UL, kMaxBodyBytes, 0UL}) {
    bodies.push_back(Buffer::from_string(make_pattern(size)));
  }
  client.send_message(node, 1, bodies);
  const auto request = node.wait_for_message(0);
  EXPECT_EQ(request.sender.role, Role::kClient);
  node.send_message(request.sender, 2, request.bodies);
  const auto reply = client.wait_for_message(0);
  EXPECT_EQ(reply.sender, (Endpoint{Role::kNode, 7}));
  EXPECT_EQ(reply.tag, 2);
  EXPECT_TRUE(std::ranges::equal(reply.bodies, bodies, {}, &Buffer::view, &Buffer::view));
}

TEST(Transport, CoalescesTheMessagesOfOneIterationAndKeepsTheirOrder) {
  TestProcess node(make_options(kNode));
  TestProcess client(make_options(kClient));
  client.send_message(node, 0);
  node.wait_for_message(0);
  const double write_count = client.get_metric("net_writes_total");
  client.run_on_loop([&](EventLoop& loop) {
    for (uint64_t tag = 1; tag <= 100; ++tag)
      loop.send(node.get_endpoint(), Lane::kData, make_envelope(tag), {});
  });
  node.wait_for_message(100);
  EXPECT_EQ(client.get_metric("net_writes_total"), write_count + 1);
  uint64_t expected_tag = 0;
  for (const auto& message : node.get_messages()) EXPECT_EQ(message.tag, expected_tag++);
}

TEST(Transport, ServersShareOneConnectionForEachLaneAndClientsUseOne) {
  TestProcess first(make_options(kNode, 1));
  TestProcess second(make_options(kMonitor, 1));
  TestProcess client(make_options(kClient));
  const auto lanes = {Lane::kControl, Lane::kData, Lane::kBackground};
  for (const Lane lane : lanes) first.send_message(second, 1, {}, lane);
  EXPECT_EQ(second.wait_for_message(2).sender, first.get_endpoint());
  for (const Lane lane : lanes) second.send_message(first, 2, {}, lane);
  EXPECT_EQ(first.wait_for_message(2).sender, second.get_endpoint());
  EXPECT_EQ(first.get_metric("net_connections"), 3);
  for (const Lane lane : lanes) client.send_message(first, 3, {}, lane);
  first.wait_for_message(5);
  EXPECT_EQ(client.get_metric("net_connections"), 1);
}

TEST(Transport, SimultaneousConnectsLoseNothingAndConvergeOnOneConnection) {
  TestProcess first(make_options(kNode, 1));
  TestProcess second(make_options(kNode, 2));
  first.set_address(second.get_endpoint(), second.get_address());
  // `second` connects while the loop of `first` is blocked with a message of its own queued.
  first.run_on_loop([&](EventLoop& loop) {
    loop.send(second.get_endpoint(), Lane::kData, make_envelope(1), {});
    second.send_message(first, 2);
    EXPECT_TRUE(wait_until([&] { return second.get_metric("net_connections") == 1; }));
  });
  EXPECT_EQ(first.wait_for_message(0).tag, 2);
  EXPECT_EQ(second.wait_for_message(0).tag, 1);
  EXPECT_TRUE(wait_until([&] {
    return first.get_metric("net_connections") + second.get_metric("net_connections") == 2;
  }));
  EXPECT_EQ(first.count_losses(second.get_endpoint(), false), 0);
  EXPECT_EQ(second.count_losses(first.get_endpoint(), false), 0);
}

TEST(Transport, ReportsRefusalWithoutAnotherMessageAndReconnectsAfterRestart) {
  auto peer = std::make_unique<TestProcess>(make_options(kNode, 2));
  EventLoopOptions options = make_options(kNode, 2);
  options.listen_address = peer->get_address();
  const Endpoint endpoint = peer->get_endpoint();
  TestProcess node(make_options(kNode, 1));
  node.send_message(*peer, 1, {}, Lane::kControl);
  peer->wait_for_message(0);
  std::this_thread::sleep_for(300ms);  // Only a connection that has lasted is probed.
  peer.reset();
  EXPECT_TRUE(wait_until([&] { return node.count_losses(endpoint, true) == 1; }));

  TestProcess restarted(options);
  node.send_message(endpoint, 2, {}, Lane::kControl);
  EXPECT_EQ(restarted.wait_for_message(0).tag, 2);
}

TEST(Transport, FollowsAChangedAddress) {
  TestProcess old_process(make_options(kNode, 3));
  TestProcess new_process(make_options(kNode, 3));
  TestProcess client(make_options(kClient));
  client.send_message(old_process, 1);
  old_process.wait_for_message(0);
  client.send_message(new_process, 2);
  EXPECT_EQ(new_process.wait_for_message(0).tag, 2);
}

TEST(Transport, ResolvesHostNames) {
  TestProcess node(make_options(kNode));
  TestProcess client(make_options(kClient));
  const std::string& address = node.get_address();
  client.set_address(node.get_endpoint(), "localhost" + address.substr(address.find(':')));
  client.send_message(node.get_endpoint(), 5);
  EXPECT_EQ(node.wait_for_message(0).tag, 5);
}

TEST(Transport, ReportsAnInvalidAddress) {
  TestProcess client(make_options(kClient));
  client.set_address({Role::kNode, 0}, "127.0.0.1:99999");
  client.send_message({Role::kNode, 0}, 1);
  EXPECT_THAT(client.wait_for_connect_error().message(), HasSubstr("is not HOST:PORT"));
}

TEST(Transport, DeliversAMessageToItself) {
  TestProcess node(make_options(kNode, 4));
  node.send_message(node.get_endpoint(), 9);
  EXPECT_EQ(node.wait_for_message(0).sender, node.get_endpoint());
}

TEST(Transport, ANewConnectionReplacesAHalfOpenOne) {
  TestProcess node(make_options(kNode));
  RawConnection stale(node.get_address());
  stale.authenticate_as({kNode, 5}, kNodeZero);
  stale.send_bytes(encode_to_string(make_envelope(1)));
  node.wait_for_message(0);
  TestProcess restarted(make_options(kNode, 5));
  restarted.send_message(node, 2);
  node.send_message(node.wait_for_message(1).sender, 3);
  EXPECT_EQ(restarted.wait_for_message(0).tag, 3);
  EXPECT_EQ(stale.receive_until_closed(), "");
}

TEST(Transport, BoundsTheQueueOfAPeerThatDoesNotReadAndKeepsOtherLanesOpen) {
  EventLoopOptions options = make_options(kNode);
  options.settings.send_queue_bytes = 1 << 20;
  TestProcess node(options);
  RawConnection data(node.get_address());
  RawConnection control(node.get_address());
  data.authenticate_as({kNode, 5}, kNodeZero, Lane::kData);
  control.authenticate_as({kNode, 5}, kNodeZero, Lane::kControl);
  data.send_bytes(encode_to_string(make_envelope(1)));
  control.send_bytes(encode_to_string(make_envelope(1)));
  const Endpoint peer = node.wait_for_message(1).sender;
  const Buffer body = Buffer::from_string(make_pattern(1 << 20));
  for (int count = 0; count < 64; ++count) node.send_message(peer, 2, {body});
  EXPECT_GT(node.get_metric("net_dropped_messages_total"), 0);
  EXPECT_LT(node.get_metric("net_queued_bytes"), 2.1 * (1 << 20));
  node.send_message(peer, 3, {}, Lane::kControl);
  EXPECT_EQ(control.receive_bytes(), encode_to_string(make_envelope(3)));
}

TEST(Transport, BadFramesCloseOnlyTheirConnection) {
  EventLoopOptions options = make_options(kNode);
  options.settings.frame_timeout = 100ms;
  TestProcess node(options);
  TestProcess client(make_options(kClient));
  client.send_message(node, 1);
  node.wait_for_message(0);

  const std::string valid = encode_to_string(make_envelope(666));
  std::string corrupt = valid;
  corrupt.back() ^= 1;
  const std::string oversized =
      encode_to_string(make_envelope(666), {Buffer::from_string(make_pattern(kMaxBodyBytes + 1))});
  for (const std::string& bytes : {corrupt, oversized.substr(0, 100), valid.substr(0, 5)}) {
    RawConnection connection(node.get_address());
    connection.authenticate_as({kClient}, kNodeZero);
    connection.send_bytes(bytes);
    EXPECT_EQ(connection.receive_until_closed(), "");
  }
  client.send_message(node, 2);
  EXPECT_EQ(node.wait_for_message(1).tag, 2);
  EXPECT_EQ(node.get_metric("net_rejected_connections_total"), 3);
  EXPECT_EQ(client.count_losses(node.get_endpoint(), false), 0);
}

TEST(Transport, ClosesUnauthenticatedConnections) {
  EventLoopOptions options = make_options(kNode);
  options.settings.handshake_timeout = 100ms;
  TestProcess node(options);
  for (const std::string& bytes : {std::string(), std::string("PCK"), std::string("GET /\r\n"),
                                   std::string("\x16\x03"), encode_to_string(make_envelope(1))}) {
    RawConnection connection(node.get_address());
    connection.send_bytes(bytes);
    EXPECT_EQ(connection.receive_until_closed(), "");
  }
  EXPECT_TRUE(node.get_messages().empty());
}

TEST(Transport, IdleUnauthenticatedConnectionsDoNotExcludeAClient) {
  EventLoopOptions options = make_options(kNode);
  options.settings.max_unauthenticated_connections = 2;
  options.settings.handshake_timeout = 10min;
  TestProcess node(options);
  RawConnection oldest(node.get_address());
  const RawConnection newer(node.get_address());
  TestProcess client(make_options(kClient));
  client.send_message(node, 1);
  EXPECT_EQ(node.wait_for_message(0).tag, 1);
  EXPECT_EQ(oldest.receive_until_closed(), "");
}

TEST(Transport, LimitsClientsButNotServers) {
  EventLoopOptions options = make_options(kNode);
  options.settings.max_client_connections = 1;
  TestProcess node(options);
  TestProcess client(make_options(kClient));
  client.send_message(node, 1);
  node.wait_for_message(0);
  RawConnection excess(node.get_address());
  excess.authenticate_as({kClient}, kNodeZero);
  EXPECT_EQ(excess.receive_until_closed(), "");
  TestProcess peer(make_options(kNode, 1));
  peer.send_message(node, 2);
  EXPECT_EQ(node.wait_for_message(1).tag, 2);
}

TEST(Transport, AClientReadsRepliesBeforeItsOtherDataDescriptors) {
  TestProcess node(make_options(kNode));
  TestProcess client(make_options(kClient));
  client.send_message(node, 1);
  const Endpoint sender = node.wait_for_message(0).sender;
  const Descriptor request(eventfd(1, EFD_CLOEXEC));
  std::optional<Watch> watch;
  std::promise<double> received_count;
  client.run_on_loop([&](EventLoop& loop) {
    // This descriptor is ready before the reply's.
    watch.emplace(loop.get_reactor(), request.get(), EPOLLIN, Lane::kData, [&](uint32_t) {
      watch.reset();
      MetricMap metrics;
      loop.collect_metrics(metrics);
      received_count.set_value(metrics.values.at("net_received_messages_total"));
    });
    const double sent_bytes = node.get_metric("net_sent_bytes_total");
    node.send_message(sender, 2);
    EXPECT_TRUE(wait_until([&] { return node.get_metric("net_sent_bytes_total") > sent_bytes; }));
    std::this_thread::sleep_for(50ms);  // The kernel may deliver the bytes after send() returns.
  });
  EXPECT_EQ(received_count.get_future().get(), 1);
}

TEST(Transport, InjectedPartitionDropsOnlyTheNamedDirectionAndPeers) {
  const TemporaryDirectory directory;
  EventLoopOptions options = make_options(kNode, 1);
  options.listen_address = "127.77.0.1:0";
  const std::shared_ptr<FaultControl> control = *FaultControl::open(directory.get_path("faults"));
  options.faults = control;
  TestProcess inside(options);
  EventLoopOptions outside_options = make_options(kNode, 2);
  outside_options.listen_address = "127.77.0.2:0";
  TestProcess outside(outside_options);
  TestProcess client(make_options(kClient));
  const std::vector<Partition> partitions = {{{"127.77.0.1"}, {"127.77.0.2"}, false, true}};
  ASSERT_TRUE(control->set_partitions("127.77.0.1", partitions).ok());

  outside.send_message(inside, 1);
  EXPECT_EQ(inside.wait_for_message(0).tag, 1);
  inside.send_message(outside, 2);
  client.send_message(inside, 3);
  inside.send_message(inside.wait_for_message(1).sender, 4);
  EXPECT_EQ(client.wait_for_message(0).tag, 4);
  ASSERT_TRUE(control->set_partitions("127.77.0.1", {}).ok());
  inside.send_message(outside, 5);
  EXPECT_EQ(outside.wait_for_message(0).tag, 5);
}

}  // namespace
}  // namespace picket
