// The gateway's only way to call other servers: HTTP/1.1 with Boost.Beast.
//
// A client connects only to addresses inside gateway_outbound_networks. It checks each address that
// it is about to connect to, so a name's next answer cannot bypass the check. It follows no
// redirect and uses no proxy. Sockets and TLS run on the threads of the HttpContext. Call
// everything here on the feed's loop, where the coroutines also resume.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/http_url.h"
#include "gateway/auth/source_address.h"
#include "gateway/protocol/request.h"
#include "gateway/server/task.h"
#include "io/io_loop.h"

namespace picket::gateway {

struct HttpResponse {
  [[nodiscard]] bool is_success() const { return status / 100 == 2; }

  unsigned status = 0;
  FieldList headers;  // With lower-case names.
  std::string body;
  // The body exceeded HttpRequest::max_response_bytes, or the connection failed within it.
  bool is_truncated = false;
};

struct HttpRequest {
  // Only the method, the encoded path, the query and the headers count. They are sent as they are.
  // The client adds only content-length, and host if that is missing.
  Request head;
  std::vector<Buffer> body;
  size_t max_response_bytes = size_t{64} << 10;
  Duration inactivity_timeout = std::chrono::seconds(30);
  // On the loop's clock. A timeout resets the connection, so the kernel sends no queued byte later.
  TimePoint deadline = TimePoint::max();
};

// Keeps idle connections to one server. The caller bounds the concurrent requests, each of which
// has its own connection. Destroy it only after they have finished, or after stop_threads().
class HttpClient {
 public:
  virtual ~HttpClient() = default;

  [[nodiscard]] virtual const HttpUrl& get_url() const = 0;
  // Any status is a response. A request is never sent twice. It fails with kOutcomeUnknown once a
  // byte may have been sent. Before that, it fails with kInvalidArgument for a header that HTTP
  // cannot carry, kPermissionDenied for an address that is not permitted, or kUnavailable.
  // `request` must outlive the task.
  virtual Task<Result<HttpResponse>> send_request(const HttpRequest& request) = 0;
};

// Must outlive its clients and their tasks.
class HttpContext {
 public:
  static std::unique_ptr<HttpContext> create(IoLoop& loop, std::vector<IpRange> permitted_networks);
  virtual ~HttpContext() = default;

  // HTTPS verifies the server's name, against `ca_certificates` (PEM) or, if that is empty, the
  // system's certificates.
  virtual Result<std::unique_ptr<HttpClient>> create_client(const HttpUrl& url,
                                                            const std::string& ca_certificates) = 0;
  // Call it once the loop has stopped. Unfinished tasks may be destroyed afterwards.
  virtual void stop_threads() = 0;
};

}  // namespace picket::gateway
