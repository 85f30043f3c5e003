// Signs S3 requests with Signature Version 4 and an unsigned payload.
#pragma once

#include <openssl/types.h>

#include <ctime>
#include <memory>
#include <string>
#include <string_view>

namespace picket::bench {

inline constexpr std::string_view kUnsignedPayload = "UNSIGNED-PAYLOAD";

// Percent-encodes every byte except the unreserved ones and, if `keep_slashes`, '/'.
std::string encode_uri(std::string_view text, bool keep_slashes);

struct S3RequestHead {
  std::string_view method;
  std::string_view host;
  std::string_view path;   // Encoded.
  std::string_view query;  // Encoded, with its parameters in order.
  std::string_view tag;    // Sent as user metadata unless empty.
};

class S3Signer {
 public:
  S3Signer(std::string access_key, std::string secret_key, std::string region);

  // Returns the request line and the signed headers, each followed by CRLF.
  std::string format_signed_head(const S3RequestHead& head, std::time_t time);

 private:
  void set_time(std::time_t time);
  std::string compute_sha256(std::string_view message);
  std::string compute_hmac(std::string_view key, std::string_view message);

  std::string access_key_;
  std::string secret_key_;
  std::string region_;
  std::unique_ptr<EVP_MD, void (*)(EVP_MD*)> sha256_;
  std::unique_ptr<EVP_MAC_CTX, void (*)(EVP_MAC_CTX*)> hmac_;
  std::time_t time_ = -1;
  std::string timestamp_;
  std::string scope_;
  std::string signing_key_;
};

}  // namespace picket::bench
