// The issues of docs/known-issues.md that the simulator can show. Each promise that is still broken
// is inside EXPECT_NONFATAL_FAILURE, so its fix fails the test until that wrapper is removed.
#include <gtest/gtest-spi.h>

#include "node/recovery_settings.h"
#include "simulation/scenarios/scenario.h"

namespace picket::sim {
namespace {

// As another program does that takes all free space at once.
void fill_disk(NodeServer& node) {
  node.get_disk().conditions.capacity_bytes = node.get_disk().get_used_bytes();
}

using KnownIssues = Scenario;

TEST_F(KnownIssues, DeletePassesABodyThatTwoMembersCannotStore) {
  start_cluster();
  put_object("old");
  run_for(3s);
  fill_disk(*b);
  fill_disk(*c);
  ASSERT_FALSE(client->put("large", {.size = kMaxBodyBytes}).is_ok());
  const bool is_deleted = client->remove("old").is_ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_deleted), "is_deleted");
}

TEST_F(KnownIssues, MemberThatMissedASplitRejoinsOnAFullFileSystem) {
  start_cluster({.settings = {{"split_delay_ms", "0"}}});
  put_object("old");
  c->kill();
  proto::AdminRequest request;
  request.mutable_split_groups()->set_force(true);
  ASSERT_TRUE(client->run_command(request).ok());
  fill_disk(*c);
  c->get_index().is_space_short = true;
  c->start();
  run_for(10s);
  const auto names_full_node = testing::HasSubstr("node " + std::to_string(to_number(c->get_id())) +
                                                  " cannot split 1 replicas");
  EXPECT_THAT(get_problems(), names_full_node);
  p->kill();
  run_for(60s);
  EXPECT_THAT(get_problems(), names_full_node);
  EXPECT_THAT(get_problems(), testing::Not(testing::HasSubstr("picket node lost")));
  const bool is_deleted = client->remove("old").is_ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_deleted), "is_deleted");

  c->get_disk().conditions = {};
  c->get_index().is_space_short = false;
  wait_until([&] { return cluster->are_all_groups_active(); });
  remove_object("old");
}

using HeavyPuts = Scenario;

// A closed loop of 16 puts saturates the links throughout.
TEST_F(HeavyPuts, LeaveRecoveryOfLargeBodiesItsFloorRate) {
  constexpr size_t kTotalBytes = 16 * kMaxBodyBytes;
  start_cluster({.group_count = 4});
  put_objects("old", kTotalBytes / kMaxBodyBytes, kMaxBodyBytes);
  for (NodeServer& node : cluster->get_nodes()) {
    get_network().set_link_conditions(node.get_host(), {.bytes_per_s = 10'000'000});
  }
  size_t put_count = 0;
  const auto refill_puts = [&] {
    while (client->get_pending_count() < 16) {
      client->start_put("new" + std::to_string(++put_count), {.size = size_t{1} << 20});
    }
    run_for(10ms);
  };
  while (put_count < 40) refill_puts();
  c->kill();
  c->wipe_disk();
  c->start();
  const auto is_recovered = [&] {
    return c->get_node().is_booted() && c->get_metric("node_recovered_bytes_total") >= kTotalBytes;
  };
  const Duration start_time = get_time();
  const Duration timeout = std::chrono::seconds(kTotalBytes / RecoverySettings().floor_bytes);
  while (!is_recovered() && get_time() - start_time < timeout) refill_puts();
  EXPECT_TRUE(is_recovered());
}

}  // namespace
}  // namespace picket::sim
