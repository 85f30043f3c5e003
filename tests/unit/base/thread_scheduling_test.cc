#include "base/thread_scheduling.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/resource.h>

#include <thread>

namespace picket {
namespace {

TEST(ThreadSchedulingTest, HintsKeepTheNiceValueAndAffectOnlyTheCaller) {
  const int policy = sched_getscheduler(0);
  if (policy != SCHED_OTHER) GTEST_SKIP() << "the test runs under scheduling policy " << policy;
  std::thread([] {
    ASSERT_EQ(setpriority(PRIO_PROCESS, 0, 19), 0);
    request_time_slice(std::chrono::microseconds(100));
    EXPECT_EQ(sched_getscheduler(0), SCHED_OTHER);
    mark_batch_thread();
    EXPECT_EQ(sched_getscheduler(0), SCHED_BATCH);
    EXPECT_EQ(getpriority(PRIO_PROCESS, 0), 19);
  }).join();
  EXPECT_EQ(sched_getscheduler(0), SCHED_OTHER);
}

TEST(ThreadSchedulingTest, HintsKeepAnOperatorsPolicy) {
  std::thread([] {
    const sched_param parameters{};
    ASSERT_EQ(sched_setscheduler(0, SCHED_IDLE, &parameters), 0);
    request_time_slice(std::chrono::microseconds(100));
    mark_batch_thread();
    EXPECT_EQ(sched_getscheduler(0), SCHED_IDLE);
  }).join();
}

}  // namespace
}  // namespace picket
