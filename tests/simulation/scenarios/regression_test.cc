// Bugs that random seeds found. journal/bugs-simulation.md describes each.
#include "simulation/scenarios/scenario.h"

namespace picket::sim {
namespace {

using Regression = Scenario;

TEST_F(Regression, WipedNodeIsNotAccusedWhileItWaitsToBecomeALearner) {
  start_cluster();
  proto::AdminRequest request;
  request.set_set_recovery_paused(true);
  ASSERT_TRUE(client->run_command(request).ok());
  b->wipe_disk();
  b->start();
  run_for(15s);
  EXPECT_TRUE(is_up(*b));

  request.set_set_recovery_paused(false);
  ASSERT_TRUE(client->run_command(request).ok());
  wait_until_clean();
}

}  // namespace
}  // namespace picket::sim
