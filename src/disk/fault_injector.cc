#include "disk/fault_injector.h"

#include <algorithm>
#include <cmath>

#include "io/fault_source.h"

namespace picket {

void DiskFaultInjector::admit_sync(uint64_t bytes, std::function<void(int)> start) {
  const DiskFaults faults = loop_.get_faults()->get_disk_faults(device_);
  const bool is_affected = draw_fault(faults.probability);
  const int error = is_affected && faults.fail_syncs ? EIO : 0;
  const Duration delay = queue_request(faults, bytes) +
                         std::chrono::milliseconds(is_affected ? faults.fsync_delay_ms : 0);
  if (stalled_syncs_.empty() && delay.count() == 0 && error == 0) {
    start(0);
    return;
  }
  stalled_syncs_.emplace_back(loop_.get_time() + delay,
                              [start = std::move(start), error] { start(error); });
  if (stalled_syncs_.size() == 1) sync_timer_.start(delay, [this] { release_next_sync(); });
}

void DiskFaultInjector::release_next_sync() {
  const std::function<void()> start = std::move(stalled_syncs_.front().second);
  stalled_syncs_.pop_front();
  if (!stalled_syncs_.empty()) {
    sync_timer_.start(stalled_syncs_.front().first - loop_.get_time(),
                      [this] { release_next_sync(); });
  }
  start();
}

void DiskFaultInjector::admit_read(uint64_t bytes, std::function<void()> start) {
  const DiskFaults faults = loop_.get_faults()->get_disk_faults(device_);
  const bool is_affected = faults.read_delay_ms != 0 && draw_fault(faults.probability);
  const Duration delay = queue_request(faults, bytes) +
                         std::chrono::milliseconds(is_affected ? faults.read_delay_ms : 0);
  if (delay.count() == 0) return start();
  loop_.start_timer(delay, lifetime_.guard_callback(std::move(start)));
}

bool DiskFaultInjector::is_hard_disk() const {
  return loop_.get_faults()->get_disk_faults(device_).seek_ms != 0;
}

Duration DiskFaultInjector::queue_request(const DiskFaults& faults, uint64_t bytes) {
  if (faults.seek_ms == 0 && faults.megabytes_per_s == 0) {
    busy_end_time_ = {};
    return {};
  }
  const TimePoint now = loop_.get_time();
  const std::chrono::microseconds transfer_time(
      faults.megabytes_per_s == 0 ? 0 : bytes / faults.megabytes_per_s);
  busy_end_time_ =
      std::max(busy_end_time_, now) + std::chrono::milliseconds(faults.seek_ms) + transfer_time;
  return busy_end_time_ - now;
}

bool DiskFaultInjector::draw_fault(double probability) {
  constexpr int kMantissaBits = 53;
  const uint64_t sample = loop_.get_random() >> (64 - kMantissaBits);
  return std::ldexp(static_cast<double>(sample), -kMantissaBits) < probability;
}

}  // namespace picket
