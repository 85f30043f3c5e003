// The buckets' CORS rules. Each bucket's are one object of kConfigurationBucket, named after the
// bucket's id, which a later bucket of the same name does not have.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/client_core.h"
#include "gateway/task.h"

namespace picket::gateway {

inline constexpr size_t kMaxCorsBytes = size_t{64} << 10;

struct CorsRule {
  std::string id;
  std::vector<std::string> allowed_origins;
  std::vector<std::string> allowed_methods;
  std::vector<std::string> allowed_headers;
  std::vector<std::string> exposed_headers;
  std::optional<uint32_t> max_age_s;
};

using CorsRules = std::vector<CorsRule>;

// Throws S3Error.
CorsRules parse_cors_rules(std::string_view document);
std::string format_cors_rules(const CorsRules& rules);
// `headers` is the value of Access-Control-Request-Headers.
const CorsRule* find_cors_rule(const CorsRules& rules, std::string_view origin,
                               std::string_view method, std::string_view headers);

// Looks in the client's current map.
std::optional<BucketId> find_bucket_id(const ClientCore& client, std::string_view name);

// One thread's access to the stored rules. The tasks throw S3Error.
class CorsStore {
 public:
  static constexpr Duration kCacheLifetime = std::chrono::seconds(1);

  CorsStore(Runtime& runtime, ClientCore& client) : runtime_(runtime), client_(client) {}

  // May be kCacheLifetime old, or older while the rules cannot be read. Does not throw.
  Task<std::shared_ptr<const CorsRules>> get_cached_rules(const std::string& bucket);
  Task<CorsRules> read_rules(BucketId bucket);
  // Empty `rules` delete the object.
  Task<> write_rules(BucketId bucket, const CorsRules& rules);
  // For a deleted bucket. A failure leaves an unused object.
  void discard_rules(BucketId bucket);

 private:
  struct CacheEntry {
    std::shared_ptr<const CorsRules> rules;
    TimePoint expiry;
  };

  Runtime& runtime_;
  ClientCore& client_;
  std::map<BucketId, CacheEntry> cache_;
};

}  // namespace picket::gateway
