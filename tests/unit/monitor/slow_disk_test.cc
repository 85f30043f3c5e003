#include <fmt/format.h>

#include <random>

#include "base/test_hooks.h"
#include "monitor_harness.h"

namespace picket::test {
namespace {

class SlowDiskTest : public Harness {
 protected:
  // From now on, `late_syncs_per_s` syncs of `node` take 300 ms, at random times.
  void add_tail(uint32_t node, double late_syncs_per_s) {
    const auto draw_gap = [=, this] {
      const double gap_s = std::exponential_distribution<>(late_syncs_per_s)(random_);
      return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(gap_s));
    };
    nodes[node].edit_report = [this, draw_gap, last_time = Duration(-1h),
                               next_time = world.get_time() + 300ms +
                                           draw_gap()](proto::NodeReport& report) mutable {
      for (; next_time <= world.get_time(); next_time += draw_gap()) last_time = next_time;
      if (world.get_time() - last_time < 1s) report.mutable_disk()->set_sync_max_us(300'000);
    };
  }

  proto::DiskReport& get_disk(uint32_t node) { return *nodes[node].report_template.mutable_disk(); }

  [[nodiscard]] size_t count_slow_nodes() const {
    return std::ranges::count_if(map.nodes, &NodeRecord::slow);
  }

  // Returns the sorted times to demotion of `run_count` runs.
  std::vector<Duration> measure_tail_detection(double late_syncs_per_s, int run_count) {
    std::vector<Duration> times;
    for (int run = 0; run < run_count; ++run) {
      const Duration start_time = world.get_time();
      add_tail(0, late_syncs_per_s);
      EXPECT_TRUE(wait_until([&] { return map.nodes[0].slow; }, 2min));
      times.push_back(world.get_time() - start_time);
      nodes[0].edit_report = {};
      world.run_for(25s);
      EXPECT_FALSE(map.nodes[0].slow);
    }
    std::ranges::sort(times);
    fmt::print("{} late syncs/s: median {} ms, 90th percentile {} ms, worst {} ms\n",
               late_syncs_per_s, times[run_count / 2] / 1ms, times[run_count * 9 / 10] / 1ms,
               times.back() / 1ms);
    return times;
  }

