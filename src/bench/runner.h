// Runs a whole benchmark on one host: connect, preload, run, read back, check the history.
#pragma once

#include <atomic>

#include "bench/backend.h"
#include "bench/measurements.h"

namespace picket::bench {

// Setting `is_interrupted` ends the load early; the read-back and the check still follow. Errors
// and wrong results of the load are part of the measurements, not a failure.
Result<Measurements> run_benchmark(const BenchOptions& options,
                                   const BackendFactory& create_backend,
                                   std::atomic<bool>& is_interrupted);

}  // namespace picket::bench
