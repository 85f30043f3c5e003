// What recovery and scrub may use on one node. It measures foreground latency in periods of 100 ms
// for the RateController, and makes the pauses that the controller needs.
//
// The controller sets the size of two windows of bytes in flight, and the rate that paces the work
// within them. A window admits at least one body, which may be too much for a shared disk or a busy
// core, so pacing is what slows the work further. Serving has its own window, or two nodes whose
// windows held requests to each other would serve neither. See journal/recovery-window.md.
//
// Pauses take whole seconds of the wall clock, so that nodes that share a bottleneck pause
// together. With clocks that differ, a node sees only the effect of its own work.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <vector>

#include "base/runtime.h"
#include "node/byte_window.h"
#include "node/rate_controller.h"
#include "node/recovery_settings.h"

namespace picket {

class BackgroundBudget {
 public:
  BackgroundBudget(Runtime& runtime, const RecoverySettings& settings);

  // Runs `start` in a later event, in order of request, when the rate allows `size_bytes` more.
  void acquire(uint64_t size_bytes, std::function<void()> start);
  // A body waits for its window first, and then for acquire().
  ByteWindow& get_fetch_window() { return fetch_window_; }
  ByteWindow& get_serve_window();
  // For a `start` callback whose work is no longer needed.
  void refund(uint64_t size_bytes) { body_bucket_.credit_bytes += static_cast<double>(size_bytes); }
  // Returns whether the transfer of a snapshot may start now. Snapshots follow the same rate, but
  // do not queue behind bodies.
  bool admit_snapshot();
  // Call for each received page. Its cost delays the next snapshot, and not this one.
  void charge_snapshot_rows(size_t row_count);
  [[nodiscard]] size_t get_waiter_count() const;

  // Call when a body has been fetched or served. A repair that makes no progress delays no scrub.
  void record_repair() { last_repair_time_ = runtime_.get_time(); }
  [[nodiscard]] bool is_repairing() const;

  void record_latency(Duration latency);
  // Takes a requester's get_rate() and get_deadline_rate(). Either is 0 if unknown.
  void record_peer_rates(uint64_t rate, uint64_t deadline_rate);
  // `cost_bytes` is what the budget will be charged until this node's repair ends.
  void set_repair_cost(double cost_bytes);
  // The same for the fragments that this node's primaries repair.
  void set_fragment_repair_cost(double cost_bytes);

  // Bytes per second.
  [[nodiscard]] double get_rate() const;
  // The rate that finishes this node's repair within the deadline.
  [[nodiscard]] double get_deadline_rate() const;
  [[nodiscard]] bool is_busy() const { return idle_period_count_ < kIdlePeriodCount; }
  [[nodiscard]] uint64_t get_pause_count() const { return pause_count_; }

 private:
  static constexpr uint32_t kIdlePeriodCount = 10;

  struct Waiter {
    uint64_t size_bytes = 0;
    std::function<void()> start;
  };
  // Work starts while the credit is not negative, whatever its size.
  struct TokenBucket {
    // Returns the bytes added.
    double refill(TimePoint now, double rate, Duration max_burst);

    double credit_bytes = 0;
    TimePoint refill_time;
  };
  struct PeriodCounters {
    double used_bytes = 0;
    bool has_started_work = false;
    bool has_refused_snapshot = false;
    double peer_log_rate_sum = 0;
    uint64_t peer_rate_count = 0;
  };

  [[nodiscard]] bool has_clients() const;
  [[nodiscard]] uint64_t get_window_bytes() const;
  void mark_busy();
  void refill_bodies();
  void schedule_waiters();
  void start_waiters();
  void start_period();
  void end_period();
  void adjust_rate(Duration latency, bool is_saturated);
  void update_pause();

  Runtime& runtime_;
  const RecoverySettings& settings_;
  RateController controller_;
  std::deque<Waiter> waiters_;
  bool is_scheduled_ = false;
  ByteWindow fetch_window_{runtime_, [this] { return get_window_bytes(); }};
  ByteWindow serve_window_{runtime_, [this] { return get_window_bytes(); }};
  TokenBucket body_bucket_;
  TokenBucket snapshot_bucket_;

  bool is_period_open_ = false;  // No period runs while there is neither work nor a client.
  TimePoint period_start_time_;
  Duration period_start_busy_time_{};
  std::vector<Duration> latencies_;
  PeriodCounters period_;
  uint64_t full_period_count_ = 0;  // Consecutive ones in which the loop was hardly idle.
  double used_rate_ = 0;            // A moving average.
  uint32_t idle_period_count_ = kIdlePeriodCount;
  TimePoint work_start_time_;
  TimePoint last_work_time_;
  TimePoint last_repair_time_ = TimePoint::min();
  TimePoint last_client_time_ = TimePoint::min();

  uint32_t paused_period_count_ = 0;  // Includes the current one; 0 outside a pause.
  uint64_t pause_count_ = 0;
  double max_repair_cost_bytes_ = 0;
  double max_fragment_cost_bytes_ = 0;
  double peer_deadline_rate_ = 0;
};

}  // namespace picket
