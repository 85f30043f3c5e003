// Lets a request that changes nothing run while the copy of the keys and documents is verified.
//
// The request is authorized by the unverified copy. Its outcome, also an error, counts only if
// finish() then shows that this same copy was current after the request's arrival. Otherwise the
// outcome is discarded, and the request runs again with ConfigurationCache::verify_copy().
#pragma once

#include "gateway/configuration/configuration_cache.h"

namespace picket::gateway {

class DeferredCheck {
 public:
  // Empty if the copy is already in doubt.
  static std::optional<DeferredCheck> try_start(ConfigurationCache& cache);

  // These return null unless the copy has a key that is not suspended, or a valid or absent
  // document.
  [[nodiscard]] std::shared_ptr<AccessKey> find_key(std::string_view id) const;
  [[nodiscard]] DocumentPointer find_document(BucketId bucket, proto::DocumentKind kind) const;

  // Whether finish() would return true at once.
  [[nodiscard]] bool has_succeeded() const;
  // The check must outlive the task.
  Task<bool> finish() const;

 private:
  explicit DeferredCheck(ConfigurationCache& cache)
      : cache_(&cache), version_(cache.version_), sequence_(cache.lease_.start_check()) {}

  ConfigurationCache* cache_;
  std::optional<uint64_t> version_;
  uint64_t sequence_;
};

}  // namespace picket::gateway
