// Lifecycle rules on a simulated cluster, with days of one minute.
#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include <filesystem>
#include <fstream>
#include <list>
#include <thread>

#include "base/test_hooks.h"
#include "gateway/lifecycle/lifecycle_runner.h"
#include "gateway/protocol/s3_error.h"
#include "unit/gateway_cluster/gateway_fixture.h"

namespace picket::gateway {
namespace {

using namespace std::chrono_literals;

constexpr Duration kDay = 60s;
// A 16th of the age, the drift margin, and a few intervals.
constexpr Duration kMaxLateness = 10s;

// The background work of one gateway.
struct LifecycleGateway : SimulatedGateway {
  LifecycleGateway(sim::SimulatedClient& simulated_client, const GatewaySettings& settings,
                   const std::string& log_path = "")
      : SimulatedGateway(simulated_client),
        access_log(log_path),
        runner(client.get_process(), client.get_core(), settings, access_log, configuration) {}

  AccessLog access_log;
  LifecycleRunner runner;
};

class LifecycleTest : public GatewayTest {
 protected:
  LifecycleTest() : GatewayTest({.upload_expiry = 1000h}) {}

  void SetUp() override {
    GatewayTest::SetUp();
    for (int index = 0; index < 3; ++index) gateways.emplace_back(cluster.add_client(), settings);
    world.run_for(1s);
  }

  void store_rules(const LifecycleRules& rules) {
    write_document(proto::DOCUMENT_LIFECYCLE, rules.empty() ? "" : format_lifecycle_rules(rules));
  }
  void store_rule(ExpiryAges ages = {.object_days = 1}) {
    store_rules({{.prefix = "tmp/", .is_enabled = true, .ages = ages}});
  }

  void put_objects(const std::string& prefix, int count) {
    for (int index = 0; index < count; ++index) {
      ASSERT_TRUE(calls->put(prefix + std::to_string(index), "old").ok());
    }
  }
  size_t count_objects(const std::string& prefix) {
    return calls->list({.prefix = prefix})->objects.size();
  }

  uint64_t sum_counters(uint64_t ExpiryCounters::* counter) {
    uint64_t sum = 0;
    for (const LifecycleGateway& gateway : gateways) sum += gateway.runner.get_counters().*counter;
    return sum;
  }

  // Returns how many of 20 objects are left shortly before they are a day old.
  size_t count_objects_with_wrong_clocks() {
    store_rule();
    Duration offset{};
    for (SimulatedGateway& gateway : gateways) {
      gateway.client.get_host().wall_clock_offset = offset += 1000h;
    }
    sim::SimulatedClient& writer = cluster.add_client();
    writer.get_host().wall_clock_offset = -1000h;
    calls.emplace(make_calls(writer));
    put_objects("tmp/", 20);
    world.run_for(kDay - 1s);
    return count_objects("tmp/");
  }

  // Runs until the first of 200 objects has expired, while the others are about to.
  void start_mass_expiry() {
    put_objects("tmp/", 200);
    store_rule();
    world.run_for(kDay - 5s);
    const auto count_requests = [&] {
      uint64_t count = 0;
      for (SimulatedGateway& gateway : gateways) {
        count = std::max<uint64_t>(count, gateway.client.get_core().get_in_flight_count());
      }
      return count;
    };
    ASSERT_TRUE(world.run_until([&] { return count_requests() >= 16; }, 2 * kMaxLateness));
  }

  std::string replace_during_expiry() {
    start_mass_expiry();
    EXPECT_TRUE(calls->put("tmp/0", "new").ok());
    world.run_for(kMaxLateness);
    return calls->get_body("tmp/0");
  }

  size_t count_objects_after_rule_removal() {
    start_mass_expiry();
    for (SimulatedGateway& gateway : gateways) gateway.client.get_process().pause();
    store_rules({});
    for (SimulatedGateway& gateway : gateways) gateway.client.get_process().resume();
    world.run_for(2 * kDay);
    return count_objects("tmp/");
  }

  size_t count_objects_after_unseen_rule_removal() {
    put_objects("tmp/", 20);
    store_rule();
    world.run_for(5s);
    for (SimulatedGateway& gateway : gateways) disconnect_from_monitors(gateway);
    store_rules({});
    world.run_for(2 * kDay);
    return count_objects("tmp/");
  }

  // The gateways have no evidence of the removal when they resume.
  void remove_rules_while_frozen() {
    for (SimulatedGateway& gateway : gateways) {
      gateway.client.get_process().freeze();
      disconnect_from_monitors(gateway);
    }
    store_rules({});
    world.run_for(3s);
  }

