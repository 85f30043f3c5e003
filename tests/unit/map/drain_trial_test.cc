#include "map/drain_trial.h"

#include <gmock/gmock.h>

namespace picket {
namespace {

using testing::HasSubstr;

constexpr double kBytes = 1000;  // Of each replica and range.

// Nodes 0 to 3 are in four racks, and node 4 is in that of node 0, which leaves. It has one replica
// and one range of a 2+2 code. Nodes 3 and 4 may take the replica, and only node 4 the range.
DrainInput make_input(int64_t free_count_of_node_3, int64_t free_count_of_node_4) {
  DrainInput input{.leaving_nodes = {NodeId{0}}, .replica_bytes = kBytes, .code = {2, 2}};
  const std::array<int64_t, 5> free_counts{0, 0, 0, free_count_of_node_3, free_count_of_node_4};
  for (uint32_t node = 0; node < 5; ++node) {
    input.nodes.push_back({.weight = 1,
                           .rack = node % 4,
                           .max_replica_count = free_counts.at(node) + (node < 3 ? 1 : 0)});
    input.fragment_nodes.push_back(
        {.weight = 1,
         .rack = node % 4,
         .host = node,
         .free_bytes = static_cast<double>(free_counts.at(node)) * kBytes});
  }
  input.groups.push_back({.nodes = {NodeId{0}, NodeId{1}, NodeId{2}}});
  input.sets.push_back({.holders = {NodeId{0}, NodeId{1}, NodeId{2}, NodeId{3}},
                        .range_bytes = kBytes,
                        .mobility = SetMobility::kIncomplete});
  return input;
}

TEST(DrainTrial, CountsReplicasAndFragmentsAgainstTheSameSpace) {
  EXPECT_THAT(run_drain_trial(make_input(0, 0)).message(), HasSubstr("replicas would stay"));
  EXPECT_THAT(run_drain_trial(make_input(0, 1)).message(), HasSubstr("fragments would stay"));
  EXPECT_THAT(run_drain_trial(make_input(9, 0)).message(), HasSubstr("fragments would stay"));
  EXPECT_TRUE(run_drain_trial(make_input(0, 2)).ok());
}

TEST(DrainTrial, NamesAnUnavailableNodeAsAPossibleCause) {
  DrainInput input = make_input(0, 2);
  input.nodes[4].can_receive = input.fragment_nodes[4].can_receive = false;
  EXPECT_THAT(run_drain_trial(input).message(), HasSubstr("or is unavailable"));
}

TEST(DrainTrial, LeavesANodeThatIsAlreadyOutItsSpace) {
  DrainInput input = make_input(0, 1);
  input.sets.clear();
  input.nodes.push_back({.weight = 0, .rack = 0});
  input.fragment_nodes.push_back({.weight = 0, .rack = 0, .host = 5});
  input.groups.push_back({.nodes = {NodeId{5}, NodeId{1}, NodeId{2}}});
  input.nodes[1].max_replica_count = input.nodes[2].max_replica_count = 2;
  EXPECT_THAT(run_drain_trial(input).message(), HasSubstr("already out"));
  input.nodes[4].max_replica_count = 2;
  EXPECT_TRUE(run_drain_trial(input).ok());
}

}  // namespace
}  // namespace picket
