// Hints to the kernel's scheduler for the calling thread. Threads that it starts inherit them.
//
// A woken thread often lands on its waker's core, even if others are idle. Without these hints, one
// of the two then waits for the next scheduler tick, up to 4 ms (journal/performance.md). None
// changes a policy that an operator chose, and a kernel may ignore them.
#pragma once

#include "base/types.h"

namespace picket {

// From Linux 6.12 on, a thread with a short `slice` preempts others when it wakes.
void request_time_slice(Duration slice);
// The thread then preempts no other one when it wakes. A `slice` of 0 is the kernel's default.
void mark_batch_thread(Duration slice = {});

// The thread then gets a third of the share of its process's other threads.
void lower_thread_priority();
// The queue of Runtime::run_in_background() whose thread has that priority.
inline constexpr uint32_t kLowPriorityQueue = 4;

// Returns the number of cores in the calling thread's affinity mask, and at least 1.
size_t count_available_cores();

}  // namespace picket
