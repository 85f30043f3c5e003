// Chooses the rate of a node's background work from foreground latency, one period at a time.
//
// A period is late if it exceeds the limits of the LatencyReference, which holds recent periods
// without background work. The rate falls with each late period, and otherwise rises just fast
// enough for a few percent more late periods than the reference has.
//
// A burst of late periods says little about the limit: a stall or a change of intervals causes one
// at any rate. So the rate then returns quickly to half of its recent maximum, with a backoff if
// that fails.
//
// Noise may begin or end after the reference was taken, so the work pauses now and then, and soon
// after the rate has fallen steeply. If latency stays high during a pause, the work was not its
// cause: the pause enters the reference, and the rate rises as at the start.
//
// The window grows only while it limits the work and clients are timely, so it stays near the bytes
// that the rate needs in flight. A disk that slows down then gets no longer queue.
//
// On a saturated node all work adds to the queue, whatever made it so. The rate then halves.
//
// Nodes that share a bottleneck see the same latency at any division of it, so their rates would
// drift apart, and the lowest would decide when recovery ends. Each therefore also moves slowly
// toward the rates of the nodes that it serves. See journal/recovery-tail-limit.md.
#pragma once

#include <cstdint>
#include <vector>

#include "base/types.h"
#include "node/latency_reference.h"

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
    bool has_started_work = false;
    double peer_rate = 0;  // The geometric mean of the requesters' rates, or 0.
    double min_rate = 0;
  };

  // Starts new work at a low rate. The reference stays.
  void restart();
  void add_working_period(const Period& period);
  void add_idle_period(Duration latency) { reference_.add_idle_period(latency); }
  void add_paused_period(Duration latency) { paused_latencies_.push_back(latency); }
  void end_pause();

  [[nodiscard]] double get_rate() const { return rate_; }  // Bytes per second.
  // A window holds the rate's bytes of this time.
  [[nodiscard]] double get_window_seconds() const { return window_seconds_; }
  [[nodiscard]] bool has_fallen_steeply() const;

 private:
  static constexpr double kStartRate = 8 << 20;
  static constexpr double kMinWindowSeconds = 0.03;
  static constexpr double kMinResumePeriodCount = 5;

  // Returns whether the period was late.
  bool add_latency(Duration latency);
  void count_period(bool is_late, bool has_started_work);
  [[nodiscard]] double get_resume_rate() const;
  // The factor for a timely period while the rate is far from the limit, and otherwise 1.
  [[nodiscard]] double get_fast_increase(bool has_clients) const;
  void adjust_window(bool is_late, bool is_full);

  LatencyReference reference_;
  std::vector<Duration> paused_latencies_;
  double rate_ = kStartRate;
  double recent_max_rate_ = kStartRate;
  double last_used_rate_ = kStartRate;
  double window_seconds_ = kMinWindowSeconds;
  bool is_starting_ = true;  // The rate rises fast until it reaches the limit.
  uint32_t timely_period_count_ = 0;
  uint32_t timely_work_count_ = 0;  // Those of them in which work started.
  // A return waits for this many of those. Large bodies at a low rate therefore return slowly.
  double resume_period_count_ = kMinResumePeriodCount;
  uint32_t standing_period_count_ = 0;  // Consecutive ones beyond the reference's standing limit.
};

}  // namespace picket
