// A second process with the id of a node that still runs.
#include "simulation/scenarios/clone_scenario.h"

namespace picket::sim {
namespace {

using Clones = CloneScenario;

// The parameter says whether the clone has a copy of the disk.
class RefusedClone : public Clones, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(Disk, RefusedClone, testing::Bool());

TEST_P(RefusedClone, LeavesTheRunningNodeAsItIs) {
  start_cluster();
  const Value value = put_object("key");
  const NodeRecord record = cluster->get_map().get_node(p->get_id());
  NodeServer& clone = make_clone_of(*p);
  if (GetParam()) clone.restore_image(p->save_image());
  clone.start();
  wait_until([&] { return !clone.is_running(); });
  EXPECT_THAT(clone.get_error(), testing::HasSubstr("is already running"));
  run_for(10s);
  EXPECT_EQ(cluster->get_map().get_node(p->get_id()), record);
  EXPECT_EQ(read_value("key"), value);
}

TEST_F(Clones, OriginalOfAClonedPrimaryServesNoStaleRead) {
  start_cluster();
  SimulatedClient& reader = add_client({{"client_hedged_reads", "false"}});
  put_object("key");
  NodeServer& clone = make_clone_of(*p);
  clone.restore_image(p->save_image());
  cut_off({&p->get_host(), &reader.get_host()});
  clone.start();
  wait_until_booted(clone);
  SimulatedClient& writer = cluster->add_client({{"client_request_timeout_ms", "30000"}});
  // Every member answers in this interval.
  change_node(*p, proto::NODE_SET_PRIMARY_AFFINITY, 100);
  change_node(*b, proto::NODE_SET_PRIMARY_AFFINITY, 0);
  change_node(*c, proto::NODE_SET_PRIMARY_AFFINITY, 0);
  const Call& put = writer.put("key");
  ASSERT_TRUE(put.is_ok());
  const Call& get = reader.get("key");
  EXPECT_FALSE(get.is_ok() && get.value != put.value) << describe_call(get);
  cluster.reset();
}

}  // namespace
}  // namespace picket::sim
