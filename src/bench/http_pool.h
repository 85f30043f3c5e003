// A pool of HTTP/1.1 keep-alive connections to equivalent servers, on one event loop.
#pragma once

#include <boost/asio/io_context.hpp>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "picket/buffer.h"
#include "picket/result.h"

namespace picket::bench {

struct HttpResponse {
  unsigned status = 0;
  std::string body;
  std::string content_length;
  std::string content_range;
  std::string tag;
};

struct HttpRequest {
  // Returns the request line and headers for the given Host, with the empty line that ends them.
  std::function<std::string(std::string_view host)> format_head;
  Buffer body;
  bool is_head = false;
  // Fails with kUnavailable if no server can have received the request, else with kOutcomeUnknown.
  std::function<void(Result<HttpResponse>)> done;
};

class HttpPool {
 public:
  // Each of `urls` is http[s]://HOST[:PORT]. HTTPS trusts the system's certificates, or those that
  // the environment variable SSL_CERT_FILE names.
  static Result<std::unique_ptr<HttpPool>> create(boost::asio::io_context& context,
                                                  const std::vector<std::string>& urls,
                                                  size_t max_connection_count);
  virtual ~HttpPool() = default;

  // The request waits for a free connection, and fails 30 s after this call.
  virtual void send_request(HttpRequest request) = 0;
  // Counts the requests that found every connection busy.
  [[nodiscard]] virtual uint64_t get_wait_count() const = 0;
};

}  // namespace picket::bench
