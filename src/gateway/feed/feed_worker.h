// The gateway's thread for the change feed. It has its own loop and its own client of the cluster,
// so no destination can delay an S3 request.
#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "gateway/feed/feed_dispatcher.h"
#include "gateway/gateway.h"
#include "gateway/server/metric_totals.h"

namespace picket::gateway {

// The public methods are for the gateway's main thread.
class FeedWorker {
 public:
  // `on_failure` runs on the worker's thread if its loop has stopped with an error.
  FeedWorker(const GatewayOptions& options, std::vector<IpRange> permitted_networks,
             std::function<void(Status)> on_failure);
  ~FeedWorker();

  // Takes no more events, and finishes the running deliveries.
  void start_drain();
  [[nodiscard]] bool is_drained() const { return is_drained_; }
  // Blocks until the threads have exited. The remaining leases expire.
  void stop_thread();
  // The values are up to a second old.
  void collect_metrics(MetricSink& sink) const;

 private:
  void run_periodic_work();
  void wait_until_drained();
  void publish_metrics();

  GatewaySettings settings_;
  std::unique_ptr<EventLoop> loop_;
  std::unique_ptr<HttpContext> http_;
  std::unique_ptr<ClientCore> client_;
  FeedDispatcher dispatcher_;

  std::atomic<bool> is_drained_ = false;
  mutable std::mutex mutex_;  // Guards metrics_.
  MetricTotals metrics_;
  std::thread thread_;
};

}  // namespace picket::gateway
