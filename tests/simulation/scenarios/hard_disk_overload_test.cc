// T6 on hard disks: what they deliver in an overload, and how soon they are normal again.
#include "simulation/scenarios/hard_disk_load_scenario.h"

namespace picket::sim {
namespace {

enum class ReadKind : uint8_t { kWhole, kShortRange, kCoded };

class HardDiskOverloadScenario : public HardDiskLoadScenario {
 protected:
  static constexpr Duration kSeekTime = 24ms;

  void start_overloadable_cluster(ReadKind kind) {
    options.settings["store_cache_bytes"] = "100000";
    if (kind == ReadKind::kCoded) {
      options.group_count = 48;
      options.settings["store_body_dir_min_bytes"] = "500";
      start_with_photos(600, kBodyBytes, {});
      set_erasure_code("4+2");
      wait_until_settled();
      set_seek_time(kSeekTime);
      operations_per_read = 4;
    } else {
      options.node_racks = {0, 1, 2};
      options.group_count = 12;
      start_with_photos(900, kPhotoBytes, kSeekTime);
    }
    if (kind == ReadKind::kShortRange) range = ByteRange{kPhotoBytes - 1000, 1000};
    read_time = (kSeekTime + 400us) * operations_per_read / cluster->get_nodes().size();
  }

  // The share of the disks' time between the two times that went to the successful `calls`.
  [[nodiscard]] double compute_goodput(const Calls& calls, Duration start_time,
                                       Duration end_time) const {
    const auto count = std::ranges::count_if(calls, [&](const Call* call) {
      return call->is_ok() && call->end_time >= start_time && call->end_time < end_time;
    });
    return 1.0 * count * read_time / (end_time - start_time);
  }

  static Duration compute_latency(const Calls& calls, double quantile) {
    std::vector<Duration> latencies;
    for (const Call* call : calls) latencies.push_back(call->end_time.value() - call->start_time);
    std::ranges::sort(latencies);
    return latencies.at(static_cast<size_t>(quantile * static_cast<double>(calls.size() - 1)));
  }

