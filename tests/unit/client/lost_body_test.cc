// A read must not wait for a large body that will never arrive.
#include <gtest/gtest.h>

#include "unit/client/fake/fake_cluster.h"
#include "unit/client/simulated_calls.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

// Node 0 is the primary of the only group.
class LostBody : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.store_object("small", std::string(kMinBulkBodyBytes, 's'));
    cluster_.store_object("large", large_body_);
  }

  // Makes the client measure a rate at which the large body would take over a minute.
  void measure_rate_during_pause() {
    cluster_.handler = [this](const FakeRequest& request) {
      FakeResponse response = cluster_.serve(request);
      response.delay = 3s;
      return response;
    };
    ASSERT_TRUE(calls_.get("small").ok());
    cluster_.handler = [this](const FakeRequest& request) { return cluster_.serve(request); };
    cluster_.world.run_for(10s);
    cluster_.requests.clear();
  }

  // The node announces the first large body, and its send queue then drops that. The small
  // body takes 5 ms.
  void drop_next_large_body() {
    cluster_.handler = [this, has_dropped = false](const FakeRequest& request) mutable {
      FakeResponse response = cluster_.serve(request);
      if (response.body.size() == large_body_.size() && !std::exchange(has_dropped, true)) {
        response.reply.set_has_body(false);
        response.reply.set_body_follows(true);
      } else if (response.body.size() == kMinBulkBodyBytes) {
        response.delay = 5ms;
      }
      return response;
    };
  }

  const std::string large_body_ = std::string(size_t{2} << 20, 'l');
  FakeCluster cluster_{{.settings = {.cache_bytes = 0}}};
  BucketCalls calls_{cluster_.world, *cluster_.client, FakeCluster::kBucket};
};

TEST_F(LostBody, AnswerThatWaitsForAWitnessGivesItsBodyToTheEchosAnswer) {
  cluster_.handler = [this](const FakeRequest& request) -> std::optional<FakeResponse> {
    if (request.node != 0) return std::nullopt;
    FakeResponse response = cluster_.serve(request);
    if (request.message.read().accepts_witnesses()) {
      response.reply.add_witness_nodes(1);
      response.reply.add_witness_boot_ids(1);
    }
    return response;
  };
  const Result<Object> object = calls_.get("large");
  ASSERT_TRUE(object.ok()) << object.status().message();
  EXPECT_EQ(object->body.view(), large_body_);
  EXPECT_EQ(cluster_.count_requests(
                [](const FakeRequest& request) { return request.is_read(proto::READ_BODY); }),
            0);
}

TEST_F(LostBody, IsRequestedAgainAlthoughTheMeasuredRateIsTiny) {
  measure_rate_during_pause();
  drop_next_large_body();
  const Result<Object> object = calls_.get("large");
  EXPECT_TRUE(object.ok()) << object.status().message();
}

TEST_F(LostBody, IsRequestedAgainSoonAfterTheMeasuredRateHasRecovered) {
  measure_rate_during_pause();
  drop_next_large_body();
  const Duration start_time = cluster_.world.get_time();
  calls_.start_get("small");
  EXPECT_TRUE(calls_.get("large").ok());
  EXPECT_LT(cluster_.world.get_time() - start_time, 2s);
}

}  // namespace
}  // namespace picket
