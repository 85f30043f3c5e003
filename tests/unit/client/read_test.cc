#include <gmock/gmock.h>

#include "unit/client/fake/fake_cluster.h"
#include "unit/client/simulated_calls.h"

namespace picket {
namespace {

using namespace std::chrono_literals;
using Response = std::optional<FakeResponse>;

class ReadTest : public testing::Test {
 protected:
  explicit ReadTest(ClientSettings settings = {.cache_bytes = 0})
      : cluster({.node_count = 4, .settings = settings}) {
    cluster.store_object("a", "0123456789");
  }

  // The primary is silent, and `edit` changes the replies of the backups.
  void silence_primary(const std::function<void(uint32_t node, FakeResponse&)>& edit = {}) {
    cluster.handler = [this, edit](const FakeRequest& request) -> Response {
      const bool is_probe =
          request.message.operation_case() == proto::ClientRequest::OPERATION_NOT_SET &&
          !request.message.is_witness_query();
      if (request.is_read(proto::READ_PRIMARY) || is_probe) return std::nullopt;
      FakeResponse response = cluster.serve(request);
      if (edit) edit(request.node, response);
      return response;
    };
  }

  // Only `holder` has bodies.
  void remove_bodies(uint32_t holder) {
    cluster.handler = [this, holder](const FakeRequest& request) {
      FakeResponse response = cluster.serve(request);
      if (request.node != holder && response.reply.has_body()) {
        response.reply.set_status(proto::REPLY_BODY_MISSING);
        response.reply.set_has_body(false);
      }
      return response;
    };
  }

  Duration time_get() {
    const auto call = calls.start_get("a");
    EXPECT_TRUE(finish_call(cluster.world, call).ok());
    return call->latency;
  }

