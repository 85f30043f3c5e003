// Chooses the rate of a node's background work from foreground latency, one period at a time.
//
// Each period is compared with the reference: recent periods in which no background work ran. Its
// score is the share of the reference that was clearly faster, minus the share that was clearly
// slower. Work that has no effect has a mean score of 0, however noisy the host is. The rate falls
// with the score, and otherwise rises just fast enough for a mean score of a few percent.
//
// Noise may begin or end after the reference was taken, so the work pauses now and then, and soon
// after the rate has fallen steeply. If latency stays high during a pause, the work was not its
// cause: the pause becomes the reference, and the rate is restored.
//
// The window grows only while it limits the work and clients are timely, so it stays near the bytes
// that the rate needs in flight. A disk that slows down then gets no longer queue.
//
// On a saturated node all work adds to the queue, whatever made it so. The rate then halves.
//
// Nodes that share a bottleneck see the same latency at any division of it, so their rates would
// drift apart, and the lowest would decide when recovery ends. Each therefore also moves slowly
// toward the rates of the nodes that it serves. See journal/recovery-rate.md.
#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "base/types.h"

namespace picket {

class RateController {
 public:
  static constexpr double kMaxRate = 4e9;

  // One period in which background work was allowed to run.
  struct Period {
    Duration latency{};           // The 99th percentile.
    bool has_clients = false;     // Some request arrived in the last seconds.
    bool is_saturated = false;    // It has clients, and its loop had no idle time to spare.
    bool is_window_full = false;  // Work waits for a window, and none for the rate.
    bool is_rate_used = false;    // More work would have run at a higher rate.
    double peer_rate = 0;         // The geometric mean of the requesters' rates, or 0.
    double min_rate = 0;
  };

  // Starts new work at a low rate. The reference stays.
  void restart();
  void add_working_period(const Period& period);
  void add_idle_period(Duration latency);
  void add_paused_period(Duration latency) { paused_latencies_.push_back(latency); }
  void end_pause();

  [[nodiscard]] double get_rate() const { return rate_; }  // Bytes per second.
  // A window holds the rate's bytes of this time.
  [[nodiscard]] double get_window_seconds() const { return window_seconds_; }
  [[nodiscard]] bool has_fallen_steeply() const;

 private:
  static constexpr double kStartRate = 8 << 20;
  static constexpr double kMinWindowSeconds = 0.03;

  [[nodiscard]] double get_score(Duration latency) const;
  [[nodiscard]] double get_allowed_score() const;
  void adjust_window(double score, bool is_full);

  std::deque<Duration> reference_{Duration()};  // Never empty.
  std::vector<Duration> paused_latencies_;
  double rate_ = kStartRate;
  double recent_max_rate_ = kStartRate;
  double last_used_rate_ = kStartRate;
  double window_seconds_ = kMinWindowSeconds;
  bool is_starting_ = true;  // The rate rises fast until it reaches the limit.
  uint32_t timely_period_count_ = 0;
};

}  // namespace picket
