// The recovery's percentage in the status, compared with the bodies that have been copied.
#include "simulation/scenarios/scenario.h"

namespace picket::sim {
namespace {

// The parameters are the seed, and whether snapshots are 8 s apart, so that most groups are
// uncounted at first.
using RecoveryProgress = ScenarioWith<std::tuple<uint64_t, bool>>;
INSTANTIATE_TEST_SUITE_P(Seed, RecoveryProgress,
                         testing::Combine(testing::Range<uint64_t>(1, 4), testing::Bool()));

// A group that is omitted or counted twice is an error of about 0.12.
TEST_P(RecoveryProgress, MatchesTheCopiedBodiesAcrossChangesOfLeader) {
  constexpr int kObjectCount = 800;
  constexpr int kObjectBytes = 32768;
  const auto [seed, has_slow_snapshots] = GetParam();
  SettingValues settings{{"recovery_mode", "fixed"}, {"recovery_rate_bytes", "524288"}};
  if (has_slow_snapshots) settings["recovery_snapshot_cost_bytes"] = "4194304";
  start_cluster({.seed = seed, .group_count = 8, .settings = settings});
  put_objects("key", kObjectCount, kObjectBytes);
  run_for(2s);
  c->kill();
  c->wipe_disk();
  c->start();
  wait_until_booted(*c);
  double next_restart_fraction = 0.2;
  const Duration deadline = get_time() + 5min;
  for (double copied_fraction = 0; copied_fraction < 0.9; run_for(10ms)) {
    ASSERT_LT(get_time(), deadline);
    copied_fraction = c->get_metric("node_recovered_bytes_total") / (kObjectCount * kObjectBytes);
    MonitorServer* leader = cluster->find_leader();
    if (leader == nullptr) continue;
    const proto::RecoveryStatus recovery = leader->get_monitor().get_status().recovery();
    ASSERT_NEAR(recovery.done_fraction(), copied_fraction, 0.08) << recovery.ShortDebugString();
    if (copied_fraction < next_restart_fraction) continue;
    next_restart_fraction += 0.3;
    leader->kill();
    wait_until([&] { return cluster->find_leader() != nullptr; });
    leader->start();
  }
}

class SlowRecovery : public Scenario {
 protected:
  proto::RecoveryStatus get_recovery() {
    return cluster->find_leader()->get_monitor().get_status().recovery();
  }

  void set_paused(bool is_paused) {
    proto::AdminRequest request;
    request.set_set_recovery_paused(is_paused);
    ASSERT_TRUE(cluster->get_admin().run_command(request).ok());
  }
};

TEST_F(SlowRecovery, MakesNoProgressWhilePaused) {
  start_cluster({.node_racks = {0, 0, 0, 1, 1, 1, 2, 2, 2},
                 .group_count = 32,
                 .settings = {{"mark_out_delay_ms", "3000"}}});
  put_objects("key", 500);
  run_for(3s);
  set_paused(true);
  c->kill();
  for (int index = 0; index < 10'000; ++index) {
    run_for(1ms);
    ASSERT_LT(get_recovery().done_fraction(), 0.05) << get_recovery().ShortDebugString();
  }
  EXPECT_GT(get_recovery().waiting_move_count(), 0);
  set_paused(false);
}

// Each body takes the budget of several seconds, so the rate of the last seconds swings sevenfold.
TEST_F(SlowRecovery, HasASteadyRemainingTime) {
  start_cluster({.group_count = 4,
                 .settings = {{"recovery_mode", "fixed"}, {"recovery_rate_bytes", "100000"}}});
  put_objects("key", 120, 1 << 20);
  run_for(2s);
  c->kill();
  c->wipe_disk();
  c->start();
  wait_until_booted(*c);
  run_for(1min);
  std::map<Duration, double> estimates_s;
  for (int index = 0; index < 300; ++index, run_for(1s)) {
    estimates_s[get_time()] = get_recovery().remaining_s();
  }
  wait_until([&] { return get_recovery().missing_body_count() == 0; }, 30min);
  for (const auto& [time, estimate_s] : estimates_s) {
    const double expected_s = std::chrono::duration<double>(get_time() - time).count();
    ASSERT_NEAR(estimate_s, expected_s, 0.3 * expected_s);
  }
}

}  // namespace
}  // namespace picket::sim
