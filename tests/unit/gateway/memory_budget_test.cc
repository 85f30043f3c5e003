#include "gateway/transfer/memory_budget.h"

#include <gtest/gtest.h>

#include <list>

namespace picket::gateway {
namespace {

TEST(MemoryBudgetTest, BucketsAtTheirShareLeaveRoomForAnother) {
  MemoryBudget budget(1024);
  const std::vector<std::string> buckets{"a", "b", "c"};
  std::list<MemoryReservation> reservations;
  std::vector<uint64_t> totals;
  for (const std::string& bucket : buckets) {
    while (reservations.emplace_back(budget, bucket).try_resize(4)) {
    }
    totals.push_back(budget.get_reserved_bytes());
  }
  EXPECT_EQ(totals, (std::vector<uint64_t>{768, 960, 1008}));
  // The first bucket does not get back what it releases while it is above its share.
  EXPECT_TRUE(reservations.front().try_resize(0));
  EXPECT_FALSE(reservations.front().try_resize(4));
  reservations.clear();
  EXPECT_EQ(budget.get_reserved_bytes(), 0);
  EXPECT_TRUE(reservations.emplace_back(budget, buckets[0]).try_resize(2000));
}

}  // namespace
}  // namespace picket::gateway
