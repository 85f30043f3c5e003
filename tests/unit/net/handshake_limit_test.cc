// More new connections than a server can authenticate at once.
#include <list>

#include "unit/net/test_process.h"

namespace picket {
namespace {

using namespace std::chrono_literals;
using enum CredentialRole;

// Returns the handshake's last message, which the node then awaits.
std::string start_handshake(RawConnection& connection) {
  Handshake handshake(make_credential(kClient), Identity::kNoServerId, Identity{kNode, 0},
                      Lane::kData);
  std::string output;
  handshake.start_exchange("", output);
  while (!handshake.is_complete()) {
    connection.send_bytes(std::exchange(output, ""));
    const std::string bytes = connection.receive_bytes();
    std::string_view input = bytes;
    if (input.empty() || !handshake.consume_input(input, output).ok()) return "";
  }
  return output;
}

std::string make_greeting() {
  Handshake handshake(make_credential(kClient), Identity::kNoServerId, Identity{kNode, 0},
                      Lane::kData);
  std::string output;
  handshake.start_exchange("", output);
  return output;
}

// Otherwise no handshake ends while more clients than the limit keep reconnecting.
TEST(HandshakeLimit, NewConnectionDoesNotEndAHandshakeInProgress) {
  EventLoopOptions options = make_options(kNode);
  options.settings.max_unauthenticated_connections = 1;
  options.settings.handshake_timeout = 10min;
  TestProcess node(options);
  RawConnection first(node.get_address());
  const std::string last_message = start_handshake(first);
  ASSERT_FALSE(last_message.empty());

  RawConnection second(node.get_address());
  // Each call takes an iteration of the loop, which polls the listener.
  for (int count = 0; count < 10; ++count) node.get_messages();
  first.send_bytes(last_message + encode_to_string(make_envelope(1)));
  ASSERT_EQ(node.get_metric("net_rejected_connections_total"), 0);
  EXPECT_EQ(node.wait_for_message(0).tag, 1);
  EXPECT_FALSE(start_handshake(second).empty());
}

TEST(HandshakeLimit, ConnectionThatWaitedHalfOfTheTimeoutGetsNoHandshake) {
  EventLoopOptions options = make_options(kNode);
  options.settings.handshake_timeout = 200ms;
  TestProcess node(options);
  std::optional<RawConnection> connection;
  node.run_on_loop([&](EventLoop&) {
    connection.emplace(node.get_address()).send_bytes(make_greeting());
    std::this_thread::sleep_for(150ms);
  });
  EXPECT_EQ(connection->receive_until_closed(), "");
}

TEST(HandshakeLimit, ListenerWaitsForTheHandshakesThatItHasAdmitted) {
  constexpr size_t kConnectionCount = 400;
  EventLoopOptions options = make_options(kNode);
  options.settings.max_unauthenticated_connections = kConnectionCount / 2;
  options.settings.handshake_timeout = 10min;
  TestProcess node(options);
  std::list<RawConnection> connections;
  node.run_on_loop([&](EventLoop&) {
    while (connections.size() < kConnectionCount) {
      connections.emplace_back(node.get_address()).send_bytes(make_greeting());
    }
  });
  for (; !connections.empty(); connections.pop_front()) {
    ASSERT_NE(connections.front().receive_bytes(), "") << connections.size() << " remain";
  }
  EXPECT_EQ(node.get_metric("net_rejected_connections_total"), 0);
}

}  // namespace
}  // namespace picket