  void resume_gateways() {
    for (SimulatedGateway& gateway : gateways) gateway.client.get_process().resume();
    world.run_for(kMaxLateness);
  }

  size_t count_deletes_after_freeze() {
    start_mass_expiry();
    remove_rules_while_frozen();
    const size_t object_count = count_objects("tmp/");
    resume_gateways();
    return object_count - count_objects("tmp/");
  }

  // Half of the nodes get the change, but group 0 has no quorum.
  void remove_rules_without_nodes() {
    store_rule();
    const auto members = cluster.get_map().get_group(GroupId{}).members;
    for (const Member member : {members[0], members[1]})
      cluster.get_node(member.node).get_host().get_process()->pause();
    store_rules({});
  }

  void run_with_full_disks_until(Duration end_time) {
    while (world.get_time() < end_time) {
      for (sim::NodeServer& node : cluster.get_nodes()) {
        node.get_disk().conditions.capacity_bytes = node.get_disk().get_used_bytes();
      }
      world.run_for(1ms);
    }
  }

  void fill_disks() {
    run_with_full_disks_until(world.get_time() + 5s);
    ASSERT_EQ(calls->put("other", "body").status().code(), StatusCode::kNoSpace);
  }

  void restart_gateways() {
    for (SimulatedGateway& gateway : gateways) gateway.client.get_process().pause();
    gateways.emplace_back(cluster.add_client(), settings);
  }

