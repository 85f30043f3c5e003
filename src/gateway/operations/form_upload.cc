// PostObject: an upload from an HTML form, authorized by a signed policy.
#include "client/objects/gateway_metadata.h"
#include "gateway/auth/authorization.h"
#include "gateway/auth/form_policy.h"
#include "gateway/operations/feature_check.h"
#include "gateway/operations/operations.h"
#include "gateway/protocol/form_parser.h"
#include "gateway/protocol/tags.h"
#include "gateway/transfer/storage.h"

namespace picket::gateway {
namespace {

class FormFile final : public ByteSource {
 public:
  FormFile(Payload& form, FormParser& parser, const SizeLimits& limits,
           std::string_view content_sha256)
      : form_(form),
        parser_(parser),
        limits_(limits),
        expected_sha256_(decode_hex(content_sha256)) {
    if (content_sha256 != kUnsignedPayload) sha256_.emplace(Algorithm::kSha256);
  }

  Task<std::string_view> read_bytes() override {
    while (true) {
      const std::string_view bytes = parser_.take_file_bytes();
      size_ += bytes.size();
      if (size_ > limits_.maximum) {
        throw_s3_error(kEntityTooLarge, "the policy allows at most {} bytes", limits_.maximum);
      }
      if (!bytes.empty()) {
        if (sha256_) sha256_->add_bytes(bytes);
        co_return bytes;
      }
      const std::string_view input = co_await form_.read_bytes();
      if (input.empty()) break;
      parser_.add_bytes(input);
    }
    if (!parser_.is_file_complete()) throw_s3_error(kMalformedForm, "the file has no end boundary");
    if (size_ < limits_.minimum) {
      throw_s3_error(kEntityTooSmall, "the policy needs at least {} bytes", limits_.minimum);
    }
    if (sha256_ && sha256_->finish_digest() != expected_sha256_) {
      throw_s3_error(kPayloadHashMismatch,
                     "the SHA-256 of the file is not the field x-amz-content-sha256");
    }
    co_return std::string_view();
  }

  [[nodiscard]] uint64_t get_max_size() const override { return form_.get_max_size(); }

