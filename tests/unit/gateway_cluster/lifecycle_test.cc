// Expiry of current objects and uploads, through faults and changes of the rules.
#include <fmt/format.h>

#include <filesystem>
#include <fstream>
#include <thread>

#include "jobs/expiry/range_scan.h"
#include "monitor/commands/document_commands.h"
#include "unit/gateway_cluster/lifecycle_fixture.h"

namespace picket::gateway {
namespace {

using namespace std::chrono_literals;

class LifecycleAgeTest : public LifecycleTest {
 protected:
  // Expects 20 objects until shortly before `expiry_time`, and none after `lateness` more.
  void expect_expiry_at(Duration expiry_time, Duration lateness = kMaxLateness) {
    run_until_time(expiry_time - 1s);
    EXPECT_EQ(count_objects("tmp/"), 20);
    run_until_time(expiry_time + lateness);
    EXPECT_EQ(count_objects("tmp/"), 0);
  }

  size_t count_objects_after_clock_jump() {
    const Duration expiry_time = world.get_time() + kDay;
    put_objects("tmp/", 20);
    store_rule();
    world.run_for(5s);
    for (sim::SimulatedClient* expirer : expirers) jump_monotonic_clock(expirer->get_host(), kDay);
    run_until_time(expiry_time - 1s);
    return count_objects("tmp/");
  }

