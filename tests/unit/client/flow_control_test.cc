// The rules of the client's flow control, one at a time. A parameter of true weakens the rule.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "base/test_hooks.h"
#include "unit/client/fake/fake_cluster.h"
#include "unit/client/simulated_calls.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

class FlowControl : public testing::TestWithParam<bool> {
 protected:
  using Read = std::shared_ptr<PendingCall<Result<Object>>>;

  void start_cluster(const char* rule, const FakeClusterOptions& options) {
    cluster.emplace(options);
    calls.emplace(cluster->world, *cluster->client, FakeCluster::kBucket);
    for (int index = 0; index < 100; ++index)
      ASSERT_TRUE(calls->put("old" + std::to_string(index), "").ok());
    for (int index = 0; index < 300; ++index)
      ASSERT_EQ(calls->get(std::to_string(index)).status().code(), StatusCode::kNotFound);
    cluster->requests.clear();
    if (GetParam()) test_hooks.weakened_rule = rule;
  }
  void TearDown() override { test_hooks.weakened_rule = {}; }

  // Each node in `service_times` answers its requests one after another.
  void limit_nodes(std::map<uint32_t, Duration> service_times) {
    cluster->handler = [this,
                        service_times = std::move(service_times)](const FakeRequest& request) {
      FakeResponse response = cluster->serve(request);
      if (const auto found = service_times.find(request.node); found != service_times.end()) {
        Duration& end_time = busy_end_times_[request.node];
        end_time = std::max(end_time, cluster->world.get_time()) + found->second;
        response.delay = end_time - cluster->world.get_time();
      }
      return response;
    };
  }

  // Reads `key_count` absent keys in turn, and returns how many of them were refused.
  size_t run_reads(size_t count, Duration gap, size_t key_count = SIZE_MAX) {
    std::vector<Read> reads(count);
    for (Read& read : reads) {
      read = calls->start_get("key" + std::to_string(read_count_++ % key_count));
      cluster->world.run_for(gap);
    }
    return std::ranges::count_if(reads, [&](const Read& read) {
      return finish_call(cluster->world, read).status().code() == StatusCode::kOverloaded;
    });
  }

  const ClientCounters& get_counters() { return cluster->client->get_counters(); }

  std::optional<FakeCluster> cluster;
  std::optional<BucketCalls> calls;

 private:
  std::map<uint32_t, Duration> busy_end_times_;
  size_t read_count_ = 0;
};
INSTANTIATE_TEST_SUITE_P(IsWeakened, FlowControl, testing::Bool());

TEST_P(FlowControl, NothingIsResentWhileItIsQueuedAtALiveNode) {
  start_cluster("resend_while_queued", {.settings = {.hedged_reads = false}});
  limit_nodes({{0, 5ms}, {1, 5ms}, {2, 5ms}});
  EXPECT_EQ(run_reads(200, {}), 0);
  EXPECT_EQ(get_counters().retry_count > 0, GetParam());
}

// The last listing waits for 4 s.
TEST_P(FlowControl, QueuedListingsAreNotResent) {
  start_cluster("resend_while_queued", {});
  limit_nodes({{0, 2ms}, {1, 2ms}, {2, 2ms}});
  size_t success_count = 0;
  for (int index = 0; index < 2000; ++index) {
    cluster->client->list(FakeCluster::kBucket, {.limit = 1},
                          [&](const auto& page) { success_count += page.ok() ? 1 : 0; });
  }
  cluster->world.run_for(ClientSettings().request_timeout + 1s);
  EXPECT_EQ(success_count, 2000);
  EXPECT_EQ(get_counters().retry_count > 0, GetParam());
}

