#include "gateway/auth/signature.h"

#include <algorithm>
#include <array>
#include <map>
#include <set>

#include "config/config_file.h"
#include "gateway/auth/unsigned_headers.h"
#include "gateway/operations/feature_check.h"
#include "gateway/protocol/s3_error.h"

namespace picket::gateway {
namespace {

using namespace std::string_view_literals;
using std::chrono::seconds;

constexpr uint64_t kMaxPresignedSeconds = 7 * 24 * 3600;
// The parameters that version 2 leaves unsigned. All but x-id and attributes select what a listing
// returns. GetObjectAttributes also needs a header, which is signed.
constexpr std::array kV2UnsignedParameters{
    "bucket-region"sv, "continuation-token"sv, "delimiter"sv,   "encoding-type"sv,
    "fetch-owner"sv,   "key-marker"sv,         "list-type"sv,   "marker"sv,
    "max-buckets"sv,   "max-keys"sv,           "max-parts"sv,   "max-uploads"sv,
    "prefix"sv,        "part-number-marker"sv, "start-after"sv, "upload-id-marker"sv,
    "x-id"sv,          "version-id-marker"sv,  "attributes"sv};
// mc leaves these unsigned too. They have no effect, so a URL's holder gains nothing by them.
constexpr std::array kMinioParameters{"metadata"sv, "withUpdatedAt"sv};

bool contains(const auto& names, std::string_view name) {
  return std::ranges::find(names, name) != names.end();
}

std::string hash_to_hex(std::string_view text) {
  return encode_hex(compute_digest(Algorithm::kSha256, text));
}

void check_clock_skew(std::optional<WallSeconds> time, WallSeconds now) {
  if (!time) throw_s3_error(kAccessDenied, "the request needs a valid x-amz-date or Date header");
  if (std::chrono::abs(*time - now) <= kMaxClockSkew) return;
  throw_s3_error(kTimeTooSkewed, "the request's time is {} s from the gateway's; the limit is {} s",
                 (*time - now).count(), kMaxClockSkew.count());
}

[[noreturn]] void refuse_expired_url() { throw_s3_error(kAccessDenied, "Request has expired"); }

std::optional<WallSeconds> find_v4_time(const FieldList& headers) {
  if (const auto text = headers.find_value("x-amz-date")) return parse_compact_time(*text);
  const std::string_view text = headers.get_value("date");
  const std::optional<WallSeconds> time = parse_http_time(text);
  return time ? time : parse_compact_time(text);
}

SignatureClaim parse_v4_header(const Request& request, std::string_view fields, WallSeconds now) {
  const std::optional<WallSeconds> time = find_v4_time(request.headers);
  check_clock_skew(time, now);
  SignatureClaim claim{.time = format_compact_time(time.value_or(now))};
  std::string_view credential;
  while (!fields.empty()) {
    std::string_view value = trim_whitespace(take_until(fields, ','));
    const std::string_view name = take_until(value, '=');
    if (name == "Credential") credential = value;
    if (name == "SignedHeaders") claim.signed_headers = value;
    if (name == "Signature") claim.signature = value;
  }
  parse_credential(credential, claim);
  if (!request.headers.contains("x-amz-content-sha256")) {
    throw_s3_error(kInvalidRequest, "the header x-amz-content-sha256 is required");
  }
  return claim;
}

SignatureClaim parse_v4_query(const FieldList& query, WallSeconds now) {
  SignatureClaim claim{.is_presigned = true,
                       .signature = query.get_value("X-Amz-Signature"),
                       .time = std::string(query.get_value("X-Amz-Date")),
                       .signed_headers = query.get_value("X-Amz-SignedHeaders")};
  const std::optional<WallSeconds> time = parse_compact_time(claim.time);
  const auto lifetime_s = parse_unsigned<uint64_t>(query.get_value("X-Amz-Expires"));
  if (query.get_value("X-Amz-Algorithm") != kV4Algorithm || !time || !lifetime_s ||
      *lifetime_s > kMaxPresignedSeconds) {
    throw_s3_error(kMalformedQueryAuthorization,
                   "the URL needs X-Amz-Algorithm={}, X-Amz-Date, and X-Amz-Expires up to {}",
                   kV4Algorithm, kMaxPresignedSeconds);
  }
  if (*time > now + kMaxClockSkew) throw_s3_error(kAccessDenied, "Request is not valid yet");
  if (now > *time + seconds(*lifetime_s)) refuse_expired_url();
  parse_credential(query.get_value("X-Amz-Credential"), claim);
  return claim;
}

SignatureClaim parse_v2_header(const FieldList& headers, std::string_view text, WallSeconds now) {
  const auto amazon_time = headers.find_value("x-amz-date");
  const std::string_view time = headers.get_value("date");
  check_clock_skew(parse_http_time(amazon_time.value_or(time)), now);
  const std::string_view id = take_until(text, ':');
  return {.is_v4 = false,
          .access_key_id = id,
          .signature = text,
          .time = std::string(amazon_time ? "" : time)};
}

SignatureClaim parse_v2_query(const FieldList& query, WallSeconds now) {
  const auto expiry = parse_unsigned<uint64_t>(query.get_value("Expires"));
  if (!expiry) throw_s3_error(kAccessDenied, "the URL needs Expires, in seconds since 1970");
  if (std::cmp_greater(now.time_since_epoch().count(), *expiry)) refuse_expired_url();
  return {.is_v4 = false,
          .is_presigned = true,
          .access_key_id = query.get_value("AWSAccessKeyId"),
          .signature = query.get_value("Signature"),
          .time = std::string(query.get_value("Expires"))};
}

void append_canonical_query(std::string& text, const Request& request) {
  std::multiset<std::pair<std::string, std::string>> parameters;
  const auto add_parameter = [&](const Field& parameter) {
    if (parameter.name == "X-Amz-Signature") return;
    parameters.emplace(encode_uri(parameter.name, UriPart::kQuery),
                       encode_uri(parameter.value, UriPart::kQuery));
  };
  std::ranges::for_each(request.query, add_parameter);
  std::ranges::for_each(request.ignored_parameters, add_parameter);
  for (const auto& [name, value] : parameters) text.append(name).append("=").append(value) += '&';
  if (!parameters.empty()) text.pop_back();
}

void append_canonical_headers(std::string& text, const Request& request,
                              std::string_view signed_headers) {
  const FieldList& headers = request.headers;
  const std::vector<std::string_view> names = split_items(signed_headers, ';');
  // The order also excludes repeated names, which would multiply the size of `text`.
  if (!contains(names, "host") ||
      std::ranges::adjacent_find(names, std::greater_equal()) != names.end()) {
    throw_s3_error(kAccessDenied, "the signed headers must be sorted and must include host");
  }
  for (const std::string_view name : names) {
    text.append(name) += ':';
    for (const char character : headers.get_value(name)) {
      const bool is_space = character == ' ' || character == '\t';
      if (!is_space || text.back() != ' ') text += is_space ? ' ' : character;
    }
    text += '\n';
  }
}

bool is_v2_subresource(const Request& request, std::string_view name) {
  return !is_header_parameter(request, name) && !is_signature_parameter(request, name) &&
         !contains(kV2UnsignedParameters, name) && !contains(kMinioParameters, name);
}

// Whether "NAME=VALUE" could also be the signed text of other `operation_parameters`.
bool is_ambiguous(const Field& parameter, std::string_view operation_parameters) {
  if (parameter.name.find_first_of("&=") != std::string::npos) return true;
  std::string_view rest = parameter.value;
  take_until(rest, '&');
  while (!rest.empty()) {
    std::string_view item = take_until(rest, '&');
    if (is_listed(operation_parameters, take_until(item, '='))) return true;
  }
  return false;
}

// An empty `response-` override is signed as "NAME=" if `has_override_separator`, else as "NAME".
std::string make_v2_message(const Request& request, const SignatureClaim& claim,
                            std::string_view path, bool has_override_separator = false) {
  std::map<std::string, std::string_view> headers;
  std::map<std::string_view, std::string_view> subresources;
  for (const auto& [name, value] : request.headers) {
    if (name.starts_with(kAmazonPrefix) && !is_cdn_header(name)) headers[name] = value;
  }
  for (const auto& [name, value] : request.query) {
    if (is_v2_subresource(request, name)) subresources[name] = value;
  }
  std::string text =
      fmt::format("{}\n{}\n{}\n{}\n", request.method, request.headers.get_value("content-md5"),
                  request.headers.get_value("content-type"), claim.time);
  for (const auto& [name, value] : headers) text += fmt::format("{}:{}\n", name, value);
  text += path;
  char separator = '?';
  for (const auto& [name, value] : subresources) {
    const bool has_value =
        !value.empty() || (has_override_separator && name.starts_with("response-"));
    text +=
        fmt::format("{}{}{}{}", std::exchange(separator, '&'), name, has_value ? "=" : "", value);
  }
  return text;
}

void verify_v2_signature(const Request& request, const SignatureClaim& claim,
                         const AccessKey& key) {
  const std::string path =
      (request.is_virtual_host ? "/" + encode_uri(request.bucket, UriPart::kPath) : "") +
      request.encoded_path;
  const std::string expected = key.sign_v2(make_v2_message(request, claim, path));
  if (is_same_signature(claim.signature, expected)) return;
  // botocore signs "/BUCKET/" and requests "/BUCKET". It also signs the "=" of an empty override.
  const bool is_bucket = request.key.empty() && !path.ends_with('/');
  check_signature(claim.signature,
                  key.sign_v2(make_v2_message(request, claim, is_bucket ? path + "/" : path,
                                              /*has_override_separator=*/true)));
}

}  // namespace

ChunkVerifier::ChunkVerifier(std::shared_ptr<Hmac> signing_key, const SignatureClaim& claim)
    : signing_key_(std::move(signing_key)),
      time_and_scope_(fmt::format("{}\n{}", claim.time, claim.scope)),
      previous_signature_(claim.signature) {}

void ChunkVerifier::verify_chunk(std::string_view data_sha256, std::string_view signature) {
  verify_next("PAYLOAD", fmt::format("{}\n{}", hash_to_hex(""), encode_hex(data_sha256)),
              signature);
}

void ChunkVerifier::verify_trailers(const FieldList& trailers) {
  constexpr std::string_view kSignatureName = "x-amz-trailer-signature";
  std::string text;
  for (const auto& [name, value] : trailers) {
    if (name != kSignatureName) text += fmt::format("{}:{}\n", name, value);
  }
  verify_next("TRAILER", hash_to_hex(text), trailers.get_value(kSignatureName));
}

void ChunkVerifier::verify_next(std::string_view kind, std::string_view hashes,
                                std::string_view signature) {
  previous_signature_ = encode_hex(signing_key_->sign_message(fmt::format(
      "{}-{}\n{}\n{}\n{}", kV4Algorithm, kind, time_and_scope_, previous_signature_, hashes)));
  check_signature(signature, previous_signature_);
}

bool has_signature(const Request& request) {
  return request.headers.contains("authorization") || request.query.contains("X-Amz-Signature") ||
         request.query.contains("Signature");
}

SignatureClaim parse_signature_claim(const Request& request, WallSeconds now) {
  std::optional<std::string_view> header = request.headers.find_value("authorization");
  const bool has_v4_query = request.query.contains("X-Amz-Signature");
  const bool has_v2_query = request.query.contains("Signature");
  if (int{header.has_value()} + int{has_v4_query} + int{has_v2_query} > 1) {
    throw_s3_error(kInvalidArgument, "the request has more than one signature");
  }
  if (has_v4_query) return parse_v4_query(request.query, now);
  if (has_v2_query) return parse_v2_query(request.query, now);
  if (!header) throw_s3_error(kAccessDenied, "the request is not signed");
  // A presigned URL's signature is also valid in a header, where X-Amz-Expires would not apply.
  for (const std::string_view name : kV4Parameters) {
    if (!request.query.contains(name)) continue;
    throw_s3_error(kAccessDenied, "the parameter {} excludes the header Authorization", name);
  }
  const std::string_view scheme = take_until(*header, ' ');
  if (scheme == kV4Algorithm) return parse_v4_header(request, *header, now);
  if (scheme == "AWS") return parse_v2_header(request.headers, *header, now);
  throw_s3_error(kInvalidArgument, "the Authorization scheme must be {} or AWS", kV4Algorithm);
}

void parse_credential(std::string_view credential, SignatureClaim& claim) {
  claim.access_key_id = take_until(credential, '/');
  claim.scope = credential;
  const std::string_view date = take_until(credential, '/');
  take_until(credential, '/');  // Any region is accepted.
  if (date != claim.time.substr(0, claim.time.find('T')) || credential != "s3/aws4_request") {
    throw_s3_error(claim.is_presigned ? kMalformedQueryAuthorization : kMalformedAuthorization,
                   "the credential must be ID/DATE/REGION/s3/aws4_request, with the date of "
                   "the request");
  }
}

void check_v2_parameters(const Request& request, const SignatureClaim& claim,
                         std::string_view operation_parameters) {
  // The holder could also have removed such a parameter, so its absence proves nothing.
  for (const std::string_view name : kV2UnsignedParameters) {
    if (!claim.is_presigned || !is_listed(operation_parameters, name)) continue;
    throw_s3_error(kInvalidRequest,
                   "signature version 2 does not cover this operation's parameter {:?}; presign "
                   "the URL with signature version 4 ({})",
                   name, kV4Algorithm);
  }
  // Version 2 signs the decoded values, so the holder could merge one parameter into another.
  for (const Field& parameter : request.query) {
    if (!is_v2_subresource(request, parameter.name) ||
        !is_ambiguous(parameter, operation_parameters))
      continue;
    throw_s3_error(kInvalidRequest,
                   "signature version 2 cannot tell the value of {:?} from two parameters; use "
                   "signature version 4 ({})",
                   parameter.name, kV4Algorithm);
  }
}

std::string make_v4_message(const Request& request, const SignatureClaim& claim) {
  constexpr size_t kTypicalBytes = 512;
  std::string text;
  text.reserve(kTypicalBytes);
  text.append(request.method) += '\n';
  text += encode_uri(decode_uri(request.encoded_path), UriPart::kPath);
  text += '\n';
  append_canonical_query(text, request);
  text += '\n';
  append_canonical_headers(text, request, claim.signed_headers);
  text.append("\n").append(claim.signed_headers) += '\n';
  text += claim.is_presigned
              ? request.query.find_value("X-Amz-Content-Sha256").value_or(kUnsignedPayload)
              : request.headers.get_value("x-amz-content-sha256");
  return fmt::format("{}\n{}\n{}\n{}", kV4Algorithm, claim.time, claim.scope, hash_to_hex(text));
}

void verify_signature(const Request& request, const SignatureClaim& claim, AccessKey& key) {
  check_unsigned_headers(request, claim);
  if (!claim.is_v4) return verify_v2_signature(request, claim, key);
  const std::string message = make_v4_message(request, claim);
  check_signature(claim.signature,
                  encode_hex(key.get_signing_key(claim.scope)->sign_message(message)));
}

void check_signature(std::string_view actual, std::string_view expected) {
  if (is_same_signature(actual, expected)) return;
  throw_s3_error(kSignatureMismatch,
                 "the signature does not match; check the secret key and the signed fields");
}

}  // namespace picket::gateway
