// A bucket's public-access block. The monitors enforce it on the bucket's policy.
#pragma once

#include <string>
#include <string_view>

namespace picket::gateway {

struct PublicAccessBlock {
  // These two change nothing, because no ACL grants anything.
  bool blocks_public_acls = false;
  bool ignores_public_acls = false;
  bool blocks_public_policy = false;      // No public policy can be put.
  bool restricts_public_buckets = false;  // A public policy allows nothing.
};

// Throws S3Error.
PublicAccessBlock parse_public_access_block(std::string_view document);
std::string format_public_access_block(const PublicAccessBlock& block);

}  // namespace picket::gateway
