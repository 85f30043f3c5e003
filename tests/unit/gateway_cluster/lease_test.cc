// No partition and no stopped clock lets a gateway use a key or a policy that was withdrawn.
#include <set>

#include "gateway/configuration/deferred_check.h"
#include "gateway/configuration/document_import.h"
#include "gateway/protocol/s3_error.h"
#include "monitor_client/server_report.h"
#include "proto/envelope.pb.h"
#include "unit/gateway_cluster/gateway_fixture.h"

namespace picket::gateway {
namespace {

using namespace std::chrono_literals;

constexpr int kRandomRoundCount = 20;
constexpr std::string_view kKeyId = "uploader";
constexpr std::string_view kAccepted = "accepted";
constexpr std::string_view kUnavailable = "ServiceUnavailable";

class LeaseTest : public GatewayTest {
 protected:
  explicit LeaseTest(std::vector<uint32_t> node_racks = {0, 1, 2, 3, 4})
      : GatewayTest({.node_racks = std::move(node_racks), .group_count = 1}) {}

  void SetUp() override {
    GatewayTest::SetUp();
    ASSERT_TRUE(put_key("first secret").ok());
    gateway.emplace(cluster.add_client());
    gateway->client.get_core().warm_up({});
    world.run_for(5s);
    ASSERT_EQ(use_key(), kAccepted);
  }

  Status put_key(const std::string& secret) {
    proto::AdminRequest request;
    request.mutable_put_access_key()->set_id(std::string(kKeyId));
    request.mutable_put_access_key()->set_secret(secret);
    return cluster.get_admin().run_command(request).status();
  }

  Status revoke_key() {
    proto::AdminRequest request;
    request.mutable_revoke_access_key()->set_id(std::string(kKeyId));
    return cluster.get_admin().run_command(request).status();
  }

  // Starts a lookup as the router starts a GET. Returns whether its outcome may be sent.
  Task<bool> read_with_deferred_check() {
    const std::optional<DeferredCheck> check = DeferredCheck::try_start(gateway->cache);
    if (!check || !check->find_key(kKeyId)) co_return false;
    Completion<Result<ObjectInfo>> lookup;
    gateway->client.get_core().stat(std::string(sim::kBucket), "key", lookup.get_callback());
    static_cast<void>(co_await lookup);
    const bool is_verified = co_await check->finish();
    co_return is_verified;
  }

  // Admits a request as the router does. Returns kAccepted, or the code of the error.
  std::string_view use_key() {
    if (defers_checks && finish_task(read_with_deferred_check())) return kAccepted;
    try {
      finish_task(gateway->cache.find_key(kKeyId));
      return kAccepted;
    } catch (const S3Error& error) {
      return error.get_kind().code;
    }
  }

  void isolate_gateway_with(const std::vector<NodeId>& nodes) {
    std::vector<sim::Host*> inside{&gateway->client.get_host()};
    for (const NodeId node : nodes) inside.push_back(&cluster.get_node(node).get_host());
    std::vector<sim::Host*> outside;
    for (sim::Host* host : cluster.get_hosts()) {
      if (std::ranges::count(inside, host) == 0) outside.push_back(host);
    }
    cluster.get_network().partition(inside, outside);
  }

  std::vector<NodeId> list_quorum() {
    const GroupRecord& record = cluster.get_map().get_group(GroupId{});
    return {record.primary, record.members[record.members[0].node == record.primary ? 1 : 0].node};
  }

  std::string_view use_key_after_revocation_in_minority() {
    isolate_gateway_with(list_quorum());
    EXPECT_TRUE(revoke_key().ok());
    world.run_for(ConfigurationLease::kDuration);
    EXPECT_EQ(make_calls(gateway->client).stat("key").status().code(), StatusCode::kNotFound);
    return use_key();
  }

  Status revoke_key_without_most_nodes() {
    isolate_gateway_with({NodeId{0}, NodeId{1}, NodeId{2}});
    return revoke_key();
  }

  // The lease has most of its time left, and the next refresh is far.
  void wait_for_renewal() {
    ASSERT_TRUE(world.run_until([&] { return gateway->cache.get_age() < 100ms; }, 5s));
    world.run_for(200ms);
  }

  void revoke_key_while_frozen(const std::vector<sim::Process*>& processes) {
    for (sim::Process* process : processes) process->freeze();
    EXPECT_TRUE(revoke_key().ok());
    world.run_for(ConfigurationLease::kDuration);
  }

