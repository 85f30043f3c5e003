// S17: what a rebuild learns from the disks, and what it does not trust in a backup.
#include <gtest/gtest-spi.h>

#include "base/bucket_id.h"
#include "monitor/recovery/backup_file.h"
#include "rebuild_fixture.h"

namespace picket::test {
namespace {

using testing::Contains;
using testing::HasSubstr;

class OutdatedBackupTest : public RebuildTest {
 protected:
  // Node 0 has a record of the bucket.
  BucketId create_stored_bucket(const std::string& name, uint32_t partition_depth = 0) {
    proto::AdminRequest request;
    request.mutable_create_bucket()->set_name(name);
    request.mutable_create_bucket()->set_partition_depth(partition_depth);
    const uint64_t id = run_command(request)->bucket().bucket_id();
    nodes[0].boot_request.add_bucket_ids(id);
    return BucketId{id};
  }

  // The nodes below `first_id` stay down, and the rebuild is then forced.
  void rebuild_after_power_loss(const std::string& backup, uint32_t first_id = 0) {
    for (ScriptedNode& node : nodes) node.boot_request.set_last_boot_id(node.boot->boot_id());
    lose_power_and_monitors();
    admin = &add_client(true);
    start_nodes(first_id, 6);
    const Status status = rebuild(backup, /*force=*/first_id != 0);
    EXPECT_TRUE(status.ok()) << status.message();
    world.run_for(5s);
  }

  Status change_document(BucketId bucket, proto::DocumentKind kind, const std::string& text) {
    proto::AdminRequest request;
    request.mutable_change_document()->set_known_epoch(to_number(map.epoch));
    proto::BucketDocument& document = *request.mutable_change_document()->mutable_document();
    document.set_bucket_id(to_number(bucket));
    document.set_kind(kind);
    document.set_text(text);
    return run_command(request).status();
  }

  Status put_public_policy(BucketId bucket) {
    return change_document(bucket, proto::DOCUMENT_POLICY, "policy");
  }

  // Returns whether `node lost` retires a disk that the backup lacks, after that has returned.
  bool retires_returned_disk() {
    const std::string backup = get_backup();
    nodes[0].host.cut_power();
    nodes[0].boot_request.clear_cluster_id();
    nodes[0].boot_request.clear_incarnation();
    start_nodes(0, 1);
    const uint32_t disk_incarnation = nodes[0].boot->incarnation();
    rebuild_after_power_loss(backup, 1);
    const auto declare_lost = [this] {
      EXPECT_TRUE(
          wait_until([this] { return change_node(0, proto::NODE_DECLARE_LOST).ok(); }, 60s));
    };
    declare_lost();
    const bool is_repeated = map.nodes[0].incarnation == disk_incarnation;
    start_nodes(0, 1);
    nodes[0].host.cut_power();
    declare_lost();
    EXPECT_NE(map.nodes[0].incarnation, nodes[0].boot->incarnation());
    return !is_repeated;
  }

