#include "gateway/operations/feature_check.h"

#include <algorithm>

#include "gateway/protocol/checksums.h"
#include "gateway/protocol/s3_error.h"
#include "gateway/protocol/text.h"

namespace picket::gateway {
namespace {

// These are handled for every operation, or mean nothing to it.
constexpr std::string_view kCommonHeaders =
    "x-amz-date x-amz-content-sha256 x-amz-meta-* x-amz-sdk-checksum-algorithm "
    "x-amz-checksum-mode x-amz-checksum-algorithm x-amz-checksum-type x-amz-trailer "
    "x-amz-decoded-content-length x-amz-user-agent x-amz-api-version x-amz-te "
    "x-amz-request-payer x-amz-optional-object-attributes x-amz-tagging-directive "
    "x-amz-object-annotation-directive x-amz-expected-bucket-owner "
    "x-amz-source-expected-bucket-owner";

// The values that ask for what the gateway does anyway. These storage classes promise no more than
// STANDARD, and tools copy them from another store's objects.
constexpr auto kNeutralValues = std::to_array<std::pair<std::string_view, std::string_view>>(
    {{"x-amz-storage-class", "STANDARD"},
     {"x-amz-storage-class", "REDUCED_REDUNDANCY"},
     {"x-amz-storage-class", "STANDARD_IA"},
     {"x-amz-storage-class", "ONEZONE_IA"},
     {"x-amz-storage-class", "INTELLIGENT_TIERING"},
     {"x-amz-storage-class", "GLACIER_IR"},
     {"x-amz-tagging", ""},
     {"x-amz-bucket-object-lock-enabled", "false"},
     {"x-amz-object-ownership", "BucketOwnerEnforced"}});

bool is_acl_field(std::string_view name) {
  return name == "x-amz-acl" || name.starts_with("x-amz-grant-");
}

void check_field(std::string_view name, std::string_view value, std::string_view specific_names) {
  if (!name.starts_with("x-amz-") && !name.starts_with("if-") && name != "content-range") return;
  if (is_listed(kCommonHeaders, name) || is_cdn_header(name) || is_listed(specific_names, name) ||
      std::ranges::count(kChecksumKinds, name, &ChecksumKind::header) > 0 ||
      std::ranges::count(kNeutralValues, std::pair(name, value)) > 0) {
    return;
  }
  if (is_acl_field(name)) return check_acl_field(name, value, kAclNotSupported);
  // The value may be an encryption key.
  throw_s3_error(kNotImplemented, "{:?} is not supported with this value or operation", name);
}

}  // namespace

bool is_listed(std::string_view names, std::string_view name) {
  while (!names.empty()) {
    const std::string_view item = take_until(names, ' ');
    if (item.ends_with('*') ? name.starts_with(item.substr(0, item.size() - 1)) : name == item) {
      return true;
    }
  }
  return false;
}

void check_acl_field(std::string_view name, std::string_view value, const ErrorKind& refusal) {
  if (!is_acl_field(name)) return;
  if (name == "x-amz-acl") {
    if (value.empty() || is_listed("private bucket-owner-full-control", value)) return;
    if (!is_listed("public-read public-read-write authenticated-read aws-exec-read "
                   "bucket-owner-read log-delivery-write",
                   value)) {
      throw_s3_error(kInvalidArgument, "x-amz-acl {:?} is not a canned ACL", value);
    }
  }
  throw_s3_error(refusal, "{:?} is {:?}, but the bucket does not allow ACLs; use a bucket policy",
                 name, value);
}

void check_header_features(const FieldList& headers, std::string_view operation_headers) {
  for (const auto& [name, value] : headers) check_field(name, value, operation_headers);
}

void check_form_features(const FieldList& fields) {
  for (const auto& [name, value] : fields) {
    check_field(name == "acl" ? "x-amz-" + name : name, value,
                "x-amz-algorithm x-amz-credential x-amz-signature");
  }
}

}  // namespace picket::gateway