  // Returns the nodes that one request probes. The tag of a probe has the highest bit set.
  std::vector<NodeId> list_probed_nodes() {
    std::vector<NodeId> nodes;
    cluster.get_network().set_filter([&](const sim::MessageView& message) {
      if (message.envelope.client_reply().tag() >> 63 != 0) {
        nodes.push_back(NodeId{static_cast<uint32_t>(message.sender.id)});
      }
      return sim::Verdict::kDeliver;
    });
    EXPECT_EQ(use_key(), kAccepted);
    world.run_for(10ms);
    cluster.get_network().set_filter({});
    return nodes;
  }

  // Returns the processes of the gateway and of `nodes`.
  std::vector<sim::Process*> list_processes(const std::vector<NodeId>& nodes) {
    std::vector<sim::Process*> processes{&gateway->client.get_process()};
    for (const NodeId node : nodes)
      processes.push_back(cluster.get_node(node).get_host().get_process());
    return processes;
  }

  std::string_view use_key_after_freeze() {
    wait_for_renewal();
    revoke_key_while_frozen({&gateway->client.get_process()});
    gateway->client.get_process().resume();
    return use_key();
  }

  // The gateway and two nodes share a host, which reaches no other after its freeze.
  std::string_view use_key_after_freeze_with_node() {
    sim::Host& host = cluster.get_node(NodeId{0}).get_host();
    sim::Host& second_host = cluster.get_node(NodeId{2}).get_host();
    world.run_for(5s);
    const std::vector<sim::Process*> processes{&gateway->client.get_process(), host.get_process(),
                                               second_host.get_process()};
    wait_for_renewal();
    isolate_gateway_with({NodeId{0}, NodeId{2}});
    revoke_key_while_frozen(processes);
    for (sim::Process* process : processes) process->resume();
    return use_key();
  }

  // The gateway reaches the nodes again, but not the monitors.
  size_t count_acceptances_while_healing() {
    isolate_gateway_with({});
    EXPECT_TRUE(revoke_key().ok());
    world.run_for(2 * ConfigurationLease::kDuration);
    cluster.get_network().heal();
    disconnect_from_monitors(*gateway);
    // A node's map then arrives well after its first reply.
    for (sim::NodeServer& node : cluster.get_nodes()) {
      cluster.get_network().set_delay(node.get_host(), gateway->client.get_host(), 200ms);
    }
    size_t acceptance_count = 0;
    for (int index = 0; index < 10'000; ++index) {
      acceptance_count += gateway->cache.is_usable() || use_key() == kAccepted ? 1 : 0;
      world.run_for(1ms);
    }
    return acceptance_count;
  }

  // The gateway hears of neither change before its next request.
  bool keeps_former_secret() {
    const std::string former_signature = finish_task(gateway->cache.find_key(kKeyId))->sign_v2("");
    EXPECT_TRUE(world.run_until([&] { return gateway->cache.get_age() < 100ms; }, 5s));
    gateway->client.get_process().pause();
    EXPECT_TRUE(revoke_key().ok());
    EXPECT_TRUE(put_key("second secret").ok());
    gateway->client.get_process().resume();
    return finish_task(gateway->cache.find_key(kKeyId))->sign_v2("") == former_signature;
  }

