// Signs outgoing S3 requests with Signature Version 4.
#pragma once

#include <string>

#include "gateway/auth/signature.h"

namespace picket::gateway {

// Returns the request line and the headers, each followed by CRLF.
std::string format_request_head(const Request& request);

// Not thread-safe.
class RequestSigner {
 public:
  RequestSigner(const std::string& access_key_id, const std::string& secret, std::string region);

  // Adds the headers host, x-amz-date and authorization. The signature covers the method, the path,
  // the query and every header, whose names must be in lower case. The payload is unsigned unless
  // `request` has x-amz-content-sha256.
  void sign_request(Request& request, std::string_view host, WallTime time);
  // The same with the signature in the query, so that the server refuses the request from `time`
  // plus `lifetime` on. It adds only the header host.
  void presign_request(Request& request, std::string_view host, WallTime time,
                       std::chrono::seconds lifetime);

 private:
  [[nodiscard]] std::string make_scope(const std::string& compact_time) const;
  std::string compute_signature(const Request& request, const SignatureClaim& claim);

  AccessKey key_;
  std::string region_;
};

}  // namespace picket::gateway
