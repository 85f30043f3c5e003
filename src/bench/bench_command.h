// The command line of the load generator, shared by `picket bench` and `picket-rados-bench`.
#pragma once

#include <memory>

#include "bench/backend.h"

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace picket::bench {

inline constexpr int kExitFailure = 1;
inline constexpr int kExitUsage = 2;
inline constexpr int kExitUnavailable = 5;

// Adds the options that do not depend on the API, and makes `command` run the benchmark.
// The result lives as long as `command`.
BenchOptions& configure_bench_command(CLI::App& command, BackendFactory create_backend,
                                      int& exit_code);

// Prints `status` on standard error and returns its exit code.
int report_failure(const Status& status);

}  // namespace picket::bench
