// A ClientCore on a real event loop, which the caller runs on a thread of its choice. Programs
// that do their own I/O on that loop (the gateway, the load generator) call the core directly,
// with no handoff between threads.
#pragma once

#include <memory>

#include "client/client_core.h"

namespace picket {

class EventLoop;

class ClientLoop {
 public:
  // Reads the configuration. Nothing is sent before the loop runs.
  static Result<std::unique_ptr<ClientLoop>> create(const ClientOptions& options);
  // The loop must have stopped.
  virtual ~ClientLoop() = default;

  virtual EventLoop& get_loop() = 0;
  virtual ClientCore& get_core() = 0;
};

}  // namespace picket
