// Credentials, the handshake's role guards, and TLS.
#include <gmock/gmock.h>

#include "net/certificate.h"
#include "net/key_store.h"
#include "unit/net/test_process.h"

namespace picket {
namespace {

using enum CredentialRole;
using testing::HasSubstr;

constexpr size_t kGreetingRoleOffset = 6;

struct Exchange {
  Credential initiator_credential = make_credential(kClient);
  Credential acceptor_credential = make_credential(kNode);
  std::string initiator_binding;
  std::string acceptor_binding;

  // Returns the first error of either side.
  [[nodiscard]] Status run_handshake() const {
    Handshake initiator(initiator_credential, Identity::kNoServerId, Identity{kNode, 1},
                        Lane::kData);
    Handshake acceptor(acceptor_credential, 1, std::nullopt, Lane::kData);
    std::string bytes;
    acceptor.start_exchange(acceptor_binding, bytes);
    initiator.start_exchange(initiator_binding, bytes);
    for (Handshake* receiver : {&acceptor, &initiator, &acceptor}) {
      for (const char byte : std::exchange(bytes, "")) {
        std::string_view input(&byte, 1);
        if (Status status = receiver->consume_input(input, bytes); !status.ok()) return status;
      }
    }
    EXPECT_TRUE(initiator.is_complete() && acceptor.is_complete());
    return {};
  }
};

// A credential that claims `claimed_role` with the private key of `own_role`, and that accepts the
// cluster's other public keys.
std::string relabel_credential(CredentialRole own_role, CredentialRole claimed_role) {
  constexpr size_t kKeyDigitCount = 64;
  const std::string text = derive_credential(kTestSecret, own_role);
  std::string keys = text.substr(text.rfind('-') + 1);
  keys.replace((1 + to_number(claimed_role)) * kKeyDigitCount, kKeyDigitCount,
               keys.substr((1 + to_number(own_role)) * kKeyDigitCount, kKeyDigitCount));
  return "picket1-" + std::string(get_role_name(claimed_role)) + "-" + keys;
}

TEST(Credential, RejectsMalformedTextWithoutQuotingIt) {
  const std::string valid = derive_credential(kTestSecret, kClient);
  const std::string keys = valid.substr(valid.rfind('-') + 1);
  for (const std::string& text :
       {std::string(), keys, valid + "00", valid.substr(0, 100),
        valid.substr(0, valid.size() - 1) + "x", "picket1-node-" + keys}) {
    const Status status = Credential::parse(text).status();
    EXPECT_EQ(status.code(), StatusCode::kInvalidArgument);
    EXPECT_THAT(status.message(), testing::Not(HasSubstr(keys.substr(0, 8))));
  }
}

TEST(Handshake, CompletesOneByteAtATime) { EXPECT_TRUE(Exchange().run_handshake().ok()); }

TEST(Handshake, RejectsDifferentChannelBindings) {
  const Exchange exchange{.initiator_binding = "session 1", .acceptor_binding = "session 2"};
  EXPECT_EQ(exchange.run_handshake().code(), StatusCode::kPermissionDenied);
}

TEST(Handshake, RejectsAnotherCluster) {
  const Exchange exchange{.initiator_credential = make_credential(kClient, "another secret")};
  EXPECT_THAT(exchange.run_handshake().message(), HasSubstr("not of the same cluster"));
}

TEST(Handshake, RejectsAClientKeyThatAcceptsAsANode) {
  const Exchange exchange{.acceptor_credential =
                              *Credential::parse(relabel_credential(kClient, kNode))};
  EXPECT_EQ(exchange.run_handshake().code(), StatusCode::kPermissionDenied);
}

TEST(Credential, AGatewaysKeyNeedsTheSignatureOfItsClustersAdminKey) {
  const Credential monitor = make_credential(kMonitor);
  const std::string signature = make_credential(kGateway).sign_message("text");
  const std::string foreign_signature =
      make_credential(kGateway, "another secret").sign_message("text");
  constexpr size_t kKeyBytes = 32;
  constexpr size_t kDelegationBytes = kKeyBytes + 64;
  EXPECT_TRUE(monitor.verify_signature(kGateway, "text", signature));
  EXPECT_FALSE(monitor.verify_signature(kGateway, "other text", signature));
  EXPECT_FALSE(monitor.verify_signature(kGateway, "text", foreign_signature));
  EXPECT_FALSE(monitor.verify_signature(
      kGateway, "text",
      signature.substr(0, kDelegationBytes) + foreign_signature.substr(kDelegationBytes)));
  EXPECT_FALSE(monitor.verify_signature(kAdmin, "text", signature.substr(kKeyBytes, 64)));
  EXPECT_FALSE(monitor.verify_signature(kAdmin, "text", signature.substr(kDelegationBytes)));
}

TEST(Credential, TheFirstLineSignsAndEveryLineVerifies) {
  const Credential both = make_credential(kNode, " new \r\n\r\nold\r\n");
  const Credential old_only = make_credential(kNode, "old");
  EXPECT_TRUE(both.verify_signature(kNode, "text", old_only.sign_message("text")));
  EXPECT_TRUE(
      make_credential(kNode, "new").verify_signature(kNode, "text", both.sign_message("text")));
  EXPECT_FALSE(old_only.verify_signature(kNode, "text", both.sign_message("text")));
  EXPECT_THAT(
      Credential::parse(derive_credential("a", kNode) + "\n" + derive_credential("b", kAdmin))
          .status()
          .message(),
      HasSubstr("different roles"));
}

TEST(Credential, ACommentIsNoSecret) {
  EXPECT_EQ(derive_credential("# New since March:\nsecret", kNode),
            derive_credential("secret", kNode));
}

TEST(KeyStore, RemovingASecretClosesItsConnectionsOnly) {
  EventLoopOptions options = make_options(kNode);
  options.key_store = *KeyStore::create(derive_credential("old\nnew", kNode), {});
  TestProcess node(options);
  TestProcess old_client({derive_credential("old\nnew", kClient)});
  TestProcess new_client({derive_credential("new\nold", kClient)});
  old_client.send_message(node, 1);
  node.wait_for_message(0);
  new_client.send_message(node, 2);
  const Endpoint new_endpoint = node.wait_for_message(1).sender;
  EXPECT_FALSE(options.key_store->reload_keys(derive_credential("new", kMonitor)).ok());
  ASSERT_TRUE(options.key_store->reload_keys(derive_credential("new", kNode)).ok());
  EXPECT_TRUE(wait_until([&] { return old_client.count_losses(node.get_endpoint(), false) == 1; }));
  old_client.send_message(node, 3);
  EXPECT_TRUE(wait_until([&] { return node.get_metric("net_rejected_connections_total") == 1; }));
  new_client.send_message(node, 4);
  EXPECT_EQ(node.wait_for_message(2).sender, new_endpoint);
}

TEST(Handshake, RejectsAReplayedExchange) {
  const Exchange exchange;
  Handshake initiator(exchange.initiator_credential, Identity::kNoServerId, Identity{kNode, 1},
                      Lane::kData);
  std::string recorded;
  initiator.start_exchange("", recorded);
  for (const bool is_replay : {false, true}) {
    Handshake acceptor(exchange.acceptor_credential, 1, std::nullopt, Lane::kData);
    std::string reply;
    acceptor.start_exchange("", reply);
    std::string_view input = recorded;
    EXPECT_EQ(acceptor.consume_input(input, reply).ok(), !is_replay);
    input = reply;
    if (!is_replay) {
      ASSERT_TRUE(initiator.consume_input(input, recorded).ok());
    }
  }
}

TEST(Handshake, NamesAnUnsupportedVersionOrRole) {
  const Exchange exchange;
  for (const auto& [offset, expected] :
       {std::pair(4UL, "wire versions 9 to 2"), std::pair(kGreetingRoleOffset, "unknown role 9")}) {
    Handshake initiator(exchange.initiator_credential, 0, Identity{kNode, 1}, Lane::kData);
    Handshake acceptor(exchange.acceptor_credential, 1, std::nullopt, Lane::kData);
    std::string greeting;
    std::string reply;
    initiator.start_exchange("", greeting);
    acceptor.start_exchange("", reply);
    greeting[offset] = 9;
    std::string_view input = greeting;
    EXPECT_THAT(acceptor.consume_input(input, reply).message(), HasSubstr(expected));
  }
}

TEST(Handshake, APeerOfWireVersion1LearnsTheSupportedVersions) {
  TestProcess node(make_options(kNode));
  std::string greeting = "PCKT\1\1";
  greeting.resize(44);
  RawConnection old_peer(node.get_address());
  old_peer.send_bytes(greeting);
  EXPECT_THAT(old_peer.receive_until_closed(),
              testing::AllOf(testing::StartsWith("PCKT\2\2"), testing::SizeIs(44)));
}

TEST(Roles, NoKeyCanConnectAsAnotherRole) {
  TestProcess monitor(make_options(kMonitor, 9));
  double rejected_count = 0;
  for (const auto& [own_role, claimed_role] :
       {std::pair(kClient, kAdmin), std::pair(kClient, kNode), std::pair(kAdmin, kNode)}) {
    EventLoopOptions options = make_options(claimed_role);
    options.credential = relabel_credential(own_role, claimed_role);
    TestProcess impostor(options);
    impostor.send_message(monitor, 1);
    ++rejected_count;
    EXPECT_TRUE(wait_until(
        [&] { return monitor.get_metric("net_rejected_connections_total") == rejected_count; }));
  }
  EXPECT_TRUE(monitor.get_messages().empty());

  TestProcess node(make_options(kNode, 9));
  EventLoopOptions options = make_options(kMonitor);
  options.credential = relabel_credential(kClient, kMonitor);
  TestProcess impostor(options);
  impostor.send_message(node, 1);
  EXPECT_TRUE(wait_until([&] { return node.get_metric("net_rejected_connections_total") == 1; }));
  EXPECT_TRUE(node.get_messages().empty());
}

TEST(Roles, OnlyTheAdminCredentialIsAdminAndAProcessThatDoesNotListenIsAClient) {
  TestProcess monitor(make_options(kMonitor));
  size_t index = 0;
  for (const CredentialRole role : {kClient, kAdmin, kNode, kGateway}) {
    EventLoopOptions options = make_options(role);
    options.listen_address.clear();
    TestProcess client(options);
    client.send_message(monitor, 1);
    const Endpoint sender = monitor.wait_for_message(index++).sender;
    EXPECT_EQ(sender.role, Role::kClient);
    EXPECT_EQ(sender.is_admin, role == kAdmin);
    EXPECT_EQ(sender.is_gateway, role == kGateway);
  }
}

TEST(Roles, AClientCredentialCannotListen) {
  EventLoopOptions options = make_options(kAdmin);
  options.listen_address = "127.0.0.1:0";
  EXPECT_EQ(EventLoop::create(options).status().code(), StatusCode::kPermissionDenied);
}

TEST(Roles, TheInitiatorChecksTheRoleAndIdThatItReached) {
  TestProcess node(make_options(kNode, 1));
  for (const Endpoint& expected : {Endpoint{Role::kNode, 2}, Endpoint{Role::kMonitor, 1}}) {
    TestProcess client(make_options(kClient));
    client.set_address(expected, node.get_address());
    client.send_message(expected, 1);
    EXPECT_THAT(client.wait_for_connect_error().message(), HasSubstr("but the peer is node 1"));
  }
  EXPECT_TRUE(node.get_messages().empty());
}

class Tls : public testing::Test {
 protected:
  EventLoopOptions make_tls_options(CredentialRole role) {
    EventLoopOptions options = make_options(role);
    options.settings.tls = "on";
    options.settings.tls_ca_file = directory_.write_file("ca.pem", authority_.certificate);
    if (role == kNode) {
      const CertifiedKey key = *issue_certificate(authority_, {"localhost", "127.0.0.1"});
      options.settings.tls_certificate_file = directory_.write_file("node.pem", key.certificate);
      options.settings.tls_key_file = directory_.write_file("node.key", key.private_key);
    }
    return options;
  }

