// For how long one slow write changes what a client does about later ones.
#include <gtest/gtest.h>

#include "unit/client/fake/fake_cluster.h"
#include "unit/client/simulated_calls.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

class SlowWrite : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(calls_.put("key", "").ok());
    for (int index = 0; index < 100; ++index) ASSERT_TRUE(calls_.get("key").ok());
    cluster_.world.get_network().set_observer([this](const sim::MessageView& message) {
      report_count_ += message.envelope.has_forward_request() ? 1 : 0;
    });
    count_reports_of_put(900ms);
  }

  size_t count_reports_of_put(Duration latency) {
    report_count_ = 0;
    cluster_.handler = [this, latency](const FakeRequest& request) -> std::optional<FakeResponse> {
      FakeResponse response = cluster_.serve(request);
      if (request.message.has_write()) response.delay = latency;
      return response;
    };
    EXPECT_TRUE(calls_.put("key", "").ok());
    return report_count_;
  }

  FakeCluster cluster_;
  BucketCalls calls_{cluster_.world, *cluster_.client, FakeCluster::kBucket};
  size_t report_count_ = 0;
};

TEST_F(SlowWrite, PreventsTheReportOfTheNextLateOne) {
  cluster_.world.run_for(3s);
  EXPECT_EQ(count_reports_of_put(60ms), 0);
}

TEST_F(SlowWrite, DoesNotPreventReportsAMinuteLater) {
  cluster_.world.run_for(1min);
  EXPECT_GT(count_reports_of_put(60ms), 0);
  cluster_.world.run_for(3s);
  EXPECT_GT(count_reports_of_put(60ms), 0);
}

}  // namespace
}  // namespace picket
