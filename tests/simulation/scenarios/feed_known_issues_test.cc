// Strict expected failures, for the rows on webhooks in docs/known-issues.md.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "simulation/scenarios/feed_scenario.h"

namespace picket::sim {
namespace {

class FeedKnownIssue : public FeedScenario {};

TEST_F(FeedKnownIssue, NoEventArrivesAfterALaterOneOfItsKey) {
  start_with_subscription(proto::SUBSCRIPTION_WEBHOOK);
  receiver->concurrency = 0;
  put_keys("key", 2, 1);
  receiver->concurrency = 1;
  wait_for_deliveries(2);
  replace_primary();
  wait_until_trimmed();
  const bool is_ordered = std::ranges::is_sorted(receiver->started, {}, &FeedDelivery::version);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_ordered), "is_ordered");
}

}  // namespace
}  // namespace picket::sim
