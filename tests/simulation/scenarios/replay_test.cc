// A seed replays exactly.
#include "simulation/random/seed_run.h"
#include "simulation/scenarios/scenario.h"

namespace picket::sim {
namespace {

TEST(Replay, SeedReproducesItsExecution) {
  std::set<uint64_t> trace_hashes;
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    const SeedResult first = run_seed(seed);
    // The second run has other heap addresses, which must not matter.
    const std::vector<std::string> allocations(seed * 100, std::string(seed * 37, 'x'));
    const SeedResult second = run_seed(seed);
    EXPECT_EQ(first.trace_hash, second.trace_hash) << "seed " << seed;
    EXPECT_EQ(first.event_count, second.event_count) << "seed " << seed;
    EXPECT_GE(first.operation_count, kMinOperationCount);
    EXPECT_GE(first.fault_count, kMinFaultCount);
    trace_hashes.insert(first.trace_hash);
  }
  EXPECT_EQ(trace_hashes.size(), 10);
}

}  // namespace
}  // namespace picket::sim
