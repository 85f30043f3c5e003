// T6 on hard disks: what they deliver in an overload, and how soon they are normal again.
#include <gtest/gtest-spi.h>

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
  EXPECT_EQ(get_success_fraction(calls), 1);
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

// Each promise that is still broken is inside EXPECT_NONFATAL_FAILURE, so its fix fails the test.
class KnownIssuesOfHardDisks : public HardDiskOverloadScenario {
 protected:
  static constexpr Duration kNormalLatency = 4 * kSeekTime;

  void TearDown() override {
    skip_final_checks();
    HardDiskOverloadScenario::TearDown();
  }

  // Returns the calls of the callers' start, which adds ten every 200 ms.
  Calls start_callers_gradually(size_t caller_count) {
    Calls calls;
    for (size_t count = 10; count < caller_count; count += 10) {
      std::ranges::copy(run_closed_loop(count, 200ms, range), std::back_inserter(calls));
    }
    return calls;
  }

  Calls run_uploads(Duration interval, Duration duration) {
    Calls calls;
    for (int index = 0; index < duration / interval; ++index) {
      SimulatedClient& writer = *readers[++upload_count_ % readers.size()];
      calls.push_back(&writer.start_put(fmt::format("new{}", upload_count_), {1'000'000}));
      run_for(interval);
    }
    return calls;
  }

 private:
  size_t upload_count_ = 0;
};

// The disks write about 60 of these bodies a second.
TEST_F(KnownIssuesOfHardDisks, PutsAreNormalASecondAfterAnOverload) {
  start_overloadable_cluster(ReadKind::kWhole);
  add_readers(12);
  set_seek_time(90ms);
  const Calls early_calls = run_uploads(100ms, 2s);
  run_uploads(6ms, 3s);
  run_uploads(100ms, 1s);
  const Calls late_calls = run_uploads(100ms, 1s);
  run_for(11s);
  const Duration limit = 2 * compute_latency(early_calls, 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(compute_latency(late_calls, 0.5), limit), "late_calls");
}

// The disks are 60% busy.
TEST_F(KnownIssuesOfHardDisks, GetsAreNormalASecondAfterAPauseOfAllNodes) {
  start_overloadable_cluster(ReadKind::kWhole);
  add_readers(100);
  const Duration interval = read_time * 5 / 3;
  run_open_loop(interval, 2s);
  std::ranges::for_each(cluster->get_nodes(), &NodeServer::pause);
  run_open_loop(interval, 10s);
  std::ranges::for_each(cluster->get_nodes(), &NodeServer::resume);
  run_open_loop(interval, 1s);
  const Calls late_calls = run_open_loop(interval, 4s);
  run_for(11s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(compute_latency(late_calls, 0.5), kNormalLatency),
                          "late_calls");
}

TEST_F(KnownIssuesOfHardDisks, AdmittedReadsOfAnOverloadTakeAtMost300Milliseconds) {
  start_overloadable_cluster(ReadKind::kWhole);
  add_readers(12);
  run_open_loop(read_time / 3, 3s);
  Calls admitted_calls = run_open_loop(read_time / 3, 6s);
  run_for(11s);
  std::erase_if(admitted_calls, [](const Call* call) { return !call->is_ok(); });
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(compute_latency(admitted_calls, 0.99), 300ms),
                          "admitted_calls");
}

TEST_F(KnownIssuesOfHardDisks, CallersThatStartGraduallyAreNotRefused) {
  start_overloadable_cluster(ReadKind::kCoded);
  add_readers(1);
  const Calls calls = start_callers_gradually(300);
  run_for(11s);
  const auto refused_count = std::ranges::count(calls, StatusCode::kOverloaded, &Call::code);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refused_count, 0), "refused_count");
}

// The disks can serve all 440 callers in 7.2 s, and the timeout is 10 s.
TEST_F(KnownIssuesOfHardDisks, AClosedLoopOfCodedReadsSharesItsWaitEvenly) {
  constexpr size_t kCallerCount = 440;
  start_overloadable_cluster(ReadKind::kCoded);
  add_readers(1);
  start_callers_gradually(kCallerCount);
  run_closed_loop(kCallerCount, 10s, range);
  const Calls calls = run_closed_loop(kCallerCount, 10s, range);
  run_for(11s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_success_fraction(calls), 1), "get_success_fraction");
}

}  // namespace
}  // namespace picket::sim
