// The bound on the entries that wait for a backup's disk.
#include "simulation/scenarios/scenario.h"

namespace picket::sim {
namespace {

using EntryQueue = Scenario;

// The bound allows five entries for each sync, and the disk could take all of them in one.
TEST_F(EntryQueue, BackupThatEachCommitNeedsRefusesNoEntry) {
  start_cluster({.settings = {{"write_queue_bytes", "20000"}, {"demote_slow_disks", "false"}}});
  c->kill();
  wait_until([&] { return !is_up(*c); });
  put_object("first");
  const auto conditions = b->get_disk().conditions;
  b->get_disk().conditions.write_latency = {300ms, 300ms};
  std::vector<const Call*> calls;
  calls.reserve(300);
  for (int index = 0; index < 300; ++index) {
    calls.push_back(&client->start_put("key" + std::to_string(index), {.size = 10}));
  }
  run_for(11s);
  EXPECT_EQ(std::ranges::count_if(calls, &Call::is_ok), calls.size());
  b->get_disk().conditions = conditions;
}

}  // namespace
}  // namespace picket::sim
