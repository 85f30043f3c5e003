#include "bench/workload.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "bench/random.h"

namespace picket::bench {
namespace {

std::vector<Request> list_requests(Workload& workload, uint32_t client) {
  std::vector<Request> requests;
  for (RequestSource& source : workload.make_load(client).open_loop_sources) {
    for (Request request; source(request); request = {}) requests.push_back(request);
  }
  return requests;
}

TEST(WorkloadTest, ZipfFrequenciesMatchTheirWeights) {
  constexpr size_t kDrawCount = 400'000;
  for (const double exponent : {0.0, 0.5, 0.99, 1.0, 2.0}) {
    const ZipfDistribution zipf(10, exponent);
    Random random(1);
    std::array<double, 10> counts{};
    for (size_t draw = 0; draw < kDrawCount; ++draw) ++counts.at(zipf.draw_index(random));
    double weight_sum = 0;
    for (size_t rank = 1; rank <= counts.size(); ++rank) weight_sum += std::pow(rank, -exponent);
    for (size_t rank = 1; rank <= counts.size(); ++rank) {
      const double expected = kDrawCount * std::pow(rank, -exponent) / weight_sum;
      EXPECT_NEAR(counts[rank - 1], expected, 5 * std::sqrt(expected)) << exponent << " " << rank;
    }
  }
}

TEST(WorkloadTest, CinderlaneReadsTheLastMinuteOfEveryHostsUploads) {
  BenchOptions options{.rate = 1025, .rate_steps = {{100, 2050}}, .duration_s = 150};
  options.workload = "cinderlane";
  options.client_count = 1;
  options.host_count = 2;
  std::array<std::vector<Request>, 2> hosts;
  std::map<std::string, int64_t> upload_times_ns;
  std::map<std::string, double> totals;
  for (options.host_index = 0; options.host_index < 2; ++options.host_index) {
    std::vector<Request>& requests = hosts[options.host_index];
    requests = list_requests(*create_synthetic_workload(options, 1), options.host_index);
    for (const Request& request : requests) {
      ++totals[std::string(kRequestKindNames[static_cast<size_t>(request.kind)])];
      totals["bytes"] += static_cast<double>(request.size);
      if (request.kind == RequestKind::kPut && request.key.starts_with("upload/")) {
        int64_t& time_ns = upload_times_ns.try_emplace(request.key, request.time_ns).first->second;
        time_ns = std::min(time_ns, request.time_ns);
      }
    }
  }
  EXPECT_NEAR(totals["get"], 180'000, 2000);
  EXPECT_NEAR(totals["put"], 23'750, 200);
  EXPECT_NEAR(totals["delete"], 1250, 150);
  EXPECT_NEAR(static_cast<double>(upload_times_ns.size()), 22'500, 2);
  EXPECT_NEAR(totals["bytes"] / totals["put"], 6144, 150);

  double remote_read_count = 0;
  for (const Request& request : hosts[0]) {
    if (request.kind == RequestKind::kPut || !request.key.starts_with("upload/")) continue;
    const double age_s = to_seconds(request.time_ns - upload_times_ns.at(request.key));
    ASSERT_TRUE(age_s >= 0 && age_s < 60.1) << request.key << " " << age_s;
    if (!request.key.starts_with("upload/1/1/")) continue;
    EXPECT_EQ(request.kind, RequestKind::kGet);
    ++remote_read_count;
  }
  EXPECT_NEAR(remote_read_count, 90'000 * 0.7 / 2, 1000);
}

TEST(WorkloadTest, CacheLossReadsAbsentHotAndUniformKeysOnlyInItsRange) {
  BenchOptions options{.rate = 10'250, .duration_s = 30, .warmup_s = 5, .workload = "cinderlane"};
  options.object_count = 1'000'000;
  options.cache_loss_s = {10, 20};
  options.client_count = 1;
  std::map<std::string, double> totals;
  for (const Request& request : list_requests(*create_synthetic_workload(options, 1), 0)) {
    if (request.kind != RequestKind::kGet) continue;
    const bool is_upload = request.key.starts_with("upload/");
    const uint64_t index =
        is_upload ? 0 : std::stoull(request.key.substr(request.key.find('/') + 1));
    const bool is_absent = index >= options.object_count;
    if (to_seconds(request.time_ns) < 15 || to_seconds(request.time_ns) >= 25) {
      ASSERT_FALSE(is_absent);
      continue;
    }
    ASSERT_FALSE(is_upload);
    ASSERT_EQ(request.must_exist, !is_absent);
    ++totals[is_absent ? "absent" : index < 256 ? "hot" : "uniform"];
  }
  EXPECT_NEAR(totals["absent"], 90'000.0 / 7, 600);
  EXPECT_NEAR(totals["hot"], 18'000, 700);
  EXPECT_NEAR(totals["uniform"], 59'140, 1300);
}

TEST(WorkloadTest, CinderlaneMediaHasProductionSizesAndOneClassForEachKey) {
  BenchOptions options{.rate = 2000, .duration_s = 100, .workload = "cinderlane-media"};
  options.client_count = 1;
  const auto workload = create_synthetic_workload(options, 1);
  std::vector<Request> requests = list_requests(*workload, 0);
  for (uint64_t index = 0; index < workload->get_preload_count(); ++index) {
    requests.push_back(workload->make_preload_request(index));
  }
  std::map<std::string, KeyClass> classes;
  std::map<std::string, double> totals;
  for (const Request& request : requests) {
    const bool is_original = request.key_class == KeyClass::kOriginal;
    ASSERT_TRUE(is_original || request.key_class == KeyClass::kThumbnail);
    ASSERT_EQ(classes.try_emplace(request.key, request.key_class).first->second, request.key_class);
    if (request.kind == RequestKind::kGet) {
      ++totals["gets"];
      totals["original gets"] += is_original ? 1 : 0;
    } else if (request.kind == RequestKind::kPut) {
      ASSERT_GE(request.size, is_original ? 1 << 20 : 1 << 10);
      ASSERT_LE(request.size, is_original ? 8 << 20 : 16 << 10);
      ++totals["puts"];
      totals["bytes"] += static_cast<double>(request.size);
    }
  }
  EXPECT_NEAR(totals["original gets"] / totals["gets"], 0.27, 0.015);
  EXPECT_NEAR(totals["bytes"] / totals["puts"], 1.2e6, 3e4);
}

TEST(WorkloadTest, SendsHotReadsAndListingsAtTheirRates) {
  BenchOptions options{.rate = 1000, .read_fraction = 1, .zipf_exponent = 0, .hot_fraction = 0.2};
  options.list_rate = 3;
  options.client_count = 1;
  const auto requests = list_requests(*create_synthetic_workload(options, 1), 0);
  EXPECT_NEAR(
      static_cast<double>(std::ranges::count(requests, KeyClass::kHot, &Request::key_class)), 2000,
      200);
  EXPECT_EQ(std::ranges::count(requests, RequestKind::kList, &Request::kind), 30);
}

Result<std::unique_ptr<Workload>> load_trace(const std::string& rows) {
  BenchOptions options{.client_count = 1};
  options.trace_directory = testing::TempDir() + "trace-" + std::to_string(getpid());
  std::filesystem::create_directory(options.trace_directory);
  std::ofstream(options.trace_directory + "/preload.csv") << "key,size\na,10\nb,0\n";
  std::ofstream(options.trace_directory + "/trace.csv") << "time_us,op,key,size\n" << rows;
  auto workload = load_trace_workload(options);
  std::filesystem::remove_all(options.trace_directory);
  return workload;
}

TEST(WorkloadTest, ReplaysATraceInOrderOfTime) {
  const auto workload = load_trace("9,delete,b,\n5,GET_RANGE,a,2+3\n1e1,list,,7\n7,get,b,0\n");
  ASSERT_TRUE(workload.ok()) << workload.status().message();
  EXPECT_EQ((*workload)->get_preload_count(), 2);
  using testing::_;
  using testing::FieldsAre;
  EXPECT_THAT(list_requests(**workload, 0),
              testing::ElementsAre(FieldsAre(RequestKind::kGetRange, "a", 3, 2, 5000, _, true, _),
                                   FieldsAre(RequestKind::kGet, "b", _, _, 7000, _, false, _),
                                   FieldsAre(RequestKind::kDelete, "b", _, _, 9000, _, _, _),
                                   FieldsAre(RequestKind::kList, "", 7, _, 10'000, _, _, _)));
}

TEST(WorkloadTest, ATraceErrorNamesTheLineAndTheValue) {
  const std::map<std::string, std::string> errors{
      {"1,post,a,1", "op is \"post\""},       {"-1,get,a,", "time_us is \"-1\""},
      {"1,put,a,1.000", "size is \"1.000\""}, {"1,put,a,", "size is \"\""},
      {"1,get_range,a,5", "size is \"5\""},   {"1,get,,", "key is \"\""},
      {"1,get,\xE9,", "key is \"\\xe9\""}};
  for (const auto& [row, error] : errors) {
    EXPECT_THAT(load_trace(row).status().message(),
                testing::HasSubstr("trace.csv line 2: " + error));
  }
}

}  // namespace
}  // namespace picket::bench
