#include "gateway/feed/http_connection.h"

#include <fmt/format.h>
#include <netinet/tcp.h>

#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/buffers_suffix.hpp>
#include <boost/beast/core/buffers_to_string.hpp>
#include <boost/beast/core/error.hpp>
#include <boost/beast/http/read.hpp>

#include "gateway/protocol/text.h"

namespace picket::gateway {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;

// It also bounds a header. Beast throws for a field of 64 KiB.
constexpr size_t kMaxInputBytes = size_t{60} << 10;
// For each address of a name.
constexpr Duration kConnectTimeout = std::chrono::seconds(5);

asio::ip::tcp::endpoint make_endpoint(const SocketAddress& address) {
  asio::ip::tcp::endpoint endpoint;
  std::memcpy(endpoint.data(), address.get_pointer(), address.size);
  return endpoint;
}

}  // namespace

HttpConnection::HttpConnection(asio::io_context& context, asio::ssl::context* tls_context,
                               const HttpUrl& url)
    : tls_context_(tls_context), url_(url), socket_(context), input_(kMaxInputBytes) {}

bool HttpConnection::is_reusable() {
  char byte = 0;
  return socket_.is_open() &&
         recv(socket_.native_handle(), &byte, 1, MSG_PEEK | MSG_DONTWAIT) < 0 && errno == EAGAIN;
}

template <class Start>
Task<HttpConnection::Error> HttpConnection::run_operation(const Start& start, Duration timeout) {
  timeout = std::min(timeout, request_->deadline - Reactor::get_time());
  if (timeout <= Duration::zero()) co_return Error(beast::error::timeout);
  asio::steady_timer timer(socket_.get_executor(), timeout);
  const auto has_timed_out = std::make_shared<bool>(false);
  timer.async_wait([this, weak_flag = std::weak_ptr(has_timed_out)](Error error) {
    const std::shared_ptr<bool> flag = weak_flag.lock();
    if (error || !flag) return;
    *flag = true;
    reset_socket();
  });
  Completion<Error> completion;
  const auto handler = [this, &completion](Error error, size_t byte_count = 0) {
    transferred_bytes_ = byte_count;
    completion.complete(error);
  };
  tls_ ? start(*tls_, handler) : start(socket_, handler);
  const Error error = co_await completion;
  co_return *has_timed_out ? Error(beast::error::timeout) : error;
}

Task<Status> HttpConnection::connect_socket(const std::vector<SocketAddress>& addresses) {
  Error error;
  for (const SocketAddress& address : addresses) {
    const auto connect = [&](auto& /*stream*/, auto handler) {
      socket_.async_connect(make_endpoint(address), handler);
    };
    const Duration timeout = std::min(request_->inactivity_timeout, kConnectTimeout);
    error = co_await run_operation(connect, timeout);
    if (!error) break;
    reset_socket();
  }
  if (error) co_return make_error(StatusCode::kUnavailable, "connect to", error);
  std::ignore = socket_.set_option(asio::ip::tcp::no_delay(true), error);
  if (tls_context_ == nullptr) co_return Status();
  co_return co_await start_tls();
}

Task<Status> HttpConnection::start_tls() {
  SSL* session = tls_.emplace(socket_, *tls_context_).native_handle();
  // RFC 6066 allows no address as the server name. SSL_set1_host() takes both.
  if (!IpAddress::parse(url_.host)) SSL_set_tlsext_host_name(session, url_.host.c_str());
  if (SSL_set1_host(session, url_.host.c_str()) != 1) {
    co_return make_error(StatusCode::kUnavailable, "start TLS with", asio::error::invalid_argument);
  }
  const auto shake_hands = [&](auto& /*stream*/, auto handler) {
    tls_->async_handshake(asio::ssl::stream_base::client, handler);
  };
  const Error error = co_await run_operation(shake_hands, request_->inactivity_timeout);
  if (const long result = SSL_get_verify_result(session); result != X509_V_OK) {
    co_return Status(StatusCode::kUnavailable,
                     fmt::format("the certificate of {} is not trusted: {}", url_.format_origin(),
                                 X509_verify_cert_error_string(result)));
  }
  co_return error ? make_error(StatusCode::kUnavailable, "start TLS with", error) : Status();
}

