#include "node/latency_reference.h"

#include <gtest/gtest.h>

#include <vector>

namespace picket {
namespace {

using namespace std::chrono_literals;

// Periods take 10 ms, and the first `noisy_count` of every 10 take 80 ms.
LatencyReference make_reference(int noisy_count) {
  LatencyReference reference;
  for (int index = 0; index < 200; ++index) {
    reference.add_idle_period(index % 10 < noisy_count ? 80ms : 10ms);
  }
  return reference;
}

const std::vector<Duration> kQuietPause(7, 10ms);

TEST(LatencyReference, OneQuietPauseKeepsTheTailOfANoisyHost) {
  LatencyReference reference = make_reference(3);
  EXPECT_FALSE(reference.add_pause(kQuietPause, 1));
  EXPECT_EQ(reference.get_limits().tail, 120ms);
  EXPECT_EQ(reference.get_limits().standing, 15ms);
}

TEST(LatencyReference, TwoQuietPausesReplaceAReferenceThatWasMostlySlow) {
  LatencyReference reference = make_reference(10);
  reference.add_pause(kQuietPause, 1);
  reference.add_pause(kQuietPause, 1);
  EXPECT_EQ(reference.get_limits().tail, 15ms);
}

TEST(LatencyReference, SlowPauseRaisesTheLimits) {
  LatencyReference reference = make_reference(0);
  EXPECT_TRUE(reference.add_pause(std::vector<Duration>(7, 80ms), 2));
  EXPECT_EQ(reference.get_limits().tail, 120ms);
  EXPECT_EQ(reference.get_limits().standing, 120ms);
}

}  // namespace
}  // namespace picket
