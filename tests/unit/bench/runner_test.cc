// Runs the load generator against a store in memory, with and without deliberate defects.
#include "bench/runner.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <mutex>
#include <nlohmann/json.hpp>

#include "base/checksum.h"
#include "bench/asio_backend.h"
#include "bench/history_store.h"
#include "bench/report.h"

namespace picket::bench {
namespace {

using namespace std::chrono_literals;

enum class Defect : uint8_t {
  kNone,
  kIgnoresReplaces,
  kLosesUploads,
  kTruncatesBodies,
  kReportsUnknownOutcomes,
  kDelaysGroupOne,
};

struct MemoryStore {
  Defect defect = Defect::kNone;
  int refusal_count = 0;  // This many requests are refused as overload.
  std::mutex mutex;
  std::map<std::string, Buffer> objects;
  std::vector<int64_t> request_times_ns;  // In the order of sending.
};

class MemoryBackend final : public AsioBackend {
 public:
  explicit MemoryBackend(MemoryStore& store) : store_(store) {}

  void connect(StatusCallback done) override { done({}); }
  std::optional<KeyPlacement> locate_key(const std::string& key) override {
    const auto group = static_cast<uint32_t>(compute_checksum(key) % 4);
    return KeyPlacement{group, group + 10};
  }
  void start_call(Call& call) override {
    const std::scoped_lock lock(store_.mutex);
    store_.request_times_ns.push_back(call.request.time_ns);
    const bool is_slow =
        store_.defect == Defect::kDelaysGroupOne && locate_key(call.request.key)->group == 1;
    start_timer(is_slow ? 150ms : 100us, [this, &call] { call.finish(execute_call(call)); });
  }

 private:
  Response execute_call(const Call& call) {
    const std::scoped_lock lock(store_.mutex);
    if (store_.refusal_count > 0) {
      --store_.refusal_count;
      return {Status(StatusCode::kOverloaded, "overloaded")};
    }
    const std::string& key = call.request.key;
    const auto object = store_.objects.find(key);
    const bool exists = object != store_.objects.end();
    if (call.request.kind == RequestKind::kGet) {
      if (!exists) return {Status(StatusCode::kNotFound, "absent")};
      const size_t size =
          object->second.size() - (store_.defect == Defect::kTruncatesBodies ? 1 : 0);
      return {.body = object->second.slice(0, size), .object_size = size};
    }
    if (call.request.kind == RequestKind::kDelete) {
      store_.objects.erase(key);
    } else if (!(store_.defect == Defect::kIgnoresReplaces && exists) &&
               !(store_.defect == Defect::kLosesUploads && key.starts_with("upload/"))) {
      store_.objects[key] = call.body;
    }
    if (store_.defect == Defect::kReportsUnknownOutcomes && exists) {
      return {Status(StatusCode::kOutcomeUnknown, "timeout")};
    }
    return {};
  }

  MemoryStore& store_;
};

class RunnerTest : public testing::Test {
 protected:
  RunnerTest() {
    options.duration_s = 0.3;
    options.object_count = 20;
    options.check = true;
    options.read_back = true;
  }

  Result<Measurements> run_benchmark_in_memory() {
    std::atomic<bool> is_interrupted = false;
    return run_benchmark(
        options,
        [&](const BenchOptions&) -> Result<std::unique_ptr<Backend>> {
          return {std::make_unique<MemoryBackend>(store)};
        },
        is_interrupted);
  }
  nlohmann::ordered_json get_report(Defect defect) {
    store.defect = defect;
    return make_report(*run_benchmark_in_memory());
  }

