// Asynchronous reads and durable writes of open files.
#pragma once

#include <cstdint>
#include <memory>

#include "disk/io_ranges.h"
#include "picket/result.h"

namespace picket {

class Reactor;

class IoRequest {
 public:
  virtual ~IoRequest() = default;
  // Runs on the loop, with the byte count or a negated errno. `self` owns this request.
  virtual void on_complete(std::unique_ptr<IoRequest> self, int64_t result) = 0;

  bool is_write = false;  // A write completes only when it is durable.
  int descriptor = -1;
  uint64_t offset = 0;
  IoRanges ranges;  // A read has one.
};

// Destruction waits for the requests that have started, and completes none.
class IoEngine {
 public:
  virtual ~IoEngine() = default;
  virtual void submit_request(std::unique_ptr<IoRequest> request) = 0;
};

// The ring keeps `held_descriptor` open until the kernel has finished its last request.
Result<std::unique_ptr<IoEngine>> create_uring_engine(Reactor& reactor, int held_descriptor);
std::unique_ptr<IoEngine> create_thread_engine(Reactor& reactor);

}  // namespace picket
