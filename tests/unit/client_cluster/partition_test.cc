// Partitioned buckets.
#include <fmt/format.h>

#include <set>

#include "base/storage_key.h"
#include "proto/envelope.pb.h"
#include "unit/client_cluster/cluster_fixture.h"

namespace picket {
namespace {

class PartitionTest : public ClusterTest {
 protected:
  PartitionTest() : ClusterTest({.group_count = 40}) {}

  Status create_bucket(uint32_t partition_depth) {
    calls->bucket = "videos";
    return run_call<Status>(world, [&](auto done) {
      calls->core.create_partitioned_bucket(calls->bucket, partition_depth, done);
    });
  }

  // Returns the number of keys that a listing finds, and of the groups that it asks.
  std::pair<size_t, size_t> count_keys_and_groups(const std::string& prefix) {
    std::set<uint32_t> groups;
    cluster.on_message = [&](const sim::MessageView& message) {
      const proto::ListRequest& list = message.envelope.client_request().list();
      if (!list.prefix().empty()) groups.insert(list.groups().begin(), list.groups().end());
    };
    const size_t key_count = calls->list({.prefix = prefix})->objects.size();
    cluster.on_message = nullptr;
    return {key_count, groups.size()};
  }

  // Returns how often a key's version was not above the one in the bucket's predecessor.
  size_t count_version_decreases() {
    std::map<std::string, Version> versions;
    size_t decrease_count = 0;
    for (const uint32_t depth : {0, 1, 2, 0}) {
      EXPECT_TRUE(create_bucket(depth).ok());
      for (int index = 0; index < 30; ++index) {
        const std::string key = fmt::format("a/{}/c", index);
        for (int repeat = 0; repeat <= index % 7 * 3; ++repeat) {
          const Version version = *calls->put(key, "body");
          decrease_count += version <= std::exchange(versions[key], version) ? 1 : 0;
        }
        EXPECT_TRUE(calls->remove(key).ok());
      }
      EXPECT_TRUE(calls->delete_bucket().ok());
    }
    return decrease_count;
  }
};

TEST_F(PartitionTest, ListingOfAPartitionAsksEightGroups) {
  ASSERT_TRUE(create_bucket(2).ok());
  for (int index = 0; index < 120; ++index) {
    ASSERT_TRUE(calls->put(fmt::format("users/{}/{}.jpg", index % 3, index), "photo").ok());
  }
  ASSERT_TRUE(calls->put("users/1", "profile").ok());
  ASSERT_TRUE(calls->put("users/1/", "directory").ok());
  EXPECT_THAT(count_keys_and_groups("users/1/"), testing::Pair(41, 8));
  EXPECT_THAT(count_keys_and_groups("users/1/10"), testing::Pair(5, 8));
  EXPECT_THAT(count_keys_and_groups("users/9/"), testing::Pair(0, 8));
  EXPECT_THAT(count_keys_and_groups("users/1"), testing::Pair(42, 40));
  EXPECT_EQ(calls->get_usage()->object_count, 122);
}

TEST_F(PartitionTest, UploadsOfOnePartitionAreListedCompletedAndReclaimed) {
  ASSERT_TRUE(create_bucket(1).ok());
  std::vector<UploadRef> uploads;
  uploads.reserve(12);
  for (int index = 0; index < 12; ++index) {
    uploads.push_back(*calls->create_upload(fmt::format("user/{}", index)));
  }
  EXPECT_EQ(calls->list_uploads({.prefix = "user/"})->uploads.size(), uploads.size());
  for (size_t index = 0; index < uploads.size(); ++index) {
    const PartRef part = *calls->put_part(uploads[index], 1, make_body(350, index));
    ASSERT_TRUE(calls->complete(uploads[index], {part}).ok());
  }
  for (size_t index = 1; index < uploads.size(); ++index) {
    ASSERT_TRUE(calls->remove(uploads[index].key).ok());
  }
  wait_for_reclaim();
  EXPECT_EQ(calls->get_body(uploads[0].key), make_body(350, 0));
  ASSERT_TRUE(calls->remove(uploads[0].key).ok());
  wait_for_reclaim();
  EXPECT_EQ(count_internal_records(), 0);
}

TEST_F(PartitionTest, VersionsIncreaseWhenANameIsReusedWithAnotherDepth) {
  EXPECT_EQ(count_version_decreases(), 0);
}

TEST_F(PartitionTest, VersionsDecreaseWithoutNewIntervals) {
  test_hooks.weakened_rule = "keep_intervals_across_partition_depths";
  EXPECT_GT(count_version_decreases(), 0);
}

TEST_F(PartitionTest, CreationStartsNoIntervalIfNoBucketWasEverDeleted) {
  const std::vector<GroupRecord> groups = cluster.get_map().groups;
  ASSERT_TRUE(create_bucket(3).ok());
  EXPECT_EQ(cluster.get_map().groups, groups);
}

TEST_F(PartitionTest, HealthWarnsOfALargePartitionUntilItShrinks) {
  ASSERT_TRUE(create_bucket(1).ok());
  const BucketId bucket = cluster.get_map().bucket_ids.at(calls->bucket);
  const auto get_problems = [&] {
    world.run_for(std::chrono::seconds(15));
    proto::AdminRequest request;
    request.mutable_get_status();
    const auto problems = cluster.get_admin().run_command(request)->status().problems();
    return std::vector(problems.begin(), problems.end());
  };
  // Filling one shard is enough.
  const uint64_t shard_hash = find_shard_hashes(bucket, "user/").value()[0];
  std::string key;
  for (int index = 0, count = 0; count < 10'000; ++index) {
    key = fmt::format("user/{}", index);
    if (get_placement_hash(make_storage_key(KeySpace::kObject, bucket, key)) != shard_hash)
      continue;
    const auto call = calls->start_put(key, "");
    if (++count % 50 != 0) continue;
    ASSERT_TRUE(finish_call(world, call).ok());
  }
  EXPECT_THAT(
      get_problems(),
      testing::ElementsAre(testing::HasSubstr("bucket \"videos\" has 10000 objects in group")));
  ASSERT_TRUE(calls->remove(key).ok());
  EXPECT_THAT(get_problems(), testing::IsEmpty());
}

TEST_F(PartitionTest, RefusesADepthAboveSeven) {
  const Status status = create_bucket(8);
  EXPECT_EQ(status.code(), StatusCode::kInvalidArgument);
  EXPECT_THAT(status.message(), testing::HasSubstr("at most 7"));
}

}  // namespace
}  // namespace picket