  BenchOptions options;
  MemoryStore store;
};

TEST_F(RunnerTest, ACorrectStorePassesAlsoWithObjectsFromAnEarlierRun) {
  options.delete_fraction = 0.05;
  options.history_path = testing::TempDir() + "history-" + std::to_string(getpid());
  for (const char* phase : {"all", "run"}) {
    options.phase = phase;
    const auto report = get_report(Defect::kNone);
    EXPECT_GT(report["get"]["count"], 0);
    EXPECT_EQ(report["problems"].size(), 0) << report["problems"];

    HistoryStore history;
    std::ifstream file(options.history_path);
    ASSERT_TRUE(history.read_lines(file, "history").ok());
    const HistorySummary summary = history.check_keys({});
    EXPECT_EQ(summary.operation_count, report["checked_operation_count"]);
    EXPECT_EQ(summary.violation_count, 0);
  }
  std::filesystem::remove(options.history_path);
}

TEST_F(RunnerTest, FindsStaleReadsAlsoInASample) {
  options.rate = 10'000;
  options.history_sample = 2;
  const auto report = get_report(Defect::kIgnoresReplaces);
  EXPECT_GT(report["violation_count"], 0);
  EXPECT_LT(report["checked_operation_count"], 1000);
}

TEST_F(RunnerTest, AnAbsentPreloadedObjectIsAWrongResult) {
  options.phase = "run";
  EXPECT_EQ(get_report(Defect::kNone)["wrong_result_count"], 0);
  store.objects.clear();
  options.is_preloaded = true;
  EXPECT_GT(get_report(Defect::kNone)["wrong_result_count"], 0);
}

TEST_F(RunnerTest, TheReadBackFindsLostUploads) {
  options.workload = "cinderlane";
  options.rate = 5000;
  EXPECT_GT(get_report(Defect::kLosesUploads)["wrong_result_count"], 100);
  EXPECT_EQ(get_report(Defect::kNone)["problems"].size(), 0);
}

TEST_F(RunnerTest, ACorruptBodyIsAWrongResultAndSlowerThanEveryPercentile) {
  const auto report = get_report(Defect::kTruncatesBodies);
  EXPECT_GT(report["wrong_result_count"], 0);
  EXPECT_EQ(report["get"]["p50_ms"], kFailedLatencyMs);
}

TEST_F(RunnerTest, LargeBodiesAreVerifiedAndRecordedThroughAnotherThread) {
  options.object_bytes = uint64_t{256} << 10;
  const auto report = get_report(Defect::kNone);
  EXPECT_GT(report["get"]["count"], 0);
  EXPECT_EQ(report["problems"].size(), 0) << report["problems"];
  EXPECT_GT(get_report(Defect::kTruncatesBodies)["wrong_result_count"], 0);
  EXPECT_GT(get_report(Defect::kIgnoresReplaces)["violation_count"], 0);
}

TEST_F(RunnerTest, AnUnknownOutcomeIsAnErrorButNoViolation) {
  options.rate = 5000;
  const auto report = get_report(Defect::kReportsUnknownOutcomes);
  EXPECT_GT(report["error_count"], 0);
  EXPECT_EQ(report["error_count"], report["put"]["count"]);
  EXPECT_EQ(report["violation_count"], 0);
  EXPECT_THAT(run_benchmark_in_memory().status().message(), testing::HasSubstr("preload failed"));
}

TEST_F(RunnerTest, ThinkTimeLimitsTheRateOfAClosedLoop) {
  options.think_time_s = 0.1;
  // Each slot sends about 4 requests in 0.3 s, and thousands without the delay.
  EXPECT_LT(get_report(Defect::kNone)["completed_count"], 6 * options.concurrency);
}

TEST_F(RunnerTest, AnOpenLoopKeepsSendingToASlowGroupAndReportsItSeparately) {
  options.rate = 5000;
  options.zipf_exponent = 0;
  options.affected_nodes = {11};
  const auto report = get_report(Defect::kDelaysGroupOne);
  EXPECT_NEAR(report["get"]["count"].get<double>(), 1320, 150);
  EXPECT_GE(report["affected"]["get"]["p50_ms"], 150);
  EXPECT_GT(report["unaffected"]["get"]["count"], 0);
  EXPECT_TRUE(std::ranges::any_of(report["write_outages"], [](const auto& outage) {
    return outage["group"] == 1 && outage["duration_ms"] >= 150;
  }));
}

TEST_F(RunnerTest, UploadsAndOtherRequestsAreSentInTheOrderOfTheSchedule) {
  options.workload = "cinderlane";
  options.phase = "run";
  options.client_count = 1;
  options.rate = 100'000;
  options.read_back = false;
  ASSERT_TRUE(run_benchmark_in_memory().ok());
  EXPECT_GT(store.request_times_ns.size(), 25'000);
  EXPECT_TRUE(std::ranges::is_sorted(store.request_times_ns));
}

TEST_F(RunnerTest, ThePreloadOutlastsOverload) {
  options.object_count = 1;
  options.phase = "preload";
  store.refusal_count = 6;
  EXPECT_TRUE(run_benchmark_in_memory().ok());
  EXPECT_EQ(store.objects.size(), 1);
}

TEST_F(RunnerTest, RejectsAStartTimeInThePast) {
  options.start_time_s = 1;
  EXPECT_THAT(run_benchmark_in_memory().status().message(), testing::HasSubstr("too late"));
}

}  // namespace
}  // namespace picket::bench
