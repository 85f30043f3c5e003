// S20a: the ranges of group ids, and maps with splits.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "map/map_codec.h"
#include "map/map_store.h"
#include "proto/map.pb.h"

namespace picket {
namespace {

TEST(GroupLayout, LiveGroupsPartitionTheHashAfterEverySplit) {
  for (const uint32_t initial_count : {1U, 3U, 7U, 16U}) {
    for (GroupLayout layout{initial_count, 0}; layout.split_count < 120; ++layout.split_count) {
      std::set<uint32_t> indexes;
      uint64_t next_hash = 0;
      for (uint32_t root = 0; root < initial_count; ++root) {
        for (const GroupId group : layout.list_live_descendants(GroupId{root})) {
          const HashRange range = layout.get_range(group);
          ASSERT_EQ(range.first, std::exchange(next_hash, range.last + 1));
          ASSERT_EQ(layout.find_group(range.first), group);
          ASSERT_EQ(layout.find_group(range.last), group);
          ASSERT_EQ(layout.get_id(layout.get_index(group)), group);
          indexes.insert(layout.get_index(group));
        }
      }
      ASSERT_EQ(next_hash, 0);
      ASSERT_EQ(indexes.size(), layout.count_live_groups());
      ASSERT_LT(*indexes.rbegin(), layout.count_live_groups());
    }
  }
}

TEST(GroupLayout, RelativesAgreeWithRanges) {
  const GroupLayout layout{3, 10};
  for (uint32_t number = 0; number < 100; ++number) {
    const GroupId group{number};
    const HashRange range = layout.get_range(group);
    EXPECT_EQ(layout.get_index(group), layout.get_index(layout.find_group(range.first)));
    for (const GroupId child : layout.get_children(group)) {
      EXPECT_EQ(layout.find_parent(child), group);
      EXPECT_EQ(layout.get_min_split_count(child), number + 1);
    }
    const std::vector<GroupId> ancestors = layout.list_ancestors(group);
    for (uint32_t other = 0; other < number; ++other) {
      const bool is_ancestor = layout.get_range(GroupId{other}).contains(range.first);
      EXPECT_EQ(layout.is_ancestor(GroupId{other}, group), is_ancestor);
      EXPECT_EQ(layout.overlaps(group, GroupId{other}), is_ancestor);
      EXPECT_EQ(std::ranges::count(ancestors, GroupId{other}), is_ancestor ? 1 : 0);
    }
  }
}

class SplitMapTest : public testing::Test {
 protected:
  SplitMapTest() {
    map.nodes.resize(2, {.incarnation = 1});
    for (const NodeId node : {NodeId{0}, NodeId{1}}) {
      map.groups.push_back({.primary = node, .interval_epoch = Epoch{1}, .members = {{node, 1}}});
    }
    EXPECT_TRUE(store.apply_delta(encode_map_snapshot(map)).ok());
  }

  // Returns the delta.
  std::string split_next_group() {
    const GroupId parent{map.split_count};
    const auto [lower, upper] = map.get_layout().get_children(parent);
    const Epoch base_epoch = std::exchange(map.epoch, Epoch{to_number(map.epoch) + 1});
    GroupRecord& record = map.groups[map.get_layout().get_index(parent)];
    record.interval_epoch = map.epoch;
    map.groups.push_back(GroupRecord(record));
    ++map.split_count;
    return encode_map_delta(map, base_epoch, {.groups = {parent, lower, upper}});
  }

  ClusterMap map{.cluster_id = 5, .epoch = Epoch{1}};
  MapStore store;
};

TEST_F(SplitMapTest, ReaderSkipsSeveralDoublingsWithOneDelta) {
  ClusterMap reader = map;
  for (int count = 0; count < 7; ++count) ASSERT_TRUE(store.apply_delta(split_next_group()).ok());
  const auto applied = apply_map_delta(store.encode_delta(reader.epoch).view(), reader);
  ASSERT_TRUE(applied.ok());
  EXPECT_FALSE(applied->is_snapshot);
  EXPECT_TRUE(std::ranges::equal(applied->change.groups, map.get_group_ids()));
  EXPECT_EQ(reader.get_layout(), (GroupLayout{2, 7}));
  EXPECT_EQ(reader.groups, map.groups);
}

TEST_F(SplitMapTest, OnlyMapsWithSplitsHaveFormatVersion3) {
  proto::MapDelta delta;
  ASSERT_TRUE(delta.ParseFromString(encode_map_snapshot(map)));
  EXPECT_EQ(delta.format_version(), 1);
  ASSERT_TRUE(store.apply_delta(split_next_group()).ok());

  map.buckets[BucketId{1}] = {.name = "photos"};
  map.last_bucket_id = BucketId{1};
  const Epoch base_epoch = std::exchange(map.epoch, Epoch{9});
  const std::string bytes =
      encode_map_delta(map, base_epoch, {.has_globals = true, .buckets = {{BucketId{1}}}});
  ASSERT_TRUE(delta.ParseFromString(bytes));
  EXPECT_EQ(delta.format_version(), 3);
  const Result<MapChange> change = store.apply_delta(bytes);
  ASSERT_TRUE(change.ok());
  EXPECT_EQ(change->buckets, std::vector{BucketId{1}});
  EXPECT_EQ(store.get_map().get_layout(), map.get_layout());
}

TEST_F(SplitMapTest, DeltaWithoutBothChildrenIsRejected) {
  split_next_group();
  const std::string delta = encode_map_delta(map, Epoch{1}, {.groups = {GroupId{2}}});
  EXPECT_EQ(store.apply_delta(delta).status().code(), StatusCode::kCorruption);
}

TEST_F(SplitMapTest, OnlyASnapshotLowersTheSplitCount) {
  ClusterMap rebuilt = map;
  ASSERT_TRUE(store.apply_delta(split_next_group()).ok());
  rebuilt.epoch = Epoch{100};
  const MapChange change{.groups = {GroupId{0}, GroupId{1}}};
  EXPECT_FALSE(store.apply_delta(encode_map_delta(rebuilt, Epoch{1}, change)).ok());
  ASSERT_TRUE(store.apply_delta(encode_map_snapshot(rebuilt)).ok());
  EXPECT_EQ(store.get_map().split_count, 0);
  EXPECT_EQ(store.get_map().groups, rebuilt.groups);
}

}  // namespace
}  // namespace picket
