// Processes that share credentials but belong to different clusters exchange no message.
#include <gmock/gmock.h>

#include "unit/net/test_process.h"

namespace picket {
namespace {

using enum CredentialRole;
using testing::AllOf;
using testing::HasSubstr;

TEST(ClusterId, EqualOrUnknownIdsConnect) {
  TestProcess node(make_options(kNode));
  node.set_cluster_id(0xa1);
  TestProcess client(make_options(kClient));
  client.send_message(node, 1);
  node.wait_for_message(0);
  client.set_cluster_id(0xa1);
  client.send_message(node, 2);
  EXPECT_EQ(node.wait_for_message(1).sender, node.wait_for_message(0).sender);
}

TEST(ClusterId, BothEndsRefuseANewConnectionAndTheErrorNamesBothIds) {
  TestProcess node(make_options(kNode));
  TestProcess client(make_options(kClient));
  node.set_cluster_id(0xa1);
  client.set_cluster_id(0xb2);
  client.send_message(node, 1);
  const Status error = client.wait_for_connect_error();
  EXPECT_EQ(error.code(), StatusCode::kPermissionDenied);
  EXPECT_THAT(error.message(), AllOf(HasSubstr("00a1"), HasSubstr("00b2")));
  EXPECT_TRUE(wait_until([&] { return node.get_foreign_cluster_id() == 0xb2; }));
  EXPECT_EQ(client.get_foreign_cluster_id(), 0xa1);
  EXPECT_TRUE(node.get_messages().empty());
}

TEST(ClusterId, ClosesAConnectionThatWasOpenedBeforeEitherIdWasKnown) {
  TestProcess first(make_options(kNode, 1));
  TestProcess second(make_options(kNode, 2));
  first.send_message(second, 1);
  second.wait_for_message(0);
  // Each end sends before it can have read the other's id.
  first.run_on_loop([&](EventLoop& first_loop) {
    first_loop.set_cluster_id(0xa1);
    first_loop.send(second.get_endpoint(), Lane::kData, make_envelope(2), {});
    second.set_cluster_id(0xb2);
    second.send_message(first, 3);
  });
  EXPECT_TRUE(wait_until([&] {
    return first.get_foreign_cluster_id() == 0xb2 && second.get_foreign_cluster_id() == 0xa1;
  }));
  EXPECT_TRUE(first.get_messages().empty());
  EXPECT_EQ(second.get_messages().size(), 1);
}

TEST(ClusterId, AForeignServerDoesNotReplaceThePeerOfTheSameId) {
  TestProcess node(make_options(kNode, 1));
  TestProcess peer(make_options(kNode, 2));
  TestProcess foreign_peer(make_options(kNode, 2));
  node.set_cluster_id(0xa1);
  foreign_peer.set_cluster_id(0xb2);
  peer.send_message(node, 1);
  node.wait_for_message(0);
  foreign_peer.send_message(node, 2);
  EXPECT_TRUE(wait_until([&] { return node.get_foreign_cluster_id() == 0xb2; }));
  node.send_message(peer.get_endpoint(), 3);
  EXPECT_EQ(peer.wait_for_message(0).tag, 3);
  EXPECT_EQ(node.count_losses(peer.get_endpoint(), false), 0);
}

TEST(ClusterId, MonitorsOfDifferentClustersStayConnected) {
  TestProcess first(make_options(kMonitor, 1));
  TestProcess second(make_options(kMonitor, 2));
  first.set_cluster_id(0xa1);
  second.set_cluster_id(0xb2);
  first.send_message(second, 1);
  EXPECT_EQ(second.wait_for_message(0).tag, 1);
}

}  // namespace
}  // namespace picket
