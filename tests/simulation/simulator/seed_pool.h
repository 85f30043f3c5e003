// Runs seeds in parallel, each in a child process, so that a failed PICKET_CHECK, a crash or an
// endless loop is reported with its seed and ends no other run.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "simulation/random/seed_run.h"

namespace picket::sim {

struct PoolOptions {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  unsigned job_count = 1;
  SeedFunction run_function = run_fault_seed;
  std::string weakened_rule;
  TranscriptLevel transcript_level = TranscriptLevel::kOff;
};

struct SeedOutcome {
  uint64_t seed = 0;
  SeedResult result;
  bool has_crashed = false;  // `result.violations` then holds the child's error output.
};

// Calls `on_outcome` in the order of the seeds, until it returns false.
void run_seeds(const PoolOptions& options,
               const std::function<bool(const SeedOutcome&)>& on_outcome);

}  // namespace picket::sim
