#include "map/placement.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <random>
#include <set>

namespace picket {
namespace {

class Layout {
 public:
  Layout(uint32_t node_count, uint32_t rack_count, size_t group_count) : groups(group_count) {
    for (uint32_t node = 0; node < node_count; ++node) add_node(node % rack_count);
  }

  void add_node(uint32_t rack, double weight = 1) {
    nodes.push_back({.weight = weight, .rack = rack, .host = fmt::to_string(nodes.size())});
  }

  // Returns the number of replicas that have to be copied.
  size_t place(const PlacementOptions& options = {}) {
    const std::vector<GroupPlacement> before = groups;
    place_replicas(nodes, groups, options);
    place_primaries(nodes, groups);
    size_t move_count = 0;
    for (size_t group = 0; group < groups.size(); ++group) {
      for (const NodeId node : groups[group].nodes) {
        move_count += std::ranges::count(before[group].nodes, node) == 0 ? 1 : 0;
      }
    }
    return move_count;
  }

  [[nodiscard]] std::vector<double> count_replicas() const {
    std::vector<double> counts(nodes.size());
    for (const GroupPlacement& group : groups) {
      for (const NodeId node : group.nodes) ++counts.at(to_number(node));
    }
    return counts;
  }

  [[nodiscard]] std::vector<double> count_primaries() const {
    std::vector<double> counts(nodes.size());
    for (const GroupPlacement& group : groups) ++counts.at(to_number(group.primary));
    return counts;
  }

  [[nodiscard]] std::vector<size_t> count_peers() const {
    std::vector<std::set<NodeId>> peers(nodes.size());
    for (const GroupPlacement& group : groups) {
      for (const NodeId node : group.nodes) {
        peers.at(to_number(node)).insert(group.nodes.begin(), group.nodes.end());
      }
    }
    std::vector<size_t> counts;
    for (const auto& set : peers) {
      if (!set.empty()) counts.push_back(set.size() - 1);
    }
    return counts;
  }

  [[nodiscard]] double get_mean_peer_count() const {
    const std::vector<size_t> counts = count_peers();
    return std::accumulate(counts.begin(), counts.end(), 0.0) / static_cast<double>(counts.size());
  }

  void check_shares(const std::vector<double>& counts) const {
    double total_weight = 0;
    for (const PlacementNode& node : nodes) total_weight += node.weight;
    const double total = std::accumulate(counts.begin(), counts.end(), 0.0);
    for (size_t node = 0; node < nodes.size(); ++node) {
      const double share = total * nodes[node].weight / total_weight;
      ASSERT_NEAR(counts[node], share, std::max(0.05 * share, 0.999)) << "node " << node;
    }
  }

  // Unlike check_shares(), this allows for racks that are limited to one replica of each group.
  [[nodiscard]] size_t count_nodes_outside_share() const {
    const std::vector<double> shares = compute_replica_shares(nodes, groups.size());
    const std::vector<double> counts = count_replicas();
    size_t count = 0;
    for (size_t node = 0; node < nodes.size(); ++node) {
      count += std::abs(counts[node] - shares[node]) > std::max(0.05 * shares[node], 1.0) ? 1 : 0;
    }
    return count;
  }

  void check_racks() const {
    for (const GroupPlacement& group : groups) {
      std::set<uint32_t> racks;
      for (const NodeId node : group.nodes) racks.insert(nodes.at(to_number(node)).rack);
      ASSERT_EQ(racks.size(), kReplicaCount);
      ASSERT_EQ(std::ranges::count(group.nodes, group.primary), 1);
    }
  }

  struct Recopy {
    double replica_count = 0;
    double max_served_count = 0;  // The two remaining members serve half of a replica each.
    double max_received_count = 0;
  };

  template <class Predicate>
  [[nodiscard]] Recopy measure_recopy(const Predicate& is_lost) const {
    Layout next = *this;
    for (uint32_t node = 0; node < nodes.size(); ++node) {
      if (is_lost(node)) next.nodes[node].weight = 0;
    }
    place_replicas(next.nodes, next.groups);
    std::vector<double> served_counts(nodes.size());
    std::vector<double> received_counts(nodes.size());
    for (size_t group = 0; group < groups.size(); ++group) {
      for (const NodeId node : next.groups[group].nodes) {
        if (std::ranges::count(groups[group].nodes, node) != 0) continue;
        ++received_counts[to_number(node)];
        for (const NodeId source : groups[group].nodes) {
          if (!is_lost(to_number(source))) served_counts[to_number(source)] += 0.5;
        }
      }
    }
    return {std::accumulate(received_counts.begin(), received_counts.end(), 0.0),
            std::ranges::max(served_counts), std::ranges::max(received_counts)};
  }