  TemporaryDirectory directory_;
  CertifiedKey authority_ = generate_certificate_authority();
};

TEST_F(Tls, CarriesSmallAndLargeMessagesBothWays) {
  TestProcess node(make_tls_options(kNode));
  TestProcess client(make_tls_options(kClient));
  std::vector<Buffer> bodies;
  for (const size_t size : {1UL, 16'384UL, kMaxBodyBytes, 700UL, kMaxBodyBytes, 0UL}) {
    bodies.push_back(Buffer::from_string(make_pattern(size)));
    client.send_message(node, size, {bodies.back()});
  }
  for (size_t index = 0; index < bodies.size(); ++index) {
    const auto request = node.wait_for_message(index);
    node.send_message(request.sender, request.tag, request.bodies);
    EXPECT_TRUE(client.wait_for_message(index).bodies.at(0).view() == bodies[index].view());
  }
}

TEST_F(Tls, ASessionMovesToTheBulkThreadWithinAMessage) {
  TestProcess node(make_tls_options(kNode));
  TestProcess client(make_tls_options(kClient));
  // These end a body just before, at and just after the end of a record.
  std::vector<Buffer> bodies;
  for (const size_t size : {kMaxBodyBytes, 65'535UL, 65'536UL, 65'537UL, 1UL}) {
    bodies.push_back(Buffer::from_string(make_pattern(size)));
  }
  client.send_message(node, 1, bodies, Lane::kBulk);
  const auto request = node.wait_for_message(0);
  node.send_message(request.sender, 2, request.bodies, Lane::kBulk);
  EXPECT_TRUE(std::ranges::equal(client.wait_for_message(0).bodies, bodies, {}, &Buffer::view,
                                 &Buffer::view));
}

TEST_F(Tls, RejectsPlaintextWhenRequired) {
  TestProcess node(make_tls_options(kNode));
  TestProcess client(make_options(kClient));
  client.send_message(node, 1);
  EXPECT_FALSE(client.wait_for_connect_error().ok());
  EXPECT_EQ(node.get_metric("net_rejected_connections_total"), 1);
  EXPECT_TRUE(node.get_messages().empty());
}

TEST_F(Tls, RejectsACertificateOfAnotherAuthority) {
  TestProcess node(make_tls_options(kNode));
  authority_ = generate_certificate_authority();
  TestProcess client(make_tls_options(kClient));
  client.send_message(node, 1);
  EXPECT_THAT(client.wait_for_connect_error().message(), HasSubstr("certificate verify failed"));
}

TEST_F(Tls, AReloadServesTheNewCertificateAndKeepsOpenSessions) {
  EventLoopOptions options = make_tls_options(kNode);
  options.key_store = *KeyStore::create(options.credential, options.settings);
  TestProcess node(options);
  TestProcess old_client(make_tls_options(kClient));
  old_client.send_message(node, 1);
  const Endpoint old_endpoint = node.wait_for_message(0).sender;
  authority_ = generate_certificate_authority();
  make_tls_options(kNode);
  ASSERT_TRUE(options.key_store->reload_keys(options.credential).ok());
  TestProcess new_client(make_tls_options(kClient));
  new_client.send_message(node, 2);
  EXPECT_EQ(node.wait_for_message(1).tag, 2);
  old_client.send_message(node, 3);
  EXPECT_EQ(node.wait_for_message(2).sender, old_endpoint);
}

TEST_F(Tls, AReloadRefusesACertificateOfAnotherAuthority) {
  EventLoopOptions options = make_tls_options(kNode);
  options.key_store = *KeyStore::create(options.credential, options.settings);
  TestProcess node(options);
  const CertifiedKey key = *issue_certificate(generate_certificate_authority(), {"localhost"});
  std::ignore = directory_.write_file("node.pem", key.certificate);
  std::ignore = directory_.write_file("node.key", key.private_key);
  ASSERT_THAT(options.key_store->reload_keys(options.credential).message(),
              HasSubstr("tls_ca_file does not verify tls_certificate_file"));
  TestProcess client(make_tls_options(kClient));
  client.send_message(node, 1);
  EXPECT_EQ(node.wait_for_message(0).tag, 1);
}

TEST_F(Tls, ARunningClientAcceptsAnAuthorityThatIsAddedToItsFile) {
  TestProcess client(make_tls_options(kClient));
  authority_ = generate_certificate_authority();
  TestProcess node(make_tls_options(kNode));  // Replaces ca.pem.
  client.send_message(node, 1);
  EXPECT_EQ(node.wait_for_message(0).tag, 1);
}

TEST_F(Tls, ARunningClientWithAnInvalidFileRejectsAnotherAuthority) {
  TestProcess client(make_tls_options(kClient));
  authority_ = generate_certificate_authority();
  TestProcess node(make_tls_options(kNode));
  std::ignore = directory_.write_file("ca.pem", "");
  client.send_message(node, 1);
  EXPECT_THAT(client.wait_for_connect_error().message(), HasSubstr("certificate verify failed"));
}

TEST_F(Tls, IsRequiredByDefaultOffLoopback) {
  EventLoopOptions options = make_options(kNode);
  options.listen_address = "0.0.0.0:0";
  EXPECT_THAT(EventLoop::create(options).status().message(), HasSubstr("requires TLS"));
}

TEST_F(Tls, ErrorsNameTheFileOrHost) {
  EventLoopOptions options = make_tls_options(kNode);
  options.settings.tls_key_file = directory_.write_file("other.key", authority_.private_key);
  EXPECT_THAT(EventLoop::create(options).status().message(), HasSubstr("other.key"));
  EXPECT_THAT(issue_certificate(authority_, {"a,DNS:b"}).status().message(), HasSubstr("a,DNS:b"));
  EXPECT_FALSE(issue_certificate({"not", "PEM"}, {}).ok());
}

}  // namespace
}  // namespace picket
