#include "gateway/feed/feed_worker.h"

namespace picket::gateway {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMapCheckInterval = 100ms;
constexpr Duration kDrainCheckInterval = 10ms;
constexpr Duration kPublishInterval = 800ms;

ClientSettings remove_cache(ClientSettings settings) {
  settings.cache_bytes = 0;
  return settings;
}

}  // namespace

FeedWorker::FeedWorker(const GatewayOptions& options, std::vector<IpRange> permitted_networks,
                       std::function<void(Status)> on_failure)
    : settings_(options.settings),
      loop_(options.create_loop()),
      http_(HttpContext::create(*loop_, std::move(permitted_networks))),
      client_(ClientCore::create(*loop_, remove_cache(options.client_settings),
                                 options.monitor_addresses)),
      dispatcher_(settings_, *loop_, *client_, *http_) {
  run_periodic_work();
  publish_metrics();
  thread_ = std::thread([this, on_failure = std::move(on_failure)] {
    pthread_setname_np(pthread_self(), "feed");
    if (const Status status = loop_->run(); !status.ok()) on_failure(status);
  });
}

FeedWorker::~FeedWorker() { stop_thread(); }

void FeedWorker::stop_thread() {
  if (!thread_.joinable()) return;
  loop_->post([this] { loop_->stop(""); });
  thread_.join();
  http_->stop_threads();
}

void FeedWorker::start_drain() {
  loop_->post([this] {
    dispatcher_.start_drain();
    wait_until_drained();
  });
}

void FeedWorker::wait_until_drained() {
  is_drained_ = dispatcher_.is_idle();
  if (!is_drained_) loop_->start_timer(kDrainCheckInterval, [this] { wait_until_drained(); });
}

void FeedWorker::run_periodic_work() {
  dispatcher_.follow_map();
  loop_->start_timer(kMapCheckInterval, [this] { run_periodic_work(); });
}

void FeedWorker::publish_metrics() {
  MetricTotals metrics;
  dispatcher_.collect_metrics(metrics);
  metrics.add_counter("gateway_feed_busy_seconds_total",
                      "Time that the change feed's thread spent working.",
                      std::chrono::duration<double>(loop_->get_busy_time()).count(), {});
  loop_->start_timer(kPublishInterval, [this] { publish_metrics(); });
  const std::lock_guard lock(mutex_);
  metrics_ = std::move(metrics);
}

void FeedWorker::collect_metrics(MetricSink& sink) const {
  const std::lock_guard lock(mutex_);
  metrics_.copy_to(sink);
}

}  // namespace picket::gateway
