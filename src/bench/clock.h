// Time, as the load generator reads and converts it.
#pragma once

#include <cstdint>
#include <ctime>

namespace picket::bench {

inline constexpr int64_t kNsPerSecond = 1'000'000'000;

inline int64_t to_nanoseconds(double seconds) { return static_cast<int64_t>(seconds * 1e9); }
inline double to_seconds(int64_t nanoseconds) { return static_cast<double>(nanoseconds) / 1e9; }

// Returns nanoseconds since 1970, on a clock that ignores steps of the wall clock after its first
// use.
int64_t get_time_ns();
// Returns the CPU time of CLOCK_THREAD_CPUTIME_ID or CLOCK_PROCESS_CPUTIME_ID.
int64_t get_cpu_time_ns(clockid_t clock);

}  // namespace picket::bench
