// What the commands that call a cluster share: their common options and their connection.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "cli/command_line.h"
#include "client/threaded_client.h"
#include "config/status_error.h"
#include "picket/blocking_client.h"
#include "proto/admin.pb.h"

namespace picket {

class Session {
 public:
  // Adds --config and --set, which are accepted before a subcommand too.
  void add_config_options(Command& command);
  // Adds a subcommand with those options and --json.
  Command add_command(Command& parent, const std::string& name, const std::string& description);

  // Returns an action that calls `action(*this, *arguments)` and keeps `arguments` alive.
  template <class Action, class Arguments>
  std::function<void()> bind_action(Action action, std::shared_ptr<Arguments> arguments) {
    return [this, action, arguments] { action(*this, *arguments); };
  }

  [[nodiscard]] bool is_json() const { return is_json_; }
  [[nodiscard]] const std::string& get_config_path() const { return config_path_; }
  [[nodiscard]] const std::vector<std::string>& get_assignments() const { return assignments_; }
  // Throws StatusError if no cluster is named.
  [[nodiscard]] ClientOptions get_client_options() const;

  // These connect on first use, and throw StatusError.
  BlockingClient get_client();
  ThreadedClient& get_threaded_client();
  proto::AdminResult run_command(const proto::AdminRequest& request);
  // Returns a map that is at least as new as the monitors' was at the call.
  ClusterMap fetch_map();
  // Runs a command whose only result is a message, and prints that.
  void run_and_report(const proto::AdminRequest& request);
  void print_result(const proto::AdminResult& result) const;
  // Repeats `query` until its result satisfies `is_done`, also while the monitors have no leader.
  // A `timeout_s` of 0 waits without a limit. `goal` completes "timed out waiting until".
  proto::AdminResult wait_until(const proto::AdminRequest& query, double timeout_s,
                                const std::string& goal,
                                const std::function<bool(const proto::AdminResult&)>& is_done);

 private:
  std::string config_path_;
  std::vector<std::string> assignments_;
  bool is_json_ = false;
  std::shared_ptr<ThreadedClient> client_;
};

}  // namespace picket
