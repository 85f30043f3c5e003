#include "node/listing_budget.h"

#include <gtest/gtest.h>

namespace picket {
namespace {

using namespace std::chrono_literals;

class ListingBudgetTest : public testing::Test {
 protected:
  static constexpr Duration kTickInterval = 50ms;

  struct Period {
    Duration duration = 10s;
    Duration tick_delay{};
    bool has_keyed_requests = true;
    size_t listings_per_tick = 10;  // Of rank 0, and 1,000 seeks each.
  };

  // Returns the admitted seeks per second.
  double run_period(const Period& period) {
    double seek_count = 0;
    for (int64_t index = 0; index < period.duration / kTickInterval; ++index) {
      keyed_request_count_ += period.has_keyed_requests ? 1 : 0;
      budget.on_tick(period.tick_delay, keyed_request_count_, time_ += kTickInterval);
      for (size_t count = 0; count < period.listings_per_tick && budget.can_admit(0); ++count) {
        budget.charge_seeks(1000);
        seek_count += 1000;
      }
    }
    return seek_count / (1.0 * period.duration / 1s);
  }

  ListingBudget budget;

 private:
  TimePoint time_;
  uint64_t keyed_request_count_ = 0;
};

TEST_F(ListingBudgetTest, HasNoLimitWithoutReadsAndWrites) {
  EXPECT_EQ(run_period({.tick_delay = 20ms, .has_keyed_requests = false}), 200'000);
}

TEST_F(ListingBudgetTest, GrowsWhileTicksAreOnTimeAndReturnsToItsMinimumWhenTheyAreLate) {
  run_period({.duration = 40s});
  EXPECT_EQ(run_period({}), 200'000);
  run_period({.duration = 1s, .tick_delay = 20ms});
  EXPECT_NEAR(run_period({.tick_delay = 20ms}), ListingBudget::kMinRate, 200);
}

TEST_F(ListingBudgetTest, DoesNotGrowWhileItIsUnused) {
  run_period({.duration = 60s, .listings_per_tick = 0});
  EXPECT_LT(run_period({.duration = 1s}),
            ListingBudget::kMinRate * (ListingBudget::kBurstSeconds + 2));
}

TEST_F(ListingBudgetTest, AdmitsLowRanksFirst) {
  run_period({.duration = 1s, .tick_delay = 20ms});
  run_period({.duration = 1s, .tick_delay = 20ms, .listings_per_tick = 0});
  EXPECT_TRUE(budget.can_admit(0.25));
  EXPECT_FALSE(budget.can_admit(0.75));
  run_period({.duration = 2s, .tick_delay = 20ms, .listings_per_tick = 0});
  EXPECT_TRUE(budget.can_admit(1));
}

}  // namespace
}  // namespace picket
