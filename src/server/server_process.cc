#include "server/server_process.h"

#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <utility>

#include "base/log.h"
#include "config/small_file.h"
#include "config/status_error.h"
#include "net/descriptor.h"

namespace picket {
namespace {

void report_started() {
  const char* variable = std::getenv(kReadyDescriptorVariable);
  const auto descriptor = parse_unsigned<uint16_t>(variable == nullptr ? "" : variable);
  if (!descriptor) return;
  const Descriptor pipe(*descriptor);
  const pid_t pid = getpid();
  if (write(pipe.get(), &pid, sizeof(pid)) < 0) {
    log(LogLevel::kDebug, "{}", make_file_error("write", kReadyDescriptorVariable).message());
  }
}

}  // namespace

ServerProcess::ServerProcess(const ServerConfig& config, CredentialRole role)
    : config_(config),
      monitor_addresses_(get_or_throw(config.connection.get_monitor_addresses(config.path))),
      credential_(get_or_throw(config.connection.read_credential(config.path))),
      logging_(config.log_level) {
  const Result<Credential> credential = Credential::parse(credential_);
  if (!credential.ok() || credential->get_role() != role) {
    throw_error(StatusCode::kInvalidArgument,
                "{}: credential_file {} must hold the {} credential{}", config.path,
                config.connection.credential_file, get_role_name(role),
                credential.ok() ? "" : ": " + credential.status().message());
  }
  std::signal(SIGPIPE, SIG_IGN);
  log(LogLevel::kInfo, "picket {} starts as pid {} with {:?}", PICKET_VERSION, getpid(),
      config.path);
}

std::unique_ptr<EventLoop> ServerProcess::create_loop(const std::string& listen_address) const {
  return get_or_throw(EventLoop::create({credential_, config_.id, listen_address, config_.net}));
}

void ServerProcess::run_loop(EventLoop& loop, StatusSources sources,
                             std::function<void()> shut_down) const {
  std::unique_ptr<StatusServer> status_server;
  if (!config_.status_address.empty()) {
    status_server =
        get_or_throw(StatusServer::start(loop, config_.status_address, std::move(sources)));
  }
  loop.handle_stop_signals(
      [&loop, shut_down = std::move(shut_down), is_stopping = false]() mutable {
        if (std::exchange(is_stopping, true)) return loop.stop("");
        log(LogLevel::kInfo, "shutting down; a second signal skips the handover");
        shut_down();
      });
  log(LogLevel::kInfo, "listening on {}", config_.listen_address);
  report_started();
  throw_if_failed(loop.run());
  log(LogLevel::kInfo, "stopped");
}

}  // namespace picket
