#include "base/check.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <string>

namespace picket {
namespace {

void fail_check_with_full_pipe() {
  std::array<int, 2> ends{};
  if (pipe(ends.data()) != 0 || dup2(ends[1], STDERR_FILENO) < 0) return;
  const std::string filler(fcntl(STDERR_FILENO, F_GETPIPE_SZ), ' ');
  if (write(STDERR_FILENO, filler.data(), filler.size()) < 0) return;
  PICKET_CHECK(filler.empty());
}

TEST(CheckDeathTest, AbortsAlthoughStandardErrorIsBlocked) {
  EXPECT_EXIT(fail_check_with_full_pipe(), testing::KilledBySignal(SIGABRT), "");
}

}  // namespace
}  // namespace picket
