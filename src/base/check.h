// Invariant checks, kept in release builds. Input from the network or disk must never trigger one.
#pragma once

namespace picket {

[[noreturn]] void report_failed_check(const char* condition, const char* file, int line);

}  // namespace picket

#define PICKET_CHECK(condition) \
  ((condition) ? void() : ::picket::report_failed_check(#condition, __FILE__, __LINE__))