  std::optional<ByteRange> range;
  int operations_per_read = 1;
  Duration read_time{};  // The interval of reads that keeps every disk busy.
};

class HardDiskOverload : public HardDiskOverloadScenario,
                         public testing::WithParamInterface<std::tuple<ReadKind, size_t>> {
 protected:
  void SetUp() override {
    start_overloadable_cluster(std::get<0>(GetParam()));
    add_readers(std::get<1>(GetParam()));
  }
};

TEST_P(HardDiskOverload, DeliversTheCapacityAndRecovers) {
  const Calls early_calls = run_open_loop(2 * read_time, 4s, range);
  const Duration start_time = get_time();
  const Calls calls = run_open_loop(read_time / 3, 15s, range);
  const Duration end_time = get_time();
  // The fragments of the reads that still wait keep the disks busy for longer.
  run_open_loop(2 * read_time, operations_per_read == 1 ? 1s : 3s, range);
  const Calls late_calls = run_open_loop(2 * read_time, 4s, range);
  run_for(11s);
  EXPECT_EQ(get_success_fraction(early_calls), 1);
  EXPECT_GE(compute_goodput(calls, start_time + 1s, end_time), 0.9);
  EXPECT_TRUE(std::ranges::all_of(calls, [](const Call* call) {
    return call->is_ok() || call->code == StatusCode::kOverloaded;
  }));
  EXPECT_LT(compute_latency(calls, 0.5), 1s);
  EXPECT_EQ(get_success_fraction(late_calls), 1);
  EXPECT_LE(compute_latency(late_calls, 0.99), 4 * kSeekTime);
  skip_final_checks();
}

// C12. A call waits for about 2.5 s.
TEST_P(HardDiskOverload, AClosedLoopWaitsAndSendsNoReadTwice) {
  const uint64_t start_count = count_disk_operations();
  const Duration start_time = get_time();
  const Calls calls = run_closed_loop(operations_per_read == 1 ? 300 : 150, 20s, range);
  const Duration end_time = get_time();
  run_for(11s);
  EXPECT_EQ(get_success_fraction(calls), 1);
  EXPECT_GE(compute_goodput(calls, start_time + 1s, end_time), 0.9);
  EXPECT_LE(count_disk_operations() - start_count, 1.1 * calls.size() * operations_per_read);
  EXPECT_LT(sum_metric("node_delayed_reads_refused_total") +
                sum_metric("node_delayed_reads_abandoned_total"),
            0.3 * calls.size());
  skip_final_checks();
}

// Callers that start gradually look like an overload, but only while their number grows.
TEST_P(HardDiskOverload, RefusalsEndOnceAClosedLoopHasStoppedGrowing) {
  for (size_t count = 10; count < 300; count += 10) run_closed_loop(count, 200ms, range);
  run_closed_loop(300, 10s, range);
  const Calls calls = run_closed_loop(300, 10s, range);
  run_for(11s);
  EXPECT_TRUE(std::ranges::all_of(calls, [](const Call* call) {
    return call->is_ok() || call->end_time.value() - call->start_time >= 10s;
  }));
  // A coded read waits half of its timeout on average, and a node's queue can be twice the mean.
  EXPECT_GE(get_success_fraction(calls), operations_per_read == 1 ? 1 : 0.99);
  skip_final_checks();
}

INSTANTIATE_TEST_SUITE_P(Loads, HardDiskOverload,
                         testing::Combine(testing::Values(ReadKind::kWhole, ReadKind::kShortRange,
                                                          ReadKind::kCoded),
                                          testing::Values(1, 12, 150)));

using HardDiskQueue = HardDiskOverloadScenario;

// Each node has only a few of the reads, so their number often doubles by chance.
TEST_F(HardDiskQueue, AClosedLoopThatWandersBetweenNodesIsNotRefused) {
  start_overloadable_cluster(ReadKind::kCoded);
  add_readers(2);
  has_random_keys = true;
  const Calls calls = run_closed_loop(70, 90s, range);
  run_for(11s);
  EXPECT_EQ(sum_metric("node_delayed_reads_refused_total"), 0);
  EXPECT_EQ(get_success_fraction(calls), 1);
  skip_final_checks();
}

TEST_F(HardDiskQueue, UploadsDoNotWaitBehindReads) {
  start_overloadable_cluster(ReadKind::kShortRange);
  add_readers(30);
  Calls puts;
  for (int index = 0; index < 20; ++index) {
    run_closed_loop(300, 500ms, range);
    puts.push_back(&client->start_put("new" + std::to_string(index), {kPhotoBytes}));
  }
  run_for(11s);
  EXPECT_EQ(get_success_fraction(puts), 1);
  EXPECT_LT(compute_latency(puts, 1), 6 * kSeekTime);
  skip_final_checks();
}

// Nothing is refused, so the queues grow until the reads reach their deadlines.
TEST_F(HardDiskQueue, ReadsNothingForCallersThatHaveTimedOut) {
  start_overloadable_cluster(ReadKind::kShortRange);
  add_readers(12, {{"client_shed_load", "false"}, {"client_request_timeout_ms", "2000"}});
  const Duration start_time = get_time();
  const Calls calls = run_open_loop(read_time / 2, 12s, range);
  const Duration end_time = get_time();
  run_for(3s);
  EXPECT_GE(compute_goodput(calls, start_time + 1s, end_time), 0.9);
  EXPECT_TRUE(std::ranges::all_of(calls, [](const Call* call) {
    return call->is_ok() || call->end_time.value() - call->start_time >= 2s;
  }));
  skip_final_checks();
}

TEST_F(HardDiskQueue, OtherHoldersServeTheReadsOfOneSlowOrHungDisk) {
  start_overloadable_cluster(ReadKind::kShortRange);
  add_readers(12);
  SimulatedDisk& disk = get_node(0).get_body_disk();
  disk.conditions.seek_time = 90ms;
  Calls calls = run_open_loop(2 * read_time, 8s, range);
  disk.set_hung(true);
  std::ranges::copy(run_open_loop(2 * read_time, 8s, range), std::back_inserter(calls));
  run_for(11s);
  EXPECT_EQ(get_success_fraction(calls), 1);
  EXPECT_LT(compute_latency(calls, 1), 2500ms);
  disk.set_hung(false);
  skip_final_checks();
}

}  // namespace
}  // namespace picket::sim
