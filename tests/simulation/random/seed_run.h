// One random simulation: load and faults, then convergence, with every promise checked.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "simulation/cluster/transcript.h"

namespace picket::sim {

class Cluster;

// Starts one reclaimer for each node.
void start_reclaimers(Cluster& cluster);

struct SeedResult {
  std::vector<std::string> violations;
  uint64_t operation_count = 0;
  uint64_t successful_operation_count = 0;
  uint64_t fault_count = 0;
  uint64_t event_count = 0;
  uint64_t trace_hash = 0;
  std::map<std::string, uint64_t> coverage_counts;
};

// Draws a plan from `seed` and runs it. Leaves `coverage_counts` empty.
using SeedFunction = SeedResult (*)(uint64_t seed, TranscriptLevel transcript_level);

SeedResult run_fault_seed(uint64_t seed, TranscriptLevel transcript_level);
// Like run_fault_seed, but every seed sets erasure_code.
SeedResult run_coding_seed(uint64_t seed, TranscriptLevel transcript_level);
// Like run_fault_seed, but the last faults stay in place until the status has been compared.
SeedResult run_status_seed(uint64_t seed, TranscriptLevel transcript_level);

// `weakened_rule` is empty, or a name that PICKET_WEAKENED tests for.
SeedResult run_seed(uint64_t seed, const std::string& weakened_rule = {},
                    TranscriptLevel transcript_level = TranscriptLevel::kOff,
                    SeedFunction run_function = run_fault_seed);

}  // namespace picket::sim
