// WriteOptions::if_null_change_version, for a put that replaces a noncurrent version "null".
#include "base/test_hooks.h"
#include "unit/client/version_calls.h"
#include "unit/client_cluster/cluster_fixture.h"

namespace picket {
namespace {

class NullVersionCondition : public ClusterTest {
 protected:
  void SetUp() override {
    ClusterTest::SetUp();
    versions.emplace(VersionCalls{{world, calls->core, sim::kBucket}});
    write_versions();
  }

  // Leaves a noncurrent "null" in a suspended bucket, and sets `options` to that state.
  void write_versions() {
    versions->put_version("key", "old");
    ASSERT_TRUE(versions->set_versioning(Versioning::kEnabled).ok());
    const std::string newest_id = versions->put_version("key", "new");
    ASSERT_TRUE(versions->set_versioning(Versioning::kSuspended).ok());
    options.if_change_version = versions->stat_version("key", newest_id)->change_version;
    options.if_null_change_version = versions->stat_version("key", null_id)->change_version;
  }

  StatusCode put_conditionally() {
    return finish_call(world, calls->start_put("key", "copy", options)).status().code();
  }

  const std::string null_id{kNullVersionId};
  std::optional<VersionCalls> versions;
  WriteOptions options;
};

TEST_F(NullVersionCondition, HoldsForAnUnchangedVersion) {
  EXPECT_EQ(put_conditionally(), StatusCode::kOk);
  EXPECT_EQ(versions->get_version_body("key", null_id), "copy");
}

TEST_F(NullVersionCondition, FailsAfterAChangeOfTags) {
  ASSERT_TRUE(versions->set_tags("key", null_id, {{"a", "b"}}).ok());
  EXPECT_EQ(put_conditionally(), StatusCode::kConditionFailed);
  EXPECT_EQ(versions->get_version_body("key", null_id), "old");
}

TEST_F(NullVersionCondition, FailsAfterARemoval) {
  ASSERT_TRUE(versions->remove_version("key", null_id).ok());
  EXPECT_EQ(put_conditionally(), StatusCode::kConditionFailed);
}

TEST_F(NullVersionCondition, StillNeedsTheNewestVersion) {
  ASSERT_TRUE(versions->set_versioning(Versioning::kEnabled).ok());
  versions->put_version("key", "newer");
  EXPECT_EQ(put_conditionally(), StatusCode::kConditionFailed);
}

// In either order of the two calls, a tagging that succeeds leaves its tags on "null".
TEST_F(NullVersionCondition, KeepsConcurrentTagsAtEveryOffset) {
  const Tags tags{{"a", "b"}};
  for (Duration delay{}; delay < std::chrono::milliseconds(2);
       delay += std::chrono::microseconds(50)) {
    const auto put = calls->start_put("key", "copy", options);
    world.run_for(delay);
    ASSERT_TRUE(versions->set_tags("key", null_id, tags).ok());
    static_cast<void>(finish_call(world, put));
    ASSERT_EQ(versions->stat_version("key", null_id)->tags, tags);
    write_versions();
  }
}

TEST_F(NullVersionCondition, WeakenedRuleUndoesARemoval) {
  test_hooks.weakened_rule = "ignore_null_condition";
  ASSERT_TRUE(versions->remove_version("key", null_id).ok());
  EXPECT_EQ(put_conditionally(), StatusCode::kOk);
}

}  // namespace
}  // namespace picket
