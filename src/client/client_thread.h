// The thread of a ThreadedClient. It runs a ClientLoop, and takes calls from any thread.
//
// Even a refusal runs on this thread, so only the callers' own waiting can bound its queue.
//
// The child of a fork() lacks the thread, and shares the loop's epoll instance and sockets with its
// parent. It must therefore neither use nor destroy the loop, or anything that refers to it.
#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "client/client_loop.h"
#include "net/event_loop.h"

namespace picket {

class ClientThread {
 public:
  // In a forked child, releasing the last reference destroys nothing.
  static std::shared_ptr<ClientThread> create(std::unique_ptr<ClientLoop> client_loop);
  // Waits for the calls in progress and, briefly, for aborts. Nothing that is posted later runs.
  void stop();

  // Runs `start(core, callback)` on the thread once the map is known, and passes the callback's
  // outcome to `done`. In a forked child, `done` receives an error before this returns.
  // Another thread first waits while the queue of calls that have not started is full.
  template <class Outcome, class Start>
  void call(std::function<void(Outcome)> done, Start start) {
    if (is_inherited()) return done(make_fork_error());
    ++call_count_;
    acquire_queue_slot();
    loop_.post([this, done = std::move(done), start = std::move(start)]() mutable {
      release_queue_slot();
      auto callback = [this, done = std::move(done)](Outcome outcome) {
        if (outcome.ok()) {
          done(std::move(outcome));
        } else {
          done(add_connect_error(get_status(outcome)));
        }
        --call_count_;
      };
      if (has_map()) return start(core_, std::move(callback));
      wait_for_map([this, start = std::move(start), callback](const Status& status) mutable {
        status.ok() ? start(core_, callback) : callback(status);
      });
    });
  }

  // Needs no map. `done` runs once, early if the monitors refuse the credential.
  void run_command(const proto::AdminRequest& request, Callback<proto::AdminResult> done);
  void post(std::function<void(ClientCore&)> work);

 private:
  explicit ClientThread(std::unique_ptr<ClientLoop> client_loop);

  static Status make_fork_error();
  static Status get_status(const Status& status) { return status; }
  template <class T>
  static Status get_status(const Result<T>& result) {
    return result.status();
  }

  [[nodiscard]] bool is_inherited() const;
  [[nodiscard]] bool has_map() const { return core_.get_map().epoch != Epoch{}; }
  [[nodiscard]] Status add_connect_error(const Status& failure) const;
  void acquire_queue_slot();
  void release_queue_slot();
  void wait_for_map(StatusCallback done);
  // Fails `*pending` and clears it if, before the first map, a monitor refuses the credential.
  template <class Outcome>
  void watch_for_denial(std::shared_ptr<std::function<void(Outcome)>> pending);
  void stop_when_idle(TimePoint background_deadline);

  const uint32_t fork_depth_;
  const std::unique_ptr<ClientLoop> client_loop_;
  EventLoop& loop_;
  ClientCore& core_;
  std::atomic<size_t> call_count_ = 0;
  std::atomic<size_t> queued_count_ = 0;  // Of the calls that have not started.
  std::mutex queue_mutex_;
  std::condition_variable queue_condition_;
  bool is_stalled_ = false;  // A caller's wait has timed out. Guarded by `queue_mutex_`.
  std::vector<StatusCallback> map_waiters_;
  std::thread thread_;
};

}  // namespace picket
