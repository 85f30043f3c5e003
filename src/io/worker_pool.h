// Threads for blocking work, started when they are first needed. With one thread, work runs and
// completes in order. Callers bound the work that they have outstanding. While not even one
// thread can be started, as at RLIMIT_NPROC, the work runs within submit_work().
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "base/lifetime.h"

namespace picket {

class Reactor;

class WorkerPool {
 public:
  // With `is_batch`, a worker that wakes does not preempt the loop.
  WorkerPool(Reactor& reactor, std::string thread_name, size_t max_thread_count,
             bool is_batch = false, bool has_low_priority = false);
  WorkerPool(const WorkerPool&) = delete;
  WorkerPool& operator=(const WorkerPool&) = delete;
  // Waits for the work that is running, and discards the rest and all `done` callbacks.
  ~WorkerPool();

  // Runs `work` on a worker, then `done` on the loop, where both are destroyed. Without `done`,
  // `work` is destroyed on the worker, and the loop is not woken.
  void submit_work(std::function<void()> work, std::function<void()> done);
  void wait_until_idle();

 private:
  struct Task {
    std::function<void()> work;
    std::function<void()> done;
  };

  void start_worker();
  void run_worker();
  void run_next_task(std::unique_lock<std::mutex>& lock);
  void post_completions();
  void run_completions();

  Reactor& reactor_;
  std::string thread_name_;
  size_t max_thread_count_;
  bool is_batch_;
  bool has_low_priority_;
  bool has_logged_failure_ = false;
  std::vector<std::thread> threads_;
  std::deque<Task> delivering_;
  Lifetime lifetime_;

  std::mutex mutex_;  // Guards the members below.
  std::condition_variable work_available_;
  std::condition_variable became_idle_;
  std::deque<Task> queued_;
  std::vector<Task> completed_;
  size_t running_count_ = 0;
  bool is_stopping_ = false;
};

}  // namespace picket
