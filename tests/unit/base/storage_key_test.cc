#include "base/storage_key.h"

#include <gtest/gtest.h>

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
