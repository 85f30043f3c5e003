// Expiry in buckets with versions, and by tags.
#include "unit/gateway_cluster/lifecycle_fixture.h"

namespace picket::gateway {
namespace {

using namespace std::chrono_literals;

constexpr const char* kKey = "tmp/key";

class LifecycleVersionTest : public LifecycleTest {
 protected:
  void SetUp() override {
    LifecycleTest::SetUp();
    ASSERT_TRUE(version_calls->set_versioning(Versioning::kEnabled).ok());
  }

  std::string put(const std::string& name, const Tags& tags = {}) {
    return version_calls->put_version(kKey, name, tags);
  }
  std::string add_marker() { return version_calls->remove_current(kKey)->version_id; }

  // The names of the key's versions, newest first, with "-" for a marker.
  std::string describe_versions() {
    std::string text;
    const Result<VersionPage> page = version_calls->list_versions();
    for (const ObjectInfo& info : page->versions) text += info.is_delete_marker ? "-" : info.etag;
    return text;
  }

  // Runs `change` after the scan that finds an expired row, and before its delete.
  template <class Change>
  std::string change_during_expiry(const Change& change) {
    hold_deletes();
    wait_for_held_deletes();
    change();
    release_deletes();
    world.run_for(kMaxLateness);
    return describe_versions();
  }

  std::string promote_and_replace_during_expiry() {
    put("a");
    const std::string newer_id = put("b");
    store_rule({.noncurrent_days = 1});
    return change_during_expiry([&] {
      EXPECT_TRUE(version_calls->remove_version(kKey, newer_id).ok());
      put("c");
    });
  }

  std::string replace_old_object() {
    store_rule({.noncurrent_days = 1});
    put("a");
    world.run_for(2 * kDay);
    put("b");
    world.run_for(kDay - 1s);
    return describe_versions();
  }

  std::string remove_retained_version_during_expiry() {
    put("a");
    const std::string retained_id = put("b");
    put("c");
    store_rule({.noncurrent_days = 1, .retained_count = 1});
    return change_during_expiry(
        [&] { EXPECT_TRUE(version_calls->remove_version(kKey, retained_id).ok()); });
  }

  std::string remove_tag_during_expiry() {
    put("a", kTags);
    store_rules({{.is_enabled = true, .ages = {.object_days = 1}, .tags = kTags}});
    return change_during_expiry([&] { EXPECT_TRUE(version_calls->set_tags(kKey, "", {}).ok()); });
  }

  // The marker and "a" expire together, but "a" gets a new tag, which delays its delete.
  std::string retag_object_below_marker_during_expiry() {
    const std::string id = put("a");
    add_marker();
    put("b");
    store_rule({.noncurrent_days = 1});
    hold_deletes();
    wait_for_held_deletes();
    EXPECT_TRUE(version_calls->set_tags(kKey, id, kTags).ok());
    release_deletes();
    hold_deletes();
    world.run_for(kMaxLateness);
    return describe_versions();
  }

  std::string put_above_sole_marker_during_expiry() {
    add_marker();
    store_rule({.expires_markers = true});
    return change_during_expiry([&] { put("a"); });
  }

