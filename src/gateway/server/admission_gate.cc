#include "gateway/server/admission_gate.h"

#include <algorithm>
#include <ctime>
#include <utility>

namespace picket::gateway {
namespace {

using namespace std::chrono_literals;

// Sending refusals may take one part in this many of the time.
constexpr int kRefusalTimeDivisor = 3;
// The time for which unused refusal time is saved up.
constexpr Duration kRefusalBurstTime = 50ms;
constexpr int kMaxRefusalBatchSize = 1024;
constexpr Duration kServiceInterval = 5ms;

Duration get_cpu_time(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

void AdmissionGate::update_load() {
  const TimePoint now = Reactor::get_time();
  if (!queue_.advance_time(now)) return;
  const Duration core_time = get_cpu_time(CLOCK_PROCESS_CPUTIME_ID) / core_count_;
  queue_.start_period({now, reactor_.get_idle_time(), core_time, digest_time_, demand_});
}

std::optional<AdmissionGate::Slot> AdmissionGate::try_admit() {
  update_load();
  return queue_.try_admit();
}

void AdmissionGate::add_waiter(AdmissionQueue::Callback callback) {
  queue_.add_waiter(std::move(callback));
  schedule_service();
}

void AdmissionGate::release_slot(Slot slot) {
  queue_.release_slot(slot);
  if (queue_.get_waiter_count() > 0) schedule_service();
}

void AdmissionGate::schedule_service() {
  if (std::exchange(is_scheduled_, true)) return;
  reactor_.defer([this] { serve_waiters(); });
}

void AdmissionGate::serve_waiters() {
  update_load();
  while (queue_.admit_next()) {
  }
  refuse_waiters();
  is_scheduled_ = false;
  if (queue_.get_waiter_count() > 0) timer_.start(kServiceInterval, [this] { schedule_service(); });
}

void AdmissionGate::refuse_waiters() {
  const TimePoint now = Reactor::get_time();
  if (now < next_refusal_time_ || !queue_.can_refuse()) return;
  // Unlike the wall clock, this does not count a preemption.
  const Duration start_time = get_cpu_time(CLOCK_THREAD_CPUTIME_ID);
  for (int count = 0; count < kMaxRefusalBatchSize && queue_.can_refuse(); ++count) {
    queue_.refuse_next();
    ++refused_count_;
  }
  next_refusal_time_ = std::max(next_refusal_time_, now - kRefusalBurstTime) +
                       kRefusalTimeDivisor * (get_cpu_time(CLOCK_THREAD_CPUTIME_ID) - start_time);
}

void AdmissionGate::collect_metrics(MetricSink& sink) const {
  sink.add_gauge("gateway_waiting_requests", "Requests that wait for a saturated thread.",
                 static_cast<double>(queue_.get_waiter_count()), {});
  sink.add_counter("gateway_overload_refusals_total", "Requests that a saturated thread refused.",
                   static_cast<double>(refused_count_), {});
}

}  // namespace picket::gateway
