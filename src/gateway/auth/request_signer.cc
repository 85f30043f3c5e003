#include "gateway/auth/request_signer.h"

#include <fmt/format.h>

#include <algorithm>

namespace picket::gateway {
namespace {

AccessKey make_access_key(const std::string& id, const std::string& secret) {
  proto::AccessKey key;
  key.set_id(id);
  key.set_secret(secret);
  return AccessKey(key);
}

std::string join_header_names(const FieldList& headers) {
  std::vector<std::string_view> names;
  for (const Field& header : headers) names.push_back(header.name);
  std::ranges::sort(names);
  return fmt::to_string(fmt::join(names, ";"));
}

}  // namespace

std::string format_request_head(const Request& request) {
  std::string head = request.method + ' ' + request.encoded_path;
  char separator = '?';
  for (const auto& [name, value] : request.query) {
    head += fmt::format("{}{}={}", std::exchange(separator, '&'), encode_uri(name, UriPart::kQuery),
                        encode_uri(value, UriPart::kQuery));
  }
  head += " HTTP/1.1\r\n";
  for (const auto& [name, value] : request.headers) {
    head.append(name).append(": ").append(value).append("\r\n");
  }
  return head;
}

RequestSigner::RequestSigner(const std::string& access_key_id, const std::string& secret,
                             std::string region)
    : key_(make_access_key(access_key_id, secret)), region_(std::move(region)) {}

std::string RequestSigner::make_scope(const std::string& compact_time) const {
  return fmt::format("{}/{}/s3/aws4_request", compact_time.substr(0, compact_time.find('T')),
                     region_);
}

std::string RequestSigner::compute_signature(const Request& request, const SignatureClaim& claim) {
  return encode_hex(
      key_.get_signing_key(claim.scope)->sign_message(make_v4_message(request, claim)));
}

void RequestSigner::sign_request(Request& request, std::string_view host, WallTime time) {
  const std::string compact_time = format_compact_time(time);
  FieldList& headers = request.headers;
  headers.add_field("host", std::string(host));
  headers.add_field("x-amz-date", compact_time);
  if (!headers.contains("x-amz-content-sha256")) {
    headers.add_field("x-amz-content-sha256", std::string(kUnsignedPayload));
  }
  const std::string names = join_header_names(headers);
  const std::string scope = make_scope(compact_time);
  const std::string signature =
      compute_signature(request, {.time = compact_time, .scope = scope, .signed_headers = names});
  headers.add_field("authorization",
                    fmt::format("{} Credential={}/{}, SignedHeaders={}, Signature={}", kV4Algorithm,
                                key_.get_id(), scope, names, signature));
}

void RequestSigner::presign_request(Request& request, std::string_view host, WallTime time,
                                    std::chrono::seconds lifetime) {
  const std::string compact_time = format_compact_time(time);
  request.headers.add_field("host", std::string(host));
  const std::string names = join_header_names(request.headers);
  const std::string scope = make_scope(compact_time);
  FieldList& query = request.query;
  query.add_field("X-Amz-Algorithm", std::string(kV4Algorithm));
  query.add_field("X-Amz-Credential", key_.get_id() + '/' + scope);
  query.add_field("X-Amz-Date", compact_time);
  query.add_field("X-Amz-Expires", std::to_string(lifetime.count()));
  query.add_field("X-Amz-SignedHeaders", names);
  const SignatureClaim claim{
      .is_presigned = true, .time = compact_time, .scope = scope, .signed_headers = names};
  query.add_field("X-Amz-Signature", compute_signature(request, claim));
}

}  // namespace picket::gateway
