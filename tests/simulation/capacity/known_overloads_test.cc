// The issues of docs/known-issues.md that need hosts or links of limited capacity. Each promise
// that is still broken is inside EXPECT_NONFATAL_FAILURE, so its fix fails the test.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/test_hooks.h"
#include "simulation/capacity/capacity_cluster.h"

namespace picket::sim {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

// Uploads of 1.2 MB to six nodes.
Load make_photo_load(double uploads_per_s) {
  return {.factor = uploads_per_s / (6 * 42),
          .large_write_fraction = 1,
          .min_large_bytes = 1'200'000,
          .max_large_bytes = 1'200'000,
          .has_reads = false};
}

constexpr HostCapacity kFastHost{.packet_cost = 20us, .stall_probability = 0};

struct DelayedLinks {
  uint64_t seed = 1;
  double load_factor = 10;
  Duration pause_duration{};   // Of node 0, as the delay begins.
  Duration settle_duration{};  // Before the period of the summary.
};

// The load of one client rises as every node's link gains 60 ms.
PeriodSummary run_on_delayed_links(const DelayedLinks& options) {
  CapacityCluster cluster({.seed = options.seed,
                           .rack_count = 3,
                           .nodes_per_rack = 1,
                           .client_count = 1,
                           .cold_keys_per_node = 3000,
                           .capacity = {.packet_cost = 10us,
                                        .batched_message_cost = 2us,
                                        .max_batch_size = 64,
                                        .stall_probability = 0}});
  EXPECT_TRUE(cluster.start().ok());
  cluster.set_load({.factor = 0.5});
  cluster.run_for(4s);
  cluster.set_load({.factor = options.load_factor});
  for (const NodeServer& node : cluster.get_cluster().get_nodes()) {
    cluster.get_network().set_link_conditions(node.get_host(), {.delay = 60ms});
  }
  if (options.pause_duration > 0s) {
    cluster.get_node(0).pause();
    cluster.get_world().schedule(options.pause_duration, [&] { cluster.get_node(0).resume(); });
  }
  cluster.run_for(options.settle_duration);
  const DurationRange period = cluster.run_for(3s);
  EXPECT_THAT(cluster.finish(), IsEmpty());
  PeriodSummary summary = cluster.summarize(period);
  fmt::print("{}\n", format_summary(summary));
  EXPECT_LT(summary.max_utilization, 0.5);
  return summary;
}

// The delay itself causes a handover in about one seed of 20, which is the known issue below.
bool has_errors_without_handover(uint64_t seed) {
  const PeriodSummary summary = run_on_delayed_links({.seed = seed});
  return summary.all_calls.error_count > 0 && summary.handover_count == 0;
}

TEST(DelayOnEveryLink, RefusesNoCall) {
  EXPECT_FALSE(has_seed_with_issue(has_errors_without_handover));
  test_hooks.weakened_rule = "shorten_probe";
  EXPECT_TRUE(has_seed_with_issue(has_errors_without_handover));
  test_hooks.weakened_rule.clear();
}

// Each node has over 300 calls in flight.
TEST(DelayOnEveryLink, LeavesRoomForAFastClient) {
  const DelayedLinks options{.load_factor = 16, .settle_duration = 2s};
  EXPECT_EQ(run_on_delayed_links(options).all_calls.error_count, 0);
  test_hooks.weakened_rule = "small_link_window";
  EXPECT_GT(run_on_delayed_links(options).all_calls.error_count, 0);
  test_hooks.weakened_rule.clear();
}

// The requests that wait for the new primaries look like a queue, which ends the windows' growth.
TEST(KnownOverloads, DelayOnEveryLinkRefusesNoCallDuringAHandover) {
  const bool has_errors = has_seed_with_issue([](uint64_t seed) {
    return run_on_delayed_links({.seed = seed, .pause_duration = 400ms}).all_calls.error_count > 0;
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_errors), "has_errors");
}

// Keeps 48 uploads of 1.2 MB in flight to three equal nodes with links of 200 Mbit/s. Node 0 is the
// primary of 60% of the keys.
size_t count_demotions_on_saturated_links(uint64_t seed) {
  constexpr size_t kKeyCount = 50;
  constexpr size_t kFirstNodeKeyCount = 30;
  constexpr size_t kConcurrency = 48;
  CapacityCluster cluster({.seed = seed,
                           .rack_count = 3,
                           .nodes_per_rack = 1,
                           .groups_per_node = 5,
                           .client_count = 2,
                           .capacity = kFastHost});
  EXPECT_TRUE(cluster.start().ok());
  cluster.set_load({.factor = 0.3});
  for (const NodeServer& node : cluster.get_cluster().get_nodes()) {
    cluster.get_network().set_link_conditions(node.get_host(), {.bytes_per_s = 25'000'000});
  }
  cluster.run_for(2s);
  std::vector<std::string> keys;
  for (size_t index = 0; keys.size() < kKeyCount; ++index) {
    const std::string key = fmt::format("photo{}", index);
    if ((cluster.find_primary(key) == NodeId{0}) == (keys.size() < kFirstNodeKeyCount)) {
      keys.push_back(key);
    }
  }
  const Buffer body = Buffer::from_string(std::string(1'200'000, 'x'));
  const auto pending_count = std::make_shared<size_t>(0);
  const Duration start_time = cluster.get_time();
  for (size_t put_count = 0; cluster.get_time() - start_time < 10s; cluster.run_for(1ms)) {
    for (; *pending_count < kConcurrency; ++*pending_count) {
      cluster.get_client(put_count++ % 2)
          .get_core()
          .put(kBucket, cluster.get_world().get_random().draw_element(keys), body, {},
               [pending_count](const Result<Version>&) { --*pending_count; });
    }
  }
  const PeriodSummary summary = cluster.summarize({start_time, cluster.get_time()});
  EXPECT_THAT(cluster.finish(), IsEmpty());
  fmt::print("{}\n", format_summary(summary));
  return summary.demotion_count;
}

TEST(KnownOverloads, SaturatedLinksDemoteNoHealthyNode) {
  EXPECT_FALSE(has_seed_with_issue(count_demotions_on_saturated_links));
  test_hooks.weakened_rule = "demote_full_link";
  EXPECT_TRUE(has_seed_with_issue(count_demotions_on_saturated_links));
  test_hooks.weakened_rule.clear();
}

// The links carry about 18 uploads a second.
TEST(KnownOverloads, AdmittedUploadsOfSeveralClientsTakeAtMostTwoSeconds) {
  CapacityCluster cluster(
      {.rack_count = 3, .nodes_per_rack = 2, .client_count = 8, .capacity = kFastHost});
  ASSERT_TRUE(cluster.start().ok());
  for (const NodeServer& node : cluster.get_cluster().get_nodes()) {
    cluster.get_network().set_link_conditions(node.get_host(), {.bytes_per_s = 12'500'000});
  }
  cluster.set_load(make_photo_load(40));
  const DurationRange period = cluster.run_for(10s);
  EXPECT_THAT(cluster.finish(), IsEmpty());
  const PeriodSummary summary = cluster.summarize(period);
  fmt::print("{}\n", format_summary(summary));
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(summary.all_calls.get_latency(0.99), 2s), "get_latency");
}