Task<HttpConnection::Error> HttpConnection::write_request(const std::string& head) {
  // This also ends the kernel's retransmissions while the process is frozen.
  const int timeout_ms =
      static_cast<int>(request_->inactivity_timeout / std::chrono::milliseconds(1));
  setsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_USER_TIMEOUT, &timeout_ms,
             sizeof(timeout_ms));
  std::vector<asio::const_buffer> buffers{asio::buffer(head)};
  for (const Buffer& part : request_->body) buffers.emplace_back(asio::buffer(part.view()));
  beast::buffers_suffix<std::span<const asio::const_buffer>> unsent_buffers(buffers);
  const auto write = [&](auto& stream, auto handler) {
    stream.async_write_some(unsent_buffers, handler);
  };
  for (size_t unsent_bytes = asio::buffer_size(buffers); unsent_bytes > 0;) {
    const Error error = co_await run_operation(write, request_->inactivity_timeout);
    if (error) co_return error;
    unsent_buffers.consume(transferred_bytes_);
    unsent_bytes -= transferred_bytes_;
  }
  co_return Error();
}

Task<HttpConnection::Error> HttpConnection::read_response(Parser& parser) {
  parser.header_limit(kMaxInputBytes);
  parser.body_limit(UINT64_MAX);
  parser.skip(request_->head.method == "HEAD");
  const auto read = [&](auto& stream, auto handler) {
    beast::http::async_read_some(stream, input_, parser, handler);
  };
  while (!parser.is_done() && parser.get().body().size() <= request_->max_response_bytes) {
    const Error error = co_await run_operation(read, request_->inactivity_timeout);
    if (error) co_return error;
  }
  co_return Error();
}

Task<Result<HttpResponse>> HttpConnection::run_request(const std::vector<SocketAddress>& addresses,
                                                       const std::string& head,
                                                       const HttpRequest& request) {
  request_ = &request;
  if (!socket_.is_open()) {
    const Status status = co_await connect_socket(addresses);
    if (!status.ok()) {
      reset_socket();
      co_return status;
    }
  }
  // After a failed write, the read may still find the server's refusal.
  const Error write_error = co_await write_request(head);
  // Beast reads as much as the buffer has room for.
  if (request.max_response_bytes > kMaxInputBytes) input_.reserve(kMaxInputBytes);
  std::optional<Parser> parser;
  Error error;
  do {
    error = co_await read_response(parser.emplace());
  } while (!error && parser->get().result_int() / 100 == 1);
  if (write_error || error || !parser->is_done() || input_.size() != 0) {
    reset_socket();
  } else if (!parser->keep_alive()) {
    Error ignored;
    std::ignore = socket_.close(ignored);
  }
  if (!parser->is_header_done() || std::distance(parser->get().begin(), parser->get().end()) >
                                       static_cast<ptrdiff_t>(kMaxFieldCount)) {
    if (!error) error = beast::http::error::header_limit;
    co_return make_error(StatusCode::kOutcomeUnknown, "get a response from",
                         write_error ? write_error : error);
  }
  HttpResponse response{.status = parser->get().result_int(),
                        .body = beast::buffers_to_string(parser->get().body().data())};
  response.is_truncated = !parser->is_done() || response.body.size() > request.max_response_bytes;
  response.body.resize(std::min(response.body.size(), request.max_response_bytes));
  for (const auto& field : parser->get()) {
    response.headers.merge_field(to_lower_case(field.name_string()), field.value());
  }
  co_return response;
}

Status HttpConnection::make_error(StatusCode code, std::string_view action,
                                  const Error& error) const {
  return {code, fmt::format("cannot {} {}: {}", action, url_.format_origin(),
                            error == beast::error::timeout ? "timeout" : error.message())};
}

void HttpConnection::reset_socket() {
  Error ignored;
  std::ignore = socket_.set_option(asio::socket_base::linger(true, 0), ignored);
  std::ignore = socket_.close(ignored);
}

}  // namespace picket::gateway
