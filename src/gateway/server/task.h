// Coroutines on one event loop, so that a request's handler reads as a sequence of steps.
//
// g++ 12 destroys some temporaries of a `co_await` expression twice. So pass only named objects and
// scalars to an awaited call, and never await inside `?:`, `&&` or `||`.
#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <utility>
#include <vector>

#include "base/runtime.h"

namespace picket::gateway {

template <class Value>
struct TaskResult {
  void return_value(Value result) { value = std::move(result); }
  Value take_value() { return *std::move(value); }

  std::optional<Value> value;
};

template <>
struct TaskResult<void> {
  void return_void() {}
  void take_value() {}
};

// Starts at once. While the loop runs, it must not be destroyed before it has finished, because the
// callback that it waits for points into it.
template <class Value = void>
class [[nodiscard]] Task {
 public:
  struct Promise;
  using promise_type = Promise;
  using Handle = std::coroutine_handle<Promise>;

  struct ResumeCaller : std::suspend_always {
    std::coroutine_handle<> await_suspend(Handle task) noexcept { return task.promise().caller; }
  };

  struct Promise : TaskResult<Value> {
    Task get_return_object() { return Task(Handle::from_promise(*this)); }
    std::suspend_never initial_suspend() { return {}; }
    ResumeCaller final_suspend() noexcept { return {}; }
    void unhandled_exception() { exception = std::current_exception(); }

    std::coroutine_handle<> caller = std::noop_coroutine();
    std::exception_ptr exception;
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  ~Task() {
    if (handle_) handle_.destroy();
  }

  [[nodiscard]] bool await_ready() const { return handle_.done(); }
  void await_suspend(std::coroutine_handle<> caller) { handle_.promise().caller = caller; }
  Value await_resume() {
    if (handle_.promise().exception) std::rethrow_exception(handle_.promise().exception);
    return handle_.promise().take_value();
  }

 private:
  explicit Task(Handle handle) : handle_(handle) {}

  Handle handle_;
};

// Awaits one call of a callback:
//
//   Completion<Status> removal;
//   client.remove(bucket, key, {}, removal.get_callback());
//   const Status status = co_await removal;
template <class Outcome>
class Completion {
 public:
  struct Awaiter {
    [[nodiscard]] bool await_ready() const { return completion->outcome_.has_value(); }
    void await_suspend(std::coroutine_handle<> caller) { completion->caller_ = caller; }
    Outcome await_resume() { return *std::move(completion->outcome_); }

    Completion* completion;
  };

  Completion() = default;
  Completion(const Completion&) = delete;
  Completion& operator=(const Completion&) = delete;

  // May destroy this object.
  void complete(Outcome outcome) {
    outcome_.emplace(std::move(outcome));
    if (const std::coroutine_handle<> caller = caller_) caller.resume();
  }
  auto get_callback() {
    return [this](Outcome outcome) { complete(std::move(outcome)); };
  }
  Awaiter operator co_await() { return {this}; }

 private:
  std::optional<Outcome> outcome_;
  std::coroutine_handle<> caller_;
};

// Rethrows the first exception only after every task has finished, so that all may be destroyed.
inline Task<> wait_for_all(std::vector<Task<>>& tasks) {
  std::exception_ptr failure;
  for (Task<>& task : tasks) {
    try {
      co_await task;
    } catch (...) {
      if (!failure) failure = std::current_exception();
    }
  }
  if (failure) std::rethrow_exception(failure);
}

inline Task<> sleep_for(Runtime& runtime, Duration duration) {
  Completion<bool> timeout;
  runtime.start_timer(duration, [&timeout] { timeout.complete(true); });
  co_await timeout;
}

// Lets the descriptors that are ready be served first.
inline Task<> yield_to_loop(Runtime& runtime) { return sleep_for(runtime, Duration::zero()); }

}  // namespace picket::gateway
