// A server's log on standard error. A thread of its own writes it, so that a hung log disk or a
// full pipe cannot delay the event loop; when the queue is full, the oldest lines are dropped.
#pragma once

#include <string>

namespace picket {

// Logs asynchronously while it exists. Destruction writes the queued lines, and must be the
// server's last step: it sets the process's exit deadline, in case standard error is blocked.
class AsyncLogging {
 public:
  explicit AsyncLogging(const std::string& level);
  AsyncLogging(const AsyncLogging&) = delete;
  AsyncLogging& operator=(const AsyncLogging&) = delete;
  ~AsyncLogging();
};

// `level` is a value of the key `log_level`.
void set_log_level(const std::string& level);

// For commands other than servers: warnings and errors go to standard error, synchronously.
void configure_command_logging();

}  // namespace picket
