// The recovery's percentage in the status, compared with the bodies that have been copied.
#include "simulation/scenarios/scenario.h"

namespace picket::sim {
namespace {

// The parameter is the seed.
using RecoveryProgress = ScenarioWith<uint64_t>;
INSTANTIATE_TEST_SUITE_P(Seed, RecoveryProgress, testing::Range<uint64_t>(1, 4));

// A group that is omitted or counted twice is an error of about 0.12. The snapshots are 8 s apart,
// so most groups are uncounted at first.
TEST_P(RecoveryProgress, MatchesTheCopiedBodiesAcrossChangesOfLeader) {
  constexpr int kObjectCount = 800;
  constexpr int kObjectBytes = 32768;
  start_cluster({.seed = GetParam(),
                 .group_count = 8,
                 .settings = {{"recovery_mode", "fixed"},
                              {"recovery_rate_bytes", "524288"},
                              {"recovery_snapshot_cost_bytes", "4194304"}}});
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

}  // namespace
}  // namespace picket::sim