  FakeCluster cluster;
  BucketCalls calls{cluster.world, *cluster.client, FakeCluster::kBucket};
};

TEST_F(ReadTest, ResolvesRanges) {
  EXPECT_EQ(calls.get_body("a", {.range = {{2, 3}}}), "234");
  EXPECT_EQ(calls.get_body("a", {.range = {{8, UINT64_MAX}}}), "89");
  EXPECT_EQ(calls.get_body("a", {.range = {{3, 0}}}), "");
  EXPECT_EQ(calls.get_body("a", {.suffix_length = 4}), "6789");
  EXPECT_EQ(calls.get_body("a", {.suffix_length = 40}), "0123456789");
  EXPECT_EQ(calls.get_body("a", {.part_number = 1}), "0123456789");
  for (const ReadOptions& options : {ReadOptions{.range = {{10, 1}}},
                                     {.range = {{uint64_t{1} << 32, 1}}},
                                     {.suffix_length = 0},
                                     {.part_number = 2}}) {
    EXPECT_EQ(calls.get("a", options).status().code(), StatusCode::kInvalidRange);
  }
}

TEST_F(ReadTest, CorruptBodyIsFetchedFromAnotherMember) {
  cluster.handler = [&](const FakeRequest& request) {
    FakeResponse response = cluster.serve(request);
    if (request.node == 0)
      response.body = Buffer::copy_from(std::string(response.body.size(), 'x'));
    return response;
  };
  EXPECT_EQ(calls.get_body("a"), "0123456789");
  EXPECT_EQ(calls.get_body("a", {.range = {{2, 3}}}), "234");
  EXPECT_EQ(cluster.client->get_counters().checksum_failure_count, 2);
}

TEST_F(ReadTest, MissingBodyComesFromAFormerMember) {
  cluster.change_primary(0);
  cluster.map.groups[0].former_members = {{NodeId{3}, 1}};
  cluster.publish_map();
  cluster.world.run_for(10ms);
  remove_bodies(3);
  EXPECT_EQ(calls.get_body("a"), "0123456789");
}

TEST_F(ReadTest, BodyThatNoNodeHoldsIsUnavailable) {
  remove_bodies(3);
  const Status status = calls.get("a").status();
  EXPECT_EQ(status.code(), StatusCode::kUnavailable);
  EXPECT_THAT(status.message(), testing::HasSubstr("body"));
  EXPECT_LT(cluster.requests.size(), 200);
}

TEST_F(ReadTest, VersionReplacedDuringTheBodyFetchRestartsTheRead) {
  remove_bodies(2);
  const auto call = calls.start_get("a");
  ASSERT_TRUE(cluster.world.run_until([&] { return !cluster.requests.empty(); }, 1s));
  cluster.store_object("a", "new");
  EXPECT_EQ(finish_call(cluster.world, call)->body.view(), "new");
}

TEST_F(ReadTest, PromptPrimaryCausesNoHedge) {
  for (int index = 0; index < 1000; ++index) {
    ASSERT_EQ(calls.get(std::to_string(index)).status().code(), StatusCode::kNotFound);
  }
  EXPECT_EQ(cluster.requests.size(), 1000);
}

TEST_F(ReadTest, SilentPrimaryIsMaskedAndOnlyOneBackupSendsTheBody) {
  silence_primary();
  EXPECT_LT(time_get(), 4ms);
  EXPECT_LT(time_get(), 4ms);
  // The primary is now known to be unresponsive, and hedges that win cost no budget.
  for (int index = 0; index < 1000; ++index) ASSERT_LT(time_get(), 1100us);
  EXPECT_EQ(cluster.count_requests([](const FakeRequest& request) {
    return request.is_read(proto::READ_BACKUP) && request.message.read().include_body();
  }),
            1002);
  EXPECT_EQ(calls.get("absent").status().code(), StatusCode::kNotFound);
}

TEST_F(ReadTest, BackupsWithDifferentVersionsGiveNoResult) {
  silence_primary([](uint32_t node, FakeResponse& response) {
    response.reply.mutable_object()->set_sequence(node);
  });
  EXPECT_EQ(calls.get("a").status().code(), StatusCode::kUnavailable);
}

TEST_F(ReadTest, UncommittedDeleteDiffersFromNoRecord) {
  silence_primary([](uint32_t node, FakeResponse& response) {
    if (node == 1) set_version(*response.reply.mutable_object(), {Epoch{1}, 7});
  });
  EXPECT_EQ(calls.get("absent").status().code(), StatusCode::kUnavailable);
}

TEST_F(ReadTest, BackupsOfDifferentIntervalsGiveNoResult) {
  silence_primary([&](uint32_t node, FakeResponse& response) {
    if ((node == 1) != (cluster.map.epoch == Epoch{1})) {
      response = make_refusal(proto::REPLY_UNAVAILABLE);
    }
  });
  const auto call = calls.start_get("a");
  cluster.world.run_for(50ms);
  cluster.change_primary(0);
  cluster.publish_map();
  EXPECT_EQ(finish_call(cluster.world, call).status().code(), StatusCode::kUnavailable);
}

TEST_F(ReadTest, JointIntervalIsNotHedged) {
  cluster.change_primary(0);
  cluster.map.groups[0].next_members = {{NodeId{0}, 1}, {NodeId{1}, 1}, {NodeId{3}, 1}};
  cluster.publish_map();
  cluster.world.run_for(10ms);
  silence_primary();
  EXPECT_EQ(calls.get("a").status().code(), StatusCode::kUnavailable);
  EXPECT_EQ(cluster.client->get_counters().hedge_count, 0);
}

TEST_F(ReadTest, UniformlySlowClusterIsHardlyHedged) {
  cluster.handler = [&](const FakeRequest& request) {
    FakeResponse response = cluster.serve(request);
    response.delay = 40ms + cluster.world.get_random().draw_bits() % 20 * 1ms;
    return response;
  };
  for (int index = 0; index < 10'000; ++index) {
    calls.start_get(std::to_string(index));
    cluster.world.run_for(200us);
  }
  EXPECT_LT(cluster.client->get_counters().hedge_count, 1200);
}

class UnhedgedReadTest : public ReadTest {
 protected:
  UnhedgedReadTest() : ReadTest({.hedged_reads = false}) {}
};

TEST_F(UnhedgedReadTest, WaitsForThePrimary) {
  silence_primary();
  EXPECT_EQ(calls.get("a").status().code(), StatusCode::kUnavailable);
  EXPECT_EQ(cluster.count_requests([](const FakeRequest& request) { return request.node != 0; }),
            0);
}

}  // namespace
}  // namespace picket
