// A server's monitoring endpoints: /metrics, /healthz, /readyz and, on a monitor, the status page.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/metrics.h"
#include "net/event_loop.h"

namespace picket {

namespace proto {
class ClusterStatus;
}

// Each runs on the loop.
struct StatusSources {
  // The metrics of the loop and of the process are added by the status server.
  std::function<void(MetricSink&)> collect_metrics;
  // Returns why the server cannot serve requests, or an empty string if it can.
  std::function<std::string()> get_unready_reason;
  std::function<proto::ClusterStatus()> get_cluster_status;  // Monitors only.
  std::optional<uint32_t> monitor_id;
};

class StatusServer {
 public:
  // Listens on "host:port". `loop` must outlive the server.
  static Result<std::unique_ptr<StatusServer>> start(EventLoop& loop, const std::string& address,
                                                     StatusSources sources);
  virtual ~StatusServer() = default;

  [[nodiscard]] virtual std::string get_address() const = 0;
};

}  // namespace picket
