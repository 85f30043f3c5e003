#include "gateway/server/worker.h"

namespace picket::gateway {
namespace {

// One pass over the connections replaces a timer for each wait.
constexpr Duration kTimeoutResolution = std::chrono::milliseconds(200);
constexpr Duration kPublishInterval = std::chrono::milliseconds(800);

}  // namespace

Worker::Worker(SharedState& shared, std::unique_ptr<EventLoop> loop,
               std::vector<std::string> monitor_addresses, Callbacks callbacks)
    : callbacks_(std::move(callbacks)),
      loop_(std::move(loop)),
      client_(ClientCore::create(*loop_, shared.client_settings, std::move(monitor_addresses))),
      node_probe_(*loop_, *client_),
      cache_(*loop_, *client_),
      configuration_(*loop_, *client_, cache_),
      services_{shared, *loop_, *client_, cache_, configuration_, admission_} {
  client_->warm_up({});
  run_periodic_work();
  thread_ = std::thread([this] {
    pthread_setname_np(pthread_self(), "s3");
    if (const Status status = loop_->run(); !status.ok()) callbacks_.on_failure(status);
  });
}

Worker::~Worker() { stop_thread(); }

void Worker::stop_thread() {
  if (!thread_.joinable()) return;
  loop_->post([this] { loop_->stop(""); });
  thread_.join();
}

void Worker::add_connection(Descriptor socket, const SocketAddress& peer, bool requires_https) {
  ++connection_count_;
  loop_->post(
      [this, peer, requires_https, socket = std::make_shared<Descriptor>(std::move(socket))] {
        start_session(std::move(*socket), peer, requires_https);
      });
}

void Worker::start_session(Descriptor socket, const SocketAddress& peer, bool requires_https) {
  const uint64_t number = session_count_++;
  const auto entry = sessions_.try_emplace(number, services_, counters_, loop_->get_reactor(),
                                           std::move(socket), peer.format_host(), requires_https);
  entry.first->second.start([this, number] {
    loop_->defer([this, number] {
      sessions_.erase(number);
      --connection_count_;
    });
  });
}

void Worker::run_periodic_work() {
  const TimePoint now = loop_->get_time();
  for (auto& [number, session] : sessions_) session.check_timeout(now);
  cache_.follow_map();
  has_access_keys_ = cache_.is_fresh() || !cache_.is_outdated();
  has_lease_ = cache_.is_usable();
  map_epoch_ = client_->get_map().epoch;
  access_key_age_ = cache_.get_age();
  node_silence_ = node_probe_.get_silence();
  if (callbacks_.on_overrides && overrides_ != client_->get_map().settings) {
    callbacks_.on_overrides(overrides_ = client_->get_map().settings);
  }
  if (now >= next_publish_time_) {
    next_publish_time_ = now + kPublishInterval;
    publish_metrics();
  }
  loop_->start_timer(kTimeoutResolution, [this] { run_periodic_work(); });
}

void Worker::publish_metrics() {
  MetricTotals metrics;
  counters_.collect_metrics(metrics);
  admission_.collect_metrics(metrics);
  client_->collect_metrics(metrics);
  metrics.add_counter("gateway_busy_seconds_total", "Time that the S3 threads spent working.",
                      std::chrono::duration<double>(loop_->get_reactor().get_busy_time()).count(),
                      {});
  const std::lock_guard lock(mutex_);
  metrics_ = std::move(metrics);
}

void Worker::collect_metrics(MetricSink& sink) const {
  const std::lock_guard lock(mutex_);
  metrics_.copy_to(sink);
}

}  // namespace picket::gateway