  std::optional<SimulatedGateway> gateway;
  bool defers_checks = false;
};

TEST_F(LeaseTest, RequestWaitsForARenewalThatIsBrieflyLate) {
  wait_for_renewal();
  disconnect_from_monitors(*gateway);
  world.run_for(1900ms);
  for (sim::NodeServer& node : cluster.get_nodes()) {
    cluster.get_network().set_delay(node.get_host(), gateway->client.get_host(), 1s);
  }
  world.run_for(1s);
  ASSERT_FALSE(gateway->cache.is_usable());
  for (sim::NodeServer& node : cluster.get_nodes()) {
    cluster.get_network().set_delay(node.get_host(), gateway->client.get_host(), 0s);
  }
  EXPECT_EQ(use_key(), kAccepted);
}

TEST_F(LeaseTest, GatewayThatIsCutOffWithAGroupsQuorumAcceptsNoRevokedKey) {
  EXPECT_EQ(use_key_after_revocation_in_minority(), kUnavailable);
  cluster.get_network().heal();
  world.run_for(15s);
  EXPECT_EQ(use_key(), "InvalidAccessKeyId");
}

TEST_F(LeaseTest, DetectsALeaseFromOneNode) {
  test_hooks.weakened_rule = "lease_from_one_node";
  EXPECT_EQ(use_key_after_revocation_in_minority(), kAccepted);
}

TEST_F(LeaseTest, RevocationIsNotConfirmedWhileMostNodesLackIt) {
  EXPECT_EQ(revoke_key_without_most_nodes().code(), StatusCode::kOutcomeUnknown);
  EXPECT_EQ(revoke_key().code(), StatusCode::kOutcomeUnknown);
  cluster.get_network().heal();
  world.run_for(5s);
  EXPECT_EQ(revoke_key().code(), StatusCode::kNotFound);
  world.run_for(ConfigurationLease::kDuration);
  EXPECT_NE(use_key(), kAccepted);
}

TEST_F(LeaseTest, NodesThatJoinDuringAPartitionConfirmNoRevocation) {
  const std::vector<sim::NodeServer*> new_nodes{&cluster.add_node(5), &cluster.add_node(6)};
  isolate_gateway_with({NodeId{0}, NodeId{1}, NodeId{2}});
  for (sim::NodeServer* node : new_nodes) node->start();
  world.run_for(5s);
  ASSERT_EQ(cluster.get_map().nodes.size(), 7);
  EXPECT_EQ(revoke_key().code(), StatusCode::kOutcomeUnknown);
  cluster.get_network().heal();
  world.run_for(10s);
  for (const uint32_t node : {0, 1, 2}) cluster.get_node(NodeId{node}).kill();
  EXPECT_EQ(revoke_key().code(), StatusCode::kNotFound);
}

TEST_F(LeaseTest, DetectsARevocationThatMostNodesLack) {
  test_hooks.weakened_rule = "withdrawal_without_nodes";
  EXPECT_TRUE(revoke_key_without_most_nodes().ok());
  world.run_for(ConfigurationLease::kDuration);
  EXPECT_EQ(use_key(), kAccepted);
}

TEST_F(LeaseTest, DeletionOfAPolicyIsNotConfirmedWhileMostNodesLackIt) {
  write_document(proto::DOCUMENT_POLICY, "");
  isolate_gateway_with({NodeId{0}, NodeId{1}, NodeId{2}});
  EXPECT_THROW(write_document(proto::DOCUMENT_POLICY, ""), S3Error);
}

TEST_F(LeaseTest, ServiceOutlastsTheMonitorsAndAMinorityOfNodes) {
  for (sim::MonitorServer& monitor : cluster.get_monitors()) monitor.kill();
  for (const uint32_t node : {0, 1}) cluster.get_node(NodeId{node}).kill();
  for (int index = 0; index < 3000; ++index) {
    const Duration start_time = world.get_time();
    ASSERT_EQ(use_key(), kAccepted) << "request " << index;
    ASSERT_LT(world.get_time() - start_time, 1s) << "request " << index;
    world.run_for(20ms);
  }
}

TEST_F(LeaseTest, MonitorsVerifyARequestWithoutAnyNode) {
  for (sim::NodeServer& node : cluster.get_nodes()) node.kill();
  world.run_for(5s);
  EXPECT_EQ(use_key(), kAccepted);
}

TEST_F(LeaseTest, RevokedKeyStaysRefusedWhileAPartitionHeals) {
  EXPECT_EQ(count_acceptances_while_healing(), 0);
}

TEST_F(LeaseTest, DetectsALeaseFromNodesWithANewerMap) {
  test_hooks.weakened_rule = "lease_from_newer_map";
  EXPECT_GT(count_acceptances_while_healing(), 0);
}

TEST_F(LeaseTest, GatewayThatWasFrozenWithItsClockUsesNoDeletedPolicy) {
  write_document(proto::DOCUMENT_POLICY, make_policy(""));
  gateway->client.get_process().freeze();
  disconnect_from_monitors(*gateway);
  write_document(proto::DOCUMENT_POLICY, "");
  gateway->client.get_process().resume();
  EXPECT_THROW(finish_task(gateway->configuration.get_document(bucket_id, proto::DOCUMENT_POLICY)),
               S3Error);
}

TEST_F(LeaseTest, GatewayThatWasFrozenWithItsClockUsesNoDeletedCorsRule) {
  const auto count_rules = [&] {
    return finish_task(gateway->configuration.get_document(bucket_id, proto::DOCUMENT_CORS))
        ->cors_rules.size();
  };
  write_document(proto::DOCUMENT_CORS,
                 "<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin>"
                 "<AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>");
  ASSERT_EQ(count_rules(), 1);
  wait_for_renewal();
  gateway->client.get_process().freeze();
  write_document(proto::DOCUMENT_CORS, "");
  gateway->client.get_process().resume();
  EXPECT_EQ(count_rules(), 0);
}

TEST_F(LeaseTest, KeyThatIsStoredAgainWorksAtOnce) { EXPECT_FALSE(keeps_former_secret()); }

TEST_F(LeaseTest, GatewayThatWasFrozenWithItsClockAcceptsNoRevokedKey) {
  EXPECT_EQ(use_key_after_freeze(), "InvalidAccessKeyId");
}

TEST_F(LeaseTest, DetectsALeaseOnTheGatewaysClock) {
  test_hooks.weakened_rule = "lease_on_gateway_clock";
  EXPECT_EQ(use_key_after_freeze(), kAccepted);
}

TEST_F(LeaseTest, GatewayThatWasFrozenAndIsCutOffWithAGroupsQuorumAcceptsNoRevokedKey) {
  isolate_gateway_with(list_quorum());
  gateway->client.get_process().freeze();
  EXPECT_TRUE(revoke_key().ok());
  world.run_for(ConfigurationLease::kDuration);
  gateway->client.get_process().resume();
  ASSERT_TRUE(gateway->cache.is_usable());
  EXPECT_EQ(make_calls(gateway->client).stat("key").status().code(), StatusCode::kNotFound);
  EXPECT_EQ(use_key(), kUnavailable);
}

TEST_F(LeaseTest, NodeThatWasFrozenWithTheGatewayVerifiesNothing) {
  EXPECT_EQ(use_key_after_freeze_with_node(), kUnavailable);
}

TEST_F(LeaseTest, GatewayThatWasFrozenWithAProbedNodeAcceptsNoRevokedKey) {
  wait_for_renewal();
  const std::vector<sim::Process*> processes = list_processes({list_probed_nodes().at(0)});
  revoke_key_while_frozen(processes);
  for (sim::Process* process : processes) process->resume();
  EXPECT_NE(use_key(), kAccepted);
}

TEST_F(LeaseTest, FrozenGatewayThatHasTheMapButNotTheKeysAcceptsNoRevokedKey) {
  wait_for_renewal();
  cluster.get_network().set_filter([&](const sim::MessageView& message) {
    return message.envelope.monitor().command_request().request().has_list_access_keys()
               ? sim::Verdict::kDrop
               : sim::Verdict::kDeliver;
  });
  ASSERT_TRUE(revoke_key().ok());
  gateway->client.get_process().freeze();
  world.run_for(ConfigurationLease::kDuration);
  gateway->client.get_process().resume();
  ASSERT_TRUE(gateway->cache.is_outdated() && gateway->cache.is_fresh());
  EXPECT_EQ(use_key(), kUnavailable);
}

TEST_F(LeaseTest, NodesVerifyRequests) {
  world.run_for(30s);
  const Duration start_time = world.get_time();
  for (int index = 0; index < 10; ++index) {
    world.run_for(1ms);
    ASSERT_EQ(use_key(), kAccepted);
  }
  EXPECT_LT(world.get_time() - start_time, 300ms);
}

TEST_F(LeaseTest, DetectsAVerificationByANodeOnTheGatewaysHost) {
  test_hooks.weakened_rule = "lease_from_one_node";
  EXPECT_EQ(use_key_after_freeze_with_node(), kAccepted);
}

TEST_F(LeaseTest, MonitorsKnowAGatewayThatFetchesKeysAlthoughItsPingsAreLost) {
  cluster.get_network().set_filter([](const sim::MessageView& message) {
    return message.envelope.monitor().ping().has_server() ? sim::Verdict::kDrop
                                                          : sim::Verdict::kDeliver;
  });
  proto::ServerReport report;
  report.set_kind(proto::ServerReport::KIND_GATEWAY);
  publish_server_report(report);
  EXPECT_TRUE(revoke_key().ok());
  EXPECT_EQ(use_key(), "InvalidAccessKeyId");
  publish_server_report(std::nullopt);
  world.run_for(5s);
  proto::AdminRequest request;
  request.mutable_get_status();
  const Result<proto::AdminResult> result = cluster.get_admin().run_command(request);
  ASSERT_TRUE(result.ok());
  EXPECT_EQ(result->status().gateways_size(), 1);
}

// A probe quorum is a minority of these nodes, and so is a rack.
class ProbeQuorumTest : public LeaseTest {
 protected:
  explicit ProbeQuorumTest(std::vector<uint32_t> node_racks = {0, 0, 0, 1, 1, 1, 2, 2, 2})
      : LeaseTest(std::move(node_racks)) {}

