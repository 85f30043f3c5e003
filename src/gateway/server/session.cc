#include "gateway/server/session.h"

#include "base/log.h"

namespace picket::gateway {
namespace {

constexpr Duration kDrainTimeout = std::chrono::seconds(5);

using Reception = Connection::Reception;

std::string_view get_operation_name(const Route* route) { return route ? route->name : "Unknown"; }

}  // namespace

void RequestCounters::count_request(const Route* route, const Exchange& exchange,
                                    Duration duration) {
  Total& total = totals_[{route, exchange.status}];
  ++total.count;
  total.duration += duration;
  latencies_[route].record_duration(duration);
  received_bytes_ += exchange.received_body_bytes;
  sent_bytes_ += exchange.sent_body_bytes;
}

void RequestCounters::collect_metrics(MetricSink& sink) const {
  uint64_t server_error_count = 0;
  for (const auto& [key, total] : totals_) {
    if (key.second >= kInternalError.status && key.second != kNotImplemented.status) {
      server_error_count += total.count;
    }
    const std::string labels =
        fmt::format(R"(operation="{}",status="{}")", get_operation_name(key.first), key.second);
    sink.add_counter("gateway_requests_total", "Answered S3 requests.",
                     static_cast<double>(total.count), labels);
    sink.add_counter("gateway_request_seconds_total", "Time from first to last byte of requests.",
                     std::chrono::duration<double>(total.duration).count(), labels);
  }
  for (const auto& [route, histogram] : latencies_) {
    sink.add_histogram("gateway_request_duration_seconds",
                       "Time from first to last byte of requests.", histogram,
                       fmt::format(R"(operation="{}")", get_operation_name(route)));
  }
  sink.add_counter("gateway_server_errors_total", "Answers with status 500, 503 or 507.",
                   static_cast<double>(server_error_count), {});
  sink.add_counter("gateway_broken_requests_total", "Requests whose response was cut off.",
                   static_cast<double>(broken_count_), {});
  sink.add_counter("gateway_received_bytes_total", "Bytes of request bodies.",
                   static_cast<double>(received_bytes_), {});
  sink.add_counter("gateway_sent_bytes_total", "Bytes of response bodies.",
                   static_cast<double>(sent_bytes_), {});
}

Session::Session(const Services& services, RequestCounters& counters, Reactor& reactor,
                 Descriptor socket, std::string remote_address, bool requires_https)
    : services_(services),
      admission_(services.admission),
      counters_(counters),
      connection_(reactor, std::move(socket), services.shared.https),
      remote_address_(std::move(remote_address)),
      requires_https_(requires_https) {}

void Session::start(std::function<void()> on_end) {
  on_end_ = std::move(on_end);
  task_.emplace(serve_connection());
}

void Session::check_timeout(TimePoint now) {
  connection_.check_timeout(is_idle_ && services_.shared.is_draining ? TimePoint::max() : now);
}

void Session::set_demand(bool has_demand) {
  if (std::exchange(has_demand_, has_demand) == has_demand) return;
  has_demand ? admission_.add_demand() : admission_.remove_demand();
}

Task<> Session::acquire_slot() {
  slot_ = admission_.try_admit();
  if (slot_) co_return;
  Completion<std::optional<AdmissionGate::Slot>> decision;
  admission_.add_waiter(decision.get_callback());
  slot_ = co_await decision;
}

void Session::release_slot() {
  if (slot_) admission_.release_slot(*std::exchange(slot_, std::nullopt));
}

Task<> Session::serve_connection() {
  const GatewaySettings& settings = services_.shared.settings;
  set_demand(true);
  try {
    connection_.set_timeout(settings.header_timeout);
    is_idle_ = true;
    const bool is_tls = co_await connection_.wait_for_tls_handshake();
    // A handshake costs as much as many requests, so it is admitted with its first request.
    if (is_tls) co_await acquire_slot();
    for (bool is_open = !is_tls || slot_; is_open;) {
      if (connection_.get_input().empty()) {
        is_idle_ = true;
        const Reception reception = co_await connection_.receive_bytes(0);
        is_idle_ = false;
        if (reception != Reception::kData) break;
      }
      set_demand(true);
      is_open = co_await serve_request();
      set_demand(false);
      if (!is_open) co_await connection_.drain_input(kDrainTimeout);
      connection_.set_timeout(settings.idle_timeout);
    }
  } catch (const ConnectionLost& error) {
    counters_.count_broken_request();
    log(LogLevel::kDebug, "closing an S3 connection: {}", error.what());
  } catch (const std::exception& error) {
    counters_.count_broken_request();
    log(LogLevel::kWarning, "a response is cut off: {:?}", std::string_view(error.what()));
  }
  release_slot();
  set_demand(false);
  on_end_();
}

Task<> Session::receive_header(Exchange& exchange) {
  constexpr std::string_view kTerminator = "\r\n\r\n";
  const GatewaySettings& settings = services_.shared.settings;
  connection_.set_timeout(settings.header_timeout);
  for (size_t searched_bytes = 0;;) {
    const std::string_view input = connection_.get_input().substr(0, kMaxHeaderBytes);
    const size_t end = input.find(kTerminator, searched_bytes);
    if (end != std::string_view::npos) {
      const std::string_view header = input.substr(0, end + kTerminator.size());
      connection_.consume_input(header.size());
      connection_.set_timeout(settings.transfer_timeout);
      exchange.request = parse_request(header, services_.shared.domains);
      co_return;
    }
    if (input.size() == kMaxHeaderBytes) {
      throw_s3_error(kHeaderTooLarge, "the header exceeds {} bytes", kMaxHeaderBytes);
    }
    // Such as a TLS handshake without a certificate here, which would otherwise time out.
    if (input.front() < 'A' || input.front() > 'Z') {
      throw_s3_error(kBadRequest, "the request does not start with an HTTP method");
    }
    searched_bytes = std::max(input.size(), kTerminator.size()) - kTerminator.size();
    const Reception reception = co_await connection_.receive_bytes(0);
    if (reception == Reception::kEnd) throw ConnectionLost("the header is cut off");
    if (reception == Reception::kTimeout) {
      throw_s3_error(kRequestTimeout, "the header did not arrive within {} ms",
                     settings.header_timeout / std::chrono::milliseconds(1));
    }
  }
}

Task<bool> Session::serve_request() {
  const TimePoint start_time = services_.runtime.get_time();
  Exchange exchange(services_, connection_, remote_address_);
  const Route* route = nullptr;
  std::exception_ptr failure;
  try {
    co_await answer_request(exchange, route);
  } catch (const std::exception&) {
    failure = std::current_exception();
  }
  release_slot();
  const Duration duration = services_.runtime.get_time() - start_time;
  if (services_.shared.access_log.is_enabled()) {
    AccessRecord record = exchange.make_access_record();
    record.operation = get_operation_name(route);
    record.duration = duration;
    if (failure && record.error.empty()) record.error = "ConnectionLost";
    services_.shared.access_log.add_record(record);
  }
  if (failure) std::rethrow_exception(failure);
  log(LogLevel::kDebug, "{:?} {:?}: {}", exchange.request.method, exchange.request.encoded_path,
      exchange.status);
  counters_.count_request(route, exchange, duration);
  co_return exchange.keeps_connection();
}

Task<> Session::answer_request(Exchange& exchange, const Route*& route) {
  std::exception_ptr failure;
  try {
    co_await receive_header(exchange);
    if (requires_https_ && !connection_.is_encrypted()) {
      throw_s3_error(kAccessDenied, "this gateway needs HTTPS (see its setting gateway_tls)");
    }
    if (!slot_) co_await acquire_slot();
    if (slot_) {
      co_await handle_request(exchange, route);
    } else {
      // Throwing would double the cost of a refusal.
      static const S3Error kOverloadError(kSlowDown, "the gateway's CPU is overloaded");
      exchange.set_error(kOverloadError);
    }
  } catch (const S3Error& error) {
    // Otherwise only a response that is shorter than its Content-Length can tell the client.
    if (!exchange.can_report_error()) failure = std::current_exception();
    exchange.set_error(error);
  } catch (const std::exception&) {
    failure = std::current_exception();
    if (exchange.can_report_error()) exchange.status = 0;  // The request has no outcome.
  }
  co_await exchange.stop_keep_alive();
  if (failure) std::rethrow_exception(failure);
  co_await exchange.finish_response();
}

}  // namespace picket::gateway
