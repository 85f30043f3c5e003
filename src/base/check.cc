#include "base/check.h"

#include <fmt/core.h>

#include <cstdio>
#include <cstdlib>

#include "base/exit_deadline.h"

namespace picket {

void report_failed_check(const char* condition, const char* file, int line) {
  set_exit_deadline([](int) { std::abort(); });
  fmt::print(stderr, "{}:{}: invariant violated: {}\n", file, line, condition);
  std::abort();
}

}  // namespace picket
