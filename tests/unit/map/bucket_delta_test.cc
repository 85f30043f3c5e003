// Deltas that carry only the buckets that changed.
#include <gmock/gmock.h>

#include <random>

#include "map/map_codec.h"
#include "map/map_store.h"
#include "proto/map.pb.h"

namespace picket {
namespace {

class BucketDeltaTest : public testing::Test {
 protected:
  // Creates bucket `name` or, if it exists, deletes it.
  BucketId toggle_bucket(const std::string& name) {
    if (const auto old = map_.bucket_ids.extract(name)) {
      map_.buckets.erase(old.mapped());
      return old.mapped();
    }
    map_.last_bucket_id = BucketId{to_number(map_.last_bucket_id) + 1};
    map_.buckets[map_.last_bucket_id] = {.name = name};
    return map_.bucket_ids[name] = map_.last_bucket_id;
  }

  std::string issue_epoch(std::vector<BucketId> ids) {
    const Epoch base_epoch = std::exchange(map_.epoch, Epoch{to_number(map_.epoch) + 1});
    return encode_map_delta(map_, base_epoch, {.has_globals = true, .buckets = std::move(ids)});
  }

  ClusterMap map_{.cluster_id = 1, .epoch = Epoch{1}};
};

TEST_F(BucketDeltaTest, ReadersOfAnyLagReachTheSameMap) {
  MapStore source;
  std::array<MapStore, 6> readers;
  ASSERT_TRUE(source.apply_delta(encode_map_snapshot(map_)).ok());
  std::mt19937 random(1);
  for (int step = 0; step < 2000; ++step) {
    const BucketId id = toggle_bucket(std::to_string(random() % 8));
    ASSERT_TRUE(source.apply_delta(issue_epoch({id})).ok());
    const size_t index = random() % readers.size();
    MapStore& reader = readers[index];
    const Epoch known_epoch{to_number(reader.get_map().epoch) * (random() % 2 + 99) / 100};
    const std::string delta(source.encode_delta(known_epoch).view());
    ASSERT_TRUE(reader.apply_delta(delta).ok());
    ASSERT_EQ(encode_map_snapshot(reader.get_map()), encode_map_snapshot(map_));
    ASSERT_EQ(reader.get_map().bucket_ids, map_.bucket_ids);
  }
}

TEST_F(BucketDeltaTest, ACreationCostsTheSameAtAnyBucketCount) {
  while (map_.buckets.size() < 9900) toggle_bucket("bucket-" + std::to_string(map_.buckets.size()));
  MapStore source;
  ASSERT_TRUE(source.apply_delta(encode_map_snapshot(map_)).ok());
  ASSERT_TRUE(source.apply_delta(issue_epoch({toggle_bucket("photos")})).ok());
  EXPECT_LT(source.encode_delta(Epoch{1}).size(), 100);
}

TEST_F(BucketDeltaTest, RefusesASecondBucketOfOneNameAndChangesNothing) {
  toggle_bucket("photos");
  ClusterMap reader = map_;
  const std::string snapshot = encode_map_snapshot(reader);
  toggle_bucket("photos");
  const std::string delta = issue_epoch({toggle_bucket("photos")});
  EXPECT_EQ(apply_map_delta(delta, reader).status().code(), StatusCode::kCorruption);
  EXPECT_EQ(encode_map_snapshot(reader), snapshot);
}

}  // namespace
}  // namespace picket
