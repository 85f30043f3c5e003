// Clients' reads of coded bodies, through every path.
#include <fmt/format.h>

#include "simulation/scenarios/erasure_scenario.h"

namespace picket::sim {
namespace {

constexpr size_t kLargeBytes = 600'000;

class CodedReads : public ErasureScenario {
 protected:
  void start_with_large_object() {
    start_with_objects();
    values["large"] = put_object("large", kLargeBytes);
    set_erasure_code("2+2");
    wait_until([&] { return count_rows(proto::CODING_CODED) == kObjectCount + 1; });
    wait_until_settled();
  }

  // The client verifies every byte, and the history checks the result at the end.
  void expect_ranges(SimulatedClient& reader) {
    for (const auto& [key, range] : std::vector<std::pair<std::string, std::optional<ByteRange>>>{
             {"key0", std::nullopt},
             {"key1", ByteRange{1499, 2}},
             {"large", std::nullopt},
             {"large", ByteRange{200'000, 200'000}},
             {"large", ByteRange{kLargeBytes - 1, 100}}}) {
      const Call& call = reader.wait_for(reader.start_get(key, range));
      EXPECT_TRUE(call.is_ok()) << describe_call(call);
    }
  }

  SimulatedClient& add_reader() { return add_client({{"client_cache_bytes", "0"}}); }
};

TEST_F(CodedReads, PrimaryAssemblesEachBodyAndRangeOnce) {
  start_with_large_object();
  expect_ranges(add_reader());
  EXPECT_EQ(sum_metric("node_coded_reads_total"), 5);
  EXPECT_EQ(sum_metric("node_coded_decodes_total"), 0);
}

TEST_F(CodedReads, StatAndListingReadNoFragment) {
  start_with_large_object();
  const size_t& read_count = count_messages({.condition = is_fragment_read});
  EXPECT_TRUE(client->wait_for(client->start_stat("large")).is_ok());
  EXPECT_TRUE(client->list().is_ok());
  EXPECT_EQ(read_count, 0);
}

TEST_F(CodedReads, BackupsAnswerWhileThePrimaryIsPaused) {
  start_with_large_object();
  SimulatedClient& reader = add_reader();
  pause_monitors();
  get_primary().get_host().get_process()->pause();
  expect_ranges(reader);
}

TEST_F(CodedReads, CacheAnswersRepeatedReadsAndRanges) {
  options.settings["store_cache_bytes"] = "100000000";
  start_with_large_object();
  SimulatedClient& reader = add_reader();
  for (int count = 0; count < 3; ++count) EXPECT_TRUE(reader.get("key0").is_ok());
  EXPECT_EQ(get_primary().get_metric("node_coded_reads_total"), 1);
  for (int count = 0; count < 30; ++count) {
    EXPECT_TRUE(reader.wait_for(reader.start_get("large", ByteRange{1, 200'000})).is_ok());
  }
  EXPECT_EQ(get_primary().get_metric("node_coded_reads_total"), 1 + 10);
  const Value value = put_object("key0", kBodyBytes);
  EXPECT_EQ(reader.get("key0").value, value);
}

TEST_F(CodedReads, ObjectWithoutFragmentsIsUnavailableAndNeverAbsent) {
  start_with_large_object();
  for (NodeServer& node : cluster->get_nodes())
    node.get_disk().conditions.read_failure_probability = 1;
  SimulatedClient& reader = add_client({{"client_request_timeout_ms", "500"}});
  for (const char* key : {"key0", "large"})
    EXPECT_EQ(reader.get(key).code, StatusCode::kUnavailable);
  for (NodeServer& node : cluster->get_nodes()) node.get_disk().conditions = {};
  expect_ranges(add_reader());
}

TEST_F(CodedReads, ReadOfAReplacedVersionWhoseFragmentsAreErasedReturnsTheNewOne) {
  options.settings["store_erase_time_ms"] = "10000";
  start_with_large_object();
  SimulatedClient& reader = add_reader();
  hold_messages({.condition = is_fragment_read});
  const Call& call = reader.start_get("large");
  run_for(10ms);
  const Value value = put_object("large", 100);
  run_for(3s);
  clear_message_rules();
  get_network().release_held_messages();
  EXPECT_EQ(reader.wait_for(call).value, value);
}

TEST_F(CodedReads, RelaysServeAHotCodedObject) {
  options.node_racks = {0, 1, 2, 3, 4, 5, 0, 1, 2, 3, 4, 5};
  options.settings.insert({{"hot_object_reads_per_s", "120"}, {"hot_object_min_clients", "4"}});
  start_with_large_object();
  std::vector<SimulatedClient*> readers;
  while (readers.size() < 8) readers.push_back(&add_reader());
  std::vector<const Call*> calls;
  for (; calls.size() < 1000; run_for(2ms)) {
    calls.push_back(&readers[calls.size() % readers.size()]->start_get("key0"));
  }
  run_for(1s);
  for (const Call* call : calls) EXPECT_EQ(call->value, values.at("key0"));
  EXPECT_GT(sum_metric("node_relayed_reads_total"), 100);
}

TEST_F(CodedReads, StatusCountsTheReadsOfBodiesThatWouldBeCoded) {
  start_with_objects();
  put_object("small");
  SimulatedClient& reader = add_reader();
  const auto measure_rate = [&](const std::string& key) {
    for (int count = 0; count < 100; ++count, run_for(100ms)) EXPECT_TRUE(reader.get(key).is_ok());
    proto::AdminRequest request;
    request.mutable_get_status();
    return client->run_command(request)->status().erasure().eligible_reads_per_s();
  };
  EXPECT_EQ(measure_rate("small"), 0);
  EXPECT_GT(measure_rate("key0"), 0);
}

Duration get_percentile(const std::vector<const Call*>& calls, size_t percent) {
  std::vector<Duration> latencies;
  for (const Call* call : calls) {
    latencies.push_back(call->is_ok() ? *call->end_time - call->start_time : Duration::max());
  }
  std::ranges::sort(latencies);
  return latencies[latencies.size() * percent / 100];
}

// Thumbnails are cached, and each read of a fragment waits 10 to 90 ms for a disk. The parameters
// are the length of the originals' ranges, and their percentage of the reads.
class SlowOriginals : public ErasureScenario,
                      public testing::WithParamInterface<std::tuple<uint64_t, uint64_t>> {
 protected:
  static constexpr size_t kOriginalCount = 64;
  static constexpr size_t kOriginalBytes = 130'000;
};

INSTANTIATE_TEST_SUITE_P(Mixes, SlowOriginals,
                         testing::Combine(testing::Values(4096, UINT32_MAX),
                                          testing::Values(25, 90)));

TEST_P(SlowOriginals, DelayNoThumbnailAndAreAssembledOnce) {
  const auto [length, percent] = GetParam();
  options.group_count = 8;
  options.node_racks = {0, 1, 2, 3, 4, 5, 6, 7, 8};
  options.settings["store_cache_bytes"] = "4000000";
  start_cluster(options);
  put_objects("original", kOriginalCount, kOriginalBytes);
  put_objects("thumbnail", kOriginalCount, 500);
  set_erasure_code("6+3");
  wait_until([&] { return count_rows(proto::CODING_CODED) == kOriginalCount; });
  wait_until_settled();
  SimulatedClient& reader = add_client({{"client_cache_bytes", "0"}});
  for (NodeServer& node : cluster->get_nodes()) {
    node.get_disk().conditions.read_latency = {10ms, 90ms};
  }
  std::vector<const Call*> originals;
  std::vector<const Call*> thumbnails;
  Random& random = cluster->get_world().get_random();
  for (size_t index = 0; index < 2000; ++index, run_for(random.draw_bits() % 20'000 * 1us)) {
    const bool is_original = random.draw_bits() % 100 < percent;
    const std::string key =
        fmt::format("{}{}", is_original ? "original" : "thumbnail", index % kOriginalCount);
    (is_original ? originals : thumbnails).push_back(&reader.start_get(key, ByteRange{0, length}));
  }
  run_for(5s);
  EXPECT_LT(get_percentile(thumbnails, 99), 2ms);
  EXPECT_LT(get_percentile(originals, 99), 200ms);
  EXPECT_LT(sum_metric("node_coded_reads_total"), 1.05 * originals.size());
  for (NodeServer& node : cluster->get_nodes()) node.get_disk().conditions = {};
}

}  // namespace
}  // namespace picket::sim
