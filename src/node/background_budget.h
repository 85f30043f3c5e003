// The byte rate that recovery and scrub share on one node, steered by foreground latency.
//
// While no background work runs, the budget learns the 99th percentile of foreground latency. While
// some does, the rate falls multiplicatively after each window in which more than 1% of the samples
// were well above that baseline, and otherwise rises while work waits. It never falls below a
// floor, so recovery always ends.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>

#include "base/runtime.h"
#include "node/node_settings.h"

namespace picket {

class BackgroundBudget {
 public:
  BackgroundBudget(Runtime& runtime, const NodeSettings& settings);

  // Runs `start` in a later event, in order of request, when the rate allows `size_bytes` more.
  void acquire(uint64_t size_bytes, std::function<void()> start);
  [[nodiscard]] size_t get_waiter_count() const { return waiters_.size(); }

  void record_latency(Duration latency);
  // Ends one window.
  void steer_rate();

  [[nodiscard]] double get_rate() const;  // Bytes per second.
  [[nodiscard]] bool is_busy() const { return idle_window_count_ < kIdleWindowCount; }

 private:
  static constexpr uint32_t kIdleWindowCount = 10;

  struct Waiter {
    uint64_t size_bytes = 0;
    std::function<void()> start;
  };

  void schedule_waiter();
  void start_waiters();

  Runtime& runtime_;
  const NodeSettings& settings_;
  std::deque<Waiter> waiters_;
  bool is_scheduled_ = false;
  TimePoint next_start_time_;
  double steered_rate_;
  double baseline_ns_;
  uint64_t sample_count_ = 0;
  uint64_t late_sample_count_ = 0;
  bool was_limited_ = false;
  uint32_t idle_window_count_ = kIdleWindowCount;
};

}  // namespace picket
