// S17: a rebuild keeps a copy that only lags, since it cannot tell it from one with lost writes.
#include "map/members.h"
#include "simulation/cluster/rebuild.h"
#include "simulation/scenarios/operator_scenario.h"

namespace picket::sim {
namespace {

using KeptCopyStatus = OperatorScenario;

TEST_F(KeptCopyStatus, ClaimsNoLossAfterARebuildThatLostNothing) {
  start_cluster({.node_racks = {0, 1, 2, 3}});
  values = put_objects("old", 3);
  const std::string backup = *fetch_monitor_backup(*cluster);
  p->cut_power();
  change_node(*p, proto::NODE_MARK_OUT);
  wait_until([&] { return contains_node(get_record().members, d->get_id()); });
  wait_until_clean();
  values.merge(put_objects("new", 3));
  replace_monitors(*cluster);
  // No node has a later map than the backup then.
  for (NodeServer* node : {b, c, d}) node->kill();
  for (NodeServer* node : {p, b, c, d}) node->start();
  run_for(15s);
  ASSERT_TRUE(run_command(make_rebuild_command(backup, /*force=*/false)).ok());
  run_for(1min);
  wait_until_active();
  expect_values(values);
  EXPECT_THAT(get_problems(), testing::HasSubstr("1 kept copies may hold writes"));
  EXPECT_EQ(p->get_metric("node_unverified_replicas"), 0);
}

}  // namespace
}  // namespace picket::sim
