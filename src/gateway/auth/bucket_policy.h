// A bucket policy: the objects that may be read without an access key, and from where.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "gateway/auth/source_address.h"

namespace picket::gateway {

inline constexpr size_t kMaxPolicyBytes = size_t{20} << 10;

struct BucketPolicy {
  struct Resource {
    std::string bucket;
    std::string key;
    bool is_prefix = false;
  };

  struct Statement {
    [[nodiscard]] bool has_condition() const {
      return !allowed_sources.empty() || !excluded_sources.empty();
    }

    std::vector<Resource> resources;
    std::vector<IpRange> allowed_sources;  // Empty allows every address.
    std::vector<IpRange> excluded_sources;
  };

  // No condition holds for an unknown `source`.
  [[nodiscard]] bool allows_read(std::string_view bucket, std::string_view key,
                                 const std::optional<IpAddress>& source) const;
  // As in S3, a statement is public unless it allows only ranges of at most /8, or /32 in IPv6.
  [[nodiscard]] bool is_public() const;

  std::vector<Statement> statements;
};

// Throws S3Error unless every statement allows s3:GetObject to the principal "*" with no other
// condition than IpAddress and NotIpAddress on aws:SourceIp. Nothing in `document` is ignored.
BucketPolicy parse_bucket_policy(std::string_view document);
// Also accepts what release 0.2.0 stored: an Id or Sid of any type, and a NUL after the JSON.
BucketPolicy parse_stored_policy(std::string_view document);

}  // namespace picket::gateway
