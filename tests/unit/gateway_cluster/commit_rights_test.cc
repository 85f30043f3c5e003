// A write or a command commits only while the rights by which a gateway authorized it still hold.
#include "gateway/protocol/s3_error.h"
#include "proto/envelope.pb.h"
#include "unit/gateway_cluster/gateway_fixture.h"

namespace picket::gateway {
namespace {

using namespace std::chrono_literals;

constexpr const char* kKeyId = "uploader";

class CommitRightsTest : public GatewayTest {
 protected:
  explicit CommitRightsTest(uint64_t seed = 1)
      : GatewayTest({.seed = seed, .node_racks = {0, 1, 2, 3, 4, 5, 6}, .group_count = 1}) {}

  void SetUp() override {
    GatewayTest::SetUp();
    put_key(kKeyId);
    gateway.emplace(cluster.add_client());
    gateway->client.get_core().warm_up({});
    world.run_for(5s);
    key = finish_task(gateway->cache.find_key(kKeyId));
  }

  Status run_command(const proto::AdminRequest& request) {
    return cluster.get_admin().run_command(request).status();
  }

  void put_key(const std::string& id) {
    proto::AdminRequest request;
    request.mutable_put_access_key()->set_id(id);
    request.mutable_put_access_key()->set_secret("secret");
    ASSERT_TRUE(run_command(request).ok());
  }

  void revoke_key(const std::string& id) {
    proto::AdminRequest request;
    request.mutable_revoke_access_key()->set_id(id);
    ASSERT_TRUE(run_command(request).ok());
  }

  // Starts a put as Exchange does.
  std::shared_ptr<PendingCall<Result<Version>>> start_put() {
    const auto is_withdrawn = [this] { return !gateway->cache.has_key(*key); };
    return make_calls(gateway->client)
        .start_put("key", "body",
                   {.is_cancelled = gateway->cache.make_authorization_check(*key, is_withdrawn)});
  }

  // Returns whether a put commits that is in the network while `revoked_id` is revoked.
  bool put_during_revocation(const std::string& revoked_id) {
    sim::Network& network = cluster.get_network();
    network.set_filter([](const sim::MessageView& message) {
      return message.envelope.client_request().has_write() ? sim::Verdict::kHold
                                                           : sim::Verdict::kDeliver;
    });
    const auto put = start_put();
    EXPECT_TRUE(world.run_until([&] { return network.get_held_count() > 0; }, 1s));
    revoke_key(revoked_id);
    fence_writes();
    network.set_filter({});
    network.release_held_messages();
    static_cast<void>(finish_call(world, put));
    return calls->stat("key").ok();
  }

  // As `picket access-key revoke` does.
  void fence_writes() {
    proto::AdminRequest request;
    request.mutable_sync_map();
    ASSERT_TRUE(run_call<Result<proto::AdminResult>>(world, [&](auto done) {
                  calls->core.run_command(request, done);
                }).ok());
    ASSERT_TRUE(calls->get_usage().ok());
  }

  // Returns whether a gateway commits that is cut off with the group, long after the revocation.
  bool put_in_partition() {
    std::vector<sim::Host*> inside{&gateway->client.get_host()};
    for (const Member member : cluster.get_map().get_group(GroupId{0}).members) {
      inside.push_back(&cluster.get_node(member.node).get_host());
    }
    std::vector<sim::Host*> outside = cluster.get_hosts();
    std::erase_if(outside, [&](sim::Host* host) { return std::ranges::count(inside, host) > 0; });
    cluster.get_network().partition(inside, outside);
    world.run_for(ConfigurationCache::kLifetime);
    return finish_call(world, start_put()).ok();
  }

  Status create_bucket_after_revocation() {
    revoke_key(kKeyId);
    return run_call<Status>(world, [&](auto done) {
      gateway->client.get_core().create_bucket_with_key("other", {kKeyId}, done);
    });
  }

