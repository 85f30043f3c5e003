// The ids of sets, their encoding in maps, and the choice of their holders.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "map/fragment_placement.h"
#include "map/fragment_sets.h"
#include "map/map_codec.h"
#include "map/map_store.h"
#include "map/split_record.h"
#include "proto/map.pb.h"

namespace picket {
namespace {

constexpr ErasureCode kCode{6, 3};

TEST(SetLayout, SetsPartitionTheGroupsAfterEverySplit) {
  for (const uint32_t initial_count : {1U, 7U, 16U, 17U, 48U, 53U}) {
    for (GroupLayout groups{initial_count, 0}; groups.split_count < 400; ++groups.split_count) {
      const SetLayout layout(groups);
      std::set<GroupId> seen_groups;
      std::set<uint32_t> indexes;
      for (const SetId set : layout.get_live_ids()) {
        indexes.insert(layout.get_index(set));
        const std::vector<GroupId> own_groups = layout.list_groups(set);
        ASSERT_LT(own_groups.size(), 2 * SetLayout::kWidth);
        uint64_t next_hash = layout.get_range(set).first;
        for (const GroupId group : own_groups) {
          ASSERT_TRUE(groups.is_live(group) && seen_groups.insert(group).second);
          ASSERT_EQ(layout.find_set(group), set);
          ASSERT_EQ(groups.get_range(group).first, next_hash);
          next_hash = groups.get_range(group).last + 1;
        }
        ASSERT_EQ(next_hash, layout.get_range(set).last + 1);
        if (const auto parent = layout.find_parent(set)) {
          ASSERT_TRUE(layout.get_range(*parent).contains(layout.get_range(set).first));
          ASSERT_TRUE(layout.get_range(*parent).contains(layout.get_range(set).last));
        }
      }
      ASSERT_EQ(seen_groups.size(), groups.count_live_groups());
      ASSERT_EQ(indexes.size(), layout.count_live_sets());
      ASSERT_EQ(*indexes.rbegin() + 1, layout.count_live_sets());
    }
  }
}

// Four nodes, 20 groups and two sets with the code 2+2.
ClusterMap make_map() {
  ClusterMap map{.cluster_id = 1, .epoch = Epoch{5}};
  map.nodes.assign(4, {.incarnation = 1});
  map.groups.assign(20, {.interval_epoch = Epoch{1}, .members = {{NodeId{0}, 1}}});
  map.erasure_code = {2, 2};
  map.erasure_mode = ErasureMode::kCoding;
  map.sets.resize(2);
  map.sets[0] = {Epoch{4}, true, {{NodeId{3}, 1}, {NodeId{2}, 1}, {NodeId{1}, 1}, {NodeId{0}, 1}}};
  map.sets[0].former_holders = {{{NodeId{1}, 1}, {{2, 2}, 0}}, {{NodeId{2}, 1}, {{1, 3}, 0}}};
  return map;
}

TEST(SetCodec, MergedDeltasCarrySplitSetsAndTheMode) {
  ClusterMap map = make_map();
  MapStore store;
  ASSERT_TRUE(store.apply_delta(encode_map_snapshot(map)).ok());
  ClusterMap reader = store.get_map();
  while (map.split_count < 40) {
    const Epoch base_epoch = std::exchange(map.epoch, Epoch{to_number(map.epoch) + 1});
    const auto children = map.get_layout().get_children(GroupId{map.split_count});
    const uint32_t old_end_id = map.get_set_layout().get_end_id();
    split_next_record(map, map.epoch);
    map.erasure_mode = ErasureMode::kReplicas;
    MapChange change{.groups = {children[0], children[1]}, .has_globals = true};
    for (uint32_t id = old_end_id; id < map.get_set_layout().get_end_id(); ++id) {
      change.sets.push_back(SetId{id});
    }
    ASSERT_TRUE(store.apply_delta(encode_map_delta(map, base_epoch, change)).ok());
  }
  ASSERT_TRUE(apply_map_delta(store.encode_delta(reader.epoch).view(), reader).ok());
  EXPECT_EQ(reader.sets.size(), 5);
  EXPECT_EQ(reader.sets, map.sets);
  EXPECT_EQ(reader.erasure_mode, ErasureMode::kReplicas);
  for (const GroupId group : reader.get_layout().list_live_descendants(GroupId{3})) {
    EXPECT_EQ(*find_set(reader, group), make_map().sets[0]);
  }
  EXPECT_THAT(list_fragment_sources(reader, reader.sets[0], {{2, 2}, 0}),
              testing::ElementsAre(Member{NodeId{3}, 1}, Member{NodeId{1}, 1}));
  EXPECT_THAT(list_fragment_sources(reader, reader.sets[0], {{1, 3}, 0}),
              testing::ElementsAre(Member{NodeId{2}, 1}));
}

TEST(SetCodec, MalformedSetsAreRejected) {
  using Edit = void (*)(proto::SetDelta&);
  for (const Edit edit : std::initializer_list<Edit>{
           [](auto& sets) { sets.set_data_count(0); }, [](auto& sets) { sets.set_data_count(3); },
           [](auto& sets) { sets.mutable_records()->RemoveLast(); },
           [](auto& sets) { sets.mutable_records(1)->set_set(0); },
           [](auto& sets) { sets.mutable_records(1)->set_set(2); },
           [](auto& sets) { sets.mutable_records(0)->set_epoch(6); },
           [](auto& sets) { sets.mutable_records(0)->set_holder_nodes(0, 4); },
           [](auto& sets) { sets.mutable_records(0)->set_holder_nodes(0, 2); },
           [](auto& sets) { sets.mutable_records(0)->mutable_former_holders(0)->clear_table(); }}) {
    proto::MapDelta delta;
    ASSERT_TRUE(delta.ParseFromString(encode_map_snapshot(make_map())));
    edit(*delta.mutable_sets());
    ClusterMap map;
    EXPECT_EQ(apply_map_delta(delta.SerializeAsString(), map).status().code(),
              StatusCode::kCorruption);
  }
}

TEST(SetCodec, OnlyASnapshotRemovesTheSets) {
  ClusterMap map = make_map();
  ClusterMap rebuilt = make_map();
  rebuilt.sets.clear();
  rebuilt.epoch = Epoch{9};
  EXPECT_FALSE(apply_map_delta(encode_map_delta(rebuilt, map.epoch, {}), map).ok());
  ASSERT_TRUE(apply_map_delta(encode_map_snapshot(rebuilt), map).ok());
  EXPECT_EQ(find_set(map, GroupId{0}), nullptr);
}

class FragmentPlacement : public testing::Test {
 protected:
  void add_racks(uint32_t rack_count, uint32_t nodes_per_rack, uint32_t zone_count = 0) {
    for (uint32_t index = 0; index < rack_count * nodes_per_rack; ++index) {
      const uint32_t rack = index % rack_count;
      nodes.push_back({.weight = 1, .rack = rack, .host = static_cast<uint32_t>(nodes.size())});
      if (zone_count != 0) nodes.back().zone = rack % zone_count;
    }
  }

