// One thread of the gateway. Its HTTP connections and its client of the cluster share one event
// loop, so a request never changes threads, and requests to one node are batched.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <thread>

#include "gateway/configuration/bucket_configuration.h"
#include "gateway/server/metric_totals.h"
#include "gateway/server/node_probe.h"
#include "gateway/server/session.h"
#include "net/event_loop.h"
#include "net/socket.h"

namespace picket::gateway {

// The public methods are for the gateway's main thread.
class Worker {
 public:
  // These run on the worker's thread.
  struct Callbacks {
    std::function<void(Status)> on_failure;  // Its loop has stopped with an error.
    // The cluster's overrides of settings have changed. May be empty.
    std::function<void(const std::map<std::string, std::string>&)> on_overrides;
  };

  Worker(SharedState& shared, std::unique_ptr<EventLoop> loop,
         std::vector<std::string> monitor_addresses, Callbacks callbacks);
  // Drops the open connections.
  ~Worker();

  void add_connection(Descriptor socket, const SocketAddress& peer, bool requires_https);
  // Blocks until the thread has exited, after which no request is admitted or continued.
  void stop_thread();

  [[nodiscard]] size_t get_connection_count() const { return connection_count_; }
  [[nodiscard]] bool has_access_keys() const { return has_access_keys_; }
  [[nodiscard]] bool has_lease() const { return has_lease_; }
  [[nodiscard]] Epoch get_map_epoch() const { return map_epoch_; }
  [[nodiscard]] Duration get_access_key_age() const { return access_key_age_; }
  [[nodiscard]] Duration get_node_silence() const { return node_silence_; }
  // The values are up to a second old.
  void collect_metrics(MetricSink& sink) const;

 private:
  void start_session(Descriptor socket, const SocketAddress& peer, bool requires_https);
  void run_periodic_work();
  void publish_metrics();

  Callbacks callbacks_;
  std::unique_ptr<EventLoop> loop_;
  std::unique_ptr<ClientCore> client_;
  NodeProbe node_probe_;
  ConfigurationCache cache_;
  BucketConfiguration configuration_;
  AdmissionGate admission_{loop_->get_reactor()};
  Services services_;
  RequestCounters counters_;
  uint64_t session_count_ = 0;
  std::map<uint64_t, Session> sessions_;
  TimePoint next_publish_time_;
  std::map<std::string, std::string> overrides_;

  std::atomic<size_t> connection_count_ = 0;
  std::atomic<bool> has_access_keys_ = false;
  std::atomic<bool> has_lease_ = false;
  std::atomic<Epoch> map_epoch_{};
  std::atomic<Duration> access_key_age_{};
  std::atomic<Duration> node_silence_{};
  mutable std::mutex mutex_;  // Guards metrics_.
  MetricTotals metrics_;
  std::thread thread_;
};

}  // namespace picket::gateway
