#include "base/storage_key.h"

#include <gtest/gtest.h>

#include <set>

namespace picket {
namespace {

constexpr BucketId kBucket{7};

TEST(StorageKey, UploadAndReclaimRecordsArePlacedWithTheirObject) {
  const std::string object = make_storage_key(KeySpace::kObject, kBucket, "a/1.jpg");
  const std::string upload =
      make_storage_key(KeySpace::kUpload, kBucket, "a/1.jpg" + std::string(kUploadIdBytes, 'x'));
  const std::string reclaim = make_reclaim_key(upload, {Epoch{3}, 9});
  ASSERT_TRUE(is_valid_storage_key(upload) && is_valid_storage_key(reclaim));
  EXPECT_EQ(get_placement_hash(upload), get_placement_hash(object));
  EXPECT_EQ(get_placement_hash(reclaim), get_placement_hash(object));
  EXPECT_EQ(get_bucket_id(object), kBucket);
}

TEST(StorageKey, KeyKeepsItsPlacementWhenItsBucketIsCreatedAgain) {
  const auto get_hash = [](BucketId bucket) {
    return get_placement_hash(make_storage_key(KeySpace::kObject, bucket, "a/1.jpg"));
  };
  const BucketId first = make_bucket_id("photos", BucketId{}).value();
  const BucketId other = make_bucket_id("videos", first).value();
  const BucketId second = make_bucket_id("photos", other).value();
  EXPECT_LT(first, other);
  EXPECT_LT(other, second);
  EXPECT_EQ(get_hash(first), get_hash(second));
  EXPECT_NE(get_hash(first), get_hash(other));
}

TEST(StorageKey, BucketIdDoesNotOverflow) {
  const BucketId last = make_bucket_id("photos", BucketId{}, (uint64_t{1} << 39) - 1).value();
  EXPECT_EQ(make_bucket_id("photos", last), std::nullopt);
}

TEST(StorageKey, BucketIdsIncreaseWhateverTheirPartitionDepths) {
  BucketId previous{};
  uint64_t serial_number = 0;
  for (const uint32_t depth : {0, 0, 7, 0, 1, 7, 2, 0}) {
    const BucketId id = make_bucket_id("photos", previous, 1, depth).value();
    EXPECT_GT(id, std::exchange(previous, id));
    EXPECT_EQ(get_partition_depth(id), depth);
    EXPECT_EQ(get_serial_number(id), ++serial_number);
    EXPECT_TRUE(matches_name(id, "photos") && !matches_name(id, "videos"));
  }
  EXPECT_EQ(make_bucket_id("photos", previous, uint64_t{1} << 36), std::nullopt);
}

TEST(StorageKey, AllRecordsOfAPartitionHaveOneOfItsShardHashes) {
  const BucketId bucket = make_bucket_id("photos", BucketId{}, 1, 2).value();
  std::set<uint64_t> hashes;
  for (int index = 0; index < 200; ++index) {
    const std::string key = "users/7/" + std::string(index % 3, '/') + std::to_string(index);
    const std::string object = make_storage_key(KeySpace::kObject, bucket, key);
    const std::string upload =
        make_storage_key(KeySpace::kUpload, bucket, key + std::string(kUploadIdBytes, '/'));
    for (const std::string& other :
         {upload, make_history_key(object, {Epoch{3}, 9}), make_null_pointer_key(object)}) {
      EXPECT_EQ(get_placement_hash(other), get_placement_hash(object));
    }
    hashes.insert(get_placement_hash(object));
  }
  for (const char* prefix : {"users/7/", "users/7/1", "users/7/a/b/"}) {
    const ShardHashes shards = find_shard_hashes(bucket, prefix).value();
    EXPECT_EQ(std::set(shards.begin(), shards.end()), hashes);
  }
  EXPECT_NE(find_shard_hashes(bucket, "users/8/"), find_shard_hashes(bucket, "users/7/"));
  EXPECT_EQ(find_shard_hashes(bucket, "users/7"), std::nullopt);
}

TEST(StorageKey, ShortKeysAndChunksAreNotPartitioned) {
  const BucketId ordinary = make_bucket_id("photos", BucketId{}).value();
  const BucketId partitioned = make_bucket_id("photos", ordinary, 1, 2).value();
  const std::vector<std::pair<KeySpace, std::string>> keys{
      {KeySpace::kObject, "users/7"},
      {KeySpace::kUpload, "users/7" + std::string(kUploadIdBytes, '/')},
      {KeySpace::kPart, "a/b/c"}};
  for (const auto& [space, name] : keys) {
    EXPECT_EQ(get_placement_hash(make_storage_key(space, partitioned, name)),
              get_placement_hash(make_storage_key(space, ordinary, name)));
  }
}

TEST(StorageKey, RejectsMalformedKeys) {
  EXPECT_FALSE(is_valid_storage_key(""));
  EXPECT_FALSE(is_valid_storage_key(make_storage_key(KeySpace::kObject, kBucket, "")));
  EXPECT_FALSE(is_valid_storage_key(make_storage_key(KeySpace::kUpload, kBucket, "short")));
  EXPECT_FALSE(is_valid_storage_key(make_storage_key(KeySpace::kReclaim, kBucket, "short")));
  EXPECT_FALSE(is_valid_storage_key("x12345678key"));
  EXPECT_FALSE(is_valid_storage_key(
      make_storage_key(KeySpace::kObject, kBucket, std::string(kMaxStorageKeyBytes, 'k'))));
}

}  // namespace
}  // namespace picket