  size_t count_objects_with_fast_clocks() {
    for (sim::SimulatedClient* expirer : expirers) expirer->get_host().set_clock_drift(10'000);
    const Duration expiry_time = world.get_time() + 10 * kDay;
    put_objects("tmp/", 20);
    store_rule({.object_days = 10});
    run_until_time(expiry_time - 1s);
    return count_objects("tmp/");
  }

  // The objects are two days old when their prefix gets `Expiration` again.
  size_t count_objects_under_new_rule() {
    put_objects("tmp/", 20);
    store_rule({.object_days = 365, .upload_days = 1});
    world.run_for(2 * kDay);
    store_rule({.upload_days = 1});
    const Duration expiry_time = world.get_time() + kDay;
    store_rule();
    run_until_time(expiry_time - 1s);
    return count_objects("tmp/");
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
};

TEST_F(LifecycleAgeTest, EachObjectExpiresAtItsAgeWhileNewOnesArrive) {
  put_objects("tmp", 5);
  put_objects("kept/", 5);
  store_rules({{.prefix = "tmp/", .is_enabled = true, .ages = {.object_days = 3}},
               {.prefix = "tmp/", .is_enabled = true, .ages = {.object_days = 1}},
               {.prefix = "", .is_enabled = true, .ages = {.object_days = 100}},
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
}

TEST_F(LifecycleAgeTest, NewPrimariesContinueTheAges) {
  const Duration expiry_time = world.get_time() + kDay;
  put_objects("tmp/", 20);
  store_rule();
  world.run_for(kDay / 2);
  cluster.get_nodes().front().kill();
  expirers.front()->get_process().pause();
  expect_expiry_at(expiry_time);
}

TEST_F(LifecycleAgeTest, RestartsCostAtMostTwoIntervalsEach) {
  const Duration expiry_time = world.get_time() + kDay;
  put_objects("tmp/", 20);
  store_rule();
  for (int restart = 0; restart < 3; ++restart) {
    world.run_for(kDay / 4);
    restart_expirers();
  }
  expect_expiry_at(expiry_time, kMaxLateness + 3 * 2 * kLifecycleInterval);
}

TEST_F(LifecycleAgeTest, ProcessesThatLastUnderAnIntervalStillAddTime) {
  put_objects("tmp/", 20);
  store_rule();
  while (world.get_time() < 3 * kDay && counters.object_count < 20) {
    restart_expirers();
    world.run_for(kLifecycleInterval * 3 / 4);
  }
  EXPECT_GT(world.get_time(), kDay);
  EXPECT_EQ(count_objects("tmp/"), 0);
}

TEST_F(LifecycleAgeTest, FormerProcessesNeitherAddNorTakeAwayTime) {
  const Duration expiry_time = world.get_time() + kDay;
  put_objects("tmp/", 20);
  store_rule();
  world.run_for(5s);
  const std::vector<sim::SimulatedClient*> former_expirers = expirers;
  freeze_expirers();
  restart_expirers();
  world.run_for(kDay / 2);
  for (sim::SimulatedClient* expirer : former_expirers) expirer->get_process().resume();
  world.run_for(3s);
  for (sim::SimulatedClient* expirer : former_expirers) expirer->get_process().pause();
  restart_expirers();
  expect_expiry_at(expiry_time, 2 * kMaxLateness);
}

TEST_F(LifecycleAgeTest, ObjectsExpireOnFullDisksAcrossARestart) {
  put_objects("tmp/", 20);
  fill_disks();
  const Duration expiry_time = world.get_time() + kDay;
  store_rule();
  run_with_full_disks_until(world.get_time() + kDay / 2);
  restart_expirers();
  run_with_full_disks_until(expiry_time - 1s);
  EXPECT_EQ(count_objects("tmp/"), 20);
  run_with_full_disks_until(expiry_time + kMaxLateness);
  EXPECT_EQ(count_objects("tmp/"), 0);
}

TEST_F(LifecycleAgeTest, ResetOfTheAgesOnFullDisksSurvivesARestart) {
  put_objects("tmp/", 20);
  store_rule({.object_days = 365, .upload_days = 1});
  world.run_for(2 * kDay);
  fill_disks();
  store_rule({.upload_days = 1});
  run_with_full_disks_until(world.get_time() + 5s);
  const Duration expiry_time = world.get_time() + kDay;
  store_rule();
  restart_expirers();
  const Duration deadline = world.get_time() + kDay + kMaxLateness;
  run_with_full_disks_until(expiry_time - 1s);
  EXPECT_EQ(count_objects("tmp/"), 20);
  run_with_full_disks_until(deadline);
  EXPECT_EQ(count_objects("tmp/"), 0);
}

TEST_F(LifecycleAgeTest, DisabledRuleKeepsTheAgesOnFullDisks) {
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

TEST_F(LifecycleAgeTest, RuleThatIsRemovedAndStoredAgainDeletesNothingEarly) {
  put_objects("tmp/", 5);
  store_rule({.object_days = 365});
  world.run_for(2 * kDay);
  store_rules({});
  const Duration expiry_time = world.get_time() + kDay;
  put_objects("tmp/", 20);
  store_rule();
  expect_expiry_at(expiry_time);
}

TEST_F(LifecycleAgeTest, RemovingOnlyTheExpirationResetsTheAges) {
  EXPECT_EQ(count_objects_under_new_rule(), 20);
  world.run_for(kMaxLateness);
  EXPECT_EQ(count_objects("tmp/"), 0);
}

TEST_F(LifecycleAgeTest, DetectsAnAgeThatPredatesItsRule) {
  test_hooks.weakened_rule = "age_predates_rule";
  EXPECT_EQ(count_objects_under_new_rule(), 0);
}

TEST_F(LifecycleAgeTest, LoweringTheDaysKeepsTheAges) {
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

TEST_F(LifecycleAgeTest, DisabledRuleKeepsTheAgesAndDeletesNothing) {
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

TEST_F(LifecycleAgeTest, SuspendedRuleAgesObjectsAndDeletesNothing) {
  put_objects("tmp/", 5);
  const std::string text =
      format_lifecycle_rules({{.prefix = "tmp/", .is_enabled = true, .ages = {.object_days = 1}}});
  proto::AdminRequest request;
  proto::DocumentChange& change = *request.mutable_change_document();
  change = make_document_change({bucket_id, proto::DOCUMENT_LIFECYCLE},
                                *parse_document(proto::DOCUMENT_LIFECYCLE, text));
  change.mutable_document()->set_is_suspended(true);
  ASSERT_TRUE(cluster.get_admin().run_command(request).ok());
  world.run_for(kDay + kMaxLateness);
  EXPECT_EQ(count_objects("tmp/"), 5);
  store_rule();
  world.run_for(kMaxLateness);
  EXPECT_EQ(count_objects("tmp/"), 0);
}

TEST_F(LifecycleAgeTest, WrongWallClocksDeleteNothingEarly) {
  store_rule();
  const Duration expiry_time = world.get_time() + kDay;
  for (sim::Host* host : cluster.get_hosts()) host->wall_clock_offset = -1000h;
  put_objects("tmp/", 20);
  for (sim::Host* host : cluster.get_hosts()) host->wall_clock_offset = 1000h;
  expect_expiry_at(expiry_time);
}

TEST_F(LifecycleAgeTest, JumpOfTheMonotonicClockDeletesNothingEarly) {
  EXPECT_EQ(count_objects_after_clock_jump(), 20);
  world.run_for(kMaxLateness);
  EXPECT_EQ(count_objects("tmp/"), 0);
}

TEST_F(LifecycleAgeTest, DetectsAnAgeThatCountsAClockJump) {
  test_hooks.weakened_rule = "age_counts_clock_jumps";
  EXPECT_EQ(count_objects_after_clock_jump(), 0);
}

TEST_F(LifecycleAgeTest, FastClocksDeleteNothingEarly) {
  EXPECT_EQ(count_objects_with_fast_clocks(), 20);
}

TEST_F(LifecycleAgeTest, DetectsAnAgeThatIgnoresDrift) {
  test_hooks.weakened_rule = "age_ignores_drift";
  EXPECT_EQ(count_objects_with_fast_clocks(), 0);
}

TEST(AgeRowTest, HundredYearsOfCheckpointsFitInTheAttributes) {
  constexpr uint64_t kDayMs = 86'400'000;
  proto::AgeRow row;
  for (uint64_t time_ms = 0; time_ms < 36'500 * kDayMs;
       time_ms += time_ms < 36'000 * kDayMs ? kDayMs : 600'000) {
    row.set_elapsed_ms(time_ms);
    proto::AgeCheckpoint& checkpoint = *row.add_checkpoints();
    checkpoint.set_time_ms(time_ms);
    set_version(checkpoint, {Epoch{UINT32_MAX}, time_ms});
    checkpoint.set_map_epoch(UINT32_MAX);
    expiry::merge_checkpoints(row, kDayMs);
  }
  EXPECT_LT(row.ByteSizeLong(), kMaxAttributeBytes * 3 / 4);
  for (int index = row.checkpoints_size() - 1; index > 0; --index) {
    const uint64_t time_ms = row.checkpoints(index).time_ms();
    EXPECT_LE(time_ms - row.checkpoints(index - 1).time_ms(),
              std::max(row.elapsed_ms() - time_ms, kDayMs) / 16);
  }
}

TEST(AgeOriginTest, SuspensionByARebuildKeepsTheOrigins) {
  MonitorTables tables;
  proto::BucketDocument& stored = tables.documents[{BucketId{1}, proto::DOCUMENT_LIFECYCLE}];
  stored.set_text(format_lifecycle_rules({{.is_enabled = true, .ages = {.object_days = 1}}}));
  stored.set_kind(proto::DOCUMENT_LIFECYCLE);
  stored.set_epoch(7);
  for (const Epoch epoch : {Epoch{100}, Epoch{200}}) {
    suspend_documents(tables, epoch);
    const DocumentPointer document = parse_document(stored);
    EXPECT_FALSE(document->lifecycle_rules.at(0).is_enabled);
    ASSERT_EQ(document->age_origins.size(), 1);
    EXPECT_EQ(document->age_origins.begin()->second.epoch, Epoch{7});
  }
}

class StaleRulesTest : public LifecycleTest {
 protected:
  // Returns the rules that a gateway without monitors reports after their removal.
  size_t count_rules_after_unseen_removal() {
    SimulatedGateway& gateway = reader_.emplace(cluster.add_client());
    const auto count_rules = [&] {
      return finish_task(gateway.configuration.get_document(bucket_id, proto::DOCUMENT_LIFECYCLE))
          ->lifecycle_rules.size();
    };
    store_rule();
    EXPECT_EQ(count_rules(), 1);
    disconnect_from_monitors(gateway);
    store_rules({});
    world.run_for(10s);
    return count_rules();
  }

 private:
  std::optional<SimulatedGateway> reader_;
};

TEST_F(StaleRulesTest, GatewayWithoutMonitorsReportsNoRules) {
  EXPECT_THROW(count_rules_after_unseen_removal(), S3Error);
}

TEST_F(StaleRulesTest, DetectsAGatewayThatReportsARemovedRule) {
  test_hooks.weakened_rule = "stale_documents";
  EXPECT_EQ(count_rules_after_unseen_removal(), 1);
}

class LifecycleRuleTest : public LifecycleTest {
 protected:
  // Runs until expirers have scanned some of 200 expired objects, and are about to delete them.
  void start_mass_expiry() {
    put_objects("tmp/", 200);
    store_rule();
    hold_deletes();
    wait_for_held_deletes();
  }

  size_t count_replacements_after_expiry() {
    start_mass_expiry();
    put_objects("tmp/", 200);
    release_deletes();
    world.run_for(kMaxLateness);
    return count_objects("tmp/");
  }

  size_t count_objects_after_rule_removal() {
    start_mass_expiry();
    store_rules({});
    world.run_for(3s);
    release_deletes();
    world.run_for(kMaxLateness);
    return count_objects("tmp/");
  }

  size_t count_objects_without_monitors() {
    put_objects("tmp/", 20);
    store_rule();
    world.run_for(5s);
    disconnect_expirers_from_monitors();
    world.run_for(2 * kDay);
    return count_objects("tmp/");
  }

  // The expirers have just confirmed the rules, and have no evidence of the removal when they
  // resume. Returns how many deletes took effect after the removal.
  template <class Count>
  size_t count_deletes_after_freeze(const Count& count_remaining) {
    release_deletes();
    EXPECT_TRUE(world.run_until([&] { return counters.object_count + counters.upload_count > 0; },
                                kMaxLateness));
    freeze_expirers();
    disconnect_expirers_from_monitors();
    store_rules({});
    const size_t remaining_count = count_remaining();
    EXPECT_GT(remaining_count, 0);
    resume_expirers();
    world.run_for(kMaxLateness);
    return remaining_count - count_remaining();
  }

  size_t count_object_deletes_after_freeze() {
    put_objects("tmp/more/", 600);
    start_mass_expiry();
    return count_deletes_after_freeze([&] { return count_objects("tmp/"); });
  }

  // Half of the nodes get the change, but group 0 has no quorum.
  void remove_rules_without_nodes() {
    store_rule();
    const auto members = cluster.get_map().get_group(GroupId{}).members;
    for (const Member member : {members[0], members[1]})
      cluster.get_node(member.node).get_host().get_process()->pause();
    store_rules({});
  }
};

TEST_F(LifecycleRuleTest, UnparsableRulesStopOnlyTheirOwnBucket) {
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

TEST_F(LifecycleRuleTest, RulesOfSeveralPagesAllApply) {
  LifecycleRules rules;
  while (rules.size() < 1000) {
    rules.push_back({.id = std::string(50, 'i'),
                     .prefix = fmt::format("tmp/{}", rules.size()),
                     .is_enabled = rules.empty(),
                     .ages = {.object_days = 1}});
  }
  for (const char* name : {"first", "second", "third"}) {
    calls->bucket = name;
    ASSERT_TRUE(calls->create_bucket().ok());
    bucket_id = find_bucket_id(calls->core, name).value_or(BucketId{});
    put_objects("tmp/", 2);
    store_rules(rules);
  }
  world.run_for(kDay + kMaxLateness);
  EXPECT_EQ(counters.object_count, 3);
}

TEST_F(LifecycleRuleTest, GroupThatIsDownStopsNoOtherGroup) {
  put_objects("tmp/", 50);
  store_rule();
  world.run_for(5s);
  // Node 3 shares its rack with node 0, so the groups of node 3 keep a quorum.
  for (const NodeId node : {NodeId{0}, NodeId{1}}) cluster.get_node(node).kill();
  world.run_for(kDay + 3 * kMaxLateness);
  size_t active_count = 0;
  for (int index = 0; index < 50; ++index) {
    active_count += cluster.is_active(cluster.find_group(fmt::format("tmp/{}", index))) ? 1 : 0;
  }
  EXPECT_THAT(active_count, testing::AllOf(testing::Gt(0), testing::Lt(50)));
  EXPECT_EQ(counters.object_count, active_count);
}

TEST_F(LifecycleRuleTest, RowsAreScannedOnlyWhenTheirLimitChanges) {
  store_rule({.object_days = 8});
  world.run_for(8 * kDay);
  put_objects("tmp/", 100);
  world.run_for(4 * kDay);
  // The limit changes after a 32nd to a 16th of the age, and 240 passes have run.
  EXPECT_THAT(counters.scanned_row_count.load(),
              testing::AllOf(testing::Ge(700), testing::Le(2000)));
}

TEST_F(LifecycleRuleTest, EveryDeleteWaitsForTheBudget) {
  start_mass_expiry();
  world.run_for(kDay);
  EXPECT_EQ(count_objects("tmp/"), 200);
  release_deletes();
  world.run_for(kMaxLateness);
  EXPECT_EQ(count_objects("tmp/"), 0);
  EXPECT_GE(charged_bytes, 200 * expiry::kDeleteCostBytes);
}

TEST_F(LifecycleRuleTest, IncompleteUploadsExpire) {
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

TEST_F(LifecycleRuleTest, ReplacementOfAnExpiredObjectStays) {
  EXPECT_EQ(count_replacements_after_expiry(), 200);
}

TEST_F(LifecycleRuleTest, DetectsUnconditionalExpiry) {
  test_hooks.weakened_rule = "unconditional_expiry";
  EXPECT_LT(count_replacements_after_expiry(), 200);
}

TEST_F(LifecycleRuleTest, RemovedRuleStopsAScanInProgress) {
  EXPECT_EQ(count_objects_after_rule_removal(), 200);
}

TEST_F(LifecycleRuleTest, DetectsAScanThatIgnoresRuleChanges) {
  test_hooks.weakened_rule = "expiry_ignores_rule_changes";
  EXPECT_LT(count_objects_after_rule_removal(), 200);
}

TEST_F(LifecycleRuleTest, ExpirerThatWasFrozenWithItsClockAppliesNoRemovedRule) {
  EXPECT_EQ(count_object_deletes_after_freeze(), 0);
}

TEST_F(LifecycleRuleTest, DetectsAPrimaryThatAcceptsAnOutdatedExpiry) {
  test_hooks.weakened_rule = "primary_accepts_outdated_expiry";
  EXPECT_GT(count_object_deletes_after_freeze(), 0);
}

TEST_F(LifecycleRuleTest, RemovalOfARuleFailsWhileAPrimaryMayLackIt) {
  EXPECT_THROW(remove_rules_without_nodes(), S3Error);
}

TEST_F(LifecycleRuleTest, DetectsARemovalThatDoesNotWaitForThePrimaries) {
  test_hooks.weakened_rule = "no_expiry_fence";
  EXPECT_NO_THROW(remove_rules_without_nodes());
}

TEST_F(LifecycleRuleTest, RemovedRuleAbortsNoUpload) {
  for (int index = 0; index < 600; ++index) {
    ASSERT_TRUE(calls->create_upload(fmt::format("tmp/{}", index)).ok());
  }
  store_rule({.upload_days = 1});
  hold_deletes();
  wait_for_held_deletes();
  EXPECT_EQ(count_deletes_after_freeze([&] { return calls->list_uploads()->uploads.size(); }), 0);
}

TEST_F(LifecycleRuleTest, ChangeOfAnotherDocumentSkipsNoObject) {
  start_mass_expiry();
  release_deletes();
  ASSERT_TRUE(world.run_until([&] { return counters.object_count > 0; }, kMaxLateness));
  freeze_expirers();
  write_document(proto::DOCUMENT_CORS, "");
  resume_expirers();
  world.run_for(kMaxLateness);
  EXPECT_EQ(counters.object_count, 200);
  EXPECT_EQ(counters.failure_count, 0);
}

TEST_F(LifecycleRuleTest, ExpiryWithAnUnknownOutcomeIsLogged) {
  const std::string log_path = fmt::format("{}expiry-{}.log", testing::TempDir(), getpid());
  for (size_t node = 0; node < expirers.size(); ++node) restart_expirer(node, log_path);
  start_mass_expiry();
  release_deletes();
  for (const Duration delay : {15s, 0s}) {
    for (sim::NodeServer& node : cluster.get_nodes()) {
      for (sim::SimulatedClient* expirer : expirers) {
        cluster.get_network().set_delay(node.get_host(), expirer->get_host(), delay);
      }
    }
    world.run_for(kDay);
  }
  ASSERT_EQ(count_objects("tmp/"), 0);
  ASSERT_LT(counters.object_count, 200);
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

TEST_F(LifecycleRuleTest, NothingExpiresWithoutTheMonitors) {
  EXPECT_EQ(count_objects_without_monitors(), 20);
}

TEST_F(LifecycleRuleTest, DetectsExpiryWithoutTheMonitors) {
  test_hooks.weakened_rule = "expiry_without_monitors";
  EXPECT_EQ(count_objects_without_monitors(), 0);
}

}  // namespace
}  // namespace picket::gateway