  const Tags kTags{{"class", "temporary"}};
};

TEST_F(LifecycleVersionTest, DeletedKeyDisappearsInThreeSteps) {
  store_rules({{.is_enabled = true, .ages = {.object_days = 1, .noncurrent_days = 2}},
               {.is_enabled = true, .ages = {.expires_markers = true}}});
  const Duration start_time = world.get_time();
  put("a");
  run_until_time(start_time + kDay - 1s);
  EXPECT_EQ(describe_versions(), "a");
  run_until_time(start_time + kDay + kMaxLateness);
  EXPECT_EQ(describe_versions(), "-a");
  run_until_time(start_time + 3 * kDay - 1s);
  EXPECT_EQ(describe_versions(), "-a");
  run_until_time(start_time + 3 * kDay + 4 * kMaxLateness);
  EXPECT_EQ(describe_versions(), "");
  EXPECT_EQ(counters.object_count, 1);
  EXPECT_EQ(counters.version_count, 2);
}

TEST_F(LifecycleVersionTest, TwoExpirersOfOneGroupAddOneMarker) {
  put("a");
  store_rule();
  hold_deletes();
  wait_for_held_deletes();
  const std::vector<sim::SimulatedClient*> former_expirers = expirers;
  restart_expirers();
  world.run_for(kMaxLateness);
  for (sim::SimulatedClient* expirer : former_expirers) expirer->get_process().resume();
  release_deletes();
  world.run_for(3 * kDay);
  EXPECT_EQ(describe_versions(), "-a");
}

TEST_F(LifecycleVersionTest, RestoredObjectGetsAFullAge) {
  put("a");
  store_rule();
  world.run_for(kDay + kMaxLateness);
  ASSERT_TRUE(
      version_calls->remove_version(kKey, version_calls->list_versions()->versions.at(0).version_id)
          .ok());
  world.run_for(kDay - 1s);
  EXPECT_EQ(describe_versions(), "a");
  world.run_for(kMaxLateness);
  EXPECT_EQ(describe_versions(), "-a");
}

TEST_F(LifecycleVersionTest, DaysRemoveASoleMarkerAtItsAge) {
  store_rule();
  add_marker();
  world.run_for(kDay - 1s);
  EXPECT_EQ(describe_versions(), "-");
  world.run_for(kMaxLateness);
  EXPECT_EQ(describe_versions(), "");
}

TEST_F(LifecycleVersionTest, NullVersionsExpireLikeOthers) {
  put("a");
  ASSERT_TRUE(version_calls->set_versioning(Versioning::kSuspended).ok());
  put("b");
  ASSERT_TRUE(version_calls->set_versioning(Versioning::kEnabled).ok());
  put("c");
  store_rule({.noncurrent_days = 1});
  world.run_for(kDay + kMaxLateness);
  EXPECT_EQ(describe_versions(), "c");
  EXPECT_EQ(calls->get_usage()->history_count, 0);
}

TEST_F(LifecycleVersionTest, RetainedCountKeepsOnlyTheMarkersAboveAnObject) {
  for (int index = 0; index < 3; ++index) add_marker();
  store_rule({.noncurrent_days = 1, .retained_count = 1, .expires_markers = true});
  world.run_for(2 * (kDay + kMaxLateness));
  EXPECT_EQ(describe_versions(), "");

  put("a");
  add_marker();
  add_marker();
  world.run_for(2 * (kDay + kMaxLateness));
  EXPECT_EQ(describe_versions(), "--a");
}

TEST_F(LifecycleVersionTest, HistoryOfSeveralPagesKeepsItsNewestVersions) {
  for (int index = 0; index < 1200; ++index) index % 3 == 0 ? add_marker() : put("x");
  for (const char* name : {"a", "b", "c"}) put(name);
  store_rule({.noncurrent_days = 1, .retained_count = 2});
  world.run_for(kDay + kMaxLateness);
  EXPECT_EQ(describe_versions(), "cba");
}

TEST_F(LifecycleVersionTest, RefusedMarkersDelayNoRemovalThatFreesSpace) {
  constexpr int kKeyCount = 400;
  put_objects("tmp/", kKeyCount);
  put_objects("tmp/", kKeyCount);
  store_rule({.object_days = 1, .noncurrent_days = 1});
  for (const bool is_space_short : {true, false}) {
    for (sim::NodeServer& node : cluster.get_nodes()) {
      node.get_index().is_space_short = is_space_short;
    }
    world.run_for(is_space_short ? kDay + kMaxLateness : kMaxLateness);
    EXPECT_EQ(counters.version_count, kKeyCount);
  }
  EXPECT_EQ(counters.object_count, kKeyCount);
}

TEST_F(LifecycleVersionTest, ChunksOfAnExpiredVersionAreReclaimed) {
  ASSERT_TRUE(calls->put(kKey, make_body(5 * kChunkBytes, 1)).ok());
  ASSERT_TRUE(calls->put(kKey, "new").ok());
  store_rule({.noncurrent_days = 1});
  world.run_for(kDay + kMaxLateness);
  wait_for_reclaim();
  EXPECT_EQ(calls->get_usage()->body_bytes, 3);
}

TEST_F(LifecycleVersionTest, NoncurrentVersionAgesFromItsReplacement) {
  EXPECT_EQ(replace_old_object(), "ba");
  world.run_for(kMaxLateness);
  EXPECT_EQ(describe_versions(), "b");
}

TEST_F(LifecycleVersionTest, DetectsANoncurrentAgeFromThePut) {
  test_hooks.weakened_rule = "age_ignores_moves";
  EXPECT_EQ(replace_old_object(), "b");
}

TEST_F(LifecycleVersionTest, VersionThatIsPromotedDuringItsExpiryStays) {
  put("a");
  const std::string marker_id = add_marker();
  store_rule({.noncurrent_days = 1});
  EXPECT_EQ(change_during_expiry(
                [&] { EXPECT_TRUE(version_calls->remove_version(kKey, marker_id).ok()); }),
            "a");
}

TEST_F(LifecycleVersionTest, VersionThatIsPromotedAndReplacedDuringItsExpiryStays) {
  EXPECT_EQ(promote_and_replace_during_expiry(), "ca");
  world.run_for(kDay + kMaxLateness);
  EXPECT_EQ(describe_versions(), "c");
}

TEST_F(LifecycleVersionTest, DetectsAnExpiryThatIgnoresMoves) {
  test_hooks.weakened_rule = "expiry_ignores_moves";
  EXPECT_EQ(promote_and_replace_during_expiry(), "c");
}

TEST_F(LifecycleVersionTest, VersionThatBecomesRetainedDuringItsExpiryStays) {
  EXPECT_EQ(remove_retained_version_during_expiry(), "ca");
}

TEST_F(LifecycleVersionTest, DetectsAnExpiryThatIgnoresTheNewerVersions) {
  test_hooks.weakened_rule = "expiry_ignores_newer_count";
  EXPECT_EQ(remove_retained_version_during_expiry(), "c");
}

TEST_F(LifecycleVersionTest, MarkerAboveAnOlderObjectStays) {
  EXPECT_EQ(retag_object_below_marker_during_expiry(), "b-a");
  release_deletes();
  world.run_for(kMaxLateness);
  EXPECT_EQ(describe_versions(), "b");
}

TEST_F(LifecycleVersionTest, DetectsAMarkerThatExpiresBeforeAnOlderObject) {
  test_hooks.weakened_rule = "marker_expires_before_older_object";
  EXPECT_EQ(retag_object_below_marker_during_expiry(), "ba");
}

TEST_F(LifecycleVersionTest, MarkerThatIsNoLongerAloneStays) {
  EXPECT_EQ(put_above_sole_marker_during_expiry(), "a-");
}

TEST_F(LifecycleVersionTest, DetectsAMarkerThatExpiresBesideOtherVersions) {
  test_hooks.weakened_rule = "marker_expires_beside_other_versions";
  EXPECT_EQ(put_above_sole_marker_during_expiry(), "a");
}

TEST_F(LifecycleVersionTest, OnlyVersionsWithEveryTagExpire) {
  const Tags all_tags{{"class", "temporary"}, {"owner", "ann"}};
  put("a", all_tags);
  put("b", kTags);
  put("c", {{"class", "temporary"}, {"owner", "bob"}});
  const std::string late_id = put("d");
  put("e", {{"class", "temporary"}, {"owner", "ann"}, {"size", "large"}});
  store_rules({{.prefix = "tmp/",
                .is_enabled = true,
                .ages = {.object_days = 1, .noncurrent_days = 1},
                .tags = all_tags,
                .has_conjunction = true}});
  world.run_for(kDay + kMaxLateness);
  EXPECT_EQ(describe_versions(), "-edcb");
  ASSERT_TRUE(version_calls->set_tags(kKey, late_id, all_tags).ok());
  world.run_for(kMaxLateness);
  EXPECT_EQ(describe_versions(), "-ecb");
}

TEST_F(LifecycleVersionTest, ObjectThatLosesItsTagDuringItsExpiryStays) {
  EXPECT_EQ(remove_tag_during_expiry(), "a");
}

TEST_F(LifecycleVersionTest, VersionThatLosesItsTagDuringItsExpiryStays) {
  const std::string id = put("a", kTags);
  put("b");
  store_rules({{.is_enabled = true, .ages = {.noncurrent_days = 1}, .tags = kTags}});
  EXPECT_EQ(change_during_expiry([&] { EXPECT_TRUE(version_calls->set_tags(kKey, id, {}).ok()); }),
            "ba");
}

TEST_F(LifecycleVersionTest, DetectsAnExpiryThatIgnoresTheTagVersion) {
  test_hooks.weakened_rule = "expiry_ignores_tag_version";
  EXPECT_EQ(remove_tag_during_expiry(), "-a");
}

}  // namespace
}  // namespace picket::gateway
