// One thread's access to the documents that configure buckets.
//
// The monitors store them, and ConfigurationCache has a copy. A write returns only when no gateway
// can verify a copy that lacks it. What a gateway does not know, it answers with 503 and never with
// a denial, which a CDN would cache. The tasks throw S3Error.
#pragma once

#include "gateway/configuration/configuration_cache.h"

namespace picket::gateway {

class BucketConfiguration {
 public:
  BucketConfiguration(Runtime& runtime, ClientCore& client, ConfigurationCache& cache)
      : runtime_(runtime), client_(client), cache_(cache) {}

  // Empty only if a fresh map lacks the bucket. Throws ServiceUnavailable if a recovered bucket may
  // have had `name`, which must stay valid.
  Task<std::optional<BucketId>> find_bucket(std::string_view name);
  // Without a fresh copy, it returns the last CORS rules, the last policy unless the copy is known
  // to be outdated, and no lifecycle rules. Those that it returns are current in the client's map.
  Task<DocumentPointer> get_document(BucketId bucket, proto::DocumentKind kind);
  // The same, but it also returns a document that cannot be parsed, which has no rules.
  Task<DocumentPointer> get_stored_document(BucketId bucket, proto::DocumentKind kind);
  void require_fresh_copy() const;
  // Names a stored document that cannot be applied, for the cluster's status. Empty if there is
  // none.
  [[nodiscard]] std::string describe_problem() const;

  // Checks the rights that depend on the document that a write replaces, or, for a public-access
  // block, on the policy. It runs before each attempt, which fails if either has changed since.
  using Authorizer = std::function<Task<>()>;

  struct Write {
    DocumentKey key;
    std::string text;  // Empty deletes the document.
    std::string access_key_id;
    WriteOptions options;  // With is_cancelled.
    bool has_varying_transition_size = false;
    Authorizer authorize;
  };
  // The client's map must have been confirmed since the request arrived.
  Task<> write_document(const Write& write);

 private:
  // Waits a few seconds at most for the import of document_import.h.
  Task<> wait_for_import();
  Task<> send_change(const Write& write, const Document& document);
  void inherit_age_origins(DocumentKey key, const Document& document,
                           proto::DocumentChange& change) const;
  // Returns once no group accepts a delete under the bucket's former lifecycle rules.
  Task<> fence_expiry(BucketId bucket);

  Runtime& runtime_;
  ClientCore& client_;
  ConfigurationCache& cache_;
};

}  // namespace picket::gateway