bool has_slow_uploads_beside_narrow_link(uint64_t seed) {
  CapacityCluster cluster({.seed = seed,
                           .rack_count = 3,
                           .nodes_per_rack = 2,
                           .client_count = 2,
                           .capacity = kFastHost});
  EXPECT_TRUE(cluster.start().ok());
  cluster.set_load(make_photo_load(40));
  cluster.run_for(1s);
  cluster.get_network().set_link_conditions(cluster.get_node(0).get_host(),
                                            {.bytes_per_s = 125'000});
  const DurationRange period = cluster.run_for(4s);
  EXPECT_THAT(cluster.finish(), IsEmpty());
  const PeriodSummary summary = cluster.summarize(period);
  fmt::print("{}\n", format_summary(summary));
  return summary.all_calls.get_latency(0.99) > 500ms;
}

TEST(KnownOverloads, UploadsPassANarrowLinkWithin500Milliseconds) {
  const bool has_slow_uploads = has_seed_with_issue(has_slow_uploads_beside_narrow_link);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_slow_uploads), "has_slow_uploads");
}

// The disks write 200 MB/s, so one body of the closed loop takes 15 ms.
TEST(KnownOverloads, SmallPutsPassTheLargeOnesOfASaturatedDisk) {
  constexpr size_t kBodyBytes = 3'000'000;
  CapacityCluster cluster({.rack_count = 3,
                           .nodes_per_rack = 1,
                           .groups_per_node = 4,
                           .client_count = 2,
                           .capacity = kFastHost});
  ASSERT_TRUE(cluster.start().ok());
  for (NodeServer& node : cluster.get_cluster().get_nodes()) {
    node.get_disk().conditions.seek_time = 100us;
  }
  cluster.set_load({.factor = 0,
                    .hot_writes_per_s = 20,
                    .large_write_fraction = 1,
                    .min_large_bytes = kBodyBytes,
                    .max_large_bytes = kBodyBytes});
  cluster.start_closed_loop(cluster.get_client(0), 32, CallKind::kColdWrite);
  const DurationRange period = cluster.run_for(2s);
  EXPECT_THAT(cluster.finish(), IsEmpty());
  const PeriodSummary summary = cluster.summarize(period);
  fmt::print("{}\n", format_summary(summary));
  EXPECT_NONFATAL_FAILURE(
      EXPECT_LE(summary.get_calls(CallKind::kHotWrite).get_latency(0.99), 100ms), "get_latency");
}

}  // namespace
}  // namespace picket::sim
