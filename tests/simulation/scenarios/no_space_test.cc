// A body that a replica cannot store delays nothing else.
#include "simulation/scenarios/scenario.h"

namespace picket::sim {
namespace {

uint64_t count_objects(NodeServer& node) {
  return node.get_store().get_disk_report().object_count();
}

using NoSpace = Scenario;
// The parameter is whether the replica is the primary.
using NoSpaceForBody = ScenarioWith<bool>;
INSTANTIATE_TEST_SUITE_P(Roles, NoSpaceForBody, testing::Bool());

// The body is larger than all that the store has allocated.
TEST_P(NoSpaceForBody, ReplicaAppliesTheDeleteBehindIt) {
  start_cluster();
  NodeServer& node = GetParam() ? *p : *b;
  put_object("old");
  run_for(3s);
  const uint64_t object_count = count_objects(node);
  const uint64_t capacity_bytes =
      std::exchange(node.get_disk().conditions.capacity_bytes, node.get_disk().get_used_bytes());
  const Value value = put_object("large", kMaxBodyBytes);
  remove_object("old");
  run_for(3s);
  EXPECT_EQ(node.get_store().get_missing_body_count(kGroup), 1);
  EXPECT_EQ(count_objects(node), object_count);
  EXPECT_EQ(read_value("large"), value);
  node.get_disk().conditions.capacity_bytes = capacity_bytes;
  wait_until([&] { return node.get_store().get_missing_body_count(kGroup) == 0; });
}

TEST_F(NoSpace, FullLearnerKeepsItsReserveAndAppliesDeletes) {
  constexpr size_t kObjectBytes = 50'000;
  start_cluster({.node_racks = {0, 1, 2, 3}, .settings = {{"store_reserve_bytes", "524288"}}});
  NodeServer& learner = *d;
  run_for(3s);
  std::map<std::string, Value> values = put_objects("old", 150, kObjectBytes);
  change_node(*c, proto::NODE_DRAIN);
  // No move starts to a disk that is too small, so another program takes the space afterwards.
  wait_until([&] { return !get_record().learners.empty(); });
  learner.get_disk().conditions.capacity_bytes = size_t{6} << 20;
  wait_until([&] { return learner.get_store().get_available_bytes() < 8 * kObjectBytes; });
  values.merge(put_objects("new", 100, kObjectBytes));
  run_for(3s);
  ASSERT_EQ(get_record().learners.size(), 1);
  const DiskConditions& conditions = learner.get_disk().conditions;
  EXPECT_LT(learner.get_store().get_disk_report().live_bytes(),
            conditions.capacity_bytes - (1 << 20));
  const uint64_t object_count = count_objects(learner);
  for (const auto& [key, value] : values) remove_object(key);
  wait_until([&] { return count_objects(learner) == object_count - values.size(); });
}

}  // namespace
}  // namespace picket::sim