  // The first page is from a leader that then crashes.
  Result<std::string> download_across_leaders() {
    for (int index = 0; index < 600; ++index) {
      proto::AdminRequest request;
      request.mutable_put_access_key()->set_id("key" + std::to_string(index));
      request.mutable_put_access_key()->set_secret("secret");
      proto::Grant& grant = *request.mutable_put_access_key()->add_grants();
      grant.set_right(proto::RIGHT_GET);
      grant.set_bucket("photos");
      grant.set_prefix(std::string(1000, 'p'));
      EXPECT_TRUE(run_command(request).ok());
    }
    return download_backup(1, [this](const proto::AdminRequest& request) {
      Result<proto::AdminResult> page = run_command(request);
      if (request.get_backup().offset() != 0) return page;
      EXPECT_LT(page->backup().size(), page->backup_size());
      monitor_hosts[*find_leader()]->kill_process();
      EXPECT_TRUE(create_bucket("photos").ok());
      EXPECT_TRUE(run_command(request).ok());
      return page;
    });
  }
};

TEST_F(OutdatedBackupTest, DownloadFailsIfItsPagesAreOfTwoLeaders) {
  EXPECT_EQ(download_across_leaders().status().code(), StatusCode::kNotFound);
  const auto run = [this](const proto::AdminRequest& request) { return run_command(request); };
  EXPECT_EQ(*download_backup(2, run), get_backup());
}

TEST_F(OutdatedBackupTest, DetectsADownloadWithoutItsCheck) {
  test_hooks.weakened_rule = "backup_without_check";
  MonitorState state;
  EXPECT_EQ(load_backup(*download_across_leaders(), state).code(), StatusCode::kCorruption);
}

// The disks have the epoch of a rebuild that was ahead of the clock, and store no later one.
TEST_F(OutdatedBackupTest, RebuildsFromTheSameDisksRepeatNoEpoch) {
  const std::string backup = get_backup();
  std::map<uint32_t, proto::BootRequest> disks;
  const auto rebuild_from_same_disks = [&] {
    lose_power_and_monitors();
    for (ScriptedNode& node : nodes) {
      node.boot_request =
          disks.try_emplace(node.boot_request.node(), node.boot_request).first->second;
      node.boot_request.set_last_map_epoch(uint64_t{1} << 42);
    }
    admin = &add_client(true);
    start_nodes(0, 6);
    EXPECT_TRUE(rebuild(backup, /*force=*/false).ok());
    world.run_for(5s);
    return to_number(map.epoch);
  };
  const uint64_t first_epoch = rebuild_from_same_disks();
  EXPECT_GT(rebuild_from_same_disks(), first_epoch + 1000);
}

TEST_F(OutdatedBackupTest, NoIncarnationIsIssuedTwice) { EXPECT_TRUE(retires_returned_disk()); }

TEST_F(OutdatedBackupTest, DetectsARepeatedIncarnation) {
  test_hooks.weakened_rule = "rebuild_repeats_incarnations";
  EXPECT_FALSE(retires_returned_disk());
}

TEST_F(OutdatedBackupTest, SecondRebuildFindsABucketWithALowerIdThanItsBackupHas) {
  const std::string older_backup = get_backup();
  create_stored_bucket("albums", /*partition_depth=*/2);
  nodes[0].boot_request.clear_bucket_ids();
  const std::string newer_backup = get_backup();
  rebuild_after_power_loss(older_backup);
  const BucketId id = create_stored_bucket("photos");
  rebuild_after_power_loss(newer_backup);
  ASSERT_TRUE(restore_bucket_name("photos").ok());
  EXPECT_EQ(map.bucket_ids.at("photos"), id);
}

TEST_F(OutdatedBackupTest, SecondRebuildRecoversNoBucketThatItsBackupHasDeleted) {
  rebuild_after_power_loss(get_backup());
  create_stored_bucket("photos");
  ASSERT_TRUE(remove_bucket(mark_bucket("photos")).ok());
  const BucketId id = create_stored_bucket("photos");
  const std::string backup = get_backup();
  for (int count = 0; count < 2; ++count) rebuild_after_power_loss(backup);
  EXPECT_THAT(map.bucket_ids, testing::ElementsAre(testing::Pair("photos", id)));
}

TEST_F(OutdatedBackupTest, ForcedRebuildWaitsForANodeThatListsItsBuckets) {
  const std::string backup = get_backup();
  const BucketId id = create_stored_bucket("photos");
  lose_power_and_monitors();
  nodes[0].boot_request.set_is_listing_buckets(true);
  start_nodes(0, 5);
  EXPECT_THAT(rebuild(backup, /*force=*/true).message(), HasSubstr("node 0 is still listing"));
  nodes[0].boot_request.set_is_listing_buckets(false);
  world.run_for(1s);
  ASSERT_TRUE(rebuild(backup, /*force=*/true).ok());
  EXPECT_TRUE(map.buckets.contains(id));
}

TEST_F(OutdatedBackupTest, LateDiskBringsItsBucketsAndTheirVersioning) {
  const BucketId deleted_id = create_stored_bucket("deleted");
  ASSERT_TRUE(remove_bucket(mark_bucket("deleted")).ok());
  const BucketId versioned_id = create_stored_bucket("versioned");
  const std::string backup = get_backup();
  nodes[0].boot_request.add_versioned_bucket_ids(to_number(versioned_id));
  const BucketId id = create_stored_bucket("photos");
  rebuild_after_power_loss(backup, 1);
  ASSERT_FALSE(map.buckets.contains(id));
  nodes[0].boot_request.set_is_listing_buckets(true);
  start_nodes(0, 1);
  EXPECT_FALSE(nodes[0].boot);
  nodes[0].boot_request.set_is_listing_buckets(false);
  ASSERT_TRUE(wait_until([this] { return nodes[0].boot.has_value(); }, 10s));
  ASSERT_TRUE(restore_bucket_name("photos").ok());
  EXPECT_EQ(map.bucket_ids.at("photos"), id);
  EXPECT_EQ(put_public_policy(id).code(), StatusCode::kPermissionDenied);
  EXPECT_FALSE(map.buckets.contains(deleted_id));
  EXPECT_EQ(map.buckets.at(versioned_id).versioning, Versioning::kEnabled);
}

TEST_F(OutdatedBackupTest, LateDiskTakesANameOnlyFromAnEarlierBucket) {
  ASSERT_TRUE(create_bucket("photos").ok());
  const std::string backup = get_backup();
  ASSERT_TRUE(remove_bucket(mark_bucket("photos")).ok());
  const BucketId id = create_stored_bucket("photos");
  const BucketId omitted_id = create_stored_bucket("albums");
  rebuild_after_power_loss(backup, 1);
  ASSERT_TRUE(create_bucket("albums").ok());
  const BucketId later_id = map.bucket_ids.at("albums");
  const BucketId served_id = map.bucket_ids.at("photos");
  start_nodes(0, 1);
  EXPECT_EQ(create_bucket("photos").code(), StatusCode::kUnavailable);
  // The earlier bucket may have got objects since the rebuild.
  EXPECT_THAT(restore_bucket_name("photos").message(), testing::HasSubstr("since the rebuild"));
  ASSERT_TRUE(remove_bucket(mark_bucket(map.buckets.at(served_id).name)).ok());
  for (const char* name : {"photos", "albums"}) ASSERT_TRUE(restore_bucket_name(name).ok());
  EXPECT_EQ(map.bucket_ids.at("photos"), id);
  EXPECT_EQ(map.bucket_ids.at("albums"), later_id);
  EXPECT_TRUE(map.buckets.contains(omitted_id));
}

TEST_F(OutdatedBackupTest, BucketThatHasServedRegainsItsNameFromALateDisk) {
  ASSERT_TRUE(create_bucket("photos").ok());
  const std::string backup = get_backup();
  ASSERT_TRUE(remove_bucket(mark_bucket("photos")).ok());
  const BucketId late_id = create_stored_bucket("photos");
  rebuild_after_power_loss(backup, 1);
  const BucketId served_id = map.bucket_ids.at("photos");
  start_nodes(0, 1);
  ASSERT_FALSE(restore_bucket_name("photos").ok());
  ASSERT_TRUE(remove_bucket(mark_bucket(map.buckets.at(late_id).name)).ok());
  EXPECT_EQ(create_bucket("photos").code(), StatusCode::kUnavailable);
  ASSERT_TRUE(restore_bucket_name("photos").ok());
  EXPECT_EQ(map.bucket_ids.at("photos"), served_id);
}

TEST_F(OutdatedBackupTest, SecondLateDiskReplacesNoBucketOfTheFirst) {
  const std::string backup = get_backup();
  const BucketId first_id = create_stored_bucket("photos");
  ASSERT_TRUE(remove_bucket(mark_bucket("photos")).ok());
  ASSERT_TRUE(create_bucket("photos").ok());
  nodes[1].boot_request.add_bucket_ids(to_number(map.bucket_ids.at("photos")));
  rebuild_after_power_loss(backup, 2);
  start_nodes(0, 1);
  ASSERT_TRUE(restore_bucket_name("photos").ok());
  ASSERT_EQ(map.bucket_ids.at("photos"), first_id);
  start_nodes(1, 2);
  EXPECT_THAT(restore_bucket_name("photos").message(), HasSubstr("since the rebuild"));
}

TEST_F(OutdatedBackupTest, LateDiskThatCannotListItsBucketsBoots) {
  rebuild_after_power_loss(get_backup(), 1);
  nodes[0].boot_request.set_is_listing_buckets(true);
  start_nodes(0, 1);
  EXPECT_TRUE(wait_until([this] { return nodes[0].boot.has_value(); }, 2min));
}

TEST_F(OutdatedBackupTest, DetectsALateDiskThatIsIgnored) {
  test_hooks.weakened_rule = "ignore_late_disks";
  const std::string backup = get_backup();
  const BucketId id = create_stored_bucket("photos");
  rebuild_after_power_loss(backup, 1);
  start_nodes(0, 1);
  EXPECT_FALSE(map.buckets.contains(id));
}

TEST_F(OutdatedBackupTest, EachBucketRefusesAPublicPolicyUntilItsBlockIsChanged) {
  const BucketId opened_id = create_stored_bucket("opened");
  const BucketId closed_id = create_stored_bucket("closed");
  ASSERT_TRUE(put_public_policy(opened_id).ok());
  rebuild_after_power_loss(get_backup());
  EXPECT_THAT(put_public_policy(opened_id).message(), HasSubstr("put that block again"));
  ASSERT_TRUE(change_document(opened_id, proto::DOCUMENT_PUBLIC_ACCESS_BLOCK, "").ok());
  EXPECT_TRUE(put_public_policy(opened_id).ok());
  EXPECT_EQ(put_public_policy(closed_id).code(), StatusCode::kPermissionDenied);
  EXPECT_THAT(get_status().problems(), testing::Not(Contains(HasSubstr("suspended"))));
}

TEST_F(OutdatedBackupTest, CorsRulesAreSuspended) {
  ASSERT_TRUE(change_document(create_stored_bucket("photos"), proto::DOCUMENT_CORS, "rules").ok());
  rebuild_after_power_loss(get_backup());
  EXPECT_THAT(get_status().problems(), Contains(HasSubstr("the CORS rules of \"photos\"")));
}

TEST_F(OutdatedBackupTest, ReplicationNeedsANewCheckOfItsDestination) {
  proto::AdminRequest request;
  proto::ReplicationState& state = *request.mutable_change_replication() = add_replication();
  rebuild_after_power_loss(get_backup());
  ASSERT_TRUE(put_destination().ok());
  EXPECT_NE(get_replication().checked_url(), kDestinationUrl);
  // A gateway that kept running may have any of the lost monitors' revisions.
  for (uint64_t revision = 1; revision <= 3; ++revision) {
    state.set_revision(revision);
    EXPECT_EQ(run_command(request).status().code(), StatusCode::kConditionFailed);
  }
}

// The backup is from before an upgrade. The parameter adds to a disk what shows the new version.
using AddEvidence = void (*)(proto::BootRequest&);

class UpgradeBackupTest : public OutdatedBackupTest,
                          public testing::WithParamInterface<AddEvidence> {
 protected:
  void SetUp() override {
    settings.max_feature_version = kMinFeatureVersion;
    OutdatedBackupTest::SetUp();
    backup = get_backup();
    GetParam()(nodes[0].boot_request);
  }

  std::string backup;
};

TEST_P(UpgradeBackupTest, RebuildKeepsTheVersionAndRefusesAnOlderNode) {
  nodes[5].boot_request.set_feature_version(kMinFeatureVersion);
  rebuild_after_power_loss(backup);
  EXPECT_EQ(map.feature_version, kVersioningFeatureVersion);
  EXPECT_FALSE(nodes[5].boot);
}

TEST_P(UpgradeBackupTest, LateDiskRaisesTheVersion) {
  rebuild_after_power_loss(backup, 1);
  start_nodes(0, 1);
  EXPECT_EQ(map.feature_version, kVersioningFeatureVersion);
}

INSTANTIATE_TEST_SUITE_P(Disks, UpgradeBackupTest,
                         testing::Values<AddEvidence>(
                             [](proto::BootRequest& disk) { disk.set_stored_feature_version(5); },
                             [](proto::BootRequest& disk) { disk.add_versioned_bucket_ids(1); },
                             [](proto::BootRequest& disk) { disk.set_max_base_group(0); },
                             [](proto::BootRequest& disk) {
                               disk.add_bucket_ids(to_number(
                                   *make_bucket_id("photos", {}, 1, /*partition_depth=*/1)));
                             }));

// The disks are those of release 0.5.0, and hold nothing that needs its feature version. They look
// the same as in a cluster whose absent node still runs release 0.4.0.
class OldReleaseBackupTest : public OutdatedBackupTest {
 protected:
  void SetUp() override {
    settings.max_feature_version = kMinFeatureVersion;
    OutdatedBackupTest::SetUp();
  }
};

TEST_F(OldReleaseBackupTest, KnownIssueRebuildKeepsTheFeatureVersionWhileANodeIsAbsent) {
  const std::string backup = get_backup();
  settings.max_feature_version = kVersioningFeatureVersion;
  ASSERT_TRUE(wait_until([&] { return map.feature_version == kVersioningFeatureVersion; }, 30s));
  rebuild_after_power_loss(backup, 1);
  world.run_for(30s);
  const bool has_version = map.feature_version == kVersioningFeatureVersion;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_version), "has_version");
  start_nodes(0, 1);
  EXPECT_TRUE(wait_until([&] { return map.feature_version == kVersioningFeatureVersion; }, 30s));
}

TEST_F(OutdatedBackupTest, MonitorRefusesARebuildAboveItsFeatureVersion) {
  const std::string backup = get_backup();
  lose_power_and_monitors();
  nodes[0].boot_request.set_stored_feature_version(kFeatureVersion + 1);
  start_nodes(0, 6);
  EXPECT_THAT(rebuild(backup).message(), HasSubstr("upgrade the monitors"));
}

}  // namespace
}  // namespace picket::test
