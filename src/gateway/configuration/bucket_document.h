// A document that configures a bucket: its CORS rules, its policy or its lifecycle rules.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "client/client_core.h"
#include "gateway/auth/bucket_policy.h"
#include "gateway/configuration/cors.h"
#include "gateway/lifecycle/lifecycle_rules.h"
#include "monitor_client/command_kind.h"
#include "proto/bucket_document.pb.h"

namespace picket::gateway {

// A message to the monitors has at most 1 MiB.
inline constexpr size_t kMaxStoredDocumentBytes = size_t{768} << 10;

using DocumentKey = std::pair<BucketId, proto::DocumentKind>;

// Only the member for the document's kind is set. An absent document is empty.
struct Document {
  std::string text;
  std::optional<std::string> parse_error;
  bool is_suspended = false;  // As in proto::BucketDocument. Its lifecycle rules are then disabled.
  CorsRules cors_rules;
  BucketPolicy policy;
  LifecycleRules lifecycle_rules;
};
using DocumentPointer = std::shared_ptr<const Document>;

// Does not throw.
DocumentPointer parse_document(proto::DocumentKind kind, std::string text,
                               bool is_suspended = false);
// Returns the command that stores `document`.
proto::DocumentChange make_document_change(DocumentKey key, const Document& document);

// Looks in the client's current map.
std::optional<BucketId> find_bucket_id(const ClientCore& client, std::string_view name);

}  // namespace picket::gateway
