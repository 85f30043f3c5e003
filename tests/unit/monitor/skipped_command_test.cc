// A committed command that does not fit the state must leave the state as it is.
#include "base/test_hooks.h"
#include "monitor/monitor_state.h"
#include "unit/monitor/monitor_harness.h"

namespace picket::test {
namespace {

using SkippedCommand = Harness;

TEST_F(SkippedCommand, CommandWithTheWrongSequenceHasNoEffect) {
  monitor_addresses.resize(1);
  start_cluster({0, 1, 2}, 4);
  proto::StateChange change;
  change.set_format_version(kFirstFeatureVersion);
  change.set_sequence(1);
  change.add_access_keys()->set_id("key");
  change.mutable_access_keys(0)->set_secret("secret");
  propose_stored_change([&](const MonitorState&, Runtime&) { return change; });

  test_hooks.coverage_counts.clear();
  start_monitor(0);
  ASSERT_TRUE(wait_until_clean());
  EXPECT_EQ(test_hooks.coverage_counts["monitor_skipped_command"], 1);
  proto::AdminRequest request;
  request.mutable_list_access_keys();
  const Result<proto::AdminResult> result = run_command(request);
  ASSERT_TRUE(result.ok()) << result.status().message();
  EXPECT_EQ(result->access_keys_size(), 0);
}

}  // namespace
}  // namespace picket::test