  // The gateway's client abandons a suspension while the monitors' first reply is delayed, and then
  // enables versioning through another gateway. Returns the final state.
  Versioning enable_after_abandoned_suspension() {
    sim::Network& network = cluster.get_network();
    network.set_filter([](const sim::MessageView& message) {
      const bool has_token = message.envelope.monitor().command_reply().has_fencing_token();
      return has_token ? sim::Verdict::kHold : sim::Verdict::kDeliver;
    });
    bool is_abandoned = false;
    const auto suspension = start_call<Status>(world, [&](auto done) {
      gateway->client.get_core().set_versioning_with_key(
          sim::kBucket, Versioning::kSuspended, {kKeyId, [&] { return is_abandoned; }}, done);
    });
    EXPECT_TRUE(world.run_until([&] { return network.get_held_count() > 0; }, 1s));
    is_abandoned = true;
    network.set_filter({});
    EXPECT_TRUE(run_call<Status>(world, [&](auto done) {
                  calls->core.set_versioning(sim::kBucket, Versioning::kEnabled, done);
                }).ok());
    network.release_held_messages();
    static_cast<void>(finish_call(world, suspension));
    return cluster.get_map().buckets.at(bucket_id).versioning;
  }

  // Returns whether a starting gateway accepts the key, which is revoked while the reply to its
  // first query is delayed. The monitors are unreachable after that reply.
  bool use_key_of_delayed_first_load() {
    sim::Network& network = cluster.get_network();
    network.set_filter([](const sim::MessageView& message) {
      const bool has_keys =
          message.envelope.monitor().command_reply().result().access_keys_size() > 0;
      return has_keys ? sim::Verdict::kHold : sim::Verdict::kDeliver;
    });
    starting_gateway.emplace(cluster.add_client());
    EXPECT_TRUE(world.run_until([&] { return network.get_held_count() > 0; }, 1s));
    disconnect_from_monitors(*starting_gateway);
    revoke_key(kKeyId);
    world.run_for(ConfigurationCache::kLifetime);
    Task<std::shared_ptr<AccessKey>> lookup = starting_gateway->cache.find_key(kKeyId);
    network.set_filter({});
    network.release_held_messages();
    try {
      return finish_task(std::move(lookup)) != nullptr;
    } catch (const S3Error&) {
      return false;
    }
  }

  // The key has checked the bucket's webhooks before one with the prefix "a/" was added.
  Status remove_concurrent_webhook() {
    proto::AdminRequest request;
    proto::Destination& destination = *request.mutable_put_destination();
    destination.set_name("hook");
    destination.set_url("http://hook/");
    destination.set_secret("secret");
    destination.set_region("region");
    destination.add_buckets("*");
    EXPECT_TRUE(run_command(request).ok());
    proto::SubscriptionChange& change = *request.mutable_change_subscriptions();
    change.set_bucket(sim::kBucket);
    change.set_kind(proto::SUBSCRIPTION_WEBHOOK);
    proto::Subscription& put = *change.add_puts();
    put.set_name("events");
    put.set_destination("hook");
    put.set_prefix("a/");
    put.set_event_mask(UINT32_MAX);
    EXPECT_TRUE(run_command(request).ok());
    change.clear_puts();
    change.set_removes_others(true);
    request.set_author_key_id(kKeyId);
    request.add_authorized_prefixes("b/");
    return run_command(request);
  }

  Task<> authorize_lifting_block() {
    const DocumentPointer policy =
        co_await gateway->configuration.get_document(bucket_id, proto::DOCUMENT_POLICY);
    if (policy->is_blocked) throw_s3_error(kAccessDenied, "the key lacks the right publish");
  }

