#include "gateway/server/task.h"

#include <gtest/gtest.h>

#include <stdexcept>

namespace picket::gateway {
namespace {

Task<> throw_after(Completion<bool>& completion) {
  co_await completion;
  throw std::runtime_error("not an S3Error");
}

TEST(TaskTest, WaitForAllRethrowsOnlyAfterEveryTaskHasFinished) {
  Completion<bool> first;
  Completion<bool> second;
  std::vector<Task<>> tasks;
  tasks.push_back(throw_after(first));
  tasks.push_back(throw_after(second));
  Task<> all = wait_for_all(tasks);
  first.complete(true);
  EXPECT_FALSE(all.await_ready());
  second.complete(true);
  ASSERT_TRUE(all.await_ready());
  EXPECT_THROW(all.await_resume(), std::runtime_error);
}

}  // namespace
}  // namespace picket::gateway
