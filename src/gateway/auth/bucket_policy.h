// A bucket policy: the objects that everyone may read.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace picket::gateway {

inline constexpr size_t kMaxPolicyBytes = size_t{20} << 10;

struct BucketPolicy {
  struct Resource {
    std::string bucket;
    std::string key;
    bool is_prefix = false;
  };

  [[nodiscard]] bool allows_read(std::string_view bucket, std::string_view key) const;

  std::vector<Resource> resources;
};

// Throws S3Error unless every statement allows s3:GetObject to the principal "*" without a
// condition. Nothing in `document` is ignored.
BucketPolicy parse_bucket_policy(std::string_view document);
// Also accepts what release 0.2.0 stored: an Id or Sid of any type, and a NUL after the JSON.
BucketPolicy parse_stored_policy(std::string_view document);

}  // namespace picket::gateway
