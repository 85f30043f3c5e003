// The distribution of buckets' documents, and their import from release 0.2.0's objects.
#include <fmt/format.h>

#include "gateway/configuration/configuration_bucket.h"
#include "gateway/configuration/document_import.h"
#include "gateway/protocol/s3_error.h"
#include "gateway/server/node_probe.h"
#include "proto/envelope.pb.h"
#include "unit/gateway_cluster/gateway_fixture.h"

namespace picket::gateway {
namespace {

using namespace std::chrono_literals;

class DocumentTest : public GatewayTest {
 protected:
  void SetUp() override {
    GatewayTest::SetUp();
    reader.emplace(cluster.add_client());
  }

  // Returns the reader's text of the document, or the code of its error.
  std::string read_document(proto::DocumentKind kind = proto::DOCUMENT_POLICY) {
    try {
      return finish_task(reader->configuration.get_document(bucket_id, kind))->text;
    } catch (const S3Error& error) {
      return std::string(error.get_kind().code);
    }
  }

  bool is_policy_suspended() {
    return finish_task(reader->configuration.get_document(bucket_id, proto::DOCUMENT_POLICY))
        ->is_suspended;
  }

  void write_object(proto::DocumentKind kind, const std::string& text) {
    const Status status =
        UploadCalls{{world, calls->core, std::string(kConfigurationBucket)}}.create_bucket();
    ASSERT_TRUE(status.ok() || status.code() == StatusCode::kAlreadyExists);
    Completion<Result<Version>> write;
    calls->core.put(std::string(kConfigurationBucket), make_document_object_key({bucket_id, kind}),
                    Buffer::copy_from(text), {}, write.get_callback());
    ASSERT_TRUE(world.run_until([&] { return write.operator co_await().await_ready(); }, 1min));
    ASSERT_TRUE(write.operator co_await().await_resume().ok());
  }

  Status send_change(const std::string& policy, bool is_import, Epoch known_epoch) {
    proto::AdminRequest request;
    proto::DocumentChange& change = *request.mutable_change_document();
    change = make_document_change({bucket_id, proto::DOCUMENT_POLICY},
                                  *parse_document(proto::DOCUMENT_POLICY, policy));
    change.set_is_import(is_import);
    change.set_known_epoch(to_number(known_epoch));
    return finish_task(run_monitor_command(calls->core, request));
  }

  size_t count_stale_reads_after_writes() {
    size_t stale_count = 0;
    for (const std::string& policy : {make_policy("a"), make_policy("b"), std::string()}) {
      write_document(proto::DOCUMENT_POLICY, policy);
      stale_count += read_document() == policy ? 0 : 1;
    }
    return stale_count;
  }

  std::string read_policy_after_late_import() {
    write_document(proto::DOCUMENT_POLICY, "");
    EXPECT_TRUE(send_change(make_policy(""), true, {}).ok());
    world.run_for(ConfigurationCache::kLifetime);
    return read_document();
  }

  void kill_monitors() {
    for (sim::MonitorServer& monitor : cluster.get_monitors()) monitor.kill();
    world.run_for(2 * ConfigurationCache::kLifetime);
  }