TEST(ListingOfManyGroups, IsNotResentWhileItsScanRuns) {
  FakeCluster cluster({.group_count = 15'000});
  cluster.handler = [&](const FakeRequest& request) {
    FakeResponse response = cluster.serve(request);
    if (request.message.has_list()) response.delay = 500ms;
    return response;
  };
  bool is_listed = false;
  cluster.client->list(FakeCluster::kBucket, {}, [&](const auto& page) { is_listed = page.ok(); });
  cluster.world.run_for(2s);
  EXPECT_TRUE(is_listed);
  EXPECT_EQ(cluster.client->get_counters().retry_count, 0);
}

TEST_P(FlowControl, NodeThatIsAlwaysLateIsNotProbed) {
  start_cluster("probe_busy_node", {.node_count = 12, .group_count = 12});
  cluster->handler = [this](const FakeRequest& request) {
    FakeResponse response = cluster->serve(request);
    if (request.node == 0) response.delay = 70ms;
    return response;
  };
  // The second half of the writes shows the usual delay's effect.
  for (int index = 0; index < 480; ++index) {
    if (index == 240) cluster->requests.clear();
    ASSERT_TRUE(calls->put(std::to_string(index), "").ok());
    ASSERT_EQ(calls->get("absent" + std::to_string(index)).status().code(), StatusCode::kNotFound);
  }
  const size_t probe_count = cluster->count_requests([](const FakeRequest& request) {
    return request.message.operation_case() == proto::ClientRequest::OPERATION_NOT_SET;
  });
  EXPECT_EQ(probe_count > 0, GetParam());
}

TEST_P(FlowControl, CongestedBackupsGetNoHedge) {
  start_cluster("hedge_without_room", {});
  cluster->handler = [this](const FakeRequest& request) {
    FakeResponse response =
        request.node == 0 ? cluster->serve(request) : make_refusal(proto::REPLY_OVERLOADED);
    if (request.node == 0) response.delay = 5ms;
    return response;
  };
  EXPECT_EQ(run_reads(5, 10ms), 0);
  EXPECT_EQ(get_counters().hedge_count > 1, GetParam());
}

TEST_P(FlowControl, CallsWaitForTheHandoverOfOneSlowNode) {
  start_cluster("refuse_before_handover",
                {.node_count = 6, .group_count = 6, .settings = {.hedged_reads = false}});
  limit_nodes({{0, 10ms}});
  EXPECT_EQ(run_reads(4000, 500us) > 0, GetParam());
}

TEST_P(FlowControl, GrowingQueueIsRefusedUnlessSheddingIsOff) {
  start_cluster("", {.settings = {.shed_load = !GetParam()}});
  limit_nodes({{0, 2ms}, {1, 2ms}, {2, 2ms}});
  EXPECT_EQ(run_reads(3000, 300us) == 0, GetParam());
}

// The queue reaches max_in_flight within 50 ms, and then cannot grow.
TEST_P(FlowControl, SurgeThatReachesTheLimitAtOnceLeavesNoStandingQueue) {
  start_cluster("limit_hides_growth", {.settings = {.max_in_flight = 1000}});
  limit_nodes({{0, 2ms}, {1, 2ms}, {2, 2ms}});
  const Duration start_time = cluster->world.get_time();
  std::vector<Duration> latencies;
  for (int index = 0; index < 40'000; ++index) {
    cluster->client->get(
        FakeCluster::kBucket, std::to_string(index), {},
        [&, call_time = cluster->world.get_time()](const Result<Object>& object) {
          if (object.status().code() == StatusCode::kNotFound && call_time > start_time + 1s) {
            latencies.push_back(cluster->world.get_time() - call_time);
          }
        });
    cluster->world.run_for(50us);
  }
  cluster->world.run_for(ClientSettings().request_timeout);
  ASSERT_GT(latencies.size(), 300);
  std::ranges::sort(latencies);
  const Duration p99 = latencies[latencies.size() * 99 / 100];
  EXPECT_EQ(p99 > 300ms, GetParam()) << p99 / 1ms << " ms";
}

// The parameter is whether all three nodes are slow, or one. Like nodes before 0.4.0, they report
// no reply count.
class Slowdown : public FlowControl {
 protected:
  // Returns the number of refusals among 500 reads a second.
  size_t run_slowdown(Duration duration, Duration delay) {
    start_cluster("", {.group_count = 3, .settings = {.hedged_reads = false}});
    const Duration start_time = cluster->world.get_time() + 5s;
    cluster->handler = [=, this](const FakeRequest& request) {
      FakeResponse response = cluster->serve(request);
      const Duration elapsed = cluster->world.get_time() - start_time;
      if (elapsed >= 0s && elapsed < duration && (GetParam() || request.node == 0)) {
        response.delay = delay;
      }
      return response;
    };
    return run_reads(7500, 2ms);
  }
};
INSTANTIATE_TEST_SUITE_P(OfAllNodes, Slowdown, testing::Bool());

TEST_P(Slowdown, Of300MillisecondsRefusesNothing) { EXPECT_EQ(run_slowdown(300ms, 80ms), 0); }

TEST_P(Slowdown, OfOneSecondRefusesNothing) { EXPECT_EQ(run_slowdown(1s, 150ms), 0); }

TEST_P(Slowdown, ThatLastsIsAnOverload) {
  start_cluster("", {.group_count = 3, .settings = {.hedged_reads = false}});
  EXPECT_EQ(run_reads(2500, 2ms), 0);
  const Duration other_service_time = GetParam() ? 20ms : 0ms;
  limit_nodes({{0, 20ms}, {1, other_service_time}, {2, other_service_time}});
  EXPECT_GT(run_reads(2500, 2ms), 400);
}

// A known issue: until its last caller has started, this load equals that of an overload.
TEST_P(FlowControl, CallersThatStartGraduallyAreNotRefused) {
  start_cluster("", {.settings = {.hedged_reads = GetParam()}});
  limit_nodes({{0, 1ms}, {1, 1ms}, {2, 1ms}});
  const size_t refused_count = run_reads(ClientSettings().max_in_flight / 2, 250us);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refused_count, 0), "refused_count");
}

