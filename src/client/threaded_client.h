// What Client::connect() returns: a ClientLoop on a thread of its own. This header adds the calls
// that Picket's own tools need.
#pragma once

#include <functional>
#include <memory>

#include "client/client_core.h"

namespace picket {

class ThreadedClient : public Client {
 public:
  // With `wait_for_map` false it returns at once, for commands that must work without a map.
  static Result<std::unique_ptr<ThreadedClient>> start(const ClientOptions& options,
                                                       bool wait_for_map = true);

  // These block, and must not be called from a callback.
  virtual Result<proto::AdminResult> run_command(const proto::AdminRequest& request) = 0;
  virtual ClusterMap copy_map() = 0;
  // Runs `work` on the client's thread.
  virtual void post(std::function<void(ClientCore&)> work) = 0;
};

}  // namespace picket
