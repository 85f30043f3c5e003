// picket_simulator: runs random seeds, or shows that the seeds detect each weakened rule.
#include <fmt/format.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <optional>
#include <thread>

#include "simulation/capacity/capacity_seed.h"
#include "simulation/simulator/known_misses.h"
#include "simulation/simulator/seed_pool.h"
#include "simulation/simulator/source_markers.h"

namespace picket::sim {
namespace {

struct Totals {
  uint64_t seed_count = 0;
  uint64_t failed_seed_count = 0;
  SeedResult sums;  // `coverage_counts` counts the seeds that reached each marker.

  void add_result(const SeedResult& result) {
    ++seed_count;
    failed_seed_count += result.violations.empty() ? 0 : 1;
    sums.operation_count += result.operation_count;
    sums.successful_operation_count += result.successful_operation_count;
    sums.fault_count += result.fault_count;
    sums.event_count += result.event_count;
    sums.trace_hash = sums.trace_hash * 31 + result.trace_hash;
    for (const auto& [name, count] : result.coverage_counts) {
      ++sums.coverage_counts[name];
    }
  }
};

double get_child_cpu_seconds() {
  rusage usage{};
  getrusage(RUSAGE_CHILDREN, &usage);
  return static_cast<double>(usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) +
         static_cast<double>(usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 1e6;
}

void print_coverage(const Totals& totals) {
  std::set<std::string> unreached_names = find_marker_names("PICKET_COVER");
  fmt::print("seeds that reached each marker:\n");
  for (const auto& [name, seed_count] : totals.sums.coverage_counts) {
    fmt::print("{:>8}  {}\n", seed_count, name);
    unreached_names.erase(name);
  }
  fmt::print("{} markers were never reached:\n", unreached_names.size());
  for (const std::string& name : unreached_names) {
    fmt::print("{:>8}  {}\n", 0, name);
  }
}

// Unless `misses` is null, it receives the missed limits, which then fail no seed.
bool check_seeds(const PoolOptions& options, uint64_t max_failure_count, bool show_coverage,
                 Misses* misses) {
  constexpr size_t kMaxPrintedViolations = 3;
  Totals totals;
  run_seeds(options, [&](SeedOutcome outcome) {
    if (misses != nullptr) extract_misses(outcome, *misses);
    const std::vector<std::string>& violations = outcome.result.violations;
    for (size_t index = 0; index < std::min(violations.size(), kMaxPrintedViolations); ++index) {
      fmt::print("seed {} failed: {}\n", outcome.seed, violations[index]);
    }
    totals.add_result(outcome.result);
    return totals.failed_seed_count < max_failure_count;
  });
  if (show_coverage) {
    print_coverage(totals);
  }
  fmt::print(
      "{} seeds, {} failed; {} operations ({} answered), {} faults, {} events; "
      "{:.3f} s of CPU per seed; trace {:016x}\n",
      totals.seed_count, totals.failed_seed_count, totals.sums.operation_count,
      totals.sums.successful_operation_count, totals.sums.fault_count, totals.sums.event_count,
      get_child_cpu_seconds() / static_cast<double>(totals.seed_count), totals.sums.trace_hash);
  return totals.failed_seed_count == 0;
}

// Returns the first seed of `options` that fails.
std::optional<SeedOutcome> find_failed_seed(const PoolOptions& options) {
  std::optional<SeedOutcome> failure;
  run_seeds(options, [&](const SeedOutcome& outcome) {
    if (!outcome.result.violations.empty()) failure = outcome;
    return !failure;
  });
  return failure;
}

// Returns whether some seed fails with `options.weakened_rule`, and passes without it. A seed that
// misses a capacity limit either way shows nothing, so the search continues after it.
bool detect_weakened_rule(PoolOptions options) {
  const uint64_t seed_count = options.seed_count;
  while (const std::optional<SeedOutcome> failure = find_failed_seed(options)) {
    const std::string& violation = failure->result.violations.front();
    fmt::print("{}: seed {}: {}\n", options.weakened_rule, failure->seed,
               violation.substr(0, violation.find('\n')));
    std::optional<SeedOutcome> intact_failure =
        find_failed_seed({.first_seed = failure->seed, .run_function = options.run_function});
    if (!intact_failure) return true;
    fmt::print("seed {} also fails with every rule intact\n", failure->seed);
    Misses misses;
    extract_misses(*intact_failure, misses);
    if (!intact_failure->result.violations.empty()) return false;
    options.seed_count -= failure->seed + 1 - options.first_seed;
    options.first_seed = failure->seed + 1;
  }
  fmt::print("{}: NOT DETECTED in {} seeds\n", options.weakened_rule, seed_count);
  return false;
}

int run_program(int argument_count, char** arguments) {
  PoolOptions options{.job_count = std::max(1U, std::thread::hardware_concurrency())};
  std::vector<std::string> detected_rules;
  uint64_t max_failure_count = 20;
  int verbosity = 0;
  bool show_coverage = false;
  std::string misses_path;
  bool should_update_misses = false;
  const CLI::IsMember is_rule(find_marker_names("PICKET_WEAKENED"));
  CLI::App app("Runs Picket's monitors, nodes, stores and clients under simulated faults.");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", options.first_seed, "The first seed");
  app.add_option("--seeds", options.seed_count, "The number of seeds")->check(CLI::PositiveNumber);
  app.add_option("--jobs", options.job_count, "Seeds to run at once")->check(CLI::Range(1, 512));
  app.add_option("--max-failures", max_failure_count, "Stop after this many failed seeds");
  auto* weaken =
      app.add_option("--weaken", options.weakened_rule, "Disable this safety rule")->check(is_rule);
  app.add_option("--detect", detected_rules,
                 "Weaken each of these rules in turn, and succeed if a seed fails for each")
      ->check(is_rule)
      ->excludes(weaken);
  auto* coding = app.add_flag_callback(
      "--coding", [&options] { options.run_function = run_coding_seed; },
      "Turn erasure coding on in every seed");
  auto* capacity = app.add_flag_callback(
      "--capacity", [&options] { options.run_function = run_capacity_seed; },
      "Run the seeds of hosts with limited capacity, which must recover from a surge or a fault");
  capacity->excludes(coding);
  app.add_flag_callback(
         "--status", [&options] { options.run_function = run_status_seed; },
         "Keep each seed's last faults in place, and compare the status with the simulated state")
      ->excludes(coding, capacity);
  auto* misses_option =
      app.add_option("--known-misses", misses_path,
                     "The seeds must miss exactly the capacity limits in this file")
          ->check(CLI::ExistingFile);
  app.add_flag("--update-misses", should_update_misses, "Rewrite that file instead")
      ->needs(misses_option);
  app.add_flag("--coverage", show_coverage, "Report the PICKET_COVER markers, reached or not");
  app.add_flag("-v,--verbose", verbosity,
               "Print faults, maps and logs; twice adds client calls, three times messages");
  CLI11_PARSE(app, argument_count, arguments);
  options.transcript_level =
      static_cast<TranscriptLevel>(std::min<int>(verbosity, to_number(TranscriptLevel::kMessages)));
  if (verbosity > 0) {
    options.job_count = 1;
  }
  const Misses known_misses = misses_path.empty() ? Misses() : read_misses(misses_path);
  bool is_success = true;
  if (detected_rules.empty()) {
    Misses misses;
    is_success = check_seeds(options, max_failure_count, show_coverage,
                             misses_path.empty() ? nullptr : &misses);
    if (!should_update_misses) {
      is_success &= compare_misses(options, known_misses, misses);
    } else if (is_success) {
      write_misses(misses_path, misses);
    }
  }
  for (const std::string& rule : detected_rules) {
    options.weakened_rule = rule;
    is_success &= detect_weakened_rule(options);
  }
  return is_success ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace picket::sim

int main(int argc, char** argv) { return picket::sim::run_program(argc, argv); }
