// When a node may skip unreadable data.
#include "server/guarded_start.h"

#include <gtest/gtest.h>

#include "support/world.h"

namespace picket {
namespace {

class DependentGroupTest : public testing::Test {
 protected:
  DependentGroupTest() {
    map_.groups.resize(1);
    for (uint32_t id = 0; id < 3; ++id) map_.groups[0].members.push_back({NodeId{id}, 1});
  }

  proto::ReplicaPosition& add_reply(uint64_t node, uint64_t sequence) {
    replies_[node].set_incarnation(1);
    proto::ReplicaPosition& position = *replies_[node].add_replicas();
    set_version(position, {Epoch{1}, sequence});
    return position;
  }

  [[nodiscard]] bool may_skip(uint32_t node = 0, size_t copy_count = 1) const {
    return !find_later_loss(map_, stored_) &&
           std::ranges::all_of(list_held_groups(map_, NodeId{node}, stored_), [&](GroupId group) {
             return has_other_copies(map_, group, copy_count, replies_, replies_);
           });
  }

  StoredEpochs stored_;
  ClusterMap map_;
  IntegrityReplies replies_;
};

TEST_F(DependentGroupTest, BothOtherMembersMustReply) {
  EXPECT_TRUE(may_skip(3));
  add_reply(1, 5);
  EXPECT_FALSE(may_skip());
  add_reply(2, 4);
  EXPECT_TRUE(may_skip());
}

TEST_F(DependentGroupTest, ReplacedDiskOrRolledBackReplicaDoesNotCount) {
  add_reply(1, 5);
  add_reply(2, 5);
  replies_[2].set_incarnation(2);
  EXPECT_FALSE(may_skip());
  replies_[2].set_incarnation(1);
  replies_[2].clear_replicas();
  EXPECT_FALSE(may_skip());
}

TEST_F(DependentGroupTest, NewestLogMustHaveEveryBody) {
  add_reply(1, 5).set_missing_body_count(1);
  proto::ReplicaPosition& complete = add_reply(2, 4);
  EXPECT_FALSE(may_skip());
  complete.set_sequence(5);
  EXPECT_TRUE(may_skip());
}

TEST_F(DependentGroupTest, FormerMemberAndStrayNeedACompleteMember) {
  map_.groups[0].former_members = {{NodeId{3}, 1}};
  add_reply(0, 5).set_missing_body_count(1);
  add_reply(1, 5).set_missing_body_count(1);
  EXPECT_FALSE(may_skip(3));
  stored_.groups[GroupId{0}] = Epoch{1};
  EXPECT_FALSE(may_skip(4));
  add_reply(2, 5);
  EXPECT_TRUE(may_skip(3));
  EXPECT_TRUE(may_skip(4));
}

TEST_F(DependentGroupTest, DiskMayHoldWritesOfALaterLoss) {
  add_reply(1, 5);
  add_reply(2, 5);
  map_.groups[0].losses = {{.epoch = Epoch{7}}};
  stored_.boot_epoch = Epoch{6};
  EXPECT_FALSE(may_skip(3));
  stored_.boot_epoch = Epoch{9};
  EXPECT_TRUE(may_skip(3));
  stored_.groups[GroupId{0}] = Epoch{6};
  EXPECT_FALSE(may_skip(3));
  stored_.groups[GroupId{0}] = Epoch{7};
  EXPECT_TRUE(may_skip(3));
}

TEST_F(DependentGroupTest, LossOfAGroupThatTheDiskLacksDoesNotCount) {
  map_.groups[0].losses = {{.epoch = Epoch{7}}};
  stored_.group_bitmap.resize(kGroupBitmapBytes);
  EXPECT_TRUE(may_skip(3));
  set_group_bit(stored_.group_bitmap, GroupId{0});
  EXPECT_FALSE(may_skip(3));
}

// The disk's log has continued after the loss. Its index predates that, or does not open (epoch 0).
TEST_F(DependentGroupTest, LossThatTheNodeHasCheckedDoesNotCount) {
  map_.groups[0].losses = {{.epoch = Epoch{7}}};
  for (const Epoch index_epoch : {Epoch{5}, Epoch{}}) {
    stored_.boot_epoch = index_epoch;
    stored_.checked_loss_epoch = Epoch{6};
    EXPECT_TRUE(find_later_loss(map_, stored_).has_value());
    stored_.checked_loss_epoch = Epoch{7};
    EXPECT_FALSE(find_later_loss(map_, stored_).has_value());
  }
}

TEST_F(DependentGroupTest, SecondCopyMustHaveCaughtUpWithEveryBody) {
  add_reply(1, 5);
  proto::ReplicaPosition& second = add_reply(2, 4);
  EXPECT_FALSE(may_skip(0, 2));
  second.set_sequence(5);
  EXPECT_TRUE(may_skip(0, 2));
  second.set_missing_body_count(1);
  EXPECT_FALSE(may_skip(0, 2));
}

TEST_F(DependentGroupTest, NextMembersMustReplyToo) {
  map_.groups[0].next_members = {{NodeId{0}, 1}, {NodeId{1}, 1}, {NodeId{3}, 1}};
  add_reply(1, 5);
  add_reply(2, 5);
  EXPECT_FALSE(may_skip());
  add_reply(3, 5);
  EXPECT_TRUE(may_skip());
}

// A node's start then keeps its index. The rounds are the same for a monitor.
TEST(GuardedStartTest, StopsExpectingCopiesFromAbsentPeers) {
  sim::World world(1);
  const Endpoint self{Role::kMonitor, 0};
  sim::Process& process = world.add_host("self:1").start_process(self);
  world.add_host("peer:1");
  const auto start_server = [](bool may_skip_data, bool expects_other_copies) {
    EXPECT_FALSE(may_skip_data);
    return expects_other_copies ? Status(StatusCode::kUnavailable, "unreadable") : Status();
  };
  GuardedStart start(process, {self, {"self:1", "peer:1"}, start_server});
  ASSERT_TRUE(start.start_server().ok());
  world.run_for(std::chrono::seconds(5));
  EXPECT_NE(start.get_wait_reason(), "");
  world.run_for(std::chrono::seconds(5));
  EXPECT_EQ(start.get_wait_reason(), "");
}

}  // namespace
}  // namespace picket