TEST_P(FlowControl, SilentNodeLeavesRoomForTheOthers) {
  start_cluster("no_backlog_limit", {.node_count = 12,
                                     .group_count = 12,
                                     .settings = {.max_in_flight = 300, .hedged_reads = false}});
  cluster->handler = [this](const FakeRequest& request) -> std::optional<FakeResponse> {
    if (request.node == 0) return std::nullopt;
    return cluster->serve(request);
  };
  // A twelfth of the reads are for the silent node.
  EXPECT_EQ(run_reads(12'000, 500us) > 1000, GetParam());
  // Most of these wait behind an earlier read of their key.
  EXPECT_EQ(run_reads(12'000, 500us, 600) > 1500, GetParam());
}

// Each read of the key waits 8 ms for a write, while its primary answers other reads at once.
TEST_P(FlowControl, PopularKeyThatWaitsForWritesIsNotPaced) {
  start_cluster("pace_written_key", {.group_count = 1, .settings = {.hedged_reads = false}});
  size_t request_count = 0;
  cluster->handler = [&](const FakeRequest& request) {
    FakeResponse response = cluster->serve(request);
    if (request.message.read().key().ends_with("old0")) {
      ++request_count;
      response.delay = 8ms;
    }
    return response;
  };
  std::vector<Read> reads;
  for (int index = 0; index < 1000; ++index) {
    reads.push_back(calls->start_get("old0"));
    reads.push_back(calls->start_get("absent" + std::to_string(index)));
    cluster->world.run_for(1ms);
  }
  for (const Read& read : reads) std::ignore = finish_call(cluster->world, read);
  EXPECT_EQ(request_count < 100, GetParam()) << request_count;
}

TEST_P(FlowControl, PopularKeyHasOneReadInFlight) {
  start_cluster("no_shared_reads", {.settings = {.hedged_reads = false}});
  limit_nodes({{0, 1ms}, {1, 1ms}, {2, 1ms}});
  std::vector<Read> reads(100);
  for (Read& read : reads) read = calls->start_get("popular");
  for (const Read& read : reads)
    EXPECT_EQ(finish_call(cluster->world, read).status().code(), StatusCode::kNotFound);
  EXPECT_EQ(cluster->count_requests(
                [](const FakeRequest& request) { return request.message.has_read(); }),
            GetParam() ? 100 : 2);
}

}  // namespace
}  // namespace picket
