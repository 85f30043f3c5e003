#include "gateway/gateway.h"

#include <algorithm>
#include <ranges>

#include "base/thread_scheduling.h"
#include "gateway/configuration/document_import.h"
#include "gateway/feed/feed_worker.h"
#include "gateway/protocol/xml.h"
#include "gateway/server/worker.h"
#include "monitor_client/server_report.h"
#include "net/listener.h"

namespace picket {
namespace {

using gateway::Worker;

// Longer than any failover, so that one does not take all gateways out of service.
constexpr Duration kMaxNodeSilence = std::chrono::seconds(5);
// The rest of what a signature allows is for the clients' clocks.
constexpr std::chrono::seconds kMaxClockOffset = gateway::kMaxClockSkew - std::chrono::minutes(1);

// The other half is for the kernel's network work and for nodes on the same host. More than
// kMaxDefaultThreadCount threads only make smaller batches (journal/key-check-with-the-read.md).
uint64_t get_default_thread_count() {
  constexpr uint64_t kMaxDefaultThreadCount = 12;
  return std::clamp<uint64_t>(count_available_cores() / 2, 1, kMaxDefaultThreadCount);
}

void refuse_connection(const Descriptor& socket, uint64_t limit) {
  gateway::XmlWriter document("Error");
  document.add_element("Code", gateway::kSlowDown.code)
      .add_element("Message", fmt::format("gateway_max_connections ({}) are open", limit));
  const std::string body = document.finish_document();
  const std::string response = fmt::format(
      "HTTP/1.1 503 Service Unavailable\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{}",
      body.size(), body);
  // Unread input would turn the close into a reset.
  recv(socket.get(), nullptr, INT_MAX, MSG_TRUNC);
  send(socket.get(), response.data(), response.size(), MSG_NOSIGNAL);
}

// Null without a certificate.
Result<gateway::HttpsContext> load_certificate(const GatewaySettings& settings) {
  if (settings.tls_certificate_file.empty()) return gateway::HttpsContext();
  return gateway::load_https_context(settings.tls_certificate_file, settings.tls_key_file);
}

class ThreadedGateway final : public Gateway {
 public:
  ThreadedGateway(EventLoop& loop, const GatewayOptions& options, Descriptor socket,
                  gateway::HttpsContext https, gateway::TrustedProxies trusted_proxies,
                  std::vector<gateway::IpRange> outbound_networks)
      : loop_(loop),
        on_drained_(options.on_drained),
        shared_{options.settings, options.client_settings},
        client_(ClientCore::create(loop, options.client_settings, options.monitor_addresses)),
        cache_(loop, *client_),
        configuration_(loop, *client_, cache_),
        migration_(gateway::keep_documents_migrated(loop, *client_, cache_)),
        timer_(loop.get_reactor()) {
    const uint64_t thread_count = options.settings.thread_count != 0 ? options.settings.thread_count
                                                                     : get_default_thread_count();
    shared_.client_settings.cache_bytes /= thread_count;
    shared_.https = std::move(https);
    shared_.trusted_proxies = std::move(trusted_proxies);
    for (const std::string_view domain : gateway::split_items(options.settings.domains, ',')) {
      shared_.domains.push_back(gateway::to_lower_case(domain));
    }
    Worker::Callbacks callbacks;
    callbacks.on_failure = [&loop](const Status& status) {
      loop.post([&loop, status] { loop.stop(status.message()); });
    };
    callbacks.on_overrides = [&loop, on_overrides = options.on_overrides](const auto& overrides) {
      loop.post([on_overrides, overrides] { on_overrides(overrides); });
    };
    while (workers_.size() < thread_count) {
      workers_.push_back(std::make_unique<Worker>(shared_, options.create_loop(),
                                                  options.monitor_addresses, callbacks));
      callbacks.on_overrides = nullptr;  // One worker's map is enough.
    }
    feed_.emplace(options, std::move(outbound_networks), callbacks.on_failure);
    report_problem();
    report_map_epoch();
    listener_.emplace(loop.get_reactor(), std::move(socket), Lane::kData,
                      [this](Descriptor accepted, const SocketAddress& peer) {
                        assign_connection(std::move(accepted), peer);
                      });
  }

  void shut_down() override {
    listener_.reset();
    shared_.is_draining = true;
    feed_->start_drain();
    stop_when_idle(loop_.get_time() + shared_.settings.shutdown_timeout);
  }

  Status reload_certificate() override {
    const Result<gateway::HttpsContext> https = load_certificate(shared_.settings);
    if (!https.ok() || *https == nullptr) return https.status();
    Status status = gateway::check_validity_period(*https);
    if (status.ok()) shared_.https = *https;
    return status;
  }

  [[nodiscard]] std::string get_unready_reason() const override {
    if (shared_.is_draining) return "the gateway is shutting down";
    if (!std::ranges::all_of(workers_, &Worker::has_access_keys)) {
      return "the gateway waits for the monitors' access keys";
    }
    if (const auto offset = get_clock_offset(); std::chrono::abs(offset) >= kMaxClockOffset) {
      return fmt::format(
          "the gateway's clock differs from the monitors' by {:+} s, so it refuses signed requests",
          offset.count());
    }
    const Duration silence =
        (*std::ranges::min_element(workers_, {}, &Worker::get_node_silence))->get_node_silence();
    if (silence >= kMaxNodeSilence) {
      return fmt::format("no group has answered the gateway for {} s",
                         silence / std::chrono::seconds(1));
    }
    return std::ranges::all_of(workers_, &Worker::has_lease)
               ? ""
               : "neither the monitors nor most nodes confirm the gateway's access keys";
  }

