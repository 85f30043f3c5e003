#include "bench/http_pool.h"

#include <fmt/format.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/basic_parser.hpp>
#include <boost/beast/http/read.hpp>
#include <deque>
#include <optional>

#include "base/http_url.h"
#include "bench/backend.h"

namespace picket::bench {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using boost::beast::string_view;
using boost::system::error_code;
using Clock = std::chrono::steady_clock;
using namespace std::chrono_literals;

constexpr auto kRequestTimeout = 30s;
// Shorter than servers' idle timeouts, so that no write goes to a connection that is being closed.
constexpr auto kIdleTimeout = 3s;
constexpr size_t kReadBufferBytes = size_t{64} << 10;

struct Server {
  HttpUrl url;
  tcp::resolver::results_type addresses;
};

Result<Server> resolve_server(asio::io_context& context, const std::string& url) {
  const Result<HttpUrl> parsed_url = HttpUrl::parse(url);
  if (!parsed_url.ok() || parsed_url->target != "/") {
    return Status(StatusCode::kInvalidArgument,
                  fmt::format("--endpoint {:?} is not http[s]://HOST[:PORT]", url));
  }
  Server server{*parsed_url};
  error_code error;
  server.addresses = tcp::resolver(context).resolve(server.url.host, server.url.port, error);
  if (error) {
    return Status(StatusCode::kUnavailable,
                  fmt::format("cannot resolve {}: {}", url, error.message()));
  }
  return server;
}

// Keeps only the headers that the load generator uses, which saves an allocation for each other.
class ResponseParser final : public http::basic_parser<false> {
 public:
  HttpResponse response;

 private:
  void on_request_impl(http::verb, string_view, string_view, int, error_code&) override {}
  void on_response_impl(int status, string_view, int, error_code&) override {
    response.status = status;
  }
  void on_field_impl(http::field field, string_view name, string_view value, error_code&) override {
    static const std::string kTagHeader = fmt::format("x-amz-meta-{}", kTagName);
    if (field == http::field::content_length) response.content_length = value;
    if (field == http::field::content_range) response.content_range = value;
    if (boost::beast::iequals(name, kTagHeader)) response.tag = value;
  }
  void on_header_impl(error_code&) override {}
  void on_body_init_impl(const boost::optional<uint64_t>& length, error_code&) override {
    response.body.reserve(length.value_or(0));
  }
  size_t on_body_impl(string_view bytes, error_code&) override {
    response.body.append(bytes.data(), bytes.size());
    return bytes.size();
  }
  void on_chunk_header_impl(uint64_t, string_view, error_code&) override {}
  size_t on_chunk_body_impl(uint64_t, string_view bytes, error_code& error) override {
    return on_body_impl(bytes, error);
  }
  void on_finish_impl(error_code&) override {}
};

struct QueuedRequest {
  HttpRequest request;
  Clock::time_point deadline;
};

struct Connection {
  explicit Connection(asio::io_context& context) : socket(context) {
    input.reserve(kReadBufferBytes);
  }

  template <class Operation>
  void use_stream(Operation operation) {
    tls ? operation(*tls) : operation(socket);
  }

  tcp::socket socket;
  std::optional<asio::ssl::stream<tcp::socket&>> tls;
  const Server* server = nullptr;
  boost::beast::flat_buffer input;
  std::string head;
  std::optional<ResponseParser> parser;
  HttpRequest request;
  Clock::time_point deadline;  // Of the request, or of the idle connection.
};

class BeastPool final : public HttpPool {
 public:
  BeastPool(asio::io_context& context, std::vector<Server> servers, size_t max_connection_count)
      : servers_(std::move(servers)), timer_(context) {
    if (std::ranges::any_of(servers_, [](const Server& server) { return server.url.uses_tls; }))
      tls_context_.set_default_verify_paths();
    tls_context_.set_verify_mode(asio::ssl::verify_peer);
    while (connections_.size() < max_connection_count) {
      free_connections_.push_back(&connections_.emplace_back(context));
    }
    close_expired_connections();
  }

  void send_request(HttpRequest request) override {
    if (free_connections_.empty()) ++wait_count_;
    queue_.push_back({std::move(request), Clock::now() + kRequestTimeout});
    dispatch_requests();
  }

  [[nodiscard]] uint64_t get_wait_count() const override { return wait_count_; }

 private:
  static void close_socket(Connection& connection) {
    error_code ignored;
    std::ignore = connection.socket.close(ignored);
  }

  void close_expired_connections() {
    const Clock::time_point now = Clock::now();
    for (Connection& connection : connections_) {
      if (connection.deadline <= now) close_socket(connection);
    }
    while (!queue_.empty() && queue_.front().deadline <= now) {
      const auto done = std::move(queue_.front().request.done);
      queue_.pop_front();
      done(Status(StatusCode::kUnavailable, "timeout while every connection was busy"));
    }
    timer_.expires_after(250ms);
    timer_.async_wait([this](error_code error) {
      if (!error) close_expired_connections();
    });
  }

