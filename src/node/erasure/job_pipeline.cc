#include "node/erasure/job_pipeline.h"

namespace picket {
namespace {

constexpr size_t kMaxRunningJobCount = 16;
constexpr uint64_t kMaxRunningBytes = 3 * kMaxBodyBytes;  // No job starts beyond this.
// A job then leaves the fetch window, so that one slow holder cannot fill it.
constexpr Duration kOverdueTime = std::chrono::milliseconds(200);

}  // namespace

JobPipeline::JobPipeline(NodeContext& context, Jobs jobs, std::function<void()> done)
    : context_(context), jobs_(std::move(jobs)), done_(std::move(done)) {
  schedule_next();
}

void JobPipeline::schedule_next() {
  context_.runtime.defer(lifetime_.guard_callback([this] { request_next(); }));
}

void JobPipeline::request_next() {
  if (context_.map.recovery_paused) stop_jobs();
  if (is_waiting_ || running_count_ == kMaxRunningJobCount || running_bytes_ > kMaxRunningBytes) {
    return;
  }
  if (next_index_ >= jobs_.count) {
    if (running_count_ == 0 && done_) std::exchange(done_, {})();
    return;
  }
  is_waiting_ = true;
  const uint64_t cost = jobs_.get_cost_bytes(next_index_);
  context_.budget.get_fetch_window().acquire(
      cost, lifetime_.guard_callback([this, cost](ByteWindow::Slot slot) {
        context_.budget.acquire(
            cost, lifetime_.guard_callback([this, cost, slot = std::move(slot)]() mutable {
              start_job(cost, std::move(slot));
            }));
      }));
}

void JobPipeline::start_job(uint64_t cost_bytes, ByteWindow::Slot slot) {
  is_waiting_ = false;
  schedule_next();
  if (next_index_ >= jobs_.count) return;
  ++running_count_;
  running_bytes_ += cost_bytes;
  const auto held_slot = std::make_shared<ByteWindow::Slot>(std::move(slot));
  const TimerId timer =
      context_.runtime.start_timer(kOverdueTime, [held_slot] { held_slot->reset(); });
  jobs_.start_job(next_index_++, lifetime_.guard_callback([this, cost_bytes, held_slot, timer] {
    context_.runtime.cancel_timer(timer);
    held_slot->reset();
    --running_count_;
    running_bytes_ -= cost_bytes;
    schedule_next();
  }));
}

}  // namespace picket