  // A simulated gateway has no ServerReporter.
  void report_gateway() {
    sim::Process& process = gateway->client.get_process();
    process.defer([&] {
      proto::Envelope envelope;
      proto::MonitorPing& ping = *envelope.mutable_monitor()->mutable_ping();
      ping.set_known_epoch(to_number(gateway->client.get_core().get_map().epoch));
      ping.set_subscribe(true);
      ping.set_feature_version(kFeatureVersion);
      ping.mutable_server()->set_kind(proto::ServerReport::KIND_GATEWAY);
      ping.mutable_server()->set_feature_version(kFeatureVersion);
      ping.mutable_server()->set_min_map_epoch(ping.known_epoch());
      for (uint32_t id = 0; id < cluster.get_monitors().size(); ++id) {
        process.send(make_monitor_endpoint(id), Lane::kControl, envelope, {});
      }
    });
    world.run_for(10ms);
  }

  // The gateway and `nodes` resume after the lease's duration, and stay cut off.
  Status revoke_key_while_frozen_with(const std::vector<NodeId>& nodes) {
    wait_for_renewal();
    report_gateway();
    return freeze_and_revoke(nodes);
  }

  Status freeze_and_revoke(const std::vector<NodeId>& nodes) {
    isolate_gateway_with(nodes);
    for (sim::Process* process : list_processes(nodes)) process->freeze();
    Status status = revoke_key();
    world.run_for(ConfigurationLease::kDuration);
    for (sim::Process* process : list_processes(nodes)) process->resume();
    return status;
  }