  // For 600 nodes in 15 racks.
  void check_recopies() const {
    for (uint32_t rack = 0; rack < 15; rack += 5) {
      const Recopy recopy = measure_recopy([&](uint32_t node) { return nodes[node].rack == rack; });
      EXPECT_LE(recopy.max_served_count, 1.5 * recopy.replica_count / 560) << "rack " << rack;
      EXPECT_LE(recopy.max_received_count, 1.5 * recopy.replica_count / 560) << "rack " << rack;
    }
    const Recopy recopy = measure_recopy([](uint32_t node) { return node == 61; });
    EXPECT_LE(recopy.max_received_count, 1.25 * recopy.max_served_count);
    EXPECT_NEAR(get_mean_peer_count(), 32, 4);
  }

  // Also requires that placing again changes nothing, apart from the swaps that a re-copy defers.
  void check_goals() {
    check_racks();
    check_shares(count_replicas());
    check_shares(count_primaries());
    EXPECT_LE(std::ranges::max(count_peers()), kMaxPeerCount);
    const std::vector<GroupPlacement> before = groups;
    place({.max_spread_move_count = 0});
    EXPECT_TRUE(groups == before);
    Layout copy = *this;
    for (int round = 0; round < 10 && copy.place() != 0; ++round) {
    }
    EXPECT_EQ(copy.place(), 0) << "the swaps do not end";
  }

  void print_figures(std::string_view step, size_t move_count, double least_move_count) const {
    fmt::print("{}: moved {} replicas (least {:.0f}); peers: fewest {}, mean {:.1f}, most {}\n",
               step, move_count, least_move_count, std::ranges::min(count_peers()),
               get_mean_peer_count(), std::ranges::max(count_peers()));
  }

