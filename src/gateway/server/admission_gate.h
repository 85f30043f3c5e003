// Runs one thread's AdmissionQueue on its event loop.
//
// Refusing a small request costs almost half as much as serving it, so refusals get a bounded share
// of the thread's time. Beyond what that pays for, they are late, and the goodput stays.
#pragma once

#include "base/thread_scheduling.h"
#include "gateway/server/admission_queue.h"
#include "io/reactor.h"

namespace picket::gateway {

class AdmissionGate {
 public:
  using Slot = AdmissionQueue::Slot;

  explicit AdmissionGate(Reactor& reactor) : reactor_(reactor), timer_(reactor) {}

  // A connection counts from its opening, and from each request's first byte, until the response.
  void add_demand() { ++demand_; }
  void remove_demand() { --demand_; }

  void add_digest_time(Duration duration) { digest_time_ += duration; }

  // If this fails, the request must wait. Every slot must be released.
  std::optional<Slot> try_admit();
  // `callback` runs from the loop. For a refusal, it should send the response before it returns.
  void add_waiter(AdmissionQueue::Callback callback);
  void release_slot(Slot slot);

  void collect_metrics(MetricSink& sink) const;

 private:
  void update_load();
  void schedule_service();
  void serve_waiters();
  void refuse_waiters();

  Reactor& reactor_;
  const int core_count_ = static_cast<int>(count_available_cores());
  AdmissionQueue queue_;
  size_t demand_ = 0;
  Duration digest_time_{};
  bool is_scheduled_ = false;
  ScopedTimer timer_;
  TimePoint next_refusal_time_;
  uint64_t refused_count_ = 0;
};

}  // namespace picket::gateway
