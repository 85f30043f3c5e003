// Starts, identifies and signals the detached processes of a local cluster.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <csignal>
#include <string>
#include <vector>

namespace picket {

// A pid alone could name a later process. `start_id` combines the host's boot id with the time at
// which the process started.
struct ProcessIdentity {
  pid_t pid = 0;
  std::string start_id;
};

// True until the process has released its files and sockets. A paused process is running.
bool is_running(const ProcessIdentity& process);
// Does nothing unless the process is running. Throws StatusError.
void send_signal(const ProcessIdentity& process, int signal_number);
// Returns false if one of them still runs after `timeout`.
bool wait_for_exit(const std::vector<ProcessIdentity>& processes, std::chrono::seconds timeout);

// Starts servers from this program's own executable, each in a session of its own. SIGHUP, SIGINT
// and SIGTERM are deferred until wait_for_start(), so that the caller can record the servers first.
class ServerLauncher {
 public:
  ServerLauncher();
  ServerLauncher(const ServerLauncher&) = delete;
  ServerLauncher& operator=(const ServerLauncher&) = delete;
  ~ServerLauncher();

  // The server's output is appended to `log_path`. Throws StatusError.
  ProcessIdentity start_server(const std::vector<std::string>& arguments,
                               const std::string& log_path);
  // Waits until each server has reported that it started, or has exited, and returns the pids of
  // those that started. Call it once, last.
  std::vector<pid_t> wait_for_start(std::chrono::seconds timeout);

 private:
  std::string executable_;
  sigset_t original_signal_mask_{};
  int read_end_ = -1;
  int write_end_ = -1;
};

}  // namespace picket