  const std::vector<NodeId> first_rack{NodeId{0}, NodeId{1}, NodeId{2}};
};

TEST_F(ProbeQuorumTest, RequestProbesThreeNodes) {
  wait_for_renewal();
  EXPECT_EQ(list_probed_nodes().size(), 3);
}

TEST_F(ProbeQuorumTest, RevocationIsNotConfirmedWhileAGatewayIsFrozenWithAQuorum) {
  wait_for_renewal();
  EXPECT_EQ(revoke_key_while_frozen_with(list_probed_nodes()).code(), StatusCode::kOutcomeUnknown);
}

TEST_F(ProbeQuorumTest, DetectsARevocationThatAQuorumLacks) {
  test_hooks.weakened_rule = "withdrawal_without_probe_quorum";
  wait_for_renewal();
  EXPECT_TRUE(revoke_key_while_frozen_with(list_probed_nodes()).ok());
  EXPECT_EQ(use_key(), kAccepted);
}

TEST_F(ProbeQuorumTest, RackThatWasFrozenWithTheGatewayBlocksNoRevocationAndVerifiesNothing) {
  EXPECT_TRUE(revoke_key_while_frozen_with(first_rack).ok());
  EXPECT_EQ(use_key(), kUnavailable);
}

TEST_F(ProbeQuorumTest, DeadRackAndGatewayBlockNoRevocationAfterRestartsOfAllServers) {
  report_gateway();
  world.run_for(5s);
  for (sim::MonitorServer& monitor : cluster.get_monitors()) monitor.kill();
  for (sim::NodeServer& node : cluster.get_nodes()) node.kill();
  for (sim::MonitorServer& monitor : cluster.get_monitors()) monitor.start();
  for (sim::NodeServer& node : cluster.get_nodes()) node.start();
  world.run_for(20s);
  for (const NodeId node : first_rack) cluster.get_node(node).kill();
  EXPECT_TRUE(revoke_key().ok());
}

TEST_F(ProbeQuorumTest, GatewaysConfirmARevocationThatAQuorumLacks) {
  report_gateway();
  for (const uint32_t node : {0, 3, 6}) cluster.get_node(NodeId{node}).kill();
  EXPECT_EQ(revoke_key().code(), StatusCode::kOutcomeUnknown);
  report_gateway();
  EXPECT_EQ(revoke_key().code(), StatusCode::kNotFound);
}

TEST_F(ProbeQuorumTest, ServiceOutlastsTheMonitorsAndTheProbedNodes) {
  wait_for_renewal();
  for (const NodeId node : list_probed_nodes()) cluster.get_node(node).kill();
  for (sim::MonitorServer& monitor : cluster.get_monitors()) monitor.kill();
  for (int index = 0; index < 500; ++index) {
    const Duration start_time = world.get_time();
    ASSERT_EQ(use_key(), kAccepted) << "request " << index;
    ASSERT_LT(world.get_time() - start_time, 50ms) << "request " << index;
    world.run_for(20ms);
  }
}

class DeferredCheckTest : public ProbeQuorumTest {
 protected:
  void SetUp() override {
    ProbeQuorumTest::SetUp();
    defers_checks = true;
    wait_for_renewal();
  }

