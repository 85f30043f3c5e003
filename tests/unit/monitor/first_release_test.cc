// A leader that starts on the state of release 0.1.0.
#include "monitor/placement/node_lifecycle.h"
#include "unit/monitor/monitor_harness.h"

namespace picket::test {
namespace {

using FirstReleaseTest = Harness;

TEST_F(FirstReleaseTest, FirstBootWaitsOutTheOldLeasesAndRaisesTheFeatureVersion) {
  start_cluster({0, 1, 2}, 4);
  ClusterMap stored_map = map;
  stored_map.feature_version = kFirstFeatureVersion;
  MonitorTables tables;
  tables.nodes.emplace_back().set_boot_nonce(1);
  MonitorState state;
  ASSERT_TRUE(state.load_snapshot(encode_state(stored_map, tables).SerializeAsString()).ok());
  ClusterView view(world.add_host("leader").start_process({Role::kMonitor, 9}), settings, state);
  proto::BootRequest request;
  request.set_address(stored_map.nodes[0].address);
  request.set_feature_version(kFeatureVersion);
  const auto is_admitted_after = [&](Duration delay) {
    world.run_for(delay);
    view.advance_time();
    return *admit_boot(view, request);
  };

  EXPECT_FALSE(is_admitted_after(1min));
  EXPECT_FALSE(is_admitted_after(1s));
  ASSERT_TRUE(is_admitted_after(1s));
  boot_node(view, request);
  const proto::StateChange change = view.get_draft().take_change();
  EXPECT_EQ(change.format_version(), kMinFeatureVersion);
  ASSERT_TRUE(state.apply_change(change).ok());
  EXPECT_EQ(state.get_map().feature_version, kMinFeatureVersion);

  request.set_nonce(2);
  EXPECT_TRUE(is_admitted_after(0s));
}

}  // namespace
}  // namespace picket::test
