// Limits the bytes of background work in flight. When the disk or the link is busy, each operation
// takes longer, so the work slows down without adding to the queue.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <utility>

#include "base/lifetime.h"
#include "base/runtime.h"

namespace picket {

class ByteWindow {
 public:
  // Its bytes are in flight until its last copy is destroyed. It may outlive the window.
  using Slot = std::shared_ptr<void>;

  // `get_size_bytes` returns the window's current size.
  ByteWindow(Runtime& runtime, std::function<uint64_t()> get_size_bytes)
      : runtime_(runtime), get_size_bytes_(std::move(get_size_bytes)) {}

  // Runs `start` in a later event, in order of request, once `bytes` fit or nothing is in flight.
  void acquire(uint64_t bytes, std::function<void(Slot)> start);
  // For bytes that cannot wait, whether or not they fit.
  [[nodiscard]] Slot take_slot(uint64_t bytes);
  // Call when the size may have grown.
  void schedule_waiters();

  [[nodiscard]] size_t get_waiter_count() const { return waiters_.size(); }

 private:
  struct Waiter {
    uint64_t bytes = 0;
    std::function<void(Slot)> start;
  };

  [[nodiscard]] bool can_start_waiter() const;

  Runtime& runtime_;
  std::function<uint64_t()> get_size_bytes_;
  std::deque<Waiter> waiters_;
  uint64_t in_flight_bytes_ = 0;
  bool is_scheduled_ = false;
  Lifetime lifetime_;
};

}  // namespace picket