 private:
  Payload& form_;
  FormParser& parser_;
  SizeLimits limits_;
  std::optional<std::string> expected_sha256_;
  std::optional<Digest> sha256_;
  uint64_t size_ = 0;
};

// In a header, a digest could be that of the file or that of the whole form.
void reject_digest_headers(const Request& request) {
  const ExpectedDigests expected = ExpectedDigests::from_request(request);
  if (!expected.md5 && expected.checksum.kind == nullptr) return;
  throw_s3_error(kNotImplemented,
                 "a form upload takes Content-MD5 and checksums as form fields, not as headers");
}

Task<> authenticate_form(Exchange& exchange, const FieldList& fields) {
  const std::string_view policy = fields.get_value("policy");
  SignatureClaim claim;
  claim.is_v4 = fields.contains("x-amz-signature");
  claim.signature = fields.get_value(claim.is_v4 ? "x-amz-signature" : "signature");
  if (policy.empty() || claim.signature.empty()) {
    const bool is_anonymous = policy.empty() && claim.signature.empty();
    throw_s3_error(is_anonymous ? kAccessDenied : kInvalidArgument,
                   "the form has no policy with a signature");
  }
  if (claim.is_v4) {
    if (fields.get_value("x-amz-algorithm") != kV4Algorithm) {
      throw_s3_error(kInvalidArgument, "x-amz-algorithm must be {}", kV4Algorithm);
    }
    claim.time = fields.get_value("x-amz-date");
    parse_credential(fields.get_value("x-amz-credential"), claim);
  } else {
    claim.access_key_id = fields.get_value("awsaccesskeyid");
  }
  const auto key = co_await exchange.services.cache.find_key(claim.access_key_id);
  check_signature(claim.signature,
                  claim.is_v4 ? encode_hex(key->get_signing_key(claim.scope)->sign_message(policy))
                              : key->sign_v2(policy));
  exchange.access_key = key;
  key->check_expiry(exchange.get_wall_time());
}

// The policy applies to the fields with the file's name filled in.
FieldList expand_fields(const FormParser& parser) {
  constexpr std::string_view kVariable = "${filename}";
  const std::string& file_name = parser.get_file_name();
  FieldList fields;
  size_t added_bytes = 0;
  for (const auto& [name, value] : parser.get_fields()) {
    std::string expanded_value;
    std::string_view rest = value;
    for (size_t offset = rest.find(kVariable); offset != std::string_view::npos;
         offset = rest.find(kVariable)) {
      check_key_length(file_name);
      added_bytes += file_name.size();
      if (added_bytes > FormParser::kMaxFieldBytes) {
        throw_s3_error(kMalformedForm, "the expansions of {} exceed {} bytes", kVariable,
                       FormParser::kMaxFieldBytes);
      }
      expanded_value.append(rest.substr(0, offset)).append(file_name);
      rest.remove_prefix(offset + kVariable.size());
    }
    fields.add_field(name, expanded_value.append(rest));
  }
  return fields;
}

void report_upload(Exchange& exchange, const FieldList& fields, const PayloadDigests& digests) {
  const Request& request = exchange.request;
  const std::string etag = quote_etag(digests.etag);
  exchange.add_header("ETag", etag);
  add_checksum_headers(exchange, digests.checksum);
  const std::string_view redirect =
      fields.find_value("success_action_redirect").value_or(fields.get_value("redirect"));
  if (!redirect.empty() && is_header_value(redirect)) {
    exchange.status = 303;
    exchange.add_header(
        "Location",
        fmt::format("{}{}bucket={}&key={}&etag={}", redirect,
                    redirect.find('?') == std::string_view::npos ? '?' : '&', request.bucket,
                    encode_uri(request.key, UriPart::kQuery), encode_uri(etag, UriPart::kQuery)));
    return;
  }
  exchange.add_header("Location", get_object_url(exchange));
  const std::string_view status = fields.get_value("success_action_status");
  exchange.status = status == "200" ? 200 : status == "201" ? 201 : 204;
  if (exchange.status != 201) return;
  XmlWriter document("PostResponse");
  document.add_element("Location", get_object_url(exchange))
      .add_element("Bucket", request.bucket)
      .add_parsable_key("Key", request.key)
      .add_element("ETag", etag);
  exchange.set_xml_body(document.finish_document());
}

}  // namespace

Task<> post_object(Exchange& exchange) {
  Request& request = exchange.request;
  FormParser parser(request.headers.get_value("content-type"));
  Payload form(exchange);
  while (!parser.has_reached_file()) {
    const std::string_view input = co_await form.read_bytes();
    if (input.empty()) throw_s3_error(kMalformedForm, "the form ends before the field \"file\"");
    parser.add_bytes(input);
  }
  const FieldList fields = expand_fields(parser);
  co_await authenticate_form(exchange, fields);
  const SizeLimits limits =
      check_form_policy(decode_base64(fields.get_value("policy")).value_or(""), request.bucket,
                        fields, exchange.get_wall_time());
  check_form_features(fields);
  check_expected_owner(exchange, fields);
  reject_digest_headers(request);
  request.key = fields.get_value("key");
  check_key_length(request.key);
  require_rights(exchange, kPutRight, request.bucket, request.key);
  StoreRequest store_request{.call_name = kPostCall};
  store_request.expected = ExpectedDigests::from_fields(fields);
  store_request.metadata = make_metadata(fields);
  if (const std::string_view tagging = fields.get_value("tagging"); !tagging.empty()) {
    store_request.tags = parse_tagging(tagging, kMaxTagCount);
  }
  FormFile file(form, parser, limits,
                fields.find_value("x-amz-content-sha256").value_or(kUnsignedPayload));
  const StoredPayload stored = co_await store_payload(exchange, file, store_request);
  report_upload(exchange, fields, stored.digests);
}

}  // namespace picket::gateway
