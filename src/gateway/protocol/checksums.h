// S3's names for checksums, and the verification of a payload against those that a request states.
// Every function throws S3Error for bad input.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>

#include "gateway/protocol/digest.h"
#include "gateway/protocol/request.h"

namespace picket::gateway {

struct ChecksumKind {
  Algorithm algorithm;
  std::string_view name;
  std::string_view header;  // Also the trailer and the form field.
  std::string_view element;
};

inline constexpr std::array<ChecksumKind, 5> kChecksumKinds{
    {{Algorithm::kCrc32, "CRC32", "x-amz-checksum-crc32", "ChecksumCRC32"},
     {Algorithm::kCrc32c, "CRC32C", "x-amz-checksum-crc32c", "ChecksumCRC32C"},
     {Algorithm::kCrc64Nvme, "CRC64NVME", "x-amz-checksum-crc64nvme", "ChecksumCRC64NVME"},
     {Algorithm::kSha1, "SHA1", "x-amz-checksum-sha1", "ChecksumSHA1"},
     {Algorithm::kSha256, "SHA256", "x-amz-checksum-sha256", "ChecksumSHA256"}}};

struct Checksum {
  const ChecksumKind* kind = nullptr;  // Null if there is none.
  std::string value;                   // In base64. A composite one ends in "-PART_COUNT".

  [[nodiscard]] std::string_view get_type() const {
    return value.find('-') == std::string::npos ? "FULL_OBJECT" : "COMPOSITE";
  }
};

// Returns null for an empty `name`.
const ChecksumKind* parse_checksum_kind(std::string_view name);
// Returns the one checksum among `fields`, if any.
Checksum find_checksum(const FieldList& fields);
// Decodes the value of Content-MD5.
std::string parse_md5(std::string_view text);

// What a request states about its payload.
struct ExpectedDigests {
  std::optional<std::string> md5;
  Checksum checksum;  // With an empty value, it is computed and not compared.
  bool has_trailer = false;

  static ExpectedDigests from_fields(const FieldList& fields);
  static ExpectedDigests from_request(const Request& request);
};

struct PayloadDigests {
  std::string etag;  // Without quotes.
  Checksum checksum;
};

class PayloadVerifier {
 public:
  explicit PayloadVerifier(ExpectedDigests expected);

  void add_bytes(std::string_view bytes);
  PayloadDigests verify_payload(const FieldList& trailers);

 private:
  ExpectedDigests expected_;
  Digest md5_{Algorithm::kMd5};
  std::optional<Digest> checksum_;
};

}  // namespace picket::gateway
