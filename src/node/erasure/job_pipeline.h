// Runs numbered jobs on bodies in order, a few at a time, within the background budget.
#pragma once

#include <cstdint>
#include <functional>

#include "base/lifetime.h"
#include "node/node_context.h"

namespace picket {

class JobPipeline {
 public:
  struct Jobs {
    size_t count = 0;
    std::function<uint64_t(size_t index)> get_cost_bytes;
    // Must call `done` once, in this event or a later one.
    std::function<void(size_t index, std::function<void()> done)> start_job;
  };

  // `done` runs in a later event, when no job is left. It may destroy this object.
  JobPipeline(NodeContext& context, Jobs jobs, std::function<void()> done);

  // Starts no more jobs. A pause of recovery does the same.
  void stop_jobs() { jobs_.count = 0; }

 private:
  void schedule_next();
  void request_next();
  void start_job(uint64_t cost_bytes, ByteWindow::Slot slot);

  NodeContext& context_;
  Jobs jobs_;
  std::function<void()> done_;
  size_t next_index_ = 0;
  size_t running_count_ = 0;
  uint64_t running_bytes_ = 0;
  bool is_waiting_ = false;  // For the budget.
  Lifetime lifetime_;
};

}  // namespace picket