  GatewaySettings settings{.lifecycle_interval = 1s, .lifecycle_day = kDay};
  std::list<LifecycleGateway> gateways;
};

TEST_F(LifecycleTest, EachObjectExpiresAtItsAgeWhileNewOnesArrive) {
  put_objects("tmp", 5);
  put_objects("kept/", 5);
  store_rules({{.prefix = "tmp/", .is_enabled = true, .ages = {.object_days = 3}},
               {.prefix = "tmp/", .is_enabled = true, .ages = {.object_days = 1}},
               {.prefix = "kept/", .is_enabled = false, .ages = {.object_days = 1}}});
  std::map<std::string, Duration> put_times;
  for (int index = 0; index < 150; ++index) {
    const std::string key = fmt::format("tmp/{}", index % 100 < 10 ? index % 10 : index);
    put_times[key] = world.get_time();
    ASSERT_TRUE(calls->put(key, "body").ok());
    world.run_for(1s);
    for (const auto& [stored_key, time] : put_times) {
      const bool exists = calls->stat(stored_key).ok();
      const Duration age = world.get_time() - time;
      ASSERT_TRUE(exists ? age < kDay + kMaxLateness : age >= kDay) << stored_key;
    }
  }
  world.run_for(kDay + kMaxLateness);
  EXPECT_EQ(count_objects(""), 10);
  store_rules({});
  world.run_for(5s);
  EXPECT_TRUE(
      BucketCalls(world, calls->core, std::string(kConfigurationBucket)).list()->objects.empty());
}

TEST_F(LifecycleTest, AnotherGatewayTakesOverWithTheAgesSoFar) {
  put_objects("tmp/", 20);
  store_rule();
  // Whichever gateway has the rule is stopped for 15 s, and then comes back.
  for (SimulatedGateway& gateway : gateways) {
    gateway.client.get_process().pause();
    world.run_for(15s);
    gateway.client.get_process().resume();
  }
  world.run_for(kDay - 48s);
  EXPECT_EQ(count_objects("tmp/"), 20);
  world.run_for(kMaxLateness);
  EXPECT_EQ(count_objects("tmp/"), 0);
}

// The parameter is the lifetime of each gateway.
class LifecycleTakeoverTest : public LifecycleTest, public testing::WithParamInterface<Duration> {};

TEST_P(LifecycleTakeoverTest, ObjectsExpireNeitherEarlyNorLate) {
  const Duration expiry_time = world.get_time() + kDay;
  put_objects("tmp/", 20);
  store_rule();
  const Duration deadline = world.get_time() + kDay + kMaxLateness;
  for (SimulatedGateway& gateway : gateways) gateway.client.get_process().pause();
  while (world.get_time() < deadline) {
    sim::Process& process =
        gateways.emplace_back(cluster.add_client(), settings).client.get_process();
    world.run_for(std::min(GetParam(), deadline - world.get_time()));
    process.pause();
    ASSERT_TRUE(world.get_time() >= expiry_time || count_objects("tmp/") == 20);
  }
  EXPECT_EQ(count_objects("tmp/"), 0);
}

INSTANTIATE_TEST_SUITE_P(Lifetimes, LifecycleTakeoverTest, testing::Values(1900ms, 4900ms));

// A gateway of release 0.3.0 advances `elapsed_ms`, and preserves the samples as unknown fields.
TEST_F(LifecycleTest, OutdatedClockSamplesDeleteNothingEarly) {
  const Duration expiry_time = world.get_time() + kDay;
  put_objects("tmp/", 20);
  store_rule();
  world.run_for(5s);
  for (SimulatedGateway& gateway : gateways) gateway.client.get_process().pause();
  world.run_for(30s);
  BucketCalls records(world, calls->core, std::string(kConfigurationBucket));
  const std::string key = records.list()->objects.at(0).key;
  proto::ExpiryProgress progress;
  ASSERT_TRUE(progress.ParseFromString(std::string(records.get(key)->body.view())));
  progress.set_elapsed_ms(progress.elapsed_ms() + 30'000);
  ASSERT_TRUE(records.put(key, progress.SerializeAsString()).ok());
  gateways.emplace_back(cluster.add_client(), settings);
  world.run_for(expiry_time - 1s - world.get_time());
  EXPECT_EQ(count_objects("tmp/"), 20);
}

TEST_F(LifecycleTest, ObjectsExpireWhileTheDisksAreFull) {
  put_objects("tmp/", 20);
  fill_disks();
  const Duration expiry_time = world.get_time() + kDay;
  store_rule();
  const Duration deadline = world.get_time() + kDay + kMaxLateness;
  run_with_full_disks_until(expiry_time - 1s);
  EXPECT_EQ(count_objects("tmp/"), 20);
  ASSERT_TRUE(
      BucketCalls(world, calls->core, std::string(kConfigurationBucket)).list()->objects.empty());
  run_with_full_disks_until(deadline);
  EXPECT_EQ(count_objects("tmp/"), 0);
}

TEST_F(LifecycleTest, RuleThatIsRemovedAndStoredAgainDeletesNothingEarly) {
  put_objects("tmp/", 5);
  store_rule({.object_days = 365});
  world.run_for(2 * kDay);
  store_rules({});
  const Duration expiry_time = world.get_time() + kDay;
  put_objects("tmp/", 20);
  store_rule();
  world.run_for(expiry_time - 1s - world.get_time());
  EXPECT_EQ(count_objects("tmp/"), 20);
  world.run_for(kMaxLateness);
  EXPECT_EQ(count_objects("tmp/"), 0);
}

TEST_F(LifecycleTest, RemovingOnlyTheExpirationResetsTheAges) {
  put_objects("tmp/", 20);
  store_rule({.object_days = 365, .upload_days = 1});
  world.run_for(2 * kDay);
  store_rule({.upload_days = 1});
  world.run_for(5s);
  const Duration expiry_time = world.get_time() + kDay;
  store_rule();
  world.run_for(expiry_time - 1s - world.get_time());
  EXPECT_EQ(count_objects("tmp/"), 20);
  world.run_for(kMaxLateness);
  EXPECT_EQ(count_objects("tmp/"), 0);
}

TEST_F(LifecycleTest, ResetOfTheAgesOnFullDisksSurvivesARestart) {
  put_objects("tmp/", 20);
  store_rule({.object_days = 365, .upload_days = 1});
  world.run_for(2 * kDay);
  fill_disks();
  store_rule({.upload_days = 1});
  run_with_full_disks_until(world.get_time() + 5s);
  const Duration expiry_time = world.get_time() + kDay;
  store_rule();
  restart_gateways();
  const Duration deadline = world.get_time() + kDay + kMaxLateness;
  run_with_full_disks_until(expiry_time - 1s);
  EXPECT_EQ(count_objects("tmp/"), 20);
  run_with_full_disks_until(deadline);
  EXPECT_EQ(count_objects("tmp/"), 0);
}

TEST_F(LifecycleTest, DisabledRuleKeepsTheAgesOnFullDisks) {
  put_objects("tmp/", 5);
  fill_disks();
  store_rule();
  run_with_full_disks_until(world.get_time() + 5s);
  store_rules({{.prefix = "tmp/", .is_enabled = false, .ages = {.object_days = 1}}});
  run_with_full_disks_until(world.get_time() + kDay);
  EXPECT_EQ(count_objects("tmp/"), 5);
  store_rule();
  run_with_full_disks_until(world.get_time() + kMaxLateness);
  EXPECT_EQ(count_objects("tmp/"), 0);
}

TEST_F(LifecycleTest, KnownIssueRestartOfAllGatewaysOnFullDisksDelaysExpiry) {
  put_objects("tmp/", 5);
  fill_disks();
  store_rule();
  const Duration deadline = world.get_time() + kDay + kMaxLateness;
  run_with_full_disks_until(world.get_time() + kDay / 2);
  restart_gateways();
  run_with_full_disks_until(deadline);
  const size_t object_count = count_objects("tmp/");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(object_count, 0), "object_count");
}

TEST_F(LifecycleTest, LoweringTheDaysKeepsTheAges) {
  store_rule({.object_days = 365});
  put_objects("tmp/old", 1);
  for (int index = 0; index < 90; ++index) {
    put_objects("tmp/new", 1);
    world.run_for(1s);
  }
  store_rule();
  world.run_for(kMaxLateness);
  EXPECT_EQ(count_objects("tmp/old"), 0);
  EXPECT_EQ(count_objects("tmp/new"), 1);
}

TEST_F(LifecycleTest, DisabledRuleKeepsTheAgesAndDeletesNothing) {
  put_objects("tmp/", 5);
  store_rule();
  world.run_for(kDay / 2);
  store_rules({{.prefix = "tmp/", .is_enabled = false, .ages = {.object_days = 1}}});
  world.run_for(kDay);
  EXPECT_EQ(count_objects("tmp/"), 5);
  store_rule();
  world.run_for(kMaxLateness);
  EXPECT_EQ(count_objects("tmp/"), 0);
}

TEST_F(LifecycleTest, UnparsableRulesStopOnlyTheirOwnBucket) {
  ASSERT_TRUE((UploadCalls{{world, calls->core, "other"}}).create_bucket().ok());
  const BucketId first_id =
      std::exchange(bucket_id, find_bucket_id(calls->core, "other").value_or(BucketId{}));
  write_document(proto::DOCUMENT_LIFECYCLE, "<Unknown/>");
  bucket_id = first_id;
  put_objects("tmp/", 5);
  store_rule();
  world.run_for(kDay + kMaxLateness);
  EXPECT_EQ(count_objects("tmp/"), 0);
  EXPECT_THAT(writer->configuration.describe_problem(), testing::HasSubstr("bucket \"other\""));
}

TEST_F(LifecycleTest, RuleIsRefusedIfItsProgressCannotBeStored) {
  while (cluster.get_map().buckets.size() < kMaxBucketCount) {
    const size_t first_index = cluster.get_map().buckets.size();
    size_t pending_count = 0;
    for (size_t index = first_index; index < std::min(first_index + 1000, kMaxBucketCount);
         ++index) {
      ++pending_count;
      calls->core.create_bucket(fmt::format("bucket-{}", index),
                                [&](const Status&) { --pending_count; });
    }
    ASSERT_TRUE(world.run_until([&] { return pending_count == 0; }, 1min));
    ASSERT_GT(cluster.get_map().buckets.size(), first_index);
  }
  EXPECT_THAT([&] { store_rule(); },
              testing::ThrowsMessage<S3Error>(testing::HasSubstr("10000 buckets")));
}

TEST_F(LifecycleTest, IncompleteUploadsExpire) {
  store_rule({.upload_days = 1});
  put_objects("tmp/", 1);
  for (const char* key : {"tmp/old", "other"}) ASSERT_TRUE(calls->create_upload(key).ok());
  world.run_for(kDay - 1s);
  ASSERT_TRUE(calls->create_upload("tmp/new").ok());
  EXPECT_EQ(calls->list_uploads()->uploads.size(), 3);
  world.run_for(kMaxLateness);
  EXPECT_THAT(calls->list_uploads()->uploads,
              testing::ElementsAre(testing::Field(&UploadInfo::key, "other"),
                                   testing::Field(&UploadInfo::key, "tmp/new")));
  EXPECT_EQ(count_objects("tmp/"), 1);
}

TEST_F(LifecycleTest, WrongWallClocksDeleteNothingEarly) {
  EXPECT_EQ(count_objects_with_wrong_clocks(), 20);
  world.run_for(kMaxLateness);
  EXPECT_EQ(count_objects("tmp/"), 0);
}

TEST_F(LifecycleTest, DetectsExpiryByWallClock) {
  test_hooks.weakened_rule = "expiry_by_wall_clock";
  EXPECT_EQ(count_objects_with_wrong_clocks(), 0);
}

TEST_F(LifecycleTest, ReplacementOfAnExpiredObjectStays) {
  EXPECT_EQ(replace_during_expiry(), "new");
  EXPECT_EQ(count_objects("tmp/"), 1);
}

TEST_F(LifecycleTest, DetectsUnconditionalExpiry) {
  test_hooks.weakened_rule = "unconditional_expiry";
  EXPECT_NE(replace_during_expiry(), "new");
}

TEST_F(LifecycleTest, RemovedRuleStopsAStepInProgress) {
  EXPECT_GE(count_objects_after_rule_removal(), 200 - 16);
}

TEST_F(LifecycleTest, DetectsAStepThatIgnoresRuleChanges) {
  test_hooks.weakened_rule = "expiry_ignores_rule_changes";
  EXPECT_LT(count_objects_after_rule_removal(), 200 - 16);
}

TEST_F(LifecycleTest, GatewayThatWasFrozenWithItsClockAppliesNoRemovedRule) {
  EXPECT_EQ(count_deletes_after_freeze(), 0);
}

TEST_F(LifecycleTest, DetectsAPrimaryThatAcceptsAnOutdatedExpiry) {
  test_hooks.weakened_rule = "primary_accepts_outdated_expiry";
  EXPECT_GT(count_deletes_after_freeze(), 0);
}

TEST_F(LifecycleTest, RemovalOfARuleFailsWhileAPrimaryMayLackIt) {
  EXPECT_THROW(remove_rules_without_nodes(), S3Error);
}

TEST_F(LifecycleTest, DetectsARemovalThatDoesNotWaitForThePrimaries) {
  test_hooks.weakened_rule = "no_expiry_fence";
  EXPECT_NO_THROW(remove_rules_without_nodes());
}

TEST_F(LifecycleTest, RemovedRuleAbortsNoUpload) {
  for (int index = 0; index < 20; ++index) {
    ASSERT_TRUE(calls->create_upload(fmt::format("tmp/{}", index)).ok());
  }
  store_rule({.upload_days = 1});
  // The first abort has ended, so the second one is reading its upload's record.
  ASSERT_TRUE(
      world.run_until([&] { return sum_counters(&ExpiryCounters::upload_count) > 0; }, 2 * kDay));
  remove_rules_while_frozen();
  resume_gateways();
  EXPECT_EQ(calls->list_uploads()->uploads.size(), 19);
}

TEST_F(LifecycleTest, ChangeOfAnotherDocumentSkipsNoObject) {
  start_mass_expiry();
  for (SimulatedGateway& gateway : gateways) gateway.client.get_process().freeze();
  write_document(proto::DOCUMENT_CORS, "");
  resume_gateways();
  EXPECT_EQ(sum_counters(&ExpiryCounters::object_count), 200);
  EXPECT_EQ(sum_counters(&ExpiryCounters::failure_count), 0);
}

TEST_F(LifecycleTest, ExpiryWithAnUnknownOutcomeIsLogged) {
  const std::string log_path = fmt::format("{}expiry-{}.log", testing::TempDir(), getpid());
  for (SimulatedGateway& gateway : gateways) gateway.client.get_process().pause();
  const LifecycleGateway& gateway = gateways.emplace_back(cluster.add_client(), settings, log_path);
  start_mass_expiry();
  for (const Duration delay : {5s, 0s}) {
    for (sim::NodeServer& node : cluster.get_nodes()) {
      cluster.get_network().set_delay(node.get_host(), gateway.client.get_host(), delay);
    }
    world.run_for(kDay);
  }
  ASSERT_EQ(count_objects("tmp/"), 0);
  ASSERT_LT(sum_counters(&ExpiryCounters::object_count), 200);
  const auto count_lines = [&] {
    std::ifstream file(log_path);
    return std::count(std::istreambuf_iterator<char>(file), {}, '\n');
  };
  // The log's thread runs in real time.
  for (int attempt = 0; attempt < 600 && count_lines() < 200; ++attempt)
    std::this_thread::sleep_for(100ms);
  EXPECT_GE(count_lines(), 200);
  std::filesystem::remove(log_path);
}

TEST_F(LifecycleTest, GatewayWithoutMonitorsAppliesNoRule) {
  EXPECT_EQ(count_objects_after_unseen_rule_removal(), 20);
}

TEST_F(LifecycleTest, DetectsAGatewayThatAppliesAStaleRule) {
  test_hooks.weakened_rule = "stale_documents";
  EXPECT_EQ(count_objects_after_unseen_rule_removal(), 0);
}

}  // namespace
}  // namespace picket::gateway
