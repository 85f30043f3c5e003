#include "group/quorum.h"

#include <gtest/gtest.h>

#include "unit/group/three_node_map.h"

namespace picket {
namespace {

class PeeringQuorum : public testing::Test {
 protected:
  [[nodiscard]] bool has_enough_replies() const {
    return has_peering_quorum(map_, map_.groups[0], replies_);
  }
  void mark_node_2_down() {
    map_.nodes[2].up = false;
    map_.nodes[2].down_since_epoch = Epoch{8};
  }

  ClusterMap map_ = make_three_node_map();
  PeeringReplies replies_{{make_member(0), {.verified = true}}, {make_member(1), {}}};
};

TEST_F(PeeringQuorum, NeedsTwoVerifiedRepliesOrAllThree) {
  EXPECT_FALSE(has_enough_replies());
  replies_[make_member(2)] = {};
  EXPECT_TRUE(has_enough_replies());
  replies_ = {{make_member(0), {.verified = true}}};
  EXPECT_FALSE(has_enough_replies());
  replies_[make_member(2)] = {.verified = true};
  EXPECT_TRUE(has_enough_replies());
}

TEST_F(PeeringQuorum, AnyTwoSufficeBesideARetiredMember) {
  map_.nodes[2].incarnation = 2;
  EXPECT_TRUE(has_enough_replies());
}

TEST_F(PeeringQuorum, OnlyTheOtherRepliersEntryCoversAnUnverifiedOne) {
  mark_node_2_down();
  replies_[make_member(1)].last_map_epoch = Epoch{9};
  replies_[make_member(0)].last_map_epoch = Epoch{7};
  EXPECT_FALSE(has_enough_replies());
  replies_[make_member(0)].last_map_epoch = Epoch{8};
  EXPECT_TRUE(has_enough_replies());
}

TEST_F(PeeringQuorum, TwoDamagedMembersRefuseWhoeverHasReplied) {
  replies_[make_member(1)].rolled_back = true;
  replies_[make_member(2)] = {};
  EXPECT_TRUE(has_enough_replies());
  replies_[make_member(2)].rolled_back = true;
  EXPECT_FALSE(has_enough_replies());
  replies_.erase(make_member(2));
  map_.nodes[2].incarnation = 2;
  EXPECT_FALSE(has_enough_replies());
}

TEST_F(PeeringQuorum, OnlyMemberMustStillHoldTheAcceptedCopy) {
  map_.groups[0].members = {make_member(0)};
  map_.groups[0].losses = {{Epoch{5}, {Epoch{4}, 20}}};
  replies_[make_member(0)] = {.last_version = {Epoch{4}, 20}, .rolled_back = true};
  EXPECT_TRUE(has_enough_replies());
  replies_[make_member(0)].last_version.sequence = 19;
  EXPECT_FALSE(has_enough_replies());
}

TEST(CommitQuorum, JointIntervalNeedsAMajorityOfBothSets) {
  GroupRecord record = make_three_node_map().groups[0];
  const std::array<uint64_t, 4> sequences{9, 2, 7, 4};
  const auto get_sequence = [&](Member member) { return sequences.at(to_number(member.node)); };
  EXPECT_EQ(compute_quorum_value(record, get_sequence), 7);
  record.next_members = {make_member(0), make_member(1), make_member(3)};
  EXPECT_EQ(compute_quorum_value(record, get_sequence), 4);
}

}  // namespace
}  // namespace picket
