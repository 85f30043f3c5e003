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

TEST_F(Regression, PeeringDoesNotCopyFromASourceThatRebootedWithoutItsIndex) {
  start_cluster({.settings = {{"store_checkpoint_entries", "5"},
                              {"store_min_segment_bytes", "16384"},
                              {"store_max_segment_bytes", "16384"}}});
  convergence.scrub = true;
  std::map<std::string, Value> values = put_objects("key", 50);
  run_for(6s);
  stop_replication_to(*c);
  values.merge(put_objects("missed by C", 1));
  const size_t& copy_count = count_messages({c, b, GroupMessage::kCopyRequest});
  drop_messages({p, c, GroupMessage::kQueryReply});
  move_primary_to(*c);
  wait_until([&] { return copy_count > 0; });

  b->kill();
  b->corrupt_index();
  b->start();
  wait_until([&] { return b->get_node().is_booted(); });
  clear_message_rules();
  drop_messages({p, c, GroupMessage::kQueryReply});
  EXPECT_FALSE(cluster->wait_until(
      [&] { return get_replica(*c).rolled_back || cluster->is_active(kGroup); }, 3s, 1ms));
  clear_message_rules();
  expect_values(values);
}

}  // namespace
}  // namespace picket::sim
