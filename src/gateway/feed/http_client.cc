#include "gateway/feed/http_client.h"

#include <fmt/format.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <deque>
#include <thread>

#include "base/test_hooks.h"
#include "gateway/auth/request_signer.h"
#include "gateway/feed/http_connection.h"
#include "net/resolver.h"

namespace picket::gateway {
namespace {

namespace asio = boost::asio;

constexpr size_t kThreadCount = 2;
// Shorter than servers' idle timeouts, so that no request meets a connection that is being closed.
constexpr Duration kIdleTimeout = std::chrono::milliseconds(1500);

struct IoThread {
  asio::io_context context{1};
  asio::executor_work_guard<asio::io_context::executor_type> work_guard{context.get_executor()};
  std::thread thread{[this] {
    pthread_setname_np(pthread_self(), "feed-http");
    context.run();
  }};
};

class BeastContext final : public HttpContext {
 public:
  BeastContext(IoLoop& loop, std::vector<IpRange> permitted_networks)
      : loop_(loop),
        permitted_networks_(std::move(permitted_networks)),
        resolver_(
            loop.get_reactor(),
            [](const std::string& address) {
              return resolve_address(address, NameLookup::kAllowDns);
            },
            Resolver::Fallback::kNone) {}
  ~BeastContext() override { stop_threads(); }

  Result<std::unique_ptr<HttpClient>> create_client(const HttpUrl& url,
                                                    const std::string& ca_certificates) override;

  void stop_threads() override {
    for (IoThread& io_thread : threads_) {
      io_thread.context.stop();
      if (io_thread.thread.joinable()) io_thread.thread.join();
    }
  }

  IoLoop& get_loop() { return loop_; }

  asio::io_context& select_io_context() {
    if (threads_.size() < kThreadCount) threads_.emplace_back();
    return threads_[connection_count_++ % kThreadCount].context;
  }

  Task<Resolver::Addresses> resolve_permitted_addresses(const HttpUrl& url) {
    Completion<Resolver::Addresses> resolution;
    resolver_.resolve(fmt::format("[{}]:{}", url.host, url.port), resolution.get_callback());
    Resolver::Addresses addresses = co_await resolution;
    if (!addresses.ok()) co_return Status(StatusCode::kUnavailable, addresses.status().message());
    const std::string first_host = addresses->front().format_host();
    std::erase_if(*addresses,
                  [this](const SocketAddress& address) { return !is_permitted(address); });
    if (!addresses->empty()) co_return addresses;
    co_return Status(StatusCode::kPermissionDenied,
                     fmt::format("the address {} of {} is outside gateway_outbound_networks",
                                 first_host, url.format_origin()));
  }

 private:
  [[nodiscard]] bool is_permitted(const SocketAddress& socket_address) const {
    if (PICKET_WEAKENED("feed_ignores_outbound_networks")) return true;
    const std::optional<IpAddress> address = IpAddress::parse(socket_address.format_host());
    // The kernel would replace the unspecified address by a loopback address.
    return address && address->bits != 0 && is_in_ranges(*address, permitted_networks_);
  }

  IoLoop& loop_;
  std::vector<IpRange> permitted_networks_;
  Resolver resolver_;
  std::deque<IoThread> threads_;
  size_t connection_count_ = 0;
};

Result<std::string> format_head(const HttpRequest& request, const HttpUrl& url) {
  for (const auto& [name, value] : request.head.headers) {
    if (is_header_name(name) && is_header_value(value)) continue;
    return Status(StatusCode::kInvalidArgument,
                  fmt::format("the header {:?} has a character that HTTP does not allow", name));
  }
  std::string head = format_request_head(request.head);
  if (!request.head.headers.contains("host")) head += fmt::format("host: {}\r\n", url.authority);
  size_t body_bytes = 0;
  for (const Buffer& part : request.body) body_bytes += part.size();
  if (body_bytes > 0 || request.head.method == "PUT" || request.head.method == "POST") {
    head += fmt::format("content-length: {}\r\n", body_bytes);
  }
  return head + "\r\n";
}

class BeastClient final : public HttpClient {
 public:
  BeastClient(BeastContext& context, HttpUrl url, std::unique_ptr<asio::ssl::context> tls_context)
      : context_(context),
        url_(std::move(url)),
        tls_context_(std::move(tls_context)),
        timer_(context.get_loop().get_reactor()) {}

