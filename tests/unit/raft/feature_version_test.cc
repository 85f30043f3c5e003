// Monitors of different builds.
#include "base/feature_version.h"

#include <gtest/gtest.h>

#include "test_cluster.h"

namespace picket::raft {
namespace {

TEST(FeatureVersion, MinimumCoversOlderAndUnheardMonitors) {
  TestCluster cluster(3);
  cluster.older_build_ids = {2};
  cluster.start_all();
  EXPECT_EQ(cluster.get_log(0).get_condition(1).feature_version, kFeatureVersion);
  EXPECT_EQ(cluster.get_log(0).get_min_feature_version(), kMinFeatureVersion);
  cluster.older_build_ids.clear();
  cluster.world.run_for(1s);
  EXPECT_EQ(cluster.get_log(0).get_min_feature_version(), kFeatureVersion);

  ASSERT_TRUE(cluster.change_monitor(3, TestCluster::get_address(3)).ok());
  EXPECT_EQ(cluster.get_log(0).get_min_feature_version(), kMinFeatureVersion);
  cluster.start(3);
  ASSERT_TRUE(cluster.wait_until_converged());
  EXPECT_EQ(cluster.get_log(0).get_min_feature_version(), kFeatureVersion);
}

// Monitor 2 is downgraded after the version was raised. Returns whether it forms a quorum with 1.
bool forms_quorum_with_older_build() {
  TestCluster cluster(3);
  cluster.start_all();
  cluster.get_log(1).require_feature_version(kFeatureVersion);
  cluster.older_build_ids = {2};
  cluster.kill(0);
  return cluster.world.run_until([&] { return cluster.find_leader().has_value(); }, 10s);
}

TEST(FeatureVersion, OlderMonitorNeitherVotesNorLeadsOnceRequired) {
  EXPECT_FALSE(forms_quorum_with_older_build());
  const WeakenedRule rule("raft_accept_older_build");
  EXPECT_TRUE(forms_quorum_with_older_build());
}

}  // namespace
}  // namespace picket::raft
