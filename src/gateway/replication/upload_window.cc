#include "gateway/replication/upload_window.h"

#include <algorithm>

namespace picket::gateway {

void UploadWindow::release_bytes(uint64_t byte_count) {
  used_bytes_ -= byte_count;
  if (waiters_.empty()) return;
  runtime_.start_timer(Duration::zero(),
                       [window = shared_from_this()] { window->admit_waiters(); });
}

Task<UploadWindow::Share> UploadWindow::acquire_bytes(uint64_t byte_count) {
  if (waiters_.empty() && has_space(byte_count)) {
    used_bytes_ += byte_count;
  } else {
    Completion<bool> admission;
    waiters_.push_back({byte_count, &admission});
    co_await admission;
  }
  co_return Share(nullptr, [window = shared_from_this(), byte_count](void*) {
    window->release_bytes(byte_count);
  });
}

void UploadWindow::record_request(uint64_t byte_count, TimePoint start_time, Duration slow_time) {
  const Duration duration = runtime_.get_time() - start_time;
  if (duration > slow_time && start_time >= decrease_time_) {
    window_bytes_ = std::max(window_bytes_ / 2, kMinBytes);
    decrease_time_ = runtime_.get_time();
  } else if (duration < slow_time / 3 && !waiters_.empty()) {
    window_bytes_ = std::min(window_bytes_ + byte_count, kMaxBytes);
  }
}

bool UploadWindow::has_space(uint64_t byte_count) const {
  return used_bytes_ == 0 || used_bytes_ + byte_count <= window_bytes_;
}

void UploadWindow::admit_waiters() {
  while (!waiters_.empty() && has_space(waiters_.front().byte_count)) {
    const Waiter waiter = waiters_.front();
    waiters_.pop_front();
    used_bytes_ += waiter.byte_count;
    waiter.admission->complete(true);
  }
}

}  // namespace picket::gateway
