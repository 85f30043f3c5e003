#include <gtest/gtest.h>

#include "unit/client/fake/fake_cluster.h"
#include "unit/client/simulated_calls.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

class StreamTest : public testing::Test {
 protected:
  FakeCluster cluster{{.settings = {.chunk_bytes = 100}}};
  BucketCalls calls{cluster.world, *cluster.client, FakeCluster::kBucket};
  const std::string body = std::string(10'000, 'x');
};

TEST_F(StreamTest, DestroyedClientReleasesPendingCallbacks) {
  ASSERT_TRUE(calls.put("a", body).ok());
  auto captured = std::make_shared<int>();
  cluster.client->get(calls.bucket, "a", {}, [captured](const auto&) { ADD_FAILURE(); });
  cluster.client->put(calls.bucket, "b", Buffer::copy_from(body), {},
                      [captured](const auto&) { ADD_FAILURE(); });
  cluster.world.run_for(5ms);
  cluster.client_host->kill_process();
  EXPECT_EQ(captured.use_count(), 1);
}

TEST_F(StreamTest, ChunksWaitOutAnOverloadThatSpendsTheRetryBudget) {
  const auto put = calls.start_put("a", body);
  cluster.world.run_for(5ms);
  cluster.handler = [&](const FakeRequest& request) {
    return cluster.world.get_time() < 3s ? make_refusal(proto::REPLY_OVERLOADED)
                                         : cluster.serve(request);
  };
  for (int index = 0; index < 1000; ++index) calls.start_get("other");
  EXPECT_TRUE(finish_call(cluster.world, put).ok());
  EXPECT_EQ(calls.get_body("a"), body);
}

TEST_F(StreamTest, UnknownOutcomeOfAChunkIsADefiniteFailureOfThePut) {
  const auto put = calls.start_put("a", body);
  cluster.world.run_for(5ms);
  cluster.handler = [](const FakeRequest&) { return std::nullopt; };
  EXPECT_EQ(finish_call(cluster.world, put).status().code(), StatusCode::kUnavailable);
}

}  // namespace
}  // namespace picket
