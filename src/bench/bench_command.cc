#include "bench/bench_command.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <nlohmann/json.hpp>

#include "bench/report.h"
#include "bench/runner.h"

namespace picket::bench {
namespace {

std::atomic<bool> is_interrupted = false;

// Unlike CLI::Range, this rejects NaN, and a negative number for an unsigned option.
CLI::Validator make_range(double minimum, double maximum) {
  const std::string range = fmt::format("{} to {}", minimum, maximum);
  return {[=](const std::string& text) {
            double number = 0;
            const bool is_valid =
                CLI::detail::lexical_cast(text, number) && number >= minimum && number <= maximum;
            return is_valid ? "" : fmt::format("{:?} is not a number from {}", text, range);
          },
          range};
}

template <class Number>
CLI::Option* add_number(CLI::App& command, const std::string& name, Number& field, double minimum,
                        double maximum, const std::string& description) {
  return command.add_option(name, field, description)
      ->check(make_range(minimum, maximum))
      ->capture_default_str();
}

void add_rate_steps(const std::vector<std::string>& steps, BenchOptions& options) {
  for (const std::string& step : steps) {
    const size_t colon = std::min(step.find(':'), step.size());
    std::string second = step.substr(0, colon);
    std::string rate = step.substr(std::min(colon + 1, step.size()));
    if (!make_range(0, kMaxDurationSeconds)(second).empty() ||
        !make_range(0.001, 1e8)(rate).empty()) {
      throw CLI::ValidationError("--rate-step", fmt::format("{:?} is not SECOND:OPS_PER_S", step));
    }
    options.rate_steps[std::stod(second)] = std::stod(rate);
  }
}

void add_workload_options(CLI::App& command, BenchOptions& options) {
  CLI::Option* rate = add_number(command, "--rate", options.rate, 0.001, 1e8,
                                 "Open loop: requests per second, over all hosts")
                          ->default_str("");
  CLI::Option* size =
      add_number(command, "--size", options.object_bytes, 0, kMaxObjectBytes, "Bytes per object");
  CLI::Option* reads = add_number(command, "--read-fraction", options.read_fraction, 0, 1,
                                  "Share of requests that are gets");
  CLI::Option* deletes = add_number(command, "--delete-fraction", options.delete_fraction, 0, 1,
                                    "Share of requests that are deletes; the rest are puts");
  const std::vector<CLI::Option*> synthetic_options{
      rate,
      size,
      reads,
      deletes,
      command
          .add_option("--workload", options.workload, "A preset in place of the size and the mix")
          ->check(CLI::IsMember({"cinderlane", "cinderlane-media"}))
          ->excludes(size, reads, deletes),
      command
          .add_option_function<std::vector<std::string>>(
              "--rate-step", [&options](const auto& steps) { add_rate_steps(steps, options); },
              "Changes the rate at a given second")
          ->type_name("SECOND:OPS_PER_S")
          ->needs(rate),
      add_number(command, "--concurrency", options.concurrency, 1, 50'000,
                 "Closed loop: requests in flight on this host")
          ->excludes(rate),
      add_number(command, "--think-time", options.think_time_s, 0, 1,
                 "Closed loop: mean seconds between a response and the next request")
          ->excludes(rate),
      add_number(command, "--duration", options.duration_s, 0.001, kMaxDurationSeconds,
                 "Seconds to measure"),
      add_number(command, "--objects", options.object_count, 1, 1e12, "Objects to preload"),
      add_number(command, "--zipf", options.zipf_exponent, 0, 10,
                 "Skew of the preloaded objects' popularity; 0 is uniform"),
      add_number(command, "--hot-fraction", options.hot_fraction, 0, 1,
                 "Share of reads that go to object/0"),
      command
          .add_option("--cache-loss", options.cache_loss_s,
                      "Between these seconds, the reads are those of a CDN with an empty cache")
          ->type_name("FROM UNTIL")
          ->check(CLI::Range(0.0, kMaxDurationSeconds)),
      add_number(command, "--list-rate", options.list_rate, 0, 1e6,
                 "Listings of 1,000 keys per second beside the load, over all hosts"),
      command.add_option("--key-prefix", options.key_prefix, "Prepended to every key")};
  CLI::Option* trace = command.add_option("--trace", options.trace_directory,
                                          "Open loop: replays DIR/preload.csv and DIR/trace.csv");
  trace->type_name("DIR");
  for (CLI::Option* option : synthetic_options) trace->excludes(option);
  command.add_option("--phase", options.phase, "Only writes the objects, only runs, or does both")
      ->check(CLI::IsMember({"preload", "run", "all"}))
      ->capture_default_str();
  add_number(command, "--warmup", options.warmup_s, 0, kMaxDurationSeconds,
             "Seconds of load before second 0, which are not measured");
  command.add_option("--seed", options.seed, "Determines the requests")->capture_default_str();
}

void add_run_options(CLI::App& command, BenchOptions& options) {
  add_number(command, "--clients", options.client_count, 1, 256,
             "Independent clients on this host, with one thread each");
  add_number(command, "--host-index", options.host_index, 0, kMaxClientCount - 1,
             "This host's share of a run on several hosts");
  add_number(command, "--host-count", options.host_count, 1, kMaxClientCount,
             "Hosts that run this command, with otherwise equal options");
  add_number(command, "--start-time", options.start_time_s, 0, 4e9,
             "Wall-clock time of second 0, in seconds since 1970")
      ->default_str("");
  command.add_option("--history", options.history_path, "Writes one JSON line per operation")
      ->type_name("FILE");
  add_number(command, "--history-sample", options.history_sample, 1, 1e9,
             "Records one key in this many, the same on every host, and thins repeated reads");
  command.add_flag(
      "--preloaded", options.is_preloaded,
      "An earlier --phase preload wrote the objects, so an absent one is a wrong result");
  command.add_flag("--check", options.check, "Checks the history in memory at the end");
  command.add_flag("--read-back", options.read_back, "Reads every acknowledged put at the end");
  command
      .add_option("--histograms", options.histogram_path,
                  "Writes the input of `picket bench-merge`")
      ->type_name("FILE");
  command.add_flag("--json", options.json, "Prints the result as JSON");
}

int run_command(const BenchOptions& options, const BackendFactory& create_backend) {
  // The first signal ends the load and keeps the result; the second ends the process.
  struct sigaction action{};
  action.sa_handler = [](int /*signal*/) { is_interrupted = true; };
  action.sa_flags = SA_RESETHAND | SA_RESTART;
  sigaction(SIGINT, &action, nullptr);
  sigaction(SIGTERM, &action, nullptr);

  const Result<Measurements> measurements = run_benchmark(options, create_backend, is_interrupted);
  if (!measurements.ok()) return report_failure(measurements.status());
  const nlohmann::ordered_json report = make_report(*measurements);
  fmt::print("{}", format_report(report, options.json));
  for (const std::string& problem : measurements->problems) fmt::print(stderr, "{}\n", problem);
  if (!options.histogram_path.empty()) {
    const Status status = save_measurements(*measurements, options.histogram_path);
    if (!status.ok()) return report_failure(status);
  }
  const auto has_any = [&](const char* name) { return report.value(name, uint64_t{0}) > 0; };
  if (has_any("wrong_result_count") || has_any("violation_count")) {
    return report_failure({StatusCode::kCorruption, "some results were wrong"});
  }
  if (has_any("read_back_error_count")) {
    return report_failure({StatusCode::kUnavailable, "some objects could not be read back"});
  }
  if (has_any("error_count") && !has_any("completed_count")) {
    return report_failure({StatusCode::kUnavailable, "no request succeeded"});
  }
  return 0;
}

}  // namespace

int report_failure(const Status& status) {
  fmt::print(stderr, "picket: {}\n", status.message());
  if (status.code() == StatusCode::kInvalidArgument) return kExitUsage;
  return status.code() == StatusCode::kUnavailable || status.code() == StatusCode::kOutcomeUnknown
             ? kExitUnavailable
             : kExitFailure;
}

BenchOptions& configure_bench_command(CLI::App& command, BackendFactory create_backend,
                                      int& exit_code) {
  auto options = std::make_shared<BenchOptions>();
  add_workload_options(command, *options);
  add_run_options(command, *options);
  command.callback([options, create_backend = std::move(create_backend), &exit_code] {
    exit_code = run_command(*options, create_backend);
  });
  return *options;
}

}  // namespace picket::bench
