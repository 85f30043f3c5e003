#include "cli/session.h"

#include <cstdlib>
#include <thread>

#include "cli/output.h"
#include "config/config_file.h"

namespace picket {
namespace {

constexpr std::chrono::milliseconds kPollInterval{100};

}  // namespace

void Session::add_config_options(Command& command) {
  command.add("--config", config_path_, "The configuration file (clients: $PICKET_CONFIG)")
      .add("--set", assignments_, "KEY=VALUE: overrides a key of that file");
}

Command Session::add_command(Command& parent, const std::string& name,
                             const std::string& description) {
  Command command = parent.add_command(name, description);
  add_config_options(command);
  command.add("--json", is_json_, "Print one JSON object");
  return command;
}

ClientOptions Session::get_client_options() const {
  const char* variable = std::getenv("PICKET_CONFIG");
  const std::string path = config_path_.empty() && variable != nullptr ? variable : config_path_;
  if (path.empty()) {
    throw_error(StatusCode::kInvalidArgument,
                "no cluster is named: pass --config client.toml or set PICKET_CONFIG");
  }
  return {path, get_or_throw(parse_assignments(assignments_))};
}

ThreadedClient& Session::get_threaded_client() {
  if (client_) return *client_;
  client_ = get_or_throw(ThreadedClient::start(get_client_options(), /*wait_for_map=*/false));
  return *client_;
}

BlockingClient Session::get_client() {
  get_threaded_client();
  return BlockingClient(client_);
}

proto::AdminResult Session::run_command(const proto::AdminRequest& request) {
  return get_or_throw(get_threaded_client().run_command(request));
}

ClusterMap Session::fetch_map() {
  proto::AdminRequest request;
  request.mutable_sync_map();
  run_command(request);
  return get_threaded_client().copy_map();
}

void Session::run_and_report(const proto::AdminRequest& request) {
  print_result(run_command(request));
}

void Session::print_result(const proto::AdminResult& result) const {
  const std::string& message = result.message();
  if (is_json_) {
    print_json({{"message", message}});
  } else if (!message.empty()) {
    fmt::print("{}\n", message);
  }
}

proto::AdminResult Session::wait_until(
    const proto::AdminRequest& query, double timeout_s, const std::string& goal,
    const std::function<bool(const proto::AdminResult&)>& is_done) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::duration<double>(timeout_s);
  while (true) {
    Result<proto::AdminResult> result = get_threaded_client().run_command(query);
    if (result.ok() && is_done(*result)) return *std::move(result);
    const Status status = result.status();
    if (status.code() != StatusCode::kUnavailable && status.code() != StatusCode::kOutcomeUnknown) {
      throw_if_failed(status);
    }
    if (timeout_s > 0 && std::chrono::steady_clock::now() >= deadline) {
      throw_error(StatusCode::kUnavailable, "timed out after {} s waiting until {}: {}", timeout_s,
                  goal, status.ok() ? "see `picket status`" : status.message());
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace picket
