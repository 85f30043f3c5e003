#include "node/byte_window.h"

namespace picket {

void ByteWindow::acquire(uint64_t bytes, std::function<void(Slot)> start) {
  waiters_.push_back({bytes, std::move(start)});
  schedule_waiters();
}

ByteWindow::Slot ByteWindow::take_slot(uint64_t bytes) {
  in_flight_bytes_ += bytes;
  return {nullptr, lifetime_.guard_callback([this, bytes](void* /*pointer*/) {
            in_flight_bytes_ -= bytes;
            schedule_waiters();
          })};
}

bool ByteWindow::can_start_waiter() const {
  return !waiters_.empty() &&
         (in_flight_bytes_ == 0 || in_flight_bytes_ + waiters_.front().bytes <= get_size_bytes_());
}

void ByteWindow::schedule_waiters() {
  if (!can_start_waiter() || std::exchange(is_scheduled_, true)) return;
  runtime_.defer(lifetime_.guard_callback([this] {
    while (can_start_waiter()) {
      const Waiter waiter = std::move(waiters_.front());
      waiters_.pop_front();
      waiter.start(take_slot(waiter.bytes));
    }
    is_scheduled_ = false;
  }));
}

}  // namespace picket
