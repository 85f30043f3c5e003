// One random simulation of hosts with limited capacity: a load below that capacity, skewed keys and
// one trigger. A second after the trigger ends, latency must be normal.
#pragma once

#include "simulation/random/seed_run.h"

namespace picket::sim {

SeedResult run_capacity_seed(uint64_t seed, TranscriptLevel transcript_level);

}  // namespace picket::sim