  [[nodiscard]] const HttpUrl& get_url() const override { return url_; }

  Task<Result<HttpResponse>> send_request(const HttpRequest& request) override {
    const Result<std::string> head = format_head(request, url_);
    if (!head.ok()) co_return head.status();
    Call call{.request = request, .head = *head, .connection = take_idle_connection()};
    if (!call.connection) {
      Resolver::Addresses addresses = co_await context_.resolve_permitted_addresses(url_);
      if (!addresses.ok()) co_return addresses.status();
      call.addresses = *std::move(addresses);
      call.connection =
          std::make_unique<HttpConnection>(context_.select_io_context(), tls_context_.get(), url_);
    }
    asio::post(call.connection->get_executor(),
               [this, &call] { call.task.emplace(run_call(call)); });
    Result<HttpResponse> response = co_await call.completion;
    if (call.connection->is_open()) {
      idle_connections_.push_back({std::move(call.connection), Reactor::get_time() + kIdleTimeout});
      if (idle_connections_.size() == 1) close_expired_connections();
    }
    co_return response;
  }

 private:
  struct Call {
    const HttpRequest& request;
    const std::string& head;
    std::unique_ptr<HttpConnection> connection;
    std::vector<SocketAddress> addresses;
    std::optional<Task<>> task;
    Completion<Result<HttpResponse>> completion;
  };

  struct IdleConnection {
    std::unique_ptr<HttpConnection> connection;
    TimePoint expiry_time;
  };

  // Runs on the connection's thread.
  Task<> run_call(Call& call) {
    const auto response = std::make_shared<Result<HttpResponse>>(
        co_await call.connection->run_request(call.addresses, call.head, call.request));
    // The loop destroys this coroutine, so it is told only after the coroutine has returned.
    asio::post(call.connection->get_executor(), [&loop = context_.get_loop(), &call, response] {
      loop.post([&call, response] { call.completion.complete(std::move(*response)); });
    });
  }

  std::unique_ptr<HttpConnection> take_idle_connection() {
    while (!idle_connections_.empty()) {
      std::unique_ptr<HttpConnection> connection = std::move(idle_connections_.back().connection);
      idle_connections_.pop_back();
      if (connection->is_reusable()) return connection;
    }
    return nullptr;
  }

  void close_expired_connections() {
    const TimePoint now = Reactor::get_time();
    while (!idle_connections_.empty() && idle_connections_.front().expiry_time <= now) {
      idle_connections_.pop_front();
    }
    if (idle_connections_.empty()) return;
    timer_.start(idle_connections_.front().expiry_time - now,
                 [this] { close_expired_connections(); });
  }

  BeastContext& context_;
  HttpUrl url_;
  std::unique_ptr<asio::ssl::context> tls_context_;  // Null for plain HTTP.
  std::deque<IdleConnection> idle_connections_;      // The oldest first.
  ScopedTimer timer_;
};

Result<std::unique_ptr<HttpClient>> BeastContext::create_client(
    const HttpUrl& url, const std::string& ca_certificates) {
  std::unique_ptr<asio::ssl::context> tls_context;
  if (url.uses_tls) {
    tls_context = std::make_unique<asio::ssl::context>(asio::ssl::context::tls_client);
    SSL_CTX_set_min_proto_version(tls_context->native_handle(), TLS1_2_VERSION);
    tls_context->set_verify_mode(asio::ssl::verify_peer);
    // A certificate that the operator has named is trusted even if it is not self-signed.
    if (!ca_certificates.empty()) {
      X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(tls_context->native_handle()),
                                  X509_V_FLAG_PARTIAL_CHAIN);
    }
    boost::system::error_code error;
    std::ignore = ca_certificates.empty() ? tls_context->set_default_verify_paths(error)
                                          : tls_context->add_certificate_authority(
                                                asio::buffer(ca_certificates), error);
    if (error) {
      return Status(StatusCode::kInvalidArgument,
                    fmt::format("cannot load the CA certificates: {}", error.message()));
    }
  }
  return std::unique_ptr<HttpClient>(
      std::make_unique<BeastClient>(*this, url, std::move(tls_context)));
}

}  // namespace

std::unique_ptr<HttpContext> HttpContext::create(IoLoop& loop,
                                                 std::vector<IpRange> permitted_networks) {
  return std::make_unique<BeastContext>(loop, std::move(permitted_networks));
}

}  // namespace picket::gateway