  std::optional<SimulatedGateway> reader;
  std::optional<NodeProbe> node_probe;
};

TEST_F(DocumentTest, EveryCopyHasAWriteOnceItHasReturned) {
  EXPECT_EQ(count_stale_reads_after_writes(), 0);
}

TEST_F(DocumentTest, WithoutMonitorsThePolicyStaysAndNothingElseIsAssumed) {
  write_document(proto::DOCUMENT_POLICY, make_policy(""));
  kill_monitors();
  EXPECT_EQ(read_document(), make_policy(""));
  EXPECT_EQ(read_document(proto::DOCUMENT_CORS), "");
  EXPECT_EQ(read_document(proto::DOCUMENT_LIFECYCLE), "ServiceUnavailable");
  EXPECT_THROW(finish_task(reader->configuration.find_bucket("unknown")), S3Error);
  for (sim::MonitorServer& monitor : cluster.get_monitors()) monitor.start();
  world.run_for(20s);
  EXPECT_EQ(finish_task(reader->configuration.find_bucket("unknown")), std::nullopt);
  EXPECT_EQ(read_document(), make_policy(""));
}

TEST_F(DocumentTest, GatewayThatLearnsOfAChangeFromTheNodesUsesNoPolicy) {
  write_document(proto::DOCUMENT_POLICY, make_policy(""));
  disconnect_from_monitors(*reader);
  write_document(proto::DOCUMENT_POLICY, "");
  EXPECT_EQ(make_calls(reader->client).stat("key").status().code(), StatusCode::kNotFound);
  world.run_for(1s);
  EXPECT_EQ(read_document(), "ServiceUnavailable");
}

TEST_F(DocumentTest, GatewayThatWasPausedDuringARefreshUsesNoOldPolicy) {
  for (const Duration pause : {5s, 30s}) {
    write_document(proto::DOCUMENT_POLICY, make_policy(""));
    disconnect_from_monitors(*reader);
    ASSERT_TRUE(world.run_until([&] { return reader->cache.get_age() > 2100ms; }, 5s));
    reader->client.get_process().pause();
    cluster.get_network().heal();
    write_document(proto::DOCUMENT_POLICY, "");
    world.run_for(pause);
    reader->client.get_process().resume();
    EXPECT_EQ(read_document(), "");
  }
}

TEST_F(DocumentTest, GatewayThatReachesNoServerUsesNoPolicy) {
  write_document(proto::DOCUMENT_POLICY, make_policy(""));
  disconnect_from_monitors(*reader);
  for (const sim::NodeServer& node : cluster.get_nodes()) {
    cluster.get_network().partition({&reader->client.get_host()}, {&node.get_host()});
  }
  write_document(proto::DOCUMENT_POLICY, "");
  EXPECT_EQ(read_document(), "ServiceUnavailable");
  EXPECT_FALSE(reader->cache.is_usable());
}

TEST_F(DocumentTest, LateChangeDoesNotFollowALaterDelete) {
  write_document(proto::DOCUMENT_CORS, "");
  const Epoch known_epoch = cluster.get_map().epoch;
  write_document(proto::DOCUMENT_POLICY, "");
  EXPECT_EQ(send_change(make_policy(""), false, known_epoch).code(), StatusCode::kConditionFailed);
}

TEST_F(DocumentTest, LateImportChangesNothing) { EXPECT_EQ(read_policy_after_late_import(), ""); }

TEST_F(DocumentTest, DetectsALateImport) {
  test_hooks.weakened_rule = "late_document_import";
  EXPECT_NE(read_policy_after_late_import(), "");
}

TEST_F(DocumentTest, BucketThatIsBeingDeletedDoesNotSilenceTheNodeProbe) {
  const NodeProbe& probe =
      node_probe.emplace(reader->client.get_process(), reader->client.get_core());
  proto::AdminRequest request;
  request.mutable_mark_bucket()->set_name(std::string(sim::kBucket));
  ASSERT_TRUE(cluster.get_admin().run_command(request).ok());
  world.run_for(10s);
  EXPECT_LT(probe.get_silence(), 3s);
}

TEST_F(DocumentTest, NewClusterImportsNoObject) {
  write_object(proto::DOCUMENT_POLICY, make_policy(""));
  finish_task(import_documents(writer->client.get_core()));
  world.run_for(ConfigurationCache::kLifetime);
  EXPECT_EQ(read_document(), "");
}

// The import is pending, as in a cluster that release 0.3.0 created. The monitors do not know who
// wrote the objects, so they suspend the policies and lifecycle rules that they import.
class DocumentImportTest : public DocumentTest {
 protected:
  void SetUp() override {
    test_hooks.weakened_rule = "import_in_new_cluster";
    DocumentTest::SetUp();
  }
};

TEST_F(DocumentImportTest, PolicyThatAClientWroteIsSuspendedUntilItIsPutAgain) {
  write_object(proto::DOCUMENT_POLICY, make_policy(""));
  finish_task(import_documents(writer->client.get_core()));
  world.run_for(ConfigurationCache::kLifetime);
  EXPECT_TRUE(is_policy_suspended());
  write_document(proto::DOCUMENT_POLICY, make_policy(""));
  EXPECT_FALSE(is_policy_suspended());
}

TEST_F(DocumentImportTest, PolicyThatOnlyTheEarlierReleaseAcceptsStaysInForce) {
  const std::string policy = R"({"Id": null, )" + make_policy("").substr(1) + '\0';
  EXPECT_THROW(parse_bucket_policy(policy), S3Error);
  write_object(proto::DOCUMENT_POLICY, policy);
  finish_task(import_documents(writer->client.get_core()));
  world.run_for(ConfigurationCache::kLifetime);
  ASSERT_EQ(read_document(), policy);
  EXPECT_TRUE(finish_task(reader->configuration.get_document(bucket_id, proto::DOCUMENT_POLICY))
                  ->policy.allows_read("photos", "a", std::nullopt));
}

TEST_F(DocumentImportTest, RulesThatAreTooLargeWithTheirEscapesAreImported) {
  const LifecycleRules rules(
      230,
      {.prefix = "]]" + std::string(1000, '>'), .is_enabled = true, .ages = {.object_days = 1}});
  const std::string text = format_lifecycle_rules(rules);
  ASSERT_GT(text.size(), kMaxStoredDocumentBytes);
  calls.emplace(make_calls(cluster.add_client({{"client_chunk_bytes", "1048576"}})));
  write_object(proto::DOCUMENT_LIFECYCLE, text);
  finish_task(import_documents(writer->client.get_core()));
  world.run_for(ConfigurationCache::kLifetime);
  const DocumentPointer document =
      finish_task(reader->configuration.get_document(bucket_id, proto::DOCUMENT_LIFECYCLE));
  EXPECT_TRUE(format_lifecycle_rules(parse_lifecycle_rules(document->text)) == text);
}

TEST_F(DocumentImportTest, DocumentsAboveTheirTotalLimitLoadInPagesAndCanShrink) {
  constexpr size_t kBucketCount = 50;
  size_t max_reply_bytes = 0;
  cluster.on_message = [&](const sim::MessageView& message) {
    max_reply_bytes =
        std::max(max_reply_bytes, message.envelope.monitor().command_reply().ByteSizeLong());
  };
  proto::AdminRequest request;
  request.set_advance_document_import(proto::IMPORT_STARTED);
  ASSERT_TRUE(cluster.get_admin().run_command(request).ok());
  for (size_t index = 0; index < kBucketCount; ++index) {
    request.mutable_create_bucket()->set_name(fmt::format("bucket-{}", index));
    bucket_id = BucketId{cluster.get_admin().run_command(request)->bucket().bucket_id()};
    ASSERT_TRUE(send_change(make_policy("") + std::string(700'000, ' '), true, {}).ok());
  }
  request.set_advance_document_import(proto::IMPORT_FINISHED);
  ASSERT_TRUE(cluster.get_admin().run_command(request).ok());
  world.run_for(10s);
  EXPECT_THAT(reader->cache.get_documents(), testing::Optional(testing::SizeIs(kBucketCount)));
  EXPECT_LT(max_reply_bytes, 1 << 20);
  EXPECT_TRUE(send_change(make_policy("a"), false, cluster.get_map().epoch).ok());
  cluster.on_message = nullptr;
}

TEST_F(DocumentImportTest, ReadWaitsForTheImportAndARuleForTheWholeBucketIsDisabled) {
  LifecycleRules rules{{.prefix = "a/", .is_enabled = true, .ages = {.object_days = 1}},
                       {.is_enabled = true, .ages = {.upload_days = 1}},
                       {.is_enabled = true, .ages = {.object_days = 1}}};
  const std::string stored_rules = format_lifecycle_rules(rules);
  write_object(proto::DOCUMENT_LIFECYCLE, stored_rules);
  write_object(proto::DOCUMENT_POLICY, make_policy(""));
  rules.back().is_enabled = false;
  const auto check_documents = [&] {
    EXPECT_EQ(read_document(), make_policy(""));
    EXPECT_EQ(read_document(proto::DOCUMENT_LIFECYCLE), format_lifecycle_rules(rules));
  };
  for (const auto kind :
       {proto::DOCUMENT_POLICY, proto::DOCUMENT_CORS, proto::DOCUMENT_LIFECYCLE}) {
    EXPECT_EQ(read_document(kind), "ServiceUnavailable");
  }
  const Task<> migration =
      migrate_documents(writer->client.get_process(), writer->client.get_core(), writer->cache);
  while (!migration.await_ready()) {
    check_documents();
    world.run_for(100ms);
  }
  EXPECT_THAT(finish_task(list_configuration_keys(calls->core, "")), testing::IsEmpty());
  check_documents();
  write_document(proto::DOCUMENT_LIFECYCLE, stored_rules);
  EXPECT_EQ(read_document(proto::DOCUMENT_LIFECYCLE), stored_rules);
}

}  // namespace
}  // namespace picket::gateway
