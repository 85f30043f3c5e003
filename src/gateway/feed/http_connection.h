// One outgoing TCP or TLS connection. Use it only on the thread that runs its io_context, or while
// it has no request.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/dynamic_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <optional>

#include "gateway/feed/http_client.h"
#include "net/socket.h"

namespace picket::gateway {

class HttpConnection {
 public:
  // `tls_context` is null for plain HTTP. It and `url` must outlive the connection.
  HttpConnection(boost::asio::io_context& context, boost::asio::ssl::context* tls_context,
                 const HttpUrl& url);

  // Connects to the first of `addresses` that answers, unless it is connected. Then sends `head`
  // and the body of `request`.
  Task<Result<HttpResponse>> run_request(const std::vector<SocketAddress>& addresses,
                                         const std::string& head, const HttpRequest& request);
  // Whether the last response has left it open, and the server has not closed it since.
  [[nodiscard]] bool is_reusable();
  [[nodiscard]] bool is_open() const { return socket_.is_open(); }
  auto get_executor() { return socket_.get_executor(); }

 private:
  using Error = boost::system::error_code;
  using Parser = boost::beast::http::response_parser<boost::beast::http::dynamic_body>;

  // Runs `start(stream, handler)` within the request's timeouts, and sets `transferred_bytes_`.
  template <class Start>
  Task<Error> run_operation(const Start& start, Duration timeout);
  Task<Status> connect_socket(const std::vector<SocketAddress>& addresses);
  Task<Status> start_tls();
  Task<Error> write_request(const std::string& head);
  Task<Error> read_response(Parser& parser);
  [[nodiscard]] Status make_error(StatusCode code, std::string_view action,
                                  const Error& error) const;
  void reset_socket();

  boost::asio::ssl::context* tls_context_;
  const HttpUrl& url_;
  boost::asio::ip::tcp::socket socket_;
  std::optional<boost::asio::ssl::stream<boost::asio::ip::tcp::socket&>> tls_;
  boost::beast::flat_buffer input_;
  const HttpRequest* request_ = nullptr;
  size_t transferred_bytes_ = 0;
};

}  // namespace picket::gateway