  // A key without publish deletes the block. After its check, the document of `later_kind` is put,
  // which completes a blocked policy. Returns whether the policy is still blocked in the end.
  bool lift_concurrent_block(proto::DocumentKind later_kind) {
    const std::map<proto::DocumentKind, std::string> texts{
        {proto::DOCUMENT_POLICY, make_policy("")},
        {proto::DOCUMENT_PUBLIC_ACCESS_BLOCK,
         format_public_access_block({.restricts_public_buckets = true})}};
    for (const auto& [kind, text] : texts) {
      if (kind != later_kind) write_document(kind, text);
    }
    sim::Network& network = cluster.get_network();
    network.set_filter([](const sim::MessageView& message) {
      return message.envelope.monitor().command_request().request().author_key_id().empty()
                 ? sim::Verdict::kDeliver
                 : sim::Verdict::kHold;
    });
    const BucketConfiguration::Write write{
        .key = {bucket_id, proto::DOCUMENT_PUBLIC_ACCESS_BLOCK},
        .access_key_id = kKeyId,
        .options = {.is_cancelled = [] { return false; }},
        .authorize = [this] { return authorize_lifting_block(); }};
    finish_task(gateway->cache.verify_copy());
    Task<> deletion = gateway->configuration.write_document(write);
    EXPECT_TRUE(world.run_until([&] { return network.get_held_count() > 0; }, 1s));
    write_document(later_kind, texts.at(later_kind));
    network.set_filter({});
    network.release_held_messages();
    EXPECT_TRUE(world.run_until([&] { return deletion.await_ready(); }, 1min));
    return finish_task(writer->configuration.get_document(bucket_id, proto::DOCUMENT_POLICY))
        ->is_blocked;
  }

