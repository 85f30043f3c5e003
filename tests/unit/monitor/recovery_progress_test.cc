// The recovery's percentage across a change of the monitors' leader.
#include "command_fixture.h"

namespace picket::test {
namespace {

TEST_F(CommandTest, ANewLeaderContinuesTheRecoveryPercentage) {
  for (const uint64_t missing_count : {1000, 400}) {
    nodes[0].report_template.set_missing_body_count(missing_count);
    world.run_for(5s);
  }
  monitor_hosts[*find_leader()]->kill_process();
  for (int sample = 0; sample < 100; ++sample) {
    ASSERT_DOUBLE_EQ(get_status().recovery().done_fraction(), 0.6) << "sample " << sample;
    world.run_for(50ms);
  }
  nodes[0].report_template.set_missing_body_count(0);
  world.run_for(5s);
  EXPECT_EQ(get_status().recovery().total_body_count(), 0);
}

}  // namespace
}  // namespace picket::test