  void dispatch_requests() {
    while (!queue_.empty() && !free_connections_.empty()) {
      Connection& connection = *free_connections_.back();
      free_connections_.pop_back();
      if (connection.deadline <= Clock::now()) close_socket(connection);
      connection.request = std::move(queue_.front().request);
      connection.deadline = queue_.front().deadline;
      queue_.pop_front();
      if (connection.socket.is_open()) {
        write_request(connection);
      } else {
        open_connection(connection, next_server_index_++, servers_.size());
      }
    }
  }

  void open_connection(Connection& connection, size_t server_index, size_t attempt_count) {
    connection.server = &servers_[server_index % servers_.size()];
    connection.input.clear();
    connection.tls.reset();
    asio::async_connect(connection.socket, connection.server->addresses,
                        [=, this, &connection](error_code error, const tcp::endpoint& /*address*/) {
                          if (error && attempt_count > 1 && Clock::now() < connection.deadline) {
                            return open_connection(connection, server_index + 1, attempt_count - 1);
                          }
                          if (!error)
                            std::ignore = connection.socket.set_option(tcp::no_delay(true), error);
                          if (error)
                            return fail_request(connection, StatusCode::kUnavailable, error);
                          connection.server->url.uses_tls ? start_tls(connection)
                                                          : write_request(connection);
                        });
  }

  void start_tls(Connection& connection) {
    auto& tls = connection.tls.emplace(connection.socket, tls_context_);
    SSL_set_tlsext_host_name(tls.native_handle(), connection.server->url.host.c_str());
    tls.set_verify_callback(asio::ssl::host_name_verification(connection.server->url.host));
    tls.async_handshake(asio::ssl::stream_base::client, [this, &connection](error_code error) {
      // An overloaded server refuses handshakes, and its other connections are good.
      error ? end_connection(connection, StatusCode::kUnavailable, error)
            : write_request(connection);
    });
  }

  void write_request(Connection& connection) {
    connection.head = connection.request.format_head(connection.server->url.authority);
    const std::array<asio::const_buffer, 2> buffers{asio::buffer(connection.head),
                                                    asio::buffer(connection.request.body.view())};
    // After a failed write, the read finds the server's refusal or the error.
    connection.use_stream([&](auto& stream) {
      asio::async_write(stream, buffers,
                        [this, &connection](error_code, size_t) { read_response(connection); });
    });
  }

  void read_response(Connection& connection) {
    ResponseParser& parser = connection.parser.emplace();
    parser.body_limit(kMaxObjectBytes);
    parser.skip(connection.request.is_head);
    connection.use_stream([&](auto& stream) {
      http::async_read(stream, connection.input, parser,
                       [this, &connection](error_code error, size_t) {
                         if (error)
                           return fail_request(connection, StatusCode::kOutcomeUnknown, error);
                         if (!connection.parser->keep_alive()) close_socket(connection);
                         finish_request(connection, std::move(connection.parser->response));
                       });
    });
  }

  void fail_request(Connection& connection, StatusCode code, error_code error) {
    // The server may have died. Reconnecting turns later unknown outcomes into safe retries.
    for (Connection* idle : free_connections_) {
      if (idle->server == connection.server) close_socket(*idle);
    }
    end_connection(connection, code, error);
  }

  void end_connection(Connection& connection, StatusCode code, error_code error) {
    close_socket(connection);
    const std::string cause = Clock::now() >= connection.deadline ? "timeout" : error.message();
    finish_request(
        connection,
        Status(code, fmt::format("{}: {}", connection.server->url.format_origin(), cause)));
  }

  void finish_request(Connection& connection, Result<HttpResponse> result) {
    const HttpRequest request = std::exchange(connection.request, {});
    connection.deadline = Clock::now() + kIdleTimeout;
    free_connections_.push_back(&connection);
    dispatch_requests();
    request.done(std::move(result));
  }

  std::vector<Server> servers_;
  size_t next_server_index_ = 0;
  uint64_t wait_count_ = 0;
  asio::ssl::context tls_context_{asio::ssl::context::tls_client};
  asio::steady_timer timer_;
  std::deque<Connection> connections_;
  std::vector<Connection*> free_connections_;
  std::deque<QueuedRequest> queue_;  // The worker bounds the requests in flight.
};

}  // namespace

Result<std::unique_ptr<HttpPool>> HttpPool::create(asio::io_context& context,
                                                   const std::vector<std::string>& urls,
                                                   size_t max_connection_count) {
  std::vector<Server> servers;
  for (const std::string& url : urls) {
    Result<Server> server = resolve_server(context, url);
    if (!server.ok()) return server.status();
    servers.push_back(*std::move(server));
  }
  return std::unique_ptr<HttpPool>(
      std::make_unique<BeastPool>(context, std::move(servers), max_connection_count));
}

}  // namespace picket::bench