  std::mt19937 random_;
};

TEST_F(SlowDiskTest, DetectsOnePercentOfLateSyncs) {
  settings.flap_backoff = 250ms;
  start_cluster(make_racks(3, 2), 6);
  EXPECT_LE(measure_tail_detection(1.26, 100).back(), 10s);
  EXPECT_LE(measure_tail_detection(0.4, 100)[75], 10s);
}

TEST_F(SlowDiskTest, DemotesByHandoverAndRestoresSlowly) {
  start_cluster(make_racks(5, 2), 200);
  ASSERT_TRUE(change_node(0, proto::NODE_SET_PRIMARY_AFFINITY, 100).ok());
  ASSERT_TRUE(wait_until([&] { return count_primaries(0) == count_memberships(0); }, 10s));
  get_disk(0).set_read_median_us(50'000);
  ASSERT_TRUE(wait_until([&] { return map.nodes[0].slow; }, 5s));
  EXPECT_EQ(count_primaries(0), 0);
  EXPECT_TRUE(map.nodes[0].up);
  EXPECT_THAT(get_status().problems(), testing::Contains("node 0 is demoted as slow"));

  get_disk(0).set_read_median_us(0);
  world.run_for(4 * settings.flap_backoff - 1s);
  EXPECT_TRUE(map.nodes[0].slow);
  EXPECT_TRUE(wait_until([&] { return count_primaries(0) > 0; }, 10s));
}

class MixedDiskTest : public SlowDiskTest, public testing::WithParamInterface<uint32_t> {
 protected:
  ~MixedDiskTest() override { test_hooks.weakened_rule.clear(); }

  // The parameter is the number of nodes, of nine, whose data_dir is on a hard disk.
  void start_mixed_cluster() {
    start_cluster(make_racks(3, 3), 30);
    for (uint32_t node = 0; node < GetParam(); ++node) {
      get_disk(node).set_is_hard_disk(true);
      get_disk(node).set_sync_count(40);
      get_disk(node).set_sync_median_us(25'000);
      get_disk(node).set_sync_max_us(150'000);
    }
    world.run_for(30s);
  }
};

INSTANTIATE_TEST_SUITE_P(HardDiskCounts, MixedDiskTest, testing::Values(1, 3, 6));

TEST_P(MixedDiskTest, DemotesOnlyTheDisksThatAreSlowForTheirKind) {
  start_mixed_cluster();
  EXPECT_EQ(count_slow_nodes(), 0);
  get_disk(0).set_sync_median_us(300'000);
  get_disk(8).set_sync_count(40);
  get_disk(8).set_sync_median_us(45'000);
  EXPECT_TRUE(wait_until([&] { return map.nodes[0].slow && map.nodes[8].slow; }, 10s));
}

TEST_P(MixedDiskTest, ComparedWithAllDisksTheMinorityIsMisjudged) {
  test_hooks.weakened_rule = "compare_all_disks";
  start_mixed_cluster();
  const bool has_demoted_healthy_node = count_slow_nodes() != 0;
  get_disk(8).set_sync_count(40);
  get_disk(8).set_sync_median_us(45'000);
  EXPECT_TRUE(has_demoted_healthy_node || !wait_until([&] { return map.nodes[8].slow; }, 10s));
}

TEST_P(MixedDiskTest, JudgesABodyDeviceByItselfAndNotByItsQueue) {
  start_cluster(make_racks(3, 3), 30);
  for (uint32_t node = 0; node < GetParam(); ++node) {
    get_disk(node).mutable_body()->set_median_us(25'000);
    get_disk(node).mutable_body()->set_max_us(150'000);
    nodes[node].report_template.mutable_load()->set_backlog_us(400'000);
  }
  world.run_for(30s);
  EXPECT_EQ(count_slow_nodes(), 0);
  get_disk(0).mutable_body()->set_median_us(300'000);
  EXPECT_TRUE(wait_until([&] { return map.nodes[0].slow; }, 10s));
  EXPECT_THAT(get_status().nodes(0).slow_reason(), testing::HasSubstr("body_dir"));
}

TEST_F(SlowDiskTest, DemotesAHungDiskWithinTwoSecondsOfItsReport) {
  start_cluster(make_racks(3, 1), 6);
  get_disk(0).set_sync_max_us(2'000'000);
  EXPECT_TRUE(wait_until([&] { return count_primaries(0) == 0; }, 2s));
}

TEST_F(SlowDiskTest, DemotesNobodyForOverloadSharedStallsOrOneLateSync) {
  start_cluster(make_racks(5, 2), 20);
  on_map = [&] { EXPECT_EQ(count_slow_nodes(), 0); };
  for (int second = 0; second < 120; ++second) {
    for (uint32_t node = 0; node < nodes.size(); ++node) {
      get_disk(node).set_sync_median_us(30'000 + random_() % 90'000);
      get_disk(node).set_sync_max_us(150'000 + random_() % 600'000);
    }
    world.run_for(1s);
  }
  for (int second = 0; second < 120; ++second) {
    for (uint32_t node = 0; node < nodes.size(); ++node) {
      const bool is_late = second % 5 == 0 || (node == 0 && second % 30 == 2);
      get_disk(node).set_sync_median_us(500);
      get_disk(node).set_sync_max_us(is_late ? 400'000 : 3000);
    }
    world.run_for(1s);
  }
}

TEST_F(SlowDiskTest, DemotesOnlyTheOutlierWhileEveryDiskHasRareLateSyncs) {
  start_cluster(make_racks(5, 20), 200);
  for (uint32_t node = 0; node < 100; ++node) add_tail(node, 0.02);
  world.run_for(1min);
  EXPECT_EQ(count_slow_nodes(), 0);
  add_tail(0, 1.26);
  EXPECT_TRUE(wait_until([&] { return map.nodes[0].slow; }, 30s));
  test_hooks.weakened_rule = "ignore_chance_of_outliers";
  EXPECT_TRUE(wait_until([&] { return count_slow_nodes() > 1; }, 30s));
  test_hooks.weakened_rule.clear();
}

TEST_F(SlowDiskTest, CountsOneLongStallOnce) {
  start_cluster(make_racks(3, 2), 6);
  nodes[0].edit_report = [&, start_time = world.get_time()](proto::NodeReport& report) {
    const Duration age = world.get_time() - start_time;
    if (age < 2500ms) report.mutable_disk()->set_sync_max_us(std::min<Duration>(age, 1500ms) / 1us);
  };
  EXPECT_FALSE(wait_until([&] { return map.nodes[0].slow; }, 10s));
}

TEST_F(SlowDiskTest, IgnoresTheMedianOfAFewOperations) {
  start_cluster(make_racks(3, 2), 6);
  get_disk(0).set_read_count(2);
  get_disk(0).set_read_median_us(80'000);
  get_disk(0).set_read_max_us(80'000);
  EXPECT_FALSE(wait_until([&] { return map.nodes[0].slow; }, 30s));
}

TEST_F(SlowDiskTest, IgnoresAnOperationThatSpannedAPause) {
  start_cluster(make_racks(3, 2), 6);
  nodes[0].host.get_process()->pause();
  world.run_for(15s);
  nodes[0].host.get_process()->resume();
  nodes[0].edit_report = [&, resume_time = world.get_time()](proto::NodeReport& report) {
    if (world.get_time() - resume_time < 1s) report.mutable_disk()->set_sync_max_us(15'000'000);
  };
  EXPECT_FALSE(wait_until([&] { return map.nodes[0].slow; }, 10s));
}

TEST_F(SlowDiskTest, CapsTheShareOfDemotedNodes) {
  start_cluster(make_racks(5, 4), 40);
  for (uint32_t node = 0; node < 5; ++node) get_disk(node).set_sync_median_us(300'000);
  world.run_for(20s);
  EXPECT_EQ(count_slow_nodes(), 2);
}

TEST_F(SlowDiskTest, DrainsADiskThatStaysSlow) {
  settings.slow_disk_drain_delay = 2min;
  start_cluster(make_racks(3, 2), 20);
  add_tail(0, 1.26);
  world.run_for(110s);
  EXPECT_TRUE(map.nodes[0].in);
  EXPECT_TRUE(wait_until([&] { return count_memberships(0) == 0; }, 40s));
}

TEST_F(SlowDiskTest, DemotesEveryHungDiskOfARack) {
  start_cluster(make_racks(3, 3), 36);
  for (const uint32_t node : {0, 3, 6}) get_disk(node).set_sync_max_us(6'000'000);
  world.run_for(3s);
  for (const uint32_t node : {0, 3, 6}) EXPECT_EQ(count_primaries(node), 0) << node;
}

TEST_F(SlowDiskTest, DrainsNoDiskOfARackWhoseDisksAllHang) {
  settings.slow_disk_drain_delay = 1min;
  start_cluster(make_racks(3, 3), 36);
  for (const uint32_t node : {0, 3, 6}) get_disk(node).set_sync_max_us(6'000'000);
  const auto is_out = [](const NodeRecord& node) { return !node.in; };
  EXPECT_FALSE(wait_until([&] { return std::ranges::any_of(map.nodes, is_out); }, 3min));
  get_disk(6).set_sync_max_us(0);
  EXPECT_TRUE(wait_until([&] { return !map.nodes[0].in && !map.nodes[3].in; }, 2min));
}

TEST_F(SlowDiskTest, DemotesASlowDiskWithALongWriteQueueBeyondTheCap) {
  start_cluster(make_racks(3, 3), 36);
  for (const uint32_t node : {0, 3, 6}) {
    get_disk(node).set_sync_median_us(300'000);
    world.run_for(10s);
  }
  ASSERT_FALSE(map.nodes[6].slow);
  nodes[6].report_template.mutable_load()->set_backlog_us(2'000'000);
  EXPECT_TRUE(wait_until([&] { return count_primaries(6) == 0; }, 2s));
}

class DrainedDiskTest : public SlowDiskTest {
 protected:
  static constexpr Duration kDrainDelay = 2min;

  void SetUp() override {
    settings.slow_disk_drain_delay = kDrainDelay;
    settings.flap_backoff = 250ms;
    start_cluster(make_racks(3, 2), 20);
  }

  void drain_and_repair_disk() {
    get_disk(0).set_sync_max_us(300'000);
    ASSERT_TRUE(wait_until([&] { return !map.nodes[0].in; }, 2 * kDrainDelay));
    ASSERT_FALSE(wait_until_in(2 * kDrainDelay));
    get_disk(0).set_sync_max_us(0);
    ASSERT_TRUE(wait_until([&] { return !map.nodes[0].slow; }, 1min));
  }

  bool wait_until_in(Duration timeout) {
    return wait_until([&] { return map.nodes[0].in; }, timeout);
  }
};

TEST_F(DrainedDiskTest, ReturnsOnceItIsFastAndLaterEachTime) {
  for (const int factor : {1, 4}) {
    drain_and_repair_disk();
    EXPECT_FALSE(wait_until_in(factor * kDrainDelay - 5s));
    ASSERT_TRUE(wait_until_in(10s));
    EXPECT_TRUE(wait_until([&] { return count_memberships(0) > 0; }, 40s));
  }
}

// The parameter is the time for which its process stalls in each second. The smaller one only
// prolongs a demotion.
class StallingDrainedNode : public DrainedDiskTest, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Milliseconds, StallingDrainedNode, testing::Values(30, 140));

TEST_P(StallingDrainedNode, ReturnsOnlyOnceItsDiskIsFast) {
  get_disk(0).set_sync_max_us(300'000);
  ASSERT_TRUE(wait_until([&] { return !map.nodes[0].in; }, 2 * kDrainDelay));
  nodes[0].report_template.mutable_load()->set_loop_stall_us(GetParam() * 1000);
  get_disk(0).set_sync_max_us(0);
  add_tail(0, 0.2);
  EXPECT_FALSE(wait_until_in(3 * kDrainDelay));
  nodes[0].edit_report = {};
  EXPECT_TRUE(wait_until_in(kDrainDelay + 15s));
  EXPECT_TRUE(map.nodes[0].slow);
}

TEST_F(DrainedDiskTest, StaysOutIfAnOperatorMarksItOut) {
  drain_and_repair_disk();
  ASSERT_TRUE(change_node(0, proto::NODE_MARK_OUT).ok());
  EXPECT_FALSE(wait_until_in(2 * kDrainDelay));
}

}  // namespace
}  // namespace picket::test
