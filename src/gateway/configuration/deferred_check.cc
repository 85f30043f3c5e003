#include "gateway/configuration/deferred_check.h"

namespace picket::gateway {

std::optional<DeferredCheck> DeferredCheck::try_start(ConfigurationCache& cache) {
  const bool is_current =
      !cache.is_outdated() &&
      (cache.is_fresh() || (cache.are_monitors_silent_ && cache.lease_.is_valid()));
  return is_current ? std::optional(DeferredCheck(cache)) : std::nullopt;
}

std::shared_ptr<AccessKey> DeferredCheck::find_key(std::string_view id) const {
  const auto found = cache_->keys_.find(id);
  return found == cache_->keys_.end() ? nullptr : found->second;
}

DocumentPointer DeferredCheck::find_document(BucketId bucket, proto::DocumentKind kind) const {
  if (!cache_->documents_) return nullptr;
  const auto found = cache_->documents_->find({bucket, kind});
  if (found == cache_->documents_->end()) return parse_document(kind, {});
  return found->second.document->parse_error ? nullptr : found->second.document;
}

bool DeferredCheck::has_succeeded() const {
  return cache_->lease_.is_verified(sequence_) &&
         (cache_->version_ == version_ || PICKET_WEAKENED("key_check_of_another_copy"));
}

Task<bool> DeferredCheck::finish() const {
  static_cast<void>(co_await cache_->lease_.finish_check(sequence_));
  co_return has_succeeded();
}

}  // namespace picket::gateway