  // Completes each move at once. Returns the number of changed holders.
  size_t place_until_stable(uint32_t max_move_count = 4) {
    size_t total_count = 0;
    for (size_t change_count = 1; change_count != 0; total_count += change_count) {
      const std::vector<SetPlacement> old_sets = sets;
      place_fragments(nodes, kCode, max_move_count, sets);
      change_count = 0;
      for (size_t set = 0; set < sets.size(); ++set) {
        size_t count = 0;
        for (size_t index = 0; index < sets[set].holders.size(); ++index) {
          count += old_sets[set].holders.empty() ||
                   old_sets[set].holders[index] != sets[set].holders[index];
        }
        EXPECT_TRUE(count <= 1 || old_sets[set].holders.empty() || sets[set].lost_indexes != 0);
        sets[set].lost_indexes = 0;
        change_count += count;
      }
    }
    return total_count;
  }

  void lose_nodes(const std::function<bool(uint32_t)>& is_lost) {
    for (uint32_t id = 0; id < nodes.size(); ++id) {
      if (is_lost(id)) nodes[id].weight = 0;
    }
    for (SetPlacement& set : sets) {
      for (size_t index = 0; index < set.holders.size(); ++index) {
        if (is_lost(to_number(set.holders[index]))) set.lost_indexes |= 1U << index;
      }
    }
  }

  [[nodiscard]] std::vector<size_t> count_ranges() const {
    std::vector<size_t> counts(nodes.size());
    for (const SetPlacement& set : sets) {
      for (const NodeId id : set.holders) ++counts[to_number(id)];
    }
    return counts;
  }

