// The S3 gateway. It keeps no state of its own, so any number of them can serve one cluster.
// The main loop accepts connections, and hands each to the worker thread that has the fewest.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "client/client_settings.h"
#include "gateway/gateway_settings.h"
#include "net/event_loop.h"

namespace picket {

struct GatewayOptions {
  std::string listen_address;
  std::vector<std::string> monitor_addresses;
  GatewaySettings settings;
  ClientSettings client_settings;
  // Returns a client's loop with the administrator's credential.
  std::function<std::unique_ptr<EventLoop>()> create_loop;
  // Receives the cluster's overrides of settings on the main loop, after each change.
  std::function<void(const std::map<std::string, std::string>&)> on_overrides;
  // Runs on the main loop after shut_down(), when no thread serves requests any more.
  std::function<void()> on_drained = [] {};
};

// Call it only on the thread of `main_loop`, which must outlive it.
class Gateway {
 public:
  static Result<std::unique_ptr<Gateway>> start(EventLoop& main_loop,
                                                const GatewayOptions& options);
  virtual ~Gateway() = default;

  // Refuses new connections, lets the requests in progress finish, and stops `main_loop`.
  virtual void shut_down() = 0;
  // For new connections. It blocks, and is thread-safe. A failure keeps the old certificate.
  virtual Status reload_certificate() = 0;
  // Empty if the gateway can serve requests.
  [[nodiscard]] virtual std::string get_unready_reason() const = 0;
  virtual void collect_metrics(MetricSink& sink) const = 0;
};

}  // namespace picket
