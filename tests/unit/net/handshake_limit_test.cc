// Handshakes beyond net_max_unauthenticated_connections.
#include <gtest/gtest-spi.h>

#include "unit/net/test_process.h"

namespace picket {
namespace {

using enum CredentialRole;

// Otherwise no handshake ends while more clients than the limit keep reconnecting.
TEST(HandshakeLimit, KnownIssueNewConnectionDoesNotEndAHandshakeInProgress) {
  EventLoopOptions options = make_options(kNode);
  options.settings.max_unauthenticated_connections = 1;
  options.settings.handshake_timeout = std::chrono::minutes(10);
  TestProcess node(options);

  RawConnection first(node.get_address());
  Handshake handshake(make_credential(kClient), Identity::kNoServerId, Identity{kNode, 0},
                      Lane::kData);
  std::string output;
  handshake.start_exchange("", output);
  while (!handshake.is_complete()) {
    first.send_bytes(std::exchange(output, ""));
    const std::string bytes = first.receive_bytes();
    std::string_view input = bytes;
    ASSERT_TRUE(!input.empty() && handshake.consume_input(input, output).ok());
  }
  ASSERT_FALSE(output.empty()) << "the node must still await the handshake's last message";

  TestProcess second(make_options(kClient));
  second.send_message(node, 2);
  // A node that defers the second connection lets this time out.
  std::ignore = wait_until([&] { return !node.get_messages().empty(); });
  first.send_bytes(output + encode_to_string(make_envelope(1)));
  ASSERT_TRUE(wait_until([&] {
    return node.get_messages().size() == 2 || node.get_metric("net_rejected_connections_total") > 0;
  }));
  const double rejected_count = node.get_metric("net_rejected_connections_total");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(rejected_count, 0), "rejected_count");
}

}  // namespace
}  // namespace picket