  void collect_metrics(MetricSink& sink) const override {
    gateway::MetricTotals totals;
    Duration key_age{};
    for (const auto& worker : workers_) {
      worker->collect_metrics(totals);
      key_age = std::max(key_age, worker->get_access_key_age());
    }
    totals.copy_to(sink);
    feed_->collect_metrics(sink);
    shared_.access_log.collect_metrics(sink);
    sink.add_gauge("gateway_threads", "Threads that serve S3 requests.",
                   static_cast<double>(workers_.size()), {});
    sink.add_gauge("gateway_connections", "Open S3 connections.",
                   static_cast<double>(count_connections()), {});
    sink.add_counter("gateway_refused_connections_total", "Connections above the limit.",
                     static_cast<double>(refused_count_), {});
    sink.add_gauge("gateway_reserved_bytes", "The part of gateway_buffer_bytes that is in use.",
                   static_cast<double>(shared_.transfer_budget.get_reserved_bytes()), {});
    sink.add_counter("gateway_spooled_bytes_total", "Bytes of slow uploads that waited in a file.",
                     static_cast<double>(shared_.spooled_bytes), {});
    sink.add_counter("gateway_spool_failures_total", "Failed writes and reads of those files.",
                     static_cast<double>(shared_.spool_failure_count), {});
    sink.add_gauge("gateway_read_ahead_bytes",
                   "The part of gateway_read_ahead_bytes that is in use.",
                   static_cast<double>(shared_.read_ahead_budget.get_reserved_bytes()), {});
    sink.add_gauge("gateway_access_key_age_seconds",
                   "Time since the monitors last confirmed the access keys.",
                   std::chrono::duration<double>(key_age).count(), {});
  }

 private:
  [[nodiscard]] size_t count_connections() const {
    size_t count = 0;
    for (const auto& worker : workers_) count += worker->get_connection_count();
    return count;
  }

  void report_problem() {
    publish_server_problem(configuration_.describe_problem());
    loop_.start_timer(gateway::ConfigurationCache::kRefreshInterval, [this] { report_problem(); });
  }

  void report_map_epoch() {
    constexpr Duration kReportInterval = std::chrono::milliseconds(200);
    publish_min_map_epoch(
        to_number(std::ranges::min(workers_ | std::views::transform(&Worker::get_map_epoch))));
    loop_.start_timer(kReportInterval, [this] { report_map_epoch(); });
  }

  void assign_connection(Descriptor socket, const SocketAddress& peer) {
    const GatewaySettings& settings = shared_.settings;
    if (count_connections() >= settings.max_connections) {
      ++refused_count_;
      return refuse_connection(socket, settings.max_connections);
    }
    const bool requires_https = settings.tls == "auto" ? !peer.is_loopback() : settings.tls == "on";
    (*std::ranges::min_element(workers_, {}, &Worker::get_connection_count))
        ->add_connection(std::move(socket), peer, requires_https);
  }

  void stop_when_idle(TimePoint deadline) {
    constexpr Duration kPollInterval = std::chrono::milliseconds(20);
    if ((count_connections() == 0 && feed_->is_drained()) || loop_.get_time() >= deadline) {
      for (const auto& worker : workers_) worker->stop_thread();
      feed_->stop_thread();
      on_drained_();
      return loop_.stop("");
    }
    timer_.start(kPollInterval, [this, deadline] { stop_when_idle(deadline); });
  }

  EventLoop& loop_;
  std::function<void()> on_drained_;
  gateway::SharedState shared_;
  std::unique_ptr<ClientCore> client_;
  gateway::ConfigurationCache cache_;
  gateway::BucketConfiguration configuration_;
  gateway::Task<> migration_;
  std::vector<std::unique_ptr<Worker>> workers_;
  std::optional<gateway::FeedWorker> feed_;
  std::optional<Listener> listener_;
  ScopedTimer timer_;
  uint64_t refused_count_ = 0;
};

}  // namespace

Result<std::unique_ptr<Gateway>> Gateway::start(EventLoop& main_loop,
                                                const GatewayOptions& options) {
  const GatewaySettings& settings = options.settings;
  auto trusted_proxies = gateway::parse_trusted_proxies(settings.trusted_proxies);
  if (!trusted_proxies.ok()) return trusted_proxies.status();
  auto outbound_networks =
      gateway::parse_ip_ranges("gateway_outbound_networks", settings.outbound_networks);
  if (!outbound_networks.ok()) return outbound_networks.status();
  Result<gateway::HttpsContext> https = load_certificate(settings);
  if (!https.ok()) return https.status();
  if (Status status = gateway::AccessLog::check_file(settings.access_log_file); !status.ok()) {
    return status;
  }
  Result<Descriptor> socket = open_listener(options.listen_address);
  if (!socket.ok()) return socket.status();
  const bool needs_certificate =
      settings.tls == "auto" ? !get_local_address(*socket).is_loopback() : settings.tls == "on";
  if (needs_certificate && *https == nullptr) {
    return Status(StatusCode::kInvalidArgument,
                  fmt::format("HTTPS on {} needs gateway_tls_certificate_file; gateway_tls = "
                              "\"off\" allows plain HTTP",
                              options.listen_address));
  }
  return std::unique_ptr<Gateway>(std::make_unique<ThreadedGateway>(
      main_loop, options, *std::move(socket), *std::move(https), *std::move(trusted_proxies),
      *std::move(outbound_networks)));
}

}  // namespace picket
