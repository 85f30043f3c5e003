// Applies the disk faults of a FaultSource.
//
// A sync is delayed before any of its bytes reach the kernel. Killing the process during the delay
// therefore discards the write, as a power loss would.
//
// As a hard disk, the device serves requests one at a time, in order of arrival. Each costs a seek
// and its transfer, even if it continues the previous one: a real disk then waits for a rotation.
#pragma once

#include <deque>
#include <functional>

#include "base/lifetime.h"
#include "io/io_loop.h"
#include "io/reactor.h"

namespace picket {

class DiskFaultInjector {
 public:
  // `loop` must have a FaultSource.
  DiskFaultInjector(IoLoop& loop, DiskDevice device)
      : loop_(loop), device_(device), sync_timer_(loop.get_reactor()) {}

  // Runs `start`, now or later, with 0 or with the errno that the sync must fail with.
  void admit_sync(uint64_t bytes, std::function<void(int error)> start);
  void admit_read(uint64_t bytes, std::function<void()> start);
  [[nodiscard]] bool is_hard_disk() const;

 private:
  // Queues a request at the hard disk. Returns the time until that has served it.
  Duration queue_request(const DiskFaults& faults, uint64_t bytes);
  bool draw_fault(double probability);
  void release_next_sync();

  IoLoop& loop_;
  DiskDevice device_;
  TimePoint busy_end_time_;  // Of the hard disk's last request.
  // A delayed sync and the syncs behind it, in order, each with the time at which it may start.
  std::deque<std::pair<TimePoint, std::function<void()>>> stalled_syncs_;
  ScopedTimer sync_timer_;
  Lifetime lifetime_;
};

}  // namespace picket