  // The gateway resumes with `nodes`, and reaches no other server.
  std::string_view use_key_after_freeze_with(const std::vector<NodeId>& nodes) {
    EXPECT_EQ(use_key(), kAccepted);
    EXPECT_TRUE(revoke_key_while_frozen_with(nodes).ok());
    return use_key();
  }

  // The gateway reaches every node, but gets no new map.
  std::string_view use_key_with_outdated_map() {
    disconnect_from_monitors(*gateway);
    cluster.get_network().set_filter([&](const sim::MessageView& message) {
      return message.sender.role == Role::kClient && message.envelope.has_monitor() && is_revoked_
                 ? sim::Verdict::kDrop
                 : sim::Verdict::kDeliver;
    });
    revoke_key_while_frozen({&gateway->client.get_process()});
    is_revoked_ = true;
    gateway->client.get_process().resume();
    return use_key();
  }

  // The gateway reloads its keys while the check of a request with the revoked key is open.
  bool finish_check_after_reload() {
    revoke_key_while_frozen({&gateway->client.get_process()});
    gateway->client.get_process().resume();
    const std::optional<DeferredCheck> check = DeferredCheck::try_start(gateway->cache);
    EXPECT_TRUE(check && check->find_key(kKeyId));
    world.run_for(5s);
    return check && finish_task(check->finish());
  }

