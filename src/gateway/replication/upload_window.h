// Bounds the bytes that one gateway is sending to one destination.
//
// The bound limits the memory, and keeps a request short enough for its deadline on a narrow link.
// It doubles while requests finish quickly, and halves when one is slow.
#pragma once

#include <deque>
#include <memory>

#include "gateway/server/task.h"

namespace picket::gateway {

// Create it with std::make_shared. Unfinished tasks may be destroyed once the loop has stopped.
class UploadWindow : public std::enable_shared_from_this<UploadWindow> {
 public:
  static constexpr uint64_t kMinBytes = uint64_t{64} << 10;
  static constexpr uint64_t kMaxBytes = uint64_t{256} << 20;

  using Share = std::shared_ptr<void>;  // Its destruction releases the bytes.

  explicit UploadWindow(Runtime& runtime) : runtime_(runtime) {}

  // Admits callers in order, and one of any size while the window is unused.
  Task<Share> acquire_bytes(uint64_t byte_count);
  // Reports the end of a request with `byte_count` bytes that began at `start_time`.
  void record_request(uint64_t byte_count, TimePoint start_time, Duration slow_time);

 private:
  struct Waiter {
    uint64_t byte_count;
    Completion<bool>* admission;
  };

  [[nodiscard]] bool has_space(uint64_t byte_count) const;
  void release_bytes(uint64_t byte_count);
  void admit_waiters();

  Runtime& runtime_;
  uint64_t window_bytes_ = uint64_t{4} << 20;
  uint64_t used_bytes_ = 0;
  TimePoint decrease_time_;
  std::deque<Waiter> waiters_;
};

}  // namespace picket::gateway