  std::vector<PlacementNode> nodes;
  std::vector<GroupPlacement> groups;
};

TEST(PlacementTest, MeetsTheGoalsFromThreeToAThousandNodes) {
  for (const auto [node_count, rack_count, group_count] :
       std::vector<std::array<uint32_t, 3>>{{3, 3, 1},
                                            {6, 3, 128},
                                            {12, 4, 800},
                                            {30, 5, 2000},
                                            {600, 15, 40000},
                                            {1000, 25, 120000}}) {
    SCOPED_TRACE(node_count);
    Layout layout(node_count, rack_count, group_count);
    layout.print_figures(fmt::format("{} nodes", node_count), layout.place(), 3 * group_count);
    layout.check_goals();
    EXPECT_LE(layout.get_mean_peer_count(), 36);
  }
}

TEST(PlacementTest, SpreadsEachNodesPrimariesOverManyPeers) {
  Layout layout(600, 15, 40000);
  layout.place();
  std::vector<std::set<NodeId>> successors(layout.nodes.size());
  for (const GroupPlacement& group : layout.groups) {
    successors[to_number(group.primary)].insert(group.nodes.begin(), group.nodes.end());
  }
  for (const std::set<NodeId>& nodes : successors) EXPECT_GE(nodes.size(), 24);
}

TEST(PlacementTest, MovesLittleMoreThanTheReplicasOfWhatChanged) {
  Layout layout(600, 15, 40000);
  layout.place();
  const auto check_step = [&](std::string_view step, double least_move_count) {
    SCOPED_TRACE(step);
    const size_t move_count = layout.place();
    layout.print_figures(step, move_count, least_move_count);
    EXPECT_LE(move_count, 1.15 * least_move_count);
    layout.check_goals();
  };
  layout.nodes[7].weight = 0;
  check_step("node out", layout.count_replicas()[7]);
  layout.add_node(3);
  check_step("node added", 200);
  double rack_replica_count = 0;
  for (uint32_t node = 0; node < 600; node += 15) {
    rack_replica_count += layout.count_replicas()[node];
    layout.nodes[node].weight = 0;
  }
  check_step("rack out", rack_replica_count);
  for (uint32_t node = 0; node < 600; node += 15) layout.nodes[node].weight = 1;
  check_step("rack in", 8000);
}

TEST(PlacementTest, KeepsTheGoalsThroughHundredsOfRandomChanges) {
  for (uint32_t seed = 1; seed <= 3; ++seed) {
    std::mt19937 random(seed);
    Layout layout(150, 10, 10000);
    layout.place();
    size_t move_count = 0;
    double least_move_count = 0;
    for (int step = 0; step < 200 && !HasFailure(); ++step) {
      SCOPED_TRACE(fmt::format("seed {} step {}", seed, step));
      const size_t index = random() % layout.nodes.size();
      const uint32_t choice = random() % 10;
      double changed_weight = 1;
      if (choice < 2) {
        layout.add_node(random() % 10);
      } else {
        const double weight = choice < 5 ? 0 : std::array{0.5, 1.0, 1.0, 1.5, 2.0}[choice - 5];
        changed_weight = std::abs(std::exchange(layout.nodes[index].weight, weight) - weight);
      }
      double total_weight = 0;
      for (const PlacementNode& node : layout.nodes) total_weight += node.weight;
      least_move_count += 30000 * changed_weight / total_weight;
      move_count += layout.place();
      layout.check_goals();
    }
    layout.print_figures("200 changes", move_count, least_move_count);
    EXPECT_NEAR(layout.get_mean_peer_count(), 32, 4);
    EXPECT_LE(move_count, 1.3 * least_move_count);
  }
}

TEST(PlacementTest, EmptiesEveryNodeThatIsOutInOneRun) {
  for (uint32_t seed = 1; seed <= 2000; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    Layout layout(6 + random() % 6, 1 + random() % 5, 1 + random() % 64);
    layout.place();
    for (int step = 0; step < 5; ++step) {
      for (PlacementNode& node : layout.nodes) {
        node.weight = static_cast<double>(random() % 3);
        node.can_receive = random() % 4 != 0;
      }
      const auto is_receiver = [](const auto& node) { return node.weight > 0 && node.can_receive; };
      layout.place();
      const std::vector<GroupPlacement> placed = layout.groups;
      place_replicas(layout.nodes, layout.groups, {.max_spread_move_count = 0});
      ASSERT_TRUE(layout.groups == placed);
      std::set<uint32_t> racks;
      for (const PlacementNode& node : layout.nodes) {
        if (is_receiver(node)) racks.insert(node.rack);
      }
      if (racks.size() < kReplicaCount) continue;
      layout.check_racks();
      for (size_t node = 0; node < layout.nodes.size(); ++node) {
        ASSERT_TRUE(layout.nodes[node].weight > 0 || layout.count_replicas()[node] == 0);
      }
    }
  }
}

// With racks near a third of the weight, separation often forbids each direct move.
TEST(PlacementTest, ReachesTheSharesOfUnevenRacksAfterEachChangeOfWeight) {
  size_t miss_count = 0;
  for (uint32_t seed = 1; seed <= 500; ++seed) {
    std::mt19937 random(seed);
    Layout layout(5 + random() % 12, 3 + random() % 4, 1 + random() % 600);
    layout.place();
    for (int step = 0; step < 6; ++step) {
      const double weight = std::array{0.1, 0.25, 0.5, 1.0, 2.0, 4.0}[random() % 6];
      layout.nodes[random() % layout.nodes.size()].weight = weight;
      layout.place({.max_spread_move_count = 0});
      layout.check_racks();
      miss_count += layout.count_nodes_outside_share();
      ASSERT_EQ(layout.place({.max_spread_move_count = 0}), 0) << "seed " << seed;
    }
  }
  EXPECT_EQ(miss_count, 0);
}

TEST(PlacementTest, ReachesTheSharesOfUnevenRacksAt600Nodes) {
  Layout layout(0, 1, 40000);
  for (uint32_t node = 0; node < 602; ++node) layout.add_node(node % 7 % 4);
  layout.place();
  for (uint32_t node = 1; node < 602; node += 7) layout.nodes[node].weight = 0.25;
  const size_t move_count = layout.place({.max_spread_move_count = 0});
  const double least_move_count = 120000 * (1.0 / 7 - 0.25 / 6.25);
  layout.print_figures("a seventh of the weights lowered", move_count, least_move_count);
  layout.check_racks();
  EXPECT_EQ(layout.count_nodes_outside_share(), 0);
  EXPECT_LE(move_count, 1.3 * least_move_count);
  EXPECT_LE(std::ranges::max(layout.count_peers()), kMaxPeerCount);
}

TEST(PlacementTest, RemovesThePeersOfARandomAssignment) {
  Layout layout(150, 3, 10000);
  std::mt19937 random(1);
  for (GroupPlacement& group : layout.groups) {
    for (uint32_t rack = 0; rack < 3; ++rack) group.nodes[rack] = NodeId(random() % 50 * 3 + rack);
  }
  ASSERT_GT(layout.get_mean_peer_count(), 90);
  layout.print_figures("random assignment", layout.place(), 0);
  layout.check_goals();
}

TEST(PlacementTest, FollowsUnevenWeights) {
  Layout layout(0, 1, 8000);
  for (uint32_t node = 0; node < 120; ++node) layout.add_node(node % 7, 1 + node % 4);
  layout.print_figures("weights 1 to 4", layout.place(), 24000);
  layout.check_goals();
}

TEST(PlacementTest, GrowsFromSixToTwelveNodesAndBack) {
  Layout layout(6, 3, 400);
  layout.place();
  for (uint32_t node = 6; node < 12; ++node) layout.add_node(node % 3);
  EXPECT_LE(layout.place(), 600 * 1.05);
  layout.check_goals();
  for (uint32_t node = 6; node < 12; ++node) layout.nodes[node].weight = 0;
  EXPECT_LE(layout.place(), 600 * 1.05);
  layout.check_goals();
}

TEST(PlacementTest, GivesAnOversizedRackOneReplicaOfEachGroup) {
  Layout layout(0, 1, 900);
  for (const uint32_t rack : {0, 0, 0, 0, 0, 0, 1, 2, 3}) layout.add_node(rack);
  layout.place();
  layout.check_racks();
  const std::vector<double> counts = layout.count_replicas();
  for (size_t node = 0; node < 9; ++node) {
    const double share = node < 6 ? 150 : 600;
    EXPECT_NEAR(counts[node], share, 0.05 * share);
  }
}

TEST(PlacementTest, SeparatesHostsWhileThereAreFewerThanThreeRacks) {
  Layout layout(8, 1, 200);
  for (size_t node = 0; node < 8; ++node) layout.nodes[node].host = fmt::to_string(node / 2);
  layout.place();
  for (const GroupPlacement& group : layout.groups) {
    std::set<uint32_t> hosts;
    for (const NodeId node : group.nodes) hosts.insert(to_number(node) / 2);
    EXPECT_EQ(hosts.size(), kReplicaCount);
  }
  for (uint32_t node = 0; node < 8; ++node) layout.nodes[node].rack = node % 4;
  layout.place();
  layout.check_goals();
}

TEST(PlacementTest, KeepsReplicasThatNoOtherNodeCanTake) {
  Layout layout(3, 3, 10);
  layout.place();
  layout.nodes[0].weight = 0;
  EXPECT_EQ(layout.place(), 0);
  EXPECT_EQ(layout.count_primaries()[0], 0);
}

TEST(PlacementTest, NeitherFillsNorEmptiesANodeThatIsDown) {
  Layout layout(30, 5, 2000);
  layout.place();
  const std::vector<GroupPlacement> before = layout.groups;
  layout.nodes[1].can_receive = false;
  layout.place();
  EXPECT_TRUE(layout.groups == before);
  const double replica_count = layout.count_replicas()[1];
  layout.nodes[2].weight = 0;
  layout.place();
  EXPECT_EQ(layout.count_replicas()[1], replica_count);
  EXPECT_EQ(layout.count_replicas()[2], 0);
}

TEST(PlacementTest, FollowsPrimaryAffinity) {
  Layout layout(30, 5, 2000);
  layout.place();
  layout.nodes[4].primary_affinity = kMaxPrimaryAffinity;
  layout.nodes[5].primary_affinity = 0;
  EXPECT_EQ(layout.place(), 0);
  EXPECT_EQ(layout.count_primaries()[4], layout.count_replicas()[4]);
  EXPECT_EQ(layout.count_primaries()[5], 0);
  layout.nodes[4].primary_affinity = layout.nodes[5].primary_affinity = 1;
  layout.place();
  layout.check_goals();
}

TEST(Placement, EndsIfAWeightRoundsToNoShare) {
  Layout layout(8, 4, 32);
  layout.place();
  layout.nodes[0].can_receive = layout.nodes[4].can_receive = false;
  layout.nodes[3].weight = layout.nodes[7].weight = 1e-20;
  layout.place();
  layout.nodes[0].can_receive = layout.nodes[4].can_receive = true;
  layout.place();
  EXPECT_EQ(layout.count_replicas()[3] + layout.count_replicas()[7], 0);
}

TEST(PlacementTest, SharesARecopyAmongAllNodes) {
  Layout layout(600, 15, 40000);
  layout.place();
  layout.check_recopies();
}

TEST(PlacementTest, SharesARecopyAfterGrowingByRacks) {
  Layout layout(480, 12, 40000);
  layout.place();
  for (uint32_t rack = 12; rack < 15; ++rack) {
    for (int index = 0; index < 40; ++index) layout.add_node(rack);
    layout.place();
  }
  layout.check_recopies();
}

// With a rack for each node, the peers are as random as those of release 0.4.0.
TEST(PlacementTest, SpreadsRandomPeersInStepsOfALimitedSize) {
  Layout layout(600, 15, 40000);
  for (uint32_t node = 0; node < 600; ++node) layout.nodes[node].rack = node;
  layout.place();
  for (uint32_t node = 0; node < 600; ++node) layout.nodes[node].rack = node % 15;
  layout.place({.max_spread_move_count = 0});
  EXPECT_EQ(layout.place({.max_spread_move_count = 0}), 0);
  const auto recopy = layout.measure_recopy([](uint32_t node) { return node % 15 == 0; });
  ASSERT_GT(recopy.max_served_count, 2 * recopy.replica_count / 560);
  EXPECT_NEAR(layout.place({.max_spread_move_count = 240}), 240, 26);
  EXPECT_LE(layout.place(), 0.12 * 120000);
  layout.check_recopies();
  layout.check_goals();
}

TEST(PlacementTest, MovesOnlyTheReplicasThatShareAZone) {
  Layout layout(90, 9, 6000);
  layout.place();
  for (PlacementNode& node : layout.nodes) {
    EXPECT_EQ(layout.place(), 0) << "while node " << node.host << " has no zone";
    node.zone = node.rack % 3;
  }
  const auto count_repeated_zones = [&] {
    size_t count = 0;
    for (const GroupPlacement& group : layout.groups) {
      std::set<uint32_t> zones;
      for (const NodeId node : group.nodes) zones.insert(to_number(node) % 3);
      count += kReplicaCount - zones.size();
    }
    return count;
  };
  const size_t repeated_count = count_repeated_zones();
  EXPECT_LE(layout.place({.max_spread_move_count = 0}), 1.01 * repeated_count);
  EXPECT_EQ(count_repeated_zones(), 0);
  for (uint32_t node = 0; node < 90; node += 9) layout.nodes[node].weight = 0;
  layout.place();
  EXPECT_EQ(count_repeated_zones(), 0);
  EXPECT_EQ(layout.count_replicas()[0], 0);
}

TEST(PlacementTest, ReturnsARacksOwnReplicas) {
  Layout layout(150, 15, 10000);
  layout.place();
  const std::vector<GroupPlacement> before = layout.groups;
  for (uint32_t node = 0; node < 150; node += 15) layout.nodes[node].weight = 0;
  layout.place({.max_spread_move_count = 0});
  std::vector<ReusableReplica> replicas;
  for (uint32_t group = 0; group < before.size(); ++group) {
    const auto find_missing_node = [](const GroupPlacement& first, const GroupPlacement& second) {
      const auto* found = std::ranges::find_if(
          first.nodes, [&](NodeId node) { return std::ranges::count(second.nodes, node) == 0; });
      return found == first.nodes.end() ? kNoNode : *found;
    };
    const NodeId node = find_missing_node(before[group], layout.groups[group]);
    if (node == kNoNode) continue;
    replicas.push_back(
        {GroupId{group}, node, find_missing_node(layout.groups[group], before[group])});
  }
  for (uint32_t node = 0; node < 150; node += 15) layout.nodes[node].weight = 1;
  EXPECT_EQ(layout.place({replicas, 0}), replicas.size());
  for (size_t group = 0; group < before.size(); ++group) {
    ASSERT_TRUE(std::ranges::is_permutation(before[group].nodes, layout.groups[group].nodes));
  }
}

TEST(PlacementTest, GivesNoNodeMoreThanItsMaximumCount) {
  Layout layout(9, 3, 300);
  layout.place();
  layout.nodes[0].weight = 0;
  layout.nodes[3].max_replica_count = 110;
  layout.place();
  EXPECT_EQ(layout.count_replicas()[0], 0);
  EXPECT_LE(layout.count_replicas()[3], 110);
  layout.nodes[6].weight = 0;
  layout.place();
  EXPECT_EQ(layout.count_replicas()[3], 110);
  EXPECT_EQ(layout.count_replicas()[6], 190);
  layout.groups.push_back({.nodes = {NodeId{1}, NodeId{2}, kNoNode}});
  layout.place();
  EXPECT_EQ(layout.count_replicas()[3], 111);
  layout.check_racks();
}

}  // namespace
}  // namespace picket
