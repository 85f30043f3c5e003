#include "map/map_store.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <functional>
#include <random>

#include "map/map_codec.h"
#include "proto/map.pb.h"

namespace picket {
namespace {

using testing::ElementsAre;

ClusterMap make_map(uint32_t group_count = 4) {
  ClusterMap map;
  map.cluster_id = 77;
  map.epoch = Epoch{5};
  for (uint32_t node = 0; node < 5; ++node) {
    map.nodes.push_back({1, BootId{node + 1}, "host:7000", node, 1.5, true, true});
  }
  map.groups.assign(group_count, {.primary = NodeId{1},
                                  .interval_epoch = Epoch{3},
                                  .members = {{NodeId{0}, 1}, {NodeId{1}, 1}, {NodeId{2}, 1}}});
  map.groups[1].next_members = {{NodeId{1}, 1}, {NodeId{2}, 1}, {NodeId{3}, 1}};
  map.groups[2].learners = {{NodeId{4}, 1}};
  map.groups[3].former_members = {{NodeId{3}, 1}, {NodeId{4}, 1}};
  map.groups[3].loss_epoch = Epoch{2};
  map.groups[3].losses = {{Epoch{1}, {}}, {Epoch{2}, {Epoch{1}, 7}, true, Version{Epoch{1}, 3}}};
  map.last_bucket_id = BucketId{9};
  map.buckets[BucketId{9}] = {.name = "photos", .deleting = true, .mark_epoch = Epoch{4}};
  map.settings["mark_out_delay_ms"] = "30000";
  map.scrub_id = 2;
  return map;
}

// Changes one group in a new epoch, and returns the delta.
std::string advance_map(ClusterMap& map, uint32_t group) {
  const Epoch base_epoch = std::exchange(map.epoch, Epoch{to_number(map.epoch) + 1});
  map.groups[group].interval_epoch = map.epoch;
  return encode_map_delta(map, base_epoch, {.groups = {GroupId{group}}});
}

TEST(MapCodecTest, RestoresEveryFieldFromASnapshot) {
  const ClusterMap expected = make_map();
  ClusterMap map;
  ASSERT_TRUE(apply_map_delta(encode_map_snapshot(expected), map).ok());
  EXPECT_EQ(map.cluster_id, 77);
  EXPECT_EQ(map.epoch, Epoch{5});
  EXPECT_TRUE(map.nodes == expected.nodes);
  EXPECT_TRUE(map.groups == expected.groups);
  EXPECT_EQ(map.bucket_ids.at("photos"), BucketId{9});
  EXPECT_TRUE(map.buckets.at(BucketId{9}).deleting);
  EXPECT_EQ(map.settings, expected.settings);
  EXPECT_EQ(map.scrub_id, 2);
}

TEST(MapCodecTest, RejectsMapsThatBreakAnInvariantAndKeepsTheOldOne) {
  const std::vector<std::function<void(ClusterMap&)>> defects = {
      [](ClusterMap& map) { map.cluster_id = 78; },
      [](ClusterMap& map) { map.groups[0].primary = NodeId{4}; },
      [](ClusterMap& map) { map.groups[1].primary = NodeId{0}; },
      [](ClusterMap& map) { map.groups[0].members[0].node = NodeId{5}; },
      [](ClusterMap& map) { map.groups[0].members[0].node = NodeId{1}; },
      [](ClusterMap& map) { map.groups[0].members[0].incarnation = 0; },
      [](ClusterMap& map) { map.groups[0].members.clear(); },
      [](ClusterMap& map) { map.groups[0].interval_epoch = Epoch{7}; },
      [](ClusterMap& map) { map.groups[1].next_members.push_back({NodeId{4}, 1}); },
      [](ClusterMap& map) { map.groups.pop_back(); },
      [](ClusterMap& map) { map.nodes.pop_back(); },
      [](ClusterMap& map) { map.nodes[0].weight = std::nan(""); },
      [](ClusterMap& map) { map.nodes[0].boot_id = BootId{7}; },
      [](ClusterMap& map) { map.buckets[BucketId{8}].name = "photos"; },
  };
  for (size_t index = 0; index < defects.size(); ++index) {
    ClusterMap map = make_map();
    ClusterMap next = map;
    next.epoch = Epoch{6};
    defects[index](next);
    EXPECT_EQ(apply_map_delta(encode_map_snapshot(next), map).status().code(),
              StatusCode::kCorruption)
        << "defect " << index;
    EXPECT_EQ(encode_map_snapshot(map), encode_map_snapshot(make_map()));
  }
}

TEST(MapCodecTest, FollowsRebuiltMonitorsThatLackANode) {
  ClusterMap rebuilt_map = make_map();
  ClusterMap map = rebuilt_map;
  map.nodes.push_back(map.nodes.front());
  EXPECT_EQ(apply_map_delta(advance_map(rebuilt_map, 0), map).status().code(),
            StatusCode::kCorruption);
  ASSERT_TRUE(apply_map_delta(encode_map_snapshot(rebuilt_map), map).ok());
  ASSERT_TRUE(apply_map_delta(advance_map(rebuilt_map, 1), map).ok());
  EXPECT_TRUE(map.groups == rebuilt_map.groups);
  EXPECT_TRUE(map.nodes.at(5) == NodeRecord());
}

TEST(MapCodecTest, AcceptsOnlyValidMapsAmongDamagedSnapshots) {
  const std::string snapshot = encode_map_snapshot(make_map());
  std::mt19937 random(1);
  for (int round = 0; round < 20000; ++round) {
    std::string damaged = snapshot;
    damaged[random() % damaged.size()] = static_cast<char>(random());
    if (random() % 4 == 0) damaged.resize(random() % damaged.size());
    ClusterMap map;
    if (!apply_map_delta(damaged, map).ok()) continue;
    ClusterMap copy;
    ASSERT_TRUE(apply_map_delta(encode_map_snapshot(map), copy).ok());
  }
}

TEST(MapStoreTest, RefusesOldDeltasAndGaps) {
  ClusterMap map = make_map();
  MapStore store;
  ASSERT_TRUE(store.apply_delta(encode_map_snapshot(map)).ok());
  const std::string first = advance_map(map, 0);
  const std::string second = advance_map(map, 1);
  EXPECT_EQ(store.apply_delta(second).status().code(), StatusCode::kConditionFailed);
  EXPECT_TRUE(store.apply_delta(first).ok());
  EXPECT_EQ(store.apply_delta(first).status().code(), StatusCode::kConditionFailed);
  EXPECT_EQ(store.get_map().epoch, Epoch{6});
}

TEST(MapStoreTest, MergesEpochsIntoOneDeltaThatTheReaderCanPassOn) {
  ClusterMap map = make_map();
  std::array<MapStore, 3> stores;
  for (MapStore& store : stores) ASSERT_TRUE(store.apply_delta(encode_map_snapshot(map)).ok());
  const std::string first = advance_map(map, 2);
  ASSERT_TRUE(stores[0].apply_delta(first).ok());
  ASSERT_TRUE(stores[2].apply_delta(first).ok());
  ASSERT_TRUE(stores[0].apply_delta(advance_map(map, 0)).ok());
  ASSERT_TRUE(stores[0].apply_delta(advance_map(map, 2)).ok());

  const Result<MapChange> change = stores[1].apply_delta(stores[0].encode_delta(Epoch{5}).view());
  EXPECT_THAT(change->groups, ElementsAre(GroupId{0}, GroupId{2}));
  ASSERT_TRUE(stores[2].apply_delta(stores[1].encode_delta(Epoch{6}).view()).ok());
  EXPECT_TRUE(stores[2].get_map().groups == map.groups);
}

TEST(MapStoreTest, SendsAChangeOfPrimaryInTwoBytesExceptToRelease040) {
  ClusterMap map = make_map(40000);
  MapStore source;
  ASSERT_TRUE(source.apply_delta(encode_map_snapshot(map)).ok());
  const MapStore old_reader = source;
  MapChange change;
  map.epoch = Epoch{6};
  for (uint32_t group = 0; group < map.groups.size(); group += 3) {
    map.groups[group].primary = NodeId{2};
    map.groups[group].interval_epoch = map.epoch;
    change.groups.push_back(GroupId{group});
  }
  ASSERT_TRUE(source.apply_delta(encode_map_delta(map, Epoch{5}, change)).ok());
  for (const uint32_t feature_version : {5, 0, 4, 5}) {
    const Buffer delta = source.encode_delta(Epoch{5}, feature_version);
    MapStore reader = old_reader;
    EXPECT_EQ(reader.apply_delta(delta.view())->groups, change.groups);
    EXPECT_TRUE(reader.get_map().groups == map.groups);
    EXPECT_LE(reader.encode_delta(Epoch{5}, 5).size(), 2 * change.groups.size() + 40);
    if (feature_version == 5) {
      EXPECT_LE(delta.size(), 2 * change.groups.size() + 40);
    } else {
      EXPECT_EQ(delta.view(), encode_map_delta(map, Epoch{5}, change));
    }
  }
}

// Members change and change back, so a reader between two equal records has a different one.
TEST(MapStoreTest, ReadersThatPassMapsOnInAnyOrderHaveTheSourcesRecords) {
  ClusterMap map = make_map(8);
  std::array<MapStore, 6> stores;
  for (MapStore& store : stores) ASSERT_TRUE(store.apply_delta(encode_map_snapshot(map)).ok());
  std::map<Epoch, std::string> snapshots;
  std::mt19937 random(1);
  for (int round = 0; round < 5000; ++round) {
    const uint32_t group = 4 + random() % 4;
    GroupRecord& record = map.groups[group];
    if (random() % 2 == 0) record.members[0].node = NodeId{random() % 2 == 0 ? 0U : 3U};
    record.primary = record.members[random() % kReplicaCount].node;
    ASSERT_TRUE(stores[0].apply_delta(advance_map(map, group)).ok());
    snapshots[map.epoch] = encode_map_snapshot(map);
    for (int step = 0; step < 3; ++step) {
      MapStore& sender = stores[random() % stores.size()];
      MapStore& reader = stores[random() % stores.size()];
      const Epoch known_epoch = reader.get_map().epoch;
      if (known_epoch >= sender.get_map().epoch) continue;
      ASSERT_TRUE(
          reader.apply_delta(sender.encode_delta(known_epoch, 4 + random() % 2).view()).ok());
      ASSERT_EQ(encode_map_snapshot(reader.get_map()), snapshots.at(reader.get_map().epoch));
    }
  }
}

TEST(MapCodecTest, RejectsInvalidPackedPrimariesAndKeepsTheOldMap) {
  ClusterMap old_map = make_map();
  old_map.groups[0].members.pop_back();
  ClusterMap next = old_map;
  proto::MapDelta delta;
  ASSERT_TRUE(delta.ParseFromString(advance_map(next, 2)));
  delta.set_format_version(3);
  const auto apply_words = [&](const std::vector<uint64_t>& words) {
    delta.mutable_packed_primaries()->Assign(words.begin(), words.end());
    ClusterMap map = old_map;
    const StatusCode code = apply_map_delta(delta.SerializeAsString(), map).status().code();
    EXPECT_EQ(encode_map_snapshot(map) != encode_map_snapshot(old_map), code == StatusCode::kOk);
    return code;
  };
  EXPECT_EQ(apply_words({0, 0}), StatusCode::kOk);
  EXPECT_EQ(apply_words({0}), StatusCode::kCorruption) << "truncated";
  EXPECT_EQ(apply_words({0, 6}), StatusCode::kCorruption) << "interval_epoch is 0";
  EXPECT_EQ(apply_words({2, 0}), StatusCode::kCorruption) << "no third member";
  EXPECT_EQ(apply_words({3, 0}), StatusCode::kCorruption) << "not in next_members";
  EXPECT_EQ(apply_words({6, 0}), StatusCode::kCorruption) << "also in packed_groups";
  EXPECT_EQ(apply_words({12, 0}), StatusCode::kCorruption) << "no such group";
  EXPECT_EQ(apply_words({uint64_t{3} << 32, 0}), StatusCode::kCorruption) << "beyond 32 bits";
}

TEST(MapStoreTest, SendsOneCompactSnapshotToAReaderFarBehind) {
  ClusterMap map = make_map(40000);
  MapStore source;
  MapStore reader;
  ASSERT_TRUE(source.apply_delta(encode_map_snapshot(map)).ok());
  ASSERT_TRUE(reader.apply_delta(encode_map_snapshot(map)).ok());
  for (int epoch = 0; epoch < 50000; ++epoch) {
    ASSERT_TRUE(source.apply_delta(advance_map(map, 3)).ok());
  }
  const Buffer delta = source.encode_delta(Epoch{5});
  EXPECT_LE(delta.size(), 16 * map.groups.size());
  EXPECT_THAT(reader.apply_delta(delta.view())->groups, ElementsAre(GroupId{3}));
  EXPECT_EQ(reader.get_map().epoch, map.epoch);
}

}  // namespace
}  // namespace picket
