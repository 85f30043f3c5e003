#include "simulation/simulator/seed_pool.h"

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <fstream>
#include <map>
#include <nlohmann/json.hpp>
#include <system_error>

namespace picket::sim {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SeedResult, violations, operation_count,
                                   successful_operation_count, fault_count, event_count, trace_hash,
                                   coverage_counts)

namespace {

// Several hundred times the CPU time of a typical seed.
constexpr rlim_t kCpuLimitSeconds = 120;

struct Child {
  uint64_t seed = 0;
  int output_descriptor = -1;  // A file in memory: the child's stderr, then its result.
};

int check_system_call(int result, const char* name) {
  if (result < 0) {
    throw std::system_error(errno, std::generic_category(), name);
  }
  return result;
}

[[noreturn]] void run_child(const PoolOptions& options, const Child& child) {
  check_system_call(dup2(child.output_descriptor, STDERR_FILENO), "dup2");
  const rlimit cpu_limit{kCpuLimitSeconds, kCpuLimitSeconds + 1};
  check_system_call(setrlimit(RLIMIT_CPU, &cpu_limit), "setrlimit");
  const nlohmann::json result =
      run_seed(child.seed, options.weakened_rule, options.transcript_level, options.run_function);
  fmt::print(stderr, "\n{}", result.dump(-1, ' ', true, nlohmann::json::error_handler_t::replace));
  _exit(0);
}

SeedOutcome collect_outcome(const Child& child, int wait_status) {
  std::string output(lseek(child.output_descriptor, 0, SEEK_END), '\0');
  check_system_call(
      static_cast<int>(pread(child.output_descriptor, output.data(), output.size(), 0)), "pread");
  close(child.output_descriptor);
  if (wait_status == 0) {
    return {child.seed, nlohmann::json::parse(output.substr(output.rfind('\n')))};
  }
  output += WIFSIGNALED(wait_status) ? strsignal(WTERMSIG(wait_status))
                                     : fmt::format("exit status {}", WEXITSTATUS(wait_status));
  return {child.seed, {.violations = {output}}, /*has_crashed=*/true};
}

}  // namespace

void run_seeds(const PoolOptions& options,
               const std::function<bool(const SeedOutcome&)>& on_outcome) {
  std::map<pid_t, Child> children;
  std::map<uint64_t, SeedOutcome> unreported_outcomes;
  uint64_t started_count = 0;
  uint64_t reported_count = 0;
  bool should_continue = true;
  while (should_continue && reported_count < options.seed_count) {
    while (children.size() < options.job_count && started_count < options.seed_count) {
      const Child child{options.first_seed + started_count++,
                        check_system_call(memfd_create("seed", 0), "memfd_create")};
      std::fflush(stdout);
      const pid_t process_id = check_system_call(fork(), "fork");
      if (process_id == 0) {
        run_child(options, child);
      }
      children.emplace(process_id, child);
    }
    int wait_status = 0;
    const Child child = children.extract(check_system_call(wait(&wait_status), "wait")).mapped();
    unreported_outcomes.emplace(child.seed, collect_outcome(child, wait_status));
    while (should_continue && unreported_outcomes.contains(options.first_seed + reported_count)) {
      should_continue =
          on_outcome(unreported_outcomes.extract(options.first_seed + reported_count++).mapped());
    }
  }
  for (const auto& [process_id, child] : children) {
    kill(process_id, SIGKILL);
    waitpid(process_id, nullptr, 0);
    close(child.output_descriptor);
  }
}

}  // namespace picket::sim
