// What a client sends to a node that is late, and what it omits.
#include <gtest/gtest.h>

#include "base/test_hooks.h"
#include "unit/client/fake/fake_cluster.h"
#include "unit/client/simulated_calls.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

// Node 0 is the primary of the only group.
class LateNode : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(calls_.put("key", "").ok());
    for (int index = 0; index < 100; ++index) ASSERT_TRUE(calls_.get("key").ok());
  }
  void TearDown() override { test_hooks.weakened_rule = {}; }

  // A node without a delay is silent.
  void set_delays(std::array<std::optional<Duration>, 3> delays) {
    cluster_.requests.clear();
    cluster_.handler = [this, delays](const FakeRequest& request) -> std::optional<FakeResponse> {
      if (!delays.at(request.node)) return std::nullopt;
      FakeResponse response = cluster_.serve(request);
      response.delay = *delays.at(request.node);
      return response;
    };
  }

  // Leaves a witness query at node 2 unanswered for 100 ms.
  void silence_backup() {
    set_delays({0ms, 0ms, std::nullopt});
    for (int index = 0; index < 20; ++index) ASSERT_TRUE(calls_.get("key").ok());
    cluster_.world.run_for(100ms);
  }

  size_t count_probes() {
    return cluster_.count_requests([](const FakeRequest& request) {
      return request.message.operation_case() == proto::ClientRequest::OPERATION_NOT_SET &&
             !request.message.is_witness_query();
    });
  }

  uint64_t get_hedge_count() { return cluster_.client->get_counters().hedge_count; }

  FakeCluster cluster_;
  BucketCalls calls_{cluster_.world, *cluster_.client, FakeCluster::kBucket};
};

TEST_F(LateNode, SilentBackupPreventsHedges) {
  silence_backup();
  const uint64_t hedge_count = get_hedge_count();
  set_delays({30ms, 0ms, std::nullopt});
  ASSERT_TRUE(calls_.get("key").ok());
  EXPECT_EQ(get_hedge_count(), hedge_count);
  test_hooks.weakened_rule = "hedge_through_late_backup";
  ASSERT_TRUE(calls_.get("key").ok());
  EXPECT_GT(get_hedge_count(), hedge_count);
}

TEST_F(LateNode, LostQueryOnlyDelaysAHedge) {
  silence_backup();
  set_delays({std::nullopt, 0ms, 0ms});
  EXPECT_TRUE(calls_.get("key").ok());
}

// The parameter is the duration of the stall in ms.
class StalledBackup : public LateNode, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Durations, StalledBackup, testing::Values(100, 150, 200));

TEST_P(StalledBackup, DelaysAHedgeOnlyUntilItReplies) {
  set_delays({0ms, 0ms, GetParam() * 1ms});
  for (int index = 0; index < 20; ++index) ASSERT_TRUE(calls_.get("key").ok());
  const Duration stall_end_time = cluster_.world.get_time() + GetParam() * 1ms;
  cluster_.world.run_for(20ms);
  set_delays({std::nullopt, 0ms, 0ms});
  ASSERT_TRUE(calls_.get("key").ok());
  EXPECT_LE((cluster_.world.get_time() - stall_end_time) / 1ms, 5);
}

TEST_F(LateNode, SlowWitnessesAreReplacedByAnEcho) {
  set_delays({0ms, 200ms, 200ms});
  ASSERT_TRUE(calls_.get("key").ok());
  cluster_.world.run_for(300ms);
  cluster_.requests.clear();
  ASSERT_TRUE(calls_.get("key").ok());
  EXPECT_EQ(cluster_.count_requests([](const FakeRequest& request) { return request.node != 0; }),
            0);
}

TEST_F(LateNode, LateWriteIsNotReportedBesideASilentBackup) {
  size_t report_count = 0;
  cluster_.world.get_network().set_observer([&](const sim::MessageView& message) {
    report_count += message.envelope.has_forward_request() ? 1 : 0;
  });
  const auto put_late = [this] {
    cluster_.handler = [this](const FakeRequest& request) -> std::optional<FakeResponse> {
      if (request.node == 2) return std::nullopt;
      FakeResponse response = cluster_.serve(request);
      if (request.message.has_write()) response.delay = 60ms;
      return response;
    };
    ASSERT_TRUE(calls_.put("key", "").ok());
  };
  silence_backup();
  put_late();
  EXPECT_EQ(report_count, 0);
  test_hooks.weakened_rule = "report_to_only_backup";
  put_late();
  EXPECT_GT(report_count, 0);
}

TEST_F(LateNode, RepeatedStallCausesNoProbe) {
  const auto put_during_stall = [this] {
    set_delays({0ms, 0ms, 0ms});
    EXPECT_TRUE(calls_.get("key").ok());
    set_delays({120ms, 0ms, 0ms});
    EXPECT_TRUE(calls_.put("key", "").ok());
    const size_t probe_count = count_probes();
    cluster_.world.run_for(500ms);
    return probe_count;
  };
  EXPECT_GT(put_during_stall(), 0);
  EXPECT_EQ(put_during_stall(), 0);
  test_hooks.weakened_rule = "probe_busy_node";
  EXPECT_GT(put_during_stall(), 0);
  test_hooks.weakened_rule = {};
  cluster_.world.run_for(3s);
  EXPECT_GT(put_during_stall(), 0);
}

TEST_F(LateNode, ReadsThatWaitForTheWindowCauseNoProbe) {
  set_delays({300ms, std::nullopt, std::nullopt});
  for (int index = 0; index < 25; ++index) {
    calls_.start_get(std::to_string(index));
    cluster_.world.run_for(10ms);
  }
  EXPECT_EQ(count_probes(), 0);
}

// The parameter says whether the rule is weakened.
using StalledNode = testing::TestWithParam<bool>;
INSTANTIATE_TEST_SUITE_P(IsWeakened, StalledNode, testing::Bool());

// One node of 12 takes 150 ms for each request, and gets 10 reads a second.
TEST_P(StalledNode, IsNotPaced) {
  FakeCluster cluster({.node_count = 12, .group_count = 12, .settings = {.hedged_reads = false}});
  BucketCalls calls(cluster.world, *cluster.client, FakeCluster::kBucket);
  for (int index = 0; index < 300; ++index) {
    ASSERT_EQ(calls.get(std::to_string(index)).status().code(), StatusCode::kNotFound);
  }
  cluster.handler = [&](const FakeRequest& request) {
    FakeResponse response = cluster.serve(request);
    if (request.node == 0) response.delay = 150ms;
    return response;
  };
  if (GetParam()) test_hooks.weakened_rule = "pace_slow_node";
  Duration max_latency{};
  for (int index = 0; index < 360; ++index) {
    cluster.client->get(FakeCluster::kBucket, std::to_string(index), {},
                        [&, start_time = cluster.world.get_time()](const Result<Object>&) {
                          max_latency =
                              std::max(max_latency, cluster.world.get_time() - start_time);
                        });
    cluster.world.run_for(8ms);
  }
  cluster.world.run_for(5s);
  test_hooks.weakened_rule = {};
  EXPECT_EQ(max_latency > 310ms, GetParam()) << max_latency / 1ms << " ms";
}

}  // namespace
}  // namespace picket