  std::optional<SimulatedGateway> gateway;
  std::optional<SimulatedGateway> starting_gateway;
  std::shared_ptr<AccessKey> key;
};

TEST_F(CommitRightsTest, PrimaryRefusesAWriteThatWasSentBeforeTheRevocation) {
  EXPECT_FALSE(put_during_revocation(kKeyId));
}

TEST_F(CommitRightsTest, DetectsAPrimaryThatAcceptsARevokedKey) {
  test_hooks.weakened_rule = "primary_accepts_revoked_key";
  EXPECT_TRUE(put_during_revocation(kKeyId));
}

TEST_F(CommitRightsTest, WriteOutlastsTheRevocationOfAnotherKey) {
  put_key("other");
  EXPECT_TRUE(put_during_revocation("other"));
}

// The revocations are closer together than the gateway's round trips.
TEST_F(CommitRightsTest, WriteCommitsDuringASeriesOfOtherRevocations) {
  constexpr int kRevocationCount = 100;
  for (int index = 0; index < kRevocationCount; ++index) put_key(std::to_string(index));
  for (sim::Host* host : cluster.get_hosts()) {
    cluster.get_network().set_delay(gateway->client.get_host(), *host, 150ms);
  }
  std::shared_ptr<PendingCall<Result<Version>>> put;
  for (int index = 0; index < kRevocationCount; ++index) {
    revoke_key(std::to_string(index));
    if (index == 0) put = start_put();
    world.run_for(50ms);
  }
  EXPECT_TRUE(calls->stat("key").ok());
  EXPECT_TRUE(finish_call(world, put).ok());
}

TEST_F(CommitRightsTest, GatewayWithoutALeaseCommitsNothing) { EXPECT_FALSE(put_in_partition()); }

TEST_F(CommitRightsTest, DetectsAWriteWithoutALease) {
  test_hooks.weakened_rule = "write_without_lease";
  EXPECT_TRUE(put_in_partition());
}

TEST_F(CommitRightsTest, StartingGatewayVerifiesItsFirstLoad) {
  EXPECT_FALSE(use_key_of_delayed_first_load());
}

TEST_F(CommitRightsTest, DetectsAnUnverifiedFirstLoad) {
  test_hooks.weakened_rule = "key_of_unverified_first_load";
  EXPECT_TRUE(use_key_of_delayed_first_load());
}

TEST_F(CommitRightsTest, MonitorsRefuseACommandOfARevokedKey) {
  EXPECT_EQ(create_bucket_after_revocation().code(), StatusCode::kPermissionDenied);
}

TEST_F(CommitRightsTest, DetectsACommandOfARevokedKey) {
  test_hooks.weakened_rule = "command_of_revoked_key";
  EXPECT_TRUE(create_bucket_after_revocation().ok());
}

TEST_F(CommitRightsTest, AbandonedCommandDoesNotUndoALaterOne) {
  EXPECT_EQ(enable_after_abandoned_suspension(), Versioning::kEnabled);
}

TEST_F(CommitRightsTest, DetectsAnAbandonedCommandThatTakesANewToken) {
  test_hooks.weakened_rule = "cancelled_command_takes_token";
  EXPECT_EQ(enable_after_abandoned_suspension(), Versioning::kSuspended);
}

TEST_F(CommitRightsTest, MonitorsKeepAWebhookThatTheGatewayHasNotChecked) {
  EXPECT_EQ(remove_concurrent_webhook().code(), StatusCode::kConditionFailed);
}

TEST_F(CommitRightsTest, DetectsTheRemovalOfAnUncheckedWebhook) {
  test_hooks.weakened_rule = "change_unauthorized_webhook";
  EXPECT_TRUE(remove_concurrent_webhook().ok());
}

TEST_F(CommitRightsTest, RetryAfterAConflictIsAuthorizedAgain) {
  EXPECT_TRUE(lift_concurrent_block(proto::DOCUMENT_PUBLIC_ACCESS_BLOCK));
}

TEST_F(CommitRightsTest, DetectsARetryWithoutAuthorization) {
  test_hooks.weakened_rule = "document_retry_without_authorization";
  EXPECT_FALSE(lift_concurrent_block(proto::DOCUMENT_PUBLIC_ACCESS_BLOCK));
}

TEST_F(CommitRightsTest, NewPolicyConflictsWithAChangeOfTheBlock) {
  EXPECT_TRUE(lift_concurrent_block(proto::DOCUMENT_POLICY));
}

TEST_F(CommitRightsTest, DetectsAChangeOfTheBlockThatIgnoresThePolicy) {
  test_hooks.weakened_rule = "block_change_ignores_policy";
  EXPECT_FALSE(lift_concurrent_block(proto::DOCUMENT_POLICY));
}

class RandomRevocationTest : public CommitRightsTest, public testing::WithParamInterface<uint64_t> {
 protected:
  RandomRevocationTest() : CommitRightsTest(GetParam()) {}
};

// The gateway's messages are delayed, and so are the monitors' maps for the gateway and the
// primary.
TEST_P(RandomRevocationTest, NoWriteCommitsAfterTheFence) {
  sim::Process& process = gateway->client.get_process();
  const auto draw_delay = [&] { return std::chrono::milliseconds(process.get_random() % 400); };
  sim::Network& network = cluster.get_network();
  sim::Host& primary = cluster.get_primary(GroupId{0}).get_host();
  network.set_delay(gateway->client.get_host(), primary, draw_delay());
  for (const sim::MonitorServer& monitor : cluster.get_monitors()) {
    network.set_delay(monitor.get_host(), primary, draw_delay());
    network.set_delay(monitor.get_host(), gateway->client.get_host(), draw_delay());
  }
  std::vector<std::shared_ptr<PendingCall<Result<Version>>>> puts;
  for (int index = 0; index < 4; ++index) {
    world.run_for(draw_delay());
    puts.push_back(start_put());
  }
  revoke_key(kKeyId);
  fence_writes();
  const auto read_version = [&] {
    const Result<ObjectInfo> info = calls->stat("key");
    return info.ok() ? info->version : Version{};
  };
  const Version fenced_version = read_version();
  puts.push_back(start_put());
  for (const auto& put : puts) static_cast<void>(finish_call(world, put));
  EXPECT_EQ(read_version(), fenced_version);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomRevocationTest, testing::Range<uint64_t>(1, 21));

}  // namespace
}  // namespace picket::gateway
