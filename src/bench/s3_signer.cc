#include "bench/s3_signer.h"

#include <fmt/chrono.h>
#include <fmt/format.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include <array>
#include <boost/algorithm/hex.hpp>

#include "base/check.h"
#include "bench/backend.h"

namespace picket::bench {
namespace {

const unsigned char* get_bytes(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

unsigned char* get_output(std::string& digest) {
  return reinterpret_cast<unsigned char*>(digest.data());
}

EVP_MAC_CTX* create_hmac_context() {
  EVP_MAC* algorithm = EVP_MAC_fetch(nullptr, "HMAC", nullptr);
  EVP_MAC_CTX* context = EVP_MAC_CTX_new(algorithm);
  EVP_MAC_free(algorithm);
  std::string digest_name = "SHA256";
  const std::array parameters{
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest_name.data(), 0),
      OSSL_PARAM_construct_end()};
  PICKET_CHECK(context != nullptr && EVP_MAC_CTX_set_params(context, parameters.data()) == 1);
  return context;
}

}  // namespace

std::string encode_uri(std::string_view text, bool keep_slashes) {
  std::string encoded;
  for (const char character : text) {
    const auto byte = static_cast<unsigned char>(character);
    if (std::isalnum(byte) != 0 || std::string_view("-._~").find(character) != std::string::npos ||
        (keep_slashes && character == '/')) {
      encoded += character;
    } else {
      encoded += fmt::format("%{:02X}", byte);
    }
  }
  return encoded;
}

S3Signer::S3Signer(std::string access_key, std::string secret_key, std::string region)
    : access_key_(std::move(access_key)),
      secret_key_(std::move(secret_key)),
      region_(std::move(region)),
      sha256_(EVP_MD_fetch(nullptr, "SHA256", nullptr), EVP_MD_free),
      hmac_(create_hmac_context(), EVP_MAC_CTX_free) {}

std::string S3Signer::compute_sha256(std::string_view message) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  PICKET_CHECK(EVP_Digest(message.data(), message.size(), get_output(digest), nullptr,
                          sha256_.get(), nullptr) == 1);
  return digest;
}

std::string S3Signer::compute_hmac(std::string_view key, std::string_view message) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  size_t length = 0;
  PICKET_CHECK(EVP_MAC_init(hmac_.get(), get_bytes(key), key.size(), nullptr) == 1 &&
               EVP_MAC_update(hmac_.get(), get_bytes(message), message.size()) == 1 &&
               EVP_MAC_final(hmac_.get(), get_output(digest), &length, digest.size()) == 1);
  return digest;
}

void S3Signer::set_time(std::time_t time) {
  time_ = time;
  timestamp_ = fmt::format("{:%Y%m%dT%H%M%SZ}", fmt::gmtime(time));
  const std::array<std::string, 4> parts{timestamp_.substr(0, 8), region_, "s3", "aws4_request"};
  scope_ = fmt::format("{}", fmt::join(parts, "/"));
  signing_key_ = "AWS4" + secret_key_;
  for (const std::string& part : parts) signing_key_ = compute_hmac(signing_key_, part);
}

std::string S3Signer::format_signed_head(const S3RequestHead& head, std::time_t time) {
  if (time != time_) set_time(time);
  std::string names = "host;x-amz-content-sha256;x-amz-date";
  std::string canonical_headers = fmt::format("host:{}\nx-amz-content-sha256:{}\nx-amz-date:{}\n",
                                              head.host, kUnsignedPayload, timestamp_);
  std::string tag_header;
  if (!head.tag.empty()) {
    names += fmt::format(";x-amz-meta-{}", kTagName);
    canonical_headers += fmt::format("x-amz-meta-{}:{}\n", kTagName, head.tag);
    tag_header = fmt::format("x-amz-meta-{}: {}\r\n", kTagName, head.tag);
  }
  const std::string request_hash =
      compute_sha256(fmt::format("{}\n{}\n{}\n{}\n{}\n{}", head.method, head.path, head.query,
                                 canonical_headers, names, kUnsignedPayload));
  const std::string signature =
      compute_hmac(signing_key_, fmt::format("AWS4-HMAC-SHA256\n{}\n{}\n{}", timestamp_, scope_,
                                             boost::algorithm::hex_lower(request_hash)));
  return fmt::format(
      "{} {}{}{} HTTP/1.1\r\nHost: {}\r\nx-amz-content-sha256: {}\r\nx-amz-date: {}\r\n{}"
      "Authorization: AWS4-HMAC-SHA256 Credential={}/{}, SignedHeaders={}, Signature={}\r\n",
      head.method, head.path, head.query.empty() ? "" : "?", head.query, head.host,
      kUnsignedPayload, timestamp_, tag_header, access_key_, scope_, names,
      boost::algorithm::hex_lower(signature));
}

}  // namespace picket::bench