 private:
  bool is_revoked_ = false;
};

TEST_F(DeferredCheckTest, ReadProbesOneNodeAndTakesOneRoundTrip) {
  constexpr Duration kDelay = 2ms;  // Exceeds the network's own round trip of up to 1 ms.
  for (sim::NodeServer& node : cluster.get_nodes()) {
    cluster.get_network().set_delay(node.get_host(), gateway->client.get_host(), kDelay);
  }
  const Duration start_time = world.get_time();
  ASSERT_TRUE(finish_task(read_with_deferred_check()));
  EXPECT_LT(world.get_time() - start_time, 2 * kDelay);
  EXPECT_EQ(list_probed_nodes().size(), 1);
}

TEST_F(DeferredCheckTest, ProbesMoveOverAllNodes) {
  defers_checks = false;
  std::set<NodeId> probed_nodes;
  for (int index = 0; index < 1000; ++index) {
    for (const NodeId node : list_probed_nodes()) probed_nodes.insert(node);
  }
  EXPECT_EQ(probed_nodes.size(), cluster.get_nodes().size());
}

TEST_F(DeferredCheckTest, PausedNodeDelaysOneRead) {
  const NodeId node = list_probed_nodes().at(0);
  cluster.get_node(node).get_host().get_process()->pause();
  size_t delayed_count = 0;
  for (int index = 0; index < 10; ++index) {
    const Duration start_time = world.get_time();
    ASSERT_TRUE(finish_task(read_with_deferred_check()));
    delayed_count += world.get_time() - start_time >= 5ms ? 1 : 0;
  }
  EXPECT_LE(delayed_count, 1);
}

TEST_F(DeferredCheckTest, PrimaryAndWitnessAcceptNoRevokedKey) {
  EXPECT_EQ(use_key_after_freeze_with(list_quorum()), kUnavailable);
}

TEST_F(DeferredCheckTest, DetectsACheckByPrimaryAndWitness) {
  test_hooks.weakened_rule = "key_check_by_two_nodes";
  EXPECT_EQ(use_key_after_freeze_with(list_quorum()), kAccepted);
}

TEST_F(DeferredCheckTest, DetectsACheckByRepliesToEarlierRequests) {
  test_hooks.weakened_rule = "key_check_by_earlier_replies";
  EXPECT_EQ(use_key_after_freeze_with(list_quorum()), kAccepted);
}

TEST_F(DeferredCheckTest, RepliesWithANewerMapAcceptNoRevokedKey) {
  EXPECT_EQ(use_key_with_outdated_map(), kUnavailable);
}

TEST_F(DeferredCheckTest, DetectsACheckByRepliesWithANewerMap) {
  test_hooks.weakened_rule = "key_check_by_newer_map";
  EXPECT_EQ(use_key_with_outdated_map(), kAccepted);
}

TEST_F(DeferredCheckTest, CheckFailsIfTheCopyWasReloaded) {
  EXPECT_FALSE(finish_check_after_reload());
}

TEST_F(DeferredCheckTest, DetectsACheckOfAnotherCopy) {
  test_hooks.weakened_rule = "key_check_of_another_copy";
  EXPECT_TRUE(finish_check_after_reload());
}

// Each round freezes the gateway with random nodes, cuts it off or not, and revokes the key.
TEST_F(DeferredCheckTest, NoRandomFreezeOrPartitionAdmitsARevokedKey) {
  size_t revocation_count = 0;
  for (int round = 0; round < kRandomRoundCount; ++round) {
    report_gateway();
    std::vector<NodeId> nodes = round % 2 == 0 ? list_quorum() : std::vector<NodeId>();
    for (uint32_t id = 0; id < cluster.get_nodes().size(); ++id) {
      if (gateway->client.get_process().get_random() % 8 == 0 &&
          std::ranges::count(nodes, NodeId{id}) == 0) {
        nodes.push_back(NodeId{id});
      }
    }
    // The replies to this read arrive after the freeze.
    const Task<bool> earlier_read = read_with_deferred_check();
    world.run_for(std::chrono::microseconds(gateway->client.get_process().get_random() % 500));
    const bool is_revoked = freeze_and_revoke(nodes).ok();
    if (round % 3 == 0) cluster.get_network().heal();
    if (is_revoked) {
      ++revocation_count;
      ASSERT_NE(use_key(), kAccepted) << "round " << round;
    }
    cluster.get_network().heal();
    world.run_for(20s);
    ASSERT_TRUE(earlier_read.await_ready() && put_key("first secret").ok());
    ASSERT_EQ(use_key(), kAccepted) << "round " << round;
    wait_for_renewal();
  }
  EXPECT_GT(revocation_count, kRandomRoundCount / 4);
}

class FourNodeQuorumTest : public ProbeQuorumTest {
 protected:
  FourNodeQuorumTest() : ProbeQuorumTest({0, 1, 2, 0}) {}
};

TEST_F(FourNodeQuorumTest, ServiceOutlastsTheMonitorsAndARackWithHalfOfTheNodes) {
  for (const uint32_t node : {0, 3}) cluster.get_node(NodeId{node}).kill();
  for (sim::MonitorServer& monitor : cluster.get_monitors()) monitor.kill();
  world.run_for(10s);
  EXPECT_EQ(use_key(), kAccepted);
}

TEST_F(FourNodeQuorumTest, RevocationIsNotConfirmedWhileAGatewayIsFrozenWithTwoRacks) {
  EXPECT_EQ(revoke_key_while_frozen_with({NodeId{1}, NodeId{2}}).code(),
            StatusCode::kOutcomeUnknown);
}

class SingleRackQuorumTest : public ProbeQuorumTest {
 protected:
  SingleRackQuorumTest() : ProbeQuorumTest(std::vector<uint32_t>(9, 0)) {}
};

TEST_F(SingleRackQuorumTest, AnyThreeNodesAreAQuorum) {
  wait_for_renewal();
  EXPECT_EQ(list_probed_nodes().size(), 3);
  EXPECT_EQ(revoke_key_while_frozen_with(first_rack).code(), StatusCode::kOutcomeUnknown);
}

}  // namespace
}  // namespace picket::gateway
