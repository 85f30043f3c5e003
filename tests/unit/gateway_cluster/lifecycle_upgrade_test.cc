// The ages that gateways of release 0.4.0 have recorded.
#include "gateway/configuration/document_import.h"
#include "unit/gateway_cluster/lifecycle_fixture.h"

namespace picket::gateway {
namespace {

using namespace std::chrono_literals;

class LifecycleUpgradeTest : public LifecycleTest {
 protected:
  // 20 objects and an upload have been under a rule of 3 days for one day.
  void SetUp() override {
    LifecycleTest::SetUp();
    progress.set_group_count(static_cast<uint32_t>(cluster.get_map().groups.size()));
    auto& versions = *progress.add_checkpoints()->mutable_versions();
    for (int index = 0; index < 20; ++index) {
      const std::string key = fmt::format("tmp/{}", index);
      set_version(versions[to_number(cluster.find_group(key))], *calls->put(key, "old"));
    }
    (*progress.mutable_upload_times_ms())[calls->create_upload("tmp/upload")->upload_id] = 0;
    first_listing_time = world.get_time();
    world.run_for(kDay);
    ASSERT_TRUE(get_records().create_bucket().ok());
    store_progress();
    const LifecycleRules rules{
        {.prefix = "tmp/", .is_enabled = true, .ages = {.object_days = 3, .upload_days = 3}}};
    proto::AdminRequest request;
    *request.mutable_change_document() = make_document_change(
        {bucket_id, proto::DOCUMENT_LIFECYCLE},
        *parse_document(proto::DOCUMENT_LIFECYCLE, format_lifecycle_rules(rules)));
    ASSERT_TRUE(finish_task(run_monitor_command(writer->client.get_core(), request)).ok());
  }

  UploadCalls get_records() { return {{world, calls->core, std::string(kConfigurationBucket)}}; }

  void store_progress() {
    progress.set_elapsed_ms(to_milliseconds(world.get_time() - first_listing_time));
    ASSERT_TRUE(get_records()
                    .put(expiry::make_progress_key(bucket_id, "tmp/"), progress.SerializeAsString())
                    .ok());
  }

  size_t count_remaining_at(Duration age) {
    run_until_time(first_listing_time + age);
    return count_objects("tmp/") + calls->list_uploads()->uploads.size();
  }

  size_t count_remaining_beside_old_gateway() {
    while (world.get_time() < first_listing_time + 2 * kDay + kDay / 2) {
      world.run_for(10s);
      store_progress();
    }
    return count_remaining_at(3 * kDay - 1s);
  }

  size_t count_remaining_under_new_rule() {
    // The action for uploads keeps its recorded ages.
    store_rules({{.prefix = "tmp/", .is_enabled = true, .ages = {.upload_days = 30}}});
    store_rule({.object_days = 1, .upload_days = 30});
    return count_remaining_at(2 * kDay - 1s);
  }

  proto::ExpiryProgress progress;
  Duration first_listing_time{};
};

TEST_F(LifecycleUpgradeTest, RecordedAgesGoOnAcrossRestartsAndRuleChanges) {
  put_objects("tmp/new", 5);
  world.run_for(kDay);
  restart_expirers();
  store_rule({.object_days = 3, .upload_days = 3});
  EXPECT_EQ(count_remaining_at(3 * kDay - 1s), 26);
  EXPECT_EQ(count_remaining_at(3 * kDay + 2 * kMaxLateness), 5);
}

TEST_F(LifecycleUpgradeTest, TimeThatAnOldGatewayAddsCountsOnce) {
  EXPECT_EQ(count_remaining_beside_old_gateway(), 21);
  EXPECT_EQ(count_remaining_at(3 * kDay + 2 * kMaxLateness), 0);
}

TEST_F(LifecycleUpgradeTest, DetectsTimeThatCountsTwice) {
  test_hooks.weakened_rule = "gateway_time_counts_twice";
  EXPECT_EQ(count_remaining_beside_old_gateway(), 0);
}

TEST_F(LifecycleUpgradeTest, RemovingAnActionDiscardsItsRecordedAges) {
  EXPECT_EQ(count_remaining_under_new_rule(), 21);
}

TEST_F(LifecycleUpgradeTest, DetectsRecordedAgesOfARemovedAction) {
  test_hooks.weakened_rule = "outdated_gateway_ages";
  EXPECT_EQ(count_remaining_under_new_rule(), 1);
}

}  // namespace
}  // namespace picket::gateway
