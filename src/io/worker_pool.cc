#include "io/worker_pool.h"

#include <pthread.h>

#include <algorithm>

#include "base/log.h"
#include "base/thread_scheduling.h"
#include "io/reactor.h"

namespace picket {

WorkerPool::WorkerPool(Reactor& reactor, std::string thread_name, size_t max_thread_count,
                       bool is_batch, bool has_low_priority)
    : reactor_(reactor),
      thread_name_(std::move(thread_name)),
      max_thread_count_(max_thread_count),
      is_batch_(is_batch),
      has_low_priority_(has_low_priority) {}

WorkerPool::~WorkerPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  work_available_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

void WorkerPool::submit_work(std::function<void()> work, std::function<void()> done) {
  size_t outstanding_count = 0;
  {
    const std::lock_guard lock(mutex_);
    queued_.push_back({std::move(work), std::move(done)});
    outstanding_count = queued_.size() + running_count_;
  }
  if (threads_.size() < std::min(outstanding_count, max_thread_count_)) {
    start_worker();
  }
  if (!threads_.empty()) return work_available_.notify_one();
  std::unique_lock lock(mutex_);
  run_next_task(lock);
}

void WorkerPool::start_worker() {
  try {
    threads_.emplace_back([this] { run_worker(); });
  } catch (const std::system_error& error) {
    if (std::exchange(has_logged_failure_, true)) return;
    log(LogLevel::kWarning, "the pool {} stays at {} threads, because it cannot start another: {}",
        thread_name_, threads_.size(), error.what());
  }
}

void WorkerPool::wait_until_idle() {
  std::unique_lock lock(mutex_);
  became_idle_.wait(lock, [this] { return queued_.empty() && running_count_ == 0; });
}

void WorkerPool::run_worker() {
  pthread_setname_np(pthread_self(), thread_name_.c_str());
  if (is_batch_) mark_batch_thread();
  if (has_low_priority_) lower_thread_priority();
  std::unique_lock lock(mutex_);
  while (true) {
    work_available_.wait(lock, [this] { return is_stopping_ || !queued_.empty(); });
    if (is_stopping_) return;
    run_next_task(lock);
  }
}

void WorkerPool::run_next_task(std::unique_lock<std::mutex>& lock) {
  Task task = std::move(queued_.front());
  queued_.pop_front();
  ++running_count_;
  lock.unlock();
  task.work();
  if (!task.done) task.work = nullptr;
  lock.lock();
  if (--running_count_ == 0) became_idle_.notify_all();
  if (!task.done) return;
  completed_.push_back(std::move(task));
  if (completed_.size() > 1) return;  // One posted callback collects every completion.
  lock.unlock();
  post_completions();
  lock.lock();
}

void WorkerPool::post_completions() {
  reactor_.post(lifetime_.guard_callback([this] { run_completions(); }));
}

void WorkerPool::run_completions() {
  {
    const std::lock_guard lock(mutex_);
    std::ranges::move(completed_, std::back_inserter(delivering_));
    completed_.clear();
  }
  const std::weak_ptr token = lifetime_.get_token();
  while (!delivering_.empty() && !reactor_.is_stopping()) {
    const Task task = std::move(delivering_.front());
    delivering_.pop_front();
    task.done();
    if (token.expired()) return;
  }
  if (!delivering_.empty()) post_completions();
}

}  // namespace picket
