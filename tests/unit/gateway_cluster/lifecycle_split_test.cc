// Ages and background jobs across splits of groups.
#include "client/objects/upload.h"
#include "unit/gateway_cluster/lifecycle_fixture.h"

namespace picket::gateway {
namespace {

using namespace std::chrono_literals;

class LifecycleSplitTest : public LifecycleTest {
 protected:
  size_t count_objects_after_split() {
    const Duration expiry_time = world.get_time() + 2 * kDay;
    put_objects("tmp/", 40);
    store_rule({.object_days = 2});
    world.run_for(kDay);
    split_groups(16);
    put_objects("tmp/new", 40);
    // The grandchildren's parents never write a row.
    freeze_expirers();
    split_groups(32);
    split_groups(64);
    restart_expirers();
    const Duration frozen_time = world.get_time() - (expiry_time - kDay);
    EXPECT_LT(frozen_time, kDay / 2);
    run_until_time(expiry_time - 1s);
    EXPECT_EQ(count_objects("tmp/"), 80);
    run_until_time(expiry_time + frozen_time + 2 * kMaxLateness);
    return count_objects("tmp/");
  }

  // A former primary goes on writing the parent's row, which is now in the first child.
  bool is_new_object_of_second_child_expired() {
    split_groups(16);
    const auto children = cluster.get_map().get_layout().get_children(GroupId{});
    std::array<std::string, 2> keys;
    for (int index = 0; keys[0].empty() || keys[1].empty(); ++index) {
      const std::string key = std::to_string(index);
      if (cluster.find_group(key) == children[0]) keys[0] = key;
      if (cluster.find_group(key) == children[1]) keys[1] = key;
    }
    for (int index = 0; index < 20; ++index) EXPECT_TRUE(calls->put(keys[0], "body").ok());
    AccessLog access_log("");
    const expiry::ExpiryContext context{calls->core, NodeId{},   kLifecycleInterval,
                                        kDay,        access_log, counters};
    expiry::AgeClock clock(context.dispatcher.get_runtime());
    expiry::GroupAges parent(context, clock, GroupId{});
    finish_task(parent.update_row());
    world.run_for(5s);
    finish_task(parent.update_row());
    expiry::GroupAges child(context, clock, children[1]);
    finish_task(child.update_row());
    const Version version = *calls->put(keys[1], "body");
    return version <= child.find_expired_version(Epoch{}, 1000);
  }
};

TEST_F(LifecycleSplitTest, DescendantsInheritTheAges) {
  EXPECT_EQ(count_objects_after_split(), 40);
  EXPECT_EQ(count_objects("tmp/new"), 40);
}

TEST_F(LifecycleSplitTest, DetectsAChildWithoutItsParentsAges) {
  test_hooks.weakened_rule = "child_without_ages";
  EXPECT_EQ(count_objects_after_split(), 80);
}

TEST_F(LifecycleSplitTest, VersionsOfOneChildDoNotAgeThoseOfItsSibling) {
  EXPECT_FALSE(is_new_object_of_second_child_expired());
}

TEST_F(LifecycleSplitTest, DetectsACheckpointFromAfterTheSplit) {
  test_hooks.weakened_rule = "checkpoint_after_split";
  EXPECT_TRUE(is_new_object_of_second_child_expired());
}

TEST_F(LifecycleSplitTest, SplitDuringAScanLeavesNothingBehind) {
  put_objects("tmp/", 200);
  store_rule();
  hold_deletes();
  wait_for_held_deletes();
  split_groups(16);
  put_objects("tmp/1", 10);
  release_deletes();
  world.run_for(kMaxLateness);
  EXPECT_EQ(count_objects("tmp/"), 10);
}

TEST_F(LifecycleSplitTest, ReclaimerDeletesChunksAcrossSplits) {
  for (int index = 0; index < 20; ++index) {
    const std::string key = std::to_string(index);
    ASSERT_TRUE(calls->put(key, make_body(5 * kChunkBytes, index)).ok());
    ASSERT_TRUE(calls->remove(key).ok());
  }
  world.run_for(10s);
  ASSERT_GE(count_internal_records(), 20 * 5);
  split_groups(16);
  world.run_for(kUploadLease + 2s);
  split_groups(32);
  wait_for_reclaim();
  EXPECT_EQ(count_internal_records(), 0);
}

}  // namespace
}  // namespace picket::gateway
