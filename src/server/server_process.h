// What every server role does around its own logic: logging, the event loop, signals and the
// report that it has started.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "http/status_server.h"
#include "net/event_loop.h"
#include "net/key_store.h"
#include "server/logging.h"
#include "server/server_config.h"
#include "server/server_reporter.h"

namespace picket {

// If this variable names a file descriptor, the server writes its pid_t there once it has started.
inline constexpr const char* kReadyDescriptorVariable = "PICKET_READY_FD";

// Every call throws StatusError for a failure.
class ServerProcess {
 public:
  // `config` must outlive the process. Its credential must be that of `role`; for kGateway, that of
  // kAdmin will do too.
  ServerProcess(const ServerConfig& config, CredentialRole role);

  [[nodiscard]] const std::vector<std::string>& get_monitor_addresses() const {
    return monitor_addresses_;
  }
  // A monitor or node passes its `listen_address`. With an empty one, the loop is a client's.
  [[nodiscard]] std::unique_ptr<EventLoop> create_loop(const std::string& listen_address) const;

  // Serves `sources` at status_address, reports that the server has started, and runs `loop` until
  // it stops. The first SIGTERM or SIGINT calls `shut_down`; a second one stops the loop at once.
  // SIGHUP reloads `monitors`, the credential and the certificates of every loop, and then calls
  // `reload` on a worker thread.
  void run_loop(EventLoop& loop, StatusSources sources, std::function<void()> shut_down,
                const std::function<Status()>& reload = {}) const;

 private:
  void reload_monitor_addresses() const;
  void reload_keys(const std::function<Status()>& reload) const;

  const ServerConfig& config_;
  std::vector<std::string> monitor_addresses_;
  AsyncLogging logging_;
  std::unique_ptr<ServerReporter> reporter_;
  std::shared_ptr<KeyStore> key_store_;
  std::shared_ptr<const FaultSource> faults_;
  mutable std::mutex reload_mutex_;
};

}  // namespace picket
