// Decides when one thread starts each request, and which ones it refuses. It does no I/O.
//
// While the thread's CPU is saturated, only about 50 ms of work is in progress, and other requests
// wait here in order. A long queue alone is no overload: callers with bounded concurrency keep one
// for ever. Requests are refused only while the demand keeps growing when none is refused, which is
// tested again every second. The newest are then served first, so that admitted ones are fast.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <functional>
#include <optional>

#include "base/types.h"

namespace picket::gateway {

class AdmissionQueue {
 public:
  static constexpr Duration kPeriod = std::chrono::milliseconds(25);

  // Stands for one admitted request.
  struct Slot {
    uint64_t period = 0;
  };
  using Callback = std::function<void(std::optional<Slot>)>;  // Empty for a refusal.

  struct Load {
    TimePoint time;
    Duration idle_time{};    // Since the thread's start.
    Duration core_time{};    // The process's CPU time, divided by the number of its cores.
    Duration digest_time{};  // Of the thread that hashes this one's uploads.
    size_t demand = 0;       // The connections that are not idle between two requests.
  };

  // Call it before any other method of an event, and at least every kPeriod while requests wait. If
  // it returns true, the period is over, and start_period() must follow.
  bool advance_time(TimePoint now) { return (now_ = now) - period_start_.time >= kPeriod; }
  void start_period(const Load& load);

  std::optional<Slot> try_admit();
  void add_waiter(Callback callback) { waiters_.push_back({now_, std::move(callback)}); }
  void release_slot(Slot slot);

  // Runs the callback of one waiter, or returns false.
  bool admit_next();
  [[nodiscard]] bool can_refuse() const;
  // Requires can_refuse().
  void refuse_next();

  [[nodiscard]] size_t get_waiter_count() const { return waiters_.size(); }

 private:
  struct Waiter {
    TimePoint arrival_time;
    Callback callback;
  };
  // An older request waits for its client or for a node, and no longer counts against the limit.
  static constexpr size_t kSlotPeriodCount = 20;
  // The burst that an idle thread starts at once.
  static constexpr double kIdleLimit = 256;

  Slot take_slot();
  void update_limit(double idle_fraction, Duration period_length);
  void detect_overload(size_t demand, bool is_busy);
  [[nodiscard]] Duration get_wait_time() const;

  std::deque<Waiter> waiters_;  // At most one for each connection.
  TimePoint now_;
  Load period_start_;
  uint64_t period_ = 0;

  double limit_ = kIdleLimit;
  size_t slot_count_ = 0;
  std::array<size_t, kSlotPeriodCount> period_slot_counts_{};
  size_t released_count_ = 0;  // In this period.
  double recent_release_count_ = 0;
  double recent_busy_s_ = 0;

  size_t peak_demand_ = 0;
  double recent_idle_fraction_ = 1;
  int growth_count_ = 0;
  TimePoint growth_time_;
  TimePoint last_wait_time_;                    // When a period last ended with waiters.
  std::optional<TimePoint> growth_start_time_;  // Of the overload that is suspected or refused.
  TimePoint newest_first_end_time_;
  TimePoint refusal_end_time_;
};

}  // namespace picket::gateway
