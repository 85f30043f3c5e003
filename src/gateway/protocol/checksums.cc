#include "gateway/protocol/checksums.h"

#include <algorithm>

#include "gateway/protocol/s3_error.h"
#include "gateway/protocol/text.h"

namespace picket::gateway {
namespace {

const ChecksumKind& parse_trailer_name(std::string_view name) {
  const auto* kind = std::ranges::find(kChecksumKinds, to_lower_case(name), &ChecksumKind::header);
  if (kind == kChecksumKinds.end()) {
    throw_s3_error(kNotImplemented, "the trailer {:?} is not supported", name);
  }
  return *kind;
}

void check_checksum_size(const Checksum& checksum) {
  const size_t size = get_digest_size(checksum.kind->algorithm);
  if (decode_base64(checksum.value).value_or("").size() == size) return;
  throw_s3_error(kInvalidRequest, "{} must be {} bytes in base64, not {:?}", checksum.kind->header,
                 size, checksum.value);
}

}  // namespace

const ChecksumKind* parse_checksum_kind(std::string_view name) {
  if (name.empty()) return nullptr;
  for (const ChecksumKind& kind : kChecksumKinds) {
    if (to_lower_case(kind.name) == to_lower_case(name)) return &kind;
  }
  throw_s3_error(kNotImplemented, "the checksum algorithm {:?} is not supported", name);
}

Checksum find_checksum(const FieldList& fields) {
  Checksum checksum;
  for (const ChecksumKind& kind : kChecksumKinds) {
    const std::optional<std::string_view> value = fields.find_value(kind.header);
    if (!value) continue;
    if (checksum.kind != nullptr) throw_s3_error(kInvalidRequest, "only one checksum is allowed");
    checksum = {&kind, std::string(*value)};
  }
  return checksum;
}

std::string parse_md5(std::string_view text) {
  std::string md5 = decode_base64(text).value_or("");
  if (md5.size() != get_digest_size(Algorithm::kMd5)) {
    throw_s3_error(kInvalidDigest, "Content-MD5 must be 16 bytes in base64, not {:?}", text);
  }
  return md5;
}

ExpectedDigests ExpectedDigests::from_fields(const FieldList& fields) {
  ExpectedDigests expected{.checksum = find_checksum(fields)};
  if (const auto md5 = fields.find_value("content-md5")) expected.md5 = parse_md5(*md5);
  if (expected.checksum.kind != nullptr) {
    check_checksum_size(expected.checksum);
  } else {
    expected.checksum.kind =
        parse_checksum_kind(fields.find_value("x-amz-checksum-algorithm")
                                .value_or(fields.get_value("x-amz-sdk-checksum-algorithm")));
  }
  return expected;
}

ExpectedDigests ExpectedDigests::from_request(const Request& request) {
  ExpectedDigests expected = from_fields(request.headers);
  Checksum& checksum = expected.checksum;
  // By default, the JavaScript SDK presigns a PUT with the CRC32 of the empty body that it has at
  // that time. It adds x-amz-sdk-checksum-algorithm only if its caller has given no checksum.
  if (request.query.get_value("x-amz-sdk-checksum-algorithm") == "CRC32" &&
      request.query.get_value("x-amz-checksum-crc32") ==
          encode_base64(compute_digest(Algorithm::kCrc32, ""))) {
    checksum.value.clear();
  }
  if (const auto trailer = request.headers.find_value("x-amz-trailer")) {
    if (!checksum.value.empty()) throw_s3_error(kInvalidRequest, "only one checksum is allowed");
    checksum.kind = &parse_trailer_name(*trailer);
    expected.has_trailer = true;
  }
  return expected;
}

PayloadVerifier::PayloadVerifier(ExpectedDigests expected) : expected_(std::move(expected)) {
  if (expected_.checksum.kind != nullptr) checksum_.emplace(expected_.checksum.kind->algorithm);
}

void PayloadVerifier::add_bytes(std::string_view bytes) {
  md5_.add_bytes(bytes);
  if (checksum_) checksum_->add_bytes(bytes);
}

PayloadDigests PayloadVerifier::verify_payload(const FieldList& trailers) {
  const std::string md5 = md5_.finish_digest();
  if (expected_.md5 && expected_.md5 != md5) {
    throw_s3_error(kBadDigest, "the MD5 of the body is {}, which is not Content-MD5",
                   encode_base64(md5));
  }
  Checksum& expected = expected_.checksum;
  const Checksum trailer = find_checksum(trailers);
  if (trailer.kind != (expected_.has_trailer ? expected.kind : nullptr)) {
    throw_s3_error(kInvalidRequest, "the body's trailer is not the one that x-amz-trailer names");
  }
  if (trailer.kind != nullptr) check_checksum_size(expected = trailer);
  PayloadDigests digests{encode_hex(md5)};
  if (!checksum_) return digests;
  digests.checksum = {expected.kind, encode_base64(checksum_->finish_digest())};
  if (!expected.value.empty() && expected.value != digests.checksum.value) {
    throw_s3_error(kBadDigest, "the {} of the body is {}, not {}", expected.kind->name,
                   digests.checksum.value, expected.value);
  }
  return digests;
}

}  // namespace picket::gateway
