// What the status and a scrub report about damaged and absent copies.
#include "map/members.h"
#include "simulation/scenarios/operator_scenario.h"

namespace picket::sim {
namespace {

// Whether `picket scrub --wait` exits with 0.
bool is_successful(const proto::ScrubStatus& scrub) {
  return scrub.mismatch_count() == scrub.repaired_count() && scrub.skipped_node_count() == 0 &&
         scrub.skipped_group_count() == 0;
}

using DamageStatus = OperatorScenario;

TEST_F(DamageStatus, ScrubFailsBesideABodyDeviceThatFailsEveryRead) {
  options.node_racks = {0, 1, 2};
  options.body_directory_mask = UINT64_MAX;
  start_cluster(options);
  put_objects("photo", 10, 70'000);
  run_for(2s);
  b->get_body_disk().conditions.read_failure_probability = 1;
  const proto::ScrubStatus scrub = run_scrub();
  EXPECT_FALSE(is_successful(scrub));
  convergence.scrub = true;
}

TEST_F(DamageStatus, ScrubFailsWhileALostHolderIsNotReplaced) {
  options.node_racks = {0, 1, 2, 3};
  start_with_coded_objects();
  declare_lost(get_outside_holder());
  run_for(10s);
  ASSERT_EQ(get_status().erasure().missing_fragment_count(), kObjectCount);
  EXPECT_EQ(run_scrub().skipped_node_count(), 1);
}

TEST_F(DamageStatus, ScrubCountsNoMovingFragmentAsDamage) {
  start_with_coded_objects();
  drop_messages({.condition = is_fragment_store});
  ASSERT_TRUE(try_drain(get_outside_holder()));
  run_for(20s);
  ASSERT_EQ(get_status().erasure().moving_fragment_count(), kObjectCount);
  EXPECT_EQ(run_scrub().mismatch_count(), 0);
}

TEST_F(DamageStatus, ScrubReportsDamageAtTheSourceOfAMove) {
  start_with_coded_objects();
  drop_messages({.condition = is_fragment_store});
  NodeServer& source = get_outside_holder();
  ASSERT_TRUE(try_drain(source));
  run_for(20s);
  const uint32_t index = get_set().former_holders.front().table.index;
  ASSERT_NE(source.get_disk().corrupt_occurrences(make_fragments("key0").at(index).view()), 0);
  EXPECT_FALSE(is_successful(run_scrub()));
}

TEST_F(DamageStatus, FragmentsThatAFormerHolderLacksCountAsMissing) {
  start_with_coded_objects();
  drop_messages({.condition = is_fragment_store});
  NodeServer& holder = get_outside_holder();
  holder.wipe_disk();
  holder.start();
  run_for(20s);
  ASSERT_EQ(get_status().erasure().missing_fragment_count(), kObjectCount);
  ASSERT_TRUE(try_drain(holder));
  run_for(20s);
  EXPECT_EQ(get_status().erasure().missing_fragment_count(), kObjectCount);
}

TEST_F(DamageStatus, BodiesCountAsUndecodableWhileTooManyHoldersAreDown) {
  options.node_racks = {0, 1, 2, 3, 4, 5, 6};
  options.settings["client_cache_bytes"] = "0";
  start_with_coded_objects("5+2");
  std::vector<NodeServer*> holders;
  for (NodeServer& node : cluster->get_nodes()) {
    if (!contains_node(get_record().members, node.get_id())) holders.push_back(&node);
  }
  for (size_t index = 0; index < 3; ++index) stop_node(*holders.at(index));
  run_for(2min);
  const bool is_readable = client->get("key0").is_ok();
  run_for(10s);
  const uint64_t undecodable_count = get_status().erasure().undecodable_count();
  EXPECT_FALSE(is_readable);
  EXPECT_EQ(undecodable_count, kObjectCount);
  holders.front()->start();
  wait_until([&] { return get_status().erasure().undecodable_count() == 0; });
  expect_values(values);
}

TEST_F(DamageStatus, CutLinkIsNotReportedAsAReboot) {
  start_cluster();
  get_network().partition({&b->get_host()}, {&c->get_host()});
  run_for(3s);
  p->kill();
  bool advises_node_lost = false;
  for (int second = 0; second < 30; ++second) {
    run_for(1s);
    advises_node_lost |= get_problems().find("picket node lost") != std::string::npos;
  }
  EXPECT_FALSE(advises_node_lost);
}

}  // namespace
}  // namespace picket::sim
