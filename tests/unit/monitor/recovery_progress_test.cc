// The recovery's percentage and its remaining time.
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

class RecoveryEstimateTest : public CommandTest {
 protected:
  // Reports one second of recovery, and returns the estimate in seconds, or 0 without one.
  double recover_bodies(uint64_t body_count) {
    proto::NodeReport& report = nodes[0].report_template;
    report.set_recovered_body_count(report.recovered_body_count() + body_count);
    report.set_missing_body_count(report.missing_body_count() - body_count);
    world.run_for(1s);
    return get_status().recovery().remaining_s();
  }

  void expect_estimates_of_a_short_recovery() {
    nodes[0].report_template.set_missing_body_count(40'000);
    double estimate_s = 0;
    for (const uint64_t body_count : {0, 1, 1, 500, 4000, 4000, 4000, 4000, 4000, 4000, 4000}) {
      estimate_s = recover_bodies(body_count);
      EXPECT_LT(estimate_s, 60);
    }
    EXPECT_NEAR(estimate_s, 4, 2);
  }
};

TEST_F(RecoveryEstimateTest, IgnoresASlowStart) { expect_estimates_of_a_short_recovery(); }

TEST_F(RecoveryEstimateTest, IgnoresTheRateOfASmallerRecovery) {
  nodes[0].report_template.set_missing_body_count(100);
  for (int second = 0; second < 60; ++second) recover_bodies(1);
  expect_estimates_of_a_short_recovery();
}

TEST_F(RecoveryEstimateTest, EstimatesALongRecoveryAfterHalfAMinute) {
  nodes[0].report_template.set_missing_body_count(400'000);
  for (int second = 0; second < 35; ++second) recover_bodies(10);
  EXPECT_NEAR(recover_bodies(10), 40'000, 4000);
}

}  // namespace
}  // namespace picket::test
