#include "bench/clock.h"

#include <algorithm>
#include <chrono>

namespace picket::bench {

int64_t get_time_ns() {
  using std::chrono::nanoseconds;
  using std::chrono::steady_clock;
  static const nanoseconds kOffset = [] {
    // The largest difference is the one with the least delay between the two readings.
    nanoseconds offset = nanoseconds::min();
    for (int attempt = 0; attempt < 10; ++attempt) {
      const nanoseconds wall_time = std::chrono::system_clock::now().time_since_epoch();
      offset = std::max(offset, wall_time - steady_clock::now().time_since_epoch());
    }
    return offset;
  }();
  return (steady_clock::now().time_since_epoch() + kOffset).count();
}

int64_t get_cpu_time_ns(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return (time.tv_sec * kNsPerSecond) + time.tv_nsec;
}

}  // namespace picket::bench