  // The most holders of one set that have the same value of `field`.
  [[nodiscard]] size_t get_max_shared_count(auto field) const {
    size_t max_count = 0;
    for (const SetPlacement& set : sets) {
      EXPECT_EQ(std::set(set.holders.begin(), set.holders.end()).size(), kCode.count_fragments());
      std::map<std::optional<uint32_t>, size_t> counts;
      for (const NodeId id : set.holders) {
        max_count = std::max(max_count, ++counts[nodes[to_number(id)].*field]);
      }
    }
    return max_count;
  }

  std::vector<FragmentNode> nodes;
  std::vector<SetPlacement> sets;
};

TEST_F(FragmentPlacement, NineThousandNodesAreBalancedAndSeparated) {
  add_racks(90, 100, 3);
  sets.resize(16384);
  place_until_stable();
  EXPECT_EQ(get_max_shared_count(&FragmentNode::rack), 1);
  EXPECT_EQ(get_max_shared_count(&FragmentNode::zone), 3);
  const auto [min_count, max_count] = std::ranges::minmax(count_ranges());
  EXPECT_GE(min_count, 16);
  EXPECT_LE(max_count, 17);
  std::set<NodeId> partners;
  for (const SetPlacement& set : sets) {
    if (std::ranges::count(set.holders, NodeId{7}) != 0) {
      partners.insert(set.holders.begin(), set.holders.end());
    }
  }
  EXPECT_GT(partners.size(), 100);
}

TEST_F(FragmentPlacement, RangesFollowTheWeights) {
  add_racks(5, 8);
  for (size_t id = 20; id < 40; ++id) nodes[id].weight = 3;
  sets.resize(200);
  place_until_stable();
  EXPECT_EQ(get_max_shared_count(&FragmentNode::rack), 2);
  const std::vector<size_t> counts = count_ranges();
  for (size_t id = 0; id < nodes.size(); ++id) {
    EXPECT_NEAR(counts[id], 22.5 * nodes[id].weight, 1 + 0.05 * counts[id]) << "node " << id;
  }
}

TEST_F(FragmentPlacement, ASmallRackGetsOnlyItsShare) {
  add_racks(8, 10);
  nodes.push_back({.weight = 1, .rack = 8, .host = 80});
  sets.resize(180);
  place_until_stable();
  EXPECT_NEAR(count_ranges().back(), 20, 2);
}

TEST_F(FragmentPlacement, NewNodesTakeTheirShareWithFewMoves) {
  add_racks(6, 6);
  sets.resize(160);
  place_until_stable();
  add_racks(6, 2);
  EXPECT_LE(place_until_stable(), 12 * 30 * 11 / 10);
  const auto [min_count, max_count] = std::ranges::minmax(count_ranges());
  EXPECT_LE(max_count - min_count, 3);
}

TEST_F(FragmentPlacement, ALostRackIsReplacedAgainstTheLimitUntilItReturns) {
  add_racks(5, 3);
  sets.resize(40);
  place_until_stable();
  lose_nodes([](uint32_t id) { return id % 5 == 0; });
  place_until_stable();
  EXPECT_EQ(count_ranges()[0], 0);
  EXPECT_EQ(get_max_shared_count(&FragmentNode::rack), 3);
  for (FragmentNode& node : nodes) node.weight = 1;
  place_until_stable();
  EXPECT_EQ(get_max_shared_count(&FragmentNode::rack), 2);
}

TEST_F(FragmentPlacement, AFullNodeReceivesNothingAndADrainWaitsForIt) {
  add_racks(5, 2);
  nodes[9].free_bytes = 0;
  sets.assign(4, {.range_bytes = 10});
  place_until_stable();
  EXPECT_EQ(count_ranges()[9], 0);
  nodes[4].weight = 0;
  EXPECT_EQ(place_until_stable(), 0);
  nodes[9].free_bytes = 40;
  EXPECT_EQ(place_until_stable(), 4);
  EXPECT_EQ(count_ranges()[4], 0);
}

TEST_F(FragmentPlacement, RacksThatSpanZonesAreSeparated) {
  add_racks(5, 6);
  for (uint32_t id = 0; id < nodes.size(); ++id) nodes[id].zone = id % 3;
  EXPECT_EQ(count_separated_holders(nodes, kCode), 9);
  sets.resize(100);
  place_until_stable();
  EXPECT_EQ(get_max_shared_count(&FragmentNode::rack), 2);
  EXPECT_EQ(get_max_shared_count(&FragmentNode::zone), 3);
}

}  // namespace
}  // namespace picket
