// A document that configures a bucket, such as its policy or its lifecycle rules.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "client/client_core.h"
#include "gateway/auth/bucket_policy.h"
#include "gateway/auth/public_access_block.h"
#include "gateway/configuration/cors.h"
#include "gateway/lifecycle/lifecycle_rules.h"
#include "monitor_client/command_kind.h"
#include "proto/bucket_document.pb.h"

namespace picket::gateway {

// A message to the monitors has at most 1 MiB.
inline constexpr size_t kMaxStoredDocumentBytes = size_t{768} << 10;

using DocumentKey = std::pair<BucketId, proto::DocumentKind>;

// As in proto::AgeOrigin.
struct AgeOrigin {
  Epoch epoch{};
  bool has_gateway_ages = false;
};
using AgeOrigins = std::map<uint64_t, AgeOrigin>;  // By hash_age_scope().

// Only the member for the document's kind is set. An absent document is empty.
struct Document {
  std::string text;
  std::optional<std::string> parse_error;
  bool is_suspended = false;  // As in proto::BucketDocument. Its lifecycle rules are then disabled.
  bool is_blocked = false;    // A public-access block disables this policy.
  bool has_varying_transition_size = false;
  CorsRules cors_rules;
  BucketPolicy policy;
  PublicAccessBlock public_access_block;
  LifecycleRules lifecycle_rules;
  AgeOrigins age_origins;  // Of every action of those rules.
};
using DocumentPointer = std::shared_ptr<const Document>;

// Neither throws.
DocumentPointer parse_document(const proto::BucketDocument& stored);
DocumentPointer parse_document(proto::DocumentKind kind, std::string text);
// Throws ServiceUnavailable unless every monitor of `map` can store a document like this one.
void require_document_support(const ClusterMap& map, proto::DocumentKind kind,
                              const Document& document);
// Returns the command that stores `document`.
proto::DocumentChange make_document_change(DocumentKey key, const Document& document);

// Looks in the client's current map.
std::optional<BucketId> find_bucket_id(const ClientCore& client, std::string_view name);

}  // namespace picket::gateway
