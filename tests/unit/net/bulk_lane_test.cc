// Large bodies have their own connection and thread.
#include <gmock/gmock.h>
#include <sched.h>

#include <deque>

#include "base/checksum.h"
#include "base/thread_scheduling.h"
#include "unit/net/test_process.h"

namespace picket {
namespace {

using namespace std::chrono_literals;
using enum CredentialRole;

constexpr Identity kNodeZero{kNode, 0};
constexpr size_t kBodyBytes = size_t{1} << 20;

class BulkLane : public testing::Test {
 protected:
  const Buffer body_ = Buffer::from_string(make_pattern(kBodyBytes));
  TestProcess node_{make_options(kNode)};
  TestProcess client_{make_options(kClient)};
};

TEST_F(BulkLane, AClientKeepsItsIdAndItsMessagesKeepTheirOrder) {
  for (uint64_t tag = 0; tag < 20; ++tag) {
    client_.send_message(node_, tag, {body_.slice(0, tag % 2 == 0 ? kBodyBytes : 1)}, Lane::kBulk);
  }
  const Endpoint sender = node_.wait_for_message(19).sender;
  uint64_t expected_tag = 0;
  for (const auto& message : node_.get_messages()) EXPECT_EQ(message.tag, expected_tag++);
  const Buffer received_body = node_.wait_for_message(0).bodies.at(0);
  EXPECT_EQ(received_body.view(), body_.view());
  EXPECT_EQ(reinterpret_cast<uintptr_t>(received_body.data()) % 4096, 0);
  client_.send_message(node_, 20);
  EXPECT_EQ(node_.wait_for_message(20).sender, sender);
  EXPECT_EQ(client_.get_metric("net_connections"), 2);
  EXPECT_NEAR(node_.get_bulk_progress(sender).received_bytes, 10 * kBodyBytes, 5000);
}

TEST_F(BulkLane, ABodyArrivesWithItsChecksum) {
  client_.send_message(node_, 1, {body_}, Lane::kBulk);
  const Buffer received_body = node_.wait_for_message(0).bodies.at(0);
  ++*const_cast<char*>(received_body.data());  // Shows whether the next call reads the bytes.
  EXPECT_EQ(get_checksum(received_body), compute_checksum(body_.view()));
}

TEST_F(BulkLane, AServerStartsAThreadForEachConnectionUpToItsLimit) {
  EventLoopOptions options = make_options(kNode);
  options.settings.bulk_thread_count = 3;
  TestProcess node(options);
  client_.send_message(node, 0);
  node.wait_for_message(0);
  EXPECT_EQ(node.get_metric("net_bulk_threads"), 0);
  std::deque<TestProcess> clients;
  for (size_t count = 1; count <= 5; ++count) {
    clients.emplace_back(make_options(kClient)).send_message(node, count, {body_}, Lane::kBulk);
    node.send_message(node.wait_for_message(count).sender, count, {body_}, Lane::kBulk);
    EXPECT_EQ(clients.back().wait_for_message(0).bodies.at(0).view(), body_.view());
    EXPECT_EQ(node.get_metric("net_bulk_threads"), std::min<size_t>(count, 3));
  }
  EXPECT_TRUE(wait_until([&] { return node.get_metric("net_sent_bytes_total") > 5 * kBodyBytes; }));
}

TEST_F(BulkLane, ANewConnectionTakesTheThreadOfAClosedOne) {
  EventLoopOptions options = make_options(kNode);
  options.settings.bulk_thread_count = 3;
  TestProcess node(options);
  for (size_t index = 0; index < 3; ++index) {
    EXPECT_TRUE(wait_until([&] { return node.get_metric("net_connections") == 0; }));
    TestProcess client(make_options(kClient));
    client.send_message(node, index, {body_}, Lane::kBulk);
    node.wait_for_message(index);
  }
  EXPECT_EQ(node.get_metric("net_bulk_threads"), 1);
}

TEST_F(BulkLane, ByDefaultAServerLeavesACoreToItsLoopAndAClientHasOneThread) {
  TestProcess one_core_node(make_options(kNode, 1));
  one_core_node.run_on_loop([](EventLoop&) {
    cpu_set_t cores{};
    CPU_SET(sched_getcpu(), &cores);
    ASSERT_EQ(sched_setaffinity(0, sizeof(cores), &cores), 0);
  });
  std::deque<TestProcess> clients;
  for (size_t index = 0; index < 3; ++index) {
    TestProcess& client = clients.emplace_back(make_options(kClient));
    for (TestProcess* node : {&node_, &one_core_node}) {
      client.send_message(*node, index, {body_}, Lane::kBulk);
      node->wait_for_message(index);
    }
    EXPECT_EQ(client.get_metric("net_bulk_threads"), 1);
  }
  EXPECT_EQ(one_core_node.get_metric("net_bulk_threads"), 1);
  EXPECT_EQ(node_.get_metric("net_bulk_threads"),
            std::clamp<size_t>(count_available_cores() - 1, 1, 3));
}

TEST_F(BulkLane, AServerMakesItsClientOpenTheConnection) {
  client_.send_message(node_, 1);
  const Endpoint sender = node_.wait_for_message(0).sender;
  node_.send_message(sender, 2, {body_}, Lane::kBulk);
  EXPECT_EQ(client_.wait_for_message(0).bodies.at(0).view(), body_.view());
  EXPECT_EQ(client_.get_metric("net_connections"), 2);
  EXPECT_NEAR(client_.get_bulk_progress(node_.get_endpoint()).received_bytes, kBodyBytes, 500);
}

TEST_F(BulkLane, BodiesMoveWhileTheLoopsAreBlocked) {
  client_.send_message(node_, 1, {body_}, Lane::kBulk);
  const Endpoint sender = node_.wait_for_message(0).sender;
  node_.run_on_loop([&](EventLoop& node_loop) {
    client_.run_on_loop([&](EventLoop& client_loop) {
      client_loop.send(node_.get_endpoint(), Lane::kBulk, make_envelope(2), {&body_, 1});
      EXPECT_TRUE(wait_until(
          [&] { return node_loop.get_bulk_progress(sender).received_bytes > 3 * kBodyBytes / 2; }));
    });
  });
  EXPECT_EQ(node_.wait_for_message(1).tag, 2);
}

TEST_F(BulkLane, ABlockedLoopStopsTheReading) {
  client_.send_message(node_, 0, {body_}, Lane::kBulk);
  const Endpoint sender = node_.wait_for_message(0).sender;
  node_.run_on_loop([&](EventLoop& loop) {
    for (uint64_t tag = 1; tag <= 50; ++tag) client_.send_message(node_, tag, {body_}, Lane::kBulk);
    EXPECT_TRUE(wait_until(
        [&] { return loop.get_bulk_progress(sender).received_bytes > 32 * kBodyBytes; }));
    std::this_thread::sleep_for(100ms);
    EXPECT_LT(loop.get_bulk_progress(sender).received_bytes, 36 * kBodyBytes);
  });
  EXPECT_EQ(node_.wait_for_message(50).tag, 50);
}

TEST_F(BulkLane, AStalledLaneShowsInTheProgressAndDelaysNoOtherLane) {
  RawConnection data(node_.get_address());
  RawConnection bulk(node_.get_address());
  data.authenticate_as({kNode, 5}, kNodeZero, Lane::kData);
  bulk.authenticate_as({kNode, 5}, kNodeZero, Lane::kBulk);
  data.send_bytes(encode_to_string(make_envelope(1)));
  bulk.send_bytes(encode_to_string(make_envelope(1)));
  const Endpoint peer = node_.wait_for_message(1).sender;
  for (int count = 0; count < 100; ++count) node_.send_message(peer, 2, {body_}, Lane::kBulk);
  node_.send_message(peer, 3);
  EXPECT_EQ(data.receive_bytes(), encode_to_string(make_envelope(3)));
  const BulkProgress progress = node_.get_bulk_progress(peer);
  EXPECT_LT(progress.sent_bytes, 2 * kBodyBytes);
  EXPECT_NEAR(progress.queued_bytes, NetSettings().send_queue_bytes, 2 * kBodyBytes);
  EXPECT_GT(node_.get_metric("net_dropped_messages_total"), 30);
}

TEST_F(BulkLane, NeedsAConnectionOfTheSameSessionAndRole) {
  RawConnection admin(node_.get_address());
  admin.authenticate_as({kAdmin}, kNodeZero);
  admin.send_bytes(encode_to_string(make_envelope(1)));
  node_.wait_for_message(0);
  for (const auto& [role, session_byte] : {std::pair(kClient, '\0'), std::pair(kAdmin, 'x')}) {
    RawConnection bulk(node_.get_address());
    bulk.introduction.session_id[0] = session_byte;
    bulk.authenticate_as({role}, kNodeZero, Lane::kBulk);
    bulk.send_bytes(encode_to_string(make_envelope(2)));
    EXPECT_EQ(bulk.receive_until_closed(), "");
  }
  EXPECT_EQ(node_.get_messages().size(), 1);
}

TEST_F(BulkLane, ARestartedPeerEndsItsHalfOpenConnection) {
  RawConnection half_open(node_.get_address());
  half_open.authenticate_as({kNode, 5}, kNodeZero, Lane::kBulk);
  half_open.send_bytes(encode_to_string(make_envelope(1)));
  node_.wait_for_message(0);
  TestProcess restarted(make_options(kNode, 5));
  restarted.send_message(node_, 2, {}, Lane::kControl);
  const Endpoint peer = node_.wait_for_message(1).sender;
  node_.set_address(peer, restarted.get_address());
  node_.send_message(peer, 3, {body_}, Lane::kBulk);
  EXPECT_EQ(restarted.wait_for_message(0).tag, 3);
}

TEST_F(BulkLane, ABadFrameClosesBothConnectionsOfItsClient) {
  RawConnection data(node_.get_address());
  data.authenticate_as({kClient}, kNodeZero);
  data.send_bytes(encode_to_string(make_envelope(1)));
  const Endpoint sender = node_.wait_for_message(0).sender;
  RawConnection bulk(node_.get_address());
  bulk.authenticate_as({kClient}, kNodeZero, Lane::kBulk);
  bulk.send_bytes(encode_to_string(make_envelope(2), {body_}) + std::string(16, 'x'));
  EXPECT_EQ(data.receive_until_closed(), "");
  EXPECT_TRUE(wait_until([&] { return node_.count_losses(sender, false) == 1; }));
}

TEST_F(BulkLane, ClosesWhenThePeersClusterIdsTurnOutToDiffer) {
  client_.send_message(node_, 1, {body_}, Lane::kBulk);
  node_.wait_for_message(0);
  node_.set_cluster_id(0xa1);
  client_.run_on_loop([&](EventLoop& loop) {
    loop.set_cluster_id(0xb2);
    loop.send(node_.get_endpoint(), Lane::kBulk, make_envelope(2), {});
  });
  EXPECT_TRUE(wait_until([&] { return node_.get_foreign_cluster_id() == 0xb2; }));
  EXPECT_EQ(node_.get_messages().size(), 1);
}

}  // namespace
}  // namespace picket
