// The core of the event loop: epoll, timers, and deferred and posted callbacks.
//
// One iteration waits for events, serves ready descriptors (control first), runs posted callbacks,
// expired timers and deferred callbacks, and ends with the flush callback, which writes to the
// sockets. Descriptors come before timers, so that a process that was paused reads its peers'
// heartbeats before it judges them. Data descriptors are served round robin within a time budget,
// so overload cannot make an iteration long.
#pragma once

#include <sys/epoll.h>

#include <array>
#include <atomic>
#include <boost/intrusive/list.hpp>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "base/metrics.h"
#include "base/runtime.h"
#include "io/descriptor.h"
#include "io/timer_queue.h"

namespace picket {

// Membership in one intrusive list, which ends when the element is destroyed.
using ListHook =
    boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
template <class Element>
using IntrusiveList = boost::intrusive::list<Element, boost::intrusive::base_hook<ListHook>,
                                             boost::intrusive::constant_time_size<false>>;

class Reactor;

// Reports the level-triggered epoll events of a descriptor, which must outlive it. The callback may
// destroy the watch, and must tolerate an event that no longer holds.
class Watch : public ListHook {
 public:
  Watch(Reactor& reactor, int descriptor, uint32_t events, Lane priority,
        std::function<void(uint32_t events)> callback);
  Watch(const Watch&) = delete;
  Watch& operator=(const Watch&) = delete;
  ~Watch();

  void set_events(uint32_t events);
  void set_priority(Lane priority) { priority_ = priority; }

 private:
  friend class Reactor;
  void control_epoll(int operation);

  Reactor& reactor_;
  int descriptor_;
  uint32_t events_;
  uint32_t ready_events_ = 0;
  Lane priority_;
  std::function<void(uint32_t)> callback_;
};

class Reactor {
 public:
  static Result<std::unique_ptr<Reactor>> create();
  Reactor(Descriptor epoll, Descriptor wake_event);
  Reactor(const Reactor&) = delete;
  Reactor& operator=(const Reactor&) = delete;
  ~Reactor();

  static TimePoint get_time();

  // Runs until stop(). A stop() before run() makes it return at once.
  void run();
  void stop() { is_stopping_ = true; }
  [[nodiscard]] bool is_stopping() const { return is_stopping_; }

  TimerId start_timer(Duration delay, std::function<void()> callback);
  void cancel_timer(TimerId timer) { timers_.cancel_timer(timer); }
  void defer(std::function<void()> callback) { deferred_.push_back(std::move(callback)); }
  // The only thread-safe method. It makes a system call only if the loop is asleep.
  void post(std::function<void()> callback);
  void set_flush_callback(std::function<void()> callback) { flush_ = std::move(callback); }

  [[nodiscard]] uint64_t get_iteration_count() const { return iteration_count_; }
  [[nodiscard]] Duration get_busy_time() const { return busy_time_; }
  // The time in which the loop had nothing to do. Unlike the busy time, it is exact in a callback.
  [[nodiscard]] Duration get_idle_time() const { return idle_time_; }
  void collect_metrics(MetricSink& sink) const;

 private:
  friend class Watch;
  using Callbacks = std::vector<std::function<void()>>;

  // Returns whether it may have slept.
  bool wait_for_events();
  int call_epoll(std::optional<Duration> timeout);
  void serve_watches(Lane priority, TimePoint deadline);
  void run_expired_timers();
  void run_callbacks(Callbacks& callbacks);

  Descriptor epoll_;
  Descriptor wake_event_;
  bool has_epoll_pwait2_ = true;
  size_t watch_count_ = 0;
  std::vector<epoll_event> events_;
  std::array<IntrusiveList<Watch>, kLaneCount> ready_watches_;
  TimerQueue timers_;
  Callbacks deferred_;
  Callbacks running_deferred_;
  Callbacks running_posted_;
  std::function<void()> flush_;
  bool is_stopping_ = false;
  uint64_t iteration_count_ = 0;
  Duration busy_time_{};
  Duration idle_time_{};
  DurationHistogram iteration_times_;
  DurationHistogram timer_delays_;

  std::mutex mutex_;  // Guards posted_ and is_sleeping_.
  Callbacks posted_;
  bool is_sleeping_ = false;
  std::atomic<int> waking_thread_count_ = 0;
};

// A timer that is cancelled when it is restarted or destroyed.
class ScopedTimer {
 public:
  explicit ScopedTimer(Reactor& reactor) : reactor_(reactor) {}
  ScopedTimer(const ScopedTimer&) = delete;
  ScopedTimer& operator=(const ScopedTimer&) = delete;
  ~ScopedTimer() { cancel(); }

  void start(Duration delay, std::function<void()> callback) {
    cancel();
    timer_ = reactor_.start_timer(delay, std::move(callback));
  }
  void cancel() { reactor_.cancel_timer(timer_); }

 private:
  Reactor& reactor_;
  TimerId timer_{};
};

}  // namespace picket
