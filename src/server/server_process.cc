#include "server/server_process.h"

#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <utility>

#include "base/log.h"
#include "config/small_file.h"
#include "config/status_error.h"
#include "faults/fault_control.h"
#include "io/descriptor.h"
#include "io/signal_watch.h"
#include "monitor_client/server_report.h"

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

bool can_act_as(CredentialRole own_role, CredentialRole role) {
  return own_role == role ||
         (own_role == CredentialRole::kAdmin && role == CredentialRole::kGateway);
}

}  // namespace

ServerProcess::ServerProcess(const ServerConfig& config, CredentialRole role)
    : config_(config),
      monitor_addresses_(get_or_throw(config.connection.get_monitor_addresses(config.path))),
      logging_(config.log_level) {
  catch_signal(SIGHUP);
  const std::string text = get_or_throw(config.connection.read_credential(config.path));
  const Result<Credential> credential = Credential::parse(text);
  if (!credential.ok() || !can_act_as(credential->get_role(), role)) {
    throw_error(StatusCode::kInvalidArgument,
                "{}: credential_file {} must hold the {} credential{}", config.path,
                config.connection.credential_file, get_role_name(role),
                credential.ok() ? "" : ": " + credential.status().message());
  }
  key_store_ = get_or_throw(KeyStore::create(text, config.net));
  if (!config.fault_injection_file.empty()) {
    faults_ = get_or_throw(FaultControl::open(config.fault_injection_file));
  }
  reporter_ = std::make_unique<ServerReporter>(config, role);
  std::signal(SIGPIPE, SIG_IGN);
  log(LogLevel::kInfo, "picket {} starts as pid {} with {:?}", PICKET_VERSION, getpid(),
      config.path);
}

std::unique_ptr<EventLoop> ServerProcess::create_loop(const std::string& listen_address) const {
  return get_or_throw(
      EventLoop::create({"", config_.id, listen_address, config_.net, key_store_, faults_}));
}

void ServerProcess::reload_keys(const std::function<Status()>& reload) const {
  const std::lock_guard lock(reload_mutex_);
  const Result<std::string> credential = config_.connection.read_credential(config_.path);
  Status status = credential.ok() ? key_store_->reload_keys(*credential) : credential.status();
  if (!status.ok()) {
    return log(LogLevel::kError, "cannot reload after SIGHUP, and keeps the previous keys: {}",
               status.message());
  }
  if (reload) status = reload();
  if (!status.ok()) {
    return log(LogLevel::kError,
               "applied credential_file and the cluster's TLS files, but keeps the previous HTTPS "
               "certificate: {}",
               status.message());
  }
  reporter_->read_certificates();
  log(LogLevel::kInfo, "reloaded the credential and the certificates");
}

void ServerProcess::reload_monitor_addresses() const {
  const std::lock_guard lock(reload_mutex_);
  try {
    const ServerConfig config(config_.path, config_.command_line_values);
    publish_reloaded_monitor_addresses(
        get_or_throw(config.connection.get_monitor_addresses(config.path)));
  } catch (const StatusError& error) {
    log(LogLevel::kError, "cannot reload the setting monitors after SIGHUP: {}", error.what());
  }
}

void ServerProcess::run_loop(EventLoop& loop, StatusSources sources,
                             std::function<void()> shut_down,
                             const std::function<Status()>& reload) const {
  sources = reporter_->start(loop, std::move(sources));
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
  const SignalWatch reload_watch(loop.get_reactor(), SIGHUP, [&] {
    const auto reload_files = [&] {
      reload_monitor_addresses();
      reload_keys(reload);
    };
    loop.run_in_background(Runtime::kUnorderedQueue, reload_files, nullptr);
  });
  log(LogLevel::kInfo, "listening on {}", config_.listen_address);
  report_started();
  throw_if_failed(loop.run());
  log(LogLevel::kInfo, "stopped");
}

}  // namespace picket
